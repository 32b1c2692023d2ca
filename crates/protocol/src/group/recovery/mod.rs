//! Rejoining the shard after a start.
//!
//! A replica's disk may be empty or an old copy, so it may have forgotten acks and promises that others still count on.
//! It therefore takes no part until it has been through these [stages](Stage):
//!
//! 1. **Probe.** It asks its peers for their ballots, and picks a **fence** above them all.
//! 2. **Fence.** The same peers promise the fence. Every ballot under which it may have acked is now dead, so a
//!    forgotten ack can no longer pair up with a later one, whoever counts them.
//! 3. **Confirm.** It asks them once more. Those that answer again, from the same process, held the fence at one
//!    instant, and no later recovery can miss that. So the next fence, and with it the next incarnation, is higher.
//! 4. **[Copy](copy).** It copies a log at least as recent as theirs, takes their largest ballot and clock, and saves it all.
//!
//! The first round's answers may come far apart. Meanwhile one disk after another may be old, or a peer may restart and help a second
//! process of this replica to recover. So a replica of five **rechecks** them before it picks the fence. Those that answer again all ran
//! when that round began. Among three, a replica whose disk may lack its last fence needs the same two peers in every round.
//!
//! Each of the rounds needs enough answers for every quorum to have a member among them that has forgotten
//! nothing. The [`census`] decides that. That member has every block and clock which the quorum ever acks under an old
//! ballot, so this replica ends up with them too. A peer answers only with what it has saved, so one whose disk hangs is silent.
//!
//! The peers elect a leader above the fence, and serve while it copies. They answer even when they are recovering
//! themselves, so a shard survives a power cut of all its replicas.

mod answers;
mod census;
mod copy;
mod waiting;

use self::answers::Answers;
use self::census::Census;
use super::origin::UnsafeRecovery;
use super::timers::SAVES_PER_PROMISE;
use super::{Group, Phase};
use crate::context::Context;
use crate::{
    Ballot, BootId, Epochs, GroupMessage, HardState, History, Index, MAX_REPLICAS, NodeId, PeerState,
    Position, Recover, Replicas,
};

/// The wall clock raises a fence no higher than this round, which leaves enough for years of elections.
const HIGHEST_FLOOR: u32 = u32::MAX - (1 << 28);

/// The first attempt at a round allows for saves of this many `quorum_us`. A slow peer is needed, and starting over costs more of
/// its saves.
const SLOW_SAVE_QUORUMS: u64 = 2;

/// The time of a round is doubled at most so often, which with the usual timers makes it about a minute.
const MOST_DOUBLINGS: u32 = 4;

/// How far a recovery has come. It has a fence from the stage of that name on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Probe,
    Recheck,
    Fence(Ballot),
    Confirm(Ballot),
    Copy(Ballot),
}

/// How a peer's answer shows that the shard has two histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fork {
    /// Its committed log contradicts this replica's.
    Own,
    /// It says that another peer's contradicts its own.
    Reported,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Recovery {
    stage: Stage,
    /// Distinguishes this round's answers from those of any other.
    pub(super) nonce: u64,
    answers: Answers,
    /// The processes that answered the round before, if there was one. No other answers count.
    respondents: Option<[Option<BootId>; MAX_REPLICAS]>,
    /// When this round began, or the copying last made progress.
    since_us: u64,
    /// How many rounds have timed out.
    timeouts: u32,
    /// How many copies were given up although a large message was arriving from their source.
    slow_copies: u32,
    /// When the next question or fetch is due.
    ask_us: u64,
    /// The log matches that of the peer being copied up to here.
    matched: Index,
    /// The peer whose snapshot was installed. Only it is sure to have kept the log from there on, so it is followed to
    /// its present tail, and not just to the one that it had before the copy.
    snapshot_peer: Option<u8>,
    /// The peers whose last answers showed [two histories](super::divergence), and when. This outlasts the round.
    forks: [Option<(Fork, u64)>; MAX_REPLICAS],
    /// The peers whose logs disagree with the one that it would go on from.
    disagreeing: Replicas,
}

