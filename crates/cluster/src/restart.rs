//! Restarts every node of a cluster that goes on serving.
//!
//! One node goes first, alone, so that a program or a config that cannot start costs one replica. Then each shard goes at its own pace:
//! a replica stops only if the shard [can spare it](ShardWatch), and the next waits until it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use hyper::Method;
use skein_config::NodeConfig;
use skein_data::ShardId;
use skein_format::{NodeId, Role};
use skein_monitoring::spare::ShardWatch;

use crate::remote::TIMEOUT;
use crate::{ClusterStatus, Error, RemoteCluster, Target, Turn};

/// How long it waits for a shard to have a replica to spare, before it skips the shard.
const SPARE_TIMEOUT: Duration = Duration::from_secs(5);
/// The same once it has begun on a shard, or if another command has the shard's turn. A killed command's turn lapses before that.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const REPORT_EVERY: Duration = Duration::from_secs(10);

/// A starting node keeps a core busy, and makes its shard elect a leader. The machine's other nodes need the rest.
const CORES_PER_RESTART: usize = 4;

/// What to restart, and how.
pub struct RollingRestart<'a> {
    /// The nodes of a local cluster are started with its handle's program. Others restart themselves.
    pub target: &'a Target,
    /// The most shards that lack a replica at one time. By default it is as many as the machines have cores for.
    pub shards_at_once: Option<usize>,
    /// How long a node may take to start and to catch up.
    pub timeout: Duration,
    /// Whether to restart even a node without which its shard stops.
    pub force: bool,
    /// Once this says so, no further node is stopped.
    pub interrupted: &'a (dyn Fn() -> bool + Sync),
    /// Takes lines of progress.
    pub report: &'a (dyn Fn(String) + Sync),
}

/// How far a rolling restart has come.
#[derive(Debug, Default)]
pub struct Restarted {
    /// The nodes that have restarted and caught up.
    pub nodes: BTreeSet<String>,
    /// Which servers were left alone, and why.
    pub skipped: BTreeSet<String>,
    /// The shards that need no restart, since they are being removed.
    pub leaving: BTreeSet<ShardId>,
}

struct Run<'a> {
    plan: &'a RollingRestart<'a>,
    cluster: RemoteCluster,
    began: Instant,
    has_failed: AtomicBool,
    result: Mutex<Restarted>,
}

/// The work on one shard.
struct ShardRun<'a> {
    run: &'a Run<'a>,
    shard: ShardId,
    /// Keeps out other restarts, and replacements.
    turn: Turn,
    watch: ShardWatch,
}

/// How many nodes can start at once without taking the processor from those that serve. All shards may begin on the same machines.
fn room_for_restarts(status: &ClusterStatus, replicas: usize) -> usize {
    let cores =
        status.nodes().filter_map(|node| Some((&node.client.host, node.status.as_ref()?.cores as usize)));
    let machines = BTreeMap::from_iter(cores);
    let room: usize = machines.values().map(|cores| (cores / CORES_PER_RESTART).max(1)).sum();
    (room / machines.len().clamp(1, replicas)).max(1)
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl RollingRestart<'_> {
    /// Returns once every node has been restarted or skipped. After one node has failed to come back, no other is stopped.
    pub fn run(&self) -> Result<Restarted, Error> {
        let (cluster, (has_failed, result)) = (self.target.remote().refreshed()?, Default::default());
        let run = Run { plan: self, cluster, began: Instant::now(), has_failed, result };
        let mut shards = Vec::from_iter(run.cluster.config.shard_ids());
        let status = run.cluster.status(STATUS_TIMEOUT)?;
        if status.nodes().all(|node| node.status.is_none() && !run.was_left_down(&node.id)) {
            let (node, problem) = ("some node".to_owned(), status.first_problem().unwrap_or_default());
            return Err(Error::MustAnswer { node, problem });
        }
        shards.retain(|&shard| status.shards.get(shard.into()).is_some());
        // The first to go is one that an earlier command has left unfinished, or else one of a shard that can spare it.
        shards.sort_by_key(|&shard| {
            let nodes = || status.shards[usize::from(shard)].nodes.iter();
            (
                status.shards[usize::from(shard)].is_leaving,
                !nodes().any(|node| run.was_left_down(&node.id)),
                !nodes().all(|node| node.is_active()),
            )
        });
        let is_skipped = !run.on(shards[0]).restart(1)?;
        let at_once =
            self.shards_at_once.unwrap_or_else(|| room_for_restarts(&status, run.cluster.config.replicas()));
        let queue = Mutex::new(shards.iter().skip(is_skipped.into()));
        let work = || {
            let mut shards = std::iter::from_fn(|| locked(&queue).next());
            let result = shards.try_for_each(|&shard| run.on(shard).restart(usize::MAX).map(drop));
            run.has_failed.fetch_or(result.is_err(), Relaxed);
            result
        };
        let errors = thread::scope(|scope| {
            let workers = Vec::from_iter((0..at_once.min(shards.len())).map(|_| scope.spawn(work)));
            let join = |it: thread::ScopedJoinHandle<_>| {
                it.join().unwrap_or_else(|it| std::panic::resume_unwind(it))
            };
            Vec::from_iter(workers.into_iter().map(join).filter_map(Result::err))
        });
        if let Some(cause) = errors.into_iter().min_by_key(|error| matches!(error, Error::Interrupted)) {
            return Err(cause);
        }
        let mut result = std::mem::take(&mut *locked(&run.result));
        let learners = run.cluster.config.learners.iter();
        result.skipped.extend(
            learners.map(|it| format!("{}: it is a learner, and has yet to take its place", it.node.id)),
        );
        Ok(result)
    }
}

