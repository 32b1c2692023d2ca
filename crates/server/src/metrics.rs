//! What the event loop publishes about itself, and that in Prometheus's words.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use skein_protocol::{Mark, Replica, Status};

use crate::Role;
use crate::net::PeerTraffic;
use crate::node::Node;

/// A copy of the event loop's numbers, so that reading them never waits for it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Readings {
    /// `None` until the loop has turned once.
    pub status: Option<Status>,
    pub marks: Vec<(Mark, u64)>,
    /// The replica that is believed to lead each shard.
    pub leaders: Vec<u8>,
    peers: PeerTraffic,
}

impl Readings {
    pub fn take(replica: &Replica, shards: u16, peers: PeerTraffic) -> Self {
        let leaders = (0..shards).map(|shard| replica.leader_of(shard).replica).collect();
        Self { status: Some(replica.status()), marks: replica.marks().collect(), leaders, peers }
    }

    pub fn role(&self) -> Role {
        self.status.as_ref().map_or(Role::Recovering, |status| Role::from(&status.role))
    }
}

pub(crate) struct Metrics(pub Arc<Node>);

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Metrics").field(&self.0.me).finish()
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Readings { status, marks, peers, .. } = self.0.readings.lock().clone();
        let clients = self.0.client_traffic.lock().clone();
        let Some(status) = status else { return Ok(()) };
        let role = Role::from(&status.role);
        let gauges = [
            ("skein_leader", "Whether this node leads its shard.", u64::from(role == Role::Leader)),
            (
                "skein_recovering",
                "Whether this node is still catching up.",
                u64::from(role == Role::Recovering),
            ),
            ("skein_log_index", "The last block of the log.", status.log_index),
            ("skein_applied_index", "The last block applied to the store.", status.applied_index),
            ("skein_log_bytes", "The size of the log that is kept.", status.log_bytes),
            (
                "skein_open_transactions",
                "Transactions proposed and not ended.",
                status.open_transactions as u64,
            ),
            (
                "skein_remembered_transactions",
                "Ended and not forgotten.",
                status.remembered_transactions as u64,
            ),
            ("skein_requests_in_flight", "Clients' requests not yet answered.", status.requests as u64),
            ("skein_client_connections", "Open connections from clients.", clients.connections as u64),
            ("skein_peer_connections", "Open connections with other nodes.", peers.connections as u64),
        ];
        for (name, help, value) in gauges {
            ConstGauge::new(value as i64).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        let save =
            encoder.encode_descriptor("skein_save_seconds", "A recent log sync.", None, MetricType::Gauge)?;
        ConstGauge::new(self.0.save_us.load(Relaxed) as f64 / 1e6).encode(save)?;

        let counters = [
            ("skein_requests_answered", "Requests that got an answer.", clients.answered),
            ("skein_requests_refused", "Requests that got TRYAGAIN.", clients.refused),
            (
                "skein_clients_dropped",
                "Clients that did not log in, stalled or held too much.",
                clients.dropped,
            ),
            ("skein_peer_frames_sent", "Batches of messages sent to other nodes.", peers.frames_sent),
            ("skein_peer_sent_bytes", "Bytes sent to other nodes.", peers.bytes_sent),
            ("skein_peer_messages_dropped", "Messages dropped because a peer was slow.", peers.dropped),
        ];
        for (name, help, value) in counters {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        let received = peers.received.into_iter().map(|(kind, count)| (kind.to_owned(), count));
        encode_kinds(&mut encoder, "skein_peer_messages_received", "Messages from other nodes.", received)?;
        let marks = marks.into_iter().map(|(mark, count)| (format!("{mark:?}"), count));
        encode_kinds(&mut encoder, "skein_protocol_events", "Uncommon steps of the protocol.", marks)
    }
}

fn encode_kinds(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    mut counts: impl Iterator<Item = (String, u64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    counts.try_for_each(|(kind, count)| {
        ConstCounter::new(count).encode(family.encode_family(&[("kind", kind)])?)
    })
}
