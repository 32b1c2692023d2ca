//! Working on while a leader's log stands still.
//!
//! When a shard's disks stall, nothing commits, so its leader's [windows](super::shard_windows) fill within a few milliseconds. The leader
//! would then idle until the disks are back, and only afterwards begin on all that has arrived. A busy one takes several times as long to
//! catch up as the stall has lasted.
//!
//! But the attempts in flight then wait in no queue, and say nothing about the load. So once a stall has lasted for `patience_us`, the windows
//! **write off** all that is in flight, as if it had been answered. They do so again after each half of that, which is about what a commit
//! takes. So requests keep going out at the rate that the windows allowed before, and are run and voted on. Once the disks are back, one
//! save commits them all.
//!
//! Disks that are simply too slow for the load stall all the time, and there the windows must keep the queue short. So this lasts only
//! while stalls are rare, and no longer than a failover. Nor does it begin while clients are impatient: they need a quick refusal, and a
//! write that has been sent cannot be refused.

use crate::context::Context;
use crate::{Index, Prepared};

/// A stall is forgotten after the log has moved for this many times as long.
const RARITY: u64 = 4;

/// Stalls are rare until those that are not forgotten have lasted for this many `quorum_us`.
const MOST_QUORUMS: u64 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct LogStalls {
    /// The last committed block, if later ones were waiting at the last look.
    stuck_at: Option<Index>,
    /// When it was first seen there.
    began_us: u64,
    /// The same, or when a write-off was last due.
    since_us: u64,
    /// How long the log has lately stood still.
    debt_us: u64,
    /// Until then some requests may be those of impatient clients.
    impatient_until_us: u64,
}

impl LogStalls {
    #[inline]
    pub fn on_request(&mut self, request: &Prepared, cx: &Context) {
        if request.is_impatient && request.is_sparse {
            self.impatient_until_us = cx.now_us + cx.timing.failover_us();
        }
    }

    /// Returns whether the windows should write their attempts off now. `stuck_at` is `None` unless this node leads.
    pub fn look(&mut self, stuck_at: Option<Index>, cx: &Context) -> bool {
        let (elapsed_us, most_us) = (cx.now_us - self.since_us, MOST_QUORUMS * cx.timing.quorum_us);
        if stuck_at.is_none() || stuck_at != self.stuck_at {
            (self.stuck_at, self.began_us, self.since_us) = (stuck_at, cx.now_us, cx.now_us);
            self.debt_us = self.debt_us.saturating_sub(elapsed_us / RARITY);
            return false;
        }
        if cx.now_us - self.began_us < cx.timing.patience_us || elapsed_us < cx.timing.patience_us / 2 {
            return false;
        }
        (self.since_us, self.debt_us) = (cx.now_us, (self.debt_us + elapsed_us).min(2 * most_us));
        self.debt_us <= most_us
            && cx.now_us - self.began_us <= cx.timing.failover_us()
            && cx.now_us >= self.impatient_until_us
    }
}
