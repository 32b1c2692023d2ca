//! Locks on all keys of a range of slots, for [snapshots of keys](crate::delivery::key_snapshots). They conflict with the writers there.

use std::ops::RangeInclusive;

use skein_data::{Claim, Space, Timestamp, slot_of};

use super::{Conflicts, LockId};
use crate::context::Context;
use crate::delivery::overlay::Overlay;

impl Conflicts {
    /// Makes a new lock read all keys in `slots`.
    pub fn read_slots(&mut self, id: LockId, slots: RangeInclusive<u16>) {
        self.slot_readers.push((id, slots));
    }

    pub fn has_slot_reader(&self) -> bool {
        !self.slot_readers.is_empty()
    }

    /// Whether the lock's owner may change a key in `slots`.
    pub fn writes_in(&self, id: LockId, slots: &RangeInclusive<u16>, overlay: &Overlay) -> bool {
        let lock = &self.locks[id];
        let mut written =
            lock.claims.iter().filter(|(_, claim)| *claim != Claim::Read).map(|(row, _)| overlay.key(*row));
        lock.flushes || written.any(|key| key.space == Space::Data && slots.contains(&slot_of(&key.name)))
    }

    pub fn waits_for_doubt(&self, id: LockId) -> bool {
        self.waits_for(id).is_some_and(|blocker| self.locks[blocker].in_doubt_since_us.is_some())
    }

    /// For a reader of slots, the latest writer ahead of it there. For any other lock, a reader ahead of it in whose slots it writes.
    #[cold]
    pub(super) fn blocker_by_slots(
        &self,
        id: LockId,
        timestamp: Timestamp,
        overlay: &Overlay,
        cx: &mut Context,
    ) -> Option<LockId> {
        let is_ahead = |other: LockId| self.locks[other].floor <= timestamp;
        let Some((_, slots)) = self.slot_readers.iter().find(|(reader, _)| *reader == id) else {
            let mut readers = self.slot_readers.iter();
            let found =
                readers.find(|(reader, slots)| is_ahead(*reader) && self.writes_in(id, slots, overlay));
            return found.map(|(reader, _)| *reader);
        };
        cx.count_steps(self.locks.len());
        let writers =
            self.locks.iter().filter(|&(other, _)| is_ahead(other) && self.writes_in(other, slots, overlay));
        writers.max_by_key(|(_, writer)| writer.floor).map(|(other, _)| other)
    }
}
