//! The memtable (rows that are not on disk yet) and the row cache (rows that were recently read from disk).
//!
//! Keys are spread over stripes, each behind a lock of its own that is held for one lookup at a time.

mod batch;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hasher};
use std::mem;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Release},
};

use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use skein_data::{Blob, Database, Databases, Key, Record, Section, Space};
use skein_env::sync::Mutex;

use super::burst::Burst;
use super::encoding::{self, BySection, TOMBSTONE};
use super::row_cache::RowCache;
use super::rows::{Hashed, Row, Rows};
use super::sorted_rows::{Copied, SortedRows};
use super::table::Direction;

const STRIPES: usize = 32;

/// The writes between two checkpoints, waiting to be flushed: one map from each stripe.
pub(super) type ImmutableMemtable = Vec<Arc<Rows>>;

pub(super) struct Memtable {
    stripes: Box<[Stripe]>,
    /// Seeded at random, because clients choose the keys.
    hasher: SeedableRandomState,
    /// The size of each stripe's ring of cached rows.
    ring_bytes: usize,
    /// The [sequence number](super::repair) of the last write that is complete, and of the last flush of each database that has begun.
    sequence: CachePadded,
    emptied_at: [AtomicU64; Database::COUNT],
    /// The names of the written elements, each with its last sequence number. Only that space pays for an order.
    elements: Mutex<BTreeMap<Blob, u64>>,
    /// What the last scan of each section has left for the next.
    pub sorted: Mutex<BySection<SortedRows>>,
}

/// A counter on a cache line of its own, because it changes with every write and would otherwise slow readers.
#[repr(align(128))]
struct CachePadded(AtomicU64);

/// Aligned so that two stripes' locks share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct Stripe(Mutex<Layers>);

#[derive(Default)]
struct Layers {
    /// Written since the last checkpoint.
    active: Rows,
    /// Immutable memtables that wait to be flushed, newest first.
    frozen: VecDeque<Arc<Rows>>,
    /// The last rows to leave `frozen`, kept for their memory. Faulting in new pages for every stripe at once
    /// would hold up the writer for tens of milliseconds.
    retired: Option<Arc<Rows>>,
    /// Its rows are as new as any in `active` or `frozen`.
    cache: RowCache,
    /// Counts the times that written rows have gone, so that a cache fill or a copy can tell whether it is out of date.
    departures: u64,
}

/// A key that was not in memory.
pub(super) struct Miss<'a> {
    key: Hashed<'a>,
    stripe: &'a Stripe,
    departures: u64,
}

impl<'a> Miss<'a> {
    pub fn key(&self) -> &'a Key {
        self.key.key
    }
}

/// The stripe and hash of a key, carried from one step of prefetching to the next.
pub(super) struct PrefetchHint<'a> {
    key: Hashed<'a>,
    stripe: &'a Stripe,
}

/// The hashes of some keys that have just been prefetched. Steps on one key are common, and so are hot keys.
pub(super) struct RecentKeys([u32; 256]);

impl Default for RecentKeys {
    fn default() -> Self {
        Self([0; _])
    }
}

impl<'a> PrefetchHint<'a> {
    /// Prefetches the key's row into the CPU cache. Returns the key if it is not in memory.
    #[inline]
    pub fn prefetch_row(self, burst: &mut Burst) -> Option<&'a Key> {
        let (layers, hash) = (self.stripe.0.lock(), self.key.hash);
        let found = is_cached(self.key.key.space) && layers.cache.prefetch_row(hash, burst)
            || layers.active.prefetch_row(hash, burst)
            || layers.frozen.iter().any(|rows| rows.prefetch_row(hash, burst));
        (!found).then_some(self.key.key)
    }
}

/// The stripes in which a flush of its database hides all that the disk has of a section.
pub(super) struct Hiding {
    hasher: SeedableRandomState,
    section: Section,
    stripes: Vec<usize>,
}

impl Hiding {
    /// Whether what the disk has under this name has been removed by a flush of its database.
    pub fn hides(&self, name: &[u8]) -> bool {
        !self.stripes.is_empty()
            && self.stripes.contains(&stripe_of(hash_of(&self.hasher, self.section, name)))
    }
}

