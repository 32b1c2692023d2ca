//! The leader's side of replication: gather entries into blocks, push them, and count the acks.
//!
//! The leader pushes each block to each follower once. A follower that missed something asks for it (see
//! [`catch_up`](super::catch_up)), so a slow or dead one costs the leader nothing.
//!
//! A round costs each replica a few wake-ups and a sync, however little it carries. So when the shard is busy, only the
//! followers that make up a majority get every round: those that have acked most. The others **stand by**, and get
//! several rounds' blocks at a time. If a prompt follower falters, the next such batch lets one of them overtake it.

use std::collections::VecDeque;

use serde::Serialize;

use super::homing::Probation;
use super::{Group, Role};
use crate::context::Context;
use crate::{
    Ack, Append, Block, Event, Evidence, GroupMessage, HardState, Held, Index, MAX_REPLICAS, Mark, Message,
};
use crate::{Lag, NodeId, Position};

/// A round costs about as much as a few transactions do, so with this many it is cheap enough to send at once.
const FULL_ROUND: u32 = 48;

/// When this many wait for a round, the shard is busy enough for packets to matter more than one message delay. Its
/// listeners then get one summary from the leader, instead of an ack from every replica.
const BUSY_ROUND: u32 = 4;

#[derive(Clone, Debug)]
pub(super) struct Leader {
    /// Its first block. Those before it are inherited.
    start: Index,
    /// The entries of the block that comes next.
    draft: Vec<u8>,
    /// The clock that the next round has everybody save.
    clock: u64,
    /// Who, outside the group, waits for the next round's acks.
    listeners: Vec<NodeId>,
    /// The listeners of earlier rounds that are owed a summary, and what a majority must hold first.
    owed: VecDeque<(Held, Vec<NodeId>)>,
    /// How many wait for the next round.
    waiting: u32,
    /// The last round sent, when it was sent, and the end of the log at the time.
    round: u64,
    sent_us: u64,
    sent: Index,
    /// The last round for which somebody waited.
    urgent_round: u64,
    /// Who is owed this replica's own ack, if one is due.
    ack_due: Option<Vec<NodeId>>,
    replicas: [Progress; MAX_REPLICAS],
    /// Since when its own disk or store has kept it from taking work, and the end of the log at the time.
    congested_since: Option<(u64, Index)>,
    probation: Probation,
}

enum Round {
    /// Every replica gets it, and acks to these listeners as well.
    Quiet(Vec<NodeId>),
    Busy,
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    matched: Index,
    round: u64,
    heard_us: u64,
    brisk: bool,
    /// The last round that it was sent, when, and the end of the log at the time.
    sent_round: u64,
    sent_us: u64,
    sent: Index,
}

impl Leader {
    pub fn wake_us(&self, cx: &Context) -> u64 {
        cx.peers().map(|peer| self.batch_due_us(peer, cx)).fold(self.round_due_us(cx), u64::min)
    }

    /// When a follower that stands by is next sent what it has missed.
    fn batch_due_us(&self, peer: NodeId, cx: &Context) -> u64 {
        let Progress { sent_round, sent_us, .. } = self.progress(peer);
        if sent_round < self.round { sent_us + cx.settings.timing.standby_us } else { u64::MAX }
    }

    /// Whether a majority can be made of the leader and of followers that have acked more than `peer`.
    fn can_spare(&self, peer: NodeId, cx: &Context) -> bool {
        let rank = |peer: NodeId| (self.progress(peer).matched, self.progress(peer).round, peer);
        1 + cx.peers().filter(|&other| rank(other) > rank(peer)).count() >= cx.settings.majority()
    }

    fn round_due_us(&self, cx: &Context) -> u64 {
        let timing = &cx.settings.timing;
        match self.waiting {
            0 => self.sent_us + timing.heartbeat_us,
            // There is nothing to be gained by waiting if nothing is in flight, or if enough share the round's cost.
            waiting if waiting >= FULL_ROUND || self.confirmed_round(cx) >= self.urgent_round => 0,
            _ => self.sent_us + timing.pace_us,
        }
    }

    fn confirmed_round(&self, cx: &Context) -> u64 {
        cx.majority_of(self.replicas.map(|replica| replica.round))
    }

    fn progress(&self, node: NodeId) -> Progress {
        self.replicas[usize::from(node.replica)]
    }

