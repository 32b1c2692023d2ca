//! Load runs, which look for convoys and for overload that outlasts its cause.
//!
//! A seed draws a [`scenario`] and finds its capacity. Then [`clients`] offer 70% of that, one fault comes and goes, and
//! the figures in the [`report`] must keep their bounds. All the checkers of an ordinary run watch as well.

mod clients;
mod report;
mod scenario;
mod service;

use skein_data::ShardId;
use skein_protocol::NodeId;

use self::clients::Clients;
pub(crate) use self::clients::{key_on, once};
use self::report::Period;
pub use self::report::Report;
pub use self::scenario::Family;
use self::scenario::{DELAY_US, LATENCY_US, LoadFault, MS, SECOND, Scenario};
use self::service::{Outage, Service};
use crate::check::{CheckResult, Invariant, ensure, serializability};
use crate::liveness::settled;
use crate::rng::Rng;
use crate::world::World;

/// By then a new cluster has its leaders.
const BOOT_US: u64 = 100 * MS;

/// How often the figures are taken.
const PERIOD_US: u64 = 500 * MS;

/// This long after the last arrival, nothing may be left to do.
const DRAIN_US: u64 = SECOND;

/// An overload that outlasts its cause by this long is taken to last for ever.
const COLLAPSE_US: u64 = 10 * SECOND;

/// A cluster that holds this rate is scaled down further, as far as [`MAX_SCALE`].
const HIGH_RATE: u64 = 3_000;
const MAX_SCALE: usize = 16;

/// Every workload must hold this rate.
const LOW_RATE: u64 = 30;

/// One seed's load run.
pub(crate) struct Load {
    scenario: Scenario,
    rng: Rng,
    /// Once the capacity is known.
    pub report: Option<Report>,
}

/// A cluster with its clients.
struct Bench<'a> {
    world: &'a mut World,
    clients: Clients,
    periods: Vec<Period>,
}

impl Load {
    /// The returned cluster is a placeholder, which [`Load::play`] replaces once it has found the scale.
    pub fn draw(family: Family, seed: u64) -> (World, Self) {
        // Generators whose seeds are close begin with related numbers.
        let mut rng = Rng::new(Rng::new(seed).any());
        let scenario = Scenario::draw(family, seed, &mut rng);
        (scenario.cluster(0), Self { scenario, rng, report: None })
    }

    pub fn play(&mut self, world: &mut World) -> CheckResult {
        let (rate, capacity) = match self.scenario.rate {
            Some(rate) => (rate, None),
            None => self.find_capacity().map(|capacity| (capacity * 7 / 10, Some(capacity)))?,
        };
        *world = self.scenario.cluster(self.rng.any());
        let Scenario { fault, fault_us, .. } = self.scenario;
        let mut bench = Bench::start(&self.scenario, rate, world, self.rng.any())?;
        bench.run_period(SECOND, false)?;
        let injected_us = bench.world.now_us();
        let nodes = bench.begin_fault(fault, fault_us);
        bench.run(fault_us, true)?;
        bench.end_fault(fault);
        let healed_us = bench.world.now_us();
        bench.clients.rate = rate;
        bench.run(fault.recovery_us() + SECOND, false)?;
        // If it has missed its bound, go on, to tell a slow recovery from none.
        while !bench.was_prompt() && bench.world.now_us() < healed_us + COLLAPSE_US {
            bench.run(SECOND, false)?;
        }
        let last_arrival_us = bench.world.now_us();
        bench.clients.rate = 0;
        while bench.world.now_us() < last_arrival_us + DRAIN_US
            && check_drained(&bench.clients, bench.world).is_err()
        {
            bench.clients.run_until(bench.world.now_us() + 20 * MS, bench.world)?;
        }

        let Bench { clients, mut periods, .. } = bench;
        for period in &mut periods {
            period.p99_us = report::p99_us(&clients.requests, period.began_us, period.ended_us);
        }
        let recovery_us = report::recovery_us(&clients.requests, healed_us, last_arrival_us);
        let refusals = periods.iter().map(|period| period.refusals).sum();
        let outage = Outage { span_us: injected_us..healed_us, nodes, refusals };
        let service = Service::of(&self.scenario, capacity, &clients, &outage);
        let report = self.report.insert(Report {
            scenario: self.scenario.clone(),
            rate,
            periods,
            recovery_us,
            service,
        });
        serializability::check_without_search(&world.checkers.history)?;
        report.check_work()?;
        report.check_leaders()?;
        ensure!(recovery_us.is_some(), Invariant::Liveness, "the overload after {fault:?} does not end");
        check_drained(&clients, world)?;
        settled::check_converged(world)?;
        // The bounds on speed come last, so that a seed which is expected to miss one hides nothing worse.
        report.check_recovery()?;
        report.service.check()
    }

