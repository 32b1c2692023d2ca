//! A node's numbers in Prometheus's words.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Extension;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use skein_protocol::{Role, Status};

use crate::monitoring::overview::Overview;
use crate::monitoring::status::Follower;
use crate::monitoring::{MonitorReport, Observer};
use crate::stats::{ClientTraffic, LoopStats, PeerTraffic};

pub(super) async fn serve(
    State(node): State<Arc<Observer>>,
    Extension(overview): Extension<Arc<Overview>>,
) -> impl IntoResponse {
    let labels =
        [("shard", node.membership.me.shard.to_string()), ("node", node.membership.own().id.clone())];
    let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
    let (mut registry, mut text) = (Registry::with_labels(labels), String::new());
    registry.register_collector(Box::new(Metrics(node, overview)));
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

struct Metrics(Arc<Observer>, Arc<Overview>);

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Metrics").field(&self.0.membership.me).finish()
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let node = &self.0;
        let LoopStats { status, marks, peers, .. } = node.stats.loop_stats.lock().clone();
        let (clients, report) = (node.frontends.traffic(), node.report.lock().clone());
        let Some(status) = status else { return Ok(()) };
        for (name, help, value) in gauges(node, &self.1, &status, &report, &clients, &peers) {
            let gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value as i64).encode(gauge)?;
        }
        let times = [
            ("skein_log_sync_seconds", "A recent log sync.", node.disk.save_us.load(Relaxed)),
            ("skein_round_trip_seconds", "The least recent round trip to other nodes.", status.round_trip_us),
            (
                "skein_election_timeout_seconds",
                "The silence after which this node gives up on a leader that is dead, paused or cut off.",
                status.election_timeout_us,
            ),
            (
                "skein_oldest_stuck_seconds",
                "The longest wait of a stuck transaction.",
                report.oldest_stuck_us,
            ),
        ];
        for (name, help, time_us) in times {
            let gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(time_us as f64 / 1e6).encode(gauge)?;
        }
        for (name, help, value) in counters(node, &clients, &peers) {
            let counter = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(counter)?;
        }

        let help = "From a request's arrival to its answer or refusal.";
        encoder
            .encode_descriptor("skein_request_duration_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(
            clients.latency.sum_s(),
            clients.latency.count(),
            &clients.latency.buckets(),
            None,
        )?;
        let help = "Committed blocks that a follower has not acked to this leader.";
        let mut lags =
            encoder.encode_descriptor("skein_follower_lag_blocks", help, None, MetricType::Gauge)?;
        for Follower { id, lag_blocks, .. } in report.followers {
            let Some(blocks) = lag_blocks else { continue };
            ConstGauge::new(blocks as i64).encode(lags.encode_family(&[("follower", id)])?)?;
        }

        let received = peers.received.into_iter().map(|(kind, count)| (kind.to_owned(), count));
        encode_kinds(&mut encoder, "skein_peer_messages_received", "Messages from other nodes.", received)?;
        let marks = marks.into_iter().map(|(mark, count)| (format!("{mark:?}"), count));
        encode_kinds(&mut encoder, "skein_protocol_events", "Uncommon steps of the protocol.", marks)
    }
}

/// A name, its meaning and its value.
type Sample = (&'static str, &'static str, u64);

fn gauges(
    node: &Observer,
    overview: &Overview,
    status: &Status,
    report: &MonitorReport,
    clients: &ClientTraffic,
    peers: &PeerTraffic,
) -> Vec<Sample> {
    let role = status.role;
    let acking = report.followers.iter().filter(|it| it.is_acking() && !it.is_unfit).count() as u64;
    vec![
        ("skein_leader", "Whether this node leads its shard.", (role == Role::Leader).into()),
        ("skein_recovering", "Whether this node is still catching up.", (role == Role::Recovering).into()),
        ("skein_event_loop_stalled", "Whether the event loop stands still.", report.stalled.into()),
        (
            "skein_disk_stalled",
            "Whether the log or the store makes no progress.",
            status.stall.is_some().into(),
        ),
        (
            "skein_dashboard_polling",
            "Whether it asks all nodes how they are, for a dashboard.",
            overview.is_watched().into(),
        ),
        (
            "skein_replicas",
            "How many replicas each shard should have.",
            node.membership.config.replicas() as u64,
        ),
        ("skein_followers_acking", "The followers that ack to this leader, and could take over.", acking),
        ("skein_log_index", "The last block of the log.", status.log_index),
        ("skein_applied_index", "The last block applied to the store.", status.applied_index),
        ("skein_log_bytes", "The size of the log that is kept.", status.log_bytes),
        ("skein_store_bytes", "The size of the store on disk.", report.store_bytes),
        ("skein_disk_free_bytes", "The room left on that disk.", report.disk_free_bytes),
        (
            "skein_disk_full",
            "Whether that disk is down to its reserve.",
            node.disk.space.is_full.load(Relaxed).into(),
        ),
        ("skein_quarantined_copies", "Copies of its data in quarantine.", report.quarantined.len() as u64),
        ("skein_damaged_tables", "Tables that are damaged and not yet replaced.", report.damaged_tables),
        ("skein_open_transactions", "Proposed and not ended.", status.open_transactions as u64),
        ("skein_stuck_transactions", "Under way for more than a second.", report.stuck_count),
        ("skein_retained_transactions", "Ended and not forgotten.", status.remembered_transactions as u64),
        ("skein_requests_in_flight", "Clients' requests not yet answered.", status.requests as u64),
        ("skein_client_connections", "Open connections from clients.", clients.connections as u64),
        ("skein_peer_connections", "Open connections with other nodes.", peers.connections as u64),
    ]
}

fn counters(node: &Observer, clients: &ClientTraffic, peers: &PeerTraffic) -> Vec<Sample> {
    let applied = node.disk.transactions_applied.load(Relaxed);
    vec![
        ("skein_requests_answered", "Requests that got an answer.", clients.answered),
        ("skein_requests_refused", "Requests that got TRYAGAIN.", clients.refused),
        (
            "skein_script_retries",
            "Scripts run again, to fetch keys or after a conflict.",
            clients.stale_scripts,
        ),
        ("skein_transactions_applied", "The shard's transactions, as this replica applies them.", applied),
        (
            "skein_scrubbed_bytes",
            "Bytes of tables verified in the background.",
            node.disk.repair.scrubbed_bytes.load(Relaxed),
        ),
        (
            "skein_tables_repaired",
            "Damaged tables that were replaced.",
            node.disk.repair.repaired_tables.load(Relaxed),
        ),
        (
            "skein_repair_fetched_bytes",
            "Bytes fetched from peers for that.",
            node.disk.repair.fetched_bytes.load(Relaxed),
        ),
        ("skein_clients_dropped", "Clients that did not log in, stalled or held too much.", clients.dropped),
        (
            "skein_cross_shard_messages_received",
            "Messages from other shards' nodes.",
            peers.received_from_other_shards,
        ),
        ("skein_peer_frames_sent", "Batches of messages sent to other nodes.", peers.frames_sent),
        ("skein_peer_sent_bytes", "Bytes sent to other nodes.", peers.bytes_sent),
        ("skein_peer_messages_dropped", "Messages dropped because a peer was slow.", peers.dropped),
    ]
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
