//! From the record to the numbers, and the verdict on whether the rate held.

mod event;
mod observed;
mod series;
#[cfg(test)]
mod tests;
mod waits;

use std::ops::Range;

use serde::Serialize;

use crate::clock::Micros;
use crate::record::{Attempt, End, Findings, Record};
use crate::workload::{BOUND, Railway};
use crate::{Fault, Style, Traffic};
pub use event::EventReport;
pub(crate) use event::{Demand, Event};
pub(crate) use observed::Observed;
pub use observed::Setup;
pub use series::Bucket;
pub(crate) use waits::ms;
pub use waits::{Waits, wait};

/// Everything that a run found. It serializes to what `skein bench --json` writes.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether the audit is clean and every bound was kept.
    pub held: bool,
    /// Each reason why the rate did not hold.
    pub shortfalls: Vec<String>,
    /// `clean`, or the violations.
    pub audit: String,
    /// Bookings acknowledged during the run, by its length.
    pub committed_per_s: f64,
    /// The same as in `waits`.
    pub p99_ms: f64,
    /// The same as in `cross_shard_waits`.
    pub cross_shard_p99_ms: f64,
    /// The processor time of all nodes, by the bookings committed.
    pub server_cpu_us_per_booking: f64,
    /// By the cores of the nodes' machines, busy or not.
    pub committed_per_s_per_core: f64,
    /// The processor time of the threads that offered the traffic, by the bookings offered.
    pub generator_cpu_us_per_booking: f64,
    /// How many threads that took.
    pub generator_threads: usize,
    /// Elections that nodes stood in during the run.
    pub elections: u64,
    /// How many of those came of a leader passing on the lead with nothing wrong.
    pub handovers: u64,
    /// Bookings offered each second.
    pub rate: u32,
    /// For how long.
    pub duration_s: f64,
    /// From which seed.
    pub seed: u64,
    /// What the riders did.
    pub traffic: Traffic,
    /// How they talked to the cluster.
    pub client: Style,
    /// What was made to go wrong.
    pub fault: Option<Fault>,
    /// On what.
    pub setup: Setup,
    /// Bookings offered. Each was booked, declined, or left unanswered.
    pub offered: u64,
    /// Bookings committed.
    pub booked: u64,
    /// Bookings declined over the seat or the wallet.
    pub declined: u64,
    /// Bookings refused, or with no answer at all.
    pub unanswered: u64,
    /// How often a booking started again under a new token.
    pub restarts: u64,
    /// The waits of all offered bookings.
    pub waits: Waits,
    /// The waits of those with keys on several shards.
    pub cross_shard_waits: Waits,
    /// How late the generator started bookings. This is part of their waits.
    pub lateness: Waits,
    /// The waits of reads of the hot counters.
    pub counter_read_waits: Waits,
    /// The waits of reads of the archive.
    pub archive_read_waits: Waits,
    /// Each fault and surge, and how the bookings fared under it.
    pub events: Vec<EventReport>,
    /// The audit in detail.
    pub findings: Findings,
    /// The shard by which `series` tells bystanders from the affected.
    pub series_shard: u16,
    /// The run in steps of 100 ms.
    pub series: Vec<Bucket>,
}

/// Bookings, with the railway that gives them meaning.
#[derive(Clone, Copy)]
struct Bookings<'a> {
    railway: &'a Railway,
    /// Each one's train and last attempt, in the order of their ends, so that an event need look only at its own.
    by_end: &'a [(u32, Attempt)],
}

/// One booking, by its last attempt.
#[derive(Clone, Copy)]
struct Row<'a> {
    railway: &'a Railway,
    train: usize,
    last: &'a Attempt,
}

impl<'a> Bookings<'a> {
    fn rows(self) -> impl Iterator<Item = Row<'a>> {
        self.by_end.iter().map(move |(train, last)| Row {
            railway: self.railway,
            train: *train as usize,
            last,
        })
    }

    /// Those that ended at `from_us` or later.
    fn since(self, from_us: Micros) -> Self {
        Self {
            by_end: &self.by_end[self.by_end.partition_point(|(_, last)| last.ended_us < from_us)..],
            ..self
        }
    }

    /// Those that ended within `during`.
    fn ended(self, during: Range<Micros>) -> Self {
        let Self { by_end, railway } = self.since(during.start);
        Self { by_end: &by_end[..by_end.partition_point(|(_, last)| last.ended_us < during.end)], railway }
    }

    fn count(self, wanted: impl Fn(&Row) -> bool) -> u64 {
        self.rows().filter(wanted).count() as u64
    }

    fn waits(self, wanted: impl Fn(&Row) -> bool) -> Waits {
        Waits::of(self.rows().filter(wanted).map(|row| row.last.wait_us()))
    }
}

