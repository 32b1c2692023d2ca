//! When a leader sends what to whom.
//!
//! The leader pushes each block to each follower once. A follower that missed something asks for it (see
//! [`catch_up`](crate::group::catch_up)), so a slow or dead one costs the leader nothing.
//!
//! A round costs each replica a few wake-ups and a sync, however little it carries. So a lone client gets the fewest
//! message delays, and a crowd gets the fewest packets. Three choices make it so. All are about speed alone: whichever is
//! made, nothing is concluded before a majority has acked.
//!
//! # When a round goes
//!
//! By how many wait for it; see [`Leader::round_due_us`]. The first row that fits counts.
//!
//! | Waiting | It goes |
//! | --- | --- |
//! | Nobody | `heartbeat_us` after the last |
//! | [`FULL_ROUND`], or a full block | At once |
//! | Some, and a majority has acked all that was waited for | When the rest is over |
//! | Some, and it has not | When the rest is over, and `pace_us` after the last |
//!
//! The **rest** spares the disk. It follows any round for which more than one waited, and lasts [`SAVES_IN_A_REST`]
//! saves, or twice `pace_us` if that is less.
//!
//! # Whether it is quiet or busy
//!
//! A round is **busy** if [`BUSY_ROUND`] waited for it, or if it follows a busy one and rounds still overlap. On slow
//! links none is: see [`SLOW_ROUND_TRIP_US`].
//!
//! | | Quiet | Busy |
//! | --- | --- | --- |
//! | It is sent to | Every follower | Those that have acked most, enough for a majority. The others **stand by**, and get what they missed every `standby_us`. That lets them overtake one that falters |
//! | Listeners get | Each replica's ack | One [summary](super::summaries) from the leader, a message delay later |
//! | Votes, and the proposal for the delegate, go | At once | With that summary where it is still to come, or else after `linger_us` |
//! | A leader that is the delegate | Has the acks sent like any other | **Withholds** the summary until the others' proposals are in, so that its vote can go with it |
//!
//! The last two rows are the scheduler's doing, in `delivery/proposing.rs`.
//!
//! # Whose cores it runs on
//!
//! The host chooses once, at the start: see [`Timing::with_own_cores`](crate::Timing::with_own_cores).
//!
//! | | Shared cores | Its own |
//! | --- | --- | --- |
//! | `pace_us` | 4 ms | 1 ms |
//! | `standby_us` | 20 ms | 0, so nobody stands by, for rounds or for [polls](super::read_index) |
//! | A leader on a slow machine | Stays | [Gives way](crate::group::save_time) |
//!
//! A loaded host also naps between its turns (the server's `worker/batching_delay.rs`). The protocol knows nothing of that, and only
//! finds more waiting each time.

use super::{Leader, Progress, add_listeners};
use crate::context::Context;
use crate::group::{Group, Phase};
use crate::{Append, GroupMessage, NodeId, Position, QuorumAck};

/// A round costs about as much as a few transactions do, so with this many it is cheap enough to send at once.
pub(super) const FULL_ROUND: u32 = 32;

/// When this many wait for a round, the shard is busy enough for packets to matter more than one message delay. Its
/// listeners then get one summary from the leader, instead of an ack from every replica.
const BUSY_ROUND: u32 = 3;

/// From this round trip on, a message delay is worth more than the packets, however many wait.
const SLOW_ROUND_TRIP_US: u64 = 5_000;

/// Rounds that follow each other as fast as they can keep a shared disk saturated, however light the load, and then
/// every save queues. So they are at least this many saves' time apart.
const SAVES_IN_A_REST: u64 = 3;

static REST: std::sync::LazyLock<u64> =
    std::sync::LazyLock::new(|| std::env::var("REST").map_or(SAVES_IN_A_REST, |it| it.parse().unwrap()));

pub(super) enum Round {
    /// Every replica gets it, and acks to these listeners as well.
    Quiet(Vec<NodeId>),
    Busy,
}

impl Leader {
    pub fn wake_us(&self, cx: &Context) -> u64 {
        cx.peers()
            .map(|peer| self.batch_due_us(peer, cx))
            .fold(self.round_due_us(cx).min(self.read_index.due_us(cx)), u64::min)
    }