impl Memtable {
    pub fn new(cache_bytes: u64, sequence: u64) -> Self {
        let shared_seed = if skein_env::sim::is_active() {
            SharedSeed::global_fixed()
        } else {
            SharedSeed::global_random()
        };
        Self {
            stripes: (0..STRIPES).map(|_| Stripe::default()).collect(),
            hasher: SeedableRandomState::with_seed(skein_env::random_u64(), shared_seed),
            // A quarter is left for the index, which small rows need.
            ring_bytes: (cache_bytes / 4 * 3 / STRIPES as u64).min(u32::MAX.into()) as usize,
            sequence: CachePadded(sequence.into()),
            emptied_at: Default::default(),
            elements: Mutex::default(),
            sorted: Mutex::default(),
        }
    }

    /// Shows the key's encoded record to `read`, if it is in memory.
    #[inline]
    pub fn get<'a, T>(&'a self, key: &'a Key, read: impl FnOnce(&[u8]) -> T) -> Result<T, Miss<'a>> {
        let (key, stripe) = self.locate(key);
        let layers = &mut *stripe.0.lock();
        layers.get(key, read).ok_or(Miss { key, stripe, departures: layers.departures })
    }

    /// The same, but only if the key is written and not flushed yet.
    pub fn get_written<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let (key, stripe) = self.locate(key);
        stripe.0.lock().written(key).map(read)
    }

    /// Prefetches the index slots that reading or writing `key` touches first, unless it was among the `recent` ones.
    #[inline]
    pub fn prefetch_indexes<'a>(
        &'a self,
        key: &'a Key,
        recent: &mut RecentKeys,
        burst: &mut Burst,
    ) -> Option<PrefetchHint<'a>> {
        let (key, stripe) = self.locate(key);
        if mem::replace(&mut recent.0[usize::from(key.hash as u8)], key.hash) == key.hash {
            return None;
        }
        let layers = stripe.0.lock();
        if is_cached(key.key.space) {
            layers.cache.prefetch_index(key.hash, burst);
        }
        layers.active.prefetch_index(key.hash, burst);
        layers.frozen.iter().for_each(|rows| rows.prefetch_index(key.hash, burst));
        Some(PrefetchHint { key, stripe })
    }

    /// Caches what the disk held for a key, unless the key may have been written since it was missed.
    pub fn fill(&self, miss: &Miss<'_>, value: &[u8]) {
        if !is_cached(miss.key.key.space) {
            return;
        }
        let layers = &mut *miss.stripe.0.lock();
        if layers.departures == miss.departures && layers.written(miss.key).is_none() {
            layers.cache.insert(miss.key, value, self.ring_bytes);
        }
    }

    pub fn sequence(&self) -> u64 {
        self.sequence.0.load(Acquire)
    }

    /// What is put from now on belongs to the next write.
    pub fn end_write(&self) {
        self.sequence.0.store(self.sequence() + 1, Release);
    }

    /// Sets or removes a key. Returns the memory that this took.
    pub fn put(&self, key: &Key, record: Option<&Record>) -> usize {
        let sequence = self.sequence() + 1;
        let mut index_bytes = 0;
        if key.space == Space::Element {
            self.elements.lock().insert(key.name.clone(), sequence);
            index_bytes = 2 * size_of::<(Blob, u64)>() + key.name.len();
        }
        let (key, stripe) = self.locate(key);
        let encode = |buffer: &mut _| record.into_iter().for_each(|it| encoding::encode_record(it, buffer));
        stripe.0.lock().put(key, sequence, self.ring_bytes, encode) + index_bytes
    }

    /// Removes all keys of these databases but the tokens.
    pub fn remove_all(&self, flushed: Databases) {
        flushed.iter().for_each(|it| self.emptied_at[it.index()].store(self.sequence() + 1, Release));
        for stripe in &self.stripes {
            let layers = &mut *stripe.0.lock();
            layers.active.remove_all(flushed, |key| self.locate(key).0.hash);
            layers.departures += 1;
            layers.cache.clear();
        }
    }

    /// Copies the rows of a section that is not for tokens, as far as they are not `copied` yet. Of one key's rows the newest
    /// comes last. `None` if some that were copied earlier have gone.
    pub fn copy(&self, section: Section, copied: &mut Copied) -> Option<(Vec<u8>, Hiding)> {
        let mut hiding = Hiding { hasher: self.hasher.clone(), section, stripes: Vec::new() };
        let (mut buffer, mut active) = (Vec::new(), Vec::new());
        copied.0.resize(STRIPES, (0, 0));
        for (number, (stripe, mark)) in self.stripes.iter().zip(&mut copied.0).enumerate() {
            let (layers, (departures, mut skipped_bytes)) = (stripe.0.lock(), *mark);
            if skipped_bytes > 0 && departures != layers.departures {
                return None;
            }
            let hider = layers.newest_first().position(|rows| rows.flushed.empties(section));
            let frozen: Vec<_> = layers.frozen.iter().take(hider.unwrap_or(usize::MAX)).cloned().collect();
            let frozen_bytes: usize = frozen.iter().map(|rows| rows.appended_bytes()).sum();
            layers.active.copy(section, skipped_bytes.saturating_sub(frozen_bytes), &mut active);
            *mark = (layers.departures, frozen_bytes + layers.active.appended_bytes());
            drop(layers);
            for rows in frozen.iter().rev() {
                rows.copy(section, skipped_bytes, &mut buffer);
                skipped_bytes = skipped_bytes.saturating_sub(rows.appended_bytes());
            }
            buffer.append(&mut active);
            hiding.stripes.extend(hider.map(|_| number));
        }
        Some((buffer, hiding))
    }

    /// Calls `visit` with all rows. Of one key's rows the newest comes first. It holds no lock meanwhile, since the event loop needs those.
    pub fn visit(&self, mut visit: impl FnMut(Row<'_>)) {
        for stripe in &self.stripes {
            let layers = stripe.0.lock();
            let (mut active, frozen) =
                (Vec::with_capacity(layers.active.appended_bytes()), layers.frozen.clone());
            layers.active.iter().for_each(|(_, bytes)| active.extend_from_slice(bytes));
            drop(layers);
            Row::all_in(&active).for_each(|(row, _)| visit(row));
            frozen.iter().flat_map(|rows| rows.iter()).for_each(|(row, _)| visit(row));
        }
    }

    /// Calls `visit` with the rows of a section that were written after `since`, the last checkpoint, and make up its state at
    /// `until`, a write that is complete. Of one key's rows the newest comes last.
    ///
    /// Returns whether a flush of its database hides what the disk has, or `None` if one after `until` has taken some of the rows away.
    pub fn history(
        &self,
        section: Section,
        [since, until]: [u64; 2],
        mut visit: impl FnMut(Row<'_>),
    ) -> Option<bool> {
        for stripe in &self.stripes {
            let layers = stripe.0.lock();
            let mut visible = Vec::from_iter(layers.newest_first());
            if let Some(hiding) = visible.iter().position(|rows| rows.flushed.empties(section)) {
                visible.truncate(hiding + 1);
            }
            let rows = visible.into_iter().rev().flat_map(|rows| rows.history(until));
            rows.filter(|row| row.section == section).for_each(&mut visit);
        }
        // Last, so that it covers a flush that has begun meanwhile.
        let emptied_at = self.emptied_at[section.database.index()].load(Acquire);
        (emptied_at <= until).then_some(emptied_at > since && section.space.is_flushed())
    }

    /// The first `most` names of written elements between two bounds, which must be in order.
    pub fn elements(
        &self,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        direction: Direction,
        most: usize,
    ) -> Vec<Blob> {
        let elements = self.elements.lock();
        let names = elements.range::<[u8], _>(bounds).map(|(name, _)| name.clone());
        match direction {
            Direction::Ascending => names.take(most).collect(),
            Direction::Descending => names.rev().take(most).collect(),
        }
    }

    /// Makes the active memtable immutable. It stays readable until it is [`retire`](Self::retire)d.
    pub fn freeze(&self) -> ImmutableMemtable {
        let freeze = |stripe: &Stripe| {
            let layers = &mut *stripe.0.lock();
            let mut next = layers.retired.take().and_then(Arc::into_inner).unwrap_or_default();
            next.clear();
            let rows = Arc::new(mem::replace(&mut layers.active, next));
            layers.frozen.push_front(rows.clone());
            rows
        };
        self.stripes.iter().map(freeze).collect()
    }

    /// Drops the oldest immutable memtable, which ends at `sequence`. Readers must already be able to find its rows on
    /// disk.
    pub fn retire(&self, sequence: u64) {
        self.elements.lock().retain(|_, written| *written > sequence);
        let _sorted = mem::take(&mut *self.sorted.lock());
        for stripe in &self.stripes {
            let layers = &mut *stripe.0.lock();
            layers.retired = layers.frozen.pop_back().filter(|rows| !rows.is_oversized());
            layers.departures += 1;
        }
    }

    /// Forgets everything, and goes on after `sequence`.
    pub fn clear(&self, sequence: u64) {
        self.sequence.0.store(sequence, Release);
        self.emptied_at.iter().for_each(|at| at.store(0, Release));
        self.elements.lock().clear();
        for stripe in &self.stripes {
            let layers = &mut *stripe.0.lock();
            *layers = Layers { departures: layers.departures + 1, ..Layers::default() };
        }
    }

    #[inline]
    fn locate<'a>(&'a self, key: &'a Key) -> (Hashed<'a>, &'a Stripe) {
        let hash = hash_of(&self.hasher, key.section(), &key.name);
        (Hashed { key, hash: hash as u32 }, &self.stripes[stripe_of(hash)])
    }
}

