//! Hurts nodes at random, and mends each a little later.
//!
//! Any number of nodes may be down, paused or cut off at once, and the next blow does not wait for a node to
//! get over the last. The one limit is that each shard has at most one bad disk, so that it must heal by itself. The
//! [scenarios](crate::scenario) go beyond that.
//!
//! This file picks and strikes the blows. [`disks`] has those that harm data, [`mending`] ends them all, and [`upkeep`] is
//! what an operator does meanwhile.

mod disks;
mod injury;
mod mending;
mod upkeep;

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use skein_cluster::{ClusterStatus, Fault, LocalCluster, NodeId};

use self::disks::BadDisk;
pub use self::injury::{Harm, Injury};
pub use self::upkeep::MAX_REPLACEMENTS;
use self::upkeep::Upkeep;
use crate::record::Clock;
use crate::{Error, Violation};

/// The mean time between two blows to one shard.
const MEAN_GAP_US: u64 = 2_000_000;
const INJURY_US: std::ops::Range<u64> = 50_000..2_000_000;
const STATUS_PATIENCE: Duration = Duration::from_millis(100);

pub struct Nemesis<'a> {
    /// With every successor so far.
    pub cluster: Arc<LocalCluster>,
    upkeep: Upkeep,
    clock: &'a Clock,
    rng: Rng,
    old_disks: PathBuf,
    next_blow_us: u64,
    /// For each shard.
    bad_disks: Vec<Option<BadDisk>>,
    /// The nodes that are hurt now, with their positions in `injuries`.
    hurt: Vec<(NodeId, usize)>,
    pub injuries: Vec<Injury>,
    /// Nodes that stopped with no reason to.
    pub crashes: Vec<Violation>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &LocalCluster, clock: &'a Clock, rng: Rng, old_disks: PathBuf) -> Self {
        let bad_disks = vec![None; cluster.config().shards.len()];
        let (hurt, injuries, crashes) = Default::default();
        Self {
            cluster: Arc::new(cluster.clone()),
            upkeep: Upkeep::new(&rng),
            clock,
            rng,
            old_disks,
            next_blow_us: MEAN_GAP_US / 2,
            bad_disks,
            hurt,
            injuries,
            crashes,
        }
    }

    /// Does whatever is due.
    pub fn storm(&mut self) -> Result<(), Error> {
        self.mend_until(self.clock.now_us())?;
        self.keep_up()?;
        if self.clock.now_us() >= self.next_blow_us {
            self.strike()?;
            self.next_blow_us =
                self.clock.now_us() + self.rng.u64(..2 * MEAN_GAP_US) / self.bad_disks.len() as u64;
        }
        Ok(())
    }

    /// Kills every leader, to stay down until the next [`calm`](Self::calm).
    pub fn depose_leaders(&mut self, status: &ClusterStatus) -> Result<(), Error> {
        for (place, node) in self.cluster.clone().config().nodes() {
            if status.leader(place.shard).is_some_and(|leader| leader.id == node.id) {
                self.injure(place, Harm::Kill, "leader")?;
            }
        }
        Ok(())
    }

    fn strike(&mut self) -> Result<(), Error> {
        if self.rng.u8(..40) == 0 {
            return self.blackout();
        }
        let status = self.cluster.remote().status(STATUS_PATIENCE)?;
        let shard = self.rng.u16(..status.shards.len() as u16);
        let leads = |id: &str| status.leader(shard).is_some_and(|leader| leader.id == id);
        let well = self.cluster.config().nodes().filter(|(at, _)| at.shard == shard && !self.is_hurt(*at));
        let mut well: Vec<_> = well.collect();
        self.rng.shuffle(&mut well);
        if self.rng.bool() {
            well.sort_by_key(|(_, node)| leads(&node.id));
        }
        let Some((mut place, _)) = well.pop() else { return Ok(()) };
        let mut harm = match self.rng.u8(..10) {
            0..2 => Harm::Kill,
            2..4 => Harm::Pause,
            4..6 => Harm::Cut,
            6..8 => Harm::OldDisk,
            8 => Harm::Wipe,
            _ => Harm::Corrupt,
        };
        if matches!(harm, Harm::Wipe | Harm::OldDisk | Harm::Corrupt) {
            match self.bad_disks[usize::from(shard)] {
                Some(BadDisk::Damaged(bad)) if !self.is_hurt(bad) => (place, harm) = (bad, Harm::Wipe),
                Some(BadDisk::Behind(bad)) if bad == place || status.node(bad).is_active() => {}
                None if self.cluster.config().replicas() > 1 => {}
                _ => harm = Harm::Kill,
            }
        }
        if harm == Harm::OldDisk && !self.old_disks.join(self.id(place)).exists() {
            harm = Harm::Kill;
        }
        self.injure(place, harm, if leads(&self.id(place)) { "leader" } else { "follower" })
    }

    fn injure(&mut self, place: NodeId, harm: Harm, role: &str) -> Result<(), Error> {
        let (id, from_us) = (self.id(place), self.clock.now_us());
        let fault = match harm {
            Harm::Pause => Fault::Pause,
            Harm::Cut => Fault::Cut,
            Harm::Stop => Fault::Stop,
            _ => Fault::Kill,
        };
        if self.apply(fault, place)? {
            let damage = if fault == Fault::Kill { self.treat_disk(place, harm)? } else { String::new() };
            self.note(
                place,
                Injury { node: id, harm, detail: format!("{role}{damage}"), from_us, until_us: 0 },
            );
        }
        Ok(())
    }

    fn blackout(&mut self) -> Result<(), Error> {
        let (cluster, from_us) = (self.cluster.clone(), self.clock.now_us());
        thread::scope(|scope| {
            let kills = cluster
                .config()
                .nodes()
                .map(|(_, node)| scope.spawn(|| cluster.fault(Fault::Kill, &node.id)));
            kills.collect::<Vec<_>>().into_iter().try_for_each(|kill| crate::joined(kill.join()))
        })?;
        for (_, injury) in self.hurt.drain(..) {
            self.injuries[injury].until_us = from_us;
        }
        for (place, node) in cluster.config().nodes() {
            let (node, detail) = (node.id.clone(), String::new());
            self.note(place, Injury { node, harm: Harm::Blackout, detail, from_us, until_us: 0 });
        }
        Ok(())
    }

    fn note(&mut self, place: NodeId, injury: Injury) {
        self.hurt.push((place, self.injuries.len()));
        self.injuries.push(Injury { until_us: injury.from_us + self.rng.u64(INJURY_US), ..injury });
    }

    /// Returns false if the node has stopped by itself, which is for [`revive`](Self::revive) to judge.
    fn apply(&self, fault: Fault, place: NodeId) -> Result<bool, Error> {
        match self.cluster.fault(fault, &self.id(place)) {
            Ok(()) => Ok(true),
            Err(_) if self.cluster.pid(&self.id(place)).is_none() => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn is_hurt(&self, place: NodeId) -> bool {
        self.hurt.iter().any(|(hurt, _)| *hurt == place)
    }

    fn id(&self, place: NodeId) -> String {
        self.cluster.config().node(place).id.clone()
    }
}
