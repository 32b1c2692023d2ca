//! A hash map from keys to encoded records, in two allocations however many it holds.
//!
//! Copying rows into one buffer costs less than allocating for each, frees them all at once, makes their
//! size exact, and keeps no network buffer alive through a slice of it. The index is open-addressed with
//! linear probing, so that a lookup and the write that follows it share one cache line.

use skein_data::{Key, Space};

/// A row begins with its space, its name's length and its value's length.
const HEAD_BYTES: usize = 1 + 4 + 4;

const REMOVED: u32 = u32::MAX;
const MIN_ENTRIES: usize = 16;

/// A key with its hash, which is not 0.
#[derive(Clone, Copy)]
pub(super) struct Hashed<'a> {
    pub key: &'a Key,
    pub hash: u32,
}

/// A key and its encoded record.
pub(super) struct Row<'a> {
    pub space: Space,
    pub name: &'a [u8],
    pub value: &'a [u8],
}

/// Its hash is 0 while it is unused, and its offset is `REMOVED` once its key has been.
#[derive(Clone, Copy, Default)]
struct Entry {
    hash: u32,
    offset: u32,
}

#[derive(Default)]
pub(super) struct Rows {
    /// Empty, or a power of two long and at most half used.
    index: Vec<Entry>,
    used: usize,
    /// Rows are only appended. One that is replaced or removed stays, unindexed.
    buffer: Vec<u8>,
}

impl Rows {
    /// An empty map with room for as much as `other` holds.
    pub fn sized_like(other: &Self) -> Self {
        let index =
            vec![Entry::default(); if other.used == 0 { 0 } else { (2 * other.used).next_power_of_two() }];
        Self { index, used: 0, buffer: Vec::with_capacity(other.buffer.len() / 4 * 5) }
    }

    pub fn bytes(&self) -> usize {
        // The index is, on average, a third used.
        self.buffer.len() + 3 * self.used * size_of::<Entry>()
    }

    /// Loads the cache line that a lookup of `key` will need.
    pub fn touch(&self, key: Hashed<'_>) -> u32 {
        self.index.get(self.home(key.hash)).map_or(0, |entry| entry.hash)
    }

    pub fn get(&self, key: Hashed<'_>) -> Option<&[u8]> {
        Some(self.index[self.find(key).ok()?].row(&self.buffer).value)
    }

    /// Sets `key` to whatever `encode` appends to the buffer that it is given.
    pub fn put(&mut self, key: Hashed<'_>, encode: impl FnOnce(&mut Vec<u8>)) {
        if 2 * self.used >= self.index.len() {
            self.grow();
        }
        let buffer = &mut self.buffer;
        let start = buffer.len();
        buffer.push((key.key.space == Space::Token).into());
        buffer.extend_from_slice(&(key.key.name.len() as u32).to_le_bytes());
        buffer.extend_from_slice(&[0; 4]);
        buffer.extend_from_slice(&key.key.name);
        let value_start = buffer.len();
        encode(buffer);
        let value_bytes = (buffer.len() - value_start) as u32;
        buffer[start + 5..start + HEAD_BYTES].copy_from_slice(&value_bytes.to_le_bytes());

        let offset = u32::try_from(start).expect("a checkpoint comes long before 4 GiB of rows");
        let at = self.find(key).inspect_err(|_| self.used += 1).unwrap_or_else(|vacant| vacant);
        self.index[at] = Entry { hash: key.hash, offset };
    }

    pub fn remove(&mut self, key: Hashed<'_>) {
        if let Ok(at) = self.find(key) {
            self.index[at].offset = REMOVED;
        }
    }

    /// Forgets every row, and keeps the memory.
    pub fn clear(&mut self) {
        self.index.fill(Entry::default());
        self.used = 0;
        self.buffer.clear();
    }

    /// The rows in the order of their writing, which is the quickest to read them in.
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        let mut entries: Vec<_> =
            self.index.iter().filter(|entry| entry.hash != 0 && entry.offset != REMOVED).copied().collect();
        entries.sort_unstable_by_key(|entry| entry.offset);
        entries.into_iter().map(|entry| entry.row(&self.buffer))
    }

    fn home(&self, hash: u32) -> usize {
        hash as usize & self.index.len().wrapping_sub(1)
    }

    /// The key's entry, or else the unused one where it would go.
    fn find(&self, key: Hashed<'_>) -> Result<usize, usize> {
        let mut at = self.home(key.hash);
        while let Some(entry) = self.index.get(at).filter(|entry| entry.hash != 0) {
            if entry.is(key, &self.buffer) {
                return Ok(at);
            }
            at = (at + 1) & (self.index.len() - 1);
        }
        Err(at)
    }

    fn grow(&mut self) {
        let larger = vec![Entry::default(); MIN_ENTRIES.max(2 * self.index.len())];
        for entry in std::mem::replace(&mut self.index, larger).into_iter().filter(|entry| entry.hash != 0) {
            let mut at = self.home(entry.hash);
            while self.index[at].hash != 0 {
                at = (at + 1) & (self.index.len() - 1);
            }
            self.index[at] = entry;
        }
    }
}

impl Entry {
    fn row(self, buffer: &[u8]) -> Row<'_> {
        let (head, rest) = buffer[self.offset as usize..].split_at(HEAD_BYTES);
        let length =
            |at: usize| u32::from_le_bytes([head[at], head[at + 1], head[at + 2], head[at + 3]]) as usize;
        let (name, rest) = rest.split_at(length(1));
        Row { space: if head[0] == 0 { Space::Data } else { Space::Token }, name, value: &rest[..length(5)] }
    }

    fn is(self, key: Hashed<'_>, buffer: &[u8]) -> bool {
        self.hash == key.hash && self.offset != REMOVED && {
            let row = self.row(buffer);
            row.space == key.key.space && *row.name == *key.key.name
        }
    }
}