#[inline]
fn hash_of(hasher: &SeedableRandomState, section: Section, name: &[u8]) -> u64 {
    let mut hasher = hasher.build_hasher();
    hasher.write(name);
    hasher.finish().wrapping_add(encoding::index_of(section) as u64)
}

/// A token is found on disk only by a late resend, and looking for every new one in the cache would cost a cache miss.
pub(super) fn is_cached(space: Space) -> bool {
    space != Space::Token
}

fn stripe_of(hash: u64) -> usize {
    (hash >> 32) as usize % STRIPES
}

impl Layers {
    #[inline]
    fn get<T>(&mut self, key: Hashed<'_>, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        if is_cached(key.key.space)
            && let Some(value) = self.cache.get(key)
        {
            return Some(read(value));
        }
        self.written(key).map(read)
    }

    /// Sets the key to whatever `encode` appends. Returns the memory that this took.
    #[inline]
    fn put(
        &mut self,
        key: Hashed<'_>,
        sequence: u64,
        ring_bytes: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let before = self.active.bytes();
        let value = self.active.put(key, sequence, encode);
        if is_cached(key.key.space) {
            self.cache.update(key, value);
        }
        if key.key.space == Space::Data
            && value != TOMBSTONE
            && self.cache.has_room_to_spare(value, ring_bytes)
        {
            self.cache.insert(key, value, ring_bytes);
        }
        self.active.bytes() - before
    }

