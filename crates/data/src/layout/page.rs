//! One page of a hash table: a few fields, in the order of their cursors.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Blob;

/// What an entry counts for besides a small field's name and value. It is more than it takes, for each must be decoded.
const ENTRY_BYTES: usize = 32;

/// Some fields of a hash table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Entry>")]
pub struct Page {
    pub(crate) entries: Vec<Entry>,
    /// Kept, for every step that uses the page is metered by it.
    #[serde(skip)]
    size_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The hash of the field's name, with its bits reversed.
    pub cursor: u32,
    pub field: Field,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Field {
    /// A name and its value.
    Small(Blob, Blob),
    /// Name and value are in the overflow record with this slot number. Together they have this size.
    Large { slot: u32, bytes: u32 },
}

impl Field {
    /// Of its name and value, wherever they are.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Small(name, value) => name.len() + value.len(),
            Self::Large { bytes, .. } => *bytes as usize,
        }
    }

    /// How many of those are in the page.
    pub fn bytes_in_page(&self) -> usize {
        if matches!(self, Self::Small(..)) { self.bytes() } else { 0 }
    }
}

impl Entry {
    fn size_bytes(&self) -> usize {
        ENTRY_BYTES + self.field.bytes_in_page()
    }
}

impl From<Vec<Entry>> for Page {
    fn from(entries: Vec<Entry>) -> Self {
        Self { size_bytes: entries.iter().map(Entry::size_bytes).sum(), entries }
    }
}

impl Page {
    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Puts `entry`, if there is one, in the place of those at `places`.
    pub(crate) fn splice(&mut self, places: Range<usize>, entry: Option<Entry>) {
        self.size_bytes += entry.as_ref().map_or(0, Entry::size_bytes);
        self.size_bytes -= self.entries.splice(places, entry).map(|old| old.size_bytes()).sum::<usize>();
    }

    /// The place of the first entry that is not before `cursor`.
    pub(crate) fn seek(&self, cursor: u32) -> usize {
        self.entries.partition_point(|entry| entry.cursor < cursor)
    }

    /// The places of the entries with this cursor.
    pub(crate) fn at(&self, cursor: u32) -> Range<usize> {
        self.seek(cursor)..self.entries.partition_point(|entry| entry.cursor <= cursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_size_follows_changes_in_place_and_is_not_stored() {
        let entry = |cursor, value: &str| Entry { cursor, field: Field::Small("name".into(), value.into()) };
        let mut page = Page::from(vec![entry(1, "a"), entry(3, "bb")]);
        page.splice(1..1, Some(entry(2, "ccc")));
        page.splice(0..1, Some(entry(1, "dddd")));
        page.splice(2..3, None);
        let entries = vec![entry(1, "dddd"), entry(2, "ccc")];
        let encoded = postcard::to_stdvec(&entries).unwrap();
        assert_eq!(postcard::to_stdvec(&page).unwrap(), encoded);
        assert_eq!(postcard::from_bytes(&encoded), Ok(page));
    }
}
