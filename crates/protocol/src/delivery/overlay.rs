//! The leader's in-memory overlay on its store: locked keys, and writes that the store has not applied yet.
//!
//! A key has a **row** while an undelivered transaction claims it, or while a delivered write to it has not reached the
//! store. So a key is looked up in the store once, however often it is certified, unless its record is too large to
//! cache.
//!
//! A leader acts on a delivery before its entry has committed. Such writes exist only here, so stepping down undoes
//! them. The overlay also lets the store apply entries on another thread, because it shadows every key that the store
//! is about to change.
//!
//! For the same reason, [prefetched](crate::Prefetched) records are as good as the store, unless a write that they may
//! have missed has since left the overlay. To make that rare, writes are kept while requests that were prefetched
//! before them still arrive. Otherwise a leader with a backlog would lose the benefit of prefetching when it needs it
//! most.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::hash::{BuildHasher, Hasher};
use std::ops::RangeInclusive;

use foldhash::fast::FixedState;

use skein_data::limits::CHEAP_COST_BYTES;
use skein_data::{Databases, Key, Misses, Part, Record, Value, View, Warm, Write};
use skein_multicast::{Since, WriteHistory};
use smallvec::SmallVec;

use super::dense_slab::DenseSlab;
use super::row_index::RowIndex;
use crate::warming::{BATCH, MAX_STEPS};
use crate::{Index, PrefetchedView, PreparedPart};

/// Identifies a row. It is reused after the row is removed.
pub(super) type RowId = usize;

/// A backlog is served in bursts, so a prefetch holds back this many prunes.
const FETCH_PRUNES: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct Overlay {
    rows: DenseSlab<Row>,
    by_key: RowIndex,
    hasher: FixedState,
    /// The rows written by each block that the store has yet to apply.
    written: VecDeque<(Index, RowId)>,
    /// The flushes that the store has yet to apply, with their blocks, in order. Until it has, all that is left of those databases is here.
    flushed: Vec<(Databases, Index)>,
    /// The block of the last tentative flush, on which every key's value depends.
    all_rest_on: Index,
    /// How much of the log the store was last said to have applied.
    applied: Index,
    /// Every write after this block is still here.
    complete_after: Index,
    /// For each of the last few prunes, the applied index of the oldest prefetch that has come since. The latest is first.
    oldest_fetches: [Index; FETCH_PRUNES],
    reloads: u64,
    pub history: WriteHistory,
}

#[derive(Clone, Debug)]
struct Row {
    key: Key,
    hash: u32,
    /// The claims and the unapplied writes that keep it here.
    pins: u32,
    /// Loaded on first use.
    record: OnceCell<Option<Record>>,
    /// The record shows a tentative write until this block has committed.
    rests_on: Index,
    /// The block of its last write, tentative or not.
    written_in: Index,
}

/// The rows of a part's keys, so that each is looked up once. It is out of date as soon as the overlay gains or loses a row.
pub(super) struct Located<'a> {
    part: &'a Part,
    /// By the index of the key in the part.
    rows: SmallVec<[Option<u32>; 16]>,
}

impl Located<'_> {
    /// The row of any key. Only those that are borrowed from the part need no lookup.
    #[inline]
    pub fn row(&self, key: &Key, overlay: &Overlay) -> Option<RowId> {
        match self.part.index_of(key) {
            Some(at) => self.rows[at].map(|row| row as RowId),
            None => overlay.find(key),
        }
    }

    /// The row of each step's key, and then that of the token.
    pub fn rows(&self) -> impl Iterator<Item = Option<RowId>> {
        self.rows.iter().map(|row| row.map(|row| row as RowId))
    }
}

impl Overlay {
    /// Creates the overlay of a leader whose first block is `start`. Clients choose the keys, so `seed` should be
    /// secret.
    pub fn new(start: Index, seed: u64) -> Self {
        Self {
            rows: DenseSlab::new(),
            by_key: RowIndex::new(),
            hasher: FixedState::with_seed(seed),
            written: VecDeque::new(),
            flushed: Vec::new(),
            all_rest_on: 0,
            applied: start,
            complete_after: start,
            oldest_fetches: [Index::MAX; FETCH_PRUNES],
            reloads: 0,
            history: WriteHistory::default(),
        }
    }

