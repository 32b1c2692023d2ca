//! The request that [renews](super::watches) a connection's watches. It runs beside the pipeline, and its client never hears of it.

use skein_data::Answer;

use super::watches::Renewal;
use super::{Request, RequestId, Session};
use crate::NodeInfo;
use crate::error::Error;

impl RequestId {
    /// That of every [renewal](Session::renew_watches), for which no client waits. Only one is in flight at a time.
    pub const RENEWAL: Self = Self(0);
}

impl Session {
    /// Call it every few seconds with the monotonic time, or a watch on a missing key lasts only five minutes. If it returns true,
    /// [poll](Self::poll_request) the session.
    pub fn renew_watches(&mut self, now_us: u64) -> bool {
        if self.pipeline.renewal == Renewal::Idle && self.pipeline.watches.need_renewal(now_us) {
            self.pipeline.renewal = Renewal::Due;
        }
        self.pipeline.renewal == Renewal::Due
    }

    pub(super) fn poll_renewal(&mut self, node: &impl NodeInfo) -> Option<(RequestId, Request)> {
        if self.pipeline.renewal != Renewal::Due {
            return None;
        }
        let guards = self.pipeline.watches.begin_renewal(node.monotonic_us());
        self.pipeline.renewal = if guards.is_some() { Renewal::InFlight } else { Renewal::Idle };
        Some((RequestId::RENEWAL, Request::Run(guards?.into())))
    }

    pub(super) fn end_renewal(&mut self, answer: &Result<Answer, Error>) {
        self.pipeline.renewal = Renewal::Idle;
        self.pipeline.watches.end_renewal(answer);
    }

    /// The monotonic time after which no shard may evaluate this [`Request::Run`], because its guards could miss a write.
    pub fn guards_lapse_us(&self, id: RequestId) -> Option<u64> {
        match id {
            RequestId::RENEWAL => self.pipeline.watches.lapse_us(),
            _ => self.pipeline.guards_lapse_us().filter(|_| self.pipeline_request == Some(id)),
        }
    }
}
