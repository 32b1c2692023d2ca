//! An operator's statement that this process did not start from a copy of its disk, and that no copy of that has run.
//!
//! It is about one start of the process, so it is kept only in memory. Its second half can become false later: while this
//! process is cut off or frozen, a clone may recover and ack commits. So the process takes the statement only if it would hear of that.
//!
//! A clone needs a peer from every majority. If this process's [epoch](super::epochs) is **established**, that peer knows it, and the
//! clone must take a higher one, whatever the clocks say. This process then hears of that before it can count a majority, and forgets the statement.
//!
//! An epoch is established once a majority of sound disks has held it at one instant, for no recovery can miss that. An earlier answer
//! does not show it: that peer may have lost its disk since, or have run on an empty folder or a copy. So a **witness** must answer from
//! one process both before the statement and after it, with a disk that counts. It ran when the statement was made, and so is on no copy.

use super::{Group, Phase};
use crate::context::Context;
use crate::{BootId, MAX_REPLICAS, NodeId, PeerState, Replicas};

#[derive(Clone, Debug, Default)]
pub(super) struct Confirmation {
    is_made: bool,
    is_epoch_established: bool,
    /// The last process of each peer that has said that it has saved the epoch.
    savers: [Option<BootId>; MAX_REPLICAS],
    /// The same when the operator last made the statement.
    asked: [Option<BootId>; MAX_REPLICAS],
    /// Whether the last answer of each peer is from that process, and to a later question.
    has_answered_again: [bool; MAX_REPLICAS],
}

impl Group {
    pub(super) fn is_epoch_saved_by(&self, peer: &PeerState, cx: &Context) -> bool {
        peer.hard.epochs.of(cx.me) == self.hard.epochs.of(cx.me)
    }

    /// Takes note of an answer that the recovery has just recorded. `sound` are the replicas whose disks now count.
    pub(super) fn note_saved_epoch(&mut self, from: NodeId, peer: &PeerState, sound: Replicas, cx: &Context) {
        let at = usize::from(from.replica);
        if from == cx.me || !self.is_epoch_saved_by(peer, cx) {
            self.confirmation.has_answered_again[at] = false;
            return;
        }
        let Confirmation { is_epoch_established, savers, asked, has_answered_again, .. } =
            &mut self.confirmation;
        savers[at] = Some(peer.boot_id);
        has_answered_again[at] = asked[at] == savers[at];
        let witnesses = sound.iter().filter(|&replica| has_answered_again[usize::from(replica)]);
        *is_epoch_established |= 1 + witnesses.count() >= cx.settings.majority();
    }

    /// The rounds of a recovery establish the epoch too, with the fence.
    pub(super) fn on_last_round(&mut self) {
        self.confirmation.is_epoch_established = true;
    }

    /// Returns whether it has taken the statement. If not, it asks its peers again, so that it may take the next. One that has
    /// recovered needs none.
    pub fn confirm_not_restored(&mut self, cx: &Context) -> bool {
        let Phase::Recovering(recovery) = &mut self.phase else { return true };
        let confirmation = &mut self.confirmation;
        confirmation.is_made = confirmation.is_epoch_established || cx.settings.majority() == 1;
        if !confirmation.is_made && confirmation.asked != confirmation.savers {
            (confirmation.asked, confirmation.has_answered_again) = (confirmation.savers, Default::default());
            recovery.ask_anew();
        }
        confirmation.is_made
    }

    /// Whether it has taken the statement, and that still counts.
    pub fn is_confirmed(&self) -> bool {
        self.confirmation.is_made
    }
}
