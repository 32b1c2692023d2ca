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

    /// What a request's deadline depends on, beyond its attempt.
    pub fn origin_of(&self, id: RequestId) -> RequestOrigin<'_> {
        RequestOrigin { session: self, id }
    }
}

/// The commands from which a session has made a request.
pub struct RequestOrigin<'a> {
    session: &'a Session,
    id: RequestId,
}

impl RequestOrigin<'_> {
    /// Whether they have a script without a token. An attempt need not show that, if it only fetches.
    pub fn has_tokenless_script(&self) -> bool {
        self.session.scripts.is_tokenless(self.id)
    }

    /// If several units share the request, the size of the smallest that writes without a token. Its deadline is that of all.
    pub fn least_shared_write_bytes(&self) -> Option<usize> {
        let Session { pipeline, pipeline_request, .. } = self.session;
        pipeline.running_plans().nth(1).filter(|_| *pipeline_request == Some(self.id))?;
        let units = pipeline.running_plans().map(|plan| &plan.transaction);
        let writes = units.filter(|unit| unit.writes_without_token());
        let sizes = writes.map(|unit| WriteDeadline::bytes_of(&unit.steps));
        Some(sizes.min().unwrap_or(0))
    }
}