    /// The name alone is hashed in one step, and the spaces are too few to crowd the table.
    #[inline]
    pub fn hash(&self, key: &Key) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(&key.name);
        hasher.finish() as u32
    }

    /// The hash of a row's key.
    #[inline]
    pub fn hash_of(&self, row: RowId) -> u32 {
        self.rows[row].hash
    }

    #[inline]
    pub fn find(&self, key: &Key) -> Option<RowId> {
        self.find_hashed(key, self.hash(key))
    }

    #[inline]
    fn find_hashed(&self, key: &Key, hash: u32) -> Option<RowId> {
        self.by_key.find(hash, |row| self.rows[row as RowId].key == *key).map(|row| row as RowId)
    }

    /// Warms the places of a part's keys in the index.
    #[inline]
    pub fn warm_index(&self, part: &Part) {
        let keys = part.steps.iter().take(MAX_STEPS).map(|step| &step.key);
        keys.chain(part.token.iter().map(|token| &token.key))
            .for_each(|key| self.by_key.warm(self.hash(key)));
    }

    #[inline]
    pub fn locate<'a>(&self, part: &'a Part) -> Located<'a> {
        let mut rows = SmallVec::new();
        let keys = part.steps.iter().map(|step| &step.key).chain(part.token.iter().map(|token| &token.key));
        keys.for_each(|key| rows.push(self.find(key).map(|row| row as u32)));
        Located { part, rows }
    }

    /// Finds or makes the key's row, which the caller must then pin.
    pub fn row(&mut self, key: &Key) -> RowId {
        let hash = self.hash(key);
        self.find_hashed(key, hash).unwrap_or_else(|| {
            let row = self.rows.insert(Row {
                key: key.clone(),
                hash,
                pins: 0,
                record: OnceCell::new(),
                rests_on: 0,
                written_in: 0,
            });
            self.by_key.insert(hash, row.try_into().unwrap_or(u32::MAX));
            row
        })
    }

    /// The block that must commit before the row's record is certain.
    pub fn rests_on(&self, row: RowId) -> Index {
        self.rows[row].rests_on
    }

    pub fn key(&self, row: RowId) -> &Key {
        &self.rows[row].key
    }

    #[inline]
    pub fn warm(&self, row: RowId) {
        self.rows.warm(row);
    }

    /// Warms the rows of the next writes to be pruned, and then their records and their places in the index.
    fn warm_written(&self) {
        if let Some(&(_, row)) = self.written.get(BATCH) {
            self.warm(row);
        }
        let Some(Row { hash, record, .. }) = self.written.get(BATCH / 2).map(|&(_, row)| &self.rows[row])
        else {
            return;
        };
        self.by_key.warm(*hash);
        match record.get().and_then(Option::as_ref) {
            Some(Record { value: Value::String(value), .. }) => Warm::ToWrite.counts(&value[..]),
            Some(Record { value: Value::Token(token), .. }) => Warm::ToWrite.value(&**token),
            _ => {}
        }
    }

    pub fn pin(&mut self, row: RowId) {
        self.rows[row].pins += 1;
    }

    pub fn unpin(&mut self, row: RowId) {
        self.rows[row].pins -= 1;
        if self.rows[row].pins == 0 {
            let hash = self.rows[row].hash;
            self.rows.remove(row);
            self.by_key.remove(hash, row as u32);
        }
    }

    /// The row's record, unless only the store has it, and it is large or [missed](View::misses).
    pub fn record(&self, row: RowId, store: &impl View) -> Option<Option<&Record>> {
        let Row { key, record, .. } = &self.rows[row];
        if record.get().is_none() {
            let found = if self.hides(key) { None } else { store.get_if_small(key)? };
            return Some(record.get_or_init(|| found).as_ref());
        }
        record.get().map(Option::as_ref)
    }

    /// Whether only the store has the row's record. That of a flushed key is settled here, since the flush may be pruned before
    /// a fetch from before it ends.
    pub fn lacks(&self, row: RowId) -> bool {
        let Row { key, record, .. } = &self.rows[row];
        if self.hides(key) {
            record.get_or_init(|| None);
        }
        record.get().is_none()
    }

    /// Takes what the store has had under `key` since its pinned row [lacked](Self::lacks) it, unless it has been written meanwhile.
    pub fn fill(&mut self, key: &Key, found: Option<Record>) {
        let row = self.find(key).expect("a key that is being fetched has a row");
        self.rows[row].record.get_or_init(|| found);
    }

    /// Undoes that for a large record, which a mere claim must not keep in memory.
    pub fn forget_if_large(&mut self, row: RowId) {
        let Row { record, written_in, .. } = &mut self.rows[row];
        let bytes = record.get().and_then(Option::as_ref).map_or(0, Record::size_bytes);
        if *written_in == 0 && bytes as u64 > CHEAP_COST_BYTES {
            record.take();
        }
    }

    /// Whether a flush has removed what the store has under `key`.
    fn hides(&self, key: &Key) -> bool {
        self.flushed.iter().any(|(flushed, _)| flushed.empties(key.section()))
    }

    /// Adds the writes of a delivery in the block `index`. Tentative writes count only if that block commits.
    pub fn write(&mut self, index: Index, writes: Vec<Write>, is_tentative: bool) {
        assert!(index >= self.last_written(), "writes are delivered in the order of the log");
        let flushed = Databases::flushed_by(&writes);
        if !flushed.is_empty() {
            self.flush(flushed, index);
            if is_tentative {
                self.all_rest_on = index;
            }
        }
        // All rows are found before any is written: reading a key just after a write to cold memory stalls.
        let first = self.written.len();
        for (key, _) in &writes {
            let row = self.row(key);
            self.written.push_back((index, row));
        }
        self.history.on_delivered(self.written.range(first..).map(|&(_, row)| self.rows[row].hash));
        for (&(_, row), (_, record)) in self.written.range(first..).zip(writes) {
            let row = &mut self.rows[row];
            (row.pins, row.record, row.written_in) = (row.pins + 1, OnceCell::from(record), index);
            if is_tentative {
                row.rests_on = index;
            }
        }
    }

    fn flush(&mut self, flushed: Databases, index: Index) {
        self.history.on_any_changed();
        self.flushed.retain(|(earlier, _)| *earlier != flushed);
        self.flushed.push((flushed, index));
        for row in self.rows.iter_mut().filter(|row| flushed.empties(row.key.section())) {
            row.record = OnceCell::from(None);
        }
    }

    /// Forgets what it knows of these runs of slots, which are in order. Their rows have been written straight to the store, which has applied the last in `index`.
    pub fn reload(&mut self, runs: &[RangeInclusive<u16>], index: Index) {
        self.complete_after = self.complete_after.max(index);
        self.flushed.retain(|(_, flushed)| *flushed > index);
        self.reloads += 1;
        self.history.on_any_changed();
        // The record of the last flush may have come along, unless the overlay has a write that the store lacks.
        let flush = (self.last_written() <= index).then(|| Key::all().deletion());
        let is_in_runs = |slot| {
            runs.get(runs.partition_point(|run| *run.end() < slot)).is_some_and(|run| run.contains(&slot))
        };
        let has_come = |key: &Key| key.moves_with().map_or(Some(key) == flush.as_ref(), is_in_runs);
        for row in self.rows.iter_mut().filter(|row| has_come(&row.key)) {
            row.record = OnceCell::new();
        }
    }

    /// How often that has happened.
    pub fn reloads(&self) -> u64 {
        self.reloads
    }

    /// The store shows all that was delivered once it has applied this block.
    pub fn last_written(&self) -> Index {
        self.written.back().map_or(0, |(index, _)| *index)
    }

    /// Drops the writes that the store has applied, and that the next requests are likely to have prefetched.
    pub fn prune(&mut self, applied: Index) {
        if applied <= self.applied {
            return;
        }
        self.applied = applied;
        self.by_key.tidy();
        let latest = self.oldest_fetches.into_iter().find(|&fetch| fetch < Index::MAX);
        let needless = latest.unwrap_or(applied).min(applied);
        self.oldest_fetches.rotate_right(1);
        self.oldest_fetches[0] = Index::MAX;
        self.flushed.retain(|(_, index)| *index > needless);
        self.written.iter().take(BATCH).for_each(|&(_, row)| self.warm(row));
        while let Some((index, row)) = self.written.pop_front_if(|(index, _)| *index <= needless) {
            self.warm_written();
            self.complete_after = self.complete_after.max(index);
            self.unpin(row);
        }
    }

    /// A view of the store that uses the part's prefetched records, if they are still valid.
    pub fn shortcut<'a, V>(&mut self, share: &'a PreparedPart, store: &'a V) -> PrefetchedView<'a, V> {
        let fetched = share.fetched().filter(|fetched| fetched.applied >= self.complete_after);
        // One that is too old counts too. Otherwise, once a backlog's first were too old, so would all later ones be.
        self.oldest_fetches[0] =
            share.fetched().map_or(Index::MAX, |it| it.applied).min(self.oldest_fetches[0]);
        PrefetchedView { part: share, fetched, store }
    }

    /// Copies a locked part's prefetched records into its rows, before they can become stale.
    pub fn keep_fetched(&mut self, share: &PreparedPart, store: &impl View) {
        for (at, found) in self.shortcut(share, store).fetched.iter().flat_map(|fetched| fetched.records()) {
            let row = self.find(share.key(*at)).expect("a claimed key has a row");
            let Row { key, record, .. } = &self.rows[row];
            record.get_or_init(|| if self.hides(key) { None } else { found.clone() });
        }
    }

    pub fn over<'a, V: View>(&'a self, store: &'a V) -> Layered<'a, V> {
        Layered {
            overlay: self,
            store,
            located: None,
            since: None,
            has_changed: false.into(),
            rests_on: self.all_rest_on.into(),
            written_in: self.flushed.last().map_or(0, |(_, index)| *index).into(),
        }
    }
}

