//! The state and the helpers that one shard's scenarios share.

use crate::error::{Halt, LIVENESS_TIMEOUT, TICK};
use crate::history::Clock;
use crate::operator::confirm_if_asked;
use crate::{FaultKind, InjectedFault};
use fastrand::Rng;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Fault, LocalCluster, NodeReport, ShardStatus};
use skein_data::ShardId;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

pub(super) const PROBE_PATIENCE: Duration = Duration::from_secs(1);

/// Runs the scenarios on one shard.
pub struct Scenarios<'a> {
    pub cluster: &'a LocalCluster,
    pub shard: ShardId,
    pub clock: &'a Clock,
    pub rng: Rng,
    /// Where folders are put aside.
    pub spare_dir: PathBuf,
    pub interrupted: &'a AtomicBool,
    pub log: ScenarioLog,
}

/// What the scenarios did.
#[derive(Default)]
pub struct ScenarioLog {
    pub fault_log: Vec<InjectedFault>,
    /// How often most of the shard's nodes said at once that they had lost their disks.
    pub lost_majorities: usize,
}

impl Scenarios<'_> {
    /// The shard's nodes, in a random order.
    pub(super) fn shuffled_nodes(&mut self) -> Vec<String> {
        let nodes = &self.cluster.config().shards[usize::from(self.shard)].nodes;
        let mut ids: Vec<_> = nodes.iter().map(|node| node.id.clone()).collect();
        self.rng.shuffle(&mut ids);
        ids
    }

    /// Does the same to several nodes at the same moment.
    pub(super) fn fault_all(&self, fault: Fault, ids: &[String]) -> Result<(), Halt> {
        thread::scope(|scope| {
            let faults: Vec<_> = ids.iter().map(|id| scope.spawn(|| self.cluster.fault(fault, id))).collect();
            Ok(faults.into_iter().try_for_each(|fault| crate::joined(fault.join()))?)
        })
    }

    /// Records a fault that lasts until the next [`note_healed`](Self::note_healed) of that node.
    pub(super) fn note(&mut self, id: &str, kind: FaultKind, detail: &str) {
        let (node, detail, from_us) = (id.to_owned(), detail.to_owned(), self.clock.now_us());
        self.log.fault_log.push(InjectedFault { node, kind, detail, from_us, until_us: from_us });
    }

    pub(super) fn note_healed(&mut self, id: &str) {
        if let Some(injected) = self.log.fault_log.iter_mut().rfind(|injected| injected.node == id) {
            injected.until_us = self.clock.now_us();
        }
    }

    pub(super) fn pause(&mut self, range_ms: std::ops::RangeInclusive<u64>) -> Result<(), Halt> {
        let until = Instant::now() + Duration::from_millis(self.rng.u64(range_ms));
        while Instant::now() < until {
            self.tick()?;
        }
        Ok(())
    }

    pub(super) fn tick(&self) -> Result<(), Halt> {
        sleep(TICK);
        if self.interrupted.load(Relaxed) { Err(Halt::Interrupted) } else { Ok(()) }
    }

    pub(super) fn status(&self) -> Result<ShardStatus, Halt> {
        Ok(self.cluster.status()?.shards[self.shard.into()].clone())
    }

    /// Waits until all nodes but those that are `down` take part, and the shard has committed a write.
    pub(super) fn wait_until_serving(&self, down: &[String], after: &str) -> Result<(), Halt> {
        self.help_until_serving(down, after, |_| {})
    }

    /// The same, where no node is on an old copy. If the shard waits for a lost disk or for those that are `down`, it is told so.
    pub(super) fn confirm_until_serving(&self, down: &[String], after: &str) -> Result<(), Halt> {
        self.help_until_serving(down, after, |status| confirm_if_asked(self.cluster, status, down))
    }

    fn help_until_serving(
        &self,
        down: &[String],
        after: &str,
        help: impl Fn(&ShardStatus),
    ) -> Result<(), Halt> {
        let started = Instant::now();
        loop {
            let status = self.status()?;
            help(&status);
            let absent = status.nodes.iter().find(|node| !node.is_active() && !down.contains(&node.id));
            if absent.is_none() && status.leader().is_some_and(|leader| self.commits(leader)) {
                return Ok(());
            }
            if started.elapsed() > LIVENESS_TIMEOUT {
                let problem =
                    absent.and_then(|node| Some(format!("{}: {}", node.id, node.problem.as_ref()?)));
                let (shard, problem) = (self.shard, problem.unwrap_or_else(|| "it commits nothing".into()));
                return Err(Halt::Stuck(format!(
                    "waited {LIVENESS_TIMEOUT:?} for shard {shard} after {after}; {problem}"
                )));
            }
            self.tick()?;
        }
    }

    pub(super) fn commits(&self, leader: &NodeReport) -> bool {
        let map = self.cluster.config().slot_map();
        let mut keys = (0_u64..).map(|number| format!("probe:{number}"));
        let key = keys.find(|key| map.shard_of(key.as_bytes()) == self.shard).expect("every shard has slots");
        let connection = Connection::open_as(&leader.client, self.cluster.credentials(), PROBE_PATIENCE);
        connection.is_ok_and(|mut open| matches!(open.call(&format!("SET {key} 1")), Ok(Reply::Status(_))))
    }
}