impl Row<'_> {
    fn booked(&self) -> bool {
        self.last.end == End::Booked
    }

    fn touches(&self, shard: u16) -> bool {
        self.railway.shards_touched(self.train, &self.last.booking).any(|touched| touched == shard)
    }

    fn crosses_shards(&self) -> bool {
        let home = self.railway.trains[self.train].shard;
        self.railway.shards_touched(self.train, &self.last.booking).any(|touched| touched != home)
    }
}

impl Report {
    pub(crate) fn new(railway: &Railway, record: &Record, observed: Observed, findings: Findings) -> Self {
        let mut by_end: Vec<_> = record.last_attempts().map(|(train, last)| (train as u32, *last)).collect();
        by_end.sort_unstable_by_key(|(_, last)| last.ended_us);
        let (plan, bookings) = (&railway.plan, Bookings { railway, by_end: &by_end });
        {
            use skein_data::xp::*;
            let (v, t0) = (variants(), START_MS.load(std::sync::atomic::Ordering::Relaxed));
            let mut slices: std::collections::BTreeMap<u64, Vec<(u32, u32, u32, u32, bool)>> = Default::default();
            for row in bookings.rows().filter(|r| r.crosses_shards()) {
                let (a, ms) = (row.last, t0 + u64::from(row.last.booking.due_us) / 1000);
                if (100..SLICE - 70).contains(&(ms % SLICE)) && a.read_us != u32::MAX { slices.entry(ms / SLICE).or_default().push((a.wait_us(), a.read_us.wrapping_sub(a.began_us), a.ended_us.wrapping_sub(a.read_us), a.began_us - a.booking.due_us, a.round > 0)); }
            }
            let q = |mut x: Vec<u32>, p: f64| { x.sort_unstable(); x.get((x.len() as f64 * p) as usize).map_or(0.0, |x| *x as f64 / 1e3) };
            println!("XP t0 {t0}");
            let mut by: std::collections::BTreeMap<(u32, u16), [Vec<u32>; 3]> = Default::default();
            for row in bookings.rows().filter(|r| r.last.read_us != u32::MAX) {
                let (a, home) = (row.last, railway.trains[row.train].shard);
                let e = by.entry((a.booking.due_us / 2_000_000, home)).or_default();
                e[0].push(a.read_us.wrapping_sub(a.began_us));
                if row.crosses_shards() { e[1].push(a.wait_us()); }
                for s in railway.shards_touched(row.train, &a.booking).filter(|s| *s != home) { by.entry((a.booking.due_us / 2_000_000, s)).or_default()[2].push(a.wait_us()); }
            }
            for ((t, s), [r, h, o]) in by {
                let slow = |x: &[u32]| x.iter().filter(|x| **x > 50_000).count();
                println!("SH {t} {s} {} {} {} {} {} {} {} {}", q(r.clone(), 0.5), q(r, 0.99), q(h.clone(), 0.5), h.len(), slow(&h), q(o.clone(), 0.5), o.len(), slow(&o));
            }
            for (i, name) in v.iter().enumerate() {
                let mine: Vec<_> = slices.iter().filter(|(s, _)| index(**s * SLICE, v.len()) == i).map(|(_, x)| x).collect();
                let all: Vec<_> = mine.iter().flat_map(|x| x.iter().copied()).collect();
                let col = |f: fn(&(u32, u32, u32, u32, bool)) -> u32, p| q(all.iter().map(f).collect(), p);
                let typical = q(mine.iter().map(|x| (q(x.iter().map(|r| r.0).collect(), 0.99) * 1e3) as u32).collect(), 0.5);
                let p99 = col(|r| r.0, 0.99);
                let again = all.iter().filter(|r| r.4 && r.0 as f64 >= p99 * 1e3).count() as f64 * 1e4 / all.len().max(1) as f64;
                println!("XP {:5.1} {:5.1} {p99:5.1} typ {typical:5.1} read {:4.1}/{:4.1} txn {:4.1}/{:4.1} late {:.1} again {again:2.0}% {name}", col(|r| r.0, 0.5), col(|r| r.0, 0.9), col(|r| r.1, 0.5), col(|r| r.1, 0.99), col(|r| r.2, 0.5), col(|r| r.2, 0.99), col(|r| r.3, 0.5));
            }
        }
        let mut events: Vec<_> = observed.events.into_iter().map(|event| event.pinned(bookings)).collect();
        events.extend(plan.surge().map(Event::surge));
        events.sort_by_key(|event| event.at_us);
        let series_shard = events
            .iter()
            .filter(|event| event.is_fault())
            .find_map(|event| event.shard)
            .unwrap_or(railway.busiest_shard());
        let series = series::of(bookings, series_shard);
        let (waits, cross_shard_waits) =
            (bookings.waits(|_| true), bookings.waits(|row| row.crosses_shards()));
        // A backlog that is worked off after the run does not count towards its rate.
        let in_time = bookings.count(|row| row.booked() && row.last.ended_us <= plan.duration_us() + BOUND);
        let committed_per_s = in_time as f64 / plan.duration.as_secs_f64();
        let booked = bookings.count(|row| row.booked());
        let unanswered = bookings.count(|row| matches!(row.last.end, End::Refused | End::Unknown));
        let attempts: usize = record.trains.iter().map(|train| train.attempts.len()).sum();
        let mut report = Self {
            held: false,
            shortfalls: Vec::new(),
            audit: findings.summary(),
            committed_per_s,
            p99_ms: waits.p99_ms,
            cross_shard_p99_ms: cross_shard_waits.p99_ms,
            server_cpu_us_per_booking: observed.cpu_us as f64 / in_time.max(1) as f64,
            committed_per_s_per_core: committed_per_s / observed.setup.cores.max(1) as f64,
            generator_cpu_us_per_booking: record.cpu_us as f64 / waits.count.max(1) as f64,
            generator_threads: record.lanes,
            elections: observed.elections,
            handovers: observed.handovers,
            rate: plan.rate,
            duration_s: plan.duration.as_secs_f64(),
            seed: plan.seed,
            traffic: plan.traffic,
            client: plan.style,
            fault: plan.fault,
            setup: observed.setup,
            offered: waits.count,
            booked,
            declined: waits.count - booked - unanswered,
            unanswered,
            restarts: attempts as u64 - waits.count,
            waits,
            cross_shard_waits,
            lateness: Waits::of(record.lateness_us.iter().copied()),
            counter_read_waits: Waits::of(record.counter_waits_us.iter().copied()),
            archive_read_waits: Waits::of(record.archive_waits_us.iter().copied()),
            events: events.iter().map(|event| event.report(bookings, &series)).collect(),
            findings,
            series_shard,
            series,
        };
        report.shortfalls = report.find_shortfalls(bookings, &events);
        report.held = report.shortfalls.is_empty();
        report
    }

