//! A part's records, looked up ahead of time.
//!
//! Looking up a key costs more than anything else that a leader does with it. The host must read the key on another
//! thread anyway, so that the leader never waits for the disk, and it passes on the records. The leader uses them
//! instead of its store, unless the key may have been written since (see `delivery::overlay`).

use skein_data::{Key, Misses, Part, Record, View, Warm};

use crate::Index;

/// With more lookups than this, searching what was fetched would cost more than the store does.
const MAX_KEYS: usize = 16;

/// Longer values are left in the store, so that a waiting request takes little more memory than it came with.
const MAX_VALUE_BYTES: usize = 256;

/// What one replica's store showed for some keys of a part, at a time when it had applied at least `applied`.
#[derive(Clone, Debug)]
pub struct Prefetched {
    /// How much of the log the store had applied, at least.
    pub applied: Index,
    /// Each record, with the index of its key in the part.
    records: Vec<(usize, Option<Record>)>,
    /// For each of the part's first keys, where its record is. Beyond the end of `records`, this says nothing.
    places: [u8; MAX_KEYS],
}

impl Prefetched {
    /// Returns `None` as soon as `look` does.
    pub fn new(
        part: &Part,
        applied: Index,
        mut look: impl FnMut(&Key) -> Option<Option<Record>>,
    ) -> Option<Self> {
        let records = Vec::with_capacity(part.lookups().take(MAX_KEYS).count());
        let mut fetched = Self { applied, records, places: [u8::MAX; MAX_KEYS] };
        for (at, key) in part.lookups() {
            let place = fetched.search(part, key).unwrap_or(fetched.records.len());
            if place == fetched.records.len() {
                let record = look(key)?;
                if place == MAX_KEYS || !record.as_ref().is_none_or(is_small) {
                    continue;
                }
                fetched.records.push((at, record));
            }
            fetched.places.get_mut(at).into_iter().for_each(|slot| *slot = place as u8);
        }
        Some(fetched)
    }

    /// Starts to load its records into the processor's cache.
    #[inline]
    pub fn warm(&self, purpose: Warm) {
        purpose.value(&self.records[..]);
    }

    /// Each record, with the index of its key in the part.
    pub fn records(&self) -> &[(usize, Option<Record>)] {
        &self.records
    }

    #[inline]
    fn find(&self, part: &Part, key: &Key) -> Option<&Option<Record>> {
        let place = part.index_of(key).and_then(|at| self.places.get(at));
        let found = place.and_then(|&place| self.records.get(usize::from(place)));
        found.or_else(|| self.records.get(self.search(part, key)?)).map(|(_, record)| record)
    }

    fn search(&self, part: &Part, key: &Key) -> Option<usize> {
        self.records.iter().position(|(at, _)| part.key(*at) == key)
    }
}

fn is_small(record: &Record) -> bool {
    record.string().is_some_and(|value| value.len() <= MAX_VALUE_BYTES)
}

/// A view of the store that answers from a part's prefetched records where it can.
pub struct PrefetchedView<'a, V> {
    /// The part.
    pub part: &'a Part,
    /// Its records, if they still hold.
    pub fetched: Option<&'a Prefetched>,
    /// The store.
    pub store: &'a V,
}

impl<V: View> View for PrefetchedView<'_, V> {
    #[inline]
    fn get(&self, key: &Key) -> Option<Record> {
        match self.fetched.and_then(|fetched| fetched.find(self.part, key)) {
            Some(record) => record.clone(),
            None => self.store.get(key),
        }
    }

    #[inline]
    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        match self.fetched.and_then(|fetched| fetched.find(self.part, key)) {
            Some(record) => Some(record.clone()),
            None => self.store.get_if_small(key),
        }
    }

    #[inline]
    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        match self.fetched.and_then(|fetched| fetched.find(self.part, key)) {
            Some(record) => Some(record.clone()),
            None => self.store.try_get(key),
        }
    }

    #[inline]
    fn misses(&self) -> Option<&Misses> {
        self.store.misses()
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = &Key>) {
        self.store.prefetch(keys);
    }
}
