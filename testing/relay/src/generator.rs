//! A generator: it starts bookings when they are due, reads, commits, and records the waits. It does no I/O itself.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::time::Duration;

use foldhash::HashMap;

use crate::message::{Booking, ToGenerator, ToServer};
use crate::plan::{BUSIEST_SHARD, OPENING, Plan, REPLICAS, Read, Variant, fellows};
use crate::record::Record;
use crate::server::Context;
use crate::traffic::{Arrival, Arrivals};

/// A generator that is behind still reads its answers after starting this many bookings.
const MOST_STARTS_IN_A_TURN: usize = 1024;
/// A follower gets no further question while it owes this many answers.
const MOST_OPEN_QUESTIONS: u8 = 2;

struct Attempt {
    arrival: Arrival,
    /// How many of the value and the testimony must still come before the commit.
    awaited: u8,
}

/// The witnessed reads of one shard. A follower's testimony confirms every read that began before its question.
#[derive(Clone, Default)]
struct Witnesses {
    asked: u64,
    /// Attempts, each with the first question that can confirm it.
    unconfirmed: VecDeque<(u64, u64)>,
    open_questions: [u8; REPLICAS],
}

pub struct Generator<'a> {
    plan: &'a Plan,
    me: usize,
    arrivals: Peekable<Arrivals<'a>>,
    attempts: HashMap<u64, Attempt>,
    last_id: u64,
    witnesses: Vec<Witnesses>,
    rng: fastrand::Rng,
}

impl<'a> Generator<'a> {
    pub fn new(plan: &'a Plan, me: usize) -> Self {
        Self {
            plan,
            me,
            arrivals: Arrivals::new(plan, me - plan.layout.servers()).peekable(),
            attempts: HashMap::default(),
            last_id: 0,
            witnesses: vec![Witnesses::default(); plan.layout.shards],
            rng: fastrand::Rng::with_seed(plan.seed ^ me as u64),
        }
    }

    pub fn is_finished(&mut self) -> bool {
        self.attempts.is_empty() && self.arrivals.peek().is_none()
    }

    /// Records every booking that has no answer yet as endless, and returns how many there are.
    pub fn give_up(&mut self, record: &mut Record) -> usize {
        let left = self.attempts.drain().map(|(_, attempt)| attempt.arrival).chain(&mut self.arrivals);
        left.map(|arrival| note_wait(&arrival, Duration::MAX, record)).count()
    }

    pub fn handle(&mut self, from: usize, message: ToGenerator, now: Duration, cx: &mut Context) {
        match message {
            ToGenerator::Value { id } => self.commit_if_read(id, cx),
            ToGenerator::Testimony { number } => {
                let shard = from / REPLICAS;
                self.witnesses[shard].open_questions[from % REPLICAS] -= 1;
                while let Some((id, _)) =
                    self.witnesses[shard].unconfirmed.pop_front_if(|&mut (_, question)| question <= number)
                {
                    self.commit_if_read(id, cx);
                }
            }
            ToGenerator::Booked { id } => {
                let Some(Attempt { arrival, .. }) = self.attempts.remove(&id) else { return };
                if self.rng.f64() < self.plan.variants[arrival.variant].restarts {
                    self.begin(arrival, cx);
                } else {
                    cx.record.variants[arrival.variant].answered += 1;
                    note_wait(&arrival, now.saturating_sub(arrival.due), &mut cx.record);
                }
            }
        }
    }

    /// Starts the bookings that are due. Returns when to call again, if any are left.
    pub fn end_turn(&mut self, variant: &Variant, now: Duration, cx: &mut Context) -> Option<Duration> {
        for _ in 0..MOST_STARTS_IN_A_TURN {
            let Some(arrival) = self.arrivals.next_if(|arrival| arrival.due <= now) else { break };
            if arrival.is_measured {
                cx.record.variants[arrival.variant].lateness.add(now - arrival.due);
            }
            self.begin(arrival, cx);
        }
        self.ask_witnesses(variant, cx);
        // Like `skein bench`, it wakes for arrivals on whole milliseconds.
        self.arrivals.peek().map(|arrival| Duration::from_millis(arrival.due.as_millis() as u64 + 1))
    }

    fn begin(&mut self, arrival: Arrival, cx: &mut Context) {
        self.last_id += 1;
        let (id, home, variant) = (self.last_id, arrival.shards[0], &self.plan.variants[arrival.variant]);
        cx.record.variants[arrival.variant].attempts[arrival.width - 1] += 1;
        let is_witnessed = variant.read == Read::Witnessed;
        self.attempts.insert(id, Attempt { arrival, awaited: 1 + u8::from(is_witnessed) });
        if variant.read == Read::None {
            return self.commit_if_read(id, cx);
        }
        cx.out.server(cx.leaders.of(home, variant.leaders), ToServer::Read { id });
        if is_witnessed {
            let witnesses = &mut self.witnesses[home];
            witnesses.unconfirmed.push_back((id, witnesses.asked + 1));
        }
    }

    fn ask_witnesses(&mut self, variant: &Variant, cx: &mut Context) {
        for (shard, witnesses) in self.witnesses.iter_mut().enumerate() {
            if witnesses.unconfirmed.back().is_none_or(|&(_, question)| question <= witnesses.asked) {
                continue;
            }
            let mut followers = fellows(cx.leaders.of(shard, variant.leaders));
            followers.rotate_left(witnesses.asked as usize % 2);
            let has_room = |node: &usize| witnesses.open_questions[node % REPLICAS] < MOST_OPEN_QUESTIONS;
            if let Some(follower) = followers.into_iter().find(has_room) {
                witnesses.asked += 1;
                witnesses.open_questions[follower % REPLICAS] += 1;
                cx.out.server(follower, ToServer::Question { number: witnesses.asked });
            }
        }
    }

    fn commit_if_read(&mut self, id: u64, cx: &mut Context) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        attempt.awaited -= 1;
        if attempt.awaited == 0 {
            let Arrival { variant, width, shards, .. } = attempt.arrival;
            let servers = shards.map(|shard| cx.leaders.of(shard, self.plan.variants[variant].leaders));
            let booking = Booking { generator: self.me, id, variant, width, servers };
            cx.out.server(booking.delegate(), ToServer::Commit(booking));
        }
    }
}

fn note_wait(arrival: &Arrival, wait: Duration, record: &mut Record) {
    let figures = &mut record.variants[arrival.variant];
    if arrival.width > 1 && arrival.due < OPENING {
        figures.opening.add(wait);
    }
    if !arrival.is_measured {
        return;
    }
    figures.all.add(wait);
    if arrival.width > 1 {
        figures.cross_shard.add(wait);
        if arrival.shards[0] == BUSIEST_SHARD {
            figures.at_busiest.add(wait);
        }
    }
}
