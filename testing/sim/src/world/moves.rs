//! Orders to move slots, and what nodes know of the owners.

use skein_data::{Key, RosterChange, ShardId, SlotMap};
use skein_protocol::{Command, MoveError, MoveOrder, MoveReport, NodeId};

use super::{Input, Topic, World};

impl World {
    /// Gives every process that starts from now on these [required moves](skein_protocol::Settings::required_moves).
    pub fn require_moves(&mut self, moves: skein_data::MapChanges) {
        self.settings.required_moves = moves;
    }

    /// Has an operator give the node an order.
    pub fn move_slots(&mut self, node: NodeId, order: MoveOrder) {
        self.trace(node, Topic::Fault, || format!("gets {order:?}"));
        self.checkers.genuineness.on_move_ordered(node.shard, order);
        self.input(0, node, Input::Move(order));
    }

    /// Has the node run a step of a restore, or a claim.
    pub fn restore(&mut self, node: NodeId, step: skein_data::Control) {
        self.input(0, node, Input::Restore(Box::new(step)));
    }

    /// Has an operator's command tell the node of claims that its shard has committed.
    pub fn tell_of_claims(&mut self, node: NodeId, succession: skein_data::Succession) {
        self.input(0, node, Input::Command(Command::Claims(succession)));
    }

    /// The claim to replace a server, as far as the node has applied it.
    pub fn succession(&self, node: NodeId) -> Option<skein_data::Succession> {
        Some(self.machine(node).process.as_ref()?.replica.borrow().shard_state().succession.clone())
    }

    /// Has an operator ask the node to change the list of shards.
    pub fn change_roster(&mut self, node: NodeId, change: RosterChange) {
        self.trace(node, Topic::Fault, || format!("gets {change:?}"));
        self.input(0, node, Input::Resize(change));
    }

    /// All that the running nodes know of shards and slots, as `skein status` shows it.
    pub fn latest_map(&self) -> SlotMap {
        let maps = self.nodes().map(|node| self.slot_map(node));
        maps.fold(self.founding.clone(), |all, one| all.with_roster(one.roster()).with_all(one.ranges()))
    }

    /// Stops a shard's nodes for good.
    pub fn take_away(&mut self, shard: ShardId) {
        self.replicas_of(shard)
            .chain([super::predecessor::spare(shard)])
            .for_each(|node| self.crash(node, 0));
        self.removed = Some(shard);
    }

    /// Makes the chunks of walks that begin from now on take this much longer.
    pub fn delay_walks(&mut self, by_us: u64) {
        self.walk_delay_us = by_us;
    }

    /// How long a store takes for a chunk of a walk. A move can overtake a slow one.
    pub(super) fn walk_us(&mut self) -> u64 {
        let is_slow = self.checkers.genuineness.has_moves()
            && self.rng.percent(self.conditions.straggling_stores_percent);
        self.walk_delay_us + if is_slow { 2 * self.conditions.straggle_us } else { self.conditions.disk_us }
    }

    /// How the orders have ended that were not turned down at once.
    pub fn move_results(&self) -> &[Result<MoveReport, MoveError>] {
        &self.move_results
    }

    /// Whether the node's store has the key, served or not.
    pub fn has_stored(&self, node: NodeId, key: &Key) -> bool {
        self.machine(node).process.as_ref().is_some_and(|process| process.store.data.contains_key(key))
    }

    /// The owners of the slots, as far as the node had heard at its last turn.
    pub fn slot_map(&self, node: NodeId) -> &SlotMap {
        self.machine(node).process.as_ref().map_or(&self.founding, |process| &process.slots)
    }
}
