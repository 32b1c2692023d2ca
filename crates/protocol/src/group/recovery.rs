//! Coming back after a start.
//!
//! A replica cannot tell from its disk whether that is old or was wiped, so it may have forgotten acks and
//! promises that others still count on. It therefore takes no part until it has done three things:
//!
//! 1. Asked its peers for their ballots, and picked a **fence** above them all.
//! 2. Had the same peers promise the fence. Every ballot under which it may have acked is now dead, so a
//!    forgotten ack can no longer pair up with a later one.
//! 3. Taken the largest ballot and clock among their answers, and copied a log at least as recent as theirs.
//!
//! The peers elect a leader above the fence and carry on while it copies. They answer even when they are
//! recovering themselves, so a shard survives a power cut of all its replicas, with a minority of bad disks.
//!
//! Any quorum that it was part of must have a sound member among those who answer. So it needs the answers of one of:
//!
//! - All its peers.
//! - All but those that are [excluded](super::membership).
//! - A majority of the shard who are not recovering themselves, which only five replicas can offer.
//!
//! A peer that restarts may in turn do without this replica's answer, and so forget what it has just been told.
//! So every round must be answered in the same [lives](crate::BootId), and the fence is asked for twice: as in an
//! election's [second call](super::promises), that shows that those who answer have held it all at once.
//!
//! A peer whose log is slow, hangs or has no room also answers from memory, which has all that its disk has. Should it crash,
//! it recovers like one whose disk is old. But the fence must outlast a power cut, so such an answer counts only once a
//! majority has saved it.

use super::{Follower, Group, Phase};
use crate::context::Context;
use crate::{
    Ballot, Block, BootId, Event, GroupMessage, HardState, Index, MAX_REPLICAS, Mark, Membership, NodeId,
    Origin, PeerState, Position, Replicas, Waiting,
};

/// However wrong a wall clock is, it leaves rounds for years of elections.
const HIGHEST_FLOOR: u32 = u32::MAX - (1 << 28);

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    /// Fresh for every round of questions.
    pub(super) nonce: u64,
    /// `None` in the first round.
    fence: Option<Ballot>,
    answers: [Option<PeerState>; MAX_REPLICAS],
    /// Those that answered the first round. Nobody else's later answers count.
    respondents: Option<[Option<BootId>; MAX_REPLICAS]>,
    /// An earlier round has had the fence promised.
    confirming: bool,
    /// When the next question or fetch is due.
    ask_us: u64,
    /// When this round began.
    began_us: u64,
    /// That, or when the copying last made progress.
    progress_us: u64,
    /// The log matches that of the peer being copied up to here.
    matched: Index,
    /// The peer whose snapshot was installed. Only it is sure to have kept the log from there on, so it is followed to
    /// its present tail, and not just to the one that it had before the copy.
    snapshot_peer: Option<u8>,
    /// Why the last answers would not do. An operator is told this while the peers are asked again.
    blocker: Option<Waiting>,
}

