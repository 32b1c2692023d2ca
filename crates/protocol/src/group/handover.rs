//! Replacing a server that is alive, without lowering the shard's redundancy.
//!
//! The new server, the **successor**, starts as a non-voting **learner**. It talks only to the server that it will replace,
//! its **predecessor**, and copies that one's snapshot and committed blocks. No other replica hears of it, so until an
//! operator promotes it, it can be thrown away. The two servers have the same [`NodeId`], and a [`GroupMessage`] that a
//! replica addresses to itself goes to the other one.
//!
//! Once promoted, the successor lets the predecessor drain its clients, and then [recovers](super::recovery) like any replica
//! that starts. Its higher [epoch](super::epochs) shuts the predecessor out. An ordinary recovery needs the leader's answer,
//! so the shard would stop if the leader died just then. Instead the predecessor **retires**: it stops voting for good, saves
//! that with the fence, and answers the recovery too. It has forgotten nothing, so it and the peers that answer can make up
//! the majority of running replicas that a recovery needs.
//!
//! Its answer counts only if it is the last word of its replica. Another process may have started as that replica, from a
//! copy of its disk, and may have acked blocks that the predecessor never saw. So only those peers count with it that heard
//! of no epoch between the predecessor's and the successor's. An earlier such process has recovered through one of them, and a
//! later one is turned away by one of them.
//!
//! The predecessor may also be the only respondent to know that a *peer's* process is obsolete. So the successor takes over its
//! epochs before it counts its answer.
//!
//! If the predecessor does not answer, or does not count, the recovery is an ordinary one that has little left to copy.

use super::{Group, Phase};
use crate::context::Context;
use crate::{
    Block, Event, Generation, GroupHeader, GroupMessage, Index, LearnerState, MAX_REPLICAS, Mark, NodeId,
    PeerState, Position, Recover,
};
use skein_data::Succession;
use skein_format::Epoch;

/// A predecessor forgets a successor that has been silent for this many `quorum_us`.
const SUCCESSOR_TIMEOUT_QUORUMS: u64 = 2;

/// A replica's state as either side of a handover. Most replicas are neither.
#[derive(Clone, Debug, Default)]
pub(crate) struct Handover {
    /// The node is about to stop, and should not lead.
    pub is_stopping: bool,
    /// A successor is about to take its place, or has. It should not lead either.
    pub is_draining: bool,
    /// Its learner has been promoted.
    is_succeeded: bool,
    /// Its shard's claims, as far as it has applied the log.
    logged_claims: Claims,
    /// The same as an operator's command has last told it, because a server that has stalled or recovers takes no blocks.
    told_claims: Option<Claims>,
    /// Set while this server is a learner.
    copying: Option<Copying>,
    /// This process was a learner, so its predecessor may answer its recovery.
    is_promoted: bool,
    /// When its recovery starts over, once, unless it has finished.
    retry_us: Option<u64>,
    /// Set while a successor talks to this server.
    successor: Option<Successor>,
    /// For each replica, the epoch that its latest one displaced. `None` unless that happened after this replica recovered.
    pub displaced_epochs: [Option<Epoch>; MAX_REPLICAS],
}

/// What one state of its shard's [claims](Succession) means for a server.
#[derive(Clone, Copy, Debug, Default)]
struct Claims {
    version: u32,
    /// An operator has claimed its place for a later server.
    wants_drain: bool,
    /// The replica that an operator has claimed, and its successor's generation.
    claimed: Option<(u8, Generation)>,
}

impl Claims {
    fn new(succession: &Succession, cx: &Context) -> Self {
        // A healer's is for a dead server, and is put off or withdrawn if the shard needs that back.
        let claim = succession.claim.as_ref().filter(|it| !it.is_of_healer);
        let wants_drain =
            claim.is_some_and(|it| it.replica == cx.me.replica && it.generation > cx.settings.generation);
        Self {
            version: succession.version,
            wants_drain,
            claimed: claim.map(|it| (it.replica, it.generation)),
        }
    }
}

