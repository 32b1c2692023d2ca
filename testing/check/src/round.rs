//! One round on one cluster: random faults with the scenarios in their middle, then the liveness phase, then the
//! checkers.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use fastrand::Rng;
use skein_cluster::{ClusterStatus, LocalCluster, Ports, ShardStatus, Spec};

use crate::error::{Error, Halt, LIVENESS_TIMEOUT, TICK};
use crate::mixed::{self, Previous};
use crate::nemesis::{MAX_ADDITIONS, MAX_REPLACEMENTS, Nemesis, OPERATOR, Resizer};
use crate::report::RoundReport;
use crate::scenario::{ScenarioLog, Scenarios};
use crate::{Load, Stats, Violation, checker, evidence, timeline};

/// What to run.
#[derive(Clone, Debug)]
pub struct Round {
    /// An empty folder, for the cluster and the evidence.
    pub dir: PathBuf,
    /// The `skein` program that runs the nodes.
    pub program: PathBuf,
    /// The cluster. It gets free ports if it names none.
    pub spec: Spec,
    /// How long the random faults go on. The scenarios take a quarter of that more, and 15 s at least. The
    /// record is held in memory, so a long check is made of many rounds.
    pub duration: Duration,
    /// Decides the clients' and the nemesis's draws. Real processes never repeat their timing, though.
    pub seed: u64,
    /// Whether shards are added and removed, and slots moved. The scenarios are then left out, since they need each shard's own keys.
    pub resizes: bool,
    /// With this, nodes run either release. After three quarters of the faults all are upgraded, and the cluster is finalized.
    pub previous: Option<Previous>,
}

/// How far a round has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// How long the random faults have gone on.
    pub elapsed: Duration,
    /// Transactions acknowledged.
    pub commits: u64,
    /// Faults injected.
    pub faults: usize,
}

impl Round {
    /// Runs the round. If it finds a violation, it leaves its evidence in `dir`. `progress` is called
    /// often, and can interrupt the round by returning false.
    pub fn run(&self, mut progress: impl FnMut(Progress) -> bool) -> Result<RoundReport, Error> {
        let shards = usize::from(self.spec.shards.unwrap_or(3)) + usize::from(self.resizes) * MAX_ADDITIONS;
        let nodes = shards * usize::from(self.spec.replicas.unwrap_or(3));
        let ports = Ports::reserve(nodes + MAX_REPLACEMENTS)?;
        let mut spec = Spec { port: self.spec.port.or(Some(ports.first())), ..self.spec.clone() };
        let mut program = self.program.clone();
        if let Some(previous) = &self.previous {
            (spec.level, program) =
                (Some(mixed::PREVIOUS_LEVEL), mixed::write_program(&self.dir, previous, &program)?);
        }
        let cluster = LocalCluster::create(self.dir.join("cluster"), &spec)?.with_program(program);
        let guard = cluster.guard()?;
        cluster.start()?;

        let mut rng = Rng::with_seed(self.seed);
        let load = Load::start(cluster.config(), rng.u64(..));
        let clock = load.clock();
        let mut nemesis = Nemesis::new(&cluster, &clock, rng, self.dir.join("old-disks"));
        nemesis.resizer = self.resizes.then(|| Resizer::new(self.program.clone(), self.seed));
        let mut running = RunningRound {
            load,
            nemesis,
            nemesis_time: Duration::ZERO,
            lost_majorities: 0,
            progress: &mut progress,
        };
        let stuck = running.run(self);
        let operations = running.load.stop();
        let mut ids: Vec<_> = running.nemesis.predecessors().map(str::to_owned).collect();
        let Nemesis { cluster: latest, fault_log, crashes: mut violations, resizer, .. } = running.nemesis;
        match stuck {
            Ok(()) => {}
            Err(Halt::Interrupted) => return Err(skein_cluster::Error::Interrupted.into()),
            Err(Halt::Failed(error)) => violations.push(Violation::new("cut short", error.to_string())),
            Err(Halt::Stuck(what)) => violations.push(Violation::new("stuck", what)),
        }
        let commands = resizer.map(|resizer| resizer.done.clone()).unwrap_or_default();
        let last_status = latest.status()?;
        drop(guard);

        ids.extend(latest.config().shards.iter().flat_map(|shard| &shard.nodes).map(|node| node.id.clone()));
        ids.extend(self.resizes.then(|| OPERATOR.to_owned()));
        for id in ids {
            let log = std::fs::read(cluster.log_path(&id))?;
            violations.extend(checker::check_log(&id, &String::from_utf8_lossy(&log), &fault_log));
        }
        violations.extend(checker::check(&operations));
        let stats = Stats {
            lost_majorities: running.lost_majorities,
            commands,
            ..Stats::of(&operations, &fault_log)
        };
        if stats.committed == 0 {
            violations.push(Violation::new("stuck", "nothing committed, so nothing was tested".to_owned()));
        }
        let timeline = timeline::draw(cluster.config(), &operations, &fault_log, &stats, &violations);
        let findings = RoundReport { violations, stats, timeline };
        if !findings.violations.is_empty() {
            evidence::keep(&self.dir, &findings, &operations, &fault_log, &last_status)?;
        }
        Ok(findings)
    }
}

/// A round while it runs.
struct RunningRound<'a> {
    load: Load,
    nemesis: Nemesis<'a>,
    /// How long the random faults have gone on.
    nemesis_time: Duration,
    lost_majorities: usize,
    progress: &'a mut dyn FnMut(Progress) -> bool,
}

