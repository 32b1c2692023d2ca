//! Fencing off the former processes of a replica.
//!
//! [`recovery`](super::recovery) makes a start safe on one condition: the replica's former process is dead. It may not be.
//! Its server may have been replaced by one of a higher **generation**, or the same node may have been started twice.
//! So every process that does not [resume](super::sealing) takes an **epoch**, above all that its replica is known to have had, and
//! earlier ones are ignored:
//!
//! - Every message within the group carries the epochs that its sender knows. It is accepted only if it comes from the
//!   highest epoch of its sender, names no higher epoch of the receiver, and is meant for the receiver's generation.
//! - A process's first question carries its epoch, so a peer has that before it answers. It is part of the hard state, and
//!   so is saved with the fence at the latest. A peer that restarts before then makes the recovery start over.
//! - A recovering replica starts over if an answer that it is collecting turns out to be a former process's.
//!
//! Once a peer has answered, the former process gets neither a promise nor a block from it, and whoever that peer helps
//! to elect hears of the new epoch too. Every majority includes a peer that has answered. So the former process can
//! ack only under ballots that those had promised by that time, and the new one's fence lies above them. Its
//! acks, like its ids as a delegate, are thus worth what a dead process's late messages are, so nobody outside the
//! shard needs to know of epochs.
//!
//! A process that hears of a higher epoch before it has raised its fence takes one above that, since its disk may have been
//! old. Later it tells its host to stop instead, so two living processes do not depose each other for ever.
//!
//! A folder from [another history](super::divergence) knows epochs of processes that never ran in this one. So two replicas whose
//! committed logs contradict each other take no epochs from each other. They still exchange the questions and answers of a recovery, to
//! report the two histories. No such answer counts, so to the rules above this is the same as if those messages were lost. A replica
//! that lags cannot compare, and so [asks another](super::hearsay).

use super::{Group, Phase};
use crate::context::Context;
use crate::{Epochs, Event, GroupMessage, Mark, NodeId};
use skein_format::Epoch;

impl Group {
    /// The wall clock only makes it likely that the first try is also above epochs of which this disk knows nothing.
    pub(super) fn take_epoch_above(&mut self, former: Epoch, cx: &mut Context) {
        let number = (former.number + 1).max(cx.wall_us / 1_000);
        let epoch = Epoch { generation: cx.settings.generation, number, tiebreak: self.boot_id as u32 };
        self.set_epochs(self.hard.epochs.with(cx.me, epoch), cx);
    }

    pub(super) fn set_epochs(&mut self, epochs: Epochs, cx: &mut Context) {
        (self.hard.epochs, cx.header.epochs) = (epochs, epochs.into());
    }

    /// Merges the epochs that came with a message, and returns whether to accept the message.
    pub fn meet(&mut self, from: NodeId, theirs: Epochs, message: &GroupMessage, cx: &mut Context) -> bool {
        if self.is_outside_group(cx) {
            return false;
        }
        let Some(theirs) = self.weigh(from, theirs, message, cx) else { return false };
        if theirs == self.hard.epochs {
            return true;
        }
        let (meant_for, own) = (theirs.of(cx.me), self.hard.epochs.of(cx.me));
        let history = message.recovery_history();
        if history.is_some_and(|history| self.has_forked_from(history)) {
            // A server that has been replaced stays shut out.
            return theirs.of(from).generation >= self.hard.epochs.of(from).generation;
        }
        if meant_for.generation > own.generation {
            cx.mark(Mark::WrongGeneration);
            return false;
        }
        if meant_for.generation == own.generation && meant_for > own {
            self.on_superseded(meant_for, cx);
            return false;
        }
        // A message for its predecessor is not accepted, but its epochs count: two successors that have not heard
        // of each other would otherwise never do so.
        self.learn_epochs(theirs, cx);
        let (sender, latest) = (theirs.of(from), self.hard.epochs.of(from));
        if sender.generation < latest.generation || meant_for.generation != own.generation {
            cx.mark(Mark::WrongGeneration);
            return false;
        }
        if sender < latest {
            // Until it has recovered, it may be of another history than the sender. Its own questions let the sender check that.
            if self.incarnation.is_some() || history.is_some() {
                cx.send(from, GroupMessage::Superseded);
            }
            return false;
        }
        // For the same reason it replies only to a fetch that is meant for this process, whose history the sender has seen.
        self.incarnation.is_some() || meant_for == own || !matches!(message, GroupMessage::Fetch { .. })
    }

    pub(super) fn learn_epochs(&mut self, theirs: Epochs, cx: &mut Context) {
        for peer in cx.peers() {
            let (known, heard) = (self.hard.epochs.of(peer), theirs.of(peer));
            if heard <= known {
                continue;
            }
            self.set_epochs(self.hard.epochs.with(peer, heard), cx);
            self.handover.displaced_epochs[usize::from(peer.replica)] = self.incarnation.map(|_| known);
            if let Phase::Recovering(recovery) = &mut self.phase {
                recovery.discard_answer_of(peer, cx);
            }
            if heard.generation > known.generation {
                cx.mark(Mark::SuccessorMet);
                if let Phase::Recovering(recovery) = &mut self.phase {
                    recovery.start_over(cx);
                }
            }
        }
    }

    fn on_superseded(&mut self, by: Epoch, cx: &mut Context) {
        // The other process may have acked commits since an operator excused this one from hearing every quorum.
        self.confirmation = Default::default();
        self.unsafe_recovery = None;
        match &mut self.phase {
            Phase::Recovering(recovery) if recovery.fence().is_none() => {
                recovery.start_over(cx);
                self.give_up_seal(cx);
                self.take_epoch_above(by, cx);
            }
            _ => {
                self.forfeit_seal(cx);
                cx.report(Event::Superseded);
            }
        }
    }
}
