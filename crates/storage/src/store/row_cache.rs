//! Rows that were recently read from disk, kept up to date by later writes.
//!
//! They lie in a ring. A new row evicts the oldest ones, but one that has been read since its last turn gets a second
//! chance (CLOCK). A write that fits changes its row in place, so an account that is read and written over and over is read
//! from a table only once.
//!
//! While the ring is less than half used, it also takes small rows as they are written. Otherwise accounts that have just been loaded
//! would each be read from a table, on every replica, although there is room for them. See `journal/warm-row-cache.md`.

use std::ops::Range;

use super::burst::Burst;
use super::encoding;
use super::index::Index;
use super::rows::Hashed;

/// Room for a value to grow, as counters and versions do.
const SPARE_BYTES: usize = 8;
/// No longer value is taken only because it is written. That has room for a counter and its version.
const MAX_WRITTEN_BYTES: usize = 32;
/// A smaller ring is kept for rows that are read. A node has this from a `memory` of about 350 MiB on.
const LEAST_ROOMY_BYTES: usize = 1 << 20;
/// Bounds the work of one insertion, if all rows are in use.
const MAX_SECOND_CHANCES: usize = 8;

/// A row is its key's hash, its value's length, its name's length, its space, whether it was read, the number of unused
/// bytes after its value, and then the name and the value.
const HEAD_BYTES: usize = 13;
const VALUE_LENGTH: Range<usize> = 4..8;
const SECTION: usize = 10;
const WAS_READ: usize = 11;
const UNUSED: usize = 12;

#[derive(Default)]
pub(super) struct RowCache {
    index: Index,
    /// The newest rows end at `gap.start`, and the oldest begin at `gap.end`. A row that was removed stays, unindexed.
    ring: Vec<u8>,
    gap: Range<usize>,
}

/// Where the parts of a row lie in the ring.
struct Layout {
    hash: u32,
    name: Range<usize>,
    value: Range<usize>,
    end: usize,
}

impl Layout {
    #[inline]
    fn at(start: usize, ring: &[u8]) -> Self {
        let head: &[u8; HEAD_BYTES] = ring[start..].first_chunk().expect("a row has a head");
        let word = |at: usize| u32::from_le_bytes([head[at], head[at + 1], head[at + 2], head[at + 3]]);
        let name = start + HEAD_BYTES..start + HEAD_BYTES + usize::from(word(VALUE_LENGTH.end) as u16);
        let value = name.end..name.end + word(VALUE_LENGTH.start) as usize;
        Self { hash: word(0), end: value.end + usize::from(head[UNUSED]), name, value }
    }
}

impl RowCache {
    #[inline]
    pub fn get(&mut self, key: Hashed<'_>) -> Option<&[u8]> {
        let start = self.find(key)?;
        // A hot row's line stays shared among the processors.
        if self.ring[start + WAS_READ] == 0 {
            self.ring[start + WAS_READ] = 1;
        }
        Some(&self.ring[Layout::at(start, &self.ring).value])
    }

    /// Prefetches the index slot at which a search for `hash` begins.
    #[inline]
    pub fn prefetch_index(&self, hash: u32, burst: &mut Burst) {
        self.index.prefetch(hash, burst);
    }

    /// Prefetches the row with this hash, and returns whether there is one.
    #[inline]
    pub fn prefetch_row(&self, hash: u32, burst: &mut Burst) -> bool {
        self.index.prefetch_row(hash, &self.ring, burst)
    }

    /// Gives the key's row, if it has one, a new value. If that does not fit, the row is removed.
    #[inline]
    pub fn update(&mut self, key: Hashed<'_>, value: &[u8]) {
        let Some(start) = self.find(key) else { return };
        let row = Layout::at(start, &self.ring);
        let Some(Ok(unused)) = (row.end - row.value.start).checked_sub(value.len()).map(u8::try_from) else {
            return self.index.remove(key.hash, |offset| offset as usize == start);
        };
        self.ring[row.value.start..][..value.len()].copy_from_slice(value);
        self.ring[start..][VALUE_LENGTH].copy_from_slice(&(value.len() as u32).to_le_bytes());
        self.ring[start + UNUSED] = unused;
    }

    /// Whether a row with this value may be [inserted](Self::insert) although nobody has read it.
    #[inline]
    pub fn has_room_to_spare(&self, value: &[u8], ring_bytes: usize) -> bool {
        ring_bytes >= LEAST_ROOMY_BYTES
            && self.ring.len() < ring_bytes / 2
            && value.len() <= MAX_WRITTEN_BYTES
    }

