//! How a node is doing, for operators.
//!
//! The event loop is what limits a shard, so it measures nothing, and only publishes a copy of its numbers
//! ([`readings`]). The frontends time requests ([`waits`]) and sample their keys ([`hot_keys`]). The [`monitor`] looks at
//! the rest twice a second, and says what is wrong ([`concerns`]). All of that makes up the node's [`status`], and every
//! node's status the dashboard's [`overview`].

mod concerns;
pub(crate) mod hot_keys;
pub(crate) mod monitor;
pub(crate) mod overview;
mod readings;
pub(crate) mod status;
pub(crate) mod stuck;
pub(crate) mod waits;

use parking_lot::Mutex;

pub(crate) use self::readings::Readings;

/// Where a node's threads leave what they know of it. Nothing that it does to a transaction depends on this.
#[derive(Default)]
pub(crate) struct Insight {
    pub readings: Mutex<Readings>,
    pub findings: Mutex<monitor::Findings>,
    pub key_samples: hot_keys::Samples,
    pub overview: overview::Overview,
}
