//! From the record to the numbers, and the verdict on whether the rate held.

mod event;
mod observed;
mod series;
mod stores;
#[cfg(test)]
mod tests;
mod waits;

use std::ops::Range;

use serde::Serialize;
use skein_data::ShardId;

use crate::clock::Micros;
use crate::record::{Attempt, End, Findings, Record};
use crate::workload::{BOUND, Railway};
use crate::{Fault, Style, Traffic};
use event::Cover;
pub use event::EventReport;
pub(crate) use event::{Criterion, Event};
pub(crate) use observed::Observed;
pub use observed::Setup;
pub use series::Bucket;
pub use stores::StoreReport;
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
    /// The highest of that figure in `stores` among the replicas of the busiest shard.
    pub read_calls_per_booking: Option<f64>,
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
    /// The waits of those that were due in each minute.
    pub minutes: Vec<Waits>,
    /// The same for those with keys on several shards.
    pub cross_shard_minutes: Vec<Waits>,
    /// How late the generator started bookings. This is part of their waits.
    pub lateness: Waits,
    /// The waits of reads of the hot counters.
    pub counter_read_waits: Waits,
    /// The waits of reads of the archive.
    pub archive_read_waits: Waits,
    /// Each fault and surge, and how the bookings fared under it.
    pub events: Vec<EventReport>,
    /// The shard that was home to the most bookings, or that `--history-shards busiest` means.
    pub busiest_shard: u16,
    /// Each node's store.
    pub stores: Vec<StoreReport>,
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
    /// In the order of their ends, so that an event need look only at its own.
    by_end: &'a [Row],
    /// Those that were due from then on are left out.
    due_before_us: Micros,
    /// No booking ended longer after it was due.
    longest_us: Micros,
}

/// One booking, by its last attempt.
struct Row {
    /// Those on which it has a key, with repeats. A large cluster has several events a second, and each asks every booking near it.
    shards: [ShardId; 5],
    last: Attempt,
}

impl<'a> Bookings<'a> {
    fn new(railway: &'a Railway, by_end: &'a [Row]) -> Self {
        let longest_us = by_end.iter().map(|row| row.last.ended_us.saturating_sub(row.last.booking.due_us));
        Self { railway, by_end, due_before_us: Micros::MAX, longest_us: longest_us.max().unwrap_or(0) }
    }

    fn rows(self) -> impl Iterator<Item = &'a Row> {
        self.by_end.iter().filter(move |row| row.last.booking.due_us < self.due_before_us)
    }

    /// Those that ended at `from_us` or later.
    fn since(self, from_us: Micros) -> Self {
        Self {
            by_end: &self.by_end[self.by_end.partition_point(|row| row.last.ended_us < from_us)..],
            ..self
        }
    }

    /// Those that ended within `during`.
    fn ended(self, during: Range<Micros>) -> Self {
        let by_end = self.since(during.start).by_end;
        Self { by_end: &by_end[..by_end.partition_point(|row| row.last.ended_us < during.end)], ..self }
    }

    fn due_before(self, due_before_us: Micros) -> Self {
        let last_end_us = due_before_us.saturating_add(self.longest_us);
        let by_end = &self.by_end[..self.by_end.partition_point(|row| row.last.ended_us <= last_end_us)];
        Self { by_end, due_before_us, ..self }
    }

    fn count(self, wanted: impl Fn(&Row) -> bool) -> u64 {
        self.rows().filter(|row| wanted(row)).count() as u64
    }

    fn waits(self, wanted: impl Fn(&Row) -> bool) -> Waits {
        Waits::of(self.rows().filter(|row| wanted(row)).map(|row| row.last.wait_us()))
    }
}

impl Row {
    fn new(railway: &Railway, train: usize, last: &Attempt) -> Self {
        let mut shards = [railway.trains[train].shard; 5];
        railway.shards_touched(train, &last.booking).enumerate().for_each(|(at, shard)| shards[at] = shard);
        Self { shards, last: *last }
    }

    fn booked(&self) -> bool {
        self.last.end == End::Booked
    }

    fn touches(&self, shard: ShardId) -> bool {
        self.shards.contains(&shard)
    }

    fn crosses_shards(&self) -> bool {
        self.shards != [self.shards[0]; 5]
    }
}

impl Report {
    pub(crate) fn new(railway: &Railway, record: &Record, observed: Observed, findings: Findings) -> Self {
        let mut by_end: Vec<_> =
            record.last_attempts().map(|(train, last)| Row::new(railway, train, last)).collect();
        by_end.sort_unstable_by_key(|row| row.last.ended_us);
        let (plan, bookings) = (&railway.plan, Bookings::new(railway, &by_end));
        let (stores, busiest_shard) = (stores::of(bookings, &observed), railway.busiest_shard());
        let busiest = stores.iter().filter(|store| store.shard == busiest_shard);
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
            read_calls_per_booking: busiest.map(|store| store.read_calls_per_booking).reduce(f64::max),
            committed_per_s_per_core: committed_per_s / observed.setup.cores.max(1) as f64,
            generator_cpu_us_per_booking: record.cpu_us as f64 / waits.count.max(1) as f64,
            generator_threads: record.drivers,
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
            minutes: series::minutes(bookings, |_| true),
            cross_shard_minutes: series::minutes(bookings, |row| row.crosses_shards()),
            lateness: Waits::of(record.lateness_us.iter().copied()),
            counter_read_waits: Waits::of(record.counter_waits_us.iter().copied()),
            archive_read_waits: Waits::of(record.archive_waits_us.iter().copied()),
            events: events.iter().map(|event| event.report(bookings, &series)).collect(),
            busiest_shard,
            stores,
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
        let (under_faults, under_any) = (Cover::of(faults.iter().copied()), Cover::of(events));
        let is_outside_faults = |row: &Row| !under_faults.has(row);
        let (all, crossing, when) = match faults[..] {
            [] => (self.waits, self.cross_shard_waits, ""),
            _ => (
                bookings.waits(is_outside_faults),
                bookings.waits(|row| is_outside_faults(row) && row.crosses_shards()),
                " outside faults",
            ),
        };
        // Quick bookings after handovers must not make up for slow ones at other times.
        let still = |row: &Row| !under_any.has(row);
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