    /// The highest rate at which p99 is within its bound without a fault, to within a fifth.
    fn find_capacity(&mut self) -> CheckResult<u64> {
        let mut rate = HIGH_RATE.min(self.scenario.max_rate);
        while self.holds(rate)? {
            if rate == self.scenario.max_rate {
                return Ok(rate);
            } else if self.scenario.scale < MAX_SCALE {
                self.scenario.scale *= 2;
            } else {
                rate = rate * 5 / 4;
            }
        }
        loop {
            rate = rate * 4 / 5;
            ensure!(rate >= LOW_RATE, Invariant::Liveness, "no rate holds, even without a fault");
            if self.holds(rate)? {
                return Ok(rate);
            }
        }
    }

    /// Tries the rate on a new cluster, for a second or for as long as a thousand requests take.
    fn holds(&mut self, rate: u64) -> CheckResult<bool> {
        let world = &mut self.scenario.cluster(self.rng.any());
        let Bench { mut clients, .. } = Bench::start(&self.scenario, rate, world, self.rng.any())?;
        let ends_us = BOOT_US + SECOND.max(1_000 * SECOND / rate);
        while world.now_us() < ends_us + LATENCY_US {
            clients.run_until(world.now_us() + LATENCY_US, world)?;
            // By Little's law, the mean wait is then over the bound.
            if clients.backlog as u64 > 20 + rate * LATENCY_US / SECOND {
                return Ok(false);
            }
        }
        Ok(report::is_prompt(&clients.requests, BOOT_US, ends_us))
    }
}

fn check_drained(clients: &Clients, world: &World) -> CheckResult {
    ensure!(clients.backlog == 0, Invariant::Liveness, "{} requests are left over", clients.backlog);
    settled::check_answered(world)?;
    settled::check_settled(world)
}

impl<'a> Bench<'a> {
    fn start(scenario: &Scenario, rate: u64, world: &'a mut World, seed: u64) -> CheckResult<Self> {
        world.run_until(BOOT_US)?;
        Ok(Self { clients: Clients::new(scenario, rate, world, seed), world, periods: Vec::new() })
    }

    /// Whether p99 has been within its bound in the last second.
    fn was_prompt(&self) -> bool {
        let now_us = self.world.now_us();
        report::is_prompt(&self.clients.requests, now_us - SECOND, now_us - LATENCY_US)
    }

    fn run(&mut self, for_us: u64, is_faulty: bool) -> CheckResult {
        let mut starts = (0..for_us).step_by(PERIOD_US as usize);
        starts.try_for_each(|start_us| self.run_period(PERIOD_US.min(for_us - start_us), is_faulty))
    }

    fn run_period(&mut self, for_us: u64, is_faulty: bool) -> CheckResult {
        let Self { world, clients, periods } = self;
        let (began_us, earlier_marks) = (world.now_us(), world.coverage.marks);
        (clients.answers, clients.refusals, world.meter) = Default::default();
        clients.run_until(began_us + for_us, world)?;
        let open = world.nodes().filter_map(|node| world.status(node)).map(|status| status.open_transactions);
        periods.push(Period {
            began_us,
            ended_us: world.now_us(),
            is_faulty,
            answers: clients.answers,
            refusals: clients.refusals,
            marks: std::array::from_fn(|mark| world.coverage.marks[mark] - earlier_marks[mark]),
            meter: world.meter.clone(),
            backlog: clients.backlog,
            open: open.max().unwrap_or(0),
            p99_us: None,
        });
        Ok(())
    }

