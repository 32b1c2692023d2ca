//! One page of a hash table: a few fields, in the order of their cursors.

use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize, Serializer};

use super::packed::{Input, PackedEntry, PackedList, Text};
use crate::Blob;

/// What an entry counts for besides a small field's name and value. It is more than it takes, for each must be read.
const ENTRY_BYTES: usize = 32;

/// Some fields of a hash table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Vec<Entry<Blob>>")]
pub struct Page(PackedList);

/// `T` is a [`Text`] in a page, or a [`Blob`] of its own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Entry<T> {
    /// The hash of the field's name, with its bits reversed.
    pub cursor: u32,
    pub field: Field<T>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Field<T> {
    /// A name and its value.
    Small(T, T),
    /// Name and value are in the overflow record with this slot number. Together they have this size.
    Large { slot: u32, bytes: u32 },
}

impl<T: Deref<Target = [u8]>> Field<T> {
    /// Of its name and value, wherever they are.
    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Self::Small(name, value) => name.len() + value.len(),
            Self::Large { bytes, .. } => *bytes as usize,
        }
    }

    /// How many of those are in the page.
    #[inline]
    pub fn bytes_in_page(&self) -> usize {
        if matches!(self, Self::Small(..)) { self.bytes() } else { 0 }
    }

    /// The same field with its strings borrowed or copied.
    #[inline]
    pub fn map<'a, U>(&'a self, convert: impl Fn(&'a [u8]) -> U) -> Field<U> {
        match self {
            Self::Small(name, value) => Field::Small(convert(name), convert(value)),
            &Self::Large { slot, bytes } => Field::Large { slot, bytes },
        }
    }
}

impl<'a> PackedEntry<'a> for Entry<Text<'a>> {
    #[inline(always)]
    fn read(input: &mut Input<'a>) -> Option<Self> {
        let cursor = input.number()?;
        let field = match input.byte()? {
            0 => Field::Small(Text(input.string()?), Text(input.string()?)),
            1 => Field::Large { slot: input.number()?, bytes: input.number()? },
            _ => return None,
        };
        Some(Self { cursor, field })
    }

    #[inline]
    fn size_bytes(&self) -> usize {
        ENTRY_BYTES + self.field.bytes_in_page()
    }

    #[inline]
    fn number(&self) -> u64 {
        self.cursor.into()
    }
}

impl From<Vec<Entry<Blob>>> for Page {
    fn from(entries: Vec<Entry<Blob>>) -> Self {
        Self::new(entries.iter().map(|&Entry { cursor, ref field }| Entry { cursor, field: field.map(Text) }))
    }
}

impl Serialize for Page {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.entries_from(0))
    }
}

impl Page {
    pub(crate) fn new<'a>(entries: impl Iterator<Item = Entry<Text<'a>>>) -> Self {
        let mut page = Self::default();
        page.0.splice(0..0, entries);
        page
    }

    pub(crate) fn decode(input: &mut Input) -> Option<Self> {
        PackedList::decode::<Entry<Text>>(input).map(Self)
    }

    pub(crate) fn encode(&self, buffer: &mut Vec<u8>) {
        self.0.encode(buffer);
    }

    /// The number of its fields.
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.0.marks().len()
    }

    #[inline]
    pub(crate) fn size_bytes(&self) -> usize {
        self.0.size_bytes()
    }

    #[inline]
    pub(crate) fn field(&self, at: usize) -> Field<Text<'_>> {
        self.0.get::<Entry<Text>>(at).field
    }

    pub(crate) fn entries_from(&self, first: usize) -> impl Iterator<Item = Entry<Text<'_>>> {
        (first..self.len()).map(|at| self.0.get(at))
    }

    /// Puts `entry`, if there is one, in the place of those at `places`.
    pub(crate) fn splice(&mut self, places: Range<usize>, entry: Option<Entry<Text>>) {
        self.0.splice(places, entry);
    }

    /// The place of the first entry that is not before `cursor`.
    pub(crate) fn seek(&self, cursor: u32) -> usize {
        self.0.marks().partition_point(|mark| mark.number < cursor.into())
    }

    /// The places of the entries with this cursor.
    pub(crate) fn at(&self, cursor: u32) -> Range<usize> {
        self.seek(cursor)..self.0.marks().partition_point(|mark| mark.number <= cursor.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_size_follows_changes_in_place_and_is_not_stored() {
        let entry = |cursor, value: &'static str| Entry {
            cursor,
            field: Field::Small(Text(b"name"), Text(value.as_bytes())),
        };
        let mut page = Page::new([entry(1, "a"), entry(3, "bb")].into_iter());
        page.splice(1..1, Some(entry(2, "ccc")));
        page.splice(0..1, Some(entry(1, "dddd")));
        page.splice(2..3, None);
        let entries = vec![entry(1, "dddd"), entry(2, "ccc")];
        let encoded = postcard::to_stdvec(&entries).unwrap();
        assert_eq!(postcard::to_stdvec(&page).unwrap(), encoded);
        assert_eq!(postcard::from_bytes(&encoded), Ok(page));
    }
}