/// The data as the leader sees it.
pub(super) struct Layered<'a, V> {
    overlay: &'a Overlay,
    store: &'a V,
    located: Option<&'a Located<'a>>,
    since: Option<Since>,
    has_changed: Cell<bool>,
    rests_on: Cell<Index>,
    written_in: Cell<Index>,
}

impl<'a, V> Layered<'a, V> {
    /// The same view, which is quicker for this part.
    pub fn for_part(self, located: &'a Located) -> Self {
        Self { located: Some(located), ..self }
    }

    /// The same view, which notes whether it shows any record that was written `since`.
    pub fn watching(self, since: Option<Since>) -> Self {
        Self { since, ..self }
    }

    /// See [`watching`](Self::watching).
    pub fn has_changed(&self) -> bool {
        self.has_changed.get()
    }

    pub fn overlay(&self) -> &Overlay {
        self.overlay
    }

    /// The block that must commit before the records read through this view are certain.
    pub fn rests_on(&self) -> Index {
        self.rests_on.get()
    }

    /// The last block that has written any of them, if the store may lack it.
    pub fn written_in(&self) -> Index {
        self.written_in.get()
    }
}

impl<V: View> Layered<'_, V> {
    /// See [`Overlay::record`].
    pub fn record(&self, row: RowId) -> Option<Option<&Record>> {
        self.overlay.record(row, self.store)
    }

    /// The key's record in the overlay, or `None` if the store must be asked.
    #[inline]
    fn shadowed(&self, key: &Key) -> Option<Option<Record>> {
        if self.since.is_some_and(|since| self.overlay.history.has_written(self.overlay.hash(key), since)) {
            self.has_changed.set(true);
        }
        let row = self.located.map_or_else(|| self.overlay.find(key), |it| it.row(key, self.overlay));
        let Some(row) = row else { return self.overlay.hides(key).then_some(None) };
        self.rests_on.update(|index| index.max(self.overlay.rows[row].rests_on));
        self.written_in.update(|index| index.max(self.overlay.rows[row].written_in));
        self.overlay.record(row, self.store).map(Option::<&Record>::cloned)
    }
}

