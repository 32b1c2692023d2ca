//! From the record to the figures.

mod isolation;
#[cfg(test)]
mod tests;
mod text;
mod timeline;

use std::ops::Range;

use serde::Serialize;

pub use self::isolation::{GroupResults, Isolation};
pub use self::timeline::Second;
use super::accounts::Accounts;
use super::audit::Checked;
use super::faults::Outage;
use super::monitor::Sample;
use super::record::{Cause, End, Outcome, Record, Request};
use super::{FaultKind, Plan};
use crate::clock::{Micros, SECOND};
use crate::results::{Waits, ms};
use crate::workload::BOUND;

/// How soon after a fault's end p99 must be back within the bound.
const RECOVERY_MS: f64 = 2_000.0;
/// How soon after a restart every shard must commit.
const RESTART_MS: f64 = 5_000.0;
/// How soon a request that cannot be served must be refused.
const REFUSAL: Micros = 250_000;
/// The share of the capacity that must be answered under overload.
const GOODPUT_FLOOR: f64 = 0.8;
/// The distance between the starts of the one-second windows in which recovery is looked for.
const STRIDE: Micros = 100_000;
/// A generator that starts more than 1% of a second's requests later than this has distorted the run.
const LATENESS_MS: f64 = 20.0;

/// Everything that a run found. It serializes to what `skein bench --workload … --json` writes.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether the audit is clean and there are no shortfalls.
    pub held: bool,
    /// The bounds that were missed, in words.
    pub shortfalls: Vec<String>,
    /// `clean`, or the violations.
    pub audit: String,
    /// The audit in detail.
    pub checked: Checked,
    /// What was run.
    pub plan: Plan,
    /// How many requests arrived.
    pub requests: u64,
    /// How many were committed.
    pub committed: u64,
    /// How many were declined for want of money.
    pub declined: u64,
    /// How many were optimistic, and met a conflict in every round.
    pub conflicts: u64,
    /// How many were given up at the client's retry timeout or the run's end.
    pub given_up: u64,
    /// How many were given up because the clients' backlog was full.
    pub shed: u64,
    /// The waits before the fault, or in the whole run if it had none.
    pub before: Waits,
    /// How the cluster came back after the fault.
    pub recovery: Option<Recovery>,
    /// How the rest fared while one shard had failed.
    pub isolation: Option<Isolation>,
    /// What was answered under overload.
    pub overload: Option<Overload>,
    /// Elections that nodes stood in.
    pub elections: u64,
    /// How often a shard had a higher ballot than a second before, handovers included.
    pub new_ballots: u64,
    /// Whether the generator kept up.
    pub generator: Generator,
    /// The run, second by second.
    pub timeline: Vec<Second>,
}

/// The time after a fault. A figure is `None` if the run ended first.
#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    /// When the fault began.
    pub began_s: f64,
    /// When the restart, the resumption or the healing was set in motion.
    pub ended_s: f64,
    /// From then until p99 was within the bound for good: in every window of one second that starts then or later.
    pub p99_back_after_ms: Option<f64>,
    /// From then until the first such window, whatever came later.
    pub p99_first_back_after_ms: Option<f64>,
    /// From then until every shard had committed a transfer that was first sent after it.
    pub serving_after_ms: Option<f64>,
}

/// The time in which the rate was raised.
#[derive(Clone, Debug, Serialize)]
pub struct Overload {
    /// New requests a second.
    pub offered_per_s: f64,
    /// Those of them that got a connection. A cluster that holds all of the clients' connections never sees the rest.
    pub sent_per_s: f64,
    /// Definite answers a second that reached a client which was still waiting for them.
    pub useful_per_s: f64,
    /// The same in the worst whole second.
    pub least_useful_per_s: f64,
    /// `useful_per_s` over the capacity, if that is known.
    pub share_of_capacity: Option<f64>,
    /// The waits for those answers.
    pub answered: Waits,
}

/// How the load generator itself fared.
#[derive(Clone, Debug, Serialize)]
pub struct Generator {
    /// Why the figures may say more about the generator or its machine than about the cluster.
    pub bottleneck: Option<String>,
    /// Its threads.
    pub drivers: usize,
    /// The 99th percentile of how late it started requests, in its worst second.
    pub lateness_p99_ms: f64,
    /// The largest share of a second that any driver spent computing.
    pub busiest_driver: f64,
}

