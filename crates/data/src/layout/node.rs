//! One node of a counted B+ tree.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Blob, Score};

/// What an entry counts for besides its inline bytes and its score.
const ENTRY_BYTES: usize = 16;

/// A node of the tree that orders a list, a sorted set or a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredNode")]
pub struct Node {
    /// 0 for a leaf.
    pub(crate) height: u8,
    entries: Vec<NodeEntry>,
    /// The sums over the entries. They are kept, for every step that passes the node is checked and metered by them.
    #[serde(skip)]
    len: u64,
    #[serde(skip)]
    size_bytes: usize,
}

#[derive(Deserialize)]
#[serde(rename = "Node")]
struct StoredNode {
    height: u8,
    entries: Vec<NodeEntry>,
}

/// An element in a leaf, or a subtree in a branch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct NodeEntry {
    /// In a branch of a sorted set or a stream, a copy of the subtree's first item. In a branch of a list, empty.
    pub item: Item,
    /// `None` in a leaf.
    pub child: Option<Child>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Child {
    pub slot: u32,
    /// The number of elements in the subtree.
    pub len: u64,
}

/// An element as a node stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Item {
    /// `None` but in a sorted set.
    pub score: Option<Score>,
    /// The whole element, or a prefix of it if it has an overflow record.
    pub inline: Blob,
    /// The slot of the overflow record that holds the whole element.
    pub overflow: Option<u32>,
}

impl Item {
    pub fn size_bytes(&self) -> usize {
        ENTRY_BYTES + self.inline.len() + self.score.map_or(0, |score| size_of_val(&score))
    }
}

impl NodeEntry {
    /// The number of elements that it stands for.
    pub fn len(&self) -> u64 {
        self.child.map_or(1, |child| child.len)
    }
}

impl From<StoredNode> for Node {
    fn from(StoredNode { height, entries }: StoredNode) -> Self {
        Self::new(height, entries)
    }
}

impl Node {
    pub(crate) fn new(height: u8, entries: Vec<NodeEntry>) -> Self {
        let (len, size_bytes) = sums(&entries);
        Self { height, entries, len, size_bytes }
    }

    pub(crate) fn entries(&self) -> &[NodeEntry] {
        &self.entries
    }

    pub(crate) fn into_entries(self) -> Vec<NodeEntry> {
        self.entries
    }

    /// The number of elements in its subtree.
    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Puts `entries` in the place of those at `places`.
    pub(crate) fn splice(&mut self, places: Range<usize>, entries: Vec<NodeEntry>) {
        let (old, new) = (sums(&self.entries[places.clone()]), sums(&entries));
        (self.len, self.size_bytes) = (self.len - old.0 + new.0, self.size_bytes - old.1 + new.1);
        self.entries.splice(places, entries);
    }
}

/// The elements that the entries stand for, and their size.
fn sums(entries: &[NodeEntry]) -> (u64, usize) {
    entries.iter().fold((0, 0), |(len, bytes), entry| (len + entry.len(), bytes + entry.item.size_bytes()))
}
