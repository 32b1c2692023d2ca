//! What is known about whether this replica's disk was rolled back: from its peers, and from an operator.
//!
//! Every replica remembers in [`HardState::acked`] how far its peers have acked the committed log. A restarted replica
//! whose log has never reached what a peer remembers has lost blocks. Peers do not always know, so
//! [`recovery`](super::recovery) is safe without this. It is for telling the operator.
//!
//! A disk also lacks commits if its replica has run on another meanwhile, as when a volume was mounted late. Nobody has restored
//! anything then, so no operator could know. Peers therefore save in [`HardState::filled`] the fence with which a replica fills an
//! empty disk, and every earlier disk of that replica counts as lost. Safety does rest on this.
//!
//! An operator can **confirm** that a disk is no copy, and that no copy of it has run. That is a fact about one start of the
//! process, so it is kept only in memory.

use super::{Group, Phase};
use crate::context::Context;
use crate::{DiskLoss, Event, HardState, Index, Mark, Trust};

impl Group {
    /// Records that `replica` has saved the committed log up to `index`.
    pub(super) fn note_acked(&mut self, replica: u8, index: Index) {
        let acked = &mut self.hard.acked[usize::from(replica)];
        *acked = index.max(*acked);
    }

    /// Compares this replica's disk with what a peer of the same origin remembers of it.
    pub(super) fn check_own_disk(&mut self, peer: &HardState, cx: &mut Context) {
        let me = usize::from(cx.me.replica);
        let (acked_index, found_index) = (peer.acked[me], self.hard.acked[me].max(self.log.tail().index));
        if acked_index > found_index && self.disk_loss.is_none() {
            let loss = DiskLoss { was_empty: !self.hard.complete, acked_index, found_index };
            self.disk_loss = Some(loss);
            cx.mark(if loss.was_empty { Mark::DiskWasEmpty } else { Mark::DiskWasRolledBack });
            cx.report(Event::DiskLoss(loss));
        }
    }

    /// Counts the disk as lost if a peer of the same origin knows of a later one. The log stays, for it is of this history.
    /// Returns whether it did.
    pub(super) fn give_up_earlier_disk(&mut self, peer: &HardState, cx: &mut Context) -> bool {
        let me = usize::from(cx.me.replica);
        let is_earlier = self.hard.complete && self.hard.filled[me] < peer.filled[me];
        if is_earlier {
            self.hard.complete = false;
            cx.mark(Mark::OtherDiskFilled);
            cx.report(Event::OtherDiskFilled);
        }
        is_earlier
    }

    /// What this process has found to be missing from the disk that it started with.
    pub fn disk_loss(&self) -> Option<DiskLoss> {
        self.disk_loss
    }

    /// How far a recovering replica can rely on this one's disk, if that is complete.
    pub(super) fn trust(&self) -> Trust {
        if !matches!(self.phase, Phase::Recovering(_)) {
            Trust::Recovered
        } else if self.disk_loss.is_some_and(|loss| !loss.was_empty) {
            Trust::RolledBack
        } else if self.is_confirmed {
            Trust::Confirmed
        } else {
            Trust::Unverified
        }
    }

    /// An operator states that this process did not start from a copy of its disk, and that no copy of that has run.
    pub fn confirm_not_restored(&mut self) {
        self.is_confirmed = true;
    }
}