    /// When a follower that stands by is next sent what it has missed.
    fn batch_due_us(&self, peer: NodeId, cx: &Context) -> u64 {
        let Progress { sent_round, sent_us, .. } = self.progress(peer);
        if sent_round < self.round { sent_us + cx.timing.standby_us } else { u64::MAX }
    }

    /// Whether a majority can be made of the leader and of followers that have acked more than `peer`.
    fn can_spare(&self, peer: NodeId, cx: &Context) -> bool {
        let rank = |peer: NodeId| (self.progress(peer).matched, self.progress(peer).round, peer);
        1 + cx.peers().filter(|&other| rank(other) > rank(peer)).count() >= cx.settings.majority()
    }

    fn round_due_us(&self, cx: &Context) -> u64 {
        let timing = &cx.timing;
        match self.waiting {
            0 => self.sent_us + timing.heartbeat_us,
            waiting if waiting >= FULL_ROUND => 0,
            _ if self.confirmed_round(cx) >= self.urgent_round => self.rest_until_us,
            _ => self.rest_until_us.max(self.sent_us + timing.pace_us),
        }
    }
}

impl Group {
    /// Sends whatever is due.
    pub(in crate::group) fn replicate(&mut self, cx: &mut Context) {
        let Phase::Leader(leader) = &mut self.phase else { return };
        leader.read_index.send_if_due(self.hard.promised, cx);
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

    pub(super) fn begin_round(&mut self, cx: &Context) -> Round {
        self.seal();
        let rest_us = (*REST * cx.measurements.sync_us()).min(8_000);
        let (ballot, tail) = (self.hard.promised, self.log.tail().index);
        let leader = self.leader();
        leader.round += 1;
        leader.sent_us = cx.now_us;
        let waiting = std::mem::take(&mut leader.waiting);
        // One thin round does not end a busy spell, as long as rounds overlap.
        let is_crowded =
            waiting >= BUSY_ROUND || (leader.busy && leader.confirmed_round(cx) < leader.urgent_round);
        leader.busy = is_crowded && cx.round_trip_us() < SLOW_ROUND_TRIP_US;
        if waiting > 0 {
            leader.urgent_round = leader.round;
        }
        // A lone client's rounds follow each other at once: a rest would gather nobody else.
        leader.rest_until_us = if waiting > 1 { cx.now_us + rest_us } else { 0 };
        leader.replicas[usize::from(cx.me.replica)].round = leader.round;
        leader.sent = tail;
        let (listeners, clock) = (std::mem::take(&mut leader.listeners), leader.clock);
        let own_listeners = leader.ack_due.get_or_insert_default();
        let round = if !leader.busy {
            add_listeners(own_listeners, listeners.iter().copied());
            Round::Quiet(listeners)
        } else {
            leader.owed.extend(
                (!listeners.is_empty()).then_some((QuorumAck { ballot, index: tail, clock }, listeners)),
            );
            Round::Busy
        };
        self.hard.clock = self.hard.clock.max(clock);
        round
    }

    /// Sends a follower the latest round, with all the blocks that it has not been sent.
    pub(super) fn push(&mut self, peer: NodeId, listeners: &[NodeId], cx: &mut Context) {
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

    /// A message with as many of the blocks after `after` as fit.
    pub(in crate::group) fn append_after(&mut self, after: Position, cx: &Context) -> Append {
        let leader = self.leader();
        let (start, tail, round) = (leader.start, leader.sent, leader.round);
        let mut blocks = self.log.blocks_after(after.index, cx.settings.limits.block_bytes);
        // A block must not get ahead of the round that carries its clock.
        blocks.truncate(tail.saturating_sub(after.index) as usize);
        Append {
            ballot: self.hard.promised,
            after,
            blocks,
            tail,
            commit: self.commit,
            established: self.commit >= start,
            everyone_holds: self.everyone_holds,
            silent_ms: self.silences.report_ms(),
            clock: self.hard.clock,
            round,
            listeners: Vec::new(),
        }
    }
}