impl<V: View> View for Layered<'_, V> {
    fn get(&self, key: &Key) -> Option<Record> {
        self.shadowed(key).unwrap_or_else(|| self.store.get(key))
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        self.shadowed(key).or_else(|| self.store.try_get(key))
    }

    #[inline]
    fn misses(&self) -> Option<&Misses> {
        self.store.misses()
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        self.shadowed(key).or_else(|| self.store.get_if_small(key))
    }

    fn get_if_cached(&self, key: &Key) -> Option<Option<Record>> {
        self.shadowed(key).or_else(|| self.store.get_if_cached(key))
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = &Key>) {
        self.store.prefetch(keys);
    }
}

#[cfg(test)]
mod tests {
    use skein_data::Records;

    use super::*;

    /// In each block that `has_request`, one comes that was prefetched 50 blocks before. Returns the blocks in which that was too old.
    fn blocks_with_useless_prefetches(has_request: impl Fn(Index) -> bool) -> Vec<Index> {
        let (mut overlay, store, mut useless) = (Overlay::new(0, 0), Records::new(), Vec::new());
        for index in 1..500 {
            let part = PreparedPart::from(Part::default());
            part.fetch(Index::saturating_sub(index, 50), |_| Some(None));
            if has_request(index) && overlay.shortcut(&part, &store).fetched.is_none() {
                useless.push(index);
            }
            overlay.write(index, vec![(Key::data(index.to_string()), None)], false);
            overlay.prune(index);
            assert!(overlay.written.len() <= 50 + FETCH_PRUNES);
        }
        useless
    }

    #[test]
    fn a_backlog_that_is_served_in_bursts_keeps_its_prefetches() {
        assert_eq!(blocks_with_useless_prefetches(|index| index % 3 == 1), []);
    }

    #[test]
    fn a_backlog_regains_its_prefetches_after_a_long_pause() {
        let useless = blocks_with_useless_prefetches(|index| !(100..200).contains(&index));
        assert_eq!(useless, Vec::from_iter(200..249));
    }
}