    fn is_alive(&self, peer: NodeId, cx: &Context) -> bool {
        let Progress { matched, heard_us, .. } = self.progress(peer);
        matched > 0 && cx.now_us - heard_us < cx.settings.timing.election_us
    }

    /// The follower that would best take over: one that is alive and well, and furthest along.
    fn heir(&self, commit: Index, cx: &Context) -> Option<NodeId> {
        cx.peers().filter(|&peer| self.is_alive(peer, cx)).max_by_key(|&peer| {
            let Progress { matched, brisk, .. } = self.progress(peer);
            (brisk && matched >= commit, matched)
        })
    }

    pub fn hear(&mut self, from: NodeId, cx: &Context) {
        self.replicas[usize::from(from.replica)].heard_us = cx.now_us;
    }

    /// The leader's own ack, which like any other waits for the disk.
    pub fn ack(&mut self, hard: HardState, me: NodeId, out: &mut Vec<(NodeId, Message)>) {
        let ack = Ack {
            ballot: hard.promised,
            index: self.sent,
            clock: hard.clock,
            round: self.round,
            brisk: false,
        };
        if let Some(listeners) = self.ack_due.take() {
            out.extend([me].into_iter().chain(listeners).map(|to| (to, Message::Ack(ack))));
        }
    }
}

impl Group {
    pub(super) fn lead(&mut self, cx: &mut Context) {
        let sent = self.log.tail().index;
        self.log.push(Block { ballot: self.hard.promised, payload: Default::default() });
        self.role = Role::Leader(Leader {
            start: sent + 1,
            draft: Vec::new(),
            clock: self.hard.clock,
            listeners: Vec::new(),
            owed: VecDeque::new(),
            waiting: 1,
            round: 0,
            sent_us: cx.now_us,
            sent,
            urgent_round: 0,
            ack_due: None,
            replicas: [Progress { heard_us: cx.now_us, sent, ..Progress::default() }; MAX_REPLICAS],
            congested_since: None,
            probation: Probation::new(self.commit, cx),
        });
        cx.mark(Mark::Elected);
        cx.report(Event::Elected(self.hard.promised));
    }

    /// The index of this leader's first block, if it leads.
    pub fn start(&self) -> Option<Index> {
        if let Role::Leader(leader) = &self.role { Some(leader.start) } else { None }
    }

    fn leader(&mut self) -> &mut Leader {
        let Role::Leader(leader) = &mut self.role else { panic!("only a leader writes to the log") };
        leader
    }

    /// Adds an entry to the log, and returns its block. Unless hurried, the block waits for a heartbeat.
    pub fn append(&mut self, entry: &impl Serialize, cx: &Context) -> Index {
        let index = self.log.tail().index + 1;
        let leader = self.leader();
        postcard::to_io(entry, &mut leader.draft).expect("entries can be encoded");
        if leader.draft.len() as u64 >= cx.settings.limits.block_bytes {
            leader.waiting += FULL_ROUND;
            self.seal();
        }
        index
    }

    fn seal(&mut self) {
        let draft = &mut self.leader().draft;
        if !draft.is_empty() {
            let payload = bytes::Bytes::copy_from_slice(draft);
            draft.clear();
            self.log.push(Block { ballot: self.hard.promised, payload });
        }
    }

    /// Has the next round sent soon, and returns its number.
    pub fn hurry(&mut self) -> u64 {
        let leader = self.leader();
        leader.waiting += 1;
        leader.round + 1
    }

    /// Has the next round sent soon, raise the replicas' clocks to at least `clock`, and be acked to `listeners`
    /// as well.
    pub fn reserve(&mut self, clock: u64, listeners: &[NodeId]) {
        let leader = self.leader();
        leader.clock = leader.clock.max(clock);
        leader.waiting += 1;
        add_listeners(&mut leader.listeners, listeners.iter().copied());
    }

    /// The last round in which a majority still followed this leader.
    pub fn confirmed_round(&mut self, cx: &Context) -> u64 {
        self.leader().confirmed_round(cx)
    }

    /// Whether the majority, the disk or the store is so far behind that new work should be refused.
    pub fn is_backlogged(&self, cx: &Context) -> bool {
        self.is_congested(cx) || self.log.bytes_after(self.commit) > cx.settings.limits.backlog_bytes
    }

