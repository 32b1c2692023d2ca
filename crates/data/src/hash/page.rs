//! One page of a hash: a few fields, in the order of their cursors. These are stored formats.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Blob;

/// What an entry counts for besides a small field's name and value. It is more than it takes, for each must be decoded.
const ENTRY_BYTES: usize = 32;

/// Some fields of a hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    pub(super) entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The hash of the field's name, with its bits reversed.
    pub cursor: u32,
    pub field: Field,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Field {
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

impl Page {
    pub(crate) fn size_bytes(&self) -> usize {
        self.entries.iter().map(|entry| ENTRY_BYTES + entry.field.bytes_in_page()).sum()
    }

    /// The place of the first entry that is not before `cursor`.
    pub(super) fn seek(&self, cursor: u32) -> usize {
        self.entries.partition_point(|entry| entry.cursor < cursor)
    }

    /// The places of the entries with this cursor.
    pub(super) fn at(&self, cursor: u32) -> Range<usize> {
        self.seek(cursor)..self.entries.partition_point(|entry| entry.cursor <= cursor)
    }
}
