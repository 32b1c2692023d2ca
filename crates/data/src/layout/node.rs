//! One node of a counted B+ tree.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};

use super::packed::{Input, PackedEntry, PackedList, Text};
use crate::{Blob, Score};

/// What an entry counts for besides its inline bytes and its score.
const ENTRY_BYTES: usize = 16;

/// A node of the tree that orders a list, a sorted set or a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "StoredNode<Blob>")]
pub struct Node {
    /// 0 for a leaf.
    pub(crate) height: u8,
    entries: PackedList,
    /// Kept, for every step that passes the node checks it.
    len: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Node")]
struct StoredNode<T> {
    height: u8,
    entries: Vec<NodeEntry<T>>,
}

/// An element in a leaf, or a subtree in a branch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NodeEntry<T> {
    /// In a branch of a sorted set or a stream, a copy of the subtree's first item. In a branch of a list, empty.
    pub item: Item<T>,
    /// `None` in a leaf.
    pub child: Option<Child>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Child {
    pub slot: u32,
    /// The number of elements in the subtree.
    pub len: u64,
}

/// An element as a node stores it. `T` is a [`Text`] in that node, or a [`Blob`] of its own.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Item<T> {
    /// `None` but in a sorted set.
    pub score: Option<Score>,
    /// The whole element, or a prefix of it if it has an overflow record.
    pub inline: T,
    /// The slot of the overflow record that holds the whole element.
    pub overflow: Option<u32>,
}

impl Item<Text<'_>> {
    #[inline]
    pub fn size_bytes(&self) -> usize {
        ENTRY_BYTES + self.inline.len() + self.score.map_or(0, |score| size_of_val(&score))
    }

    #[inline]
    pub fn copied(self) -> Item<Blob> {
        Item { score: self.score, inline: Blob::new(&self.inline), overflow: self.overflow }
    }
}

impl NodeEntry<Blob> {
    #[inline]
    pub fn borrowed(&self) -> NodeEntry<Text<'_>> {
        let Item { score, ref inline, overflow } = self.item;
        NodeEntry { item: Item { score, inline: Text(inline), overflow }, child: self.child }
    }
}

impl<'a> PackedEntry<'a> for NodeEntry<Text<'a>> {
    #[inline(always)]
    fn read(input: &mut Input<'a>) -> Option<Self> {
        let score = input.option(|input| Score::from_bytes(input.0.split_off(..size_of::<Score>())?))?;
        let item = Item { score, inline: Text(input.string()?), overflow: input.option(Input::number)? };
        let child = input.option(|input| Some(Child { slot: input.number()?, len: input.number()? }))?;
        Some(Self { item, child })
    }

    #[inline]
    fn size_bytes(&self) -> usize {
        self.item.size_bytes()
    }

    /// The number of elements that it stands for.
    #[inline]
    fn number(&self) -> u64 {
        self.child.map_or(1, |child| child.len)
    }
}

impl From<StoredNode<Blob>> for Node {
    fn from(StoredNode { height, entries }: StoredNode<Blob>) -> Self {
        Self::new(height, entries.iter().map(NodeEntry::borrowed))
    }
}

impl Serialize for Node {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StoredNode { height: self.height, entries: self.entries().collect() }.serialize(serializer)
    }
}

impl Node {
    pub(crate) fn new<'a>(height: u8, entries: impl IntoIterator<Item = NodeEntry<Text<'a>>>) -> Self {
        let mut node = Self { height, ..Self::default() };
        node.splice(0..0, entries);
        node
    }

    pub(crate) fn decode(input: &mut Input) -> Option<Self> {
        let (height, entries) = (input.byte()?, PackedList::decode::<NodeEntry<Text>>(input)?);
        let len = entries.marks().iter().try_fold(0_u64, |len, mark| len.checked_add(mark.number))?;
        Some(Self { height, entries, len })
    }

    pub(crate) fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.push(self.height);
        self.entries.encode(buffer);
    }

    /// The number of its entries.
    #[inline]
    pub(crate) fn width(&self) -> usize {
        self.entries.marks().len()
    }

    #[inline(always)]
    pub(crate) fn entry(&self, at: usize) -> NodeEntry<Text<'_>> {
        self.entries.get(at)
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = NodeEntry<Text<'_>>> {
        (0..self.width()).map(|at| self.entry(at))
    }

    /// The number of elements in its subtree.
    #[inline]
    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    /// The number of elements that an entry stands for.
    #[inline]
    pub(crate) fn len_at(&self, at: usize) -> u64 {
        self.entries.marks()[at].number
    }

    /// The same for several.
    #[inline]
    pub(crate) fn len_in(&self, places: Range<usize>) -> u64 {
        self.entries.marks()[places].iter().map(|mark| mark.number).sum()
    }

    #[inline]
    pub(crate) fn size_bytes(&self) -> usize {
        self.entries.size_bytes()
    }

    /// The size of the items at `places`.
    #[inline]
    pub(crate) fn size_in(&self, places: Range<usize>) -> usize {
        self.entries.size_in(places)
    }

    /// For a leaf of a list: sets `likely` to the places of the items that are `element`, or may be a prefix of it that has `prefix_bytes`.
    /// It decodes nothing. Returns how many items it has compared, because their size and last byte did not tell.
    #[inline]
    pub(crate) fn find_likely(
        &self,
        places: Range<usize>,
        element: &[u8],
        prefix_bytes: usize,
        likely: &mut Vec<usize>,
    ) -> usize {
        likely.clear();
        let (whole_size, prefix_size) = (ENTRY_BYTES + element.len(), ENTRY_BYTES + prefix_bytes);
        let (encoded, mut compared) = (self.entries.encoded(), 0);
        for (at, (size_bytes, end)) in places.clone().zip(self.entries.glances(places)) {
            if size_bytes == prefix_size {
                likely.extend((element.len() >= prefix_bytes).then_some(at));
            } else if size_bytes == whole_size && element.last().is_none_or(|last| *last == encoded[end - 3])
            {
                // A whole element is followed by two zeros, for no overflow record and no child.
                compared += 1;
                likely.extend(encoded[..end - 2].ends_with(element).then_some(at));
            }
        }
        compared
    }

    /// Puts `entries` in the place of those at `places`.
    pub(crate) fn splice<'a>(
        &mut self,
        places: Range<usize>,
        entries: impl IntoIterator<Item = NodeEntry<Text<'a>>>,
    ) {
        let (first, later) = (places.start, self.width() - places.end);
        self.len -= self.len_in(places.clone());
        self.entries.splice(places, entries);
        self.len += self.len_in(first..self.width() - later);
    }
}
