//! A server that has been replaced, or whose node has been started a second time elsewhere, and does not know it.
//!
//! Its process and disk move to a spare machine, of which each shard has one, and go on as before under the same
//! replica's name. Real nodes soon refuse to talk to it. Here nobody does: what is meant for the replica goes to the
//! one server or the other at random, for as long as both live.

use skein_data::ShardId;
use skein_protocol::{GroupMessage, Message, NodeId, Recover};

use super::machine::Predecessor;
use super::{Local, Machine, Topic, World};

/// The name of a shard's spare machine.
pub(super) fn spare(shard: ShardId) -> NodeId {
    NodeId { shard, replica: b'z' - b'a' }
}

impl World {
    /// Gives `node` a new machine, which is yet to be started. The old one runs on if it ran.
    pub fn replace(&mut self, node: NodeId, percents: [u64; 2]) {
        self.move_to_spare(node, percents);
        self.machine_mut(node).generation += 1;
    }

    /// The same, but the new machine has the same generation, as if the node were started on a second host by mistake.
    pub fn duplicate(&mut self, node: NodeId, percents: [u64; 2]) {
        self.move_to_spare(node, percents);
        for machine in [node, spare(node.shard)] {
            self.machine_mut(machine).has_duplicate = true;
        }
    }

    fn move_to_spare(&mut self, node: NodeId, percents: [u64; 2]) {
        self.stop_predecessor(node.shard);
        // The operator's command has ended by now.
        self.machine_mut(node).process.iter_mut().for_each(|process| process.confirm_until_us = 0);
        self.trace(node, Topic::Fault, || format!("is replaced, and lives on as {:?}", spare(node.shard)));
        if self.machine(node).process.is_none() && self.has_real_storage() {
            // It may be loading its disk.
            self.crash(node, 0);
        }
        let Machine { generation, wall_offset_us, .. } = *self.machine(node);
        let process_id = self.new_process_id();
        let successor = Machine { generation, process_id, wall_offset_us, ..Machine::new() };
        let old = std::mem::replace(self.machine_mut(node), successor);
        let predecessor = old.process.is_some().then_some(Predecessor { replica: node, percents });
        *self.machine_mut(spare(node.shard)) = Machine { predecessor, ..old };
        let calls = self.checkers.history.calls.iter_mut();
        calls.filter(|call| call.node == node).for_each(|call| call.node = spare(node.shard));
    }

    /// Changes how much of what is sent to its replica the shard's former server gets.
    pub fn reroute(&mut self, shard: ShardId, percents: [u64; 2]) {
        self.machine_mut(spare(shard)).predecessor.iter_mut().for_each(|old| old.percents = percents);
    }

    /// A process that has been superseded ends, and its service manager starts it again. One on a spare machine runs on,
    /// for safety must not depend on its ending.
    pub(super) fn restart_superseded(&mut self, node: NodeId) {
        if self.replica_on(node) == node {
            self.kill(node, 0);
            self.schedule(self.conditions.delay_us, node, Local::Start);
        }
    }

    /// Cuts the power of the shard's former server, which may be [restarted](Self::restart_spare).
    pub(crate) fn crash_spare(&mut self, shard: ShardId) {
        self.crash(spare(shard), 0);
    }

    pub(crate) fn stop_predecessor(&mut self, shard: ShardId) {
        self.crash(spare(shard), 0);
        let machine = self.machine_mut(spare(shard));
        (machine.predecessor, machine.is_learner) = (None, false);
    }

    /// The replica that a machine takes itself to be.
    pub(crate) fn replica_on(&self, machine: NodeId) -> NodeId {
        self.machine(machine).predecessor.map_or(machine, |predecessor| predecessor.replica)
    }

    /// The machine whose disk counts as `replica`'s. Of a node that runs twice, that is the one which recovered last.
    pub(super) fn latest_machine(&self, replica: NodeId) -> NodeId {
        let (own, other) = (self.machine(replica), self.machine(spare(replica.shard)));
        let has_taken_over = self.replica_on(spare(replica.shard)) == replica
            && other.generation == own.generation
            && other.last_recovered_us > own.last_recovered_us;
        if has_taken_over { spare(replica.shard) } else { replica }
    }

    /// Notes that `machine` has recovered, and so has taken over from a twin, if it has one.
    pub(super) fn prevail(&mut self, machine: NodeId) {
        self.machine_mut(machine).has_lost_to_duplicate = false;
        self.machine_mut(machine).has_filling_duplicate = false;
        let replica = self.replica_on(machine);
        if self.latest_machine(replica) != replica {
            self.machine_mut(replica).has_lost_to_duplicate = true;
        }
    }

    /// Notes whether a twin on the spare machine is about to outdate its replica's other disk.
    pub(super) fn watch_twin(&mut self, sender: NodeId, message: &Message) {
        if let Message::Group(_, GroupMessage::Recover(Recover { filler: Some(_), .. })) = message {
            let replica = self.replica_on(sender);
            if replica != sender && self.machine(replica).generation == self.machine(sender).generation {
                self.machine_mut(replica).has_filling_duplicate = true;
            }
        }
    }

    /// The machine that gets something sent to `replica`.
    pub(super) fn recipient(&mut self, replica: NodeId, from_outside: bool) -> NodeId {
        let predecessor = self.machine(spare(replica.shard)).predecessor;
        match predecessor.filter(|predecessor| predecessor.replica == replica) {
            Some(old) if self.rng.percent(old.percents[usize::from(from_outside)]) => spare(replica.shard),
            _ => replica,
        }
    }

    /// The machine that runs the process `process_id` of `node`, unless that process has ended.
    pub(super) fn find_process(&self, node: NodeId, process_id: u32) -> Option<NodeId> {
        let moved = Some(spare(node.shard)).filter(|&spare| self.replica_on(spare) == node);
        let promoted = self.replicas_of(node.shard).filter(|_| node == spare(node.shard));
        [node]
            .into_iter()
            .chain(moved)
            .chain(promoted)
            .find(|&machine| self.machine(machine).process_id == process_id)
    }
}