impl Run<'_> {
    fn on(&self, shard: ShardId) -> ShardRun<'_> {
        let turn = Turn::new(&self.cluster, NodeId { shard, replica: 0 });
        ShardRun { run: self, shard, turn, watch: ShardWatch::default() }
    }

    /// Whether an earlier restart has stopped this node of a local cluster, and not got it to run again.
    fn was_left_down(&self, id: &str) -> bool {
        matches!(self.plan.target, Target::Local(local) if local.restart_note(id).exists() && local.pid(id).is_none())
    }

    /// Whether any node of the cluster knows that this shard is leaving, or has been removed.
    fn has_left(&self, shard: ShardId) -> bool {
        let status = self.cluster.status(STATUS_TIMEOUT);
        status.is_ok_and(|status| status.shards.get(shard.into()).is_none_or(|it| it.is_leaving))
    }

    fn carry_on(&self) -> Result<(), Error> {
        if self.has_failed.load(Relaxed) || (self.plan.interrupted)() {
            Err(Error::Interrupted)
        } else {
            Ok(())
        }
    }
}

impl ShardRun<'_> {
    /// Restarts up to `most` of the replicas that are left. Returns false if it has to skip them.
    fn restart(mut self, most: usize) -> Result<bool, Error> {
        match self.restart_some(most) {
            Ok(Ok(())) => return Ok(true),
            Err(Error::Interrupted) => return Err(Error::Interrupted),
            _ if self.is_leaving() || self.run.has_left(self.shard) => {
                locked(&self.run.result).leaving.insert(self.shard)
            }
            Ok(Err(why)) => locked(&self.run.result).skipped.insert(why),
            Err(error) => return Err(error),
        };
        Ok(false)
    }

    /// The nodes of such a shard say that they are stopping, and then end for good.
    fn is_leaving(&self) -> bool {
        let nodes = &self.run.cluster.config.shards[usize::from(self.shard)].nodes;
        let mut lists = nodes.iter().filter_map(|node| Some(&self.watch.status(&node.id)?.shards)).peekable();
        if lists.peek().is_none() {
            return self.run.has_left(self.shard);
        }
        lists.any(|list| list.leaving.contains(&self.shard) || list.removed.contains(&self.shard))
    }

    /// The inner error says which were skipped, and why.
    fn restart_some(&mut self, most: usize) -> Result<Result<(), String>, Error> {
        let Run { cluster, result, plan, .. } = self.run;
        let nodes = &cluster.config.shards[usize::from(self.shard)].nodes;
        for _ in 0..most {
            let left = Vec::from_iter(nodes.iter().filter(|node| !locked(result).nodes.contains(&node.id)));
            if left.is_empty() {
                break;
            }
            let node = match self.choose(&left, left.len() < nodes.len())? {
                Ok(node) => node,
                Err(why) => {
                    let ids = Vec::from_iter(left.iter().map(|node| node.id.as_str()));
                    return Ok(Err(format!("{}: {why}", ids.join(", "))));
                }
            };
            self.restart_node(node)?;
            let mut result = locked(result);
            result.nodes.insert(node.id.clone());
            let (done, all) = (result.nodes.len(), cluster.config.nodes().count());
            let version = self.watch.status(&node.id).map_or("", |status| &status.version);
            (plan.report)(format!("{} is back, with version {version} ({done} of {all}).", node.id));
        }
        Ok(Ok(()))
    }

    /// Waits for the shard's turn, and for one of these that may be stopped now. The leader comes last, so that it hands over once.
    fn choose<'n>(
        &mut self,
        left: &[&'n NodeConfig],
        has_begun: bool,
    ) -> Result<Result<&'n NodeConfig, String>, Error> {
        let (run, shard) = (self.run, self.shard);
        let take_turn = |this: &Self| match this.turn.try_take() {
            true => Ok(()),
            false => Err(format!("another `skein restart` or `skein replace` is at work on shard {shard}")),
        };
        if let Err(why) = self.wait(BUSY_TIMEOUT, take_turn)? {
            return Ok(Err(why));
        }
        let is_promising = has_begun && left.iter().all(|node| self.watch.status(&node.id).is_some());
        self.wait(if is_promising { BUSY_TIMEOUT } else { SPARE_TIMEOUT }, |this| {
            take_turn(this)?;
            if let Some(node) = left.iter().find(|node| run.was_left_down(&node.id)) {
                return Ok(*node);
            }
            let answering = left.iter().filter_map(|&node| Some((node, this.watch.status(&node.id)?.role)));
            let next = answering.min_by_key(|(node, role)| {
                (this.watch.can_count_on(&node.id).is_ok(), *role == Role::Leader)
            });
            let (node, _) = next.ok_or("no answer")?;
            match this.watch.can_spare(&node.id) {
                Err(why) if !run.plan.force => Err(format!("shard {shard} has no replica to spare: {why}")),
                _ => Ok(node),
            }
        })
    }

    fn restart_node(&mut self, node: &NodeConfig) -> Result<(), Error> {
        let (Run { cluster, plan, .. }, id) = (self.run, &node.id);
        let started_ms = self.watch.status(id).map(|status| status.started_ms);
        // A shard that was down need not come up by a restart.
        let must_catch_up = self.watch.leader().is_some();
        match plan.target {
            Target::Local(local) => local.restart_gently(id)?,
            Target::Remote(_) => {
                match cluster.call(
                    node,
                    Method::POST,
                    &format!("/restart/{}", started_ms.unwrap_or(0)),
                    TIMEOUT,
                ) {
                    // An idle node can be gone before it has answered.
                    Ok(_) | Err(Error::Unreachable { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        let back = self.wait(plan.timeout, |this| {
            this.turn.try_take();
            match this.watch.status(id) {
                _ if this.run.was_left_down(id) => Ok(()),
                Some(status) if Some(status.started_ms) == started_ms => Err(format!("{id} has yet to stop")),
                Some(_) if !must_catch_up => Ok(()),
                _ => this.watch.can_count_on(id),
            }
        })?;
        back.map_err(|problem| Error::NotBack {
            node: id.clone(),
            waited_s: plan.timeout.as_secs(),
            problem,
        })?;
        if let Target::Local(local) = plan.target {
            local.check_alive(id)?;
            std::fs::remove_file(local.restart_note(id)).ok();
        }
        Ok(())
    }

    /// Looks at the shard until `check` passes, or for `timeout`, and returns what that has last said.
    fn wait<T>(
        &mut self,
        timeout: Duration,
        check: impl Fn(&Self) -> Result<T, String>,
    ) -> Result<Result<T, String>, Error> {
        let (began, mut reports) = (Instant::now(), 1);
        loop {
            let replicas = self.run.cluster.replicas_of(self.shard, STATUS_TIMEOUT)?;
            self.watch.see(replicas, self.run.began.elapsed().as_micros() as u64);
            self.run.carry_on()?;
            match check(self) {
                Err(why) if began.elapsed() < timeout && !self.is_leaving() => {
                    if began.elapsed() > reports * REPORT_EVERY {
                        (self.run.plan.report)(format!("Waiting: {why}."));
                        reports += 1;
                    }
                    sleep(LOOK_EVERY);
                }
                verdict => return Ok(verdict),
            }
        }
    }
}
