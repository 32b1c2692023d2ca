//! Injects the planned fault into a local cluster, and heals it afterwards.

use std::thread;
use std::time::{Duration, Instant};

use skein_cluster::Fault::{Cut, Heal, Kill, Pause, Reboot, Restart, Resume, Stop, Wipe};
use skein_cluster::{ClusterStatus, LocalCluster, RemoteCluster, Role, ShardConfig};
use skein_data::ShardId;

use crate::clock::{Clock, Micros, SECOND};
use crate::progress::{Progress, ProgressSink};
use crate::results::{Criterion, Event};
use crate::threads::on_threads;
use crate::workload::{AFTERMATH, Railway};
use crate::{Error, Fault};

const STUTTER: Micros = 200_000;
/// How long before a fault its target is looked up, so that the looking does not delay it.
const AIMING: Micros = 300_000;

/// A rolling restart takes one node of several shards at a time if there are more shards than this.
const MAX_BATCHES: usize = 8;
const RETURN_PATIENCE: Duration = Duration::from_secs(60);

type Action = skein_cluster::Fault;

pub(crate) struct FaultInjector<'a> {
    cluster: &'a LocalCluster,
    fault: Fault,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a LocalCluster, fault: Fault) -> Result<Self, Error> {
        if cluster.config().replicas() == 1
            && !matches!(fault, Fault::ShardDown | Fault::ShardReboot | Fault::CrashAll)
        {
            return Err(Error::Plan("this fault needs followers; use a cluster with --replicas 3".into()));
        }
        Ok(Self { cluster, fault })
    }

    /// Returns what it did, once the fault is healed.
    pub fn inject_planned(
        self,
        railway: &Railway,
        clock: Clock,
        tell: ProgressSink,
    ) -> Result<Vec<Event>, Error> {
        let scene = FaultRun { cluster: self.cluster, shard: railway.busiest_shard(), clock, tell };
        let from_us = railway.plan.onset(self.fault.span());
        let (to_us, end_us) = (from_us + self.fault.span(), railway.plan.duration_us());
        match self.fault {
            Fault::Kill | Fault::FollowerKill => {
                let victim = scene.aim(self.fault == Fault::Kill, from_us)?;
                let killed = scene.blow(from_us, &victim, &[Kill], "killed")?;
                clock.block_until(end_us + SECOND);
                scene.apply(&victim.nodes, &[Restart])?;
                Ok(vec![killed])
            }
            Fault::Pause | Fault::FollowerPause => {
                let victim = scene.aim(self.fault == Fault::Pause, from_us)?;
                let paused = scene.blow(from_us, &victim, &[Pause], "paused")?;
                Ok(vec![paused, scene.blow(to_us, &victim, &[Resume], "resumed")?])
            }
            Fault::Cut => {
                let victim = scene.aim(true, from_us)?;
                let cut = scene.blow(from_us, &victim, &[Cut], "cut off")?;
                Ok(vec![cut, scene.blow(to_us, &victim, &[Heal], "reconnected")?])
            }
            Fault::FollowerWipe => {
                let victim = scene.aim(false, from_us)?;
                let wiped = scene.blow(from_us, &victim, &[Kill, Wipe, Restart], "wiped")?;
                // The rebuild may take any time, and none of it may show.
                Ok(vec![Event { until_us: end_us, ..wiped }])
            }
            Fault::FollowerReboot => {
                let victim = scene.aim(false, from_us)?;
                let rebooted = scene.blow(from_us, &victim, &[Kill, Reboot], "rebooted")?;
                Ok(vec![Event { until_us: end_us, ..rebooted }])
            }
            Fault::ShardReboot => {
                let victim = scene.all_of(Some(scene.shard), Criterion::Contained);
                let rebooted = scene.blow(from_us, &victim, &[Kill, Reboot], "rebooted")?;
                Ok(vec![Event { until_us: to_us + AFTERMATH, ..rebooted }])
            }
            Fault::Stutter => scene.stutter(from_us, to_us).map(|event| vec![event]),
            Fault::ShardDown => {
                let victim = scene.all_of(Some(scene.shard), Criterion::Outage);
                let down = Event { until_us: to_us, ..scene.blow(from_us, &victim, &[Kill], "killed")? };
                let back = scene.blow(to_us, &victim, &[Restart], "restarted")?;
                Ok(vec![down, Event { criterion: Criterion::Contained, ..back }])
            }
            Fault::CrashAll => {
                let victim = scene.all_of(None, Criterion::Nothing);
                let crash = scene.blow(from_us, &victim, &[Kill, Restart], "killed and restarted")?;
                Ok(vec![Event { until_us: to_us + AFTERMATH, ..crash }])
            }
            Fault::RollingRestart => scene.roll(Restart, "restarted", end_us).map(|event| vec![event]),
            Fault::RollingReboot => scene.roll(Reboot, "rebooted", end_us).map(|event| vec![event]),
            Fault::Outside => Ok(Vec::new()),
        }
    }
}

pub(crate) struct FaultRun<'a> {
    pub cluster: &'a LocalCluster,
    pub shard: ShardId,
    pub clock: Clock,
    pub tell: ProgressSink<'a>,
}

pub(crate) struct Victim {
    name: String,
    pub nodes: Vec<String>,
    shard: Option<ShardId>,
    criterion: Criterion,
}

