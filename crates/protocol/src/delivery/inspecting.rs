//! Saying what a leader's transactions are waiting for. Nothing is kept for this: it is worked out when asked.

use super::{Open, Owner, Scheduler};
use crate::{Hindrance, Pending};

impl Scheduler {
    /// Its open transactions that were proposed, or inherited, before `before_us`.
    pub fn pending(&self, before_us: u64) -> impl Iterator<Item = Pending> {
        self.open.iter().filter(move |(_, open)| open.opened_us < before_us).map(|(&id, open)| Pending {
            id,
            since_us: open.opened_us,
            shards: open.proposed.destinations.clone(),
            part: open.part.clone(),
            hindrance: self.hindrance(open),
        })
    }

    fn hindrance(&self, open: &Open) -> Hindrance {
        match self.conflicts.waits_for(open.lock).map(|lock| self.conflicts.owner(lock)) {
            _ if open.is_ending => Hindrance::Acks,
            Some(Owner::Transaction(other)) => Hindrance::Conflict(other),
            Some(Owner::Reads) => Hindrance::Reads,
            None if open.stamp.is_none() => Hindrance::Proposals,
            None if !open.is_final => Hindrance::Acks,
            None => Hindrance::Votes,
        }
    }
}
