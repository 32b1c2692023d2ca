//! An operator who changes the rollback tolerance, or truthfully states that no disk was restored from a copy.

use skein_data::ShardId;
use skein_protocol::{NodeId, Replicas};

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

    /// `node` is down until it is excluded. Just as it comes back, so many members go down that the rest are a minority.
    pub(super) fn confirm_after_exclusion(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        let timing = &world.settings.timing;
        let (down_us, quorum_us) = (timing.exclusion_us.min(4 * for_us) + 2 * for_us, timing.quorum_us);
        let (replicas, first) = (world.settings.replicas, self.rng.up_to(1) as u8);
        for step in 1..=replicas / 2 {
            let member = NodeId { replica: (node.replica + first + step) % replicas, ..node };
            self.plan(world, down_us, Action::TakeDown(member, 2 * quorum_us + 2 * for_us));
        }
        self.take_down(node, down_us, world);
        self.plan(world, down_us + for_us, Action::Confirm(node.shard));
    }

    pub(super) fn take_down(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        world.crash(node, 0);
        self.plan(world, for_us, Action::Start(node));
    }

    /// Does what `skein confirm-not-restored` does, if the statement is true.
    pub(super) fn confirm(&mut self, shard: ShardId, world: &mut World) {
        let statuses =
            Vec::from_iter(world.replicas_of(shard).filter_map(|node| Some((node, world.status(node)?))));
        let present: Replicas = statuses.iter().map(|(node, _)| node.replica).collect();
        let complete = statuses.iter().filter(|(_, status)| status.complete).count();
        let majority = usize::from(world.settings.replicas / 2 + 1);
        if complete < majority
            || world.rolled_back_disks(shard).any(|node| present.contains(node.replica))
            || self.is_operator_working(shard)
        {
            return;
        }
        let latest = statuses.iter().map(|(_, status)| status.log_ballot).max().unwrap_or_default();
        let electorate = (present.without_all(latest.excluded).len() < majority).then_some(present);
        if electorate.is_some() {
            // The command warns that the shard can then afford no further bad disk.
            self.operated_shards.push(shard);
        }
        world.confirm_not_restored(shard, electorate);
    }
}
