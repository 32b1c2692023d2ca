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
//! It needs the answers of all its peers, or else of a majority of the shard who are not recovering themselves. Either
//! way, any majority that it was part of has a sound member among them. Only with five replicas do the two differ.
//! There a peer that restarts may in turn do without this replica's answer, and so forget what it has just been told.
//! So every round must be answered in the same [lives](crate::Life), and the fence is asked for twice: as in an
//! election's [second call](super::promises), that shows that a majority has held it all at once.

use skein_data::planted::{Bug, planted};

use super::{Follower, Group, Phase};
use crate::context::Context;
use crate::{
    Ballot, Block, Event, Generations, GroupMessage, Index, Life, MAX_REPLICAS, Mark, NodeId, Position,
    Standing, Waiting,
};

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    /// Fresh for every round of questions.
    nonce: u64,
    /// `None` in the first round.
    fence: Option<Ballot>,
    answers: [Option<Standing>; MAX_REPLICAS],
    /// Of five replicas, those that answered the first round. Nobody else's later answers count.
    witnesses: Option<[Option<Life>; MAX_REPLICAS]>,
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
    lender: Option<NodeId>,
    /// An operator has said to go on without the peers that do not answer.
    vouched: bool,
}

impl Recovery {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            fence: None,
            answers: [None; MAX_REPLICAS],
            witnesses: None,
            confirming: false,
            ask_us: 0,
            began_us: 0,
            progress_us: 0,
            matched: 0,
            lender: None,
            vouched: false,
        }
    }

    pub fn next_round(&mut self, fence: Option<Ballot>, cx: &Context) {
        let fresh = Self::new(self.nonce.wrapping_add(1));
        let answerers = self.answers.map(|answer| answer.map(|standing| standing.life));
        let witnesses = self.witnesses.unwrap_or(answerers);
        *self = Self {
            fence,
            began_us: cx.now_us,
            progress_us: cx.now_us,
            vouched: self.vouched,
            witnesses: (fence.is_some() && cx.settings.can_overlook_a_peer()).then_some(witnesses),
            confirming: self.confirming && fence.is_some(),
            ..fresh
        };
    }

    /// A snapshot is progress, however long it took. `tail` is that of the log that it replaces.
    pub fn on_snapshot(&mut self, tail: Position, cx: &Context) {
        (self.lender, self.progress_us) = (self.source(tail, cx), cx.now_us);
    }

    fn silent_peers(&self, cx: &Context) -> Vec<NodeId> {
        cx.peers().filter(|peer| self.answers[usize::from(peer.replica)].is_none()).collect()
    }

    /// One that was recovering when it answered may have finished since, and then stands in for a silent one.
    fn peers_to_ask(&self, cx: &Context) -> Vec<NodeId> {
        let will_do = |standing: Standing| standing.recovered || !cx.settings.can_overlook_a_peer();
        cx.peers().filter(|peer| !self.answers[usize::from(peer.replica)].is_some_and(will_do)).collect()
    }

    fn has_heard_enough(&self, cx: &Context) -> bool {
        let silent = self.silent_peers(cx).len();
        let since_us =
            if planted(Bug::VouchedWaitsAfterEachBlock) { self.progress_us } else { self.began_us };
        let waited = cx.now_us - since_us > cx.settings.timing.quorum_us;
        let sound = self.states().filter(|peer| peer.recovered || planted(Bug::RestartTrustsRecoveringPeers));
        silent == 0
            || sound.count() >= cx.settings.majority()
            || (self.vouched && waited)
            || (silent == 1 && planted(Bug::RestartAsksOnePeer))
    }

    fn states(&self) -> impl Iterator<Item = Standing> {
        self.answers.iter().flatten().copied()
    }

    /// The peer whose log must be copied, if any is more recent than `tail`.
    fn source(&self, tail: Position, cx: &Context) -> Option<NodeId> {
        let tail_of = |peer: &NodeId| self.answers[usize::from(peer.replica)].map(|peer| peer.tail);
        cx.peers().max_by_key(tail_of).filter(|peer| tail_of(peer) > Some(tail))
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
        Some(match recovery.source(self.log.tail(), cx) {
            _ if self.awaiting_snapshot => Waiting::Snapshot,
            _ if !recovery.has_heard_enough(cx) => Waiting::Peers(recovery.silent_peers(cx)),
            Some(peer) if recovery.fence.is_some() => Waiting::Log(peer),
            _ if !self.is_trustworthy(recovery, cx) => Waiting::Operator,
            _ => Waiting::Peers(Vec::new()),
        })
    }

    /// Goes on without the peers that do not answer. False if it is not recovering.
    pub fn vouch(&mut self) -> bool {
        let Phase::Recovering(recovery) = &mut self.phase else { return false };
        recovery.vouched = true;
        true
    }

    /// Whether the disks that answered must, between them, have every block that a majority ever held.
    fn is_trustworthy(&self, recovery: &Recovery, cx: &Context) -> bool {
        let whole = recovery.states().filter(|peer| peer.hard.whole).count() + usize::from(self.hard.whole);
        whole >= cx.settings.majority()
            || planted(Bug::RestartTrustsEmptyDisks)
            || (self.is_newborn(recovery) && !self.shows_a_past(recovery))
            || recovery.vouched
    }

    fn is_newborn(&self, recovery: &Recovery) -> bool {
        self.log.tail().index == 0 && recovery.states().all(|peer| peer.tail.index == 0)
    }

    /// Empty logs do not prove that a shard is new. If a server was replaced, or anybody has stood for election, then a
    /// majority had whole disks once.
    fn shows_a_past(&self, recovery: &Recovery) -> bool {
        let had_election = recovery
            .states()
            .map(|peer| peer.hard)
            .chain([self.hard])
            .any(|hard| hard.promised.owner.is_some());
        (self.hard.generations != Generations::default() && !planted(Bug::SuccessorFoundsShard))
            || (had_election && !planted(Bug::ShardIsFoundedAfterElection))
    }

    pub(super) fn tick_recovery(&mut self, cx: &mut Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        if planted(Bug::RestartTrustsDisk) {
            let round = self.hard.promised.round + (recovery.nonce % 1_000) as u32;
            self.become_whole();
            return self.finish_recovery(round, cx);
        }
        let (trustworthy, newborn) = (self.is_trustworthy(recovery, cx), self.is_newborn(recovery));
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let timing = cx.settings.timing.clone();

        if !recovery.has_heard_enough(cx) {
            if recovery.witnesses.is_some() && cx.now_us - recovery.progress_us > timing.quorum_us {
                // A witness has gone, and the peer that was overlooked may be back.
                recovery.next_round(None, cx);
            }
            if recovery.is_due(timing.heartbeat_us, cx) {
                let question = GroupMessage::Recover { nonce: recovery.nonce, fence: recovery.fence };
                recovery.peers_to_ask(cx).into_iter().for_each(|peer| cx.send(peer, question.clone()));
            }
        } else if !trustworthy {
            // Most likely a peer of a new shard was only about to become whole when it answered.
            if cx.now_us - recovery.progress_us > timing.retry_us {
                recovery.next_round(recovery.fence, cx);
            }
        } else if recovery.witnesses.is_some() && !recovery.confirming && !planted(Bug::FenceUnconfirmed) {
            recovery.confirming = true;
            recovery.next_round(recovery.fence, cx);
            self.tick_recovery(cx);
        } else if let Some(fence) = recovery.fence {
            self.copy_log(fence, cx);
        } else {
            self.raise_fence(newborn, cx);
        }
    }

    /// Promises a ballot above all that it has heard of, and starts to ask its peers to do the same.
    fn raise_fence(&mut self, newborn: bool, cx: &mut Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let highest = recovery.states().map(|peer| peer.hard.promised).fold(self.hard.promised, Ballot::max);
        // Where the disks may know nothing of earlier rounds, the wall clock keeps this incarnation apart
        // from those that other shards remember.
        let floor = if newborn || recovery.vouched { (cx.wall_us / 1_000_000) as u32 } else { 0 };
        self.hard.promised = Ballot { round: floor.max(highest.round + 1), owner: None };
        recovery.next_round(Some(self.hard.promised), cx);
        self.tick_recovery(cx);
    }

    /// Fetches the best log behind the fence, and finishes once it has that.
    fn copy_log(&mut self, fence: Ballot, cx: &mut Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let timing = &cx.settings.timing;
        let stuck = cx.now_us - recovery.progress_us > 2 * timing.quorum_us && !self.awaiting_snapshot;
        match recovery.source(self.log.tail(), cx) {
            // Where no peer has saved the fence, only this disk keeps the next incarnation above this one.
            None if !self.awaiting_snapshot && self.saving.saved().promised >= fence => {
                self.become_whole();
                // It takes no part before a crash would leave it whole, or an election would prove nothing.
                if self.saving.saved().whole {
                    self.finish_recovery(fence.round, cx);
                }
            }
            Some(_) if stuck => recovery.next_round(Some(fence), cx),
            Some(peer) if recovery.is_due(2 * timing.retry_us, cx) => {
                let shared = self.log.position(recovery.matched.max(self.commit).min(self.log.tail().index));
                cx.send(
                    peer,
                    GroupMessage::Fetch { after: [self.log.tail(), shared], nonce: Some(recovery.nonce) },
                );
            }
            _ => {}
        }
    }

    /// Takes the largest ballot and clock among the answers, now that it has the log.
    fn become_whole(&mut self) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        for Standing { hard, .. } in recovery.states() {
            self.hard.promised = self.hard.promised.max(hard.promised);
            if !planted(Bug::RestartIgnoresClocks) {
                self.hard.clock = self.hard.clock.max(hard.clock);
            }
        }
        self.hard.promised = self.hard.promised.max(self.log.tail().ballot);
        self.hard.whole = true;
    }

    fn finish_recovery(&mut self, incarnation: u32, cx: &mut Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        if !recovery.vouched && !recovery.silent_peers(cx).is_empty() {
            cx.mark(Mark::PeerOverlooked);
        }
        self.incarnation = Some(incarnation);
        let mut follower = Follower::new(cx);
        // With a head start the first replica leads a new shard, so the config decides where leaders begin.
        if cx.me.replica == 0 {
            follower.canvass_us = cx.now_us;
        }
        self.phase = Phase::Follower(follower);
        cx.report(Event::Recovered);
    }

    pub(super) fn on_recover(&mut self, from: NodeId, nonce: u64, fence: Option<Ballot>, cx: &mut Context) {
        self.observe(fence.filter(|_| !planted(Bug::RestartWithoutFence)).unwrap_or_default(), cx);
        let recovered = !matches!(self.phase, Phase::Recovering(_));
        let standing = Standing { hard: self.hard, tail: self.log.tail(), life: self.life, recovered };
        self.saving.send_after(from, GroupMessage::Standing { nonce, standing });
    }

    pub(super) fn on_standing(&mut self, from: NodeId, nonce: u64, standing: Standing, cx: &Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let at = usize::from(from.replica);
        if recovery.nonce != nonce
            || recovery.answers[at].is_some_and(|first| first.recovered >= standing.recovered)
        {
            return;
        }
        match recovery.witnesses.map(|witnesses| witnesses[at]) {
            Some(None) => return,
            Some(Some(life)) if life != standing.life => return recovery.next_round(None, cx),
            _ => recovery.answers[at] = Some(standing),
        }
        if recovery.has_heard_enough(cx) {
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
            && recovery.lender == Some(from)
            && let Some(Standing { tail: goal, .. }) = &mut recovery.answers[usize::from(from.replica)]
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