impl Recovery {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            fence: None,
            answers: [None; MAX_REPLICAS],
            respondents: None,
            confirming: false,
            ask_us: 0,
            began_us: 0,
            progress_us: 0,
            matched: 0,
            snapshot_peer: None,
            blocker: None,
        }
    }

    pub fn next_round(&mut self, fence: Option<Ballot>, cx: &Context) {
        let fresh = Self::new(self.nonce.wrapping_add(1));
        let answerers = self.answers.map(|answer| answer.map(|state| state.boot_id));
        let respondents = self.respondents.unwrap_or(answerers);
        *self = Self {
            fence,
            began_us: cx.now_us,
            progress_us: cx.now_us,
            respondents: fence.map(|_| respondents),
            confirming: self.confirming && fence.is_some(),
            ..fresh
        };
    }

    /// A snapshot is progress, however long it took. `tail` is that of the log that it replaces.
    pub fn on_snapshot(&mut self, own: &HardState, tail: Position, cx: &Context) {
        (self.snapshot_peer, self.progress_us) = (self.source(own, tail), cx.now_us);
    }

    /// Whether it has raised a fence, and not started over since.
    pub fn has_fence(&self) -> bool {
        self.fence.is_some()
    }

    fn silent_peers(&self, cx: &Context) -> Vec<NodeId> {
        cx.peers().filter(|peer| self.answers[usize::from(peer.replica)].is_none()).collect()
    }

    /// One that was recovering when it answered may have finished since, and then stands in for a silent one.
    fn peers_to_ask(&self, cx: &Context) -> Vec<NodeId> {
        let will_do = |state: PeerState| state.recovered || !cx.settings.can_overlook_a_peer();
        cx.peers().filter(|peer| !self.answers[usize::from(peer.replica)].is_some_and(will_do)).collect()
    }

    /// Whether those who would answer have had their chance.
    fn has_waited(&self, cx: &Context) -> bool {
        match self.respondents {
            Some(respondents) => {
                respondents.iter().zip(self.answers).all(|(was, is)| was.is_none() || is.is_some())
            }
            None => cx.now_us - self.began_us > cx.timing.quorum_us,
        }
    }

    fn states(&self) -> impl Iterator<Item = PeerState> {
        self.answers.iter().flatten().copied()
    }

    /// The history that this replica belongs to, or with an empty disk would join: that of the most whole disks.
    fn origin(&self, own: &HardState) -> Option<Origin> {
        let backing = |&origin: &Origin| {
            self.states().filter(|peer| peer.hard.complete && peer.hard.origin == Some(origin)).count()
        };
        own.origin.or_else(|| self.states().filter_map(|peer| peer.hard.origin).max_by_key(backing))
    }

    /// The answers of the peers whose disks belong to that history.
    fn same_origin(&self, own: &HardState) -> impl Iterator<Item = (u8, PeerState)> {
        let origin = self.origin(own);
        let answers = (0..).zip(self.answers).filter_map(|(replica, answer)| Some((replica, answer?)));
        answers.filter(move |(_, peer)| peer.hard.origin == origin)
    }

    fn membership(&self, own: &HardState) -> Membership {
        self.same_origin(own).map(|(_, peer)| peer.hard.membership).fold(own.membership, Membership::merged)
    }

    /// The peers that have answered, and are not recovering themselves.
    fn running(&self, own: &HardState) -> Replicas {
        self.same_origin(own).filter(|(_, peer)| peer.recovered).map(|(replica, _)| replica).collect()
    }

    /// The replica whose log must be copied, if any is more recent than `tail`.
    fn source(&self, own: &HardState, tail: Position) -> Option<u8> {
        let best = self.same_origin(own).max_by_key(|(_, peer)| peer.tail);
        best.filter(|(_, peer)| peer.tail > tail).map(|(replica, _)| replica)
    }

    fn is_due(&mut self, interval_us: u64, cx: &Context) -> bool {
        let due = cx.now_us >= self.ask_us;
        if due {
            self.ask_us = cx.now_us + interval_us;
        }
        due
    }
}

impl Group {
    /// What the replica is waiting for, if it is recovering.
    pub fn waiting(&self, cx: &Context) -> Option<Waiting> {
        let Phase::Recovering(recovery) = &self.phase else { return None };
        let is_foreign = |peer: &NodeId| {
            let origin = recovery.answers[usize::from(peer.replica)].and_then(|peer| peer.hard.origin);
            origin.zip(self.hard.origin).is_some_and(|(theirs, own)| theirs != own)
        };
        Some(match recovery.source(&self.hard, self.log.tail()) {
            _ if self.awaiting_snapshot => Waiting::Snapshot,
            _ if !self.has_heard_enough(recovery, cx) => {
                let is_recent = cx.now_us - recovery.began_us <= 2 * cx.timing.quorum_us;
                recovery
                    .blocker
                    .clone()
                    .filter(|_| is_recent)
                    .unwrap_or(Waiting::Peers(recovery.silent_peers(cx)))
            }
            Some(replica) if recovery.fence.is_some() => Waiting::Log(NodeId { replica, ..cx.me }),
            _ if self.is_trustworthy(recovery, cx) => Waiting::Peers(Vec::new()),
            _ if recovery.origin(&self.hard).is_none() => Waiting::Initialization,
            _ if cx.peers().any(|peer| is_foreign(&peer)) => {
                Waiting::Foreign(cx.peers().filter(is_foreign).collect())
            }
            _ => Waiting::Operator,
        })
    }

    /// Starts over if this round has an answer from `peer`, which has turned out to have a later process. Once the last
    /// round is complete its answers stand, as they do when a peer restarts.
    pub(super) fn discard_answer_of(&mut self, peer: NodeId, cx: &Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let is_complete = recovery.confirming && self.has_heard_enough(recovery, cx);
        if let Phase::Recovering(recovery) = &mut self.phase
            && recovery.answers[usize::from(peer.replica)].is_some()
            && !is_complete
        {
            recovery.next_round(None, cx);
        }
    }

