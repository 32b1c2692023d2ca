//! `GET /metrics`, in Prometheus's text format.

use std::collections::BTreeSet;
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
use skein_protocol::{Mark, NodeId, Role, Shortfall, Status, TransferReason, Waiting};

use crate::clock;
use crate::monitoring::overview::Overview;
use crate::monitoring::{MonitorReport, Observer};
use crate::stats::{ClientTraffic, LoopStats, PeerTraffic};
use skein_monitoring::{Follower, StoreStatus};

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
        let store = node.store_status().unwrap_or_default();
        for (name, help, value) in gauges(node, &self.1, &status, &report, &clients, &peers)
            .into_iter()
            .chain(transaction_gauges(&status, &report))
            .chain(rollback_gauges(&status))
            .chain(store_gauges(&store))
        {
            let gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value as i64).encode(gauge)?;
        }
        for (name, help, time_us) in times_us(node, &status, &report) {
            let gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(time_us as f64 / 1e6).encode(gauge)?;
        }
        let regressions = (
            "skein_log_regressions",
            "Times that this node has seen a shard lose committed blocks.",
            status.regression_count,
        );
        let reads =
            ("skein_store_read_calls", "Reads of tables, from the page cache or the disk.", store.read_calls);
        for (name, help, value) in counters(node, &clients, &peers).into_iter().chain([regressions, reads]) {
            let counter = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(counter)?;
        }

        let help = "Request latency, from arrival to reply or refusal.";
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

        let help = "Set for an hour after this node has seen the named shard lose committed blocks.";
        let mut regressed =
            encoder.encode_descriptor("skein_log_regressed", help, None, MetricType::Gauge)?;
        for shard in status.regressions.iter().map(|it| it.shard).collect::<BTreeSet<_>>() {
            ConstGauge::new(1).encode(regressed.encode_family(&[("regressed_shard", shard)])?)?;
        }

        let help = "Set while this node cannot recover without the replica `absent`, unless an operator runs `command`.";
        let mut waits =
            encoder.encode_descriptor("skein_waits_for_replica", help, None, MetricType::Gauge)?;
        for (absent, command) in status.waiting.iter().flat_map(awaited_replicas) {
            let labels = [("absent", node.membership.config_of(absent).id), ("command", command.to_owned())];
            ConstGauge::new(1).encode(waits.encode_family(&labels)?)?;
        }

        encode_readers(&mut encoder, node)?;
        encode_users(&mut encoder, node)?;
        encode_release(&mut encoder, node)?;
        let received = peers.received.into_iter().map(|(kind, count)| (kind.to_owned(), count));
        encode_kinds(
            &mut encoder,
            "skein_peer_messages_received",
            "Messages received from other nodes, by kind.",
            received,
        )?;
        super::traces::encode(&mut encoder, &node.stats.traces.lock())?;
        encode_marks(&mut encoder, marks)
    }
}

fn encode_users(encoder: &mut DescriptorEncoder, node: &Observer) -> fmt::Result {
    let users = node.stats.user_loads.totals();
    for (at, (name, help)) in skein_commands::USER_COUNTS.into_iter().enumerate() {
        let name = format!("skein_user_{name}");
        let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Counter)?;
        for (user, counts) in &users {
            ConstCounter::new(counts[at]).encode(family.encode_family(&[("user", &user[..])])?)?;
        }
    }
    Ok(())
}

fn encode_release(encoder: &mut DescriptorEncoder, node: &Observer) -> fmt::Result {
    let skein_monitoring::NodeStatus { version, levels, settings, users, .. } = node.status();
    let help =
        "Always 1. Its labels have the program's version, and digests of the node's settings and users.";
    let mut info = encoder.encode_descriptor("skein_node_info", help, None, MetricType::Gauge)?;
    let settings = crc32fast::hash(&serde_json::to_vec(&settings).or(Err(fmt::Error))?);
    let labels =
        [("version", version), ("settings", format!("{settings:08x}")), ("users", users.unwrap_or_default())];
    ConstGauge::new(1).encode(info.encode_family(&labels)?)?;
    let help = "The level that is active, that the node is bound to, and the newest that its program reads.";
    let mut gauges = encoder.encode_descriptor("skein_level", help, None, MetricType::Gauge)?;
    for (kind, level) in [("active", levels.active), ("bound", levels.bound), ("newest", levels.newest)] {
        ConstGauge::new(i64::from(level.0)).encode(gauges.encode_family(&[("kind", kind)])?)?;
    }
    Ok(())
}

