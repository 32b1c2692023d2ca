//! Locks on all keys of a range of slots. That of a [snapshot of keys](crate::delivery::key_snapshots) conflicts with the writers there. That
//! of a [control](crate::delivery::slots) conflicts with every transaction that has a key or a token there.

use std::ops::RangeInclusive;

use skein_data::{Claim, InSlot, Space, Timestamp};

use super::{Conflicts, Lock, LockId, Owner};
use crate::context::Context;
use crate::delivery::overlay::{Overlay, RowId};

#[derive(Clone, Debug)]
pub(super) struct SlotLock {
    pub id: LockId,
    slots: RangeInclusive<u16>,
    is_exclusive: bool,
}

impl Conflicts {
    /// Makes a new lock read all keys in `slots`.
    pub fn read_slots(&mut self, id: LockId, slots: RangeInclusive<u16>) {
        self.slot_locks.push(SlotLock { id, slots, is_exclusive: false });
    }

    /// Makes a new lock conflict with every claim in `slots`.
    pub fn lock_slots(&mut self, id: LockId, slots: RangeInclusive<u16>) {
        self.slot_locks.push(SlotLock { id, slots, is_exclusive: true });
    }

    pub fn has_slot_lock(&self) -> bool {
        !self.slot_locks.is_empty()
    }

    /// Whether the lock's owner may change a key in `slots`.
    pub fn writes_in(&self, id: LockId, slots: &RangeInclusive<u16>, overlay: &Overlay) -> bool {
        let lock = &self.locks[id];
        let mut written =
            lock.claims.iter().filter(|(_, claim)| *claim != Claim::Read).map(|(row, _)| overlay.key(*row));
        lock.flushes || written.any(|key| key.space == Space::Data && slots.contains(&key.slot()))
    }

    pub fn waits_for_doubt(&self, id: LockId) -> bool {
        self.waits_for(id).is_some_and(|blocker| self.locks[blocker].in_doubt_since_us.is_some())
    }

    /// Whether another lock conflicts with this lock on slots.
    fn conflicts_with(
        &self,
        SlotLock { id, slots, is_exclusive }: &SlotLock,
        other: LockId,
        overlay: &Overlay,
    ) -> bool {
        let Lock { owner, claims, .. } = &self.locks[other];
        let is_in_slots = |(row, _): &(RowId, Claim)| {
            overlay.key(*row).moves_with().is_some_and(|slot| slots.contains(&slot))
        };
        match is_exclusive {
            _ if other == *id => false,
            // A read of one shard is checked when it is evaluated.
            true => *owner != Owner::Reads && claims.iter().any(is_in_slots),
            false => self.writes_in(other, slots, overlay),
        }
    }

    /// For a lock on slots, the latest that conflicts with it and is ahead. For any other lock, such a lock on slots.
    #[cold]
    pub(super) fn blocker_by_slots(
        &self,
        id: LockId,
        timestamp: Timestamp,
        overlay: &Overlay,
        cx: &mut Context,
    ) -> Option<LockId> {
        let is_ahead = |other: LockId| self.locks[other].floor <= timestamp;
        let Some(own) = self.slot_locks.iter().find(|slot_lock| slot_lock.id == id) else {
            let mut ahead = self.slot_locks.iter().filter(|slot_lock| is_ahead(slot_lock.id));
            return ahead
                .find(|slot_lock| self.conflicts_with(slot_lock, id, overlay))
                .map(|slot_lock| slot_lock.id);
        };
        cx.count_steps(self.locks.len());
        let rivals = self
            .locks
            .iter()
            .filter(|&(other, _)| is_ahead(other) && self.conflicts_with(own, other, overlay));
        rivals.max_by_key(|(_, rival)| rival.floor).map(|(other, _)| other)
    }
}
