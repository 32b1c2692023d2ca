//! The leader's side of replication: collect entries into blocks, send them in [`rounds`], count the acks and pass on
//! [`summaries`] of them; confirm reads ([`read_index`]); and stop leading, for lack of a [`quorum`] or by a [`transfer`].

mod heartbeats;
mod quorum;
mod read_index;
mod rota;
mod rounds;
mod summaries;
mod transfer;

use std::collections::VecDeque;

use serde::Serialize;

use self::heartbeats::Heartbeats;
use self::read_index::ReadIndex;
use self::rounds::FULL_BLOCK;
use super::leadership::Speed;
use super::slow_disks::SlowPeers;
use super::timers::ANSWER;
use super::{Group, Phase};
use crate::context::Context;
use crate::{Ack, Block, Event, Fitness, HardState, Index, MAX_REPLICAS, Mark, Message, QuorumAck};
use crate::{Lag, NodeId};

#[derive(Clone, Debug)]
pub(crate) struct Leader {
    /// The index of its first block. It inherited the blocks before that.
    start: Index,
    /// The entries of the block that comes next.
    draft: Vec<u8>,
    /// The clock that every replica is to save with the next round.
    clock: u64,
    /// Who, outside the group, waits for the next round's acks.
    listeners: Vec<NodeId>,
    /// The listeners of earlier rounds that are owed a summary, and what a majority must hold first.
    owed: VecDeque<(QuorumAck, Vec<NodeId>)>,
    /// How many requests wait for the next round.
    waiting: u32,
    /// Whether the last round was a busy one.
    busy: bool,
    /// The last round sent, when it was sent, and the end of the log at the time.
    pub(super) round: u64,
    sent_us: u64,
    sent: Index,
    /// A round that is not full waits until then, to limit the rate of syncs.
    rest_until_us: u64,
    /// Several waited for the last round, or somebody began to wait while it was in flight.
    has_concurrency: bool,
    /// The last round that a request waited for.
    urgent_round: u64,
    /// If the leader's own ack is due, the listeners that get it.
    ack_due: Option<Vec<NodeId>>,
    replicas: [Progress; MAX_REPLICAS],
    pub(super) slow_peers: SlowPeers,
    /// The time up to which a majority has answered, and when that last moved.
    answered_us: u64,
    progressed_us: u64,
    /// When delegates may next be told that it has no majority.
    report_us: u64,
    /// See [`slow_disks`](super::slow_disks).
    pub(super) is_muted: bool,
    pub(super) heartbeats: Heartbeats,
    pub read_index: ReadIndex,
}

/// A follower that lags, and acks nothing new for this many `quorum_us`, is not catching up.
const STUCK_AFTER_QUORUMS: u64 = 3;

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    matched: Index,
    /// When that last grew.
    advanced_us: u64,
    round: u64,
    /// When it was sent the first round since it was last heard.
    unanswered_since_us: Option<u64>,
    /// This leader has heard it at all.
    has_answered: bool,
    fitness: Fitness,
    speed: Speed,
    /// The last round that it was sent, and the end of the log at the time.
    pushed_round: u64,
    sent: Index,
}

impl Leader {
    fn confirmed_round(&self, cx: &Context) -> u64 {
        cx.majority_of(self.replicas.map(|replica| replica.round))
    }

    fn progress(&self, node: NodeId) -> Progress {
        self.replicas[usize::from(node.replica)]
    }

    pub fn is_alive(&self, peer: NodeId, cx: &Context) -> bool {
        self.progress(peer).matched > 0 && self.silent_us(peer, cx) < cx.timing.election_us
    }

    /// For how long a peer has owed an answer. The time between an answer and the next heartbeat does not count.
    pub fn silent_us(&self, peer: NodeId, cx: &Context) -> u64 {
        self.progress(peer).unanswered_since_us.map_or(0, |since_us| cx.now_us - since_us)
    }

    pub fn hear(&mut self, from: NodeId) {
        let progress = &mut self.replicas[usize::from(from.replica)];
        (progress.unanswered_since_us, progress.has_answered) = (None, true);
    }

