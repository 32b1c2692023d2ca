//! What every phase of the protocol may see and do: read the time and the settings, and ask for effects.

use std::collections::VecDeque;

use skein_data::ShardId;

use crate::measurements::Measurements;
use crate::outbox::Outbox;
use crate::shard_clock::ShardClock;
use crate::time::ProcessStalls;
use crate::{Effect, Event, GroupHeader, Mark, Message, NodeId, Now, OriginTag, Settings, Timing};

/// Nothing large is taken to be lost or late before a link this slow would have carried it.
pub(crate) const SLOW_LINK_BYTES_PER_US: u64 = 32;

/// Blocks are cut well below this, unless a single request is that large.
const LARGE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub me: NodeId,
    pub settings: Settings,
    /// The timers in force, which follow the measurements. Every rule reads them here, and not from the settings.
    pub timing: Timing,
    pub measurements: Measurements,
    /// The time awake; see [`Stopwatch`](crate::time::Stopwatch).
    pub now_us: u64,
    /// The host's monotonic clock, which also counts the time that the process was paused.
    pub monotonic_us: u64,
    pub wall_us: u64,
    pub shard_clock: ShardClock,
    pub stalls: ProcessStalls,
    /// A copy of the epochs and the origin in the hard state, for the messages that go out.
    pub header: GroupHeader,
    /// The node is about to stop, and should not lead.
    pub leaving: bool,
    /// Its store is well behind its log, and its shard would stand still while that caught up for it to lead.
    pub store_lags: bool,
    /// Until then it should not be offered the lead, because other shards could not reach it when it led.
    pub cooldown_until_us: u64,
    /// Until then its leader may be silent because it is moving a large request, and is not missed.
    pub bulk_until_us: u64,
    pub effects: VecDeque<Effect>,
    /// Messages to itself, such as a part for a destination that the delegate happens to lead.
    pub loopback: VecDeque<Message>,
    pub outbox: Outbox,
    pub marks: [u64; Mark::ALL.len()],
    /// See [`Replica::steps`](crate::Replica::steps).
    pub steps: u64,
}

impl Context {
    pub fn new(me: NodeId, settings: Settings, now: Now) -> Self {
        let (header, leaving, effects, loopback) = Default::default();
        let measurements = Measurements::new();
        Self {
            me,
            timing: measurements.timing(&settings.timing),
            measurements,
            settings,
            now_us: 0,
            monotonic_us: now.monotonic_us,
            wall_us: now.wall_us,
            shard_clock: ShardClock::default(),
            stalls: ProcessStalls::default(),
            header,
            leaving,
            store_lags: false,
            cooldown_until_us: 0,
            bulk_until_us: 0,
            effects,
            loopback,
            outbox: Outbox::default(),
            marks: [0; _],
            steps: 0,
        }
    }

    pub fn is_in_cooldown(&self) -> bool {
        self.now_us < self.cooldown_until_us
    }

    /// Notes a request or a block that its leader has to move. One of megabytes takes a long turn, and fresh memory.
    pub fn note_bulk(&mut self, bytes: usize) {
        if bytes >= LARGE_BYTES {
            self.bulk_until_us = self.bulk_until_us.max(self.now_us + bytes as u64 / SLOW_LINK_BYTES_PER_US);
        }
    }

    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        let mut message = message.into();
        if let Message::Group(header, _) = &mut message {
            *header = GroupHeader { time: self.shard_clock.read(self.monotonic_us), ..self.header.clone() };
        }
        if to == self.me {
            self.loopback.push_back(message);
        } else {
            self.send_waiting(to);
            let ping = self.measurements.ping(&message, self.now_us, &self.settings.timing);
            self.effects.push_back(Effect::Send(to, message));
            self.effects.extend(ping.map(|ping| Effect::Send(to, ping)));
        }
    }

    /// The least round trip to other nodes that it has measured lately.
    pub fn round_trip_us(&self) -> u64 {
        self.measurements.round_trip_us(&self.settings.timing)
    }

    /// Takes in the answer to the ping that was sent at `sent_us`.
    pub fn measure_round_trip(&mut self, sent_us: u64) {
        self.measurements.on_pong(sent_us, self.now_us, &self.settings.timing);
        self.timing = self.measurements.timing(&self.settings.timing);
    }

    pub fn measure_sync(&mut self, took_us: u64) {
        self.measurements.on_saved(took_us, &self.settings.timing);
        self.timing = self.measurements.timing(&self.settings.timing);
    }

    /// Sends `message` with the next one for `to`, or else when it has lingered for long enough.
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
            self.effects.extend(self.outbox.take(to).into_iter().map(|message| Effect::Send(to, message)));
        }
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push_back(effect);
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

    pub fn replicas_of(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.settings.replicas).map(move |replica| NodeId { shard, replica })
    }

    /// The other replicas of this shard.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let me = self.me;
        self.replicas_of(me.shard).filter(move |&node| node != me)
    }

    /// The largest number that a majority of `values`, one for each replica, reaches.
    pub fn majority_of(&self, mut values: [u64; crate::MAX_REPLICAS]) -> u64 {
        let values = &mut values[..self.settings.replicas.into()];
        values.sort_unstable();
        values[values.len() - self.settings.majority()]
    }
}
