//! The state that the store's readers, its writer and its background threads share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use skein_data::{Database, Space};

use super::manifest::Manifest;
use super::memtable::Memtable;
use super::table::FileManager;
use super::version_set::VersionSet;

/// What the readers, the writer and the background threads share.
pub(super) struct Store {
    pub memtable: Memtable,
    pub versions: VersionSet,
    pub file_manager: Arc<FileManager>,
    /// No entry of each database's expiry index is earlier.
    pub earliest_ms: [AtomicU64; Database::COUNT],
    /// By database: whether it may have keys.
    pub is_used: [AtomicBool; Database::COUNT],
    /// The size of the active memtable, published by the writer.
    pub dirty_bytes: AtomicU64,
    /// A flush has failed because the disk was full.
    pub found_no_room: AtomicBool,
    /// See [`Writer::before_saving`](super::Writer::before_saving).
    pub before_saving: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Store {
    /// Loads hash indexes and filters in the background. Until then lookups check every run and read indexes from the
    /// files, so start-up time does not grow with the data.
    pub fn load_indexes(&self, manifest: &Manifest) {
        let mut tables: Vec<_> = manifest.tables().collect();
        // Every lookup visits every run, so a byte saves the most reads in a small table.
        tables.sort_by_key(|table| table.bytes());
        tables.into_iter().take_while(|_| !self.versions.stopped()).for_each(|table| table.load_hash_index());
        manifest.load_filters(|| !self.versions.stopped());
    }

    /// Call it while the memtable is empty.
    pub fn find_used_databases(&self) {
        let manifest = self.versions.manifest();
        for (database, is_used) in Database::all().zip(&self.is_used) {
            is_used.store(!manifest.runs(Space::Data.of(database)).is_empty(), Relaxed);
        }
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.dirty_bytes.load(Relaxed) + self.versions.pending_bytes()
    }
}