    fn has_heard_enough(&self, recovery: &Recovery, cx: &Context) -> bool {
        let (silent, running) = (recovery.silent_peers(cx), recovery.running(&self.hard));
        let are_among = |replicas: Replicas| silent.iter().all(|peer| replicas.contains(peer.replica));
        // If no peer runs, only disks tell of the exclusion. Should more of them be old than the shard can bear, an
        // excluded peer that is alive would still show it, so that one is given time to answer.
        let may_exclude = !running.is_empty() || recovery.has_waited(cx);
        silent.is_empty()
            || (may_exclude && are_among(recovery.membership(&self.hard).excluded()))
            || running.iter().count() >= cx.settings.majority()
            || self.unsafe_recovery.is_some_and(are_among)
    }

    /// Whether the disks that answered must, between them, have every block that a quorum ever held.
    fn is_trustworthy(&self, recovery: &Recovery, cx: &Context) -> bool {
        let own = &self.hard;
        let complete = recovery.same_origin(own).filter(|(_, peer)| peer.hard.complete).count()
            + usize::from(own.complete);
        let (excluded, running) = (recovery.membership(own).excluded(), recovery.running(own));
        let members_in_doubt = (0..cx.settings.replicas)
            .filter(|&replica| !excluded.contains(replica) && !running.contains(replica));
        let all_have_joined = |left_out: Replicas| {
            let same_origin: Replicas = recovery.same_origin(own).map(|(replica, _)| replica).collect();
            cx.peers().all(|peer| left_out.contains(peer.replica) || same_origin.contains(peer.replica))
        };
        complete >= cx.settings.majority()
            || members_in_doubt.count() < cx.settings.majority()
            || (complete > 0 && self.unsafe_recovery.is_some_and(all_have_joined))
    }

    pub(super) fn tick_recovery(&mut self, cx: &mut Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let (has_heard_enough, trustworthy) =
            (self.has_heard_enough(recovery, cx), self.is_trustworthy(recovery, cx));
        let blocker = (has_heard_enough && !trustworthy).then(|| self.waiting(cx)).flatten();
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let timing = cx.timing.clone();

        if !has_heard_enough {
            if recovery.respondents.is_some() && cx.now_us - recovery.progress_us > timing.quorum_us {
                // A witness has gone, and the peer that was overlooked may be back.
                recovery.next_round(None, cx);
            }
            if recovery.is_due(timing.heartbeat_us, cx) {
                let question = GroupMessage::Recover { nonce: recovery.nonce, fence: recovery.fence };
                recovery.peers_to_ask(cx).into_iter().for_each(|peer| cx.send(peer, question.clone()));
            }
        } else if !trustworthy {
            // A peer may have been initialized since it answered, or have got its disk back.
            if cx.now_us - recovery.progress_us > timing.retry_us {
                recovery.next_round(None, cx);
                recovery.blocker = blocker;
                self.tick_recovery(cx);
            }
        } else if recovery.respondents.is_some() && !recovery.confirming {
            recovery.confirming = true;
            recovery.next_round(recovery.fence, cx);
            self.tick_recovery(cx);
        } else if let Some(fence) = recovery.fence {
            self.copy_log(fence, cx);
        } else {
            self.raise_fence(cx);
        }
    }

    /// Promises a ballot above all that it has heard of, and starts to ask its peers to do the same.
    fn raise_fence(&mut self, cx: &mut Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let highest = recovery.states().map(|peer| peer.hard.promised).fold(self.hard.promised, Ballot::max);
        // Other shards may remember rounds of which these disks know nothing, if an operator has changed the shard's origin.
        // The wall clock keeps ballots and incarnations above those.
        let floor = (cx.wall_us / 1_000_000).min(HIGHEST_FLOOR.into()) as u32;
        let origin = recovery.origin(&self.hard);
        self.hard.promised = Ballot { round: floor.max(highest.round + 1), ..Ballot::default() };
        recovery.next_round(Some(self.hard.promised), cx);
        self.set_origin(origin.unwrap_or_default(), cx);
        self.tick_recovery(cx);
    }

    /// Fetches the best log behind the fence, and finishes once it has that.
    fn copy_log(&mut self, fence: Ballot, cx: &mut Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let timing = &cx.timing;
        let stuck = cx.now_us - recovery.progress_us > 2 * timing.quorum_us && !self.awaiting_snapshot;
        match recovery.source(&self.hard, self.log.tail()) {
            // The origin is saved with the fence, and so before any of its data. And where no peer has saved the fence,
            // only this disk keeps the next incarnation above this one.
            _ if self.saving.saved().promised < fence => {}
            None if !self.awaiting_snapshot => {
                self.become_complete();
                // It takes no part before a crash would leave it whole, or an election would prove nothing.
                if self.saving.saved().complete {
                    self.finish_recovery(fence.round, cx);
                }
            }
            Some(_) if stuck => recovery.next_round(Some(fence), cx),
            Some(replica) if recovery.is_due(2 * timing.retry_us, cx) => {
                let shared = self.log.position(recovery.matched.max(self.commit).min(self.log.tail().index));
                cx.send(
                    NodeId { replica, ..cx.me },
                    GroupMessage::Fetch { after: [self.log.tail(), shared], nonce: Some(recovery.nonce) },
                );
            }
            _ => {}
        }
    }

