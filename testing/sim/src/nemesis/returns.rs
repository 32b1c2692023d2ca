//! Disks and servers that a shard has gone on without, and that turn up again.

use skein_data::ShardId;
use skein_protocol::NodeId;

use super::{Action, Nemesis};
use crate::disk::Disk;
use crate::world::World;

impl Nemesis {
    pub(super) fn unmount(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        if !world.machine(node).has_bad_disk() && self.can_spare_disk(node, world) {
            self.crash(node, world);
            world.unmount(node);
            let after_us = self.rng.pick(&[1, 3]) * for_us;
            self.plan(world, after_us, Action::Mount(node));
        }
    }

    /// The volume is no copy, so it needs no tolerance. Half the time the shard loses power too, and one peer stays down.
    pub(super) fn mount(&mut self, node: NodeId, world: &mut World) {
        if !self.can_spare_disk(node, world) {
            return;
        }
        self.crash(node, world);
        world.mount(node);
        if self.rng.percent(50) {
            let (absent, for_us) = (self.peer(node, world), world.settings.timing.quorum_us);
            self.confirm_after_power_cut(absent, for_us, world);
        }
    }

    pub(super) fn replace_for_a_while(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        if self.can_spare_disk(node, world) {
            world.replace(node, [0, 0]);
            world.crash_spare(node.shard);
            world.start(node);
            self.plan(world, 2 * for_us, Action::ReturnPredecessor(node.shard, 2 * for_us));
        }
    }

    pub(super) fn return_predecessor(&mut self, shard: ShardId, for_us: u64, world: &mut World) {
        if !world.replicas_of(shard).any(|node| world.has_learner(node)) {
            world.restart_spare(shard);
            world.reroute(shard, [100, 100]);
            self.plan(world, for_us, Action::StopPredecessor(shard));
        }
    }

    pub(super) fn wipe_beside_old_disks(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        if !self.involve_operator(node.shard, world) {
            return;
        }
        let replicas = world.settings.replicas;
        let spared = self.rng.up_to((replicas / 2).into()) as u8;
        for step in 0..replicas - spared {
            let victim = NodeId { replica: (node.replica + step) % replicas, ..node };
            self.crash(victim, world);
            match self
                .backups
                .get(&victim)
                .filter(|copy| copy.log.hard.complete && world.can_roll_back(victim))
            {
                Some(copy) => _ = world.swap_disk(victim, copy.clone()),
                None => {
                    let disk = Box::new(world.swap_disk(victim, Disk::default()));
                    self.plan(world, for_us * u64::from(1 + step), Action::RestoreDisk(victim, disk));
                }
            }
        }
    }
}
