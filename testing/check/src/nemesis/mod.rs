//! Injects random faults into nodes, and heals each a little later.
//!
//! Any number of nodes may be down, paused or cut off at once, and the next fault does not wait for a node to
//! get over the last. The one limit is that each shard has at most one bad disk, so that it must heal by itself, or
//! after a true statement if it restarts beside a lost disk. The [scenarios](crate::scenario) go beyond that.
//!
//! This file chooses and injects the faults. [`disks`] has the disk faults, [`healing`] ends all faults, and
//! [`maintenance`] and [`resizing`] are what operators do meanwhile.

mod disks;
mod healing;
mod maintenance;
mod resizing;
mod state;

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use fastrand::Rng;
use skein_cluster::{ClusterStatus, Fault, LocalCluster, NodeId, SiteFault};

pub use self::maintenance::MAX_REPLACEMENTS;
pub use self::resizing::{MAX_ADDITIONS, OPERATOR};
use self::state::{BadDisk, Maintenance};
use self::state::{FAULT_DURATION_US, STATUS_PATIENCE};
pub use self::state::{Nemesis, Resizer};
use crate::Error;
use crate::fault_log::{FaultKind, InjectedFault};
use crate::history::Clock;

/// The mean time between two faults to one shard.
const MEAN_GAP_US: u64 = 2_000_000;

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &LocalCluster, clock: &'a Clock, rng: Rng, old_disks: PathBuf) -> Self {
        let bad_disks = vec![None; cluster.config().shards.len()];
        let (faulty, fault_log, crashes) = Default::default();
        Self {
            cluster: Arc::new(cluster.clone()),
            maintenance: Maintenance::new(&rng),
            resizer: None,
            clock,
            rng,
            old_disks,
            next_fault_us: MEAN_GAP_US / 2,
            bad_disks,
            faulty,
            fault_log,
            crashes,
        }
    }

    /// Does whatever is due.
    pub fn tick(&mut self) -> Result<(), Error> {
        self.heal_until(self.clock.now_us())?;
        self.keep_up()?;
        self.resize(true)?;
        if self.clock.now_us() >= self.next_fault_us {
            self.inject_random()?;
            self.next_fault_us = self.clock.now_us()
                + self.rng.u64(..2 * MEAN_GAP_US) / self.cluster.config().shard_ids().count() as u64;
        }
        Ok(())
    }

    /// Kills every leader, to stay down until the next [`heal_all`](Self::heal_all).
    pub fn depose_leaders(&mut self, status: &ClusterStatus) -> Result<(), Error> {
        for (place, node) in self.cluster.clone().config().nodes() {
            if status.leader(place.shard).is_some_and(|leader| leader.id == node.id) {
                self.inject(place, FaultKind::Kill, "leader")?;
            }
        }
        Ok(())
    }

    fn inject_random(&mut self) -> Result<(), Error> {
        if self.rng.u8(..40) == 0 {
            return self.blackout();
        } else if !self.cluster.config().sites.is_empty() && self.rng.u8(..8) == 0 {
            return self.lose_site();
        }
        let status = self.cluster.remote().status(STATUS_PATIENCE)?;
        self.confirm_beside_lost_disks(&status);
        let rank = self.rng.u16(..status.shards.len() as u16);
        let shard = status.shards.iter().nth(rank.into()).expect("it is below their number").id;
        let leads = |id: &str| status.leader(shard).is_some_and(|leader| leader.id == id);
        let well = self.cluster.config().nodes().filter(|(at, _)| at.shard == shard && !self.is_faulty(*at));
        let mut well: Vec<_> = well.collect();
        self.rng.shuffle(&mut well);
        if self.rng.bool() {
            well.sort_by_key(|(_, node)| leads(&node.id));
        }
        let Some((mut place, _)) = well.pop() else { return Ok(()) };
        let mut kind = match self.rng.u8(..10) {
            0 => FaultKind::Kill,
            1 => FaultKind::Reboot,
            2..4 => FaultKind::Pause,
            4..6 => FaultKind::Cut,
            6..8 => FaultKind::OldDisk,
            8 => FaultKind::Wipe,
            _ => FaultKind::Corrupt,
        };
        if matches!(kind, FaultKind::Wipe | FaultKind::OldDisk | FaultKind::Corrupt) {
            match self.bad_disks[usize::from(shard)] {
                Some(BadDisk::Damaged(bad)) if !self.is_faulty(bad) => (place, kind) = (bad, FaultKind::Wipe),
                Some(BadDisk::Behind(bad)) if bad == place || status.node(bad).is_active() => {}
                None if self.cluster.config().replicas() > 1 => {}
                _ => kind = FaultKind::Kill,
            }
        }
        if kind == FaultKind::OldDisk && !self.old_disks.join(self.id(place)).exists() {
            kind = FaultKind::Kill;
        }
        self.inject(place, kind, if leads(&self.id(place)) { "leader" } else { "follower" })
    }

    fn inject(&mut self, place: NodeId, kind: FaultKind, role: &str) -> Result<(), Error> {
        let (id, from_us) = (self.id(place), self.clock.now_us());
        let fault = match kind {
            FaultKind::Pause => Fault::Pause,
            FaultKind::Cut => Fault::Cut,
            FaultKind::Stop => Fault::Stop,
            _ => Fault::Kill,
        };
        if self.apply(fault, place)? {
            let damage = if fault == Fault::Kill { self.treat_disk(place, kind)? } else { String::new() };
            self.note(
                place,
                InjectedFault { node: id, kind, detail: format!("{role}{damage}"), from_us, until_us: 0 },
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
        for (_, injected) in self.faulty.drain(..) {
            self.fault_log[injected].until_us = from_us;
        }
        for (place, node) in cluster.config().nodes() {
            let (node, detail) = (node.id.clone(), String::new());
            self.note(place, InjectedFault { node, kind: FaultKind::Blackout, detail, from_us, until_us: 0 });
        }
        Ok(())
    }

    /// Those of its nodes that have a fault already keep that one.
    fn lose_site(&mut self) -> Result<(), Error> {
        let (cluster, from_us) = (self.cluster.clone(), self.clock.now_us());
        let site = self.rng.choice(&cluster.config().sites.names).expect("there are sites");
        let kind = if self.rng.bool() { FaultKind::SiteOff } else { FaultKind::SiteCut };
        let (until_us, noted) = (from_us + FAULT_DURATION_US.end, self.fault_log.len());
        for (place, node) in cluster.config().nodes().filter(|(_, node)| node.zone.as_ref() == Some(site)) {
            if !self.is_faulty(place) && (kind == FaultKind::SiteCut || self.apply(Fault::Pause, place)?) {
                self.faulty.push((place, self.fault_log.len()));
                let (node, detail) = (node.id.clone(), format!("site {site}"));
                self.fault_log.push(InjectedFault { node, kind, detail, from_us, until_us });
            }
        }
        if kind == FaultKind::SiteCut && self.fault_log.len() > noted {
            // A node may end before it answers, which is for `revive` to judge.
            _ = cluster.site_fault(SiteFault::CutSite, &site.to_string());
        }
        Ok(())
    }

    fn note(&mut self, place: NodeId, injected: InjectedFault) {
        self.faulty.push((place, self.fault_log.len()));
        self.fault_log
            .push(InjectedFault { until_us: injected.from_us + self.rng.u64(FAULT_DURATION_US), ..injected });
    }

    /// Returns false if the node has stopped by itself, which is for [`revive`](Self::revive) to judge.
    fn apply(&self, fault: Fault, place: NodeId) -> Result<bool, Error> {
        match self.cluster.fault(fault, &self.id(place)) {
            Ok(()) => Ok(true),
            Err(_) if self.cluster.pid(&self.id(place)).is_none() || self.is_being_removed(place.shard) => {
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn is_faulty(&self, place: NodeId) -> bool {
        self.faulty.iter().any(|(faulty, _)| *faulty == place)
    }

    fn id(&self, place: NodeId) -> String {
        self.cluster.config().node(place).id.clone()
    }
}