impl Report {
    pub(super) fn new(
        plan: &Plan,
        accounts: &Accounts,
        record: &Record,
        samples: &[Sample],
        outage: Option<&Outage>,
        checked: Checked,
    ) -> Self {
        let ended = |end| record.requests.iter().filter(|request| request.end == end).count() as u64;
        let calm_us = outage.map_or(plan.duration_us(), |outage| outage.span_us.start);
        // A request that is due just before a fault is still in flight when it strikes.
        let calm_us = 0..calm_us.saturating_sub(outage.map_or(0, |_| BOUND));
        let (timeline, fault) = (timeline::of(plan, record, samples), plan.fault.zip(outage));
        let mut report = Self {
            held: false,
            shortfalls: Vec::new(),
            audit: checked.findings.summary(),
            checked,
            plan: plan.clone(),
            requests: record.requests.len() as u64,
            committed: ended(End::Committed),
            declined: ended(End::Declined),
            conflicts: ended(End::Conflict),
            given_up: ended(End::GivenUp),
            shed: ended(End::Shed),
            before: Waits::of(due_in(record, &calm_us).map(Request::wait_us)),
            recovery: outage.map(|outage| Recovery::of(plan, accounts, record, &outage.span_us)),
            isolation: fault
                .filter(|(fault, _)| fault.is_local())
                .map(|(fault, outage)| Isolation::of(accounts, record, fault.shard, outage)),
            overload: fault
                .filter(|(fault, _)| fault.kind == FaultKind::Overload)
                .map(|(_, outage)| Overload::of(plan, record, &outage.span_us)),
            elections: samples.iter().map(|sample| sample.elections).sum(),
            new_ballots: samples.iter().map(|sample| sample.new_ballots).sum(),
            generator: Generator::of(record, &timeline),
            timeline,
        };
        report.shortfalls = report.find_shortfalls();
        report.held = report.shortfalls.is_empty() && report.checked.findings.violations.is_empty();
        report
    }

    fn find_shortfalls(&self) -> Vec<String> {
        let is_late = |after_ms: Option<f64>, bound_ms| after_ms.is_none_or(|after_ms| after_ms > bound_ms);
        let mut misses = vec![(self.before.p99_ms > ms(BOUND), "p99 without a fault")];
        if let Some(recovery) = &self.recovery {
            misses.push(match self.plan.fault.map(|fault| fault.kind) {
                Some(FaultKind::CrashAll) => (is_late(recovery.serving_after_ms, RESTART_MS), "restart"),
                _ => (is_late(recovery.p99_back_after_ms, RECOVERY_MS), "recovery"),
            });
        }
        if let Some(isolation) = &self.isolation {
            misses.push((isolation.bystanders.waits.p99_ms > ms(BOUND), "bystanders"));
            misses.push((isolation.first_tries.p99_ms > ms(REFUSAL), "refusals"));
        }
        if let Some(overload) = &self.overload {
            // Below capacity, all that can be asked is that what is offered be answered.
            let possible = self.plan.capacity.unwrap_or(self.plan.rate).into();
            misses.push((
                overload.useful_per_s < GOODPUT_FLOOR * overload.offered_per_s.min(possible),
                "goodput",
            ));
            misses.push((self.elections + self.new_ballots > 0, "elections"));
        }
        misses.into_iter().filter(|&(is_missed, _)| is_missed).map(|(_, name)| name.into()).collect()
    }
}

fn due_in<'a>(record: &'a Record, span_us: &'a Range<Micros>) -> impl Iterator<Item = &'a Request> + Clone {
    record.requests.iter().filter(|request| span_us.contains(&request.due_us))
}

