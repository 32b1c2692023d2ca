//! A hash map from keys to encoded records, in two allocations however many it holds.
//!
//! Copying rows into one buffer costs less than allocating for each, frees them all at once, makes their
//! size exact, and keeps no network buffer alive through a slice of it.

use skein_data::{Databases, Key, Section, Warm};

use super::burst::{Burst, LINE_BYTES};
use super::encoding::{self, HEADER_BYTES, SECTIONS};
use super::index::Index;

/// A row begins with its space, its name's length, its value's length and its sequence number.
const HEAD_BYTES: usize = 1 + 4 + 4 + 4;
const VALUE_LENGTH: std::ops::Range<usize> = 5..9;

/// How far beyond its last row a buffer is kept in the CPU cache.
const AHEAD_BYTES: usize = 6 * LINE_BYTES;

/// A key with its hash.
#[derive(Clone, Copy)]
pub(super) struct Hashed<'a> {
    pub key: &'a Key,
    pub hash: u32,
}

/// A key and its encoded record.
pub(super) struct Row<'a> {
    pub section: Section,
    pub name: &'a [u8],
    pub value: &'a [u8],
    /// The low bits of the sequence number of its write.
    sequence: u32,
}

#[derive(Default)]
pub(super) struct Rows {
    index: Index,
    /// Rows are only appended. One that is replaced or removed stays, unindexed.
    buffer: Vec<u8>,
    /// The databases that were flushed before these rows were written, so that of anything older only their tokens count.
    pub flushed: Databases,
}

impl Rows {
    /// Whether it has far more memory than its rows need.
    pub fn is_oversized(&self) -> bool {
        self.buffer.len() < self.buffer.capacity() / 8
    }

    pub fn bytes(&self) -> usize {
        self.buffer.len() + self.index.bytes()
    }

    #[inline]
    pub fn get(&self, key: Hashed<'_>) -> Option<&[u8]> {
        let offset = self.index.find(key.hash, |offset| key.is_at(offset, &self.buffer))?;
        Some(self.row(offset).value)
    }

    /// Prefetches the index slot at which a search for `hash` begins.
    #[inline]
    pub fn prefetch_index(&self, hash: u32, burst: &mut Burst) {
        self.index.prefetch(hash, burst);
    }

    /// Prefetches the row with this hash, and returns whether there is one.
    #[inline]
    pub fn prefetch_row(&self, hash: u32, burst: &mut Burst) -> bool {
        self.index.prefetch_row(hash, &self.buffer, burst)
    }