    /// Whether it is further behind still, so that not even a refusal may be logged.
    pub fn is_swamped(&self, cx: &Context) -> bool {
        let backlog_bytes = cx.settings.limits.backlog_bytes;
        self.log.bytes_after(self.commit.min(self.saving.handed())) > 2 * backlog_bytes
            || self.log.bytes_between(self.checkpointed, self.commit)
                > self.unflushed_limit_bytes(cx) + backlog_bytes
    }

    /// Sends whatever is due.
    pub(super) fn replicate(&mut self, cx: &mut Context) {
        let Role::Leader(leader) = &self.role else { return };
        let round = (cx.now_us >= leader.round_due_us(cx)).then(|| self.begin_round(cx));
        for peer in cx.peers() {
            let leader = self.leader();
            match &round {
                Some(Round::Quiet(listeners)) => self.push(peer, listeners, cx),
                Some(Round::Busy) if !leader.can_spare(peer, cx) => self.push(peer, &[], cx),
                _ if cx.now_us >= leader.batch_due_us(peer, cx) => self.push(peer, &[], cx),
                _ => {}
            }
        }
    }

    fn begin_round(&mut self, cx: &Context) -> Round {
        self.seal();
        let (ballot, tail) = (self.hard.promised, self.log.tail().index);
        let leader = self.leader();
        leader.round += 1;
        leader.sent_us = cx.now_us;
        let waiting = std::mem::take(&mut leader.waiting);
        if waiting > 0 {
            leader.urgent_round = leader.round;
        }
        let own = &mut leader.replicas[usize::from(cx.me.replica)];
        (own.round, own.heard_us) = (leader.round, cx.now_us);
        leader.sent = tail;
        let (listeners, clock) = (std::mem::take(&mut leader.listeners), leader.clock);
        let own_listeners = leader.ack_due.get_or_insert_default();
        let round = if waiting < BUSY_ROUND {
            add_listeners(own_listeners, listeners.iter().copied());
            Round::Quiet(listeners)
        } else {
            leader
                .owed
                .extend((!listeners.is_empty()).then_some((Held { ballot, index: tail, clock }, listeners)));
            Round::Busy
        };
        self.hard.clock = self.hard.clock.max(clock);
        round
    }

    /// Sends a follower the latest round, with all the blocks that it has not been sent.
    fn push(&mut self, peer: NodeId, listeners: &[NodeId], cx: &mut Context) {
        let leader = self.leader();
        let (round, tail) = (leader.round, leader.sent);
        let progress = &mut leader.replicas[usize::from(peer.replica)];
        (progress.sent_round, progress.sent_us) = (round, cx.now_us);
        let mut sent = std::mem::replace(&mut progress.sent, tail).max(self.log.base().index);
        loop {
            let append =
                Append { listeners: listeners.to_vec(), ..self.append_after(self.log.position(sent), cx) };
            sent += append.blocks.len() as u64;
            cx.send(peer, GroupMessage::Append(append));
            if sent == tail {
                break;
            }
        }
    }

    /// Passes on what the majority holds to the listeners who wait for that.
    pub fn relay(&mut self, held: Held, cx: &mut Context) {
        let Role::Leader(leader) = &mut self.role else { return };
        let mut listeners = Vec::new();
        while let Some((_, owed)) = leader.owed.pop_front_if(|(needed, _)| held.covers(*needed)) {
            add_listeners(&mut listeners, owed);
        }
        listeners.into_iter().for_each(|listener| cx.send(listener, Evidence::Held(held)));
    }

    /// A message with as many of the blocks after `after` as fit.
    pub(super) fn append_after(&mut self, after: Position, cx: &Context) -> Append {
        let leader = self.leader();
        let (tail, round) = (leader.sent, leader.round);
        let mut blocks = self.log.blocks_after(after.index, cx.settings.limits.block_bytes);
        // A block must not get ahead of the round that carries its clock.
        blocks.truncate(tail.saturating_sub(after.index) as usize);
        Append {
            ballot: self.hard.promised,
            after,
            blocks,
            tail,
            commit: self.commit,
            everyone_holds: self.everyone_holds,
            clock: self.hard.clock,
            round,
            listeners: Vec::new(),
        }
    }

