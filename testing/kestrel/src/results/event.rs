//! Faults and surges, and how the bookings fared under each.

use std::ops::Range;

use serde::Serialize;
use skein_data::ShardId;

use super::series::BUCKET;
use super::{Bookings, Bucket, Row, Waits, ms};
use crate::clock::{Micros, SECOND};
use crate::record::End;
use crate::workload::{AFTERMATH, BOUND};

/// The wait allowed to bookings that touch a shard which is changing its leader.
const FAILOVER_BOUND: Micros = 2 * SECOND;
/// How soon a booking that touches a dead shard must be refused.
const REFUSAL_BOUND: Micros = SECOND;
/// How soon after a surge the waits must be back within the bound.
const RECOVERY_BOUND: Micros = 2 * SECOND;
/// The part of the rate that must go on committing during a surge.
const SURGE_FLOOR: f64 = 0.9;

/// What the cluster must achieve under an event. Bystanders must not notice any of the first five.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Criterion {
    /// The affected are answered within [`FAILOVER_BOUND`].
    Failover,
    /// The same, of a leader that has passed on the lead of its own accord. That is no fault, and earns no allowance.
    Handover,
    /// The affected do not notice it either.
    Unnoticed,
    /// The affected are refused within [`REFUSAL_BOUND`].
    Outage,
    /// The affected may wait.
    Contained,
    /// Nobody notices it, and nobody at all is refused.
    Seamless,
    /// Commits go on, and the waits recover.
    Surge,
    /// Only that the audit is clean.
    Nothing,
}

#[derive(Clone, Debug)]
pub(crate) struct Event {
    pub what: String,
    /// `None` if it concerns them all.
    pub shard: Option<ShardId>,
    /// The earliest that it can have begun.
    pub at_us: Micros,
    /// The latest that it can have begun.
    pub surely_us: Micros,
    /// Until when the bookings are under it.
    pub until_us: Micros,
    /// It was inferred, and its time is best told by when the shard stopped committing.
    pub starts_with_stall: bool,
    pub criterion: Criterion,
}

/// An event, and the bookings that were in flight at it or due before `until_s`.
#[derive(Clone, Debug, Serialize)]
pub struct EventReport {
    /// What happened.
    pub what: String,
    /// To which shard, if to one.
    pub shard: Option<ShardId>,
    /// When.
    pub at_s: f64,
    /// The end of the time that is judged.
    pub until_s: f64,
    /// All those bookings.
    pub everyone: Waits,
    /// Those with no key on the shard.
    pub bystanders: Waits,
    /// Those with a key on it.
    pub affected: Waits,
    /// The time that it took to refuse those due after the event that were refused.
    pub refusals: Waits,
    /// From the event to the first commit on the shard of a transaction sent after it.
    pub commits_again_ms: Option<f64>,
    /// The longest time without a commit on the shard.
    pub longest_stall_ms: f64,
    /// Commits each second meanwhile; for a surge, while the rate was doubled.
    pub committed_per_s: f64,
    /// From a surge's end until p99 was within the bound for a whole second.
    pub recovered_ms: Option<f64>,
    /// Each bound that was not kept.
    pub shortfalls: Vec<String>,
}

/// The times that some events cover. For the start of each, in order, it has the latest end of those that have begun by then.
pub(super) struct Cover(Vec<Range<Micros>>);

impl Cover {
    pub fn of<'a>(events_in_order: impl IntoIterator<Item = &'a Event>) -> Self {
        let spans = events_in_order.into_iter().scan(0, |until_us, event| {
            *until_us = event.until_us.max(*until_us);
            Some(event.at_us..*until_us)
        });
        Self(spans.collect())
    }

    /// Whether the booking was in flight at any of them, or due under one.
    pub fn has(&self, row: &Row) -> bool {
        let begun = &self.0[..self.0.partition_point(|span| span.start <= row.last.ended_us)];
        begun.last().is_some_and(|span| row.last.booking.due_us < span.end)
    }
}

impl Event {
    pub fn is_fault(&self) -> bool {
        self.criterion != Criterion::Handover
    }

    pub fn new(what: String, shard: Option<ShardId>, at_us: Micros, criterion: Criterion) -> Self {
        Self {
            what,
            shard,
            at_us,
            surely_us: at_us,
            until_us: at_us + AFTERMATH,
            starts_with_stall: false,
            criterion,
        }
    }

    pub(super) fn surge(during: Range<Micros>) -> Self {
        let event = Self::new("twice the rate for 10 s".into(), None, during.start, Criterion::Surge);
        Self { until_us: during.end + RECOVERY_BOUND, ..event }
    }

    /// Narrows an inferred event's time down to the moment at which its shard stopped committing.
    pub(super) fn pinned(self, bookings: Bookings) -> Self {
        if !self.starts_with_stall {
            return self;
        }
        let stall = self.longest_stall(bookings, self.at_us..self.surely_us);
        Self::new(self.what, self.shard, stall.start, self.criterion)
    }

