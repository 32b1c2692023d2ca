//! The figures of a load run, and the bounds that they must keep.

use std::fmt;

use skein_protocol::Mark;

use super::clients::Request;
use super::scenario::{LATENCY_US, LoadFault, MS, SECOND, Scenario};
use super::service::Service;
use crate::check::{CheckResult, Invariant, ensure};
use crate::world::Meter;

/// A third of what followers wait for a leader that is busy, which may have been silent for 25 ms when a turn begins.
const TURN_US: u64 = 100 * MS;

/// How many times its cost without a fault a request may cost. Its delegate may rightly make six attempts at it.
const WORK_FACTOR: u64 = 10;

/// How a load run went.
#[derive(Clone, Debug)]
pub struct Report {
    pub(super) scenario: Scenario,
    pub(super) rate: u64,
    /// The first is before the fault.
    pub(super) periods: Vec<Period>,
    /// From the fault's end until p99 is within its bound in every later second. `None` if it is not in the last.
    pub(super) recovery_us: Option<u64>,
    pub(super) service: Service,
}

#[derive(Clone, Debug)]
pub(super) struct Period {
    pub began_us: u64,
    pub ended_us: u64,
    pub is_faulty: bool,
    pub answers: u64,
    pub refusals: u64,
    pub marks: [u64; Mark::ALL.len()],
    pub meter: Meter,
    /// At its end: the requests that clients work on, and the most open transactions on any node.
    pub backlog: usize,
    pub open: usize,
    /// Of the requests that arrived in it. `None` if more than 1% never got an answer.
    pub p99_us: Option<u64>,
}

/// Of the requests that arrived in this span.
pub(super) fn p99_us(requests: &[Request], from_us: u64, to_us: u64) -> Option<u64> {
    let [from, to] = [from_us, to_us].map(|at_us| requests.partition_point(|one| one.arrived_us < at_us));
    let mut waits: Vec<_> = requests[from..to].iter().map(Request::wait_us).collect();
    waits.sort_unstable();
    Some(waits.iter().rev().nth(waits.len() / 100).copied().unwrap_or(0)).filter(|&p99_us| p99_us < u64::MAX)
}

pub(super) fn is_prompt(requests: &[Request], from_us: u64, to_us: u64) -> bool {
    p99_us(requests, from_us, to_us).is_some_and(|us| us <= LATENCY_US)
}

/// Windows of a second start every 100 ms from `healed_us`, up to the one that ends with the arrivals.
pub(super) fn recovery_us(requests: &[Request], healed_us: u64, last_arrival_us: u64) -> Option<u64> {
    let starts = (0..=(last_arrival_us - SECOND - healed_us) / (100 * MS)).rev().map(|step| step * 100 * MS);
    let holds = |start_us: &u64| is_prompt(requests, healed_us + start_us, healed_us + start_us + SECOND);
    starts.take_while(holds).last()
}

impl LoadFault {
    /// The bound on the recovery.
    pub(super) fn recovery_us(self) -> u64 {
        if matches!(self, Self::CrashAll(_)) { 5 * SECOND } else { 2 * SECOND }
    }
}

impl Period {
    fn elections(&self) -> u64 {
        self.marks[Mark::Elected as usize]
    }

    fn commonest_marks(&self) -> String {
        let mut marks: Vec<_> =
            self.marks.into_iter().zip(Mark::ALL).filter(|(count, _)| *count > 0).collect();
        marks.sort_unstable();
        marks.iter().rev().take(5).map(|(count, mark)| format!("  {count} {mark:?}")).collect()
    }

    fn request_ns(&self) -> u64 {
        self.meter.work_ns.checked_div(self.meter.requests).unwrap_or(0)
    }

    fn busiest_percent(&self) -> u64 {
        self.meter.busy_us.values().max().map_or(0, |busy_us| 100 * busy_us / (self.ended_us - self.began_us))
    }

    fn longest_turn_us(&self) -> u64 {
        self.meter.longest_turn.as_ref().map_or(0, |turn| turn.took_us)
    }
}

impl Report {
    /// The figures that have bounds, on one line.
    pub fn summary(&self) -> String {
        let patience = self.scenario.backlog_us().map(|us| format!(" (backlog {})", us / MS));
        let (fault, recovery) = (self.scenario.fault, ms(self.recovery_us));
        format!("{fault:?}, recovery ms {recovery}{}{}", patience.unwrap_or_default(), self.service)
    }

    pub(super) fn check_recovery(&self) -> CheckResult {
        let (fault, bound_us) = (self.scenario.fault, self.scenario.fault.recovery_us());
        let is_backlog = self.recovery_us.is_some() && self.recovery_us <= self.scenario.backlog_us();
        ensure!(
            self.recovery_us.is_some_and(|took_us| took_us <= bound_us),
            Invariant::Recovery,
            "p99 is not back within {} ms {} s after {fault:?}, {} when the clients' own backlog can have cleared",
            LATENCY_US / MS,
            bound_us / SECOND,
            if is_backlog { "but it is" } else { "nor" }
        );
        Ok(())
    }

    pub(super) fn check_leaders(&self) -> CheckResult {
        let elections: u64 = self.periods.iter().map(Period::elections).sum();
        let fault = self.scenario.fault;
        let is_stable = elections == 0 || !matches!(fault, LoadFault::Overload(_));
        ensure!(is_stable, Invariant::StableLeaders, "{elections} leaders are elected under {fault:?}");
        Ok(())
    }

    pub(super) fn check_work(&self) -> CheckResult {
        let usual_ns = self.periods[0].request_ns();
        for period in &self.periods {
            if let Some(turn) = &period.meter.longest_turn {
                let (node, took_ms, at_ms) = (turn.node, turn.took_us / MS, turn.began_us / MS);
                ensure!(
                    turn.took_us <= TURN_US,
                    Invariant::BoundedWork,
                    "a turn of {node:?} takes {took_ms} ms at {at_ms} ms: {}",
                    turn.work
                );
            }
            let (request_ns, at_ms) = (period.request_ns(), period.began_us / MS);
            ensure!(
                request_ns <= WORK_FACTOR * usual_ns,
                Invariant::BoundedWork,
                "a request costs {} times as much at {at_ms} ms as before the fault",
                request_ns / usual_ns
            );
        }
        Ok(())
    }
}

fn ms(us: Option<u64>) -> String {
    us.map_or("never".into(), |us| (us / MS).to_string())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?}\n{} requests a second", self.scenario, self.rate)?;
        writeln!(
            f,
            "from ms  fault  answers/s  refusals/s  p99 ms  backlog    open  unread  elections  busy %  turn ms  us/request  branches taken"
        )?;
        for period in &self.periods {
            let per_second = |count: u64| count * SECOND / (period.ended_us - period.began_us);
            writeln!(
                f,
                "{:>7}  {:>5}  {:>9}  {:>10}  {:>6}  {:>7}  {:>6}  {:>6}  {:>9}  {:>6}  {:>7}  {:>10}{}",
                period.began_us / MS,
                if period.is_faulty { "*" } else { "" },
                per_second(period.answers),
                per_second(period.refusals),
                ms(period.p99_us),
                period.backlog,
                period.open,
                period.meter.most_unread,
                period.elections(),
                period.busiest_percent(),
                period.longest_turn_us() / MS,
                period.request_ns() / 1_000,
                period.commonest_marks(),
            )?;
        }
        f.write_str(&self.summary())
    }
}