    /// Whether a peer's answers arrive. An ack waits for the peer's disk, as a promise does.
    fn hears(&self, peer: NodeId, cx: &Context) -> bool {
        let is_awaited = self.is_majority_late(cx) && self.slow_peers.is_saving(peer, cx);
        is_awaited || self.progress(peer).has_answered && self.silent_us(peer, cx) <= ANSWER.us(cx)
    }

    pub fn is_majority_late(&self, cx: &Context) -> bool {
        cx.now_us - self.answered_us > cx.timing.quorum_us
    }

    /// The leader's own ack, which like any other waits for the disk.
    pub fn ack(&mut self, hard: HardState, cx: &Context, out: &mut Vec<(NodeId, Message)>) {
        let ack = Ack {
            ballot: hard.promised,
            index: self.sent,
            clock: hard.clock,
            round: self.round,
            fitness: Fitness::Unfit,
            save_us: 0,
            surcharge_us: 0,
            keep_tokens_ms: cx.settings.keep_tokens_ms,
        };
        if let Some(listeners) = self.ack_due.take() {
            out.extend([cx.me].into_iter().chain(listeners).map(|to| (to, Message::Ack(ack))));
        }
    }
}

impl Group {
    pub(super) fn lead(&mut self, cx: &mut Context) {
        assert_eq!(self.saved().promised, self.hard.promised, "a replica leads before its ballot is saved");
        assert!(self.log.tail().ballot < self.hard.promised, "a replica leads twice under one ballot");
        let sent = self.log.tail().index;
        self.log.push(Block { ballot: self.hard.promised, payload: Default::default() });
        self.phase = Phase::Leader(Box::new(Leader {
            start: sent + 1,
            draft: Vec::new(),
            clock: self.hard.clock,
            listeners: Vec::new(),
            owed: VecDeque::new(),
            waiting: 1,
            busy: false,
            round: 0,
            sent_us: cx.now_us,
            sent,
            rest_until_us: 0,
            has_concurrency: false,
            urgent_round: 0,
            ack_due: None,
            replicas: [Progress { sent, ..Progress::default() }; MAX_REPLICAS],
            slow_peers: SlowPeers::default(),
            answered_us: cx.now_us,
            progressed_us: cx.now_us,
            report_us: 0,
            is_muted: false,
            read_index: ReadIndex::default(),
            heartbeats: Heartbeats::default(),
        }));
        (self.unsafe_recovery, self.hard.former_origin) = (None, None);
        self.detector.on_leading(true, cx);
        self.leadership.on_elected(cx);
        cx.mark(Mark::Elected);
        cx.report(Event::Elected(self.hard.promised));
    }

    /// The index of this leader's first block, if it leads.
    pub fn start(&self) -> Option<Index> {
        if let Phase::Leader(leader) = &self.phase { Some(leader.start) } else { None }
    }

    /// The state of this replica as leader, which it must be.
    pub fn leader(&mut self) -> &mut Leader {
        let Phase::Leader(leader) = &mut self.phase else { panic!("only a leader writes to the log") };
        leader
    }

    /// Adds an entry to the log, and returns its block. Without [`Group::hurry`], the block waits for a heartbeat.
    pub fn append(&mut self, entry: &impl Serialize, cx: &Context) -> Index {
        let index = self.append_to_draft(entry);
        let leader = self.leader();
        if leader.draft.len() as u64 >= cx.settings.limits.block_bytes {
            leader.waiting = leader.waiting.max(FULL_BLOCK);
            self.seal();
        }
        index
    }

    /// The same, but the block is not closed, however full it is.
    #[inline]
    pub fn append_to_draft(&mut self, entry: &impl Serialize) -> Index {
        crate::encode(entry, &mut self.leader().draft);
        self.log.tail().index + 1
    }

    fn seal(&mut self) {
        let draft = &mut self.leader().draft;
        if !draft.is_empty() {
            let payload = bytes::Bytes::copy_from_slice(draft);
            draft.clear();
            self.log.push(Block { ballot: self.hard.promised, payload });
        }
    }

