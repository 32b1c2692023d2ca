//! Finding, in a few seconds, the highest rate at which a workload keeps its bound without faults.

use std::time::Duration;

use skein_cluster::Target;

use super::accounts::Accounts;
use super::drive::{Nodes, RUN_UP, drive};
use super::{Plan, fetch_map};
use crate::Error;
use crate::clock::Clock;
use crate::format::count;
use crate::progress::{Progress, ProgressSink};
use crate::results::{Waits, wait};
use crate::workload::BOUND;

const FIRST_RATE: u32 = 8_000;
const LEAST_RATE: u32 = 100;
const MOST_RATE: u32 = 2_000_000;
/// The search ends when a rate that failed is no more than this multiple of one that held.
const PRECISION: f64 = 1.2;
const TRIAL: Duration = Duration::from_millis(700);
/// A trial whose median wait is within the bound may have met a hiccup of the machine, and so is repeated once.
const TRIES: usize = 2;

/// Doubles or halves the rate until one trial has held and one has not, and then bisects. The trials are not audited.
///
/// They are short, so the result can be up to a tenth above what a long run would hold. The plan's rate, duration and
/// fault are not used.
pub fn capacity(target: &Target, plan: &Plan, tell: ProgressSink) -> Result<u32, Error> {
    let cluster = target.remote();
    // Clients that sent again would only prolong a trial that has already failed.
    let mut trial =
        Plan { duration: TRIAL, drain: Duration::ZERO, fault: None, rate: FIRST_RATE, ..plan.clone() };
    trial.workload.patience.give_up = Some(Duration::from_micros(BOUND.into()));
    trial.workload.patience.timeout = Duration::from_secs(5);
    trial.validate(cluster.config.shards.len())?;
    let (mut accounts, nodes) = (Accounts::load(&plan.workload, &fetch_map(cluster)?)?, Nodes::of(cluster)?);
    let holds = |rate| {
        trial.rate = rate;
        for _ in 0..TRIES {
            accounts.renew_tokens();
            let record = drive(&trial, &accounts, &nodes, Clock::starting_in(RUN_UP / 2), &|_| ())?;
            let waits = Waits::of(record.requests.iter().map(|request| request.wait_us()));
            tell(Progress::Note(format!(
                "At {} a second, p99 is {}.",
                count(rate.into()),
                wait(waits.p99_ms)
            )));
            let bound_ms = f64::from(BOUND) / 1e3;
            if waits.p99_ms <= bound_ms || waits.p50_ms > bound_ms {
                return Ok(waits.p99_ms <= bound_ms);
            }
        }
        Ok(false)
    };
    search(holds)
}

fn search(mut holds: impl FnMut(u32) -> Result<bool, Error>) -> Result<u32, Error> {
    let (mut held, mut failed, mut rate) = (None, None, FIRST_RATE);
    loop {
        *(if holds(rate)? { &mut held } else { &mut failed }) = Some(rate);
        rate = match (held, failed) {
            (Some(held), Some(failed)) if f64::from(failed) <= PRECISION * f64::from(held) => {
                return Ok(held);
            }
            (Some(held), Some(failed)) => (f64::from(held) * f64::from(failed)).sqrt() as u32,
            (Some(held), None) if held >= MOST_RATE => return Ok(held),
            (Some(held), None) => 2 * held,
            _ if rate / 2 >= LEAST_RATE => rate / 2,
            _ => return Err(Error::Plan(format!("not even {rate} requests a second hold; give a --rate"))),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_limit() {
        for limit in [130, 3_000, 8_000, 77_777] {
            let found = search(|rate| Ok(rate <= limit)).unwrap();
            assert!(
                found <= limit && f64::from(found) * PRECISION >= f64::from(limit),
                "{found} for {limit}"
            );
        }
        assert!(search(|_| Ok(false)).is_err());
    }
}