/// A learner's progress.
#[derive(Clone, Debug, Default)]
struct Copying {
    /// When the next request for blocks is due.
    ask_us: u64,
    /// When the predecessor last answered.
    heard_us: Option<u64>,
    /// When the learner last had all that the predecessor knew to be committed.
    caught_up_us: Option<u64>,
    /// When an operator promoted it.
    promoted_us: Option<u64>,
}

/// A successor as its predecessor sees it.
#[derive(Clone, Copy, Debug, Default)]
struct Successor {
    generation: Generation,
    heard_us: u64,
    /// The end of its log.
    tail: Index,
    /// It has been promoted, and will take over shortly.
    wants_drain: bool,
}

impl Handover {
    pub fn new(cx: &Context) -> Self {
        Self { copying: cx.is_learner.then(Copying::default), ..Self::default() }
    }

    /// The predecessor, if it is to be asked in this replica's recovery.
    pub fn predecessor(&self, cx: &Context) -> Option<NodeId> {
        self.is_promoted.then_some(cx.me)
    }

    /// Whether a successor has been heard from lately.
    pub fn has_successor(&self) -> bool {
        self.successor.is_some()
    }

    /// Whether the latest claim that it knows of is an operator's, for its place.
    fn is_claimed(&self) -> bool {
        let news = self.told_claims.filter(|told| told.version > self.logged_claims.version);
        news.unwrap_or(self.logged_claims).wants_drain
    }

    /// A new history may have lost the claims that it was told of, and counts its own anew.
    pub fn forget_told_claims(&mut self) {
        self.told_claims = None;
    }

    /// Whether it drains for a successor that may never come.
    pub fn awaits_successor(&self) -> bool {
        self.is_draining && !(self.is_succeeded && self.has_successor())
    }

    /// Has a learner take its predecessor's place, after `drain_us`.
    pub fn promote(&mut self, cx: &Context) {
        if let Some(copying) = &mut self.copying {
            (copying.promoted_us, copying.ask_us) = (copying.promoted_us.or(Some(cx.now_us)), 0);
        }
    }

    /// The log after this index must be kept for the successor.
    pub fn successor_holds(&self) -> Index {
        self.successor.map_or(Index::MAX, |successor| successor.tail)
    }
}

/// Whether the predecessor's answer, which is at `me` in `answers`, counts in its successor's recovery.
pub(super) fn predecessor_counts(answers: &[Option<PeerState>], me: u8, majority: usize) -> bool {
    let Some(predecessor) = answers[usize::from(me)] else { return false };
    let confirms = |peer: &&PeerState| {
        let is_last_process =
            peer.displaced_epoch.is_some() && peer.displaced_epoch <= predecessor.displaced_epoch;
        peer.hard.origin == predecessor.hard.origin && is_last_process
    };
    answers.iter().flatten().filter(confirms).count() >= majority
}

impl Group {
    /// Whether it has handed its place over to a successor. That is in the hard state, and so outlasts a restart.
    pub(super) fn is_retired(&self, cx: &Context) -> bool {
        self.hard.epochs.of(cx.me).generation > cx.settings.generation
    }

    /// Whether it neither votes nor hears its peers.
    pub(super) fn is_outside_group(&self, cx: &Context) -> bool {
        cx.is_learner || self.is_retired(cx) || self.deposits.is_frozen()
    }

    /// Takes in the claims of its own log.
    pub fn apply_claims(&mut self, succession: &Succession, cx: &Context) {
        self.handover.logged_claims = Claims::new(succession, cx);
    }

    /// Whether, by its own log, an operator has claimed the place of the peer's present server.
    pub(super) fn is_being_replaced(&self, peer: NodeId) -> bool {
        self.handover.logged_claims.claimed.is_some_and(|(replica, generation)| {
            replica == peer.replica && generation > self.hard.epochs.of(peer).generation
        })
    }

    /// Takes in claims that another replica has applied.
    pub fn hear_of_claims(&mut self, succession: &Succession, cx: &Context) {
        let told = &mut self.handover.told_claims;
        if told.is_none_or(|told| told.version <= succession.version) {
            *told = Some(Claims::new(succession, cx));
        }
    }

