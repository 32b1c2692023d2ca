//! Where the units that share a transaction begin, so that they can do without each other if a shard fails.

use super::pipeline::Entry;
use super::{RequestId, Session};
use crate::NodeInfo;
use crate::plan::Plan;
use crate::script::CALL_BITS;

impl Session {
    /// The first position of each unit of this [`Request::Run`](super::Request::Run), if there are several. A batch has others.
    pub fn unit_starts(&self, id: RequestId, node: &impl NodeInfo) -> Option<Vec<u32>> {
        if self.pipeline_request != Some(id) {
            return None;
        }
        let has_script = |plan: &Plan| plan.transaction.scripts().next().is_some();
        let is_script = has_script(self.pipeline.running_plans().nth(1)?);
        // Scripts keep rounds short. With three syncs in each, a long pipeline would be refused for its age, so its units count as one.
        let next = self.pipeline.queue.iter().skip(self.pipeline.running).find_map(Entry::plan);
        if (is_script || next.is_some_and(has_script)) && self.pipeline.is_behind(node) {
            return Some(vec![0]);
        }
        let (shift, mut end) = (if is_script { CALL_BITS } else { 0 }, 0);
        Some(Vec::from_iter(self.pipeline.running_plans().map(|plan| {
            let start = end;
            end += plan.steps().len() as u32;
            start << shift
        })))
    }
}
