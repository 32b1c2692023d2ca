//! A server: it answers reads, replicates entries in rounds, and talks to other shards. It does no I/O itself.

use std::collections::VecDeque;
use std::mem::take;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rustix::time::{ClockId, clock_gettime};

use crate::exchange::Exchange;
use crate::leadership::{Leaders, SaveTimes};
use crate::log::Save;
use crate::message::{Booking, Outbox, Step, ToGenerator, ToServer};
use crate::plan::{Plan, REPLICAS, Variant, fellows, micros};
use crate::record::Record;

/// The bytes of a booking's entry in the train's shard, and in each other.
const DELEGATE_ENTRY: usize = 400;
const PART_ENTRY: usize = 112;

/// What a node's role reads and changes, apart from its own state.
pub struct Context {
    pub leaders: Leaders,
    pub out: Outbox,
    pub record: Record,
    pub saves: Vec<Save>,
}

impl Context {
    pub fn new(plan: &Plan) -> Self {
        let (leaders, record) = (Leaders::new(plan.layout.shards), Record::new(plan.variants.len()));
        Self { leaders, out: Outbox::default(), record, saves: Vec::new() }
    }
}

/// The entries that go to the followers together.
#[derive(Default)]
struct Round {
    bookings: Vec<Booking>,
    bytes: usize,
    follower_work: Duration,
}

pub struct Server<'a> {
    plan: &'a Plan,
    me: usize,
    exchanges: HashMap<(usize, u64), Exchange>,
    filling: Round,
    /// The rounds after `committed`, oldest first.
    in_flight: VecDeque<Vec<Booking>>,
    committed: u64,
    /// The last of this server's rounds that each replica has saved.
    acked: [u64; REPLICAS],
    next_round: Instant,
    save_times: SaveTimes,
}

impl<'a> Server<'a> {
    pub fn new(plan: &'a Plan, me: usize, now: Instant) -> Self {
        Self {
            plan,
            me,
            exchanges: HashMap::default(),
            filling: Round::default(),
            in_flight: VecDeque::new(),
            committed: 0,
            acked: [0; REPLICAS],
            next_round: now,
            save_times: SaveTimes::new(me),
        }
    }

    pub fn unfinished(&self) -> usize {
        self.exchanges.len()
    }

    pub fn handle(&mut self, from: usize, message: ToServer, now: Instant, cx: &mut Context) {
        match message {
            ToServer::Read { id } => cx.out.generator(from, ToGenerator::Value { id }),
            ToServer::Question { number } => cx.out.generator(from, ToGenerator::Testimony { number }),
            ToServer::Commit(mut booking) => {
                // The delegate, not the client, knows the other shards' leaders.
                let leading = self.plan.variants[booking.variant].leaders;
                for server in &mut booking.servers[1..booking.width] {
                    *server = cx.leaders.of(*server / REPLICAS, leading);
                }
                self.log(booking, DELEGATE_ENTRY, cx);
            }
            ToServer::Between(step, booking) => {
                cx.record.variants[booking.variant].between_shards[booking.width - 1] += 1;
                if step == Step::Part {
                    self.log(booking, PART_ENTRY, cx);
                }
                self.update(booking, cx, |exchange| exchange.hear(from, step));
            }
            ToServer::Append { round, bytes, work } => {
                compute(work);
                cx.saves.push(Save { leader: from, round, bytes, asked: now });
            }
            ToServer::Ack { round, save_time } => {
                self.save_times.note_fellow(from, save_time, now);
                self.count_ack(from, round, cx);
            }
        }
    }

    /// One sync has made these durable.
    pub fn saved(&mut self, saves: &[Save], now: Instant, cx: &mut Context) {
        self.save_times.note_own(now - saves[0].asked);
        for &Save { leader, round, .. } in saves {
            if leader == self.me {
                self.count_ack(leader, round, cx);
            } else {
                cx.out.server(leader, ToServer::Ack { round, save_time: self.save_times.own });
            }
        }
    }

    /// Starts a round if one is due. Returns when to call again, if entries are left waiting.
    pub fn end_turn(&mut self, variant: &Variant, now: Instant, cx: &mut Context) -> Option<Instant> {
        cx.record.handovers += u64::from(self.save_times.hand_over_if_slow(&mut cx.leaders, now));
        if self.filling.bookings.is_empty() {
            return None;
        }
        if now < self.next_round {
            return Some(self.next_round);
        }
        let Round { bookings, bytes, follower_work } = take(&mut self.filling);
        self.in_flight.push_back(bookings);
        let round = self.committed + self.in_flight.len() as u64;
        for follower in fellows(self.me) {
            cx.out.server(follower, ToServer::Append { round, bytes, work: follower_work });
        }
        cx.saves.push(Save { leader: self.me, round, bytes, asked: now });
        self.next_round = now + micros(variant.round_gap_us);
        None
    }

    fn log(&mut self, booking: Booking, bytes: usize, cx: &mut Context) {
        let variant = &self.plan.variants[booking.variant];
        compute(micros(variant.leader_work_us));
        self.filling.bookings.push(booking);
        self.filling.bytes += bytes;
        self.filling.follower_work += micros(variant.follower_work_us);
        self.exchange(booking).logged(&mut cx.out);
    }

    fn count_ack(&mut self, replica: usize, round: u64, cx: &mut Context) {
        self.acked[replica % REPLICAS] = round;
        let mut acked = self.acked;
        acked.sort_unstable();
        while self.committed < acked[REPLICAS / 2] {
            self.committed += 1;
            for booking in self.in_flight.pop_front().expect("only a sent round is acked") {
                self.update(booking, cx, Exchange::saved);
            }
        }
    }

    /// Another shard's proposal may overtake the part, so any step opens the exchange.
    fn exchange(&mut self, booking: Booking) -> &mut Exchange {
        let new = || Exchange::new(booking, self.plan.variants[booking.variant].topology, self.me);
        self.exchanges.entry((booking.generator, booking.id)).or_insert_with(new)
    }

    fn update(&mut self, booking: Booking, cx: &mut Context, change: impl FnOnce(&mut Exchange)) {
        let exchange = self.exchange(booking);
        change(exchange);
        if exchange.advance(&mut cx.out) {
            self.exchanges.remove(&(booking.generator, booking.id));
        }
    }
}

/// Spins by the thread's own clock, so that time spent off the core does not pass for work.
fn compute(work: Duration) {
    if work.is_zero() {
        return;
    }
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let end = used() + work;
    while used() < end {}
}
