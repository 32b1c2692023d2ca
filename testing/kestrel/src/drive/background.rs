//! What goes on beside the bookings: new fares, and the reads that some kinds of traffic add.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::try_join_all;
use skein_client::Error;

use super::{Database, Driver};
use crate::clock::{Micros, SECOND};
use crate::record::{End, FareChange, NEVER, Violation};
use crate::workload::{Keys, Name, Purpose, Railway, STOCK, TRAINS_PER_SHARD, parse, poisson_gap_us};

const READS_PER_BOOKING: usize = 9;
const COUNTER_READS_PER_S: f64 = 1_000.0;
/// How far back in its train's record a browsing rider looks for seats that were just sold.
const RECENT_ATTEMPTS: usize = 1_000;

pub(super) fn start_fares<C: Database>(driver: &Rc<Driver<C>>) {
    for train in driver.trains.clone().filter(|train| train % TRAINS_PER_SHARD == 0) {
        driver.spawn(driver.clone().change_fares(train));
    }
}

pub(super) fn start_reads(driver: &Rc<Driver>) {
    let railway = &driver.railway;
    let share = railway.share_of(driver.trains.clone());
    if let Some([total, stock]) = railway.hot_tags() {
        let counters = [(railway.keys.total(total), 0, 1), (railway.keys.stock(stock), STOCK, -1)];
        for (stream, (key, start, step)) in (1..).zip(counters) {
            let counter = Rc::new(HotCounter { key, start, step, seen: Cell::new(0) });
            let read = move |driver: Rc<Driver>, due_us, _| driver.read_counter(counter.clone(), due_us);
            driver.spawn(driver.clone().at_random(stream, COUNTER_READS_PER_S * share, read));
        }
    }
    if railway.plan.archive_reads > 0 {
        driver.spawn(driver.clone().at_random(
            0,
            f64::from(railway.plan.archive_reads) * share,
            Driver::read_page,
        ));
    }
}

struct HotCounter {
    key: Name,
    start: i64,
    /// What each booking adds.
    step: i64,
    /// The most bookings that this driver's reads have found in it.
    seen: Cell<i64>,
}

impl<C: Database> Driver<C> {
    /// Once a second, each shard at its own moment. One change is over before the next is sent.
    async fn change_fares(self: Rc<Self>, train: usize) {
        let railway = &self.railway;
        let offset = SECOND / u32::from(railway.shards()) * u32::from(railway.trains[train].shard);
        for (changes, due_us) in (1..).zip((offset..railway.plan.duration_us()).step_by(SECOND as usize)) {
            if self.clock.now() > due_us + SECOND {
                continue;
            }
            self.clock.reach(due_us).await;
            self.change_fare(train, changes).await;
        }
    }

    pub(super) async fn change_fare(&self, train: usize, changes: u64) {
        let railway = &self.railway;
        let change = FareChange {
            fare: railway.fare(train, changes),
            sent_us: self.clock.now(),
            acknowledged_us: NEVER,
        };
        self.with_train(train, |record| record.fares.push(change));
        let saved =
            self.client.set_fare(railway, train, change.fare).await.map_err(|error| self.refusal(error));
        self.with_train(train, |record| {
            record.fares.pop();
            record.fares.extend(saved.map(|()| FareChange { acknowledged_us: self.clock.now(), ..change }));
        });
    }
}

impl Driver {
    /// Starts `read(driver, due_us, a random number)` at the moments of a Poisson stream.
    async fn at_random<F: Future<Output = ()> + 'static>(
        self: Rc<Self>,
        stream: u64,
        per_second: f64,
        read: impl Fn(Rc<Self>, Micros, u64) -> F,
    ) {
        let mut random = self.railway.random(Purpose::Reads, stream << 32 | self.trains.start as u64);
        let mut due_us = poisson_gap_us(&mut random, per_second);
        while due_us < self.railway.plan.duration_us().into() {
            self.pace(due_us as Micros).await;
            self.spawn(read(self.clone(), due_us as Micros, random.u64(..)));
            due_us += poisson_gap_us(&mut random, per_second);
        }
    }

    /// A counter must show at least the bookings acknowledged, and those read, before the read was sent.
    async fn read_counter(self: Rc<Self>, counter: Rc<HotCounter>, due_us: Micros) {
        let least = counter.seen.get().max(self.counters.booked.load(Relaxed) as i64);
        let value = self.client.get(&counter.key).await;
        if let Ok(value) = &value {
            let shown = (parse(value.as_ref()).unwrap_or(0) - counter.start) * counter.step;
            counter.seen.update(|seen| seen.max(shown));
            if shown < least {
                self.report(Violation::StaleRead, || {
                    format!("{} showed {shown} bookings after {least}", counter.key)
                });
            }
        }
        let wait_us = self.wait_for(value, due_us);
        self.record.borrow_mut().counter_waits_us.push(wait_us);
    }

    async fn read_page(self: Rc<Self>, due_us: Micros, random: u64) {
        let page = random % self.railway.plan.archive_pages();
        let value = self.client.get(Keys::page(page)).await;
        if value.as_ref().is_ok_and(|value| value.as_deref() != Some(&Railway::page(page))) {
            self.report(Violation::WrongReply, || format!("{} is not what was loaded", Keys::page(page)));
        }
        let wait_us = self.wait_for(value, due_us);
        self.record.borrow_mut().archive_waits_us.push(wait_us);
    }

    fn wait_for<T>(&self, answer: Result<T, Error>, due_us: Micros) -> Micros {
        answer.map_err(|error| self.refusal(error)).map_or(NEVER, |_| self.clock.now().saturating_sub(due_us))
    }

    /// Nine separate reads, all at once, of the train's most recently sold seats: the keys on which a stale
    /// read would show. While there are too few of those, the fare makes up the number.
    pub(super) async fn browse(&self, train: usize) -> Result<(), Error> {
        let (keys, tag) = (&self.railway.keys, self.railway.trains[train].tag);
        let mut sales: Vec<_> = self.with_train(train, |record| {
            let recent = record.attempts.iter().rev().take(RECENT_ATTEMPTS);
            let sold = recent.filter(|attempt| attempt.end == End::Booked);
            sold.take(READS_PER_BOOKING).map(|attempt| Some(attempt.booking)).collect()
        });
        sales.resize(READS_PER_BOOKING, None);
        let reads = sales.into_iter().map(async |sale| {
            let key = sale.map_or_else(|| keys.fare(tag), |sale| keys.seat(tag, sale.seat));
            let holder = parse::<u32>(self.client.get(&key).await?.as_ref());
            if sale.is_some_and(|sale| holder != Some(sale.id)) {
                self.report(Violation::StaleRead, || format!("{key} read as {holder:?} after it was sold"));
            }
            Ok(())
        });
        try_join_all(reads).await.map(drop)
    }
}
