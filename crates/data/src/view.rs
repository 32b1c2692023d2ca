//! How steps read a shard's data, and what they write back.

use crate::{Key, Record};

/// A shard's data at one point in its history.
pub trait View {
    /// Whether it may lack records that exist. Only a script's first guess at the data does.
    const IS_PARTIAL: bool = false;

    /// What is stored under `key`.
    fn get(&self, key: &Key) -> Option<Record>;

    /// The same, except that it may give up instead of waiting for a damaged record to be repaired. The result of the run is
    /// then meaningless, so a view that gives up must remember that it did. A view that wraps another must forward this.
    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.get(key))
    }

    /// The same as `get`, except that it may give up instead of copying a record larger than
    /// [`CHEAP_COST_BYTES`](crate::limits::CHEAP_COST_BYTES).
    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.get(key))
    }

    /// The same, except that it may also give up instead of waiting for a disk.
    fn get_if_cached(&self, key: &Key) -> Option<Option<Record>> {
        self.get_if_small(key)
    }

    /// A hint that these keys are about to be looked up, so that their cache misses can overlap.
    fn prefetch(&self, _keys: &mut dyn Iterator<Item = &Key>) {}
}

/// A key and its new record; `None` removes it. To remove [`Key::all`] is to flush the shard.
pub type Write = (Key, Option<Record>);
