//! The stored formats of collections: hashes, sets, sorted sets, lists and streams.
//!
//! The key's own record holds a [`Collection`] header. A small collection lies whole in that header. A larger one has
//! further records in [`Space::Page`], named by the key and a number. There are two kinds:
//!
//! - The **pages** of a hash table, numbered from 0. Hashes, sets and sorted sets have a table.
//! - **Slots**, which are allocated as needed and go to a free list after use. A slot holds a tree's [`Node`] or an
//!   **overflow record**, which is one large field or element. Lists, sorted sets and streams have a tree.
//!
//! A page or a slot is always written as it comes into use, and never read after it has gone out of use. So deleting or
//! overwriting a collection writes only its key, and compaction drops the rest: see [`Collection::needs_page`].

mod groups;
mod node;
mod packed;
mod page;
mod seed;
mod stream;
mod timed;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::groups::{ALL_PENDING, ConsumerState, GroupField, GroupState, ListRow, ROSTER, RunKey};
pub use self::groups::{GroupPosition, PendingEntry};
pub use self::node::Node;
pub(crate) use self::node::{Child, Item, NodeEntry};
pub(crate) use self::packed::{Input, Text};
pub use self::page::Page;
pub(crate) use self::page::{Entry, Field};
pub(crate) use self::seed::{Spread, TableSeed};
pub(crate) use self::stream::{Block, PackedEntry, Size, StreamState, Summary};
pub use self::stream::{StreamCounters, StreamId};
pub use self::timed::TimedHash;
pub(crate) use self::timed::{HashTimes, Scale};
use crate::{Blob, Key, Space, ValueType};

/// A slot's record is named like a page, with this added to its number.
pub(crate) const FIRST_SLOT: u32 = 1 << 31;

/// What a collection keeps under its own key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collection {
    /// It comes first, so that a store can tell the type without decoding the rest.
    pub(crate) value_type: ValueType,
    pub(crate) table: Table,
    /// The root of the tree.
    pub(crate) root: Arc<Node>,
    pub(crate) slots: Slots,
}

/// What a stream keeps under its own key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// Its tree holds the full blocks. Its hash table holds the consumer groups.
    pub(crate) collection: Collection,
    pub(crate) state: StreamState,
}

/// The header of a hash table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Table {
    pub fields: u64,
    /// The size of all fields, each with its overhead.
    pub bytes: u64,
    /// The same, without what is in overflow records.
    pub bytes_in_pages: u64,
    pub pages: u32,
    #[serde(rename = "pages_by_size")]
    pub spread: Spread,
    /// All fields, if there are no pages.
    pub inline: Arc<Page>,
}

/// The state of a collection's slot allocator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Slots {
    /// How many slots exist, free ones included.
    pub total: u32,
    pub free: u32,
    pub first_free: Option<u32>,
}

impl Collection {
    pub(crate) fn new(value_type: ValueType) -> Self {
        Self { value_type, table: Table::default(), root: Arc::default(), slots: Slots::default() }
    }

    /// The number of its fields, members or elements. Those of a stream are its full blocks.
    pub fn elements(&self) -> u64 {
        if matches!(self.value_type, ValueType::List | ValueType::Stream) {
            self.root.len()
        } else {
            self.table.fields
        }
    }

    /// The size of all its fields or members, if it is a hash or a set.
    pub fn unordered_bytes(&self) -> Option<u64> {
        matches!(self.value_type, ValueType::Hash | ValueType::Set).then_some(self.table.bytes)
    }

    /// The owning key and the number in the name of a page or slot.
    pub fn in_page_name(name: &[u8]) -> (&[u8], u32) {
        let (owner, number) = name.split_last_chunk().expect("a page's name ends in its number");
        (owner, u32::from_be_bytes(*number))
    }

    /// Whether the page or slot with this number is in use.
    pub(crate) fn has_page(&self, number: u32) -> bool {
        number.checked_sub(FIRST_SLOT).map_or(number < self.table.pages, |slot| slot < self.slots.total)
    }

    /// The keys of all pages and slots that are in use, if this is the header of `owner`.
    pub fn page_keys(&self, owner: &Key) -> impl Iterator<Item = Key> {
        let slots = (0..self.slots.total).map(|slot| FIRST_SLOT + slot);
        (0..self.table.pages).chain(slots).map(|number| page_key(owner, number))
    }

    /// Forgets the free list if no slot is in use, so that compaction can drop it.
    pub(crate) fn drop_idle_slots(&mut self) {
        if self.slots.free == self.slots.total {
            self.slots = Slots::default();
        }
    }

    /// Whether it lies whole in its key's record.
    pub(crate) fn is_inline(&self) -> bool {
        self.table.pages == 0 && self.slots.total == 0
    }

    pub(crate) fn inline_bytes(&self) -> usize {
        self.table.inline.size_bytes() + self.root.size_bytes()
    }
}

pub(crate) fn page_key(key: &Key, number: u32) -> Key {
    Space::Page.of(key.database).key(Blob::joined(&key.name, &number.to_be_bytes()))
}