    #[inline]
    fn row(&self, offset: u32) -> Row<'_> {
        Row::first_in(&self.buffer[offset as usize..])
    }

    /// Sets `key` to whatever `encode` appends to the buffer that it is given, and returns that.
    #[inline]
    pub fn put(&mut self, key: Hashed<'_>, sequence: u64, encode: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        let Self { index, buffer, .. } = self;
        let (start, mut head) = (buffer.len(), [encoding::index_of(key.key.section()) as u8; HEAD_BYTES]);
        head[1..VALUE_LENGTH.start].copy_from_slice(&(key.key.name.len() as u32).to_le_bytes());
        head[VALUE_LENGTH.end..].copy_from_slice(&(sequence as u32).to_le_bytes());
        buffer.extend_from_slice(&head);
        buffer.extend_from_slice(&key.key.name);
        let value_start = buffer.len();
        encode(buffer);
        let value_bytes = (buffer.len() - value_start) as u32;
        buffer[start..][VALUE_LENGTH].copy_from_slice(&value_bytes.to_le_bytes());

        let offset = u32::try_from(start).expect("a checkpoint comes long before 4 GiB of rows");
        index.insert(key.hash, offset, |offset| key.is_at(offset, buffer));

        // Releasing the stripe's lock waits for these writes, and the processor cannot follow so many buffers by itself.
        let (bytes, spare) = (buffer.len() - start, buffer.spare_capacity_mut());
        let ahead = AHEAD_BYTES.saturating_sub(bytes)..AHEAD_BYTES.min(spare.len());
        Warm::ToWrite.value(spare.get(ahead).unwrap_or_default());
        &buffer[value_start..]
    }

    /// Forgets every row, and keeps the memory.
    pub fn clear(&mut self) {
        self.index.clear();
        self.buffer.clear();
        self.flushed = Databases::default();
    }

    /// Removes the rows of these databases but the tokens, and hides older ones. The others keep their former versions, for repairs.
    pub fn remove_all(&mut self, flushed: Databases, hash_of: impl Fn(&Key) -> u32) {
        let emptied =
            Self { flushed: self.flushed.iter().chain(flushed.iter()).collect(), ..Self::default() };
        let old = std::mem::replace(self, emptied);
        for (row, _) in Row::all_in(&old.buffer).filter(|(row, _)| !flushed.empties(row.section)) {
            let key = row.section.key(row.name);
            self.put(Hashed { key: &key, hash: hash_of(&key) }, row.sequence.into(), |buffer| {
                buffer.extend_from_slice(row.value)
            });
        }
    }

    /// The size of all rows that were ever put.
    pub fn appended_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Appends the rows of `section` that were put after the first `skipped_bytes` to a buffer, the oldest first. Of each value it
    /// keeps only the [header](super::encoding::HEADER_BYTES).
    pub fn copy(&self, section: Section, skipped_bytes: usize, buffer: &mut Vec<u8>) {
        let rest = self.buffer.get(skipped_bytes..).unwrap_or_default();
        for (row, bytes) in Row::all_in(rest).filter(|(row, _)| row.section == section) {
            let (start, value_bytes) = (buffer.len(), row.value.len().min(HEADER_BYTES));
            buffer.extend_from_slice(&bytes[..HEAD_BYTES + row.name.len() + value_bytes]);
            buffer[start..][VALUE_LENGTH].copy_from_slice(&(value_bytes as u32).to_le_bytes());
        }
    }

    /// All rows that were put up to `sequence`, the oldest first.
    pub fn history(&self, sequence: u64) -> impl Iterator<Item = Row<'_>> {
        let is_early = move |row: &Row<'_>| (sequence as u32).wrapping_sub(row.sequence).cast_signed() >= 0;
        Row::all_in(&self.buffer).map(|(row, _)| row).filter(is_early)
    }

    /// The rows that count, each with its bytes. They come in the order of the buffer, which is the fastest to read.
    pub fn iter(&self) -> impl Iterator<Item = (Row<'_>, &[u8])> {
        // No two rows begin within one stretch of this size.
        const STRETCH_BYTES: usize = 8;
        let bit_of = |offset: usize| (offset / STRETCH_BYTES / 64, 1 << (offset / STRETCH_BYTES % 64));
        let (mut indexed, mut offset) = (vec![0_u64; bit_of(self.buffer.len()).0 + 1], 0);
        self.index.iter().map(|(_, offset)| bit_of(offset as usize)).for_each(|(at, bit)| indexed[at] |= bit);
        Row::all_in(&self.buffer).filter(move |(_, bytes)| {
            let (at, bit) = bit_of(offset);
            offset += bytes.len();
            indexed[at] & bit != 0
        })
    }
}

impl<'a> Row<'a> {
    /// The row with which `bytes` begin.
    #[inline]
    pub fn first_in(bytes: &'a [u8]) -> Self {
        let (head, rest) = bytes.split_at(HEAD_BYTES);
        let length =
            |at: usize| u32::from_le_bytes([head[at], head[at + 1], head[at + 2], head[at + 3]]) as usize;
        let (name, rest) = rest.split_at(length(1));
        Self {
            section: SECTIONS[usize::from(head[0])],
            name,
            value: &rest[..length(5)],
            sequence: length(9) as u32,
        }
    }

    /// The rows of a buffer, each with its bytes there.
    pub fn all_in(mut buffer: &'a [u8]) -> impl Iterator<Item = (Self, &'a [u8])> {
        std::iter::from_fn(move || {
            let row = (!buffer.is_empty()).then(|| Self::first_in(buffer))?;
            let bytes = buffer.split_off(..HEAD_BYTES + row.name.len() + row.value.len())?;
            Some((row, bytes))
        })
    }
}

impl Hashed<'_> {
    #[inline]
    fn is_at(self, offset: u32, buffer: &[u8]) -> bool {
        let row = Row::first_in(&buffer[offset as usize..]);
        row.section == self.key.section() && *row.name == *self.key.name
    }
}
