//! The hash table from keys to the [overlay](super::overlay)'s rows, with linear probing.
//!
//! A booking adds and removes half a dozen rows, each at a random place. Unlike a general table, this one takes one cache line for
//! that and not two, and can [warm](RowIndex::warm) it in advance.

use skein_data::Warm;

const LEAST_SLOTS: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct RowIndex {
    /// Their number is a power of two, and at most a third are taken.
    slots: Vec<Slot>,
    len: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Slot {
    hash: u32,
    row: u32,
}

const VACANT: Slot = Slot { hash: 0, row: u32::MAX };

impl RowIndex {
    pub fn new() -> Self {
        Self { slots: vec![VACANT; LEAST_SLOTS], len: 0 }
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & (self.slots.len() - 1)
    }

    #[inline]
    pub fn warm(&self, hash: u32) {
        Warm::ToWrite.value(&self.slots[self.wrap(hash as usize)]);
    }

    /// The place of the row with this hash for which `is_it` holds, or else that of the vacancy where it would go.
    #[inline]
    fn search(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Result<usize, usize> {
        let mut at = self.wrap(hash as usize);
        loop {
            match self.slots[at] {
                VACANT => return Err(at),
                slot if slot.hash == hash && is_it(slot.row) => return Ok(at),
                _ => at = self.wrap(at + 1),
            }
        }
    }

    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.search(hash, is_it).ok().map(|at| self.slots[at].row)
    }

    /// Adds a row that it does not have.
    #[inline]
    pub fn insert(&mut self, hash: u32, row: u32) {
        assert!(row < VACANT.row, "memory runs out before ids do");
        self.len += 1;
        if 3 * self.len > self.slots.len() {
            self.resize(2 * self.slots.len());
        }
        self.place(Slot { hash, row });
    }

    #[inline]
    fn place(&mut self, slot: Slot) {
        let (Ok(at) | Err(at)) = self.search(slot.hash, |_| false);
        self.slots[at] = slot;
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, row: u32) {
        let mut gap = self.search(hash, |other| other == row).expect("every row is indexed");
        let mut next = self.wrap(gap + 1);
        // A later row of the run moves into the gap, unless its search begins after that.
        while self.slots[next] != VACANT {
            let from_start = self.wrap(next.wrapping_sub(self.slots[next].hash as usize));
            if from_start >= self.wrap(next.wrapping_sub(gap)) {
                (self.slots[gap], gap) = (self.slots[next], next);
            }
            next = self.wrap(next + 1);
        }
        (self.slots[gap], self.len) = (VACANT, self.len - 1);
    }

    /// Gives up the room that a backlog has left, since a sparse table misses the cache.
    pub fn tidy(&mut self) {
        if self.slots.len() > (64 * self.len).max(LEAST_SLOTS * LEAST_SLOTS) {
            self.resize(self.slots.len() / 2);
        }
    }

    #[cold]
    fn resize(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.slots, vec![VACANT; slots]);
        old.into_iter().filter(|&slot| slot != VACANT).for_each(|slot| self.place(slot));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_finds_exactly_its_rows_however_their_hashes_collide() {
        // Few hashes make long runs, and these wrap around the end of the table.
        for (rows, hashes) in [(40, 7), (300, 50), (6_000, 1 << 31)] {
            let hash = |row: u32| (row.wrapping_mul(0x9e37_79b9) % hashes).wrapping_sub(3);
            let (mut index, mut model, mut rng) =
                (RowIndex::new(), BTreeSet::new(), fastrand::Rng::with_seed(1));
            for step in 0..200_000 {
                let row = rng.u32(..rows);
                assert_eq!(index.find(hash(row), |other| other == row), model.get(&row).copied());
                if model.remove(&row) {
                    index.remove(hash(row), row);
                } else if step / 50_000 % 2 == 0 {
                    model.insert(row);
                    index.insert(hash(row), row);
                }
                index.tidy();
            }
            assert!(index.len == model.len() && index.slots.len() <= LEAST_SLOTS * LEAST_SLOTS);
        }
    }
}
