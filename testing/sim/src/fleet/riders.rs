//! The booking benchmark's standard traffic: a read of the fare and the seat, and then a guarded transaction.
//!
//! As Skein's client does, riders send to the node that they last found leading the train's shard, and look again now and then.

use std::collections::BTreeMap;

use skein_data::{Answer, Condition, Key, Op, Output, ShardId, Transaction};
use skein_protocol::{NodeId, Ticket};

use super::{MS, SECOND};
use crate::check::CheckResult;
use crate::event_queue::EventQueue;
use crate::load::{key_on, once};
use crate::nemesis::transaction;
use crate::rng::Rng;
use crate::world::World;

const TRAINS_PER_SHARD: usize = 100;
const RECORD_BYTES: usize = 200;

/// How often riders ask their node whether it still leads.
const CHECK_US: u64 = 50 * MS;
/// Their pause after a refusal or a broken connection.
const BACKOFF_US: u64 = 5 * MS;

pub(super) struct Riders {
    rng: Rng,
    timers: EventQueue<Timer>,
    rate: u64,
    next_arrival_ns: u64,
    last_arrival_us: u64,
    /// The hash tag of each train, shard by shard, and the trains' cumulative weights.
    tags: Vec<String>,
    weights: Vec<f64>,
    linked: Vec<NodeId>,
    /// The booking and the node of each request that is under way.
    tries: BTreeMap<Ticket, (usize, NodeId)>,
    /// In the order of their arrival.
    pub bookings: Vec<Booking>,
    pub refusals: u64,
    pub has_witnesses: bool,
}

pub(super) struct Booking {
    pub arrived_us: u64,
    pub answered_us: Option<u64>,
    pub began_again: bool,
    /// Those of the train, the wallet and the points.
    pub shards: [ShardId; 3],
    train: usize,
    /// `None` until the fare has been read.
    write: Option<Box<Transaction>>,
}

enum Timer {
    Arrival,
    /// A booking's request reaches its node.
    Request(usize, NodeId),
    CheckLeader(ShardId),
    /// What a former leader has not answered by now is sent again.
    Leave(NodeId),
    ChangeFare(ShardId),
}

impl Riders {
    pub fn new(rate: u64, last_arrival_us: u64, world: &World, mut rng: Rng) -> Self {
        let (slots, now_us) = (&world.settings.slots, world.now_us());
        let (mut timers, mut tags, mut weights, mut total) = (EventQueue::new(), Vec::new(), Vec::new(), 0.0);
        timers.add(now_us, Timer::Arrival);
        let shards = f64::from(slots.shards());
        for shard in 0..slots.shards() {
            timers.add(now_us + rng.up_to(CHECK_US), Timer::CheckLeader(shard));
            timers.add(now_us + rng.up_to(SECOND), Timer::ChangeFare(shard));
            let share = if shard == 0 { 2.5 } else { (shards - 2.5) / (shards - 1.0) };
            for rank in 1..=TRAINS_PER_SHARD {
                total += share / (rank as f64).powf(1.2);
                weights.push(total);
                tags.push(
                    String::from_utf8_lossy(&key_on(shard, &rank.to_string(), slots).name).into_owned(),
                );
            }
        }
        Self {
            rng,
            timers,
            rate,
            next_arrival_ns: now_us * 1_000,
            last_arrival_us,
            tags,
            weights,
            linked: world.nodes().filter(|node| node.replica == 0).collect(),
            tries: BTreeMap::new(),
            bookings: Vec::new(),
            refusals: 0,
            has_witnesses: false,
        }
    }

    /// Runs the cluster and its riders up to `until_us`.
    pub fn run_until(&mut self, until_us: u64, world: &mut World) -> CheckResult {
        loop {
            let next_us = self.timers.next_us().unwrap_or(until_us).min(until_us);
            if world.step(next_us)? {
                (0..world.answered.len()).for_each(|at| self.on_reply(world.answered[at], world));
            } else if let Some((_, timer)) = self.timers.pop_due(next_us) {
                self.on_timer(timer, world);
            } else {
                return Ok(());
            }
        }
    }

    /// The node's connections break.
    pub fn on_crash(&mut self, node: NodeId, world: &mut World) {
        let lost = Vec::from_iter(self.tries.extract_if(.., |_, (_, to)| *to == node));
        lost.into_iter().for_each(|(_, (number, _))| self.send(number, BACKOFF_US, world));
    }

    fn on_timer(&mut self, timer: Timer, world: &mut World) {
        match timer {
            Timer::Arrival if world.now_us() > self.last_arrival_us => {}
            Timer::Arrival => self.arrive(world),
            Timer::Request(number, node) => match self.submit(number, node, world) {
                Some(ticket) => _ = self.tries.insert(ticket, (number, node)),
                None => {
                    self.find_leader(node.shard, world);
                    self.send(number, BACKOFF_US, world);
                }
            },
            Timer::CheckLeader(shard) => {
                self.find_leader(shard, world);
                self.timers.add(world.now_us() + CHECK_US, timer);
            }
            Timer::Leave(node) if self.linked.contains(&node) => {}
            Timer::Leave(node) => self.on_crash(node, world),
            Timer::ChangeFare(shard) => {
                let key = self.key("fare", usize::from(shard) * TRAINS_PER_SHARD, 0);
                let fare = Op::Set((20 + self.rng.up_to(180)).to_string().into());
                world.submit(self.linked[usize::from(shard)], transaction([(key, fare)]));
                self.timers.add(world.now_us() + SECOND, timer);
            }
        }
    }