impl RunningRound<'_> {
    fn run(&mut self, round: &Round) -> Result<(), Halt> {
        self.run_nemesis(round.duration / 2)?;
        if self.nemesis.crashes.is_empty() && !round.resizes {
            self.scenarios(round.duration / 4, round.seed, &round.dir.join("aside"))?;
        }
        if round.previous.is_some() {
            self.run_nemesis(round.duration * 3 / 4)?;
            self.nemesis.heal_all()?;
            self.wait_for("every node to take part again", |_, status| status.is_healthy())?;
            mixed::withdraw_previous(&round.dir).map_err(Error::from)?;
            self.wait_for("the upgrade", |running, status| {
                mixed::go_on_upgrading(&running.nemesis.cluster, status)
            })?;
        }
        self.run_nemesis(round.duration)?;
        self.liveness_phase()?;
        self.wait_for("every node to be at its newest level", |_, status| {
            status.levels().all(|levels| levels.active == levels.newest)
        })
        .map(drop)
    }

    fn run_nemesis(&mut self, until: Duration) -> Result<(), Halt> {
        while self.nemesis_time < until && self.nemesis.crashes.is_empty() {
            let started = Instant::now();
            self.nemesis.tick()?;
            self.load.follow(self.nemesis.cluster.config());
            self.tick()?;
            self.nemesis_time += started.elapsed();
        }
        Ok(())
    }

    fn scenarios(&mut self, duration: Duration, seed: u64, spare_dir: &Path) -> Result<(), Halt> {
        self.nemesis.heal_all()?;
        self.wait_for("every node to take part again", |_, status| status.is_healthy())?;
        self.nemesis.wipe_damaged_disks()?;
        self.wait_for("every wiped node to take part again", |_, status| status.is_healthy())?;

        let (cluster, clock, interrupted) =
            (self.nemesis.cluster.clone(), self.load.clock(), AtomicBool::new(false));
        let mut rng = Rng::with_seed(seed.rotate_left(32));
        let ends: Vec<_> = thread::scope(|scope| {
            let start = |shard| {
                let (cluster, clock, interrupted) = (&*cluster, &*clock, &interrupted);
                let (rng, spare_dir, log) = (rng.fork(), spare_dir.to_owned(), ScenarioLog::default());
                let mut scenarios = Scenarios { cluster, shard, clock, rng, spare_dir, interrupted, log };
                scope.spawn(move || (scenarios.run(duration), scenarios.log))
            };
            let threads: Vec<_> = (0..cluster.config().slot_map().shards()).map(start).collect();
            while !threads.iter().all(|thread| thread.is_finished()) {
                interrupted.fetch_or(self.tick().is_err(), Relaxed);
            }
            threads.into_iter().map(|thread| crate::joined(thread.join())).collect()
        });
        let mut result = Ok(());
        for (end, log) in ends {
            self.nemesis.fault_log.extend(log.fault_log);
            self.lost_majorities += log.lost_majorities;
            result = result.and(end);
        }
        result
    }

    /// Heals all faults, after which everything must finish. The data is read twice, the second time from other leaders,
    /// because a follower's wrong data shows only when it leads.
    fn liveness_phase(&mut self) -> Result<(), Halt> {
        self.nemesis.heal_all()?;
        self.wait_for("every node to take part again", |_, status| status.is_healthy())?;
        self.wait_for("the operator's last command", |running, _| !running.nemesis.is_resizing())?;
        self.load.follow(self.nemesis.cluster.config());
        self.wait_for("every replaced node to end", |running, _| {
            running.nemesis.predecessors().all(|id| running.nemesis.cluster.pid(id).is_none())
        })?;
        self.load.wind_down();
        self.wait_for("every client to learn its outcome", |running, _| running.load.is_idle())?;
        self.read_everything()?;
        let status = self.wait_for("every open transaction to end", |_, status| {
            let mut answers = status.nodes().filter_map(|node| node.status.as_ref());
            status.is_healthy() && answers.all(|node| node.open_transactions == 0)
        })?;
        self.nemesis.depose_leaders(&status)?;
        if self.nemesis.cluster.config().replicas() > 1 {
            // A follower that only now finds its disk damaged cannot go on until the old leader is back.
            self.wait_for("new leaders", |_, status| {
                let lacks_two =
                    |shard: &ShardStatus| shard.nodes.iter().filter(|node| !node.is_active()).count() > 1;
                status.shards.iter().all(|shard| shard.is_serving() || lacks_two(shard))
            })?;
        }
        self.nemesis.heal_all()?;
        self.read_everything()
    }

    fn read_everything(&mut self) -> Result<(), Halt> {
        self.load.read_everything();
        self.wait_for("the final reads", |running, _| running.load.is_idle()).map(drop)
    }

    fn tick(&mut self) -> Result<(), Halt> {
        sleep(TICK);
        let (commits, faults) = (self.load.commits(), self.nemesis.fault_log.len());
        let go_on = (self.progress)(Progress { elapsed: self.nemesis_time, commits, faults });
        if go_on { Ok(()) } else { Err(Halt::Interrupted) }
    }

    fn wait_for(
        &mut self,
        what: &str,
        done: fn(&Self, &ClusterStatus) -> bool,
    ) -> Result<ClusterStatus, Halt> {
        let started = Instant::now();
        loop {
            self.nemesis.revive()?;
            self.nemesis.resize(false)?;
            let status = self.nemesis.cluster.status()?;
            if done(self, &status) {
                return Ok(status);
            }
            self.nemesis.confirm_beside_lost_disks(&status);
            if started.elapsed() > LIVENESS_TIMEOUT || self.nemesis.crashes.len() > 10 {
                let problem =
                    status.first_problem().unwrap_or_else(|| "no node reports a problem".to_owned());
                return Err(Halt::Stuck(format!("waited {:.0?} for {what}; {problem}", started.elapsed())));
            }
            self.tick()?;
        }
    }
}