    /// Takes the largest ballot and clock among the answers, and what they know of the members, now that it has the log.
    fn become_complete(&mut self) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let own = self.hard;
        self.hard.membership = recovery.membership(&own);
        for (_, PeerState { hard, .. }) in recovery.same_origin(&own) {
            self.hard.promised = self.hard.promised.max(hard.promised);
            self.hard.clock = self.hard.clock.max(hard.clock);
        }
        self.hard.promised = self.hard.promised.max(self.log.tail().ballot);
        self.hard.complete = true;
    }

    fn finish_recovery(&mut self, incarnation: u32, cx: &mut Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        for peer in recovery.silent_peers(cx).into_iter().filter(|_| self.unsafe_recovery.is_none()) {
            let is_excluded = self.hard.membership.excluded().contains(peer.replica);
            cx.mark(if is_excluded { Mark::RecoveredWithoutExcluded } else { Mark::PeerOverlooked });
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

    pub(super) fn on_recover(&mut self, from: NodeId, nonce: u64, fence: Option<Ballot>, cx: &mut Context) {
        self.observe(fence.unwrap_or_default(), cx);
        let recovered = !matches!(self.phase, Phase::Recovering(_));
        let state = PeerState {
            hard: self.hard,
            tail: self.log.tail(),
            boot_id: self.boot_id,
            recovered,
            saved: true,
        };
        let answer = |state| GroupMessage::RecoverReply { nonce, state: Box::new(state) };
        self.saving.send_after(from, answer(state));
        // That answer waits for this save and the next, and the asker starts over after `quorum_us`.
        if self.saving.wait_us(cx) > cx.timing.quorum_us / 4 {
            let on_disk = self.saving.saved();
            let complete = self.hard.complete && on_disk.complete && on_disk.origin == self.hard.origin;
            cx.send(
                from,
                answer(PeerState { hard: HardState { complete, ..self.hard }, saved: false, ..state }),
            );
        }
    }

    pub(super) fn on_recover_reply(&mut self, from: NodeId, nonce: u64, state: PeerState, cx: &Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let at = usize::from(from.replica);
        // This replica saves the fence too, before it finishes.
        let savers = 1 + recovery.same_origin(&self.hard).filter(|(_, peer)| peer.saved).count();
        if recovery.nonce != nonce
            || (!state.saved && savers < cx.settings.majority())
            || recovery.answers[at].is_some_and(|first| first.recovered >= state.recovered)
        {
            return;
        }
        match recovery.respondents.map(|respondents| respondents[at]) {
            Some(None) => return,
            Some(Some(boot_id)) if boot_id != state.boot_id => return recovery.next_round(None, cx),
            _ => recovery.answers[at] = Some(state),
        }
        if matches!(&self.phase, Phase::Recovering(recovery) if self.has_heard_enough(recovery, cx))
            && let Phase::Recovering(recovery) = &mut self.phase
        {
            recovery.ask_us = 0;
        }
    }

    pub(super) fn on_blocks(
        &mut self,
        (from, nonce): (NodeId, u64),
        after: Position,
        blocks: Vec<Block>,
        tail: Position,
        commit: Index,
        cx: &mut Context,
    ) {
        // Only a more recent log may overwrite this one, for only that is sure to have its committed blocks.
        let wanted = matches!(&self.phase, Phase::Recovering(recovery) if recovery.nonce == nonce);
        if !wanted || tail <= self.log.tail() || self.is_congested(cx) {
            return;
        }
        let Some(matched) = self.splice(after, blocks, cx) else { return };
        self.commit = self.commit.max(commit.min(matched));
        if let Phase::Recovering(recovery) = &mut self.phase
            && recovery.snapshot_peer == Some(from.replica)
            && let Some(PeerState { tail: goal, .. }) = &mut recovery.answers[usize::from(from.replica)]
        {
            *goal = tail.max(*goal);
        }
        if let Phase::Recovering(recovery) = &mut self.phase
            && matched > recovery.matched
        {
            (recovery.matched, recovery.progress_us, recovery.ask_us) = (matched, cx.now_us, 0);
            cx.mark(Mark::RecoveryCopied);
        }
    }
}
