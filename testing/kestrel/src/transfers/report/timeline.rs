//! A run, second by second.

use serde::Serialize;

use crate::clock::{Micros, SECOND};
use crate::results::Waits;
use crate::transfers::Plan;
use crate::transfers::monitor::Sample;
use crate::transfers::record::{Cause, End, Record};
use crate::workload::BOUND;

/// One second of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Second {
    /// When it began.
    pub at_s: u32,
    /// The waits of the requests that arrived in it.
    pub waits: Waits,
    /// How many of those were answered within the bound.
    pub within_bound: u64,
    /// Definite answers that came in it.
    pub answered: u64,
    /// Those of them that were commits.
    pub committed: u64,
    /// Requests that were given up in it.
    pub given_up: u64,
    /// `REFUSED` replies.
    pub refusals: u64,
    /// Connections that were closed after the client's timeout.
    pub timeouts: u64,
    /// Connections that broke, or could not be opened.
    pub connection_errors: u64,
    /// Elections that nodes stood in.
    pub elections: u64,
    /// Shards without a leader at its end.
    pub leaderless: usize,
    /// The most open transactions on any node at its end.
    pub open_transactions: u64,
    /// The 99th percentile of how late the generator started its requests.
    pub lateness_p99_ms: f64,
    /// The share of it that the generator's busiest driver spent computing.
    pub busiest_driver: f64,
}

pub(super) fn of(plan: &Plan, record: &Record, samples: &[Sample]) -> Vec<Second> {
    let length = plan.duration_us().div_ceil(SECOND) as usize;
    // What happens after the last arrival goes into one more second, which is dropped.
    let index = |at_us: Micros| length.min((at_us / SECOND) as usize);
    let mut seconds = vec![Second::default(); length + 1];
    let mut arrivals = vec![Vec::new(); length + 1];
    for request in &record.requests {
        arrivals[index(request.due_us)]
            .push([request.wait_us(), request.started_us.saturating_sub(request.due_us)]);
        let second = &mut seconds[index(request.ended_us)];
        *(if request.is_answered() { &mut second.answered } else { &mut second.given_up }) += 1;
        second.committed += u64::from(request.end == End::Committed);
    }
    for failed_exchange in &record.failed_exchanges {
        let second = &mut seconds[index(failed_exchange.ended_us)];
        match failed_exchange.cause {
            Cause::Refused => second.refusals += 1,
            Cause::Silence => second.timeouts += 1,
            Cause::Broken | Cause::Unreachable => second.connection_errors += 1,
            Cause::Slow => {}
        }
    }
    let finish = |(at, (second, arrivals)): (usize, (Second, Vec<[Micros; 2]>))| {
        let Sample { elections, leaderless, open_transactions, .. } =
            samples.get(at).copied().unwrap_or_default();
        Second {
            at_s: at as u32,
            waits: Waits::of(arrivals.iter().map(|&[wait_us, _]| wait_us)),
            within_bound: arrivals.iter().filter(|&&[wait_us, _]| wait_us <= BOUND).count() as u64,
            elections,
            leaderless,
            open_transactions,
            lateness_p99_ms: Waits::of(arrivals.iter().map(|&[_, late_us]| late_us)).p99_ms,
            busiest_driver: record.busiest_driver_us.get(at).map_or(0.0, |&used_us| f64::from(used_us) / 1e6),
            ..second
        }
    };
    seconds.into_iter().zip(arrivals).take(length).enumerate().map(finish).collect()
}
