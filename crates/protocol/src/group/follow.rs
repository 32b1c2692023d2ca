//! The follower's side of replication: take the leader's blocks and clock, save them, and ack.

use super::borrowing::Borrowing;
use super::detector::LeaderWatch;
use super::lead::add_listeners;
use super::leadership::Speed;
use super::{Group, Log, Phase};
use crate::context::Context;
use crate::{Ack, Append, Ballot, Fitness, GroupMessage, HardState, Index, Mark, Message, NodeId};

/// A follower's state. It belongs to the promised ballot, and is reset when that changes.
#[derive(Clone, Debug)]
pub(super) struct Follower {
    /// The log matches the leader's up to here.
    matched: Index,
    /// The leader's latest round.
    round: u64,
    /// That round said that the shard is [idle](super::idle).
    is_idle: bool,
    /// False while the leader says that this replica's answers do not reach it.
    pub is_heard: bool,
    /// The leader says that it is [muted](super::slow_disks).
    pub is_leader_muted: bool,
    /// The leader says that its own save is overdue.
    pub leaders_log_hangs: bool,
    /// The leader has logged more than its first block, so its store has applied all that it inherited.
    pub has_leader_served: bool,
    /// If an ack is due, the listeners that get it besides the leader.
    ack_due: Option<Vec<NodeId>>,
    /// Missing blocks are not fetched again before this time.
    fetch_us: u64,
    /// The leader [lacks a committed block](super::divergence), so the follower acts as if it did not hear it.
    pub shuns_leader: bool,
    /// The election timer: when it next holds a pre-vote, unless it first hears from a leader or from a candidate
    /// that can win.
    pub pre_vote_us: u64,
    /// Leader stickiness: until then it grants no pre-vote to another replica.
    pub sticky_until_us: u64,
    /// During a pre-vote, the peers that have granted it, one bit each.
    pub pre_votes: Option<u8>,
    /// When its first unsuccessful pre-vote began.
    pub leaderless_since_us: Option<u64>,
    /// Its fetch from a peer since then.
    pub borrowing: Option<Borrowing>,
    /// The failure detector's state, since the leader's last message.
    pub watch: Option<LeaderWatch>,
}

impl Follower {
    pub fn new(cx: &Context) -> Self {
        let pre_vote_us = cx.now_us + cx.timing.election_us;
        Self {
            matched: 0,
            round: 0,
            is_idle: false,
            is_heard: false,
            is_leader_muted: false,
            leaders_log_hangs: false,
            has_leader_served: false,
            ack_due: None,
            fetch_us: 0,
            shuns_leader: false,
            pre_vote_us,
            sticky_until_us: 0,
            pre_votes: None,
            leaderless_since_us: None,
            borrowing: None,
            watch: None,
        }
    }

    /// Forgets the leader, but not how long it has been silent.
    pub fn start_over(&mut self, cx: &Context) {
        *self =
            Self { pre_vote_us: self.pre_vote_us, sticky_until_us: self.sticky_until_us, ..Self::new(cx) };
    }

    pub fn has_leader(&self) -> bool {
        self.round > 0 && self.pre_votes.is_none()
    }

    pub fn wake_us(&self, cx: &Context) -> u64 {
        self.watch.map_or(u64::MAX, |watch| watch.check_due_us(cx)).min(self.pre_vote_us)
    }

    fn watch_leader(&mut self, watch: LeaderWatch, cx: &Context) {
        self.wait_for_leader(watch.left_us(cx.timing.election_us, cx), cx);
        self.watch = Some(watch);
    }

    /// Stops allowing an idle leader its long interval. Returns false if there was no such allowance.
    pub fn expect_heartbeat_now(&mut self, cx: &Context) -> bool {
        let watch = self.watch.and_then(|watch| watch.woken(cx));
        watch.inspect(|&watch| self.watch_leader(watch, cx)).is_some()
    }

    /// Postpones the next pre-vote by a full election timeout.
    pub fn reset_election_timer(&mut self, cx: &Context) {
        self.wait_for_leader(cx.timing.election_us, cx);
    }

    pub fn wait_for_leader(&mut self, wait_us: u64, cx: &Context) {
        // If this replica keeps stalling the leader probably does too, and an election would only add to the load.
        self.pre_vote_us = cx.now_us.max(cx.bulk_until_us) + wait_us + 2 * cx.stalls.debt_us;
        // Stickiness ends a little earlier, so that the first follower to hold a pre-vote is not turned down by the
        // others.
        self.sticky_until_us = self.pre_vote_us - wait_us / 8;
        (self.pre_votes, self.leaderless_since_us, self.borrowing) = (None, None, None);
    }

    /// The blocks after `index` may no longer be its leader's.
    pub fn forget_match_after(&mut self, index: Index) {
        self.matched = self.matched.min(index);
    }

