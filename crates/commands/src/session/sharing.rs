//! Whether the units that share a transaction can do without each other if a shard fails.

use skein_data::{Level, Op, Sharing, SlotMap, Space};

use super::{RequestId, Session};
use crate::NodeInfo;
use crate::plan::Plan;

impl Session {
    /// How the units of this [`Request::Run`](super::Request::Run) share it, if there are several.
    pub fn sharing(&self, id: RequestId, node: &impl NodeInfo) -> Option<Sharing> {
        if self.pipeline_request != Some(id) || node.level() < Level::THIRD {
            return None;
        }
        self.pipeline.running_plans().nth(1)?;
        let is_tied = self.pipeline.running_plans().any(|plan| ties_shards(plan, node.slot_map()));
        Some(if is_tied { Sharing::Tied } else { Sharing::Loose })
    }
}

/// Whether the unit may write and need several shards.
fn ties_shards(plan: &Plan, slots: &SlotMap) -> bool {
    let (steps, token) = (plan.steps(), &plan.transaction.token);
    if steps.iter().any(|step| matches!(step.op, Op::Eval(_)) || step.key.space == Space::All) {
        return true;
    }
    let names = steps.iter().map(|step| &step.key.name).chain(token.iter().map(|token| &token.key.name));
    // Thousands of steps can share one long key.
    let mut changes = names.clone().zip(names.skip(1)).filter(|(one, next)| one != next);
    plan.transaction.writes() && changes.any(|(one, next)| slots.shard_of(one) != slots.shard_of(next))
}
