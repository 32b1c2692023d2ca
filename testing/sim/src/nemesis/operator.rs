//! An operator who changes the rollback tolerance, or truthfully states that no disk was restored from a copy.

use skein_data::ShardId;
use skein_protocol::NodeId;

use super::{Action, Nemesis};
use crate::fault::Fault;
use crate::world::World;

impl Nemesis {
    /// Changes the setting in the shard's config, and restarts the replicas one after another without waiting for any.
    pub(super) fn change_tolerance(&mut self, shard: ShardId, for_us: u64, world: &mut World) {
        let tolerance = self.rng.up_to((world.settings.replicas / 2).into()) as u8;
        if world.rolled_back_disks(shard).count() <= tolerance.into() {
            world.set_rollback_tolerance(shard, tolerance);
            for node in world.replicas_of(shard) {
                let after_us = self.rng.up_to(for_us);
                self.plan(world, after_us, Action::Inject(Fault::Crash, node));
            }
        }
    }

    /// The shard loses power, and `node` is slow to come back.
    pub(super) fn confirm_after_power_cut(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        self.take_down(node, 2 * world.settings.timing.quorum_us + 2 * for_us, world);
        world.replicas_of(node.shard).filter(|&peer| peer != node).for_each(|peer| self.crash(peer, world));
        self.plan(world, for_us, Action::Confirm(node.shard));
    }

    pub(super) fn take_down(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        world.crash(node, 0);
        self.plan(world, for_us, Action::Start(node));
    }

    /// Does what `skein confirm-not-restored` does, and makes sure that the statement is true.
    pub(super) fn confirm(&mut self, shard: ShardId, world: &mut World) {
        let complete =
            world.replicas_of(shard).filter_map(|node| world.status(node)).filter(|status| status.complete);
        if complete.count() > usize::from(world.settings.replicas / 2) && !self.is_operator_working(shard) {
            world.confirm_truthfully(shard);
        }
    }
}
