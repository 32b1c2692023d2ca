//! A list whose entries stay encoded.
//!
//! A step reads or changes one entry of a page that has dozens. So a page is kept as the store has it, with a table of where each
//! entry ends. Loading it is one pass over its bytes, and storing or copying it is a plain copy.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::encode;

/// Entries as postcard encodes them, which is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PackedList {
    bytes: Vec<u8>,
    marks: Vec<Mark>,
    /// The sum of the entries' sizes. It is kept, for every step that uses the list is metered by it.
    size_bytes: usize,
}

/// What is known of an entry without decoding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Mark {
    end: u32,
    size_bytes: u32,
    pub number: u64,
}

/// An entry that borrows its strings from a [`PackedList`].
pub(super) trait PackedEntry<'a>: Serialize + Sized {
    /// Undoes postcard, several times as fast as that would.
    fn read(input: &mut Input<'a>) -> Option<Self>;

    /// What it counts for.
    fn size_bytes(&self) -> usize;

    /// The number by which its list is searched.
    fn number(&self) -> u64;

    #[inline(always)]
    fn mark(&self, end: usize) -> Mark {
        Mark { end: end as u32, size_bytes: self.size_bytes() as u32, number: self.number() }
    }
}

impl PackedList {
    /// Undoes [`encode`](Self::encode).
    #[inline]
    pub fn decode<'a, E: PackedEntry<'a>>(input: &mut Input<'a>) -> Option<Self> {
        // Most lists are loaded to be given one more entry.
        const SPARE_BYTES: usize = 64;
        let (count, all) = (input.number::<usize>()?, input.0);
        if count == 0 {
            return Some(Self::default());
        }
        let (mut marks, mut size_bytes) = (Vec::with_capacity(count.min(all.len()) + 1), 0);
        for _ in 0..count {
            let mark = E::read(input)?.mark(all.len() - input.0.len());
            size_bytes += mark.size_bytes as usize;
            marks.push(mark);
        }
        let own = &all[..all.len() - input.0.len()];
        let mut bytes = Vec::with_capacity(own.len() + SPARE_BYTES);
        bytes.extend_from_slice(own);
        Some(Self { bytes, marks, size_bytes })
    }

    /// Appends what postcard makes of a sequence of its entries.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        encode(&self.marks.len(), buffer);
        buffer.extend_from_slice(&self.bytes);
    }

    #[inline]
    pub fn marks(&self) -> &[Mark] {
        &self.marks
    }

    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    #[inline]
    fn start(&self, at: usize) -> usize {
        at.checked_sub(1).map_or(0, |before| self.marks[before].end as usize)
    }

    /// The sum of the sizes of the entries at `places`.
    #[inline]
    pub fn size_in(&self, places: Range<usize>) -> usize {
        self.marks[places].iter().map(|mark| mark.size_bytes as usize).sum()
    }

    /// The size of each entry at `places`, and where it ends in the [encoding](Self::encoded).
    #[inline(always)]
    pub fn glances(&self, places: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        self.marks[places].iter().map(|mark| (mark.size_bytes as usize, mark.end as usize))
    }

    #[inline(always)]
    pub fn encoded(&self) -> &[u8] {
        &self.bytes
    }

    #[inline(always)]
    pub fn get<'a, E: PackedEntry<'a>>(&'a self, at: usize) -> E {
        E::read(&mut Input(&self.bytes[self.start(at)..])).expect("the list has an entry there")
    }

    /// Puts `entries` in the place of those at `places`.
    pub fn splice<'a>(
        &mut self,
        places: Range<usize>,
        entries: impl IntoIterator<Item = impl PackedEntry<'a>>,
    ) {
        let (start, end) = (self.start(places.start), self.start(places.end));
        self.size_bytes -=
            self.marks.drain(places.clone()).map(|mark| mark.size_bytes as usize).sum::<usize>();
        // The new entries are encoded at the end, and then moved into their place.
        let (old_bytes, old_count) = (self.bytes.len(), self.marks.len());
        for entry in entries {
            encode(&entry, &mut self.bytes);
            self.marks.push(entry.mark(start + self.bytes.len() - old_bytes));
            self.size_bytes += entry.size_bytes();
        }
        let (new_bytes, new_count) = (self.bytes.len() - old_bytes, self.marks.len() - old_count);
        if new_bytes == end - start {
            self.bytes.copy_within(old_bytes.., start);
            self.bytes.truncate(old_bytes);
        } else {
            self.bytes.drain(start..end);
            self.bytes[start..].rotate_right(new_bytes);
            let shift = (new_bytes as u32).wrapping_sub((end - start) as u32);
            self.marks[places.start..old_count]
                .iter_mut()
                .for_each(|mark| mark.end = mark.end.wrapping_add(shift));
        }
        self.marks[places.start..].rotate_right(new_count);
    }
}

/// What is left to read of postcard's encoding.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline(always)]
    pub fn value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }

    #[inline(always)]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// An unsigned number of more than one byte's range.
    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f).checked_shl(shift)?;
            if byte < 0x80 {
                return number.try_into().ok();
            }
            shift += 7;
        }
    }

    #[inline(always)]
    pub fn string(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.0.split_off(..length)
    }

    #[inline(always)]
    pub fn option<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        match self.byte()? {
            0 => Some(None),
            1 => read(self).map(Some),
            _ => None,
        }
    }
}

/// A borrowed string, which is encoded as a [`Blob`](crate::Blob) is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Text<'a>(pub &'a [u8]);

impl Serialize for Text<'_> {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl std::ops::Deref for Text<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.0
    }
}