    pub fn on_ack(&mut self, from: NodeId, ack: Ack, cx: &Context) {
        let Role::Leader(leader) = &mut self.role else { return };
        if ack.ballot != self.hard.promised {
            return;
        }
        leader.hear(from, cx);
        let progress = &mut leader.replicas[usize::from(from.replica)];
        progress.matched = progress.matched.max(ack.index);
        progress.round = progress.round.max(ack.round);
        progress.brisk = ack.brisk;
        let matched = leader.replicas.map(|replica| replica.matched);
        self.commit = self.commit.max(cx.majority_of(matched));
        self.everyone_holds = matched.into_iter().take(cx.settings.replicas.into()).min().unwrap_or(0);
    }

    pub(super) fn tick_leader(&mut self, cx: &mut Context) {
        self.leader().hear(cx.me, cx);
        let heard_us = cx.majority_of(self.leader().replicas.map(|replica| replica.heard_us));
        if cx.now_us - heard_us > cx.settings.timing.quorum_us {
            cx.mark(Mark::QuorumLost);
            self.step_down(cx);
        } else if self.saving.hangs(cx) {
            if !self.hand_over(cx) {
                self.step_down(cx);
            }
        } else if cx.leaving || self.is_the_bottleneck(cx) || self.is_outpaced(cx) {
            self.hand_over(cx);
        } else if cx.me.replica != 0 {
            self.consider_homing(cx);
        }
    }

    fn consider_homing(&mut self, cx: &mut Context) {
        let (first, commit) = (NodeId { replica: 0, ..cx.me }, self.commit);
        let leader = self.leader();
        let Progress { matched, brisk, .. } = leader.progress(first);
        let is_well = brisk && leader.is_alive(first, cx);
        let served_us = leader.probation.served_us(is_well, matched, commit, cx);
        if self.homing.fire(served_us, cx) {
            cx.mark(Mark::ReturnedLead);
            self.hand_over_to(first, cx);
        }
    }

    /// How the followers keep up, if it leads.
    pub fn lags(&self, cx: &Context) -> Vec<Lag> {
        let Role::Leader(leader) = &self.role else { return Vec::new() };
        let lag = |node| {
            let Progress { matched, heard_us, .. } = leader.progress(node);
            let blocks = (matched > 0).then(|| self.commit.saturating_sub(matched));
            Lag { node, blocks, silent_us: cx.now_us - heard_us }
        };
        cx.peers().map(lag).collect()
    }

    /// Whether it leads, and has long been too congested to take work although its followers still take blocks.
    fn is_the_bottleneck(&mut self, cx: &Context) -> bool {
        let congested = self.is_congested(cx);
        let Role::Leader(leader) = &mut self.role else { return false };
        leader.congested_since =
            leader.congested_since.or(Some((cx.now_us, leader.sent))).filter(|_| congested);
        leader.congested_since.is_some_and(|(since_us, tail)| {
            cx.now_us - since_us > cx.settings.timing.quorum_us && self.commit > tail
        })
    }

    /// Whether it keeps stalling, though never for long enough to be replaced, while a follower does not. On a machine
    /// or a network that stalls them all, a new leader would be no better. Nor would it if it is the leading that makes
    /// a replica stall, so one that was itself handed the lead keeps it for a good while.
    fn is_outpaced(&self, cx: &Context) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        cx.stalls.is_sluggish()
            && self
                .took_over_us
                .is_none_or(|took_over_us| cx.now_us - took_over_us > 60 * cx.settings.timing.quorum_us)
            && leader.heir(self.commit, cx).is_some_and(|heir| leader.progress(heir).brisk)
    }

    /// Stops leading in favour of the follower that is furthest along. False if there is none to be had.
    pub fn hand_over(&mut self, cx: &mut Context) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.heir(self.commit, cx).inspect(|&heir| self.hand_over_to(heir, cx)).is_some()
    }

    fn hand_over_to(&mut self, heir: NodeId, cx: &mut Context) {
        // The heir needs the whole log to be elected, so send the rest of it now.
        self.begin_round(cx);
        cx.peers().for_each(|peer| self.push(peer, &[], cx));
        cx.send(heir, GroupMessage::TakeOver(self.hard.promised));
        cx.mark(Mark::HandedOver);
        self.step_down(cx);
    }
}

pub(super) fn add_listeners(listeners: &mut Vec<NodeId>, more: impl IntoIterator<Item = NodeId>) {
    for listener in more {
        if let Err(at) = listeners.binary_search(&listener) {
            listeners.insert(at, listener);
        }
    }
}
