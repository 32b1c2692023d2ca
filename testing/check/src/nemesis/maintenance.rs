//! Planned maintenance during the random faults: stopping and replacing nodes.
//!
//! A replaced node always comes back a little later, with its old disk and its old config. It must then end by itself.

use std::sync::Arc;

use fastrand::Rng;
use skein_cluster::{Fault, NodeId};

use super::state::{BadDisk, FAULT_DURATION_US, Maintenance, Nemesis, Predecessor, STATUS_PATIENCE};
use crate::Error;
use crate::fault_log::{FaultKind, InjectedFault};

/// The time between two stops, and between two replacements.
const GAP_US: u64 = 6_000_000;

/// Each takes new ports.
pub const MAX_REPLACEMENTS: usize = 20;

impl Maintenance {
    pub fn new(storm: &Rng) -> Self {
        Self {
            rng: Rng::with_seed(!storm.get_seed()),
            turns: 1,
            due_us: GAP_US / 2,
            predecessors: Vec::new(),
        }
    }
}

impl Nemesis<'_> {
    pub(super) fn keep_up(&mut self) -> Result<(), Error> {
        let now_us = self.clock.now_us();
        self.wake_predecessors(now_us);
        if now_us < self.maintenance.due_us {
            return Ok(());
        }
        // Turns that fell due during the scenarios are not made up for.
        self.maintenance.due_us = self.maintenance.due_us.max(now_us.saturating_sub(GAP_US)) + GAP_US / 2;
        self.maintenance.turns += 1;
        let config = self.cluster.config();
        let status = self.cluster.remote().status(STATUS_PATIENCE)?;
        let may_replace = self.maintenance.turns.is_multiple_of(2)
            && config.replicas() > 1
            && self.maintenance.predecessors.len() < MAX_REPLACEMENTS;
        // A successor's empty disk is its shard's one bad disk.
        let can_spare_disk = |place: NodeId| match self.bad_disks[usize::from(place.shard)] {
            Some(BadDisk::Damaged(bad)) => bad == place,
            Some(BadDisk::Behind(bad)) => bad == place || status.node(bad).is_active(),
            None => true,
        };
        let places = config
            .nodes()
            .map(|(place, _)| place)
            .filter(|&place| !self.is_faulty(place) && !self.is_being_removed(place.shard));
        let places: Vec<_> = places.filter(|&place| !may_replace || can_spare_disk(place)).collect();
        let Some(place) = self.maintenance.rng.choice(places) else { return Ok(()) };
        let role = status.node(place).role.map_or("down".into(), |role| role.to_string());
        if may_replace { self.replace(place, &role) } else { self.inject(place, FaultKind::Stop, &role) }
    }

    fn replace(&mut self, place: NodeId, role: &str) -> Result<(), Error> {
        let (id, from_us, rng) = (self.id(place), self.clock.now_us(), &mut self.maintenance.rng);
        let ways = [(Fault::Kill, Fault::Restart), (Fault::Pause, Fault::Resume), (Fault::Cut, Fault::Heal)];
        let ((fault, remedy), until_us) =
            (ways[rng.usize(..ways.len())], from_us + rng.u64(FAULT_DURATION_US));
        if !self.apply(fault, place)? {
            return Ok(());
        }
        let replaced = Arc::new(self.cluster.replace(&id, None)?);
        let cluster = std::mem::replace(&mut self.cluster, replaced);
        self.reload()?;
        self.bad_disks[usize::from(place.shard)] = Some(BadDisk::Behind(place));
        let detail = format!("{role}, after a {fault:?}, by {}", self.id(place));
        self.fault_log.push(InjectedFault {
            node: id.clone(),
            kind: FaultKind::Replace,
            detail,
            from_us,
            until_us,
        });
        self.maintenance.predecessors.push(Predecessor { cluster, id, remedy: Some((remedy, until_us)) });
        Ok(())
    }

    pub(super) fn wake_predecessors(&mut self, due_us: u64) {
        for Predecessor { cluster, id, remedy } in &mut self.maintenance.predecessors {
            if let Some((remedy, _)) = remedy.take_if(|(_, at_us)| *at_us <= due_us) {
                // This fails if the node is turned away at once, as it should be.
                cluster.fault(remedy, id).ok();
            }
        }
    }

    /// The nodes that have been replaced.
    pub fn predecessors(&self) -> impl Iterator<Item = &str> {
        self.maintenance.predecessors.iter().map(|predecessor| predecessor.id.as_str())
    }
}