    /// `None` unless it is a learner.
    pub fn learner_state(&self, cx: &Context) -> Option<LearnerState> {
        let Copying { heard_us, caught_up_us, promoted_us, .. } = *self.handover.copying.as_ref()?;
        let is_recent =
            |at_us: Option<u64>| at_us.is_some_and(|at_us| cx.now_us - at_us <= cx.timing.quorum_us);
        let own = self.condition(cx);
        Some(match () {
            () if promoted_us.is_some() => LearnerState::Promoted,
            // It copies into memory, and so keeps up for a while with a disk that saves nothing.
            () if own.log_hangs(cx) || own.stall(cx).is_some() || own.is_disk_full => LearnerState::BadDisk,
            () if !is_recent(heard_us) => LearnerState::NoAnswer,
            () if is_recent(caught_up_us) && !own.store_lags && !own.awaits_snapshot => {
                LearnerState::CaughtUp
            }
            () => LearnerState::Copying,
        })
    }

    pub(super) fn tick_handover(&mut self, cx: &mut Context) {
        let timeout_us = SUCCESSOR_TIMEOUT_QUORUMS * cx.timing.quorum_us;
        self.handover.successor.take_if(|successor| cx.now_us - successor.heard_us > timeout_us);
        // A promotion cannot be cancelled, and a successor that comes back takes over without notice.
        self.handover.is_succeeded |=
            self.is_retired(cx) || self.handover.successor.is_some_and(|it| it.wants_drain);
        // So does one that was never a learner. Only the claim tells of that, and it outlasts a restart too.
        self.handover.is_draining = self.handover.is_succeeded || self.handover.is_claimed();

        // A peer that has answered may have fallen silent, and the shard must not wait for the recovery's long timeout.
        if self.handover.retry_us.take_if(|retry_us| cx.now_us >= *retry_us).is_some()
            && !self.awaiting_snapshot
            && let Phase::Recovering(recovery) = &mut self.phase
        {
            recovery.start_over(cx);
        }

        let Some(copying) = &mut self.handover.copying else { return };
        if copying.promoted_us.is_some_and(|promoted_us| cx.now_us - promoted_us >= cx.timing.drain_us) {
            self.take_over(cx);
        } else if cx.now_us >= copying.ask_us {
            copying.ask_us = cx.now_us + 2 * cx.timing.retry_us;
            let drain = copying.promoted_us.is_some();
            cx.send(cx.me, GroupMessage::FetchAsLearner { after: self.log.tail(), drain });
        }
    }

    /// The point of no return: from here on the successor talks to its peers, and each that hears it ignores the predecessor.
    fn take_over(&mut self, cx: &mut Context) {
        (self.handover.copying, self.handover.is_promoted, cx.is_learner) = (None, true, false);
        let Phase::Recovering(recovery) = &mut self.phase else { unreachable!("a learner does not recover") };
        recovery.start_over(cx);
        self.handover.retry_us = Some(cx.now_us + cx.timing.election_us);
        cx.mark(Mark::LearnerPromoted);
        cx.report(Event::Promoted);
    }

    /// A peer that dies in the midst of a handover must cost no more than a failover, so the recovery does not wait for it.
    pub(super) fn on_peer_lost_in_handover(&mut self, peer: NodeId, cx: &Context) {
        if self.handover.is_promoted {
            self.recover_without(peer, cx);
        }
    }

    /// Takes in a message from the other server of this replica.
    pub fn receive_from_counterpart(
        &mut self,
        header: &GroupHeader,
        message: GroupMessage,
        cx: &mut Context,
    ) {
        if self.deposits.is_frozen() {
            return;
        }
        let sender = header.epochs.of(cx.me);
        if sender.generation > cx.settings.generation {
            // An unsafe recovery may still need this disk's log. An empty learner with the new origin would count in its place.
            let may_pass_origin_on = self.hard.former_origin.is_none();
            if header.origin.map_or(may_pass_origin_on, |origin| Some(origin) == self.hard.origin) {
                self.receive_from_successor(sender, message, cx);
            }
        } else if sender.generation < cx.settings.generation && header.origin.is_some() {
            self.receive_from_predecessor(header, message, cx);
        }
    }

