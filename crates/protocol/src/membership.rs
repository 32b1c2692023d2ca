//! What a disk records about excluded replicas. `group/membership.rs` has the rules and their proof.

use serde::{Deserialize, Serialize};

use crate::{Ballot, MAX_REPLICAS, Replicas};

/// What one disk knows of who may have been part of a quorum. It only grows, so those of several disks can be merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The highest ballot that excludes somebody and is known to be established.
    established: Ballot,
    /// For each replica, the highest promised ballot of which it is a member.
    included: [Ballot; MAX_REPLICAS],
}

impl Membership {
    /// The replicas that, as far as this shows, have been in no quorum since an established ballot.
    pub fn excluded(&self) -> Replicas {
        let stays_out = |&replica: &u8| self.included[usize::from(replica)] < self.established;
        self.established.excluded.iter().filter(stays_out).collect()
    }

    pub(crate) fn on_promised(&mut self, ballot: Ballot) {
        for (replica, included) in (0..).zip(&mut self.included) {
            if ballot.includes(replica) {
                *included = ballot.max(*included);
            }
        }
    }

    pub(crate) fn on_established(&mut self, ballot: Ballot) {
        if !ballot.excluded.is_empty() {
            self.established = self.established.max(ballot);
        }
    }

    pub(crate) fn merged(self, other: Self) -> Self {
        Self {
            established: self.established.max(other.established),
            included: std::array::from_fn(|replica| self.included[replica].max(other.included[replica])),
        }
    }
}