fn encode_readers(encoder: &mut DescriptorEncoder, node: &Observer) -> fmt::Result {
    let help =
        "The Unix time that the latest backup reaches; 0 if none has reported since this node started.";
    let backup =
        encoder.encode_descriptor("skein_backup_timestamp_seconds", help, None, MetricType::Gauge)?;
    ConstGauge::new((node.stats.backup_ms.load(Relaxed) / 1_000) as i64).encode(backup)?;
    let backups = node.readers.backups(clock::now());
    let help = "The Unix time that each following backup reaches. Its state is `following` until it is stopped in order.";
    let mut places =
        encoder.encode_descriptor("skein_backup_place_timestamp_seconds", help, None, MetricType::Gauge)?;
    for (place, standing) in &backups {
        let state = if standing.is_following { "following" } else { "stopped" };
        let labels = [("place", place.as_str()), ("state", state)];
        ConstGauge::new((standing.reach_ms / 1_000) as i64).encode(places.encode_family(&labels)?)?;
    }
    let help = "1 from the start of any `skein backup --follow` until it is stopped in order.";
    let following = encoder.encode_descriptor("skein_backup_following", help, None, MetricType::Gauge)?;
    ConstGauge::new(i64::from(backups.iter().any(|(_, it)| it.is_following))).encode(following)?;
    let help = "How far a feed or a backup was behind when it last asked this node, and the time since.";
    let mut lags = encoder.encode_descriptor("skein_feed_lag_seconds", help, None, MetricType::Gauge)?;
    for (reader, lag_us) in
        node.readers.lags_us(node.membership.config.keep_changes.as_micros() as u64, clock::now())
    {
        ConstGauge::new(lag_us as f64 / 1e6).encode(lags.encode_family(&[("reader", reader)])?)?;
    }
    let (help, bytes) = (
        "The size of the changes kept for feeds and backups.",
        node.disk.changes.get().map_or(0, |log| log.bytes()),
    );
    ConstGauge::new(bytes as i64).encode(encoder.encode_descriptor(
        "skein_change_log_bytes",
        help,
        None,
        MetricType::Gauge,
    )?)
}

/// The replicas that a recovery lacks, each with the command that would go on without it.
fn awaited_replicas(waiting: &Waiting) -> impl Iterator<Item = (NodeId, &'static str)> {
    let (absent, command) = match waiting {
        Waiting::Peers(peers, Shortfall::Disks) | Waiting::Operator(peers) => (&peers[..], "unsafe-recover"),
        _ => (waiting.confirmable(), "confirm-not-restored"),
    };
    absent.iter().map(move |&replica| (replica, command))
}

/// A metric's name, help text and value.
type Sample<T = u64> = (&'static str, &'static str, T);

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
        (
            "skein_cut_off",
            "Whether this node has had no leader for a second or more.",
            status.is_cut_off.into(),
        ),
        ("skein_recovering", "Whether this node is still catching up.", (role == Role::Recovering).into()),
        (
            "skein_sealed",
            "Whether a restart of this node's process would find a seal, and so need no operator.",
            node.disk.seal.get().is_some_and(skein_seal::Seal::outlives_process).into(),
        ),
        ("skein_event_loop_stalled", "Whether the event loop is stalled.", report.stalled.into()),
        (
            "skein_disk_stalled",
            "Whether the log or the store makes no progress.",
            status.stall.is_some().into(),
        ),
        (
            "skein_dashboard_polling",
            "Whether this node polls the others for an open dashboard.",
            overview.is_watched().into(),
        ),
        (
            "skein_replicas",
            "The configured number of replicas per shard.",
            node.membership.config.replicas() as u64,
        ),
        ("skein_followers_acking", "The followers that ack to this leader, and could take over.", acking),
        ("skein_log_index", "The index of the last block in the log.", status.log_index),
        ("skein_applied_index", "The index of the last block applied to the store.", status.applied_index),
        ("skein_log_bytes", "The size of the retained log.", status.log_bytes),
        ("skein_store_bytes", "The size of the store on disk.", report.store_bytes),
        ("skein_disk_free_bytes", "The free space on the data folder's disk.", report.disk_free_bytes),
        (
            "skein_disk_full",
            "Whether the disk is down to its reserve.",
            node.disk.space.is_full.load(Relaxed).into(),
        ),
        (
            "skein_quarantined_copies",
            "Copies of this node's data in quarantine.",
            report.quarantined.len() as u64,
        ),
        ("skein_damaged_tables", "Tables that are damaged and not yet replaced.", report.damaged_tables),
        (
            "skein_reload_failed",
            "Whether the last SIGHUP found an unfit file of users or keys.",
            node.keys.as_ref().is_some_and(|keys| keys.reload_error().is_some()).into(),
        ),
        ("skein_requests_in_flight", "Clients' requests not yet answered.", status.requests as u64),
        ("skein_client_connections", "Open connections from clients.", clients.connections as u64),
        ("skein_peer_connections", "Open connections with other nodes.", peers.connections as u64),
    ]
}

fn transaction_gauges(status: &Status, report: &MonitorReport) -> [Sample; 4] {
    [
        (
            "skein_open_transactions",
            "Transactions that are proposed and not yet decided.",
            status.open_transactions as u64,
        ),
        (
            "skein_held_transactions",
            "Transactions whose verdicts this leader's data contradicts.",
            status.held.len() as u64,
        ),
        ("skein_stuck_transactions", "Transactions in flight for more than a second.", report.stuck_count),
        (
            "skein_retained_transactions",
            "Finished transactions whose outcomes are still retained.",
            status.remembered_transactions as u64,
        ),
    ]
}