    fn is_fetch_due(&mut self, cx: &Context) -> bool {
        let is_due = cx.now_us >= self.fetch_us;
        if is_due {
            self.fetch_us = cx.now_us + 2 * cx.timing.retry_us;
        }
        is_due
    }

    fn may_ack(&self, ballot: Ballot, log: &Log) -> bool {
        // Before the leader's start is matched, a majority could hold a block that a later leader overwrites.
        self.matched >= log.base().index && log.position(self.matched).ballot == ballot
    }

    pub fn ack(
        &mut self,
        hard: HardState,
        log: &Log,
        (fitness, Speed { save_us, surcharge_us }): (Fitness, Speed),
        cx: &Context,
        out: &mut Vec<(NodeId, Message)>,
    ) {
        let Some(replica) = hard.promised.owner.filter(|_| self.may_ack(hard.promised, log)) else {
            return;
        };
        let Some(listeners) = self.ack_due.take() else { return };
        let ack = Ack {
            ballot: hard.promised,
            index: self.matched,
            clock: hard.clock,
            round: self.round,
            fitness,
            save_us,
            surcharge_us,
            keep_tokens_ms: cx.settings.keep_tokens_ms,
        };
        out.extend(
            [NodeId { replica, ..cx.me }].into_iter().chain(listeners).map(|to| (to, Message::Ack(ack))),
        );
    }
}

impl Group {
    /// A peer's process has answered the check that began at `asked_us`.
    pub fn on_alive(&mut self, asked_us: u64, cx: &mut Context) {
        self.detector.on_answer(cx.monotonic_us - asked_us, cx);
        if let Phase::Follower(follower) = &mut self.phase
            && let Some(wait_us) =
                follower.watch.as_mut().and_then(|it| it.on_alive(asked_us, &self.detector, cx))
        {
            follower.wait_for_leader(wait_us, cx);
        }
    }

    /// Part of a large message has come from a peer. If that is the leader, its heartbeats may be queued behind the message.
    /// So this counts as one, and the ack is repeated, or else the leader would give up for lack of a majority.
    pub fn on_arriving(&mut self, from: NodeId, cx: &Context) {
        if let Phase::Follower(follower) = &mut self.phase
            && follower.round > 0
            && !follower.shuns_leader
            && self.hard.promised.owner == Some(from.replica)
        {
            follower.watch_leader(LeaderWatch::new(from, follower.is_idle, cx), cx);
            follower.ack_due.get_or_insert_default();
        }
    }

    pub(super) fn on_append(&mut self, from: NodeId, append: Append, cx: &mut Context) {
        if matches!(self.phase, Phase::Recovering(_)) {
            return;
        }
        if append.ballot < self.hard.promised {
            return cx.send(from, GroupMessage::Stale(self.hard.promised));
        }
        self.observe(append.ballot, cx);
        if let Phase::Follower(follower) = &mut self.phase
            && follower.shuns_leader
        {
            // It goes on asking, to hear whether others follow that leader.
            if follower.is_fetch_due(cx) {
                self.fetch(from, self.committed(), cx);
            }
            return;
        }
        self.unsafe_recovery = None;
        self.detector.busy_leaders = append.busy_leaders;
        cx.peers().for_each(|peer| self.note_acked(peer.replica, append.everyone_holds));
        append.blocks.iter().for_each(|block| cx.note_bulk(block.payload.len()));
        let congested = self.is_congested(cx);
        let matched = if congested { None } else { self.splice(append.after, append.blocks, cx) };
        self.hard.clock = self.hard.clock.max(append.clock);

        let Phase::Follower(follower) = &mut self.phase else { unreachable!("two leaders share a ballot") };
        follower.watch_leader(LeaderWatch::new(from, append.is_idle, cx), cx);
        add_listeners(follower.ack_due.get_or_insert_default(), append.listeners);
        (follower.round, follower.is_idle) = (follower.round.max(append.round), append.is_idle);
        if let Some(matched) = matched.filter(|&matched| matched > follower.matched) {
            (follower.matched, follower.fetch_us) = (matched, 0);
        }
        self.commit = self.commit.max(append.commit.min(follower.matched));
        self.retention.everyone_holds = append.everyone_holds;
        // A replica that takes no blocks may have nothing to answer.
        follower.is_heard = append.is_heard || congested;
        (follower.is_leader_muted, follower.leaders_log_hangs) = (append.is_muted, append.log_hangs);
        follower.has_leader_served |=
            append.after.ballot == append.ballot && append.after.index < append.tail;

        if follower.matched < append.tail && !congested && follower.is_fetch_due(cx) {
            let shared = self.log.position(follower.matched.max(self.commit));
            cx.mark(Mark::GapFetched);
            self.fetch(from, shared, cx);
        }
        self.report_slow_save(from, cx);
    }
}