    /// Adds a row, unless the key has one or it would take over half of the ring. `ring_bytes` must always be the same.
    pub fn insert(&mut self, key: Hashed<'_>, value: &[u8], ring_bytes: usize) {
        let name = &key.key.name[..];
        let bytes = HEAD_BYTES + name.len() + value.len() + SPARE_BYTES;
        let Ok(name_bytes) = u16::try_from(name.len()) else { return };
        if bytes > ring_bytes / 2 || self.find(key).is_some() {
            return;
        }
        self.make_room(bytes, ring_bytes);
        let mut head = [0; HEAD_BYTES];
        head[..VALUE_LENGTH.start].copy_from_slice(&key.hash.to_le_bytes());
        head[VALUE_LENGTH].copy_from_slice(&(value.len() as u32).to_le_bytes());
        head[VALUE_LENGTH.end..SECTION].copy_from_slice(&name_bytes.to_le_bytes());
        (head[SECTION], head[UNUSED]) = (encoding::index_of(key.key.section()) as u8, SPARE_BYTES as u8);
        self.index.insert(key.hash, self.gap.start as u32, |_| false);
        for piece in [&head, name, value] {
            self.ring[self.gap.start..][..piece.len()].copy_from_slice(piece);
            self.gap.start += piece.len();
        }
        self.gap.start += SPARE_BYTES;
    }

    /// Forgets every row, and keeps the memory.
    pub fn clear(&mut self) {
        self.index.clear();
        self.ring.clear();
        self.gap = 0..0;
    }

    #[inline]
    fn find(&self, key: Hashed<'_>) -> Option<usize> {
        let is_it = |start: u32| {
            self.ring[start as usize + SECTION] == encoding::index_of(key.key.section()) as u8
                && self.ring[Layout::at(start as usize, &self.ring).name] == *key.key.name
        };
        self.index.find(key.hash, is_it).map(|start| start as usize)
    }

    /// Widens the gap to `bytes`.
    fn make_room(&mut self, bytes: usize, ring_bytes: usize) {
        let mut chances = MAX_SECOND_CHANCES;
        while self.gap.len() < bytes {
            if self.gap.end < self.ring.len() {
                self.pass_oldest(&mut chances);
            } else if self.gap.start + bytes <= ring_bytes {
                // Memory that is never touched costs nothing, and growing would copy the ring.
                self.ring.reserve_exact(ring_bytes - self.ring.len());
                self.gap.end = self.gap.start + bytes;
                self.ring.resize(self.gap.end, 0);
            } else {
                self.ring.truncate(self.gap.start);
                self.gap = 0..0;
            }
        }
    }

    /// Evicts the oldest row, or makes it the newest.
    fn pass_oldest(&mut self, chances: &mut usize) {
        let Range { start: to, end: from } = self.gap;
        let (row, is_it) = (Layout::at(from, &self.ring), |offset| offset as usize == from);
        self.gap.end = row.end;
        let was_read = std::mem::take(&mut self.ring[from + WAS_READ]) != 0;
        if was_read && *chances > 0 && self.index.find(row.hash, is_it).is_some() {
            *chances -= 1;
            self.index.insert(row.hash, to as u32, is_it);
            self.ring.copy_within(from..row.end, to);
            self.gap.start += row.end - from;
        } else {
            self.index.remove(row.hash, is_it);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use skein_data::Key;

    use super::*;

    const RING_BYTES: usize = 1_000;

    /// Tokens and keys share their names, and the hashes collide.
    fn with_key<T>(number: u32, use_it: impl FnOnce(Hashed<'_>) -> T) -> T {
        let name = format!("key {}", number / 2);
        let key = if number.is_multiple_of(2) { Key::data(name) } else { Key::token(name) };
        use_it(Hashed { key: &key, hash: number / 4 })
    }

    fn get(cache: &mut RowCache, number: u32) -> Option<Vec<u8>> {
        with_key(number, |key| cache.get(key).map(<[u8]>::to_vec))
    }

    proptest! {
        #[test]
        fn a_row_has_the_latest_value_or_is_gone(
            steps in prop::collection::vec((0..3, 0..40_u32, prop_oneof![9 => 0..30_usize, 1 => 0..600_usize]), 0..600),
        ) {
            let (mut cache, mut model) = (RowCache::default(), BTreeMap::<u32, Vec<u8>>::new());
            for (at, (action, number, length)) in steps.into_iter().enumerate() {
                let value = model.entry(number).or_insert_with(|| vec![at as u8; length]);
                match action {
                    0 => {
                        *value = vec![at as u8; length];
                        with_key(number, |key| cache.update(key, value));
                    }
                    1 => {
                        with_key(number, |key| cache.insert(key, value, RING_BYTES));
                        prop_assert!(value.len() > 400 || with_key(number, |key| cache.find(key).is_some()));
                    }
                    _ => prop_assert!(get(&mut cache, number).is_none_or(|found| found == *value)),
                }
                prop_assert!(cache.ring.len() <= RING_BYTES && cache.index.iter().count() <= RING_BYTES / HEAD_BYTES);
            }
        }
    }

    #[test]
    fn a_row_that_is_read_and_written_outlasts_a_scan() {
        let mut cache = RowCache::default();
        with_key(0, |key| cache.insert(key, b"0", RING_BYTES));
        for number in 1..500 {
            assert_eq!(get(&mut cache, 0), Some((number - 1).to_string().into_bytes()));
            with_key(0, |key| cache.update(key, number.to_string().as_bytes()));
            with_key(number, |key| cache.insert(key, b"read once", RING_BYTES));
        }
        assert_eq!(get(&mut cache, 1), None);
    }
}
