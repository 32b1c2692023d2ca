//! How a node is doing, for operators.
//!
//! The event loop is what limits a shard, so it measures nothing. The door times requests ([`waits`]) and samples
//! their keys ([`hot_keys`]). The [`watchman`] looks at the rest twice a second, and says what is wrong in the log and
//! in the node's status ([`concerns`]).

mod concerns;
pub(crate) mod hot_keys;
pub(crate) mod stuck;
pub(crate) mod waits;
pub(crate) mod watchman;
