//! One cluster's life: the storm with the scenarios in its middle, the calm, and the judgement.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use fastrand::Rng;
use skein_cluster::{ClusterStatus, LocalCluster, Ports, ShardStatus, Spec};

use crate::nemesis::{MAX_REPLACEMENTS, Nemesis};
use crate::scenario::{ScenarioLog, Scenarios};
use crate::{Load, Tally, Violation, evidence, judge, timeline};

/// How long the calm may take over any one thing before the cluster counts as stuck.
pub(crate) const CALM_PATIENCE: Duration = Duration::from_secs(60);
pub(crate) const TICK: Duration = Duration::from_millis(20);

/// Why a round could not be run. What it finds wrong with the cluster is a [`Violation`] instead.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] skein_cluster::Error),
    #[error("cannot work on the check's files: {0}; see that the disk has room")]
    Files(#[from] std::io::Error),
}

/// What to run.
#[derive(Clone, Debug)]
pub struct Round {
    /// An empty folder, for the cluster and the evidence.
    pub dir: PathBuf,
    /// The cluster. It gets free ports if it names none.
    pub spec: Spec,
    /// How long the random faults go on. The scenarios take a quarter of that more, and 15 s at least. The
    /// record is held in memory, so a long check is made of many rounds.
    pub duration: Duration,
    /// Decides the clients' and the nemesis's draws. Real processes never repeat their timing, though.
    pub seed: u64,
}

/// How far a round has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// How long the random faults have gone on.
    pub elapsed: Duration,
    /// Transactions acknowledged.
    pub commits: u64,
    /// Nodes hurt.
    pub faults: usize,
}

/// What a round found.
pub struct Findings {
    /// The promises broken; none, if all is well.
    pub violations: Vec<Violation>,
    /// How much was tried.
    pub tally: Tally,
    /// Faults and waits over time, as a self-contained HTML page.
    pub timeline: String,
}

impl Round {
    /// Runs the round. If it finds a violation, it leaves its evidence in `dir`. `progress` is called
    /// often, and can interrupt the round by returning false.
    pub fn run(&self, mut progress: impl FnMut(Progress) -> bool) -> Result<Findings, Error> {
        let nodes = usize::from(self.spec.shards.unwrap_or(3)) * usize::from(self.spec.replicas.unwrap_or(3));
        let ports = Ports::reserve(nodes + MAX_REPLACEMENTS)?;
        let spec = Spec { port: self.spec.port.or(Some(ports.first())), ..self.spec.clone() };
        let cluster = LocalCluster::create(self.dir.join("cluster"), &spec)?;
        let guard = cluster.guard()?;
        cluster.start()?;

        let mut rng = Rng::with_seed(self.seed);
        let load = Load::start(cluster.config(), rng.u64(..));
        let clock = load.clock();
        let nemesis = Nemesis::new(&cluster, &clock, rng, self.dir.join("old-disks"));
        let mut play =
            Play { load, nemesis, stormed: Duration::ZERO, lost_majorities: 0, progress: &mut progress };
        let stuck = play.run(self);
        let operations = play.load.stop();
        let mut ids: Vec<_> = play.nemesis.predecessors().map(str::to_owned).collect();
        let Nemesis { cluster: latest, injuries, crashes: mut violations, .. } = play.nemesis;
        match stuck {
            Ok(()) => {}
            Err(Halt::Interrupted) => return Err(skein_cluster::Error::Interrupted.into()),
            Err(Halt::Failed(error)) => violations.push(Violation::new("cut short", error.to_string())),
            Err(Halt::Stuck(what)) => violations.push(Violation::new("stuck", what)),
        }
        let last_status = latest.status()?;
        drop(guard);

        ids.extend(latest.config().nodes().map(|(_, node)| node.id.clone()));
        for id in ids {
            let log = std::fs::read(cluster.log_path(&id))?;
            violations.extend(judge::judge_log(&id, &String::from_utf8_lossy(&log), &injuries));
        }
        violations.extend(judge::judge(&operations));
        let tally = Tally { lost_majorities: play.lost_majorities, ..Tally::of(&operations, &injuries) };
        if tally.committed == 0 {
            violations.push(Violation::new("stuck", "nothing committed, so nothing was tested".to_owned()));
        }
        let timeline = timeline::draw(cluster.config(), &operations, &injuries, &tally, &violations);
        let findings = Findings { violations, tally, timeline };
        if !findings.violations.is_empty() {
            evidence::keep(&self.dir, &findings, &operations, &injuries, &last_status)?;
        }
        Ok(findings)
    }
}

