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