    #[inline]
    fn written(&self, key: Hashed<'_>) -> Option<&[u8]> {
        let is_hidden = |rows: &Rows| rows.flushed.empties(key.key.section());
        let find_in = |rows| Rows::get(rows, key).or_else(|| is_hidden(rows).then_some(TOMBSTONE));
        find_in(&self.active).or_else(|| self.frozen.iter().find_map(|rows| find_in(rows)))
    }

    fn newest_first(&self) -> impl Iterator<Item = &Rows> {
        std::iter::once(&self.active).chain(self.frozen.iter().map(|rows| &**rows))
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Value, Version};

    use super::*;

    /// Writes, flushes, and returns what is still in memory.
    fn kept(memtable: &Memtable, key: &Key, value: Option<&str>) -> Option<Option<Record>> {
        memtable.put(key, value.map(record).as_ref());
        memtable.freeze();
        memtable.retire(0);
        memtable.get(key, |value| encoding::decode_record(value, "".as_ref()).unwrap()).ok()
    }

    fn record(value: &str) -> Record {
        Record { value: Value::String(value.into()), version: Version::default(), deadline_ms: None }
    }

    #[test]
    fn a_large_cache_takes_small_rows_as_they_are_written_and_follows_them() {
        let (memtable, key, long) = (Memtable::new(64 << 20, 0), Key::data("wallet"), "x".repeat(100));
        assert_eq!(kept(&memtable, &key, None), None);
        assert_eq!(kept(&memtable, &key, Some("1")), Some(Some(record("1"))));
        assert_eq!(kept(&memtable, &key, Some("20")), Some(Some(record("20"))));
        assert_eq!(kept(&memtable, &key, None), Some(None));
        assert_eq!(kept(&memtable, &key, Some(&long)), None);
        assert_eq!(kept(&memtable, &key, Some("3")), Some(Some(record("3"))));
        assert_eq!(kept(&memtable, &Key::token("wallet"), Some("1")), None);
        assert_eq!(kept(&Memtable::new(1 << 20, 0), &key, Some("1")), None);
    }

    #[test]
    fn written_rows_leave_half_of_the_cache_to_those_that_are_read() {
        let memtable = Memtable::new(64 << 20, 0);
        let key = |number: u32| Key::data(format!("{number:01000}"));
        (0..40_000).for_each(|number| _ = memtable.put(&key(number), Some(&record("1"))));
        assert_eq!(kept(&memtable, &key(40_000), Some("1")), None);
        assert!(memtable.get(&key(0), |_| ()).is_ok());
    }
}
