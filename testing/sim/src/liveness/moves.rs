//! What must hold of slots once the faults have stopped.

use std::collections::BTreeSet;

use skein_data::{MoveId, Ownership, ShardId, SlotMap, Space};
use skein_protocol::{MoveOrder, NodeId};

use super::{LivenessPhase, settled};
use crate::check::{CheckResult, Invariant, ensure};
use crate::world::World;

/// The owners by the latest epochs in any store.
fn true_map(world: &World) -> SlotMap {
    let stores = world.nodes().filter_map(|node| settled::store(world, node));
    stores.fold(world.founding.clone(), |map, store| store.add_to(&map))
}

/// The moves that some store knows to be under way, each with its source.
fn moves_under_way(world: &World) -> BTreeSet<(ShardId, MoveId)> {
    let moves = world.nodes().filter_map(|node| settled::store(world, node)?.shard_state.moving);
    moves.map(|moving| (moving.handover.from, moving.id)).collect()
}

/// Every move has ended without an operator, each slot has one owner, and no other shard has its keys.
pub(super) fn check_moves_ended(world: &World) -> CheckResult {
    let map = true_map(world);
    for (node, store) in world.nodes().filter_map(|node| Some((node, settled::store(world, node)?))) {
        let state = &store.shard_state;
        ensure!(
            state.moving.is_none() && state.leftovers.is_empty(),
            Invariant::Liveness,
            "{node:?} stays at {state:?}"
        );
        let own = Ownership::new(node.shard, &world.founding, state.clone());
        ensure!(
            own.map().slots(node.shard).eq(map.slots(node.shard)),
            Invariant::Agreement,
            "{node:?} has the slots of {:?}, not those of {map:?}",
            own.map()
        );
        ensure!(
            state.roster == *map.roster(),
            Invariant::Agreement,
            "{node:?} has {:?}, not {:?}",
            state.roster,
            map.roster()
        );
        for key in store.data.keys().filter(|key| key.space == Space::Data) {
            ensure!(
                map.shard_of(key) == node.shard,
                Invariant::BoundedMemory,
                "{node:?} keeps {key:?} for good"
            );
        }
    }
    Ok(())
}

impl LivenessPhase<'_> {
    /// Finishes adding the new shard and removing this one, which must succeed now. A move that the faults have doomed must end first, so
    /// the time counts anew from then. No move that begins later gets more time by failing.
    pub(super) fn finish_resizing(&mut self, leaver: ShardId, patience_us: u64) -> CheckResult {
        let owners = |world: &World| Vec::from_iter(true_map(world).runs());
        let (mut inherited, before) = (moves_under_way(self.world), owners(self.world));
        while !crate::nemesis::resize(self.world, leaver) {
            if !inherited.is_empty() && inherited.is_disjoint(&moves_under_way(self.world)) {
                inherited.clear();
                if owners(self.world) == before {
                    self.deadline_us = self.world.now_us() + patience_us;
                }
            }
            let (is_in_time, map) = (self.world.now_us() < self.deadline_us, self.world.latest_map());
            ensure!(
                is_in_time,
                Invariant::Liveness,
                "shard {leaver} never leaves {map:?}, {:?}",
                map.roster()
            );
            super::confirm_beside_lost_disks(self.world);
            self.world.run_until(self.world.now_us() + 20 * self.nemesis.tick_us)?;
        }
        Ok(())
    }

    /// Moves all slots back to where they began, which must succeed now.
    pub(super) fn move_slots_home(&mut self, patience_us: u64) -> CheckResult {
        let mut left = usize::MAX;
        loop {
            let (map, founding) = (true_map(self.world), self.world.founding.clone());
            let away = map.runs().flat_map(|(run, from)| {
                founding.ranges_in(run.clone()).iter().filter(move |home| home.owner != from).map(
                    move |home| {
                        let (first, last) = (home.first.max(*run.start()), home.last.min(*run.end()));
                        (from, MoveOrder { first, last, to: home.owner, bytes_per_s: u64::MAX })
                    },
                )
            });
            let away = Vec::from_iter(away);
            let Some(&(from, order)) = away.first() else { return Ok(()) };
            let slots = away.iter().map(|(_, order)| (order.first..=order.last).len()).sum();
            if std::mem::replace(&mut left, slots) > slots {
                self.deadline_us = self.world.now_us() + patience_us;
            }
            let (is_in_time, last) =
                (self.world.now_us() < self.deadline_us, self.world.move_results().last());
            ensure!(is_in_time, Invariant::Liveness, "{order:?} keeps failing, last with {last:?}");
            let leader = self.world.leader(from).unwrap_or(NodeId { shard: from, replica: 0 });
            self.world.move_slots(leader, order);
            self.world.run_until(self.world.now_us() + 10 * self.nemesis.tick_us)?;
            self.wait_for(|world| check_moves_ended(world).and_then(|()| settled::check_settled(world)))?;
        }
    }
}
