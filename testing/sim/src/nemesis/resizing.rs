//! Adding a shard and removing one, beside whatever else a seed with moves does.

use skein_data::{RosterChange, ShardId, SlotMap};
use skein_protocol::{MoveOrder, Settings};

use super::moves::{PERIOD, seed_with_moves};
use super::workload::Kind;
use super::{Action, Nemesis};
use crate::world::World;

/// Only the seeds between these resize their clusters.
const FIRST_SEED: u64 = PERIOD << 58;
const LAST_SEED: u64 = FIRST_SEED + (1 << 56);

/// The seed of the `number`th run that resizes its cluster.
pub fn seed_with_resizing(number: u64) -> u64 {
    FIRST_SEED + seed_with_moves(number % (1 << 52))
}

fn resizes(seed: u64) -> bool {
    (FIRST_SEED..LAST_SEED).contains(&seed)
}

/// The last shard is not one of the founding ones.
pub(super) fn configure(seed: u64, settings: &mut Settings) {
    if resizes(seed) {
        let shards = settings.slots.shards().max(2);
        (settings.slots, settings.listed_shards) = (SlotMap::even(shards - 1), (0..shards).collect());
    }
}

/// Takes the operators' next step, and returns whether all is done. The leaver's machines go as soon as any node knows of its removal.
pub(crate) fn resize(world: &mut World, leaver: ShardId) -> bool {
    let map = world.latest_map();
    let others = Vec::from_iter(map.active().filter(|&shard| shard != leaver));
    if map.shards() < world.settings.slots.shards() {
        // Each leader is asked by another operator, with other servers.
        for leader in Vec::from_iter(map.active().filter_map(|shard| world.leader(shard))) {
            world.change_roster(leader, RosterChange::Add(map.shards(), vec![format!("{leader:?}").into()]));
        }
    } else if map.roster().is_removed(leaver) {
        world.take_away(leaver);
        return true;
    } else if let Some(leader) = world.leader(leaver) {
        match map.slots(leaver).next().map(|slots| slots.into_inner()) {
            Some((first, last)) => {
                let to = world.rng.pick(&others);
                world.move_slots(leader, MoveOrder { first, last, to, bytes_per_s: u64::MAX })
            }
            None if map.is_active(leaver) => world.change_roster(leader, RosterChange::Leave(leaver)),
            None if world.checkers.changes.as_ref().is_some_and(|it| !it.has_ended(leaver)) => {
                world.tick(leader)
            }
            None => world.change_roster(leader, RosterChange::Remove(leaver)),
        }
    }
    false
}

impl Nemesis {
    pub(super) fn plan_resizing(&mut self, seed: u64, world: &World) {
        if resizes(seed) {
            self.leaver = Some(self.rng.index(world.settings.slots.shards().into()) as ShardId);
            self.event_queue.add(self.begins_us, Action::Resize(self.rng.pick(&[10, 25, 40])));
        }
    }

    /// Requests, faults and other moves meet each step.
    pub(super) fn go_on_resizing(&mut self, steps_left: u8, world: &mut World) {
        if steps_left == 0 || self.leaver.is_none_or(|leaver| resize(world, leaver)) {
            return;
        }
        let span_us = self.ticks(&[4, 10, 20]);
        self.ends_us = self.ends_us.max(world.now_us() + span_us + 20 * self.tick_us);
        self.over_us = self.over_us.max(self.ends_us);
        let (node, kind) = (self.rng.pick(&Vec::from_iter(world.nodes())), self.rng.pick(&self.workload.mix));
        let fault = Action::Inject(self.rng.pick(&self.fault_mix), node);
        for (percent, action) in [
            (70, Action::Ask(kind, None)),
            (10, Action::Ask(Kind::Flush, None)),
            (10, fault),
            (15, Action::Move(None)),
        ] {
            if self.rng.percent(percent) {
                let after_us = self.rng.up_to(span_us);
                self.plan(world, after_us, action);
            }
        }
        self.plan(world, span_us, Action::Resize(steps_left - 1));
    }
}
