//! Which units share a transaction again after one that they shared was refused.
//!
//! A refusal does not say which shard caused it, and the units of the other shards must not share it. So each of its units runs
//! alone, unless all of its shards have answered such a unit since. The cause may also have been a key, so a unit that is refused
//! in company for a second time runs alone in any case.

use std::collections::BTreeSet;

use skein_data::ShardId;

use super::overdue::shards_of;
use crate::NodeInfo;
use crate::plan::{Goal, Plan};

/// What a pipeline has learned since such a refusal.
#[derive(Default)]
pub(super) struct Probation {
    answered: BTreeSet<ShardId>,
    /// The shards of the unit that runs alone.
    asked: Vec<ShardId>,
}

impl Probation {
    pub fn clears(&self, plan: &Plan, node: &dyn NodeInfo) -> bool {
        shards(plan, node).iter().all(|shard| self.answered.contains(shard))
    }

    pub fn on_started(&mut self, plan: &Plan, node: &dyn NodeInfo) {
        self.asked = shards(plan, node);
    }

    pub fn on_ended(&mut self, is_answered: bool) {
        self.answered.extend(self.asked.drain(..).filter(|_| is_answered));
    }
}

/// The steps of a blocking pop do not name its keys.
fn shards(plan: &Plan, node: &dyn NodeInfo) -> Vec<ShardId> {
    let keys = match plan.waiting.as_ref().map(|waiting| &waiting.goal) {
        Some(Goal::Pop { keys, .. }) => keys,
        Some(Goal::Move(source)) => std::slice::from_ref(source),
        _ => return shards_of(plan, node.slot_map()),
    };
    keys.iter().map(|key| node.slot_map().shard_of(&plan.database().key(key.clone()))).collect()
}
