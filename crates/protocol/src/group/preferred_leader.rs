//! Returning the leadership to the preferred leader, which is the shard's first replica.
//!
//! The config spreads preferred leaders evenly over the machines, and every failover upsets that a little. So a
//! leader transfers its leadership to the preferred one once that has kept up for a while. A transfer is a short
//! stall, and the preferred leader may fail again as soon as it leads, so the wait doubles each time. The current
//! leader keeps that backoff, because a replica that keeps crashing would forget it.

use crate::Index;
use crate::context::Context;

/// The wait is doubled no more often than this.
const MAX_DOUBLINGS: u32 = 7;

/// The backoff is reset once the last transfer is this many waits ago.
const WAITS_TO_RESET: u64 = 20;

/// The backoff between transfers to the preferred leader.
#[derive(Clone, Debug, Default)]
pub(super) struct PreferredLeader {
    returns: u32,
    returned_us: u64,
}

/// Tracks for how long the preferred leader has been healthy.
#[derive(Clone, Debug)]
pub(super) struct Probation {
    since_us: u64,
    looked_us: u64,
    /// The commit index at the last check, which the preferred leader must have acked by the next.
    goal: Index,
}

impl Probation {
    pub fn new(commit: Index, cx: &Context) -> Self {
        Self { since_us: cx.now_us, looked_us: cx.now_us, goal: commit }
    }

    /// For how long the preferred leader has been healthy and has kept up.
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
    /// Whether to transfer the leadership now. If so, the next wait is doubled.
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
