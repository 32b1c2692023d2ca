//! A planned replacement: a learner copies on the shard's spare machine, and changes places with the node when it is promoted.

use skein_protocol::{Command, NodeId};

use super::machine::Predecessor;
use super::predecessor::spare;
use super::{Input, Machine, Topic, World};

impl World {
    /// Starts a learner with an empty disk, which is to replace `node`. It gets nothing that other nodes send to the replica.
    pub fn start_learner(&mut self, node: NodeId) {
        self.stop_predecessor(node.shard);
        self.trace(node, Topic::Fault, || format!("gets a learner, {:?}", spare(node.shard)));
        let generation = self.machine(node).generation + 1;
        let predecessor = Some(Predecessor { replica: node, percents: [0, 0] });
        *self.machine_mut(spare(node.shard)) =
            Machine { generation, predecessor, is_learner: true, ..Machine::new() };
        self.start(spare(node.shard));
    }

    /// Whether the shard's spare machine has a learner for `node`.
    pub(crate) fn has_learner(&self, node: NodeId) -> bool {
        self.machine(spare(node.shard)).is_learner && self.replica_on(spare(node.shard)) == node
    }

    /// Has an operator promote the learner of `node`, which from now on goes by that name. The old server gets all that is
    /// sent to the replica until the learner takes over, and these shares of it afterwards.
    pub fn promote_learner(&mut self, node: NodeId, percents: [u64; 2]) {
        self.trace(node, Topic::Fault, || {
            format!("is the learner now, and the old server is {:?}", spare(node.shard))
        });
        self.swap_with_spare(node);
        self.reroute(node.shard, [100, 100]);
        let machine = self.machine_mut(node);
        (machine.is_learner, machine.percents_after_promotion) = (false, percents);
        self.input(0, node, Input::Command(Command::Promote));
        self.start(node);
    }

    /// Exchanges the machine of `node` with the shard's spare, which must run the same replica.
    pub fn swap_with_spare(&mut self, node: NodeId) {
        let spare = spare(node.shard);
        let (number, spare_number) = (self.number(node), self.number(spare));
        self.machines.swap(number, spare_number);
        self.machine_mut(spare).predecessor = self.machine_mut(node).predecessor.take();
        for call in &mut self.checkers.history.calls {
            call.node = if call.node == node {
                spare
            } else if call.node == spare {
                node
            } else {
                call.node
            };
        }
    }

    /// Restarts the learner or the former server of a shard, if there is one, from its own disk.
    pub fn restart_spare(&mut self, shard: skein_data::ShardId) {
        if self.replica_on(spare(shard)) != spare(shard) {
            self.crash(spare(shard), 0);
            self.start(spare(shard));
        }
    }

    /// The machine that `machine` reaches under the name `replica`, if that is its own: the replica's other server.
    pub(super) fn counterpart(&self, machine: NodeId, replica: NodeId) -> Option<NodeId> {
        let other = if machine == replica { spare(replica.shard) } else { replica };
        (self.replica_on(machine) == replica && self.replica_on(other) == replica).then_some(other)
    }
}