    /// Returns the nodes that fail, if they are of one shard.
    fn begin_fault(&mut self, fault: LoadFault, for_us: u64) -> Vec<NodeId> {
        let world = &mut *self.world;
        let failed = match fault {
            LoadFault::ShardDown(shard) | LoadFault::ShardPause(shard) => world.replicas_of(shard).collect(),
            LoadFault::Cut(shard) => vec![world.leader(shard).unwrap_or(NodeId { shard, replica: 0 })],
            _ => Vec::new(),
        };
        match fault {
            LoadFault::ShardDown(shard) => world.replicas_of(shard).for_each(|node| self.kill(node)),
            LoadFault::ShardPause(shard) => self.pause(shard, for_us),
            LoadFault::Cut(_) => {
                let leader = failed[0];
                for node in world.nodes() {
                    world.hold(leader, node, for_us);
                    world.hold(node, leader, for_us);
                }
            }
            LoadFault::PauseAll => world.nodes().for_each(|node| world.pause(node, for_us)),
            LoadFault::Overload(factor) => self.clients.rate *= factor,
            LoadFault::CrashAll(shard) => {
                self.pause(shard, for_us);
                self.clients.rate *= 3;
            }
            LoadFault::HotKey(hot, rate) => self.clients.start_hot_traffic(hot, rate, world.now_us()),
            LoadFault::Crowd(hot, clients) => self.clients.start_crowd(hot, clients, world),
        }
        failed
    }

    fn end_fault(&mut self, fault: LoadFault) {
        self.clients.stop_hot_traffic();
        if matches!(fault, LoadFault::CrashAll(_)) {
            self.world.nodes().for_each(|node| self.kill(node));
        }
        self.world.nodes().for_each(|node| self.world.start(node));
    }

    fn pause(&mut self, shard: ShardId, for_us: u64) {
        self.world.replicas_of(shard).for_each(|node| self.world.pause(node, for_us));
    }

    fn kill(&mut self, node: NodeId) {
        self.world.crash(node, 0);
        self.world.nodes().for_each(|peer| self.world.hint_lost(peer, node, DELAY_US));
        self.clients.on_crash(node, self.world.now_us());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No mutant has these effects, so the tests cause them directly.
    fn staged(change: fn(&mut Bench)) -> CheckResult<Report> {
        let scenario = Scenario {
            fault: LoadFault::Overload(1),
            ..Scenario::draw(Family::Transfers, 0, &mut Rng::new(0))
        };
        let world = &mut scenario.cluster(0);
        let mut bench = Bench::start(&scenario, 2_000, world, 0)?;
        bench.run(PERIOD_US, false)?;
        change(&mut bench);
        bench.run(PERIOD_US, true)?;
        Ok(Report {
            scenario,
            rate: 2_000,
            periods: bench.periods,
            recovery_us: None,
            service: Service::default(),
        })
    }

    #[test]
    fn an_election_under_overload_is_noticed() -> CheckResult {
        staged(|_| {})?.check_leaders()?;
        let report = staged(|bench| bench.world.transfer_leadership(NodeId { shard: 0, replica: 0 }))?;
        assert!(report.check_leaders().is_err());
        Ok(())
    }

    #[test]
    fn long_turns_and_dear_requests_are_noticed() -> CheckResult {
        staged(|_| {})?.check_work()?;
        let report = staged(|bench| bench.world.conditions.cpu.slowdown = 2_000)?;
        assert!(report.check_work().is_err_and(|violation| violation.evidence.starts_with("a turn")));
        // All the heartbeats are then charged to a few requests.
        let report = staged(|bench| bench.clients.rate = 4)?;
        assert!(report.check_work().is_err_and(|violation| violation.evidence.starts_with("a request")));
        Ok(())
    }
}
