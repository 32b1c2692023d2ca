//! Reports what a leader's open transactions are waiting for. It is computed on demand.

use skein_multicast::Phase;

use super::{Open, Owner, Queues};
use crate::{Pending, WaitReason};

impl Queues<'_> {
    /// The open transactions that were proposed, or inherited, before `before_us`.
    pub fn pending(self, before_us: u64) -> impl Iterator<Item = Pending> {
        self.open.iter().filter(move |(_, open)| open.timers.opened_us < before_us).map(move |(&id, open)| {
            Pending {
                id,
                since_us: open.timers.opened_us,
                shards: open.proposed.destinations.clone(),
                part: open.part.clone(),
                wait_reason: self.wait_reason(open),
            }
        })
    }

    fn wait_reason(&self, open: &Open) -> WaitReason {
        let blocker = self.conflicts.waits_for(open.lock).map(|lock| self.conflicts.owner(lock));
        match (open.progress.phase(), blocker) {
            (Phase::Ending, _) | (Phase::Tentative(_), None) => WaitReason::Acks,
            (_, Some(Owner::Transaction(other))) => WaitReason::Conflict(other),
            (_, Some(Owner::Reads)) => WaitReason::Reads,
            (Phase::Proposed, None) => WaitReason::Proposals,
            (_, None) => WaitReason::Votes,
        }
    }
}