    fn affects(&self, row: &Row) -> bool {
        self.shard.is_none_or(|shard| row.touches(shard))
    }

    fn longest_stall(&self, bookings: Bookings, during: Range<Micros>) -> Range<Micros> {
        let commits = bookings.ended(during.clone()).rows().filter(|row| row.booked());
        let mut moments: Vec<_> =
            commits.filter(|row| self.affects(row)).map(|row| row.last.ended_us).collect();
        moments.extend([during.start, during.end]);
        moments.sort_unstable();
        moments.windows(2).map(|pair| pair[0]..pair[1]).max_by_key(Range::len).unwrap_or(during)
    }

    pub(super) fn report(&self, bookings: Bookings, series: &[Bucket]) -> EventReport {
        let is_surge = self.criterion == Criterion::Surge;
        let end_us = self.until_us.min(bookings.railway.plan.duration_us()).max(self.at_us + 1);
        let during = self.at_us..if is_surge { self.until_us - RECOVERY_BOUND } else { end_us };
        let bookings = bookings.since(self.at_us);
        let commits = bookings.ended(during.clone()).count(|row| row.booked());
        let mut sent_after = bookings.rows().filter(|row| row.booked() && row.last.read_us >= self.surely_us);
        let first_commit_us = sent_after.find(|row| self.affects(row)).map(|row| row.last.ended_us);
        let bookings = bookings.due_before(self.until_us);
        let refused = bookings.rows().filter(|row| {
            row.last.end == End::Refused && (self.at_us..self.until_us).contains(&row.last.booking.due_us)
        });
        let mut report = EventReport {
            what: self.what.clone(),
            shard: self.shard,
            at_s: ms(self.at_us) / 1e3,
            until_s: ms(end_us) / 1e3,
            everyone: bookings.waits(|_| true),
            bystanders: bookings.waits(|row| !self.affects(row)),
            affected: bookings.waits(|row| self.affects(row)),
            refusals: Waits::of(refused.map(|row| row.last.ended_us - row.last.booking.due_us)),
            commits_again_ms: first_commit_us.filter(|_| !is_surge).map(|first| ms(first - self.at_us)),
            longest_stall_ms: self.longest_stall(bookings, during.clone()).len() as f64 / 1e3,
            committed_per_s: commits as f64 * 1e6 / during.len() as f64,
            recovered_ms: recovery_us(series, during.end).filter(|_| is_surge).map(ms),
            shortfalls: Vec::new(),
        };
        report.shortfalls = self.shortfalls(bookings, &report).into_iter().flatten().collect();
        report
    }

    /// `bookings` are those that it covers.
    fn shortfalls(&self, bookings: Bookings, report: &EventReport) -> [Option<String>; 2] {
        let bystanders = report.bystanders.shortfall("bystanders", BOUND);
        match self.criterion {
            Criterion::Failover | Criterion::Handover => {
                [bystanders, report.affected.shortfall("the affected", FAILOVER_BOUND)]
            }
            Criterion::Unnoticed => [bystanders, report.everyone.shortfall("everyone", BOUND)],
            Criterion::Outage => {
                let new_work = bookings.rows().filter(|row| {
                    (self.surely_us..self.until_us).contains(&row.last.booking.due_us) && self.affects(row)
                });
                let turned_away = Waits::of(new_work.map(|row| row.last.ended_us - row.last.booking.due_us));
                [bystanders, turned_away.shortfall("the time to refuse new work", REFUSAL_BOUND)]
            }
            Criterion::Contained => [bystanders, None],
            Criterion::Seamless => {
                let refused = bookings.count(|row| row.last.end == End::Refused);
                [
                    report.everyone.shortfall("everyone", BOUND),
                    (refused > 0).then(|| format!("{refused} were refused")),
                ]
            }
            Criterion::Surge => {
                let sagged = report.committed_per_s < SURGE_FLOOR * f64::from(bookings.railway.plan.rate);
                let lingered = report.recovered_ms.is_none_or(|recovered| recovered > ms(RECOVERY_BOUND));
                [
                    sagged.then(|| "commits fell below 90% of the rate".into()),
                    lingered.then(|| "p99 was not back under 50 ms within 2 s".into()),
                ]
            }
            Criterion::Nothing => [None, None],
        }
    }
}

fn recovery_us(series: &[Bucket], from_us: Micros) -> Option<Micros> {
    let first = from_us.div_ceil(BUCKET);
    let within_bound = |bucket: &Bucket| bucket.p99_ms.is_none_or(|p99| p99 <= ms(BOUND));
    let mut seconds = series.get(first as usize..)?.windows((SECOND / BUCKET) as usize);
    seconds.position(|second| second.iter().all(within_bound)).map(|buckets| buckets as Micros * BUCKET)
}
