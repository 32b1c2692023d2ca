//! Turning one shard's acks into what a majority of it holds.

use crate::context::Context;
use crate::{Ack, Ballot, MAX_REPLICAS, QuorumAck};

/// The acks under the highest ballot seen. Acks under older ballots remain valid, but are not needed, because the new
/// leader proposes everything unfinished again.
#[derive(Clone, Debug, Default)]
pub(super) struct Quorum {
    held: QuorumAck,
    indexes: [u64; MAX_REPLICAS],
    clocks: [u64; MAX_REPLICAS],
}

impl Quorum {
    pub fn held(&self) -> QuorumAck {
        self.held
    }

    /// Returns whether a majority is now known to hold more.
    pub fn add_ack(&mut self, replica: u8, ack: Ack, cx: &Context) -> bool {
        if !self.enter(ack.ballot) {
            return false;
        }
        let at = usize::from(replica);
        self.indexes[at] = self.indexes[at].max(ack.index);
        self.clocks[at] = self.clocks[at].max(ack.clock);
        // The two majorities may differ. Each alone meets the majority that elects any later leader.
        let (index, clock) = (cx.majority_of(self.indexes), cx.majority_of(self.clocks));
        self.add_held(QuorumAck { ballot: ack.ballot, index, clock })
    }

    /// Returns whether a majority is now known to hold more.
    pub fn add_held(&mut self, held: QuorumAck) -> bool {
        let grew = self.enter(held.ballot) && (held.index > self.held.index || held.clock > self.held.clock);
        if grew {
            self.held.index = self.held.index.max(held.index);
            self.held.clock = self.held.clock.max(held.clock);
        }
        grew
    }

    fn enter(&mut self, ballot: Ballot) -> bool {
        if ballot > self.held.ballot {
            *self = Self { held: QuorumAck { ballot, ..QuorumAck::default() }, ..Self::default() };
        }
        ballot == self.held.ballot
    }
}
