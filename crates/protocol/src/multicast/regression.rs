//! Noticing that a shard has lost commits, as when all its disks are restored from copies.
//!
//! The shard's own replicas cannot tell. But a node that has counted its acks knows how far a majority held the log, and
//! every later leader's blocks must come after that. This is only reported: the commits are gone either way.

use std::collections::BTreeMap;

use skein_data::ShardId;

use crate::context::Context;
use crate::{Event, LogRegression, Position, QuorumAck};

/// For how long a regression stays in the node's status.
const SHOWN_US: u64 = 3_600_000_000;

/// What this node has seen of every shard's log.
#[derive(Clone, Debug)]
pub(crate) struct LogWatch {
    /// For each shard, the last block that a majority is known to have acked.
    committed: Vec<Position>,
    /// Each shard's last regression, and when it was noticed.
    regressions: BTreeMap<ShardId, (LogRegression, u64)>,
    count: u64,
}

impl LogWatch {
    pub fn new(shards: u16) -> Self {
        Self { committed: vec![Position::default(); shards.into()], regressions: BTreeMap::new(), count: 0 }
    }

    pub fn on_committed(&mut self, shard: ShardId, held: QuorumAck) {
        self.committed[usize::from(shard)] = Position { ballot: held.ballot, index: held.index };
    }

    /// Reports a regression if a later leader has written `block` at an index that was already committed. Index zero means
    /// that the log is empty.
    pub fn check(&mut self, shard: ShardId, block: Position, cx: &mut Context) {
        let committed = &mut self.committed[usize::from(shard)];
        if block.ballot > committed.ballot && (1..=committed.index).contains(&block.index) {
            let seen_index = std::mem::take(committed).index;
            let regression = LogRegression { shard, seen_index, claimed_index: block.index };
            self.regressions.insert(shard, (regression, cx.monotonic_us));
            self.count += 1;
            cx.report(Event::LogRegression(regression));
        }
    }

    pub fn recent(&self, cx: &Context) -> Vec<LogRegression> {
        let recent = self.regressions.values().filter(|(_, at_us)| cx.monotonic_us - at_us < SHOWN_US);
        recent.map(|&(regression, _)| regression).collect()
    }

    pub fn count(&self) -> u64 {
        self.count
    }
}
