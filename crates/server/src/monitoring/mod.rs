//! How a node is doing, for operators.
//!
//! The event loop is what limits a shard, so it measures nothing, and only publishes a copy of its numbers
//! ([`loop_stats`]). The frontends time requests ([`latency`]) and sample their keys ([`hot_keys`]). The [`monitor`] looks at
//! the rest twice a second, and says what is wrong ([`warnings`]). All of that makes up the node's [`status`], and every
//! node's status the dashboard's [`overview`].

pub(crate) mod hot_keys;
pub(crate) mod latency;
mod loop_stats;
pub(crate) mod monitor;
pub(crate) mod overview;
pub(crate) mod status;
pub(crate) mod stuck;
mod warnings;

use parking_lot::Mutex;

pub(crate) use self::loop_stats::LoopStats;

/// Where a node's threads leave what they know of it. Nothing that it does to a transaction depends on this.
#[derive(Default)]
pub(crate) struct Monitoring {
    pub loop_stats: Mutex<LoopStats>,
    pub report: Mutex<monitor::MonitorReport>,
    pub key_samples: hot_keys::Samples,
    pub overview: overview::Overview,
}
