//! One shard's replicas agree on a log and a clock.
//!
//! This is multi-Paxos with a stable leader, in which the most recent log wins an election. To it the log's
//! blocks are opaque bytes. It differs from the textbook in three ways:
//!
//! - A **clock** is replicated beside the log. An ack says "my clock is at least this", and a new leader
//!   starts above the clocks of those who elected it. That is all that Skeen's algorithm needs from Paxos:
//!   once a majority has acked a clock of S, no leader of this shard will ever again propose below S.
//! - Acks go not only to the leader but to **listeners** outside the shard, who thus learn that a block is
//!   safe as early as the leader does.
//! - A replica does not trust its disk after a start. It **recovers** from its peers first.
//!
//! Each phase has its file: [`lead`], [`follow`], [`election`], [`recovery`], [`catch_up`] and [`saving`]. Without a leader, [`borrowing`] lets a replica catch up.
//! An [`idle`] shard sends fewer heartbeats.
//! The [`detector`] says when a leader has failed, and its [`condition`] when a replica's own disk has. [`slow_disks`] cost no leader.
//! [`rollback`] notices an old disk, [`divergence`] one from another history, and [`full_disks`] stops a shard from growing.
//! [`origin`] starts a shard, and [`epochs`] shuts out its former processes. An operator's [`confirmation`] ends a recovery's wait,
//! and [`sealing`] spares most restarts that, with [`deposits`] also planned reboots.
//! [`leadership`] is the policy by which a leader gives way, [`succession`] makes that quick, and [`retention`] says how much log is kept.

mod borrowing;
mod catch_up;
mod condition;
mod confirmation;
mod deposits;
mod detector;
mod divergence;
mod election;
mod epochs;
mod follow;
mod full_disks;
mod handover;
mod hearsay;
mod idle;
mod lead;
mod leadership;
mod log;
mod origin;
pub(crate) mod outages;
mod promises;
mod recovery;
mod retention;
mod rollback;
mod saving;
mod sealing;
mod slow_disks;
mod succession;
mod term;
mod timers;

use self::condition::StoreProgress;
use self::confirmation::Confirmation;
use self::deposits::Deposits;
use self::detector::Detector;
use self::election::Candidate;
use self::follow::Follower;
use self::full_disks::FullDisks;
use self::handover::Handover;
use self::hearsay::Hearsay;
use self::lead::Leader;
use self::leadership::Leadership;
pub(crate) use self::log::Log;
use self::origin::UnsafeRecovery;
use self::recovery::Recovery;
use self::retention::Retention;
pub use self::rollback::Finding;
use self::rollback::Witnesses;
use self::saving::Saving;
use self::sealing::Sealing;
use self::succession::Succession;
use self::term::KnownTerm;
use crate::context::Context;
use crate::{Ballot, BootId, DiskLoss, Event, GroupMessage, HardState, History, Index, NodeId, Stored};

/// One replica's consensus state.
#[derive(Clone, Debug)]
pub(crate) struct Group {
    /// The hard state in memory, which may be ahead of the disk. Messages that depend on it are sent through
    /// [`Saving`].
    hard: HardState,
    log: Log,
    phase: Phase,
    saving: Saving,
    /// A majority holds the log up to here.
    commit: Index,
    /// The log is frozen, and the replica stands for no election, until its host is done with a snapshot.
    awaiting_snapshot: bool,
    /// The peer to ask for the next snapshot. Each failure moves on to the next peer.
    snapshot_source: Option<NodeId>,
    boot_id: BootId,
    /// The round of the fence with which this replica recovered.
    incarnation: Option<u32>,
    /// See [`Status::doubted_clock`](crate::Status::doubted_clock).
    pub doubted_clock: u64,
    pub handover: Handover,
    /// From an unsafe recovery until the shard has a leader, or this replica another process.
    unsafe_recovery: Option<UnsafeRecovery>,
    confirmation: Confirmation,
    sealing: Sealing,
    deposits: Deposits,
    disk_loss: Option<DiskLoss>,
    witnesses: Witnesses,
    hearsay: Hearsay,
    known_term: KnownTerm,
    pub succession: Succession,
    // No vote, ack or commit depends on the rest, which others may therefore use directly.
    pub store: StoreProgress,
    pub full_disks: FullDisks,
    pub retention: Retention,
    pub detector: Detector,
    pub leadership: Leadership,
}

/// The replica's role, with the state that only this role needs.
#[derive(Clone, Debug)]
enum Phase {
    Recovering(Box<Recovery>),
    Follower(Follower),
    Candidate(Candidate),
    Leader(Box<Leader>),
}