fn store_gauges(store: &StoreStatus) -> [Sample; 6] {
    [
        ("skein_store_keys", "Keys in the store's tables, with their former versions.", store.keys),
        ("skein_store_runs", "The sorted runs that those are in.", store.runs),
        (
            "skein_store_unfiltered_runs",
            "Runs that each lookup of a missing key must ask.",
            store.unfiltered_runs,
        ),
        (
            "skein_store_index_on_disk_bytes",
            "The size of the hash indexes that are not in memory.",
            store.index_bytes_on_disk,
        ),
        (
            "skein_store_filters_on_disk_bytes",
            "The size of the filters that have no room in memory.",
            store.filter_bytes_on_disk,
        ),
        ("skein_store_memory_bytes", "The memory that the store's tables take.", store.memory_bytes),
    ]
}

fn rollback_gauges(status: &Status) -> [Sample; 3] {
    let found = |was_empty| status.disk_loss.is_some_and(|loss| loss.was_empty == was_empty).into();
    [
        (
            "skein_rollback_tolerance",
            "How many rolled-back disks of a shard it allows for.",
            status.rollback_tolerance.into(),
        ),
        ("skein_disk_rolled_back", "Whether this process started on an old copy of its disk.", found(false)),
        (
            "skein_disk_was_empty",
            "Whether it started on an empty disk, after its replica had acked data.",
            found(true),
        ),
    ]
}

fn times_us(node: &Observer, status: &Status, report: &MonitorReport) -> Vec<Sample<i64>> {
    let unsigned = [
        ("skein_log_sync_seconds", "The duration of a recent log sync.", node.disk.save_us.load(Relaxed)),
        (
            "skein_round_trip_seconds",
            "The lowest recent round-trip time to other nodes.",
            status.round_trip_us,
        ),
        (
            "skein_election_timeout_seconds",
            "How long this node waits for a silent leader before it starts an election.",
            status.election_timeout_us,
        ),
        ("skein_oldest_stuck_seconds", "The age of the oldest stuck transaction.", report.oldest_stuck_us),
        ("skein_uptime_seconds", "The time since this process started.", clock::monotonic_us()),
        ("skein_clock_seconds", "The Unix time by this node's clock.", clock::now().wall_us),
    ];
    let skew = (
        "skein_clock_skew_seconds",
        "How far this node's clock is ahead of its peers'.",
        status.clock_skew_us.unwrap_or(0),
    );
    let expiry = node.keys.as_ref().and_then(|keys| keys.expiry()).map(|expiry| {
        let help = "The Unix time at which this node's certificate or its authority's expires.";
        ("skein_certificate_expiry_seconds", help, expiry.unix_s * 1_000_000)
    });
    unsigned
        .into_iter()
        .map(|(name, help, time_us)| (name, help, time_us as i64))
        .chain([skew])
        .chain(expiry)
        .collect()
}

fn counters(node: &Observer, clients: &ClientTraffic, peers: &PeerTraffic) -> Vec<Sample> {
    let applied = node.disk.transactions_applied.load(Relaxed);
    vec![
        ("skein_requests_answered", "Requests that got an answer.", clients.answered),
        ("skein_requests_refused", "Requests that got REFUSED.", clients.refused),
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
            "Bytes fetched from peers to repair tables.",
            node.disk.repair.fetched_bytes.load(Relaxed),
        ),
        (
            "skein_clients_dropped",
            "Clients disconnected for not logging in, not reading, or using too much memory.",
            clients.dropped,
        ),
        (
            "skein_busy_client_turns",
            "Turns given to connections that ask for much work at once, such as floods.",
            clients.busy_turns,
        ),
        (
            "skein_cross_shard_messages_received",
            "Messages from other shards' nodes.",
            peers.received_from_other_shards,
        ),
        ("skein_peer_frames_sent", "Batches of messages sent to other nodes.", peers.frames_sent),
        ("skein_peer_sent_bytes", "Bytes sent to other nodes.", peers.bytes_sent),
        ("skein_peer_messages_dropped", "Messages dropped because a link was slow.", peers.dropped),
    ]
}

fn encode_marks(encoder: &mut DescriptorEncoder, marks: Vec<(Mark, u64)>) -> fmt::Result {
    let transfers = TransferReason::MARKS
        .into_iter()
        .filter_map(|(reason, mark)| Some((format!("{reason:?}"), marks.get(mark as usize)?.1)));
    encode_kinds(
        encoder,
        "skein_leadership_transfers",
        "Times that this node has transferred its leadership, by reason.",
        transfers,
    )?;
    let marks = marks.into_iter().map(|(mark, count)| (format!("{mark:?}"), count));
    encode_kinds(
        encoder,
        "skein_protocol_events",
        "Uncommon events in the protocol, such as elections, by kind.",
        marks,
    )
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
