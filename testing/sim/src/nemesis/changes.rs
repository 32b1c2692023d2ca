//! Reading changes and making marks, beside whatever else a seed does.

use super::{Action, Nemesis};
use crate::world::World;

/// One seed in this many has a reader. It shares no factor with the periods of the themes and the moves.
const PERIOD: u64 = 5;

impl Nemesis {
    pub(super) fn plan_reading(&mut self, seed: u64, world: &mut World) {
        if seed % PERIOD != PERIOD - 1 {
            return;
        }
        world.follow_changes();
        let Self { rng, event_queue, workload, begins_us, ends_us, tick_us, .. } = self;
        let nodes = Vec::from_iter(world.nodes());
        let sometime_us = |rng: &mut crate::rng::Rng| *begins_us + rng.up_to(*ends_us - *begins_us);
        let first_us = if rng.percent(70) { *begins_us } else { sometime_us(rng) };
        nodes.iter().for_each(|&node| event_queue.add(first_us, Action::Tick(node)));
        for _ in 0..rng.pick(&[0, 5, 20]) {
            event_queue.add(sometime_us(rng).max(first_us), Action::Tick(rng.pick(&nodes)));
        }
        for _ in 0..rng.pick(&[0, 0, 1, 3]) {
            let at_us = sometime_us(rng);
            event_queue.add(at_us, Action::Mark(rng.pick(&nodes)));
            for _ in 0..rng.pick(&[0, 3]) {
                event_queue.add(at_us + rng.up_to(12 * *tick_us), Action::Ask(rng.pick(&workload.mix), None));
            }
        }
    }
}
