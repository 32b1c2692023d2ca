//! A fuzzer of legal commands, at extreme sizes and repetition, against real processes.
//!
//! Each round draws one to three [attacks](mod@attack) and runs them at once for a few seconds. Then it sends short commands
//! with long replies, or has two transactions [race](mod@race) at a limit, or has resends race as their [tokens] age. Every other round also sends
//! hostile [scripts]. All the while a
//! [bystander] on every node writes and reads keys of its own on every shard. No node may end, pass its
//! memory limit or send a malformed reply. If the run is timed, then besides no shard may hold an election, and no
//! bystander may wait for long.

mod attack;
mod bystander;
mod client;
mod flood;
mod grammar;
mod race;
mod report;
mod scripts;
mod timeouts;
mod tokens;

use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use skein_cluster::{ClusterStatus, LocalCluster};

use self::attack::Attack;
use self::bystander::Bystanders;
pub use self::bystander::Waits;
use self::race::Race;
pub use self::report::FuzzReport;
use self::timeouts::PATIENCE;
use crate::{Error, HindranceMeter, Violation, joined};

/// All keys are removed once in this many rounds, which bounds the disk that a run takes.
const ROUNDS_PER_FLUSH: u64 = 8;

/// The things that a round can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttackKind {
    /// Floods of large or repeated commands.
    Floods,
    /// Short commands with long replies.
    Replies,
    /// Transactions that race each other at a limit.
    Races,
    /// Lua scripts that run away, or come near a limit.
    Scripts,
}

/// What to run.
#[derive(Clone, Debug)]
pub struct Fuzz {
    /// Round *n* has this seed plus *n*, and its commands depend on nothing else.
    pub seed: u64,
    /// If set, every round does only this.
    pub only: Option<AttackKind>,
    /// The most that a node may ever have resident.
    pub memory_limit_bytes: u64,
    /// The longest that a bystander may wait. `None` checks nothing that depends on the machine's speed.
    pub longest_wait: Option<Duration>,
    /// Whether waits and elections are excused in a round in which the machine has [held up](crate::Hindrance) the nodes.
    pub excuses_busy_machine: bool,
}

impl Fuzz {
    /// Runs rounds on a cluster that is whole, for as long as `go_on` says so after each, or until a node or a bystander has failed.
    pub fn run(
        &self,
        cluster: &LocalCluster,
        mut go_on: impl FnMut(u64, &FuzzReport) -> bool,
    ) -> Result<FuzzReport, Error> {
        let mut elections = count_elections(&cluster.wait_until(PATIENCE, ClusterStatus::is_healthy)?);
        let (bystanders, mut total) = (Bystanders::start(cluster)?, FuzzReport::default());
        let meter = HindranceMeter::start(cluster)?;
        // What a busy machine has done to the nodes may last into the next round.
        let mut was_calm = true;
        for seed in (0..).map(|round| self.seed.wrapping_add(round)) {
            let mut report = self.round(cluster, seed, &bystanders);
            let mut is_alive = self.inspect_nodes(cluster, &mut report);
            if is_alive {
                let (waits, violations) = bystanders.take();
                is_alive = violations.is_empty();
                report.add(FuzzReport { waits, violations, ..FuzzReport::default() });
                let is_complete = |status: &ClusterStatus| status.nodes().all(|node| node.status.is_some());
                let now = count_elections(&cluster.wait_until(PATIENCE, is_complete)?);
                report.elections = now - std::mem::replace(&mut elections, now);
                report.hindrance = meter.take()?;
                let is_calm = report.hindrance.is_slight();
                if (std::mem::replace(&mut was_calm, is_calm) && is_calm) || !self.excuses_busy_machine {
                    self.check_timing(&mut report);
                }
            }
            let goes_on = go_on(seed, &report) && is_alive;
            total.add(report);
            if !goes_on {
                break;
            }
        }
        Ok(total)
    }

