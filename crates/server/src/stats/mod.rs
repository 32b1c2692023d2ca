//! The numbers that a node's threads publish, so that reading them never waits for the event loop.

mod loop_stats;
mod memory;
mod traffic;

use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
pub(crate) use skein_frontend::ClientTraffic;
pub(crate) use skein_monitoring::{hot_keys, latency};

pub(crate) use self::loop_stats::LoopStats;
pub(crate) use self::traffic::PeerTraffic;

/// The outcome of a transaction never depends on any of this.
#[derive(Default)]
pub(crate) struct Stats {
    pub loop_stats: Mutex<LoopStats>,
    /// Whether the replica leads its shard. The event loop publishes a change at once.
    pub leads: AtomicBool,
    /// Its machine is full, and its event loop is not near its limit. So cores are scarcer than its clients' time.
    pub lacks_cores: AtomicBool,
    /// Opening the log and the store has taken so long that nobody is kept waiting for it.
    pub opens_slowly: AtomicBool,
    /// It is being replaced or its shard is leaving, and it serves no client any more.
    pub has_closed_clients: AtomicBool,
    /// A shard that is out of reach only from here.
    pub isolated_from: Mutex<Option<skein_data::ShardId>>,
    /// How many committed blocks the slowest responsive follower has not acked, as the monitor last saw it.
    pub follower_lag_blocks: AtomicU64,
    pub commands_per_s: AtomicU64,
    pub memory: memory::Memory,
    pub slow_log: skein_commands::SlowLog,
    pub user_loads: skein_commands::UserLoads,
    pub key_samples: hot_keys::Samples,
    /// The Unix time that a backup has last said it reaches, or 0.
    pub backup_ms: std::sync::atomic::AtomicU64,
    /// The event loop adds to these at each inspection, and the monitor moves them to `traces`.
    pub new_traces: Mutex<Vec<skein_protocol::Trace>>,
    pub traces: Mutex<skein_monitoring::traces::Traces>,
}

impl Stats {
    /// The lowest round-trip time to other nodes that the replica has measured recently.
    pub fn round_trip_us(&self) -> u64 {
        self.loop_stats.lock().status.as_ref().map_or(0, |status| status.round_trip_us)
    }
}

/// What such a node [says](Stats::opens_slowly) until it has started.
pub(crate) const STILL_OPENING: &str = "is still opening its log and its store; its disk is slow or hangs";
