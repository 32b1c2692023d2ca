//! Bringing a replica that lags up to date.
//!
//! The one that lags pulls, a message at a time, so it sets its own pace. If the blocks that it needs are
//! gone, its host copies a snapshot of a peer's store, and the pulling goes on from there. Any peer's snapshot will do, if
//! it is of the [same history](super::divergence). The one whose log is pulled is asked first, and after a failure the next in turn.
//! That peer [keeps the log](super::retention) for as long as the copy takes.

use super::{Group, Phase};
use crate::context::Context;
use crate::{
    Append, Block, Effect, GroupMessage, History, Index, Mark, NodeId, Position, SpoolJob, SpoolRead,
};

impl Group {
    /// Asks for the blocks after this log's end, or else after `shared`.
    pub(super) fn fetch(&self, from: NodeId, shared: Position, cx: &mut Context) {
        let nonce = match &self.phase {
            Phase::Recovering(recovery) => Some(recovery.nonce),
            Phase::Follower(follower) => follower.borrowing.map(|borrowing| borrowing.nonce),
            Phase::Candidate(_) | Phase::Leader(_) => None,
        };
        cx.send(
            from,
            GroupMessage::Fetch { after: [self.log.tail(), shared], required: self.required(), nonce },
        );
    }

    pub(super) fn on_fetch(
        &mut self,
        from: NodeId,
        after: [Position; 2],
        required: &[Position],
        nonce: Option<u64>,
        cx: &mut Context,
    ) {
        match &mut self.phase {
            _ if nonce.is_some() => {}
            Phase::Leader(leader) => leader.hear(from),
            _ => return,
        }
        if let Some(&lacked) = required.iter().find(|&&position| !self.log.history().holds(position)) {
            // A log that is less recent may only be behind.
            if lacked < self.log.tail() {
                cx.send(from, GroupMessage::Lacks { nonce, lacked, committed: self.committed() });
            }
            return;
        }
        let is_spooled =
            |at: &Position| self.retention.spooled.contains(&at.index) && self.log.history().holds(*at);
        let mut needs_snapshot = false;
        match (after.into_iter().find(|at| self.log.holds(*at) || is_spooled(at)), nonce) {
            (Some(after), _) if !self.log.holds(after) => {
                cx.emit(Effect::Spool(SpoolJob::Read(SpoolRead { after, peer: from, nonce })))
            }
            (Some(after), None) => {
                let append = self.append_after(from, after, cx);
                cx.send(from, GroupMessage::Append(Box::new(append)))
            }
            (Some(after), Some(nonce)) => {
                let (blocks, tail) =
                    (self.log.blocks_after(after.index, cx.settings.limits.block_bytes), self.log.tail());
                cx.send(from, GroupMessage::Blocks { nonce, after, blocks, tail, commit: self.commit })
            }
            (None, _) if after[1].index < self.log.base().index => {
                needs_snapshot = true;
                cx.send(
                    from,
                    GroupMessage::TooFarBehind { base: self.log.base(), committed: self.committed_history() },
                )
            }
            (None, _) => return,
        }
        // Keep the log until the peer has caught up. What accumulates during a long snapshot copy takes a while to
        // fetch, and if it were dropped meanwhile, the peer would need one snapshot after another.
        // A learner goes on fetching after it has caught up, and so may a follower.
        let is_catching_up = after[0].index < self.retention.checkpointed;
        if (self.retention.is_serving_snapshot(cx) && is_catching_up) || needs_snapshot {
            self.retention.serving_snapshot_until_us = cx.now_us + 4 * cx.timing.quorum_us;
        }
    }

    /// Takes blocks from a more recent log, and returns how far the two are now known to match.
    pub(super) fn splice(&mut self, after: Position, blocks: Vec<Block>, cx: &mut Context) -> Option<Index> {
        if self.awaiting_snapshot {
            return None;
        }
        let spliced = self.log.splice(after, blocks, self.committed().index)?;
        (self.hard.former_origin, self.snapshot_source) = (None, None);
        if let Some(index) = spliced.cut_to {
            self.saving.cut_to(index);
            cx.mark(Mark::LogTruncated);
        }
        Some(spliced.matched)
    }

    /// Handles the news that the log of `from` begins only after `base`. It has committed `goal`.
    pub(super) fn on_too_far_behind(
        &mut self,
        from: NodeId,
        base: Position,
        goal: History,
        cx: &mut Context,
    ) {
        if let Phase::Recovering(recovery) = &mut self.phase
            && self.awaiting_snapshot
        {
            recovery.on_too_far_behind(from, goal.end(), &self.hard, self.log.tail());
        }
        if self.awaiting_snapshot || self.leads_or_campaigns() {
            return;
        }
        if self.log.holds(base) {
            // The logs diverge between `base` and the tail, so fetching from `base` is enough and no snapshot is
            // needed.
            self.fetch(from, base, cx);
        } else {
            self.awaiting_snapshot = true;
            let source = *self.snapshot_source.get_or_insert(from);
            // Another peer's last checkpoint may be older than that, and on an idle shard would stay so.
            if source != from {
                cx.send(source, GroupMessage::NeedCheckpoint(base.index));
            }
            let (origin, beyond, tail) = (self.hard.origin, self.committed(), self.log.tail());
            cx.emit(Effect::FetchSnapshot {
                from: source,
                origin,
                beyond,
                goal,
                tail,
                is_complete: self.hard.complete || self.witnesses.can_take_back,
            });
        }
    }

    /// Whether the store may be replaced at any moment, so that nothing must be applied to it.
    pub fn awaits_snapshot(&self) -> bool {
        self.awaiting_snapshot
    }

    pub fn on_snapshot(&mut self, installed: Option<&History>, cx: &mut Context) {
        assert!(std::mem::take(&mut self.awaiting_snapshot), "a snapshot came unasked");
        if let Some(history) = installed {
            if let Phase::Recovering(recovery) = &mut self.phase {
                recovery.on_snapshot(&self.hard, self.log.tail(), cx);
            }
            // The shard may have moved on meanwhile. An older leader's log need not fit this one any more.
            self.observe(history.end().ballot, cx);
            self.adopt_checkpoint(history);
            self.hard.former_origin = None;
            cx.mark(Mark::SnapshotInstalled);
        } else if let Some(failed) = self.snapshot_source {
            self.snapshot_source = cx.peers().find(|&peer| peer > failed).or(cx.peers().next());
        }
    }

    /// Makes the log consistent with a store that is saved at the end of `history`.
    pub(super) fn adopt_checkpoint(&mut self, history: &History) {
        let position = history.end();
        if !self.log.adopt(history) {
            assert!(self.hard.commit < position.index, "a store has another history than the committed log");
            self.saving.reset_to(position.index);
        }
        self.commit = self.commit.max(position.index);
        self.retention.on_checkpointed(position.index);
    }
}

impl SpoolRead {
    /// Answers the fetch that has waited for these blocks. If they are lost, the peer's next fetch is told to copy a snapshot.
    pub(crate) fn answer(self, blocks: Vec<Block>, group: &mut Group, cx: &mut Context) {
        let (Self { after, peer, nonce }, tail) = (self, group.log.tail());
        match nonce {
            _ if blocks.is_empty() => group.retention.on_spool_lacks(after.index),
            Some(nonce) => {
                cx.send(peer, GroupMessage::Blocks { nonce, after, blocks, tail, commit: group.commit })
            }
            None if group.start().is_some() => {
                let append = Append { after, blocks, ..group.append_after(peer, tail, cx) };
                cx.send(peer, GroupMessage::Append(Box::new(append)))
            }
            None => {}
        }
    }
}
