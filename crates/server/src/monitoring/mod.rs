//! How a node is doing, for operators.
//!
//! The event loop limits a shard's throughput, so it measures nothing and only publishes [`stats`](crate::stats). The
//! [`monitor`] checks the rest twice a second, and reports what is wrong ([`warnings`]). The [`Observer`] combines both
//! into the node's [`status`], and the dashboard's [`overview`] collects the status of every node.

pub(crate) mod enrollment;
pub(crate) mod monitor;
mod observer;
pub(crate) mod origin;
pub(crate) mod overview;
pub(crate) mod status;
pub(crate) mod stuck;
mod warnings;

pub(crate) use self::observer::{MonitorReport, Observer};
