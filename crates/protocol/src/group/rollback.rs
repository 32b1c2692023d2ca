//! What is known about whether this replica's disk was rolled back: from its peers, and from an operator.
//!
//! Every replica remembers in [`HardState::acked`] how far its peers have acked the committed log. A restarted replica
//! whose log has never reached what a peer remembers has lost blocks. Peers do not always know, so
//! [`recovery`](super::recovery) is safe without this. It is for telling the operator.
//!
//! A disk also lacks commits if its replica has run on another meanwhile, as when a volume was mounted late. Nobody has restored
//! anything then, so no operator could know. Peers therefore save in [`HardState::filled`] the fence with which a replica fills an
//! empty disk, and every earlier disk of that replica counts as lost. Safety does rest on this. A fill that was cut short may be on record at a few
//! peers only. It [outdates](HardState::outdates) no disk on which a process with a higher [epoch](super::epochs) has recovered.
//!
//! A peer that has not recovered may be on a folder from [another history](super::divergence), and a replica that lags behind the
//! fork cannot tell. So it believes such a **witness** at once. But if another answer contradicts the witness's committed log, the
//! finding lasts only as long as both processes do, unless the replica has raised a fence on it. That leaves the replica as it
//! would be if the witness's answers had been lost. Its host keeps the [`Finding`], so that this holds after a restart too.
//!
//! An operator can [confirm](super::confirmation) that a disk is no copy, and that no copy of it has run.

use serde::{Deserialize, Serialize};

use super::{Group, Phase};
use crate::context::Context;
use crate::{
    BootId, DiskLoss, Event, HardState, History, Index, MAX_REPLICAS, Mark, NodeId, Origin, PeerState,
    Position, Trust,
};

/// The peers that have said that this replica's disk is out of date.
#[derive(Clone, Debug, Default)]
pub(super) struct Witnesses {
    peers: [Option<Witness>; MAX_REPLICAS],
    /// On their word it has given up a complete disk, and has not begun to fill that.
    pub can_take_back: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Witness {
    boot_id: BootId,
    has_recovered: bool,
    committed: History,
    /// Another process of its replica has answered since.
    is_gone: bool,
    /// Another answer has shown a committed log that contradicts `committed`.
    is_contradicted: bool,
}

/// On whose word a replica has given up its disk. Without this, a restart makes that final.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    disk: DiskState,
    witnesses: [Option<Witness>; MAX_REPLICAS],
}

/// A disk's origin, its own fill and the end of its log. Whatever makes a loss final changes one of them.
type DiskState = (Option<Origin>, u32, Position);

impl Group {
    fn disk_state(&self, cx: &Context) -> DiskState {
        (self.hard.origin, self.hard.filled[usize::from(cx.me.replica)], self.log.tail())
    }

    /// `None` unless it has given up its disk, and may yet take that back.
    pub fn finding(&self, cx: &Context) -> Option<Finding> {
        let Witnesses { peers, can_take_back } = &self.witnesses;
        can_take_back.then(|| Finding { disk: self.disk_state(cx), witnesses: peers.clone() })
    }

    /// Goes on with a former process's finding, if the disk is still as that left it.
    pub fn resume_finding(&mut self, Finding { disk, witnesses }: Finding, cx: &Context) {
        if !self.hard.complete && disk == self.disk_state(cx) {
            self.witnesses = Witnesses { peers: witnesses, can_take_back: true };
        }
    }

    /// Records that `replica` has saved the committed log up to `index`.
    pub(super) fn note_acked(&mut self, replica: u8, index: Index) {
        let acked = &mut self.hard.acked[usize::from(replica)];
        *acked = index.max(*acked);
    }

    /// Compares this replica's disk with what a peer of the same origin remembers of it. Returns whether the peer knows of more.
    fn check_own_disk(&mut self, peer: &HardState, cx: &mut Context) -> bool {
        let me = usize::from(cx.me.replica);
        let (acked_index, found_index) = (peer.acked[me], self.hard.acked[me].max(self.log.tail().index));
        if acked_index > found_index && self.disk_loss.is_none() {
            let loss = DiskLoss { was_empty: !self.hard.complete, acked_index, found_index };
            self.disk_loss = Some(loss);
            cx.mark(if loss.was_empty { Mark::DiskWasEmpty } else { Mark::DiskWasRolledBack });
            cx.report(Event::DiskLoss(loss));
        }
        acked_index > found_index
    }

