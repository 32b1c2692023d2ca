//! What a replica's host has to do with moving slots.

use std::cmp::Ordering;
use std::sync::Arc;

use skein_data::{Exported, RosterChange, ShardState, SlotMap, SlotRange};
use skein_format::Entry;

use super::Replica;
use crate::{MoveError, MoveOrder, NodeId, Routing};

impl Replica {
    /// The owners of the slots, as far as it has heard. It is a clone of the same map for as long as there is no news.
    pub fn slot_map(&self) -> &SlotMap {
        &self.cx.settings.slots
    }

    /// What its shard's committed log says about slots.
    pub fn shard_state(&self) -> &Arc<ShardState> {
        &self.apply_queue.txn_table().shard_state
    }

    /// The moves in the blocks that it has yet to apply. Only a flip that has been decided is logged, so they need not have committed.
    pub fn unapplied_moves(&self) -> Vec<SlotRange> {
        let log = self.group.log();
        let unapplied =
            self.apply_queue.txn_table().position.index.max(log.base().index) + 1..=log.tail().index;
        let moved_in = |entry| if let Entry::Slots(state) = entry { Some(state.moved.clone()) } else { None };
        let last_in = |index| Entry::all_in(log.block(index)).filter_map(moved_in).last();
        unapplied.rev().find_map(last_in).unwrap_or_default()
    }

    /// Starts to give slots to another shard. Unless that fails at once, one [`Event::Moved`](crate::Event::Moved) follows.
    pub fn move_slots(&mut self, order: MoveOrder) -> Result<(), MoveError> {
        self.mover.start(order, self.scheduler.as_ref(), &self.cx)
    }

    /// Tries once to change the list of shards. The [map](Self::slot_map) shows if that has succeeded, and it is safe to repeat.
    /// Only a shard's own leader can have it leave or be removed, since only that surely knows where all its slots have gone.
    pub fn change_roster(&mut self, change: &RosterChange) -> Result<(), MoveError> {
        self.mover.change_roster(change, self.scheduler.as_ref(), &self.cx)
    }

    /// Sees to it that the later roster gets to the node that has the earlier.
    pub(super) fn compare_rosters(&mut self, other: NodeId, version: u32) {
        let own = self.slot_map().roster().version();
        match own.cmp(&version) {
            Ordering::Less => self.cx.send(other, Routing::AskRoster(own)),
            Ordering::Equal => {}
            Ordering::Greater => self.cx.send(other, Routing::Roster(self.slot_map().changes().into())),
        }
    }

    /// The [`Effect::Export`](crate::Effect::Export) with this number has found these rows.
    pub fn handle_exported(&mut self, number: u64, exported: Exported) {
        self.mover.on_exported(number, exported);
    }

    #[inline]
    pub(super) fn learn_committed_slots(&mut self) {
        if !Arc::ptr_eq(&self.shard_state, self.shard_state()) {
            self.shard_state = self.shard_state().clone();
            self.cx.learn_map(&self.shard_state.roster, &self.shard_state.moved);
            self.group.apply_claims(&self.shard_state.succession, &self.cx);
        }
    }
}
