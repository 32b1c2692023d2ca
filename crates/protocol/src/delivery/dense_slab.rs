//! A slab that always fills its lowest vacant slot.
//!
//! An ordinary slab reuses the slot that was freed last, which over time scatters items that are inserted together.
//! Here they are adjacent in memory, which suits the cache and the prefetcher.

use std::ops::{Index, IndexMut};

use skein_data::Warm;

const GROUP: usize = u64::BITS as usize;

const WARMED_AHEAD: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct DenseSlab<T> {
    slots: Vec<Option<T>>,
    /// A bit for each slot, in groups.
    taken: Vec<u64>,
    /// The groups before this one are full.
    first_with_room: usize,
}

impl<T> DenseSlab<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), taken: Vec::new(), first_with_room: 0 }
    }

    #[inline]
    pub fn insert(&mut self, item: T) -> usize {
        let full = self.taken[self.first_with_room..].iter().take_while(|&&bits| bits == u64::MAX).count();
        self.first_with_room += full;
        if self.first_with_room == self.taken.len() {
            self.taken.push(0);
            self.slots.resize_with(self.taken.len() * GROUP, || None);
        }
        let bits = &mut self.taken[self.first_with_room];
        let slot = self.first_with_room * GROUP + bits.trailing_ones() as usize;
        *bits |= 1 << (slot % GROUP);
        // One that is to be filled soon. If this group has too few, the next is likely to begin with vacant ones.
        let later = (0..WARMED_AHEAD).fold(*bits, |bits, _| bits | bits.wrapping_add(1));
        let beyond =
            if later == u64::MAX { WARMED_AHEAD.saturating_sub(bits.count_zeros() as usize) } else { 0 };
        self.warm(self.first_with_room * GROUP + later.trailing_ones() as usize + beyond);
        self.slots[slot] = Some(item);
        slot
    }

    #[inline]
    pub fn warm(&self, slot: usize) {
        self.slots.get(slot).into_iter().for_each(|item| Warm::ToWrite.value(item));
    }

    pub fn remove(&mut self, slot: usize) {
        self.slots[slot] = None;
        self.taken[slot / GROUP] &= !(1 << (slot % GROUP));
        self.first_with_room = self.first_with_room.min(slot / GROUP);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten()
    }
}

impl<T> Index<usize> for DenseSlab<T> {
    type Output = T;

    fn index(&self, slot: usize) -> &T {
        self.slots[slot].as_ref().expect("the slot is taken")
    }
}

impl<T> IndexMut<usize> for DenseSlab<T> {
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.slots[slot].as_mut().expect("the slot is taken")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_vacant_slot_is_filled_first() {
        let mut dense_slab = DenseSlab::new();
        (0..3 * GROUP).for_each(|slot| assert_eq!(dense_slab.insert(slot), slot));
        [GROUP, 3, 3 * GROUP - 1, GROUP - 1].into_iter().for_each(|slot| dense_slab.remove(slot));
        assert_eq!(dense_slab.iter_mut().count(), 3 * GROUP - 4);
        for slot in [3, GROUP - 1, GROUP, 3 * GROUP - 1, 3 * GROUP] {
            assert_eq!(dense_slab.insert(slot), slot);
        }
        assert!((0..=3 * GROUP).all(|slot| dense_slab[slot] == slot));
    }
}
