//! A part's writes, one for each key. A few are searched linearly, and many get an index.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::{Cost, Key, Record, Write};

const FEW: usize = 16;

#[derive(Default)]
pub(crate) struct WriteSet {
    pub writes: Vec<Write>,
    index: Option<Box<Index>>,
    /// The total size of their keys and values.
    pub bytes: u64,
}

/// Clients choose the keys, so the seed is random. No result depends on it, because the table is never iterated.
#[derive(Default)]
struct Index {
    places: HashTable<usize>,
    hasher: RandomState,
}

impl WriteSet {
    /// What the key was last given, if anything.
    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Option<Record>> {
        self.find(key).map(|at| &self.writes[at].1)
    }

    #[inline]
    pub fn insert(&mut self, key: &Key, record: Option<Record>) {
        self.bytes += Cost::of(key, record.as_ref()).bytes;
        if let Some(at) = self.find(key) {
            let old = std::mem::replace(&mut self.writes[at].1, record);
            self.bytes -= Cost::of(key, old.as_ref()).bytes;
            return;
        }
        self.writes.push((key.clone(), record));
        if self.writes.len() > FEW {
            self.index_the_rest();
        }
    }

    #[inline]
    fn find(&self, key: &Key) -> Option<usize> {
        match &self.index {
            Some(index) => index.find(key, &self.writes),
            None => self.writes.iter().position(|(written, _)| written == key),
        }
    }

    #[inline(never)]
    fn index_the_rest(&mut self) {
        let Index { places, hasher } = &mut **self.index.get_or_insert_default();
        let hash_at = |&at: &usize| hash(hasher, &self.writes[at].0);
        for at in places.len()..self.writes.len() {
            places.insert_unique(hash_at(&at), at, hash_at);
        }
    }
}

impl Index {
    #[inline(never)]
    fn find(&self, key: &Key, writes: &[Write]) -> Option<usize> {
        self.places.find(hash(&self.hasher, key), |&at| writes[at].0 == *key).copied()
    }
}

fn hash(hasher: &RandomState, key: &Key) -> u64 {
    let mut hasher = hasher.build_hasher();
    hasher.write(&key.name);
    hasher.finish()
}
