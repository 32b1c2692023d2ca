//! Collects what a node reports to operators. The types that it reports are in [`skein_monitoring`].
//!
//! The event loop limits a shard's throughput, so it measures nothing and only publishes [`stats`](crate::stats). The
//! [`monitor`] checks the rest twice a second, and raises warnings. The [`Observer`] combines both
//! into the node's status, and the dashboard's [`overview`] collects the status of every node.

pub(crate) mod files;
pub(crate) mod following;
pub(crate) mod isolation;
mod lead;
pub(crate) mod monitor;
mod observer;
pub(crate) mod overview;
pub(crate) mod readers;
pub(crate) mod stuck;
pub(crate) mod succession;
mod users;

pub(crate) use self::observer::{MonitorReport, Observer};
