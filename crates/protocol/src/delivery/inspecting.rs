//! Reports what a leader's open transactions are waiting for. It is computed on demand.

use super::{Open, Owner, Scheduler};
use crate::{Pending, WaitReason};

impl Scheduler {
    /// The open transactions that were proposed, or inherited, before `before_us`.
    pub fn pending(&self, before_us: u64) -> impl Iterator<Item = Pending> {
        self.open.iter().filter(move |(_, open)| open.opened_us < before_us).map(|(&id, open)| Pending {
            id,
            since_us: open.opened_us,
            shards: open.proposed.destinations.clone(),
            part: open.part.clone(),
            wait_reason: self.wait_reason(open),
        })
    }

    fn wait_reason(&self, open: &Open) -> WaitReason {
        match self.conflicts.waits_for(open.lock).map(|lock| self.conflicts.owner(lock)) {
            _ if open.is_ending => WaitReason::Acks,
            Some(Owner::Transaction(other)) => WaitReason::Conflict(other),
            Some(Owner::Reads) => WaitReason::Reads,
            None if open.timestamp.is_none() => WaitReason::Proposals,
            None if !open.is_final => WaitReason::Acks,
            None => WaitReason::Votes,
        }
    }
}