    /// A question to a witness leaves with its read. Here it leaves when that arrives, and takes only what its way is longer than a usual one.
    fn submit(&mut self, number: usize, node: NodeId, world: &mut World) -> Option<Ticket> {
        if !self.has_witnesses || self.bookings[number].write.is_some() {
            return world.submit(node, self.request(number));
        }
        let ticket = world.submit_witnessed(node, self.request(number), 0)?;
        let witness = NodeId { replica: (node.replica + 1 + (number % 2) as u8) % 3, ..node };
        let now_us = world.now_us();
        let stalled_us =
            world.noise.as_mut().map_or(0, |noise| noise.machine(witness).runs_at_us(now_us) - now_us);
        let [there_us, usual_us] = [witness, node].map(|to| transit_us(to, world) + transit_us(to, world));
        world.ask_witness(witness, stalled_us + there_us.saturating_sub(usual_us));
        Some(ticket)
    }

    fn find_leader(&mut self, shard: ShardId, world: &World) {
        let Some(leader) = world.leader(shard) else { return };
        let former = std::mem::replace(&mut self.linked[usize::from(shard)], leader);
        if former != leader {
            self.timers.add(world.now_us() + CHECK_US, Timer::Leave(former));
        }
    }

    fn arrive(&mut self, world: &mut World) {
        self.next_arrival_ns += self.rng.exponential(1_000 * SECOND / self.rate);
        self.timers.add(self.next_arrival_ns / 1_000, Timer::Arrival);
        let point = self.rng.fraction() * self.weights[self.weights.len() - 1];
        let train = self.weights.partition_point(|&weight| weight < point);
        let count = self.linked.len();
        let (first, second) = (1 + self.rng.index(count - 1), 1 + self.rng.index(count - 2));
        let distances = match self.rng.index(10) {
            0..7 => [0; 3],
            7..9 => [0, first, first],
            _ => [0, first, second + usize::from(second >= first)],
        };
        let shards = distances.map(|distance| ((train / TRAINS_PER_SHARD + distance) % count) as ShardId);
        self.bookings.push(Booking {
            arrived_us: world.now_us(),
            answered_us: None,
            began_again: false,
            shards,
            train,
            write: None,
        });
        self.send(self.bookings.len() - 1, 0, world);
    }

    fn send(&mut self, number: usize, after_us: u64, world: &mut World) {
        let node = self.linked[usize::from(self.bookings[number].shards[0])];
        self.timers.add(world.now_us() + after_us + transit_us(node, world), Timer::Request(number, node));
    }

    fn on_reply(&mut self, ticket: Ticket, world: &mut World) {
        let Some((number, node)) = self.tries.remove(&ticket) else { return };
        let mut after_us = transit_us(node, world);
        match (world.reply(ticket), self.bookings[number].write.take()) {
            (Some(Ok(Answer::Committed(read))), None) => {
                self.bookings[number].write = Some(Box::new(self.book(number, &read[0].1, ticket)))
            }
            (Some(Ok(Answer::Committed(_))), Some(_)) => {
                return self.bookings[number].answered_us = Some(world.now_us() + after_us);
            }
            // The fare has changed, so it begins again.
            (Some(Ok(_)), _) => self.bookings[number].began_again = true,
            (_, write) => {
                (self.bookings[number].write, self.refusals) = (write, self.refusals + 1);
                after_us += BACKOFF_US;
            }
        }
        self.send(number, after_us, world);
    }

    fn key(&self, kind: &str, train: usize, number: usize) -> Key {
        Key::data(format!("{kind}:{}:{number}:", self.tags[train]))
    }

    fn request(&self, number: usize) -> Transaction {
        let Booking { train, write, .. } = &self.bookings[number];
        let read =
            || [self.key("fare", *train, 0), self.key("seat", *train, number)].map(|key| (key, Op::Get));
        write.as_deref().cloned().unwrap_or_else(|| transaction(read()))
    }

    /// Each rider has a seat and accounts of their own. `read` is the request that found the fare.
    fn book(&self, number: usize, fare: &Output, read: Ticket) -> Transaction {
        let Booking { train, shards, .. } = self.bookings[number];
        let account = |kind, shard| {
            self.key(kind, usize::from(shard) * TRAINS_PER_SHARD + number % TRAINS_PER_SHARD, number)
        };
        let (seat, wallet) = (self.key("seat", train, number), account("wallet", shards[1]));
        let fare =
            if let Output::String(fare) = fare { Condition::Equals(fare.clone()) } else { Condition::Absent };
        let steps = vec![
            (self.key("fare", train, 0), Op::Require(fare)),
            (seat.clone(), Op::Require(Condition::Absent)),
            (wallet.clone(), Op::Require(Condition::AtLeast(0))),
            (seat, Op::Set(number.to_string().into())),
            (self.key("sold", train, 0), Op::Add(1)),
            (wallet, Op::Add(-50)),
            (account("points", shards[2]), Op::Add(5)),
            (self.key("booking", train, number), Op::Set("r".repeat(RECORD_BYTES).into())),
        ];
        once(read as usize, steps)
    }
}

fn transit_us(node: NodeId, world: &mut World) -> u64 {
    let now_us = world.now_us();
    world.noise.as_mut().map_or(0, |noise| noise.client_transit_us(node, now_us))
}
