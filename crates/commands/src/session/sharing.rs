//! Where the units that share a transaction begin, so that they can do without each other if a shard fails.

use skein_data::WriteDeadline;

use super::{RequestId, Session};
use crate::script::CALL_BITS;

impl Session {
    /// The first position of each unit of this [`Request::Run`](super::Request::Run), if there are several. A batch has others.
    pub fn unit_starts(&self, id: RequestId) -> Option<Vec<u32>> {
        if self.pipeline_request != Some(id) {
            return None;
        }
        let is_script = self.pipeline.running_plans().nth(1)?.transaction.scripts().next().is_some();
        let (shift, mut end) = (if is_script { CALL_BITS } else { 0 }, 0);
        Some(Vec::from_iter(self.pipeline.running_plans().map(|plan| {
            let start = end;
            end += plan.steps().len() as u32;
            start << shift
        })))
    }

    /// Whether the request has a script without a token. Its attempt need not show that, if it only fetches.
    pub fn has_tokenless_script(&self, id: RequestId) -> bool {
        self.scripts.is_tokenless(id)
    }

    /// If several units share the request, the size of the smallest that writes without a token. Its deadline is that of all.
    pub fn least_shared_write_bytes(&self, id: RequestId) -> Option<usize> {
        self.pipeline.running_plans().nth(1).filter(|_| self.pipeline_request == Some(id))?;
        let units = self.pipeline.running_plans().map(|plan| &plan.transaction);
        let writes = units.filter(|unit| unit.writes_without_token());
        let sizes = writes.map(|unit| WriteDeadline::bytes_of(&unit.steps));
        Some(sizes.min().unwrap_or(0))
    }
}
