//! What a reader of changes asks of the nodes.

use skein_protocol::{Command, NodeId, Tick};

use super::{Input, Topic, World};
use crate::check::{CheckResult, Invariant, ensure};

/// Longer than any run.
const KEEP_MS: u64 = 1 << 50;

/// How many rounds of ticks a cluster without faults may need, to resolve all its changes.
const TICK_ROUNDS: u32 = 100;

impl World {
    /// Has the checkers keep all changes. This must come before the first request.
    pub fn follow_changes(&mut self) {
        self.checkers.changes = Some(Default::default());
    }

    /// Has a reader that has seen all changes so far ask the node for more.
    pub fn tick(&mut self, node: NodeId) {
        let at_least = self.checkers.changes.as_ref().map_or(0, |changes| changes.latest());
        self.input(0, node, Input::Command(Command::Tick(Tick { at_least, keep_ms: KEEP_MS, nonce: 0 })));
    }

    /// Whether a reader could get this shard's changes up to the last of any shard.
    pub fn has_recorded_all(&self, shard: skein_data::ShardId) -> bool {
        self.checkers.changes.as_ref().is_some_and(|changes| changes.has_resolved(shard))
    }

    /// Has the node make a mark of all shards.
    pub fn make_mark(&mut self, node: NodeId) {
        self.trace(node, Topic::Fault, || "is asked for a mark".into());
        self.input(0, node, Input::Mark);
    }

    /// Reads the changes to their end and checks them, if they are followed. The cluster must have settled.
    pub fn check_changes(&mut self, tick_us: u64) -> CheckResult {
        for round in 0.. {
            let Some(changes) = &self.checkers.changes else { return Ok(()) };
            let behind = Vec::from_iter(self.nodes().filter(|node| !changes.has_resolved(node.shard)));
            if behind.is_empty() {
                break;
            }
            ensure!(round < TICK_ROUNDS, Invariant::Changes, "{behind:?} never resolve the last change");
            behind.into_iter().for_each(|node| self.tick(node));
            self.run_until(self.now_us + 8 * tick_us)?;
        }
        let mut stores = Vec::from_iter(
            self.nodes().filter_map(|node| Some((node.shard, &self.machine(node).process.as_ref()?.store))),
        );
        stores.sort_by_key(|(shard, store)| (*shard, std::cmp::Reverse(store.deliveries)));
        stores.dedup_by_key(|(shard, _)| *shard);
        let (stores, mut rng) =
            (Vec::from_iter(stores.iter().map(|(shard, store)| (*shard, &store.data))), self.rng.clone());
        let check = |changes: &crate::check::changes::Changes| {
            changes.check(
                self.founding.shards(),
                self.latest_map().roster(),
                &stores,
                &self.checkers.history,
                &mut rng,
            )
        };
        self.checkers.changes.as_ref().map_or(Ok(()), check)
    }
}
