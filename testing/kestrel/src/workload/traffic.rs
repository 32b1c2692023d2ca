//! Who arrives when, wanting what.
//!
//! Each train has a Poisson stream of its own, at its share of the rate and with its own random numbers.
//! Merged, the streams are one Poisson stream whose trains are drawn by those shares; and the traffic of a
//! seed is the same however its trains are divided among threads and machines.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use fastrand::Rng;
use skein_data::ShardId;

use super::Traffic;
use super::keys::SEATS_PER_DEPARTURE;
use super::railway::{Booking, Purpose, Railway};
use crate::clock::{Micros, SECOND};

const RACERS_PERCENT: u32 = 3;

/// The bookings of some trains, in the order in which they are due.
pub(crate) struct Arrivals<'a> {
    railway: &'a Railway,
    queues: Vec<TicketQueue>,
    next: BinaryHeap<Reverse<(Micros, usize)>>,
}

impl<'a> Arrivals<'a> {
    pub fn new(railway: &'a Railway, trains: Range<usize>) -> Self {
        let mut queues: Vec<_> = trains.map(|train| TicketQueue::new(railway, train)).collect();
        let next =
            queues.iter_mut().zip(0..).map(|(queue, at)| Reverse((queue.advance(railway), at))).collect();
        Self { railway, queues, next }
    }
}

impl Iterator for Arrivals<'_> {
    type Item = (usize, Booking);

    fn next(&mut self) -> Option<Self::Item> {
        let mut earliest = self.next.peek_mut()?;
        let Reverse((due_us, at)) = *earliest;
        if due_us >= self.railway.plan.duration_us() {
            return None;
        }
        let queue = &mut self.queues[at];
        let booking = queue.draw(self.railway, due_us);
        *earliest = Reverse((queue.advance(self.railway), at));
        Some((queue.train, booking))
    }
}

/// The riders of one train.
struct TicketQueue {
    train: usize,
    random: Rng,
    /// The time of the last arrival, had there been no surge.
    steady_us: f64,
    next_id: u32,
    seats_handed_out: u32,
    last_seat: Option<u32>,
    /// The open departure's seats that nobody has been offered yet.
    unoffered: Vec<u16>,
}

impl TicketQueue {
    fn new(railway: &Railway, train: usize) -> Self {
        let random = railway.random(Purpose::Arrivals, train as u64);
        Self {
            train,
            random,
            steady_us: 0.0,
            next_id: 0,
            seats_handed_out: 0,
            last_seat: None,
            unoffered: vec![],
        }
    }

    /// When the next rider comes. A surge plays the steady stream at double speed.
    fn advance(&mut self, railway: &Railway) -> Micros {
        let per_second = f64::from(railway.plan.rate) * railway.trains[self.train].share;
        self.steady_us += poisson_gap_us(&mut self.random, per_second);
        let gained_us = railway.plan.surge().map_or(0.0, |surge| {
            ((self.steady_us - f64::from(surge.start)) / 2.0).clamp(0.0, surge.len() as f64)
        });
        (self.steady_us - gained_us) as Micros
    }

    fn draw(&mut self, railway: &Railway, due_us: Micros) -> Booking {
        let seat = match self.last_seat {
            Some(seat) if self.random.u32(..100) < RACERS_PERCENT => seat,
            _ => self.next_seat(),
        };
        self.last_seat = Some(seat);
        let [wallet, points] = self.account_shards(railway).map(|shard| {
            let riders = &railway.riders[usize::from(shard)];
            riders[self.random.usize(..riders.len())]
        });
        self.next_id += 1;
        Booking { id: self.next_id - 1, seat, wallet, points, due_us }
    }

    fn next_seat(&mut self) -> u32 {
        if self.unoffered.is_empty() {
            self.unoffered.extend(0..SEATS_PER_DEPARTURE as u16);
        }
        let number = self.unoffered.swap_remove(self.random.usize(..self.unoffered.len()));
        let departure = self.seats_handed_out / SEATS_PER_DEPARTURE;
        self.seats_handed_out += 1;
        departure * SEATS_PER_DEPARTURE + u32::from(number)
    }

    /// Where the wallet and the points lie. A cluster with too few shards comes as close as it can.
    fn account_shards(&mut self, railway: &Railway) -> [ShardId; 2] {
        let (home, shards) = (railway.trains[self.train].shard, railway.shards());
        let lowest = if railway.plan.traffic == Traffic::CrossShard { 70 } else { 0 };
        let percentile = self.random.u32(lowest..100);
        if percentile < 70 || shards == 1 {
            return [home; 2];
        }
        let first = self.random.u16(1..shards);
        let second = if percentile < 90 || shards == 2 {
            first
        } else {
            let second = self.random.u16(1..shards - 1);
            second + u16::from(second >= first)
        };
        [first, second].map(|distance| (home + distance) % shards)
    }
}

