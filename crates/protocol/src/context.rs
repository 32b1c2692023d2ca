//! The state that all parts of the protocol share: the time, the settings, and the queue of effects for the host.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::{Map, Roster, ShardId, SlotMap, SlotRange};

use crate::effect_queue::EffectQueue;
use crate::outbox::Outbox;
use crate::time::ProcessStalls;
use crate::time::bridge::Bridge;
use crate::time::clock_skew::PeerClocks;
use crate::time::distances::Distances;
use crate::time::long_links::LongLinks;
use crate::time::measurements::{Measurements, ROUND_TRIPS_IN_DEADLINE};
use crate::time::pacing::Pacing;
use crate::time::shard_clock::ShardClock;
use crate::time::traces::Tracer;
use crate::{
    Effect, Event, GroupHeader, Mark, Message, NodeId, Now, OriginTag, Request, Routing, Settings,
    TimeReading, Timing, TxnId,
};

/// A large message is not considered lost or late until a link of this speed could have carried it.
pub(crate) const SLOW_LINK_BYTES_PER_US: u64 = 32;

/// Blocks are much smaller than this, unless they hold a single request of that size.
const LARGE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub me: NodeId,
    /// Its map of slots is the latest that this node has heard of. That is only a hint.
    pub settings: Settings,
    pub founding_slots: SlotMap,
    /// The timers in force, which follow the measurements. Every rule reads them here, and not from the settings.
    pub timing: Timing,
    pub measurements: Measurements,
    distances: Distances,
    long_links: LongLinks,
    pub pacing: Pacing,
    pub tracer: Tracer,
    /// The time for timers, which leaves out pauses of the process; see [`Stopwatch`](crate::time::Stopwatch).
    pub now_us: u64,
    /// The host's monotonic clock, which also counts the time that the process was paused.
    pub monotonic_us: u64,
    pub wall_us: u64,
    pub shard_clock: ShardClock,
    pub peer_clocks: PeerClocks,
    pub bridge: Bridge,
    /// For how long each replica of the shard last said that it keeps tokens.
    pub peers_keep_tokens_ms: [u64; crate::MAX_REPLICAS],
    /// The monotonic time of the last ping. Unlike `now_us` it counts a pause, during which the answer gets old.
    ping_monotonic_us: u64,
    pub stalls: ProcessStalls,
    /// A copy of the epochs and the origin in the hard state, for the messages that go out.
    pub header: GroupHeader,
    /// It does not hold its place yet, and talks only to its predecessor. See `group/handover.rs`.
    pub is_learner: bool,
    /// Until then the leader may be busy with a large request, so its silence does not start an election.
    pub bulk_until_us: u64,
    /// For each node, when part of a large message last came from it, and the read that this answers, if any.
    pub arrivals: Map<NodeId, (u64, Option<TxnId>)>,
    /// Those of all nodes, on its shard's channels.
    pub subscribers: crate::subscribers::Totals,
    /// The slots that it is giving away had better not be sealed yet, because some node has yet to report their subscribers to the target.
    pub target_lacks_counts: bool,
    pub effects: EffectQueue,
    /// Messages to itself, such as a part for a destination that the delegate happens to lead.
    pub loopback: VecDeque<Message>,
    pub outbox: Outbox,
    pub marks: [u64; Mark::ALL.len()],
    /// See [`Replica::steps`](crate::Replica::steps).
    pub steps: u64,
}

impl Context {
    pub fn new(me: NodeId, settings: Settings, now: Now) -> Self {
        let (header, effects, loopback) = Default::default();
        let measurements = Measurements::new();
        Self {
            me,
            timing: measurements.timing(&settings.timing),
            measurements,
            distances: Distances::default(),
            long_links: LongLinks::default(),
            pacing: Pacing::new(settings.timing.starved_us.is_some(), settings.shares_hosts),
            tracer: Tracer::new(me),
            is_learner: settings.starts_as_learner,
            peers_keep_tokens_ms: std::array::from_fn(|replica| {
                if replica < settings.replicas.into() { settings.keep_tokens_ms } else { 0 }
            }),
            founding_slots: settings.slots.clone(),
            settings,
            now_us: 0,
            monotonic_us: now.monotonic_us,
            wall_us: now.wall_us,
            shard_clock: ShardClock::default(),
            peer_clocks: PeerClocks::default(),
            bridge: Bridge::default(),
            ping_monotonic_us: 0,
            stalls: ProcessStalls::default(),
            header,
            bulk_until_us: 0,
            arrivals: Map::default(),
            subscribers: Default::default(),
            target_lacks_counts: false,
            effects,
            loopback,
            outbox: Outbox::default(),
            marks: [0; _],
            steps: 0,
        }
    }