impl Recovery {
    fn of(plan: &Plan, accounts: &Accounts, record: &Record, fault_us: &Range<Micros>) -> Self {
        let ended_us = fault_us.end;
        // For each stride after the fault: how many requests were due, and how many of them missed the bound.
        let mut strides = vec![[0, 0]; (plan.duration_us().saturating_sub(ended_us) / STRIDE) as usize];
        for request in due_in(record, &(ended_us..plan.duration_us())) {
            if let Some([due, missed]) = strides.get_mut(((request.due_us - ended_us) / STRIDE) as usize) {
                (*due, *missed) = (*due + 1, *missed + u64::from(request.wait_us() > BOUND));
            }
        }
        let holds = |window: &[[u64; 2]]| {
            100 * window.iter().map(|[_, missed]| missed).sum::<u64>()
                <= window.iter().map(|[due, _]| due).sum()
        };
        let windows: Vec<_> = strides.windows((SECOND / STRIDE) as usize).map(holds).collect();
        let for_good = windows.iter().rposition(|holds| !holds).map_or(0, |last_miss| last_miss + 1);
        let after_ms = |window: usize| ms(window as Micros * STRIDE);

        let mut first_commits_us = vec![None; accounts.count().min(accounts.shards().into())];
        let commits = record.writes.iter().filter(|write| write.outcome == Outcome::Committed);
        for write in
            commits.filter(|write| write.sent_us >= ended_us && write.answered_us < plan.duration_us())
        {
            for &account in write.operation.accounts() {
                let first_us = &mut first_commits_us[usize::from(accounts.shard_of(account))];
                *first_us = Some(write.answered_us.min(first_us.unwrap_or(Micros::MAX)));
            }
        }
        let serving_us =
            first_commits_us.into_iter().try_fold(ended_us, |last, first| Some(last.max(first?)));
        Self {
            began_s: ms(fault_us.start) / 1e3,
            ended_s: ms(ended_us) / 1e3,
            p99_back_after_ms: (for_good < windows.len()).then(|| after_ms(for_good)),
            p99_first_back_after_ms: windows.iter().position(|&holds| holds).map(after_ms),
            serving_after_ms: serving_us.map(|serving_us| ms(serving_us - ended_us)),
        }
    }
}

impl Overload {
    fn of(plan: &Plan, record: &Record, span_us: &Range<Micros>) -> Self {
        let length_s = (ms(span_us.end - span_us.start) / 1e3).max(f64::MIN_POSITIVE);
        let useful = || {
            record
                .requests
                .iter()
                .filter(|request| request.is_answered() && span_us.contains(&request.ended_us))
        };
        let mut seconds = vec![0.0_f64; length_s as usize];
        for request in useful() {
            if let Some(answers) = seconds.get_mut(((request.ended_us - span_us.start) / SECOND) as usize) {
                *answers += 1.0;
            }
        }
        let answered = Waits::of(useful().map(Request::wait_us));
        let useful_per_s = answered.count as f64 / length_s;
        Self {
            offered_per_s: due_in(record, span_us).count() as f64 / length_s,
            sent_per_s: due_in(record, span_us).filter(|request| request.was_sent).count() as f64 / length_s,
            useful_per_s,
            least_useful_per_s: seconds.into_iter().reduce(f64::min).unwrap_or(useful_per_s),
            share_of_capacity: plan.capacity.map(|capacity| useful_per_s / f64::from(capacity)),
            answered,
        }
    }
}

impl Generator {
    fn of(record: &Record, timeline: &[Second]) -> Self {
        let most = |figure: fn(&Second) -> f64| timeline.iter().map(figure).fold(0.0, f64::max);
        let (lateness_p99_ms, busiest_driver) = (most(|it| it.lateness_p99_ms), most(|it| it.busiest_driver));
        let late_s = timeline.iter().filter(|second| second.lateness_p99_ms > LATENESS_MS).count();
        let bottleneck = if record.exhausted > 0 {
            let failed = record
                .failed_exchanges
                .iter()
                .filter(|failed_exchange| failed_exchange.cause == Cause::Unreachable)
                .count();
            Some(format!(
                "{} of {failed} failed connections lacked a file descriptor or a port",
                record.exhausted
            ))
        } else if late_s > 0 {
            let why = if busiest_driver > 0.8 {
                "a driver was saturated"
            } else {
                "the machine gave it too little time"
            };
            Some(format!("it ran late in {late_s} of {} s, because {why}", timeline.len()))
        } else {
            None
        };
        Self { bottleneck, drivers: record.drivers, lateness_p99_ms, busiest_driver }
    }
}
