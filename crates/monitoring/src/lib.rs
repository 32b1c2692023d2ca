//! What a node reports to operators. The server fills these types in, and the tools read them.
//!
//! There is no I/O here, so a tool can use this crate without the server.

pub mod dashboard;
pub mod hot_keys;
mod imbalance;
pub mod latency;
pub mod spare;
mod status;
pub mod traces;
pub mod warnings;

pub use hot_keys::{HotKey, SlotLoad};
pub use imbalance::{Imbalance, Peak};
pub use latency::LatencyHistogram;
pub use status::{
    Follower, NodeStatus, Recent, Release, ShardList, StoreStatus, StuckTransaction, UserRates,
};
