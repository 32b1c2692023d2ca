//! How processes use their seals, and the ways in which a disk can change beneath it.

use skein_data::ShardId;
use skein_protocol::{Effect, Epoch, NodeId};
use skein_seal::Stamp;

use super::predecessor::spare;
use super::{Input, Machine, Topic, World};
use crate::check::{CheckResult, Invariant, ensure};
use crate::disk::Disk;

impl Machine {
    /// The real log tells the seal by itself.
    pub(super) fn end_save(&self) {
        if self.runtime.is_none() {
            self.memory.seal.end_save(self.disk.stamp);
        }
    }
}

impl World {
    /// The epoch with which a process that starts now resumes.
    pub(super) fn check_seal(&self, node: NodeId) -> Option<Epoch> {
        let Machine { memory, disk, .. } = self.machine(node);
        if self.has_real_storage() {
            memory.found_epoch
        } else {
            memory.seal().check(disk.stamp, disk.log.hard.complete)
        }
    }

    /// Gives the save that the model of the disk begins a stamp that no other has.
    pub(super) fn stamp_save(&mut self, node: NodeId) {
        let Machine { memory, process_id, .. } = self.machine_mut(node);
        memory.last_stamp = (memory.last_stamp + 1).max(Stamp::from(*process_id) << 32);
        memory.seal.begin_save(memory.last_stamp);
    }

    /// A process may set its seal only for a saved epoch, and only once it has recovered or on a disk that names a deposit.
    pub(super) fn check_sealing(&mut self, node: NodeId, effect: &Effect) -> CheckResult {
        let &Effect::Seal(Some(epoch)) = effect else { return Ok(()) };
        let saved = self.machine(node).disk.log.hard.epochs.of(self.replica_on(node));
        ensure!(
            (self.process(node).recovered || self.names_a_deposit(node)) && epoch == saved,
            Invariant::Durability,
            "{node:?} sets a seal that it has not earned"
        );
        Ok(())
    }

    /// Whether the last save on the node's disk was that of a process which meant to leave its seal with a peer.
    pub fn names_a_deposit(&self, node: NodeId) -> bool {
        self.machine(node).disk.log.hard.lineage.deposit.is_some()
    }

    /// Tells the node that its process is about to end, and that its machine may reboot.
    pub fn deposit_seal(&mut self, node: NodeId) {
        self.input(0, node, Input::DepositSeal);
    }

    /// Kills the node's process, and writes `disk` over its data. The machine and its volume stay as they are.
    pub fn restore_in_place(&mut self, node: NodeId, disk: Disk) -> Disk {
        let binding = self.machine(node).memory.binding;
        let former = self.swap_disk(node, disk);
        self.machine_mut(node).memory.binding = binding;
        former
    }

    /// Kills the node's process, and detaches its volume and attaches it again.
    pub fn reattach_volume(&mut self, node: NodeId) {
        self.kill(node, 0);
        self.trace(node, Topic::Fault, || "has its volume attached anew".into());
        self.machine_mut(node).memory.binding.volume += 1;
    }

    /// Kills the process of the shard's learner or former server, if there is one, and starts it again.
    pub fn resume_spare(&mut self, shard: ShardId) {
        if self.replica_on(spare(shard)) != spare(shard) {
            self.kill(spare(shard), 0);
            self.start(spare(shard));
        }
    }

    /// The epoch of `peer` that the node's disk has.
    pub fn saved_epoch(&self, node: NodeId, peer: NodeId) -> Epoch {
        self.machine(node).disk.log.hard.epochs.of(peer)
    }

    /// Whether a process of the node has set the seal, and none has erased it.
    pub fn has_seal(&self, node: NodeId) -> bool {
        self.machine(node).memory.seal().epoch().is_some()
    }
}
