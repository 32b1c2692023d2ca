//! The founders in the simulated config, and formatted disks.

use skein_data::ShardId;
use skein_format::{FolderId, Founders, HardState, NodeId};

use super::World;
use crate::disk::Disk;

impl World {
    /// Formats every node's disk, and names those in the config.
    pub(super) fn init(&mut self) {
        for node in self.nodes() {
            let folder = FolderId(self.number(node) as u64);
            self.founders.push(folder);
            self.machine_mut(node).disk = Disk::formatted(folder);
        }
    }

    pub(super) fn founders(&self, shard: ShardId) -> Founders<'_> {
        let replicas = usize::from(self.settings.replicas);
        Founders { cluster: 0, shard, folders: &self.founders[usize::from(shard) * replicas..][..replicas] }
    }

    /// Has an operator name another folder for `node` in the config, with a hash to match.
    pub fn edit_founder(&mut self, node: NodeId, folder: FolderId) {
        let number = self.number(node);
        self.founders[number] = folder;
    }

    /// An empty disk, which somebody may have formatted.
    pub(crate) fn empty_disk(&mut self) -> Disk {
        if self.rng.percent(50) { Disk::formatted(FolderId(self.rng.any())) } else { Disk::default() }
    }

    /// The id of the node's disk, if that is formatted and unused, and the hard state that a start puts in its place.
    pub(super) fn first_state(&self, node: NodeId) -> Option<(FolderId, HardState)> {
        let (me, machine) = (self.replica_on(node), self.machine(node));
        let folder = machine.disk.folder?;
        Some((folder, self.founders(me.shard).first_state(me.replica, machine.generation, folder)))
    }
}
