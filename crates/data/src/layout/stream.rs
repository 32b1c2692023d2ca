//! The stored format of a stream.
//!
//! Consecutive entries are packed into **blocks**. The newest block, the **tail**, lies in the key's own record, so most appends
//! write nothing else. Every other block is one element of a collection's tree, and begins with a [`Summary`]. The tree's nodes
//! keep that much of an element, so finding an id and trimming need not read the blocks that they pass.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::Blob;

/// The id of a stream's entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// Usually a Unix time in milliseconds.
    pub ms: u64,
    /// Orders the entries of one millisecond.
    pub sequence: u64,
}

/// What a stream keeps under its own key, besides the header of its tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StreamState {
    pub counters: StreamCounters,
    /// Of all blocks, the tail included.
    pub size: Size,
    pub tail: Block,
}

/// What a stream remembers even of the entries that it no longer has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamCounters {
    /// A new entry must have a greater id.
    pub last_id: StreamId,
    /// The greatest id that `XDEL` has removed.
    pub max_deleted_id: StreamId,
    /// How many entries were ever added.
    pub entries_added: u64,
}

/// A number of entries, and the bytes that they take in their blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Size {
    pub entries: u64,
    pub bytes: u64,
}

/// Entries in the order of their ids. Each is its id and a byte string, which holds its names and values, all in postcard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Block(Blob);

/// An entry in its block.
pub(crate) struct PackedEntry<'a> {
    pub id: StreamId,
    words: &'a [u8],
    whole: &'a [u8],
}

/// What the tree knows of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Summary {
    pub last_id: StreamId,
    pub size: Size,
}

impl StreamId {
    /// `0-0`, which no entry has.
    pub const MIN: Self = Self { ms: 0, sequence: 0 };
    /// The greatest id.
    pub const MAX: Self = Self { ms: u64::MAX, sequence: u64::MAX };

    /// Reads `ms-sequence`, or `ms` alone, which gets this `sequence`.
    pub fn parse(text: &[u8], sequence: u64) -> Option<Self> {
        let text = str::from_utf8(text).ok()?;
        Some(match text.split_once('-') {
            Some((ms, sequence)) => Self { ms: ms.parse().ok()?, sequence: sequence.parse().ok()? },
            None => Self { ms: text.parse().ok()?, sequence },
        })
    }

    /// The least id that is greater.
    pub fn next(self) -> Option<Self> {
        self.to_bits().checked_add(1).map(Self::from_bits)
    }

    /// The greatest id that is less.
    pub fn previous(self) -> Option<Self> {
        self.to_bits().checked_sub(1).map(Self::from_bits)
    }

    fn to_bits(self) -> u128 {
        u128::from(self.ms) << 64 | u128::from(self.sequence)
    }

    fn from_bits(bits: u128) -> Self {
        Self { ms: (bits >> 64) as u64, sequence: bits as u64 }
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.ms, self.sequence)
    }
}

/// Both operators saturate, because the records of a partial view may not fit together.
impl Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            entries: self.entries.saturating_add(other.entries),
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }
}

impl Sub for Size {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            entries: self.entries.saturating_sub(other.entries),
            bytes: self.bytes.saturating_sub(other.bytes),
        }
    }
}

impl Block {
    /// A block of one entry.
    pub fn of(id: StreamId, words: &[Blob]) -> Self {
        let words = postcard::to_stdvec(words).map(Blob::from);
        Self(words.and_then(|words| postcard::to_stdvec(&(id, words))).expect("a vector has room").into())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn append(&mut self, later: &Self) {
        self.0.append(&later.0);
    }

    pub fn entries(&self) -> impl Iterator<Item = PackedEntry<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let ((id, words), after) = postcard::take_from_bytes(rest).ok()?;
            let whole = rest.split_off(..rest.len() - after.len())?;
            Some(PackedEntry { id, words, whole })
        })
    }

    pub fn size(&self) -> Size {
        Size { entries: self.entries().count() as u64, bytes: self.bytes() as u64 }
    }

    /// The block as an element of a tree, unless it is empty.
    pub fn to_element(&self) -> Option<Blob> {
        let (last_id, Size { entries, bytes }) = (self.entries().last()?.id, self.size());
        let [entries, bytes] = [entries, bytes].map(|number| (number as u32).to_be_bytes());
        Some([&last_id.to_bits().to_be_bytes()[..], &entries, &bytes, &self.0].concat().into())
    }

    pub fn from_element(element: &[u8]) -> Option<Self> {
        element.get(Summary::BYTES..).map(|packed| Self(packed.into()))
    }
}

impl<'a> FromIterator<PackedEntry<'a>> for Block {
    fn from_iter<I: IntoIterator<Item = PackedEntry<'a>>>(entries: I) -> Self {
        Self(Vec::from_iter(entries.into_iter().map(|entry| entry.whole)).concat().into())
    }
}

impl PackedEntry<'_> {
    /// Its names and values, alternating.
    pub fn words(&self) -> Option<Vec<Blob>> {
        postcard::from_bytes(self.words).ok()
    }
}

impl Summary {
    pub const BYTES: usize = 24;

    /// Reads the beginning of an element.
    pub fn of(element: &[u8]) -> Option<Self> {
        let (last_id, rest) = element.split_first_chunk()?;
        let (entries, rest) = rest.split_first_chunk()?;
        let [entries, bytes] =
            [entries, rest.first_chunk()?].map(|number| u32::from_be_bytes(*number).into());
        Some(Self {
            last_id: StreamId::from_bits(u128::from_be_bytes(*last_id)),
            size: Size { entries, bytes },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The golden files see a block only as a byte string.
    #[test]
    fn a_block_keeps_its_stored_format() {
        let (first, last_id) = (StreamId { ms: 1, sequence: 2 }, StreamId { ms: 300, sequence: 4 });
        let mut block = Block::of(first, &["a".into(), "bc".into()]);
        block.append(&Block::of(last_id, &["d".into(), "".into()]));
        let summary = b"\0\0\0\0\0\0\x01\x2c\0\0\0\0\0\0\0\x04\0\0\0\x02\0\0\0\x11";
        let element = [&summary[..], b"\x01\x02\x06\x02\x01a\x02bc", b"\xac\x02\x04\x04\x02\x01d\0"].concat();
        assert_eq!(block.to_element().as_deref(), Some(&element[..]));
        assert_eq!(Summary::of(&element), Some(Summary { last_id, size: Size { entries: 2, bytes: 17 } }));
        assert_eq!(Block::from_element(&element), Some(block));
    }
}
