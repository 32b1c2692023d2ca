//! The run over time.

use serde::Serialize;
use skein_data::ShardId;

use super::{Bookings, Row, Waits};
use crate::clock::{Micros, SECOND};
use crate::record::NEVER;

pub(super) const BUCKET: Micros = 100_000;
const MINUTE: Micros = 60 * SECOND;

/// A tenth of a second. Commits count where they were acknowledged; all else where the booking was due.
#[derive(Clone, Debug, Serialize)]
pub struct Bucket {
    /// Its start.
    pub at_s: f64,
    /// Bookings due.
    pub offered: u64,
    /// Bookings acknowledged.
    pub committed: u64,
    /// Bookings due that were refused or never answered.
    pub unanswered: u64,
    /// The median wait.
    pub p50_ms: Option<f64>,
    /// Everyone's p99.
    pub p99_ms: Option<f64>,
    /// The p99 of bookings with no key on [`series_shard`](super::Report::series_shard).
    pub bystander_p99_ms: Option<f64>,
    /// The p99 of bookings with a key there.
    pub affected_p99_ms: Option<f64>,
}

/// The waits of the `wanted` bookings that were due in each minute.
pub(super) fn minutes(bookings: Bookings, wanted: impl Fn(&Row) -> bool) -> Vec<Waits> {
    let mut waits_us = vec![Vec::new(); bookings.railway.plan.duration_us().div_ceil(MINUTE) as usize];
    for row in bookings.rows().filter(|row| wanted(row)) {
        waits_us[(row.last.booking.due_us / MINUTE) as usize].push(row.last.wait_us());
    }
    waits_us.into_iter().map(Waits::of).collect()
}

pub(super) fn of(bookings: Bookings, shard: ShardId) -> Vec<Bucket> {
    let buckets = bookings.railway.plan.duration_us().div_ceil(BUCKET) as usize;
    let mut waits_us = vec![[Vec::new(), Vec::new()]; buckets];
    let mut commits = vec![0; buckets];
    for row in bookings.rows() {
        let bucket = &mut waits_us[(row.last.booking.due_us / BUCKET) as usize];
        bucket[usize::from(row.touches(shard))].push(row.last.wait_us());
        if let Some(commits) = commits.get_mut((row.last.ended_us / BUCKET) as usize) {
            *commits += u64::from(row.booked());
        }
    }
    let summarise = |waits_us: Vec<Micros>| Some(Waits::of(waits_us)).filter(|waits| waits.count > 0);
    let buckets = (0..).zip(waits_us).zip(commits).map(|((index, [bystanders, affected]), committed)| {
        let all = [&bystanders[..], &affected[..]].concat();
        let (offered, unanswered) =
            (all.len() as u64, all.iter().filter(|&&wait| wait == NEVER).count() as u64);
        let all = summarise(all);
        Bucket {
            at_s: f64::from(index * BUCKET) / 1e6,
            offered,
            committed,
            unanswered,
            p50_ms: all.map(|waits| waits.p50_ms),
            p99_ms: all.map(|waits| waits.p99_ms),
            bystander_p99_ms: summarise(bystanders).map(|waits| waits.p99_ms),
            affected_p99_ms: summarise(affected).map(|waits| waits.p99_ms),
        }
    });
    buckets.collect()
}