impl FaultRun<'_> {
    /// The shard's leader, or one of its followers, as of shortly before `at_us`.
    pub fn aim(&self, at_leader: bool, at_us: Micros) -> Result<Victim, Error> {
        self.clock.block_until(at_us.saturating_sub(AIMING));
        let shard = self.only(&self.cluster.config().shards[usize::from(self.shard)..][..1]);
        let (role, criterion) = if at_leader {
            (Role::Leader, Criterion::Failover)
        } else {
            (Role::Follower, Criterion::Unnoticed)
        };
        for _ in 0..50 {
            let status = shard.status(ClusterStatus::TIMEOUT)?;
            if let Some(node) = status.nodes().find(|node| node.role == Some(role)) {
                let (name, nodes) = (format!("{role} {}", node.id), vec![node.id.clone()]);
                return Ok(Victim { name, nodes, shard: Some(self.shard), criterion });
            }
            thread::sleep(Duration::from_millis(20));
        }
        Err(Error::Fault(format!("shard {} has no {role} to strike; see `skein status`", self.shard)))
    }

    /// The cluster as if it had no other shards, so that asking it troubles nobody else.
    fn only(&self, shards: &[ShardConfig]) -> RemoteCluster {
        let mut part = self.cluster.remote().clone();
        part.config.shards = shards.to_vec();
        part
    }

    /// Every node of a shard, or of the cluster.
    pub fn all_of(&self, shard: Option<ShardId>, criterion: Criterion) -> Victim {
        let nodes = self.cluster.config().nodes().filter(|(place, _)| shard.is_none_or(|s| s == place.shard));
        let name = shard.map_or("every node".into(), |shard| format!("all of shard {shard}"));
        Victim { name, nodes: nodes.map(|(_, node)| node.id.clone()).collect(), shard, criterion }
    }

    pub fn blow(
        &self,
        at_us: Micros,
        victim: &Victim,
        actions: &[Action],
        verb: &str,
    ) -> Result<Event, Error> {
        self.clock.block_until(at_us);
        let at_us = self.clock.now();
        self.apply(&victim.nodes, &actions[..1])?;
        let event = Event {
            surely_us: self.clock.now(),
            ..Event::new(format!("{} {verb}", victim.name), victim.shard, at_us, victim.criterion)
        };
        self.apply(&victim.nodes, &actions[1..])?;
        (self.tell)(Progress::Note(format!("At {:.1} s: {}.", f64::from(at_us) / 1e6, event.what)));
        Ok(event)
    }

    /// Does each of `actions` to all of `nodes` at once.
    fn apply(&self, nodes: &[String], actions: &[Action]) -> Result<(), Error> {
        actions.iter().try_for_each(|&action| match nodes {
            [node] => self.apply_to(node, action),
            _ => on_threads(nodes.len(), |node| self.apply_to(&nodes[node], action)).map(drop),
        })
    }

    /// A node that is to be rebooted has been stopped, so nothing reads its files in again.
    fn apply_to(&self, node: &str, action: Action) -> Result<(), Error> {
        if action == Reboot {
            self.cluster.drop_page_cache(node)?;
        }
        Ok(self.cluster.fault(action, node)?)
    }

    /// Restarts every node, each once the last is back. It begins at once, for it takes as long as it takes.
    fn roll(&self, start: Action, verb: &str, end_us: Micros) -> Result<Event, Error> {
        self.clock.block_until(SECOND);
        let config = self.cluster.config();
        for replica in 0..config.replicas() {
            for shards in config.shards.chunks(config.shards.len().div_ceil(MAX_BATCHES)) {
                let nodes: Vec<_> = shards.iter().map(|shard| shard.nodes[replica].id.clone()).collect();
                self.apply(&nodes, &[Stop, start])?;
                self.wait_until_whole(&self.only(shards))?;
            }
        }
        let until_us = self.clock.now();
        if until_us > end_us {
            let took_s = until_us.div_ceil(SECOND);
            return Err(Error::Fault(format!(
                "the restarts outlasted the load; give a --duration well over {took_s}s"
            )));
        }
        (self.tell)(Progress::Note(format!(
            "At {:.1} s: every node has been {verb}.",
            f64::from(until_us) / 1e6
        )));
        Ok(Event {
            until_us,
            ..Event::new(format!("every node {verb} in turn"), None, SECOND, Criterion::Seamless)
        })
    }

    fn wait_until_whole(&self, shards: &RemoteCluster) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            let status = shards.status(ClusterStatus::TIMEOUT)?;
            match status.first_problem() {
                None => return Ok(()),
                Some(problem) if began.elapsed() > RETURN_PATIENCE => {
                    return Err(Error::Fault(format!("a restarted node is not back; {problem}")));
                }
                Some(_) => thread::sleep(Duration::from_millis(20)),
            }
        }
    }

    fn stutter(&self, from_us: Micros, to_us: Micros) -> Result<Event, Error> {
        for at_us in (from_us..to_us).step_by(SECOND as usize) {
            let victim = self.aim(true, at_us)?;
            let paused = self.blow(at_us, &victim, &[Pause], "paused for 200 ms")?;
            self.clock.block_until(paused.at_us + STUTTER);
            self.apply(&victim.nodes, &[Resume])?;
        }
        let what = "leader paused for 200 ms once a second".into();
        Ok(Event { until_us: to_us, ..Event::new(what, Some(self.shard), from_us, Criterion::Contained) })
    }
}
