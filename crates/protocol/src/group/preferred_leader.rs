//! Giving the lead back to the shard's first replica.
//!
//! The config spreads first replicas evenly over the machines, and every failover spoils that a little. So a leader
//! hands over to the first once that has kept up for a good while. A handover is a short stall, and the first may
//! fail again as soon as it leads. So the leader waits twice as long each time, and it is the leader that remembers
//! this: a replica that keeps crashing would forget.

use crate::Index;
use crate::context::Context;

/// The wait is doubled no more often than this.
const MAX_DOUBLINGS: u32 = 7;

/// A return that has lasted this many waits was no mistake, and is not held against the next.
const WAITS_TO_RESET: u64 = 20;

/// What a replica remembers of the times that it gave the lead back.
#[derive(Clone, Debug, Default)]
pub(super) struct PreferredLeader {
    returns: u32,
    returned_us: u64,
}

/// A leader's watch on the first replica.
#[derive(Clone, Debug)]
pub(super) struct Probation {
    since_us: u64,
    looked_us: u64,
    /// What was committed at the last look, and must be matched by the next.
    goal: Index,
}

impl Probation {
    pub fn new(commit: Index, cx: &Context) -> Self {
        Self { since_us: cx.now_us, looked_us: cx.now_us, goal: commit }
    }

    /// For how long the first replica has been well, and has kept up.
    pub fn served_us(&mut self, is_well: bool, matched: Index, commit: Index, cx: &Context) -> u64 {
        let is_due = cx.now_us - self.looked_us >= cx.timing.election_us;
        if !is_well || (is_due && matched < self.goal) {
            *self = Self::new(commit, cx);
        } else if is_due {
            (self.looked_us, self.goal) = (cx.now_us, commit);
        }
        cx.now_us - self.since_us
    }
}

impl PreferredLeader {
    /// Whether to give the lead back now. If so, that is counted.
    pub fn fire(&mut self, served_us: u64, cx: &Context) -> bool {
        let wait_us = cx.timing.preferred_leader_us.saturating_mul(1 << self.returns);
        if cx.now_us - self.returned_us > wait_us.saturating_mul(WAITS_TO_RESET) {
            self.returns = 0;
        }
        let is_due = served_us > wait_us;
        if is_due {
            *self = Self { returns: MAX_DOUBLINGS.min(self.returns + 1), returned_us: cx.now_us };
        }
        is_due
    }
}