impl Group {
    /// Starts recovering from what the log and the store's last checkpoint hold.
    pub fn new(mut stored: Stored, checkpoint: &History, nonce: u64, cx: &mut Context) -> Self {
        cx.header.origin = stored.hard.origin;
        let mut log = Log::starting_at(stored.base);
        stored.blocks.into_iter().for_each(|block| log.push(block));
        // A store that was discarded has taken the log's blocks with it.
        stored.hard.commit = stored.hard.commit.min(log.tail().index);
        assert!(
            log.base().index <= checkpoint.end().index,
            "the log was trimmed past the store's checkpoint"
        );
        let mut group = Self {
            hard: stored.hard,
            saving: Saving::new(&log, stored.hard),
            store: StoreProgress::default(),
            full_disks: FullDisks::default(),
            log,
            phase: Phase::Recovering(Box::new(Recovery::new(nonce))),
            commit: 0,
            awaiting_snapshot: false,
            snapshot_source: None,
            boot_id: nonce,
            incarnation: None,
            doubted_clock: 0,
            handover: Handover::new(cx),
            unsafe_recovery: None,
            confirmation: Confirmation::default(),
            sealing: Sealing::Unsealed,
            deposits: Deposits::new(cx),
            disk_loss: None,
            witnesses: Witnesses::default(),
            hearsay: Hearsay::default(),
            known_term: KnownTerm::default(),
            succession: Succession::default(),
            retention: Retention::default(),
            detector: Detector::new(),
            leadership: Leadership::default(),
        };
        group.resume_or_begin(cx);
        if group.is_retired(cx) {
            cx.report(Event::Retired);
        }
        group.adopt_checkpoint(checkpoint);
        group
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn commit(&self) -> Index {
        self.commit
    }

    pub fn promised(&self) -> Ballot {
        self.hard.promised
    }

    /// The hard state that is on its disk.
    pub fn saved(&self) -> &HardState {
        self.saving.saved()
    }

    pub fn clock(&self) -> u64 {
        self.hard.clock
    }

    /// `None` while it is recovering.
    pub fn incarnation(&self) -> Option<u32> {
        self.incarnation
    }

    /// The ballot of the leader that this replica is or follows.
    pub fn known_leader(&self) -> Option<Ballot> {
        match &self.phase {
            Phase::Leader(_) => Some(self.hard.promised),
            Phase::Follower(follower) if follower.has_leader() => Some(self.hard.promised),
            _ => None,
        }
    }

    /// Whether another replica leads, as far as this one hears.
    pub fn follows(&self) -> bool {
        matches!(&self.phase, Phase::Follower(follower) if follower.has_leader())
    }

    /// Whether it is a leader or a candidate.
    pub fn leads_or_campaigns(&self) -> bool {
        matches!(self.phase, Phase::Leader(_) | Phase::Candidate(_))
    }

    pub fn receive(&mut self, from: NodeId, message: GroupMessage, cx: &mut Context) {
        match message {
            GroupMessage::Recover(question) => self.on_recover(from, question, cx),
            GroupMessage::RecoverReply { nonce, state, history } => {
                self.on_recover_reply(from, nonce, *state, history, cx)
            }
            GroupMessage::Fetch { after, required, nonce } => {
                self.on_fetch(from, after, &required, nonce, cx)
            }
            GroupMessage::Lacks { nonce, lacked, committed } => {
                self.on_lacks((from, nonce), lacked, committed, cx)
            }
            GroupMessage::Blocks { nonce, after, blocks, tail, .. } if self.incarnation.is_some() => {
                self.on_borrowed((from, nonce), after, blocks, tail, cx)
            }
            GroupMessage::Blocks { nonce, after, blocks, tail, commit } => {
                self.on_blocks((from, nonce), after, blocks, tail, commit, cx);
            }
            GroupMessage::TooFarBehind { base, committed } => {
                self.on_too_far_behind(from, base, committed, cx)
            }
            GroupMessage::NeedCheckpoint(index) => {
                self.retention.checkpoint_needed = self.retention.checkpoint_needed.max(index)
            }
            GroupMessage::Append(append) => self.on_append(from, *append, cx),
            GroupMessage::Superseded | GroupMessage::FetchAsLearner { .. } => {}
            _ if matches!(self.phase, Phase::Recovering(_)) => {}
            GroupMessage::PreVote { tail } => {
                self.on_leader_needed(cx);
                self.on_pre_vote(from, tail, cx)
            }
            GroupMessage::PreVoteGranted { promised } => self.on_pre_vote_granted(from, promised, cx),
            GroupMessage::Prepare { ballot, tail, call } => self.on_prepare(from, ballot, tail, call, cx),
            GroupMessage::Promise(promise) => self.on_promise(from, promise, cx),
            GroupMessage::ReadIndex { ballot, number } => self.on_read_index(from, ballot, number, cx),
            GroupMessage::ReadIndexAck { ballot, number } => self.on_read_index_ack(from, ballot, number, cx),
            GroupMessage::Saving { ballot, wait_us } => self.on_slow_save(from, ballot, wait_us, cx),
            GroupMessage::Search(ballot, step) => self.on_search(from, ballot, step, cx),
            GroupMessage::WakeUp => self.on_leader_needed(cx),
            GroupMessage::Stale(ballot) => self.observe(ballot, cx),
            GroupMessage::TimeoutNow(ballot) => self.on_timeout_now(ballot, cx),
        }
    }

    /// Acts on the timers.
    pub fn tick(&mut self, cx: &mut Context) {
        self.tick_handover(cx);
        self.tick_deposit(cx);
        match self.phase {
            _ if self.is_outside_group(cx) => {}
            Phase::Recovering(_) => self.tick_recovery(cx),
            Phase::Follower(_) => self.tick_follower(cx),
            Phase::Candidate(_) => self.tick_candidate(cx),
            Phase::Leader(_) => self.tick_leader(cx),
        }
        let is_unheard = matches!(&self.phase, Phase::Follower(follower) if !follower.is_heard);
        if self.known_leader().is_some() && !is_unheard {
            self.detector.had_leader_us = Some(cx.now_us);
        }
        let is_late = matches!(&self.phase, Phase::Leader(leader) if leader.is_majority_late(cx));
        self.leadership
            .turns
            .watch(self.known_leader().is_some() && !is_late && !self.awaits_slow_disks(), cx);
        let (handed, successor_holds) = (self.saving.handed(), self.handover.successor_holds());
        self.retention.trim(&mut self.log, handed, successor_holds, &self.full_disks, cx);
    }

    /// Sends and saves everything that has accumulated. Returns whether that has confirmed reads, which it does in a sole
    /// replica.
    pub fn flush(&mut self, cx: &mut Context) -> bool {
        let confirmed = |group: &mut Self| group.start().map(|_| group.leader().read_index.confirmed);
        let before = confirmed(self);
        self.replicate(cx);
        self.assert_invariants(cx);
        self.seal_if_earned(cx);
        self.save(cx);
        confirmed(self) != before
    }

    /// Checks the state before any of it is saved or acked. A replica that stops here costs a failover, and one that went
    /// on could lose commits.
    fn assert_invariants(&self, cx: &Context) {
        let (base, tail, promised) = (self.log.base(), self.log.tail(), self.hard.promised);
        let checkpointed = self.retention.checkpointed;
        assert!(base.index <= checkpointed, "the log was trimmed past the store's checkpoint");
        assert!(checkpointed <= self.commit, "the store has saved an uncommitted block");
        assert!(self.commit <= tail.index, "the log has lost a committed block");
        if !matches!(self.phase, Phase::Recovering(_)) {
            assert!(self.saved().complete, "a replica takes part with an incomplete disk");
            assert!(tail.ballot <= promised, "the log has a block from a ballot above the promised one");
        }
        if self.leads_or_campaigns() {
            assert_eq!(promised.owner, Some(cx.me.replica), "a replica leads under another's ballot");
        }
        if let Some(start) = self.start() {
            assert!(start <= tail.index && tail.ballot == promised, "a leader has lost its own blocks");
        }
    }

    /// When [`Group::tick`] or [`Group::flush`] next has something to do.
    pub fn wake_us(&self, cx: &Context) -> u64 {
        let phase_us = match &self.phase {
            _ if self.is_outside_group(cx) => cx.now_us + cx.timing.probe_us,
            Phase::Recovering(_) | Phase::Candidate(_) => cx.now_us + cx.timing.probe_us,
            Phase::Follower(follower) => follower.wake_us(cx),
            Phase::Leader(leader) => leader.wake_us(cx),
        };
        let probe_us = if self.full_disks.own || self.deposits.is_frozen() {
            u64::MAX
        } else {
            self.saving.probe_due_us(cx)
        };
        phase_us.min(self.full_disks.wake_us()).min(probe_us).min(self.deposits.wake_us())
    }

    /// Records a ballot of this shard. If it is higher than the promised one, all work under the promised one ends.
    pub fn observe(&mut self, ballot: Ballot, cx: &mut Context) {
        if ballot <= self.hard.promised {
            return;
        }
        // A fence only means that a peer has restarted. A leader or candidate campaigns again above it.
        let resumes =
            self.leads_or_campaigns() && ballot.owner.is_none() && !self.condition(cx).log_hangs(cx);
        match &mut self.phase {
            Phase::Recovering(_) => {}
            Phase::Follower(follower) if ballot.owner.is_none() => follower.start_over(cx),
            _ => self.step_down(cx),
        }
        self.hard.promised = ballot;
        if resumes {
            self.campaign(cx);
        }
    }

    /// Becomes a follower that has yet to hear from a leader.
    fn step_down(&mut self, cx: &mut Context) {
        if matches!(self.phase, Phase::Leader(_)) {
            cx.report(Event::SteppedDown(self.hard.promised));
        }
        self.phase = Phase::Follower(Follower::new(cx));
    }
}