    /// Takes in word of flips that have been decided.
    pub fn learn_slots(&mut self, news: &[SlotRange]) {
        self.settings.slots = self.settings.slots.with_all(news);
    }

    /// The same, together with a roster that has been decided.
    pub fn learn_map(&mut self, roster: &Arc<Roster>, moved: &[SlotRange]) {
        self.settings.slots = self.settings.slots.with_roster(roster).with_all(moved);
        self.learn_required_moves();
    }

    pub fn learn_required_moves(&mut self) {
        let required = &self.settings.required_moves;
        self.settings.slots = self.settings.slots.with_roster(&required.roster).with_all(&required.moved);
    }

    pub fn is_removed(&self, shard: ShardId) -> bool {
        self.settings.slots.roster().is_removed(shard)
    }

    /// The longest of the replicas' settings, so that one stale configuration cannot make the shard forget tokens early.
    pub fn keep_tokens_ms(&self) -> u64 {
        self.peers_keep_tokens_ms.into_iter().fold(self.settings.keep_tokens_ms, u64::max)
    }

    /// Allows the leader extra time for a request or block of megabytes, which takes a long turn of its event loop.
    pub fn note_bulk(&mut self, bytes: usize) {
        if bytes >= LARGE_BYTES {
            self.bulk_until_us = self.bulk_until_us.max(self.now_us + bytes as u64 / SLOW_LINK_BYTES_PER_US);
        }
    }

    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        let message = message.into();
        debug_assert!(
            !matches!(
                message,
                Message::Routing(Routing::Leading(..)) | Message::ReadReply(..) | Message::Evidence(_)
            ),
            "a message that verifies a leader goes through `Group::send_as_leader`"
        );
        self.send_any(to, message);
    }

    /// Also takes the messages that verify a leader.
    pub fn send_any(&mut self, to: NodeId, mut message: Message) {
        if let Message::Group(header, _) = &mut message {
            let (time, keep_tokens_ms) =
                (self.shard_clock.read(self.monotonic_us), self.settings.keep_tokens_ms);
            **header = GroupHeader { time, keep_tokens_ms, ..self.header.clone() };
        }
        if to == self.me && matches!(message, Message::Group(..)) {
            // This is for its predecessor or its successor.
            self.effects.push(Effect::Send(to, message));
        } else if to == self.me {
            self.loopback.push_back(message);
        } else if !self.is_learner {
            self.send_waiting(to);
            let ping = self.measurements.ping(to, &message, self.now_us, &self.settings);
            let has_deadline = matches!(
                message,
                Message::Request(
                    Request::Part { .. }
                        | Request::Read(..)
                        | Request::OptimisticRead(..)
                        | Request::QueryStatus(_)
                )
            );
            self.effects.push(Effect::Send(to, message));
            if let Some(ping) = ping {
                self.ping_monotonic_us = self.monotonic_us;
                self.effects.push(Effect::Send(to, ping));
            } else if has_deadline && self.distances.take_check(to.shard) {
                self.effects.push(Effect::Send(to, Message::Ping(self.now_us)));
            }
        }
    }

    /// The shard's time. Only a leader may ask.
    pub fn leaders_time(&self) -> TimeReading {
        self.shard_clock.read(self.monotonic_us).expect("a leader has started the clock")
    }

    /// The least round trip that it has measured lately, to the farthest site that it waits for.
    pub fn round_trip_us(&self) -> u64 {
        self.measurements.round_trip_us(&self.settings.timing)
    }

    /// Whether that is known to be less than `us`. It is not, if it is as long as a measurement can be.
    pub fn is_longer_than_round_trip(&self, us: u64) -> bool {
        self.round_trip_us() < us.min(self.settings.timing.refuse_us / 4)
    }

    /// After how long a silence a shard is suspected. Between sites, that must leave time for a probe before its requests are refused.
    pub fn suspicion_us(&self) -> u64 {
        let is_capped = !self.settings.geography.0.is_empty() && self.is_longer_than_round_trip(u64::MAX);
        self.timing.retry_us.min(if is_capped { self.settings.timing.failover_us() } else { u64::MAX })
    }

    /// Finds out whether a shard that has not answered in time is only far away.
    pub fn measure_distance(&mut self, shard: ShardId) {
        if shard != self.me.shard && self.distances.take_ping(shard, self.now_us, self.timing.quorum_us) {
            self.replicas_of(shard).for_each(|node| self.send(node, Message::Ping(self.now_us)));
        }
    }

    /// Whether the deadline of a request has passed, and the time that the farthest of its shards adds.
    pub fn is_past(&self, deadline_us: u64, mut shards: impl Iterator<Item = ShardId>) -> bool {
        let extra_us = |shard| {
            let round_trip_us = self.distances.round_trip_us(shard).min(self.settings.timing.refuse_us / 4);
            ROUND_TRIPS_IN_DEADLINE * round_trip_us.saturating_sub(self.round_trip_us())
        };
        self.now_us > deadline_us && shards.all(|shard| self.now_us - deadline_us > extra_us(shard))
    }

    pub fn on_ping(&mut self, from: NodeId, sent_us: u64) {
        self.send(from, Message::Pong { sent_us, wall_us: self.wall_us });
    }

    /// Records the answer to the ping that was sent at `sent_us`.
    pub fn on_pong(&mut self, from: NodeId, sent_us: u64, wall_us: u64) {
        self.distances.on_pong(from.shard, sent_us, self.now_us);
        if self.long_links.on_pong(from, sent_us, self.now_us) {
            self.report(Event::TooFar(from, self.now_us - sent_us));
        }
        let is_awaited = self.measurements.on_pong([from, self.me], sent_us, self.now_us, &self.settings);
        self.timing = self.measurements.timing(&self.settings.timing);
        if from.shard == self.me.shard && from != self.me {
            let delay_us = self.measurements.least_delay_us(from, &self.settings);
            self.peer_clocks.note_reached(from.replica, wall_us.saturating_add(delay_us), self.clocks());
        }
        if is_awaited && from.shard == self.me.shard {
            let (now, shard) = (self.clocks(), (self.me.replica, self.settings.majority()));
            self.peer_clocks.record(from.replica, wall_us, self.ping_monotonic_us, now, shard);
        }
    }

    /// The host's clocks at the start of this turn.
    pub fn clocks(&self) -> Now {
        Now { monotonic_us: self.monotonic_us, wall_us: self.wall_us }
    }

    pub fn measure_sync(&mut self, took_us: u64) {
        self.measurements.on_saved(took_us, &self.settings.timing);
        self.timing = self.measurements.timing(&self.settings.timing);
    }

    /// Holds `message` until the next one for `to` is sent, but for no longer than `linger_us`.
    pub fn send_with_next(&mut self, to: NodeId, message: impl Into<Message>) {
        self.outbox.put(to, message.into(), self.now_us + self.timing.linger_us);
    }

    pub fn send_overdue(&mut self) {
        for to in self.outbox.overdue(self.now_us) {
            self.mark(Mark::Lingered);
            self.send_waiting(to);
        }
    }

    fn send_waiting(&mut self, to: NodeId) {
        if !self.outbox.is_empty() {
            self.outbox.take(to).into_iter().for_each(|message| self.effects.push(Effect::Send(to, message)));
        }
    }

    #[inline(always)]
    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn report(&mut self, event: Event) {
        self.emit(Effect::Report(event));
    }

    pub fn trace(&mut self, event: impl FnOnce() -> Event) {
        if self.settings.trace {
            self.report(event());
        }
    }

    /// The tag of its own shard's origin.
    pub fn origin(&self) -> OriginTag {
        self.header.origin.map(OriginTag::from).unwrap_or_default()
    }

    pub fn mark(&mut self, mark: Mark) {
        self.marks[mark as usize] += 1;
    }

    /// Counts the elements that a loop over a queue or a table visits. The simulator charges time for them.
    pub fn count_steps(&mut self, steps: usize) {
        self.steps += steps as u64;
    }

    pub fn replicas_of(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.settings.replicas).map(move |replica| NodeId { shard, replica })
    }

    /// The other replicas of this shard.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let me = self.me;
        self.replicas_of(me.shard).filter(move |&node| node != me)
    }

    /// The largest number that a majority of `values`, one for each replica, reaches.
    pub fn majority_of(&self, values: [u64; crate::MAX_REPLICAS]) -> u64 {
        skein_multicast::majority_of(values, self.settings.replicas)
    }
}
