//! Keeps a node's sampled [traces](skein_format::Trace): the latest ones, and sums over all.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use skein_data::ShardId;
use skein_format::{NodeId, Stage};

const MAX_KEPT: usize = 4_096;

/// A request is slow from here on, which is half of the usual latency budget.
const SLOW_US: u64 = 25_000;

/// The slowest request is looked for among those of this long.
const RECENT_MS: u64 = 10_000;

/// The way that a request takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// A read of one shard.
    Read,
    /// A transaction of one shard.
    Local,
    /// A transaction of several.
    CrossShard,
}

/// Where one request has waited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// The Unix time at which it was collected, up to half a second after its end.
    pub at_ms: u64,
    /// The way that it took.
    pub kind: Kind,
    /// Its shards.
    pub shards: Vec<ShardId>,
    /// The sum of its waits.
    pub took_us: u64,
    /// Those, in order.
    pub spans: Vec<Span>,
}

/// One wait of a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// What it waited for.
    pub stage: Stage,
    /// The name of the node that it waited for.
    pub node: String,
    /// For how long.
    pub wait_us: u64,
}

impl Trace {
    /// A replica's trace, with the nodes' names.
    pub fn new(trace: &skein_format::Trace, name_of: impl Fn(NodeId) -> String, at_ms: u64) -> Self {
        let kind = match trace.shards.len() {
            _ if trace.is_read => Kind::Read,
            1 => Kind::Local,
            _ => Kind::CrossShard,
        };
        let named = |span: &skein_format::Span| Span {
            stage: span.stage,
            node: name_of(span.node),
            wait_us: span.wait_us,
        };
        let took_us = trace.spans.iter().map(|span| span.wait_us).sum();
        Self {
            at_ms,
            kind,
            shards: trace.shards.to_vec(),
            took_us,
            spans: trace.spans.iter().map(named).collect(),
        }
    }
}

/// All that a node has traced.
#[derive(Debug, Default)]
pub struct Traces {
    /// The latest, oldest first.
    pub latest: VecDeque<Trace>,
    /// How many there have been of each kind, by whether they were slow.
    pub counts: BTreeMap<(Kind, bool), u64>,
    /// How long those have waited at each stage.
    pub waits_us: BTreeMap<(Kind, bool, Stage), u64>,
    /// How long the slow ones have waited for each node.
    pub slow_waits_us: BTreeMap<String, u64>,
}

impl Traces {
    /// Adds one.
    pub fn record(&mut self, trace: Trace) {
        let is_slow = trace.took_us >= SLOW_US;
        *self.counts.entry((trace.kind, is_slow)).or_default() += 1;
        for span in &trace.spans {
            *self.waits_us.entry((trace.kind, is_slow, span.stage)).or_default() += span.wait_us;
            if is_slow {
                *self.slow_waits_us.entry(span.node.clone()).or_default() += span.wait_us;
            }
        }
        if self.latest.len() == MAX_KEPT {
            self.latest.pop_front();
        }
        self.latest.push_back(trace);
    }

    /// The slowest of the last ten seconds.
    pub fn slowest(&self, now_ms: u64) -> Option<&Trace> {
        let recent = self.latest.iter().rev().take_while(|trace| now_ms.abs_diff(trace.at_ms) < RECENT_MS);
        recent.max_by_key(|trace| trace.took_us)
    }
}