impl Recovery {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, ..Self::default() }
    }

    pub fn start_over(&mut self, cx: &Context) {
        self.begin_round(Stage::Probe, cx);
    }

    fn begin_round(&mut self, stage: Stage, cx: &Context) {
        let respondents = (stage != Stage::Probe).then(|| self.answers.boot_ids());
        let next = Self::new(self.nonce.wrapping_add(1));
        *self = Self {
            stage,
            respondents,
            since_us: cx.now_us,
            timeouts: self.timeouts,
            slow_copies: self.slow_copies,
            forks: self.forks,
            ..next
        };
    }

    /// Goes on with this round, but from now on takes only answers to later questions.
    pub fn ask_anew(&mut self) {
        (self.nonce, self.ask_us) = (self.nonce.wrapping_add(1), 0);
    }

    /// Starts over if any round but the first takes too long. A respondent may have gone, and another peer may be back. Or its
    /// disk is slow, so the next attempt gets twice the time.
    fn check_timeout(&mut self, cx: &Context) {
        let save_us = (SLOW_SAVE_QUORUMS * cx.timing.quorum_us) << self.timeouts.min(MOST_DOUBLINGS);
        if self.stage != Stage::Probe && cx.now_us - self.since_us > SAVES_PER_PROMISE * save_us {
            self.timeouts += 1;
            self.start_over(cx);
        }
    }

    pub fn is_probing(&self) -> bool {
        self.stage == Stage::Probe
    }

    /// The replicas whose answers it holds.
    pub fn answered(&self) -> impl Iterator<Item = u8> {
        self.answers.recorded()
    }

    pub fn fence(&self) -> Option<Ballot> {
        match self.stage {
            Stage::Probe | Stage::Recheck => None,
            Stage::Fence(fence) | Stage::Confirm(fence) | Stage::Copy(fence) => Some(fence),
        }
    }

    /// Drops the answer of a peer that has turned out to have a later process, or another history. Once the last round is complete its
    /// answers stand, as they do when a peer restarts.
    pub fn discard_answer_of(&mut self, peer: NodeId, cx: &Context) {
        match self.stage {
            Stage::Probe => *self.answers.of(peer.replica) = None,
            Stage::Recheck | Stage::Fence(_) | Stage::Confirm(_)
                if self.answers.of(peer.replica).is_some() =>
            {
                self.start_over(cx)
            }
            Stage::Recheck | Stage::Fence(_) | Stage::Confirm(_) | Stage::Copy(_) => {}
        }
    }

    /// What each peer that has answered knows to be committed.
    pub fn committed_at_peers(&self, own: &HardState) -> impl Iterator<Item = (u8, Position)> {
        self.answers.same_origin(own).map(|(replica, peer)| (replica, peer.committed))
    }

    pub fn on_source_lacks(&mut self, source: NodeId) {
        self.disagreeing = self.disagreeing.with(source.replica);
    }

    /// The peers that have lately answered with a fork, by what they know of it. One that has been stopped soon counts as silent.
    fn forked(&self, fork: Fork, cx: &Context) -> Replicas {
        let is_it =
            |(kind, at_us)| kind == fork && cx.now_us - at_us <= SAVES_PER_PROMISE * cx.timing.quorum_us;
        (0..)
            .zip(self.forks)
            .filter(|(_, seen)| seen.is_some_and(is_it))
            .map(|(replica, _)| replica)
            .collect()
    }

    /// The peers that contradict this replica, or else those that contradict each other.
    fn diverged(&self, cx: &Context) -> Replicas {
        let own = self.forked(Fork::Own, cx);
        if own.is_empty() { self.forked(Fork::Reported, cx) } else { own }
    }

    /// The peers whose answers this round still hopes for.
    fn awaited(&self, cx: &Context) -> Vec<NodeId> {
        let answered = self.answers.boot_ids();
        let is_awaited =
            |at: usize| answered[at].is_none() && self.respondents.is_none_or(|all| all[at].is_some());
        cx.peers().filter(|peer| is_awaited(peer.replica.into())).collect()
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
    pub(super) fn tick_recovery(&mut self, cx: &mut Context) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        if self.hearsay.is_held() && self.has_heard_enough(recovery, cx) {
            self.take_hearsay(cx);
            return self.tick_recovery(cx);
        }
        let stage = recovery.stage;
        match stage {
            Stage::Copy(fence) => return self.copy_log(fence, cx),
            _ if !self.has_heard_enough(recovery, cx) => return self.ask_peers(cx),
            Stage::Probe if cx.settings.replicas > 3 => self.recovery().begin_round(Stage::Recheck, cx),
            Stage::Probe | Stage::Recheck => self.raise_fence(cx),
            Stage::Fence(fence) => self.recovery().begin_round(Stage::Confirm(fence), cx),
            Stage::Confirm(fence) => {
                self.on_last_round();
                self.recovery().begin_copy(fence, cx)
            }
        }
        self.tick_recovery(cx);
    }

    /// Starts over at once if the recovery has come to depend on `peer`.
    pub(super) fn recover_without(&mut self, peer: NodeId, cx: &Context) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let is_needed = match recovery.stage {
            Stage::Copy(_) => recovery.answers.source(&self.hard, self.log.tail()) == Some(peer.replica),
            _ => recovery.respondents.is_some_and(|all| all[usize::from(peer.replica)].is_some()),
        };
        if is_needed {
            recovery.start_over(cx);
        }
    }

    fn recovery(&mut self) -> &mut Recovery {
        let Phase::Recovering(recovery) = &mut self.phase else { panic!("the replica is not recovering") };
        recovery
    }

    fn census(&self, recovery: &Recovery, cx: &Context) -> Census {
        recovery.answers.census(&self.hard, self.trust(), cx)
    }

    fn has_heard_enough(&self, recovery: &Recovery, cx: &Context) -> bool {
        let census = self.census(recovery, cx);
        // It takes no side, unless that is the side of a majority that serves.
        if !recovery.diverged(cx).is_empty() && !census.is_sufficient_however_many_are_old() {
            return false;
        }
        // More disks may be old than the setting allows for. A peer that is up would show it, so it gets time to answer.
        let has_waited =
            recovery.awaited(cx).is_empty() || cx.now_us - recovery.since_us > cx.timing.quorum_us;
        let needs_no_more = has_waited || census.is_sufficient_however_many_are_old();
        let is_second_start = recovery.answers.is_second_start(&self.hard, self.log.tail());
        (census.is_sufficient(cx.settings.rollback_tolerance) && needs_no_more && !is_second_start)
            || self.have_all_joined(recovery, cx)
    }

    /// An unsafe recovery needs only one complete disk, and every replica that it keeps to have taken the new origin.
    ///
    /// Those must also have saved this process's epoch. A twin then either takes a higher one, or its fill shows in their answers.
    /// Its witnesses may include a disk that has been filled since the command, so every such disk must be among those that answer.
    fn have_all_joined(&self, recovery: &Recovery, cx: &Context) -> bool {
        let Some(UnsafeRecovery { left_out, .. }) = self.unsafe_recovery else { return false };
        let peers = recovery.answers.same_origin(&self.hard);
        let joined: Replicas =
            peers.filter(|(_, peer)| self.is_epoch_saved_by(peer, cx)).map(|(replica, _)| replica).collect();
        let census = self.census(recovery, cx);
        census.complete() > 0
            && !recovery.answers.miss_a_filled_disk(&self.hard, cx)
            && recovery.answers.savers(&self.hard, cx).len() >= census.majority()
            && cx.peers().all(|peer| left_out.contains(peer.replica) || joined.contains(peer.replica))
    }

    /// Asks all peers again and again, because one that has answered may since have recovered or been confirmed.
    fn ask_peers(&mut self, cx: &mut Context) {
        let predecessor = self.handover.predecessor(cx);
        let filler = (!self.hard.complete).then(|| self.hard.epochs.of(cx.me));
        let committed = self.committed_history();
        let recovery = self.recovery();
        recovery.check_timeout(cx);
        if recovery.is_due(cx.timing.heartbeat_us, cx) {
            let question = GroupMessage::Recover(Recover {
                nonce: recovery.nonce,
                fence: recovery.fence(),
                filler,
                committed,
            });
            cx.peers().chain(predecessor).for_each(|peer| cx.send(peer, question.clone()));
        }
    }

    /// Promises a ballot above all that it has heard of, and starts to ask its peers to do the same.
    fn raise_fence(&mut self, cx: &mut Context) {
        let own = self.hard;
        let have_all_joined = matches!(&self.phase, Phase::Recovering(it) if self.have_all_joined(it, cx));
        let recovery = self.recovery();
        let highest =
            recovery.answers.all().map(|(_, peer)| peer.hard.promised).fold(own.promised, Ballot::max);
        // Other shards may remember rounds of which these disks know nothing, if an operator has changed the shard's origin.
        // They ignore lower ballots until they have told the leader so. Following the wall clock mostly saves that time.
        let floor = (cx.wall_us / 1_000_000).min(HIGHEST_FLOOR.into()) as u32;
        let fence = Ballot { round: floor.max(highest.round + 1), ..Ballot::default() };
        let origin = recovery.answers.origin(&own);
        let informed = recovery.answers.with_peers_fills(own, cx);
        recovery.begin_round(Stage::Fence(fence), cx);
        // From now on it counts in a peer's unsafe recovery, so it must know the fills that its former disk did, and its own.
        if !own.complete {
            self.hard = informed;
            self.hard.note_fill(cx.me.replica, fence.round, own.epochs.of(cx.me));
        }
        self.hard.promised = fence;
        self.make_loss_final();
        // Until then a twin could still fill a disk unnoticed, under a lower fence than this.
        if have_all_joined {
            self.unsafe_recovery.iter_mut().for_each(|it| it.fence_round = fence.round);
        }
        self.set_origin(origin.unwrap_or_default(), cx);
    }

    /// Whether it has begun to fill this disk under a fence that its peers may never have saved. Its replica may then have filled
    /// another under the same fence, and this one would pass for that. So it reports no saved epoch, and counts in no unsafe recovery.
    ///
    /// A fence is its own once the rounds are over, or if every replica that is kept had saved this process's epoch before it.
    fn may_share_its_fence(&self, cx: &Context) -> bool {
        let is_copying = matches!(&self.phase, Phase::Recovering(it) if matches!(it.stage, Stage::Copy(_)));
        let own_round = self.unsafe_recovery.map_or(0, |it| it.fence_round);
        !self.hard.complete && !is_copying && self.hard.filled[usize::from(cx.me.replica)] > own_round
    }

    /// Whether it has the origin from its predecessor, and has yet to take over what that knew of fills. Then it counts in no unsafe
    /// recovery either, unless the operator has named it.
    fn lacks_records_of_fills(&self, cx: &Context) -> bool {
        let has_no_fence = !self.hard.complete && self.hard.filled[usize::from(cx.me.replica)] == 0;
        cx.settings.generation > 0
            && self.hard.origin.is_some()
            && has_no_fence
            && self.unsafe_recovery.is_none()
    }

    pub(super) fn on_recover(&mut self, from: NodeId, question: Recover, cx: &mut Context) {
        let Recover { nonce, fence, filler, .. } = question;
        self.observe(fence.unwrap_or_default(), cx);
        self.pass_on_moves(from, cx);
        if let Some((fence, filler)) = fence.zip(filler) {
            self.hard.note_fill(from.replica, fence.round, filler);
        }
        // An epoch gets no save of its own, so the answer does not wait for that.
        let epochs = if self.may_share_its_fence(cx) || self.lacks_records_of_fills(cx) {
            Epochs::default()
        } else {
            self.saved().epochs
        };
        let hard = HardState { epochs, ..self.hard };
        let (tail, boot_id, trust) = (self.log.tail(), self.boot_id, self.trust());
        let displaced_epoch = self.handover.displaced_epochs[usize::from(from.replica)];
        let committed = self.committed();
        let is_contradicted =
            matches!(&self.phase, Phase::Recovering(recovery) if !recovery.forked(Fork::Own, cx).is_empty());
        let state =
            Box::new(PeerState { hard, tail, committed, is_contradicted, boot_id, trust, displaced_epoch });
        let answer = GroupMessage::RecoverReply { nonce, state, history: self.committed_history() };
        self.saving.send_after(from, answer);
    }

    pub(super) fn on_recover_reply(
        &mut self,
        from: NodeId,
        nonce: u64,
        state: PeerState,
        history: History,
        cx: &mut Context,
    ) {
        let fork = match () {
            () if state.hard.origin != self.hard.origin => None,
            () if self.has_forked_from(&history) => Some(Fork::Own),
            () if from != cx.me && self.hearsay.is_disputed => Some(Fork::Reported),
            () => state.is_contradicted.then_some(Fork::Reported),
        };
        let Phase::Recovering(recovery) = &self.phase else { return };
        if recovery.nonce != nonce || matches!(recovery.stage, Stage::Copy(_)) {
            return;
        }
        self.review_witnesses(from, &state, &history);
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let seen = &mut recovery.forks[usize::from(from.replica)];
        let is_news = std::mem::replace(seen, fork.map(|fork| (fork, cx.now_us))).is_none();
        if fork.is_some() {
            // What that peer has said of this disk may be true only of the other history.
            self.disk_loss.take_if(|loss| is_news && !loss.was_empty);
            return recovery.discard_answer_of(from, cx);
        }
        // This answer may turn out to be a former process's, or the recovery may start over.
        let sender = self.hard.epochs.of(from);
        self.take_others_hearsay(from, cx);
        if self.hard.epochs.of(from) != sender || self.recovery().nonce != nonce {
            return;
        }
        let (own, trust, recovery) = (self.hard, self.trust(), self.recovery());
        match recovery.respondents.map(|respondents| respondents[usize::from(from.replica)]) {
            Some(None) => return,
            Some(Some(boot_id)) if boot_id != state.boot_id => return recovery.start_over(cx),
            _ => {}
        }
        recovery.answers.record(from.replica, state, cx);
        let is_same_origin = recovery.answers.origin(&own) == state.hard.origin;
        let sound = recovery.answers.census(&own, trust, cx).sound();
        self.note_saved_epoch(from, &state, sound, cx);
        if !is_same_origin {
            return;
        }
        // Its peers must save the fence with which it fills this disk again.
        if self.hear_witness(from, &state, history, cx) {
            self.recovery().start_over(cx);
        }
    }
}
