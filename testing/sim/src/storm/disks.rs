//! How the adversary brings about each [`DiskFault`].

use skein_env::sim::{Fill, Hang};
use skein_protocol::NodeId;

use super::{Deed, Storm};
use crate::fault::{DiskFault, Fault};
use crate::world::{Topic, Trouble, World};

impl Storm {
    pub(super) fn strike_disk(&mut self, fault: DiskFault, node: NodeId, world: &mut World) {
        let node = self.dice.pick(&[node, world.leader(node.shard).unwrap_or(node)]);
        if fault.damages() && !self.can_spare_disk(node, world) {
            return;
        }
        let for_us = self.ticks(&[3, 10, 30, 120, 300]) + self.dice.up_to(10 * self.tick_us);
        self.over_us = self.over_us.max(world.now_us() + for_us);
        world.narrate(node, Topic::Fault, || format!("FAULT {fault:?} for {for_us} us"));
        world.coverage.count(fault, 1);
        let trouble = match fault {
            DiskFault::Fill => Trouble::Fill(Fill::Leaving(self.dice.pick(&[0, 8 << 10, 64 << 10]))),
            DiskFault::FillGreedily => Trouble::Fill(Fill::Greedy),
            DiskFault::HangWrites => Trouble::Hang(Hang::Writes),
            DiskFault::HangAll => Trouble::Hang(Hang::All),
            DiskFault::LoseWrites => Trouble::LoseWrites,
            DiskFault::FailReads => Trouble::FailReads,
            DiskFault::FailWrites => {
                // A process that has seen a write fail cannot write again.
                self.plan(world, for_us, Deed::Strike(Fault::Crash, node));
                Trouble::FailWrites
            }
            DiskFault::Damage | DiskFault::CrashAndDamage => {
                if fault == DiskFault::CrashAndDamage {
                    self.crash(node, world);
                }
                return (0..self.dice.pick(&[1, 2, 4])).for_each(|_| world.damage(node));
            }
        };
        world.trouble(node, trouble, for_us);
    }
}
