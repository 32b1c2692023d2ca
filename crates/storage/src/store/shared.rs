//! The state that the store's readers, its writer and its background threads share.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use skein_data::{Database, Space};
use skein_env::time::{Duration, Instant};

use super::filter_files::FilterFiles;
use super::manifest::Manifest;
use super::memtable::Memtable;
use super::table::FileManager;
use super::version_set::VersionSet;
use crate::files;

const SHARE_OUT_EVERY: Duration = Duration::from_millis(if cfg!(test) { 10 } else { 1_000 });
/// Tables that nobody asks fill the spare memory slowly, and leave the disk to the others.
const IDLE_BYTES_PER_ROUND: u64 = 8 << 20;
const LOAD_FOR: Duration = Duration::from_secs(1);
/// The shared filters are saved while this many times their size is free.
const ROOM_FOR_FILTERS: u64 = 16;

/// What the readers, the writer and the background threads share.
pub(super) struct Store {
    pub memtable: Memtable,
    pub versions: VersionSet,
    pub file_manager: Arc<FileManager>,
    /// No entry of each database's expiry index is earlier, by the [clock](super::range_scan::clock_of) of its deadline.
    pub earliest_ms: [[AtomicU64; 2]; Database::COUNT],
    /// By database: whether it may have keys.
    pub is_used: [AtomicBool; Database::COUNT],
    /// The size of the active memtable, published by the writer.
    pub dirty_bytes: AtomicU64,
    /// See [`Reader::scrub_position`](super::Reader::scrub_position).
    pub scrub_position: AtomicU64,
    /// A flush has failed because the disk was full.
    pub found_no_room: AtomicBool,
    /// See [`Writer::before_saving`](super::Writer::before_saving).
    pub before_saving: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Store {
    /// Completes the shared filters of the manifest that was `opened`. Then it shares out the tables' memory and saves the filters, until the
    /// store stops.
    pub fn manage_memory(&self, opened: Arc<Manifest>, mut filter_files: FilterFiles) {
        let (began, due) = (Instant::now(), Cell::new(Instant::now()));
        let goes_on = || {
            if due.get() <= Instant::now() {
                self.share_out_memory();
                // The replay of the log soon shows which tables it needs.
                due.set(Instant::now() + (began.elapsed() / 2).clamp(SHARE_OUT_EVERY / 16, SHARE_OUT_EVERY));
            }
            !self.versions.stopped()
        };
        opened.load_filters(goes_on);
        drop(opened);
        while goes_on() {
            self.save_filters(&mut filter_files);
            self.versions.pause(due.get().duration_since(Instant::now()));
        }
    }

    /// A disk that is short of room keeps none.
    fn save_filters(&self, filter_files: &mut FilterFiles) {
        let (manifest, file_manager) = (self.versions.manifest(), &self.file_manager);
        let has_room = |free_bytes| free_bytes > ROOM_FOR_FILTERS * manifest.shared_filter_bytes();
        let keeps =
            !self.versions.is_reclaiming() && files::free_bytes(file_manager.folder()).is_ok_and(has_room);
        let sections =
            manifest.used_sections().filter(|_| keeps).map(|section| (section, manifest.runs(section)));
        filter_files.update(&Vec::from_iter(sections), manifest.seed, file_manager);
    }

    /// It loads for a limited time, since lookups may show meanwhile that other tables are more urgent.
    fn share_out_memory(&self) {
        let (began, shared_filter_bytes) = (Instant::now(), self.versions.manifest().shared_filter_bytes());
        let (grants, mut idle_bytes) = (self.file_manager.budget.plan(shared_filter_bytes), 0);
        for grant in grants.iter().take_while(|_| began.elapsed() < LOAD_FOR && !self.versions.stopped()) {
            if idle_bytes < IDLE_BYTES_PER_ROUND || grant.idle_bytes() == 0 {
                idle_bytes += grant.idle_bytes();
                grant.carry_out();
            }
        }
        if !grants.is_empty() {
            self.versions.map_runs();
        }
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
