//! How the nemesis injects each [`DiskFault`].

use skein_env::sim::{Fill, Hang};
use skein_protocol::NodeId;

use super::{Action, Nemesis};
use crate::fault::{DiskFault, Fault};
use crate::volume::VolumeFault;
use crate::world::{Topic, World};

impl Nemesis {
    pub(super) fn inject_disk_fault(&mut self, fault: DiskFault, node: NodeId, world: &mut World) {
        let node = self.rng.pick(&[node, world.leader(node.shard).unwrap_or(node)]);
        if fault.damages() && !self.can_spare_disk(node, world) {
            return;
        }
        let for_us = self.ticks(&[3, 10, 30, 120, 300]) + self.rng.up_to(10 * self.tick_us);
        self.over_us = self.over_us.max(world.now_us() + for_us);
        world.trace(node, Topic::Fault, || format!("FAULT {fault:?} for {for_us} us"));
        world.coverage.count(fault, 1);
        let volume_fault = match fault {
            DiskFault::Fill => VolumeFault::Fill(Fill::Leaving(self.rng.pick(&[0, 8 << 10, 64 << 10]))),
            DiskFault::FillContinuously => VolumeFault::Fill(Fill::Greedy),
            DiskFault::HangWrites => VolumeFault::Hang(Hang::Writes),
            DiskFault::HangAll => VolumeFault::Hang(Hang::All),
            DiskFault::LoseWrites => VolumeFault::LoseWrites,
            DiskFault::FailReads => VolumeFault::FailReads,
            DiskFault::FailWrites => {
                // A process that has seen a write fail cannot write again.
                self.plan(world, for_us, Action::Inject(Fault::Crash, node));
                VolumeFault::FailWrites
            }
            DiskFault::Damage | DiskFault::CrashAndDamage => {
                if fault == DiskFault::CrashAndDamage {
                    self.crash(node, world);
                }
                return (0..self.rng.pick(&[1, 2, 4])).for_each(|_| world.damage(node));
            }
        };
        world.inject_volume_fault(node, volume_fault, for_us);
    }
}
