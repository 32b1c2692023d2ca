//! Which history of the shard a disk belongs to, and the two ways in which an operator starts one.
//!
//! Empty disks cannot tell a new shard from one whose volumes were not mounted, so they never start a shard by
//! themselves. Its [founders](skein_format::Founders) begin with its first [`Origin`]. If all of its disks are lost, an operator
//! **initializes** it again, which gives it a random one. Every disk that holds any of the
//! shard's log has saved that first, and replicas of different origins take neither blocks nor ballots from each other.
//! To a replica that [recovers](super::recovery), a peer of another origin is one that has lost its disk.
//!
//! An operator who starts an **unsafe recovery** of a shard accepts that commits may be lost. That starts a history too, so the shard gets
//! a new origin, and a disk that was missing at the time is not overwritten when it turns up.
//!
//! Other shards see both histories, so two rules keep them from mixing in one transaction:
//!
//! - Only one history ever proposes it. Every copy of a part names the origin that its delegate knew when it first sent it,
//!   and a leader of another origin refuses it. Otherwise a transaction could get two final timestamps, and a shard could be
//!   told to deliver it on a vote that its own data never gave.
//! - An unsafe recovery keeps the log, so a transaction that is open then is open in both histories, and either may vote. A leader
//!   that learns of such a decision delivers it if its data gives the same verdict, and otherwise skips its part.

use super::{Group, Phase};
use crate::context::Context;
use crate::{GroupMessage, Mark, NodeId, Origin, Recover, Replicas, Routing};

/// What excuses a process from hearing every quorum during an unsafe recovery.
#[derive(Clone, Copy, Debug)]
pub(super) struct UnsafeRecovery {
    /// The replicas to go on without.
    pub left_out: Replicas,
    /// The round of the last fence that this process has raised while every replica that is kept had saved its epoch.
    pub fence_round: u32,
}

impl Group {
    /// Declares that this disk, if it is empty, lacks nothing because the shard is new. Returns the disk's origin.
    ///
    /// A disk that was about to copy another history counts as empty too, and one that is copying returns `None`.
    /// Neither may pass on that history's origin.
    pub fn initialize(&mut self, origin: Origin, cx: &mut Context) -> Option<Origin> {
        if !self.hard.complete && self.log.tail().index == 0 && !self.awaiting_snapshot {
            self.hard.complete = true;
            self.join(origin, cx);
        }
        self.hard.origin.filter(|_| self.hard.complete)
    }

    /// Joins a new history that goes on from the best log of all replicas but those `left_out`.
    pub fn unsafe_recover(&mut self, origin: Origin, left_out: Replicas, cx: &mut Context) {
        self.unsafe_recovery = Some(UnsafeRecovery { left_out, fence_round: 0 });
        // Timestamps are the versions that `WATCH` compares. While they are ahead of the wall clock they only count up, and would
        // repeat those of the lost commits. So the clock skips up to a second, by as much as the random origin says.
        self.hard.clock += origin.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 44;
        self.hard.former_origin = self.hard.former_origin.or(self.hard.origin);
        self.join(origin, cx);
    }

    /// A peer that has missed the operator's command may join on an empty disk, and lead before the log has the
    /// [required moves](crate::Settings::required_moves). So they come before each answer to its recovery.
    pub(super) fn pass_on_moves(&self, peer: NodeId, cx: &mut Context) {
        // Any other process may run on an abandoned folder.
        let is_current = self.unsafe_recovery.is_some() || self.incarnation.is_some();
        if is_current && !cx.settings.required_moves.moved.is_empty() {
            cx.send(peer, Routing::Roster(cx.settings.required_moves.clone().into()));
        }
    }

    fn join(&mut self, origin: Origin, cx: &mut Context) {
        self.set_origin(origin, cx);
        (self.hard.acked, self.hard.filled, self.hard.lineage) = Default::default();
        self.make_loss_final();
        self.give_up_seal(cx);
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.start_over(cx);
        }
    }

    pub(super) fn set_origin(&mut self, origin: Origin, cx: &mut Context) {
        if self.hard.origin.is_some_and(|former| former != origin) {
            self.handover.forget_told_claims();
        }
        (self.hard.origin, cx.header.origin) = (Some(origin), Some(origin));
    }

    /// Filters a message by its sender's origin. Replicas of different origins only report their state to each other.
    pub fn screen(
        &self,
        origin: Option<Origin>,
        message: GroupMessage,
        cx: &mut Context,
    ) -> Option<GroupMessage> {
        match message {
            _ if origin == self.hard.origin => Some(message),
            GroupMessage::RecoverReply { .. } => Some(message),
            // An empty disk may be about to join the sender's history, so it promises the fence like any other.
            GroupMessage::Recover(_) if self.hard.origin.is_none() => Some(message),
            GroupMessage::Recover(question) => {
                Some(GroupMessage::Recover(Recover { fence: None, ..question }))
            }
            _ => {
                cx.mark(Mark::WrongOrigin);
                None
            }
        }
    }
}