    fn receive_from_successor(&mut self, sender: Epoch, message: GroupMessage, cx: &mut Context) {
        if matches!(message, GroupMessage::Recover(_)) && self.incarnation.is_some() && !self.is_retired(cx) {
            self.retire(sender, cx);
        }
        // It retires for one process. Any later one must allow for what that one has acked since.
        let is_retired = self.is_retired(cx);
        // A learner that was cancelled may still run beside a later one.
        let is_outdated = self.handover.successor.is_some_and(|later| later.generation > sender.generation);
        if is_outdated || is_retired && (self.hard.epochs.of(cx.me) != sender || self.incarnation.is_none()) {
            return;
        }
        let mut successor = Successor {
            generation: sender.generation,
            heard_us: cx.now_us,
            ..self.handover.successor.unwrap_or_default()
        };
        match message {
            GroupMessage::FetchAsLearner { after, drain } => {
                (successor.tail, successor.wants_drain) = (after.index, drain);
                self.on_fetch(cx.me, [after; 2], &[after], Some(0), cx);
            }
            GroupMessage::Fetch { after, required, nonce: nonce @ Some(_) } => {
                self.on_fetch(cx.me, after, &required, nonce, cx)
            }
            GroupMessage::Recover(question) if is_retired => {
                self.on_recover(cx.me, Recover { filler: None, ..question }, cx)
            }
            _ => return,
        }
        self.handover.successor = Some(successor);
    }

    /// The header keeps this process's own epoch, so nothing that it still sends can pass for the successor's.
    fn retire(&mut self, successor: Epoch, cx: &mut Context) {
        self.consult_policy(true, cx);
        self.step_down(cx);
        self.handover.displaced_epochs[usize::from(cx.me.replica)] = Some(self.hard.epochs.of(cx.me));
        self.hard.epochs = self.hard.epochs.with(cx.me, successor);
        self.forfeit_seal(cx);
        cx.mark(Mark::Retired);
        cx.report(Event::Retired);
    }

    fn receive_from_predecessor(&mut self, header: &GroupHeader, message: GroupMessage, cx: &mut Context) {
        if let Some(origin) = header.origin.filter(|_| cx.is_learner && self.hard.origin.is_none()) {
            self.set_origin(origin, cx);
        }
        if header.origin != self.hard.origin {
            return;
        }
        // The origin must be on the disk before any of its data.
        let may_copy = self.saving.saved().origin == header.origin;
        match (&mut self.handover.copying, message) {
            (Some(copying), _) if !may_copy => copying.ask_us = cx.now_us + cx.timing.probe_us,
            (Some(_), GroupMessage::Blocks { after, blocks, commit, .. }) => {
                self.copy_committed(after, blocks, commit, cx)
            }
            (Some(copying), GroupMessage::TooFarBehind { base, committed })
                if base.index > self.log.tail().index =>
            {
                // Asking a peer for a snapshot would tell it of this server.
                (copying.heard_us, self.snapshot_source) = (Some(cx.now_us), None);
                self.on_too_far_behind(cx.me, base, committed, cx);
            }
            (
                None,
                message @ (GroupMessage::RecoverReply { .. }
                | GroupMessage::Blocks { .. }
                | GroupMessage::Lacks { .. }
                | GroupMessage::TooFarBehind { .. }),
            ) if self.handover.is_promoted && self.incarnation.is_none() => {
                self.learn_epochs(*header.epochs, cx);
                self.receive(cx.me, message, cx)
            }
            _ => {}
        }
    }

    /// A learner keeps only committed blocks, so its log is never overwritten, however old an answer is.
    fn copy_committed(&mut self, after: Position, mut blocks: Vec<Block>, commit: Index, cx: &mut Context) {
        let old_tail = self.log.tail();
        blocks.truncate(commit.saturating_sub(after.index) as usize);
        if after == old_tail
            && !self.is_congested(cx)
            && let Some(matched) = self.splice(after, blocks, cx)
        {
            self.commit = self.commit.max(commit.min(matched));
        }
        let tail = self.log.tail();
        let Some(copying) = &mut self.handover.copying else { return };
        copying.heard_us = Some(cx.now_us);
        if tail.index >= commit {
            (copying.caught_up_us, copying.ask_us) = (Some(cx.now_us), cx.now_us + cx.timing.probe_us);
        } else if tail > old_tail {
            copying.ask_us = 0;
        }
    }
}
