//! The store as the protocol and the disk threads read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Acquire};

use skein_data::{Key, Record, View};
use skein_protocol::Index;
use skein_storage::{Reader, Skipped};

use crate::host::Host;
use crate::key_snapshots::KeySnapshots;
use crate::repair::{retry_on_damage, retry_on_damage_until};

/// How many parts' keys are prefetched into the CPU cache together: enough to overlap the misses, and few enough to
/// stay cached until they are used.
pub(crate) const PREFETCHED_PARTS: usize = 12;

/// The same for the keys of one long part.
pub(crate) const PREFETCHED_KEYS: usize = 128;

/// The store as certification reads it. A failed read waits for a repair or stops the node, because any answer could be
/// wrong.
#[derive(Clone)]
pub(crate) struct Store {
    pub node: Arc<dyn Host>,
    pub reader: Reader,
    pub applied: Arc<AtomicU64>,
    pub key_snapshots: KeySnapshots,
}

impl Store {
    /// How much of the log it shows.
    pub fn applied(&self) -> Index {
        self.applied.load(Acquire)
    }

    /// Returns the record's size, unless it is still damaged at `until_us`.
    pub fn warm(&self, key: &Key, until_us: u64) -> Option<usize> {
        retry_on_damage_until(&self.node, until_us, || self.node.state().count_read(|| self.reader.warm(key)))
    }

    pub fn get_if_cached(&self, key: &Key) -> Result<Option<Record>, Skipped> {
        self.reader.get_if_cached(key).unwrap_or_else(|error| self.node.halt(error))
    }

    /// Waits for the disk, but not for a repair. It counts as a [read](crate::reads) that a request waits for.
    pub fn get_if_intact(&self, key: &Key) -> Result<Option<Record>, Skipped> {
        let found = self.node.state().count_read(|| self.reader.get_if_small(key));
        found.unwrap_or_else(|error| self.node.halt(error))
    }

    /// The same, also for a large record. If it is damaged, the repair is told that a read needs it.
    pub fn get_unless_damaged(&self, key: &Key) -> Option<Option<Record>> {
        retry_on_damage_until(&self.node, 0, || self.node.state().count_read(|| self.reader.get(key)))
    }
}

impl View for Store {
    fn get(&self, key: &Key) -> Option<Record> {
        retry_on_damage(&self.node, || self.reader.get(key))
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        loop {
            match self.reader.get_if_small(key).unwrap_or_else(|error| self.node.halt(error)) {
                Err(Skipped::Damaged) => drop(self.get(key)),
                found => return found.ok(),
            }
        }
    }

    fn get_if_cached(&self, key: &Key) -> Option<Option<Record>> {
        Store::get_if_cached(self, key).ok()
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = &Key>) {
        self.reader.prefetch(keys, std::iter::empty());
    }
}
