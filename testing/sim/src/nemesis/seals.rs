//! Restarts of a process alone, which leave its seal.

use skein_protocol::NodeId;

use super::{Action, Nemesis};
use crate::fault::Fault;
use crate::world::World;

impl Nemesis {
    pub(super) fn kill_or_crash(&mut self, node: NodeId, world: &mut World) {
        if self.rng.percent(50) { self.kill(node, world) } else { self.crash(node, world) }
    }

    pub(super) fn kill_beside_outage(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        self.take_down(node, 4 * for_us, world);
        for _ in 0..3 {
            let (peer, after_us) = (self.peer(node, world), self.rng.up_to(2 * for_us));
            self.plan(world, after_us, Action::Kill(peer));
        }
        self.plan(world, 3 * for_us, Action::Inject(Fault::BackUp, node));
    }

    pub(super) fn duplicate_and_resume(
        &mut self,
        node: NodeId,
        leader: NodeId,
        for_us: u64,
        world: &mut World,
    ) {
        self.start_duplicate(node, leader, for_us, world);
        let after_us = self.rng.up_to(2 * for_us);
        self.plan(world, after_us, Action::ResumeSpare(node.shard));
    }

    pub(super) fn plan_reboots(&mut self, fault: Fault, node: NodeId, for_us: u64, world: &mut World) {
        let stopping_us = world.settings.timing.election_us + self.rng.up_to(30 * self.tick_us);
        if fault == Fault::PlannedReboot {
            world.deposit_seal(node);
            return self.plan(world, stopping_us, Action::Inject(Fault::StopForReboot, node));
        }
        let long_us = 2 * (stopping_us + for_us);
        for step in 0..world.settings.replicas / 2 {
            let replica = (node.replica + step) % world.settings.replicas;
            self.take_down(NodeId { replica, ..node }, 2 * long_us, world);
        }
        for _ in 0..2 {
            let (peer, after_us) = (self.peer(node, world), self.rng.up_to(long_us));
            self.plan(world, after_us, Action::Inject(Fault::PlannedReboot, peer));
        }
    }

    pub(super) fn stop_for_reboot(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        let has_recovered = world.machine(node).process.as_ref().is_some_and(|process| process.recovered);
        let may_clone = has_recovered && self.can_spare_disk(node, world) && world.can_roll_back(node);
        let copy = world.disk(node);
        self.backups.insert(node, copy.clone());
        if may_clone && self.rng.percent(30) {
            let percents = self.plan_overlap(node, for_us, world);
            world.duplicate(node, percents);
            world.swap_disk(node, copy);
            let after_us = self.ticks(&[0, 0, 3, 30]).min(for_us);
            self.plan(world, after_us, Action::ResumeSpare(node.shard));
        } else {
            self.kill_or_crash(node, world);
        }
    }

    /// The copy may also be one from this very instant, which lacks only the save that is under way.
    pub(super) fn restore_in_place(&mut self, node: NodeId, world: &mut World) {
        let backup = self.backups.get(&node).cloned().filter(|_| self.rng.percent(60));
        let copy = backup.unwrap_or_else(|| world.disk(node));
        self.kill(node, world);
        if self.can_spare_disk(node, world) && world.can_roll_back(node) {
            world.restore_in_place(node, copy);
        }
    }
}