    /// Bookings under an event are judged by that event's bounds, and all others by the usual one. Those under a handover
    /// are judged by both.
    fn find_shortfalls(&self, bookings: Bookings, events: &[Event]) -> Vec<String> {
        let faults: Vec<_> = events.iter().filter(|event| event.is_fault()).collect();
        let calm = |row: &Row| !faults.iter().any(|event| event.covers(row));
        let (all, crossing, when) = match faults[..] {
            [] => (self.waits, self.cross_shard_waits, ""),
            _ => (bookings.waits(calm), bookings.waits(|row| calm(row) && row.crosses_shards()), " in calm"),
        };
        // Quick bookings after handovers must not make up for slow ones at other times.
        let still = |row: &Row| !events.iter().any(|event| event.covers(row));
        let apart = (faults.len() < events.len()).then(|| {
            let crossing = bookings.waits(|row| still(row) && row.crosses_shards());
            [
                bookings.waits(still).shortfall("all bookings between handovers", BOUND),
                crossing.shortfall("cross-shard bookings between handovers", BOUND),
            ]
        });
        let unseen = self.fault == Some(Fault::Outside) && faults.iter().all(|event| event.shard.is_none());
        let general = [
            (!self.findings.violations.is_empty()).then(|| format!("the audit found {}", self.audit)),
            unseen.then(|| "no fault was seen; inject one while the run goes on".into()),
            all.shortfall(&format!("all bookings{when}"), BOUND),
            crossing.shortfall(&format!("cross-shard bookings{when}"), BOUND),
            self.counter_read_waits.shortfall("counter reads", BOUND),
            self.archive_read_waits.shortfall("archive reads", BOUND),
        ];
        let under_events = self.events.iter().flat_map(|event| {
            event.shortfalls.iter().map(|shortfall| format!("{}: {shortfall}", event.what))
        });
        general.into_iter().chain(apart.into_iter().flatten()).flatten().chain(under_events).collect()
    }
}