    /// Requests that the next round be sent soon.
    pub fn hurry(&mut self) {
        self.leader().waiting += 1;
    }

    /// Requests a round soon that raises the replicas' clocks to at least `clock`, and is also acked to `listeners`.
    pub fn reserve(&mut self, clock: u64, listeners: &[NodeId]) {
        let leader = self.leader();
        leader.clock = leader.clock.max(clock);
        leader.waiting += 1;
        add_listeners(&mut leader.listeners, listeners.iter().copied());
    }

    /// Whether the majority, the disk or the store is so far behind that new work should be refused.
    pub fn is_backlogged(&self, cx: &Context) -> bool {
        self.is_congested(cx) || self.log.bytes_after(self.commit) > cx.settings.limits.backlog_bytes
    }

    /// Whether the backlog is so large that not even a refusal may be logged.
    pub fn is_log_full(&self, cx: &Context) -> bool {
        let backlog_bytes = cx.settings.limits.backlog_bytes;
        self.log.bytes_after(self.commit.min(self.saving.handed())) > 2 * backlog_bytes
            || self.log.bytes_between(self.retention.checkpointed, self.commit)
                > cx.settings.limits.unflushed_bytes() + backlog_bytes
    }

    pub fn on_ack(&mut self, from: NodeId, ack: Ack, cx: &Context) {
        let Phase::Leader(leader) = &mut self.phase else { return };
        if ack.ballot != self.hard.promised {
            return;
        }
        leader.hear(from);
        let progress = &mut leader.replicas[usize::from(from.replica)];
        if ack.index > progress.matched {
            progress.advanced_us = cx.now_us;
        }
        progress.matched = progress.matched.max(ack.index);
        progress.round = progress.round.max(ack.round);
        // Only the leader can tell that a follower's clock is wrong.
        let best = if cx.peer_clocks.is_outlier(from.replica) { Fitness::Able } else { Fitness::Ready };
        progress.fitness = ack.fitness.min(best);
        progress.speed = Speed { save_us: ack.save_us, surcharge_us: ack.surcharge_us };
        let matched = leader.replicas.map(|replica| replica.matched);
        self.commit = self.commit.max(cx.majority_of(matched));
        self.retention.everyone_holds =
            matched.into_iter().take(cx.settings.replicas.into()).min().unwrap_or(0);
        self.note_acked(from.replica, ack.index.min(self.commit));
    }

    /// Whether a follower is far behind and catching up. A majority does not wait for it, so bulk work could cost it the log that it needs.
    pub fn has_straggler(&self, cx: &Context) -> bool {
        let Phase::Leader(leader) = &self.phase else { return false };
        cx.peers().any(|peer| {
            let Progress { matched, advanced_us, .. } = leader.progress(peer);
            (self.log.base().index.max(1)..self.commit).contains(&matched)
                && self.log.bytes_between(matched, self.commit) > cx.settings.limits.backlog_bytes / 2
                && leader.silent_us(peer, cx) < cx.timing.quorum_us
                && cx.now_us - advanced_us < STUCK_AFTER_QUORUMS * cx.timing.quorum_us
        })
    }

    /// How the followers keep up, if it leads.
    pub fn lags(&self, cx: &Context) -> Vec<Lag> {
        let Phase::Leader(leader) = &self.phase else { return Vec::new() };
        let lag = |node| {
            let Progress { matched, fitness, .. } = leader.progress(node);
            let blocks = (matched > 0).then(|| self.commit.saturating_sub(matched));
            Lag {
                node,
                blocks,
                silent_us: leader.silent_us(node, cx),
                is_unfit: matched > 0 && fitness == Fitness::Unfit,
            }
        };
        cx.peers().map(lag).collect()
    }
}

pub(super) fn add_listeners(listeners: &mut Vec<NodeId>, more: impl IntoIterator<Item = NodeId>) {
    for listener in more {
        if let Err(at) = listeners.binary_search(&listener) {
            listeners.insert(at, listener);
        }
    }
}
