//! The index of a map of rows: from a key's hash to where its row begins.
//!
//! It is a plain table with linear probing, and not a library's, for one reason: the cache line at which a search will
//! begin is known, and can be asked for ahead of time.

use super::burst::{Burst, LINE_BYTES};

const LEAST_SLOTS: usize = 16;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// Zero if the slot is free.
    tag: u32,
    offset: u32,
}

#[derive(Default)]
pub(super) struct Index {
    /// None, or a power of two of which at most five eighths are in use.
    slots: Vec<Slot>,
    len: usize,
}

fn tag(hash: u32) -> u32 {
    hash.max(1)
}

impl Index {
    /// The memory that its entries take on average.
    pub fn bytes(&self) -> usize {
        self.len * 2 * size_of::<Slot>()
    }

    /// Each entry's hash and offset.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u32)> {
        self.slots.iter().filter(|slot| slot.tag != 0).map(|slot| (slot.tag, slot.offset))
    }

    #[inline]
    pub fn prefetch(&self, hash: u32, burst: &mut Burst) {
        if self.len > 0 {
            // A search for an absent key passes a few slots, and so may reach the next line.
            burst.add(&self.slots, self.wrap(tag(hash) as usize));
            burst.add(&self.slots, self.wrap(tag(hash) as usize + 3));
        }
    }

    /// Prefetches as much of the row with this hash as a small one has, and returns whether there is one.
    #[inline]
    pub fn prefetch_row(&self, hash: u32, rows: &[u8], burst: &mut Burst) -> bool {
        let Some(offset) = self.find(hash, |_| true) else { return false };
        burst.add(rows, offset as usize);
        burst.add(rows, offset as usize + LINE_BYTES - 1);
        true
    }

    /// The first offset under this hash that `is_it` accepts.
    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        (self.len > 0).then(|| self.search(hash, is_it).ok())?.map(|at| self.slots[at].offset)
    }

    /// Adds an entry, in place of any that [`find`](Self::find) would give.
    #[inline]
    pub fn insert(&mut self, hash: u32, offset: u32, is_it: impl Fn(u32) -> bool) {
        if 8 * self.len >= 5 * self.slots.len() {
            self.grow();
        }
        let found = self.search(hash, is_it);
        self.len += usize::from(found.is_err());
        self.slots[found.unwrap_or_else(|free| free)] = Slot { tag: tag(hash), offset };
    }

    pub fn remove(&mut self, hash: u32, is_it: impl Fn(u32) -> bool) {
        let Some(Ok(mut gap)) = (self.len > 0).then(|| self.search(hash, is_it)) else { return };
        // A search ends at a free slot, so each entry whose search passes over the gap moves into it.
        let mut at = self.wrap(gap + 1);
        while self.slots[at].tag != 0 {
            if self.wrap(at.wrapping_sub(self.slots[at].tag as usize)) >= self.wrap(at.wrapping_sub(gap)) {
                self.slots[gap] = self.slots[at];
                gap = at;
            }
            at = self.wrap(at + 1);
        }
        self.slots[gap] = Slot::default();
        self.len -= 1;
    }

    /// Keeps room for as many entries as it had. Far more would only spread the next ones over more cache lines.
    pub fn clear(&mut self) {
        self.slots.truncate(LEAST_SLOTS.max(2 * self.len).next_power_of_two());
        self.slots.fill(Slot::default());
        self.len = 0;
    }

    #[cold]
    fn grow(&mut self) {
        let slots = vec![Slot::default(); LEAST_SLOTS.max(2 * self.slots.len())];
        for slot in std::mem::replace(&mut self.slots, slots).into_iter().filter(|slot| slot.tag != 0) {
            let (Ok(free) | Err(free)) = self.search(slot.tag, |_| false);
            self.slots[free] = slot;
        }
    }

    /// The entry's slot, or else the free one where it would go.
    #[inline]
    fn search(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Result<usize, usize> {
        let mut at = self.wrap(tag(hash) as usize);
        loop {
            match self.slots[at] {
                Slot { tag: 0, .. } => return Err(at),
                slot if slot.tag == tag(hash) && is_it(slot.offset) => return Ok(at),
                _ => at = self.wrap(at + 1),
            }
        }
    }

    fn wrap(&self, at: usize) -> usize {
        at & (self.slots.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The hashes collide, and crowd around the table's end.
        #[test]
        fn it_holds_what_a_set_would(changes in prop::collection::vec((0..60_u32, any::<bool>()), 0..300)) {
            let hash = |item: u32| (item / 2).wrapping_sub(12);
            let (mut index, mut model) = (Index::default(), BTreeSet::new());
            for (item, adds) in changes {
                if adds {
                    index.insert(hash(item), item, |other| other == item);
                    model.insert(item);
                } else {
                    index.remove(hash(item), |other| other == item);
                    model.remove(&item);
                }
                let found = (0..60).filter_map(|item| index.find(hash(item), |other| other == item));
                prop_assert!(found.eq(model.iter().copied()) && index.len == model.len());
            }
        }
    }
}
