//! When a replica's next process may **resume**, and so go on without being [unverified](super::recovery).
//!
//! The host keeps a **seal** in the machine's memory, which shows that a disk has the last save of the process that set it. That
//! process had recovered, so the disk has forgotten nothing. The next one keeps its [epoch](super::epochs): if a copy of the disk
//! has run meanwhile, that shuts it out, as it would have the former process. It loses what was not saved, so it still has a new
//! boot id, and recovers with a new fence.
//!
//! Whatever casts doubt on the disk or the epoch erases the seal. A resumed process is then as if it had started without one.

use skein_format::Deposit;

use super::{Group, Phase};
use crate::context::Context;
use crate::{Effect, Mark};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sealing {
    /// The process has yet to earn a seal.
    Unsealed,
    /// It has earned one, or has started on one.
    Sealed,
    /// Another process has taken its place, so it will never have one.
    Forfeited,
}

impl Group {
    /// Keeps the former process's epoch if the host has found its seal. Otherwise it claims that from a peer, or takes a new epoch.
    pub(super) fn resume_or_begin(&mut self, cx: &mut Context) {
        let saved = self.hard.epochs.of(cx.me);
        let may_resume = saved.generation == cx.settings.generation && !cx.is_learner;
        // No later save names it, so a disk that does is as the process that made the deposit left it.
        let deposit = self.hard.lineage.deposit.take();
        if cx.settings.sealed_epoch == Some(saved) && may_resume {
            erase_claim(cx);
            return self.resume(cx);
        }
        if cx.settings.sealed_epoch.is_some() {
            cx.emit(Effect::Seal(None));
        }
        let is_intact = |deposit: &Deposit| self.hard.complete && deposit.tail == self.log.tail();
        if let Some(deposit) = deposit.filter(|it| is_intact(it) && may_resume) {
            return self.deposits.claim(deposit, self.boot_id, cx);
        }
        erase_claim(cx);
        if !self.is_retired(cx) {
            self.take_epoch_above(saved, cx);
        }
    }

    pub(super) fn resume(&mut self, cx: &mut Context) {
        self.sealing = Sealing::Sealed;
        cx.mark(Mark::Resumed);
        self.set_epochs(self.hard.epochs, cx);
    }

    /// Whether it has started on a seal that still stands, and has not recovered yet.
    pub(super) fn is_resuming(&self) -> bool {
        self.sealing == Sealing::Sealed && self.incarnation.is_none()
    }

    /// Sets the seal once it has recovered, and its disk has the epochs that it has learned on the way. Those get no save of their own,
    /// but any save brings them.
    pub(super) fn seal_if_earned(&mut self, cx: &mut Context) {
        if self.sealing == Sealing::Unsealed
            && self.incarnation.is_some()
            && self.saved().epochs == self.hard.epochs
            && self.unsafe_recovery.is_none()
        {
            self.sealing = Sealing::Sealed;
            cx.emit(Effect::Seal(Some(self.hard.epochs.of(cx.me))));
        }
    }

    /// Erases the seal. A process that was resuming starts over with an epoch of its own.
    pub(super) fn give_up_seal(&mut self, cx: &mut Context) {
        self.give_up_claim(cx);
        if self.sealing != Sealing::Sealed {
            return;
        }
        self.sealing = Sealing::Unsealed;
        cx.emit(Effect::Seal(None));
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.start_over(cx);
            self.take_epoch_above(self.hard.epochs.of(cx.me), cx);
        }
    }

    /// Erases the seal for good, since the replica has a later process.
    pub(super) fn forfeit_seal(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.sealing, Sealing::Forfeited) == Sealing::Sealed {
            cx.emit(Effect::Seal(None));
        }
    }
}

/// Erases the former process's claim, which this one does not go on with.
fn erase_claim(cx: &mut Context) {
    if cx.settings.seal_claim.is_some() {
        cx.emit(Effect::ClaimSeal(None));
    }
}
