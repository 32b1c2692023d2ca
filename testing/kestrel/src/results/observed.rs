//! What was measured on the servers during a run.

use std::collections::HashMap;

use serde::Serialize;
use skein_cluster::{NodeStatus, Order};

use super::Event;

/// What a result was measured on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Setup {
    /// How many shards.
    pub shards: usize,
    /// How many replicas each has.
    pub replicas: usize,
    /// The distinct hosts among the nodes' addresses.
    pub machines: usize,
    /// The cores of all those machines.
    pub cores: u64,
    /// The memory of all those machines.
    pub memory_bytes: u64,
    /// The most that all nodes together had resident.
    pub peak_rss_bytes: u64,
    /// The bound on each node's share of the page cache, if the run set one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache_bytes: Option<u64>,
    /// The median time of a sync of the log during the run.
    pub sync_ms: f64,
    /// The delay injected one way on every link.
    pub delay_ms: f64,
    /// Which transactions wait for one another.
    pub delivery: Order,
    /// The riders that were loaded.
    pub riders: u32,
    /// The archive that the database held.
    pub archive_bytes: u64,
    /// The names and values of the past bookings under the run's trains, if it asked for a history.
    pub history_bytes: Option<u64>,
    /// How many seconds of its rate had left their tokens before it began.
    pub tokens_s: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Observed {
    pub setup: Setup,
    pub cpu_us: u64,
    pub elections: u64,
    pub handovers: u64,
    /// By node.
    pub read_calls: HashMap<String, u64>,
    /// What each node last said.
    pub nodes: HashMap<String, NodeStatus>,
    pub events: Vec<Event>,
}