    fn round(&self, cluster: &LocalCluster, seed: u64, bystanders: &Bystanders) -> FuzzReport {
        let (config, mut report) = (cluster.config(), FuzzReport::default());
        if seed.is_multiple_of(ROUNDS_PER_FLUSH) {
            report.add(attack::flush(config));
        }
        if self.only.is_none_or(|only| only == AttackKind::Floods) {
            report.add(floods(cluster, seed, bystanders));
        }
        if self.only.map_or(!seed.is_multiple_of(2), |only| only == AttackKind::Scripts) {
            report.add(scripts::run(config, &mut Rng::with_seed(seed).fork()));
        }
        let rng = &mut Rng::with_seed(!seed);
        let second = [AttackKind::Replies, AttackKind::Races][rng.usize(..2)];
        let result = match self.only.unwrap_or(second) {
            AttackKind::Floods | AttackKind::Scripts => return report,
            AttackKind::Replies => Ok(Attack::draw_for_replies(config, rng.fork()).run()),
            AttackKind::Races if rng.u8(..10) == 0 => tokens::run(config, rng),
            AttackKind::Races => {
                let race = Race::draw(config, rng);
                report.attacks.push(format!("{race:?}"));
                race.run(rng)
            }
        };
        match result {
            Ok(more) => report.add(more),
            Err(error) => report.violations.push(Violation::new("race", error.to_string())),
        }
        report
    }

    /// Returns whether all nodes still run.
    fn inspect_nodes(&self, cluster: &LocalCluster, report: &mut FuzzReport) -> bool {
        let files = walkdir::WalkDir::new(cluster.dir()).into_iter().flatten();
        report.peak_disk_bytes = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        let before = report.violations.len();
        for (_, node) in cluster.config().nodes() {
            let id = &node.id;
            match cluster.pid(id).and_then(peak_resident_bytes) {
                None => {
                    report.violations.push(Violation::new("crash", format!("{id}: {}", cluster.log_tail(id))))
                }
                Some(bytes) => {
                    report.peak_memory_bytes = report.peak_memory_bytes.max(bytes);
                    let excess = format!("{id} had {} MiB resident", bytes >> 20);
                    report
                        .violations
                        .extend((bytes > self.memory_limit_bytes).then(|| Violation::new("memory", excess)));
                }
            }
        }
        report.violations.len() == before
    }

    fn check_timing(&self, report: &mut FuzzReport) {
        let Some(longest_wait) = self.longest_wait else { return };
        report.timed_rounds = 1;
        let during = report.attacks.join("; ");
        if report.elections > 0 {
            report.violations.push(Violation::new("election", format!("during {during}")));
        }
        if report.waits.longest > longest_wait {
            report.violations.push(Violation::new("stall", format!("{}, during {during}", report.waits)));
        }
    }
}

/// Runs one round's floods.
fn floods(cluster: &LocalCluster, seed: u64, bystanders: &Bystanders) -> FuzzReport {
    let (mut rng, config) = (Rng::with_seed(seed), cluster.config());
    let attacks: Vec<_> =
        (0..[1, 1, 2, 3][rng.usize(..4)]).map(|_| Attack::draw(config, rng.fork())).collect();
    let floods_with_flushes = attacks.iter().any(Attack::flushes);
    let mut report = FuzzReport::default();
    let run_all = || {
        thread::scope(|scope| {
            let threads: Vec<_> = attacks.into_iter().map(|attack| scope.spawn(|| attack.run())).collect();
            threads.into_iter().for_each(|thread| report.add(joined(thread.join())));
        })
    };
    if floods_with_flushes {
        bystanders.during_flushes(|| {
            run_all();
            wait_until_quiet(cluster);
        })
    } else {
        run_all()
    }
    report
}

/// Nodes go on with what a connection has sent, even once it is closed.
fn wait_until_quiet(cluster: &LocalCluster) {
    let (bystanders, mut busy_at) = (cluster.config().nodes().count() as u64, Instant::now());
    // Whatever keeps this from ending will show in the next round.
    drop(cluster.wait_until(PATIENCE, |status| {
        let mut nodes = status.nodes().filter_map(|node| node.status.as_ref());
        if nodes.any(|node| node.open_transactions > bystanders || node.recent.refused_per_s > 0) {
            busy_at = Instant::now();
        }
        busy_at.elapsed() > Duration::from_secs(1)
    }));
}

fn count_elections(status: &ClusterStatus) -> u64 {
    status.nodes().filter_map(|node| node.status.as_ref()).map(|status| status.elections).sum()
}

/// The kernel's own high-water mark, which misses no peak however short.
fn peak_resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"))?;
    Some(kib.parse::<u64>().ok()? << 10)
}
