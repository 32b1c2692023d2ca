//! Moving slots, beside whatever else a seed does.

use skein_data::limits::MAX_COST_BYTES;
use skein_data::{InSlot, SLOTS, ShardId, SlotMap};
use skein_protocol::{Mark, MoveOrder, NodeId, Settings};

use super::sequences::Reaction;
use super::workload::Kind;
use super::{Action, Nemesis, Theme};
use crate::world::{Trigger, World};

/// One seed in this many moves slots. It shares no factor with the periods of the themes.
pub(super) const PERIOD: u64 = 7;

/// The seed of the `number`th run that moves slots.
pub fn seed_with_moves(number: u64) -> u64 {
    number.wrapping_mul(PERIOD).wrapping_add(PERIOD - 1)
}

fn has_moves(seed: u64) -> bool {
    seed % PERIOD == PERIOD - 1
}

pub(super) fn configure(seed: u64, settings: &mut Settings) {
    if !has_moves(seed) {
        return;
    }
    settings.slots = SlotMap::even(settings.slots.shards().max(2));
    // The reference model applies a lower limit to the parts of the founding map.
    settings.limits.max_cost_bytes = MAX_COST_BYTES;
}

impl Nemesis {
    pub(super) fn plan_moves(&mut self, seed: u64, theme: Theme) {
        use Kind::*;
        if !has_moves(seed) {
            return;
        }
        if theme == Theme::Drawn && self.rng.percent(50) {
            let concerned = self.rng.mix(&[Flush, Walk, Walk, Resend, Limit, Fields, Batch, Script, Read]);
            self.workload.mix.extend(concerned);
        }
        (self.moves_left, self.reactions_to_moves) = (self.rng.pick(&[0, 2, 4]), self.rng.pick(&[6, 12, 20]));
        for _ in 0..self.rng.pick(&[1, 2, 3]) {
            let at_us = self.begins_us + self.rng.up_to(self.ends_us - self.begins_us);
            self.event_queue.add(at_us, Action::Move(None));
        }
    }

    /// Requests and faults meet each step of a move, and slots that have arrived may move on, or back.
    pub(super) fn react_to_move(&mut self, trigger: Trigger, node: NodeId, world: &World) {
        let Trigger::Mark(
            mark @ (Mark::MoveBegan | Mark::SlotsSealed | Mark::SlotsArrived | Mark::MoveCancelled),
        ) = trigger
        else {
            return;
        };
        if self.reactions_to_moves == 0 {
            return;
        }
        self.reactions_to_moves -= 1;
        let span_us = self.ticks(if mark == Mark::MoveBegan { &[20, 60] } else { &[0, 4, 12] });
        self.ends_us = self.ends_us.max(world.now_us() + span_us + 40 * self.tick_us);
        self.over_us = self.over_us.max(self.ends_us);
        for _ in 0..self.rng.pick(&[0, 1, 2, 4]) {
            let (after_us, kind) = (self.rng.up_to(span_us), self.rng.pick(&self.workload.mix));
            let near = self.rng.percent(50).then_some(node);
            self.plan(world, after_us, Action::Ask(kind, near));
        }
        if self.rng.percent(15) {
            let (fault, peer) =
                (self.rng.pick(&self.fault_mix), self.rng.pick(&Vec::from_iter(world.nodes())));
            match self.rng.percent(60) {
                true => self.react(Reaction::Inject(fault), node, world),
                false => self.plan(world, span_us / 2, Action::Inject(fault, peer)),
            }
        }
        if matches!(mark, Mark::SlotsArrived | Mark::MoveCancelled) && self.moves_left > 0 {
            self.moves_left -= 1;
            let after_us = self.ticks(&[1, 10, 30]);
            self.plan(world, after_us, Action::Move(Some(node)));
        }
    }

    /// Gives an order for one of the slots that the workload uses, and perhaps its neighbours. `source` owns it, if it owns any.
    pub(super) fn order_move(&mut self, source: Option<NodeId>, world: &mut World) {
        let (rng, shards) = (&mut self.rng, world.settings.slots.shards());
        let asked = source.unwrap_or_else(|| rng.pick(&Vec::from_iter(world.nodes())));
        let map = world.slot_map(asked).clone();
        let used = (0..shards).map(|shard| self.workload.key_named(shard, "").slot());
        let used =
            Vec::from_iter(used.chain(self.workload.twins.iter().filter_map(|twin| twin.database.slot())));
        let own = Vec::from_iter(
            used.iter().copied().filter(|&slot| source.is_some_and(|it| it.shard == map.owner(slot))),
        );
        let slot = rng.pick(if own.is_empty() { &used } else { &own });
        let (run, from) = map.runs().find(|(run, _)| run.contains(&slot)).expect("every slot has an owner");
        let (first, last) = (rng.pick(&[slot, *run.start()]), rng.pick(&[slot, *run.end(), SLOTS - 1]));
        let to = (from + 1 + rng.index(usize::from(shards) - 1) as ShardId) % shards;
        let bytes_per_s = rng.pick(&[u64::MAX, u64::MAX, 100_000_000 / self.tick_us]);
        match world.leader(from).zip(world.leader(to)) {
            Some((leader, _)) => world.move_slots(leader, MoveOrder { first, last, to, bytes_per_s }),
            None if world.now_us() < self.ends_us => self.plan(world, 8 * self.tick_us, Action::Move(source)),
            None => {}
        }
    }
}