/// Why a round ended early. Unless the user asked for that, its record is judged all the same.
pub(crate) enum Halt {
    Failed(Error),
    Stuck(String),
    Interrupted,
}

impl<E: Into<Error>> From<E> for Halt {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

/// A round while it runs.
struct Play<'a> {
    load: Load,
    nemesis: Nemesis<'a>,
    /// How long the random faults have gone on.
    stormed: Duration,
    lost_majorities: usize,
    progress: &'a mut dyn FnMut(Progress) -> bool,
}

impl Play<'_> {
    fn run(&mut self, round: &Round) -> Result<(), Halt> {
        self.storm(round.duration / 2)?;
        if self.nemesis.crashes.is_empty() {
            self.scenarios(round.duration / 4, round.seed, &round.dir.join("aside"))?;
        }
        self.storm(round.duration)?;
        self.calm()
    }

    fn storm(&mut self, until: Duration) -> Result<(), Halt> {
        while self.stormed < until && self.nemesis.crashes.is_empty() {
            let started = Instant::now();
            self.nemesis.storm()?;
            self.load.follow(self.nemesis.cluster.config());
            self.tick()?;
            self.stormed += started.elapsed();
        }
        Ok(())
    }

    fn scenarios(&mut self, duration: Duration, seed: u64, attic: &Path) -> Result<(), Halt> {
        self.nemesis.calm()?;
        self.wait_for("every node to take part again", |_, status| status.is_healthy())?;
        self.nemesis.wipe_damaged_disks()?;
        self.wait_for("every wiped node to take part again", |_, status| status.is_healthy())?;

        let (cluster, clock, interrupted) =
            (self.nemesis.cluster.clone(), self.load.clock(), AtomicBool::new(false));
        let mut rng = Rng::with_seed(seed.rotate_left(32));
        let ends: Vec<_> = thread::scope(|scope| {
            let start = |shard| {
                let (cluster, clock, interrupted) = (&*cluster, &*clock, &interrupted);
                let (rng, attic, log) = (rng.fork(), attic.to_owned(), ScenarioLog::default());
                let mut scenarios = Scenarios { cluster, shard, clock, rng, attic, interrupted, log };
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
            self.nemesis.injuries.extend(log.injuries);
            self.lost_majorities += log.lost_majorities;
            result = result.and(end);
        }
        result
    }

    /// Everything must now finish. The data is read twice, the second time from other replicas, as a follower
    /// whose copy has gone wrong shows it only when it leads.
    fn calm(&mut self) -> Result<(), Halt> {
        self.nemesis.calm()?;
        self.wait_for("every node to take part again", |_, status| status.is_healthy())?;
        self.wait_for("every replaced node to end", |play, _| {
            play.nemesis.predecessors().all(|id| play.nemesis.cluster.pid(id).is_none())
        })?;
        self.load.wind_down();
        self.wait_for("every client to learn its outcome", |play, _| play.load.is_idle())?;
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
        self.nemesis.calm()?;
        self.read_everything()
    }

    fn read_everything(&mut self) -> Result<(), Halt> {
        self.load.read_everything();
        self.wait_for("the final reads", |play, _| play.load.is_idle()).map(drop)
    }

    fn tick(&mut self) -> Result<(), Halt> {
        sleep(TICK);
        let (commits, faults) = (self.load.commits(), self.nemesis.injuries.len());
        let go_on = (self.progress)(Progress { elapsed: self.stormed, commits, faults });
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
            let status = self.nemesis.cluster.status()?;
            if done(self, &status) {
                return Ok(status);
            }
            if started.elapsed() > CALM_PATIENCE || self.nemesis.crashes.len() > 10 {
                let problem =
                    status.first_problem().unwrap_or_else(|| "no node reports a problem".to_owned());
                return Err(Halt::Stuck(format!("waited {:.0?} for {what}; {problem}", started.elapsed())));
            }
            self.tick()?;
        }
    }
}