/// The time from one arrival of a Poisson stream to the next.
pub(crate) fn poisson_gap_us(random: &mut Rng, per_second: f64) -> f64 {
    -(1.0 - random.f64()).ln() * f64::from(SECOND) / per_second
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashSet};
    use std::time::Duration;

    use super::*;
    use crate::Plan;

    fn railway(shards: u16, traffic: Traffic) -> Railway {
        Railway::new(Plan { traffic, seed: 5, ..Plan::new(10_000, Duration::from_secs(30)) }, shards, 0)
            .unwrap()
    }

    fn bookings(railway: &Railway, drivers: usize) -> Vec<(usize, Booking)> {
        (0..drivers).flat_map(|driver| Arrivals::new(railway, railway.part_of_all(driver, drivers))).collect()
    }

    fn assert_percent(count: usize, of: usize, expected: f64) {
        let found = 100.0 * count as f64 / of as f64;
        assert!((found - expected).abs() <= expected * 0.05, "{found}% is not about {expected}%");
    }

    fn spanning(railway: &Railway, all: &[(usize, Booking)], shards: usize) -> usize {
        let span = |(train, booking): &&(usize, Booking)| {
            railway.shards_touched(*train, booking).collect::<BTreeSet<_>>().len() == shards
        };
        all.iter().filter(span).count()
    }

    #[test]
    fn the_standard_traffic_has_the_stated_shape() {
        for (shards, busiest_train_percent) in [(8, 8.7), (60, 1.16)] {
            let railway = railway(shards, Traffic::Standard);
            let all = bookings(&railway, 1);
            assert_percent(all.len(), 300_000, 100.0);
            assert!(all.is_sorted_by_key(|(_, booking)| booking.due_us));
            let busiest = railway.trains_of(5);
            let on = |trains: Range<usize>| all.iter().filter(|(t, _)| trains.contains(t)).count();
            assert_percent(on(busiest.clone()), all.len(), 250.0 / f64::from(shards));
            assert_percent(on(busiest.start..busiest.start + 1), all.len(), busiest_train_percent);
            for (span, percent) in [(1, 70.0), (2, 20.0), (3, 10.0)] {
                assert_percent(spanning(&railway, &all, span), all.len(), percent);
            }
            let seats: HashSet<_> = all.iter().map(|(train, booking)| (train, booking.seat)).collect();
            assert_percent(all.len() - seats.len(), all.len(), 3.0);
        }
    }

    #[test]
    fn the_traffic_follows_slots_that_have_moved() {
        let owner = |slot: u16| slot % 8;
        let layout =
            crate::workload::Layout { shards: 8, owners: (0..skein_data::SLOTS).map(owner).collect() };
        let railway = Railway::lay_out(Plan::new(10_000, Duration::from_secs(10)), layout, 0).unwrap();
        let shard = |tag: u32| owner(skein_data::slot_of(tag.to_string().as_bytes()));
        let all = bookings(&railway, 1);
        let is_local = |(train, booking): &&(usize, Booking)| {
            [booking.wallet, booking.points].map(shard) == [shard(railway.trains[*train].tag); 2]
        };
        assert_percent(all.iter().filter(is_local).count(), all.len(), 70.0);
    }

    #[test]
    fn the_traffic_is_the_same_however_it_is_divided() {
        let railway = railway(8, Traffic::Standard);
        let [mut whole, mut divided] = [1, 7].map(|drivers| bookings(&railway, drivers));
        for all in [&mut whole, &mut divided] {
            all.sort_by_key(|(train, booking)| (*train, booking.id));
        }
        assert!(whole == divided);
    }

    #[test]
    fn a_surge_doubles_the_rate_and_then_ends() {
        let all = bookings(&railway(2, Traffic::Surge), 1);
        for (third, percent) in [(0, 100.0), (1, 200.0), (2, 100.0)] {
            let count = all.iter().filter(|(_, booking)| booking.due_us / (10 * SECOND) == third).count();
            assert_percent(count, 100_000, percent);
        }
    }

    #[test]
    fn cross_shard_traffic_stays_home_only_if_there_is_nowhere_else() {
        for shards in 1..5 {
            let railway = railway(shards, Traffic::CrossShard);
            let all = bookings(&railway, 1);
            assert_eq!(spanning(&railway, &all, 1), if shards == 1 { all.len() } else { 0 });
        }
    }
}
