//! An operator's statement that this process did not start from a copy of its disk, and that no copy of that has run.
//!
//! It is about one start of the process, so it is kept only in memory. Its second half can become false later: while this
//! process is cut off or frozen, a clone may recover and ack commits. So the process takes the statement only if it would hear of that.
//!
//! A clone needs a peer from every majority. If a majority has saved this process's [epoch](super::epochs) at the time of the
//! statement, the clone must take a higher one, whatever the clocks say. This process then hears of that before it can count
//! a majority, and forgets the statement.

use super::{Group, Phase};
use crate::context::Context;
use crate::{NodeId, PeerState, Replicas};

#[derive(Clone, Debug, Default)]
pub(super) struct Confirmation {
    is_made: bool,
    /// The peers that have saved this process's epoch.
    witnesses: Replicas,
}

impl Group {
    pub(super) fn is_epoch_saved_by(&self, peer: &PeerState, cx: &Context) -> bool {
        peer.hard.epochs.of(cx.me) == self.hard.epochs.of(cx.me)
    }

    pub(super) fn note_saved_epoch(&mut self, from: NodeId, peer: &PeerState, cx: &Context) {
        if from != cx.me && self.is_epoch_saved_by(peer, cx) {
            self.confirmation.witnesses = self.confirmation.witnesses.with(from.replica);
        }
    }

    /// Returns whether it has taken the statement. One that has recovered needs none.
    pub fn confirm_not_restored(&mut self, cx: &Context) -> bool {
        self.confirmation.is_made = 1 + self.confirmation.witnesses.len() >= cx.settings.majority();
        self.is_confirmed() || !matches!(self.phase, Phase::Recovering(_))
    }

    /// Whether it has taken the statement, and that still counts.
    pub fn is_confirmed(&self) -> bool {
        self.confirmation.is_made
    }
}
