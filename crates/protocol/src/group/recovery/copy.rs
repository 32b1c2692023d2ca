//! The last stage of a recovery: copying the most recent log among the answers, and taking part again.

use super::{MOST_DOUBLINGS, Recovery, Stage};
use crate::context::Context;
use crate::group::{Follower, Group, Phase};
use crate::{Ballot, Block, Event, HardState, Index, Mark, NodeId, PeerState, Position};

/// The wait for a block that is arriving grows so often, from half a minute to over two hours.
const MOST_SLOW_COPIES: u32 = 8;

impl Recovery {
    pub(super) fn begin_copy(&mut self, fence: Ballot, cx: &Context) {
        (self.stage, self.since_us, self.ask_us) = (Stage::Copy(fence), cx.now_us, 0);
    }

    /// A snapshot is progress, however long it took. `tail` is that of the log that it replaces.
    pub fn on_snapshot(&mut self, own: &HardState, tail: Position, cx: &Context) {
        (self.snapshot_peer, self.since_us) = (self.answers.source(own, tail), cx.now_us);
    }

    /// The log of `peer` reaches `later`, and this one's `tail` is too far behind for it. If that is the log being copied, the goal
    /// moves on. Otherwise a snapshot might reach the goal, and leave this replica to fetch the rest from a leader that has not kept it.
    pub fn on_too_far_behind(&mut self, peer: NodeId, later: Position, own: &HardState, tail: Position) {
        if matches!(self.stage, Stage::Copy(_)) && self.answers.source(own, tail) == Some(peer.replica) {
            self.raise_goal(peer, later);
        }
    }

    fn raise_goal(&mut self, peer: NodeId, tail: Position) {
        if let Some(PeerState { tail: goal, .. }) = self.answers.of(peer.replica) {
            *goal = tail.max(*goal);
        }
    }
}

impl Group {
    pub(super) fn copy_log(&mut self, fence: Ballot, cx: &mut Context) {
        // The origin is saved with the fence, and so before any of its data. And this replica is one of the majority
        // that must have saved the fence.
        if self.saving.saved().promised < fence {
            return;
        }
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let source = recovery.answers.source(&self.hard, self.log.tail());
        // Another round would drop the block that is arriving. But a leader sends others too, so the wait has an end,
        // which comes twice as late each time.
        let is_arriving = source.is_some_and(|replica| cx.is_arriving(NodeId { replica, ..cx.me }));
        let doublings =
            if is_arriving { MOST_DOUBLINGS + recovery.slow_copies.min(MOST_SLOW_COPIES) } else { 0 };
        let timeout_us = (2 * cx.timing.quorum_us) << doublings;
        let is_stuck = cx.now_us - recovery.since_us > timeout_us && !self.awaiting_snapshot;
        match source {
            None if !self.awaiting_snapshot => {
                // It may have had the most recent log itself, so that no source was asked for these.
                let lacked =
                    recovery.committed_at_peers(&self.hard).filter(|&(_, at)| !self.log.history().holds(at));
                recovery.disagreeing = lacked.map(|(replica, _)| replica).collect();
                if !recovery.disagreeing.is_empty() {
                    if is_stuck {
                        recovery.begin_round(Stage::Confirm(fence), cx);
                    }
                    return;
                }
                self.become_complete(fence, cx);
                // Until a crash would keep all that it has copied, its disk is as bad as the one that it started with.
                if self.saving.has_saved(self.hard, &self.log) {
                    self.finish_recovery(fence.round, cx);
                }
            }
            Some(_) if is_stuck => {
                recovery.slow_copies += u32::from(is_arriving);
                recovery.begin_round(Stage::Confirm(fence), cx);
            }
            Some(replica) if recovery.is_due(2 * cx.timing.retry_us, cx) => {
                let shared = self.log.position(recovery.matched.max(self.commit).min(self.log.tail().index));
                self.fetch(NodeId { replica, ..cx.me }, shared, cx);
            }
            _ => {}
        }
    }

    pub(in crate::group) fn on_blocks(
        &mut self,
        (from, nonce): (NodeId, u64),
        after: Position,
        blocks: Vec<Block>,
        tail: Position,
        commit: Index,
        cx: &mut Context,
    ) {
        // Only a more recent log may overwrite this one, because only that is sure to have its committed blocks.
        let wanted = matches!(&self.phase, Phase::Recovering(recovery) if recovery.nonce == nonce);
        if !wanted || tail <= self.log.tail() || self.is_congested(cx) {
            return;
        }
        let Some(matched) = self.splice(after, blocks, cx) else { return };
        self.commit = self.commit.max(commit.min(matched));
        self.adopt_peers_commits();
        let recovery = self.recovery();
        recovery.disagreeing = Default::default();
        if recovery.snapshot_peer == Some(from.replica) {
            recovery.raise_goal(from, tail);
        }
        if matched > recovery.matched {
            (recovery.matched, recovery.since_us, recovery.ask_us) = (matched, cx.now_us, 0);
            cx.mark(Mark::RecoveryCopied);
        }
    }

    /// Takes the largest ballot and clock among the answers, now that it has the log. It also takes what they know of
    /// filled disks, for it may have been one of those that saved it.
    pub(super) fn become_complete(&mut self, fence: Ballot, cx: &Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let own = self.hard;
        for (_, PeerState { hard, .. }) in recovery.answers.same_origin(&own) {
            self.hard.promised = self.hard.promised.max(hard.promised);
            self.hard.clock = self.hard.clock.max(hard.clock);
        }
        self.hard = recovery.answers.with_peers_fills(self.hard, cx);
        if !own.complete {
            self.hard.note_fill(cx.me.replica, fence.round, own.epochs.of(cx.me));
        }
        self.hard.promised = self.hard.promised.max(self.log.tail().ballot);
        self.hard.complete = true;
    }

    pub(super) fn finish_recovery(&mut self, incarnation: u32, cx: &mut Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let census = self.census(recovery, cx);
        if self.unsafe_recovery.is_none() && !census.silent().is_empty() {
            cx.mark(Mark::PeerOverlooked);
        }
        if recovery.answers.all().any(|(replica, _)| replica == cx.me.replica) {
            cx.mark(Mark::RecoveredThroughPredecessor);
        }
        if self.unsafe_recovery.is_none() && !census.is_sufficient_unconfirmed(cx.settings.rollback_tolerance)
        {
            cx.mark(Mark::RecoveredOnConfirmation);
        }
        // An unsafe recovery may not have shut out earlier processes.
        if self.unsafe_recovery.is_none() && census.is_sufficient(cx.settings.rollback_tolerance) {
            self.hard.lineage.recovered = self.hard.epochs.of(cx.me);
        }
        // A reader's tick can take a cursor beyond the saved clock, up to the wall clock.
        if self.hard.clock > 0 && !census.is_sufficient_however_many_are_old() {
            self.doubted_clock = self.hard.clock.max(cx.wall_us);
        }
        self.incarnation = Some(incarnation);
        let mut follower = Follower::new(cx);
        // With a head start the first replica leads a new shard, so the config decides where leaders begin.
        if cx.me.replica == 0 {
            follower.pre_vote_us = cx.now_us;
        }
        self.phase = Phase::Follower(follower);
        cx.report(Event::Recovered);
    }
}