    /// Takes what a peer of the same origin remembers of this disk, and counts the disk as lost if that knows of a later one.
    /// The log stays, for it is of this history. Returns whether it has given up the disk.
    pub(super) fn hear_witness(
        &mut self,
        from: NodeId,
        peer: &PeerState,
        committed: History,
        cx: &mut Context,
    ) -> bool {
        let me = usize::from(cx.me.replica);
        // A promoted learner's log is always a little behind what its replica has acked.
        let may_lag = self.handover.predecessor(cx).is_some() && self.log.tail().index > 0;
        let is_behind = !may_lag && self.check_own_disk(&peer.hard, cx);
        let is_earlier = peer.hard.outdates(cx.me.replica, &self.hard);
        // Another process has filled a disk since the unsafe recovery began. Its epoch may have been lower than this one's.
        let may_be_a_twins = is_earlier || !self.hard.complete;
        self.unsafe_recovery.take_if(|it| may_be_a_twins && it.fence_round < peer.hard.filled[me]);
        let (gives_up, has_recovered) = (self.hard.complete && is_earlier, peer.trust == Trust::Recovered);
        if gives_up {
            (self.hard.complete, self.witnesses.can_take_back) = (false, true);
            cx.mark(Mark::OtherDiskFilled);
            cx.report(Event::OtherDiskFilled);
        }
        let witness = &mut self.witnesses.peers[usize::from(from.replica)];
        if (is_behind || is_earlier) && witness.as_ref().is_none_or(|former| !former.has_recovered) {
            let boot_id = peer.boot_id;
            let is_contradicted =
                !has_recovered && witness.as_ref().is_some_and(|former| former.is_contradicted);
            *witness = Some(Witness { boot_id, has_recovered, committed, is_gone: false, is_contradicted });
        }
        if is_behind || is_earlier {
            self.give_up_seal(cx);
        }
        gives_up
    }

    /// Holds an answer against the witnesses. The disk counts again once all of them have turned out to be of another history.
    pub(super) fn review_witnesses(&mut self, from: NodeId, peer: &PeerState, committed: &History) {
        let is_comparable = peer.hard.origin == self.hard.origin;
        let mut has_dismissed = false;
        for (replica, place) in (0..).zip(&mut self.witnesses.peers) {
            let Some(witness) = place.as_mut().filter(|witness| !witness.has_recovered) else { continue };
            witness.is_gone |= replica == from.replica && witness.boot_id != peer.boot_id;
            witness.is_contradicted |= is_comparable && witness.committed.has_forked_from(committed);
            has_dismissed |= place.take_if(|witness| witness.is_gone && witness.is_contradicted).is_some();
        }
        if has_dismissed && self.witnesses.peers.iter().all(Option::is_none) {
            self.hard.complete |= std::mem::take(&mut self.witnesses.can_take_back);
            self.disk_loss.take_if(|_| self.hard.complete);
        }
    }

    /// If the disk has been given up, that can no longer be taken back.
    pub(super) fn make_loss_final(&mut self) {
        self.witnesses.can_take_back = false;
    }

    /// The hard state that belongs on the disk. A loss is left out while only contradicted witnesses speak of it.
    pub(super) fn hard_to_save(&self) -> HardState {
        let Witnesses { peers, can_take_back } = &self.witnesses;
        let is_disputed = *can_take_back && peers.iter().flatten().all(|witness| witness.is_contradicted);
        HardState { complete: self.hard.complete || is_disputed, ..self.hard }
    }

    /// Whether the disk is saved as complete, and has not been given up since.
    pub fn is_complete(&self) -> bool {
        self.saved().complete && self.hard.complete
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
        } else if self.is_resuming() {
            Trust::Resumed
        } else if self.is_confirmed() {
            Trust::Confirmed
        } else {
            Trust::Unverified
        }
    }
}
