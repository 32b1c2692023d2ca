//! One node of a counted B+ tree.

use serde::{Deserialize, Serialize};

use crate::{Blob, Score};

/// What an entry counts for besides its inline bytes and its score.
const ENTRY_BYTES: usize = 16;

/// A node of the tree that orders a list, a sorted set or a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    /// 0 for a leaf.
    pub(crate) height: u8,
    pub(crate) entries: Vec<NodeEntry>,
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

impl Node {
    /// The number of elements in its subtree.
    pub(crate) fn len(&self) -> u64 {
        self.entries.iter().map(NodeEntry::len).sum()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.item.size_bytes()).sum()
    }
}
