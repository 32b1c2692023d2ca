//! The store: a shard's keys and values, as a log-structured merge tree without a log.
//!
//! ```text
//!  write ──▶ memtable ──checkpoint──▶ immutable memtable ──flush──▶ a new run ──compaction──▶ older runs
//!  get   ──▶ row cache, memtable, immutable memtables, then each run from the newest to the oldest
//! ```
//!
//! A [`table`] is an immutable file of rows. A *run* is a sequence of tables that do not overlap. The *manifest*
//! lists the runs and the checkpoint that they add up to. It is the only thing that is ever replaced, so a
//! checkpoint, a compaction and the arrival of a snapshot are all atomic in the same way, and a reader never
//! waits for any of them.
//!
//! A lookup asks the newest runs all at once ([`filter`]). Compactions keep the others few ([`policy`]) and free dead rows
//! ([`garbage`], [`vacated`]). Damage is looked for ([`scrub`]), and mended with a peer's help ([`repair`]).

mod burst;
mod census;
mod compaction;
mod elements;
mod encoding;
mod filter;
mod filter_files;
mod flush;
mod gaps;
mod garbage;
mod growth;
mod index;
mod manifest;
mod memtable;
mod merging_cursor;
mod pinned;
mod policy;
mod purge;
mod range_scan;
mod rate_limiter;
mod reader;
mod repair;
mod row_cache;
mod rows;
mod run;
mod run_map;
mod scrub;
mod shared;
mod sizes;
mod snapshot;
mod sorted_rows;
mod table;
#[cfg(test)]
mod tests;
mod vacated;
mod version_set;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{Ordering::Relaxed, Ordering::SeqCst};

use skein_data::{Databases, Due, PlainRun, Space, Write};
use skein_env::thread::{self, JoinHandle};
use skein_env::time::Instant;
use skein_format::{Checkpoint, Stored};

pub use self::census::Census;
pub(crate) use self::growth::grow;
pub use self::growth::{FlushSize, Growth, Upbringing};
use self::manifest::Manifest;
pub(crate) use self::manifest::{check_owner, label_in, position_in, unlisted_in};
use self::memtable::Memtable;
pub use self::pinned::Pinned;
pub use self::range_scan::KeySnapshot;
pub use self::reader::Reader;
pub use self::repair::{MAX_PATCH_BYTES, Repairs};
use self::shared::Store;
pub use self::snapshot::{LocalTables, StagedSnapshot};
use self::table::FileManager;
pub use self::table::{Direction, Skipped, last_filter_word, parity_counterpart};
use self::version_set::{Listener, VersionSet};
use crate::error::{At, Error};
use crate::folder::OwnFolder;
use crate::label::{Label, OwnLabel};

/// The parts of the memory budget, as divisors, that go to cached rows, and at most to one section's shared filters. The tables get what
/// those leave. Their blocks are cached by the operating system.
const ROW_CACHE_SHARE: u64 = 8;
const FILTER_SHARE: u64 = 16;

/// Makes an empty store in an empty folder.
pub(crate) fn create(folder: &Path, label: Label) -> Result<(), Error> {
    Manifest::empty().save_first(folder, label)
}

/// Opens the store in `folder` at its last checkpoint, which must go with the log that has this label and contents.
pub(crate) fn open(
    folder: &Path,
    label: OwnLabel,
    log: &Stored,
    memory_bytes: u64,
    listener: Listener,
) -> Result<(Reader, Writer, Checkpoint), Error> {
    let row_cache_bytes = memory_bytes / ROW_CACHE_SHARE;
    let filters_bytes = memory_bytes / FILTER_SHARE;
    let own_folder = manifest::open_folder(folder)?;
    let file_manager = FileManager::new(
        own_folder.clone(),
        label.clone(),
        memory_bytes - row_cache_bytes,
        filters_bytes / (policy::FILTERS as u64 + 1),
    )?;
    let (manifest, filter_files) = Manifest::load(&file_manager, log)?;
    let checkpoint = manifest.checkpoint.clone();
    let memtable = Memtable::new(row_cache_bytes, manifest.sequence);
    let versions = VersionSet::new(own_folder, label, manifest, listener);
    let store = Arc::new(Store {
        memtable,
        versions,
        file_manager,
        earliest_ms: Default::default(),
        is_used: Default::default(),
        dirty_bytes: 0.into(),
        scrub_position: 0.into(),
        found_no_room: false.into(),
        before_saving: Default::default(),
    });
    store.find_used_databases();
    let opened = store.versions.manifest();
    let flusher = thread::Builder::new().name("store-flush".into());
    let flusher = flusher.spawn({
        let store = store.clone();
        move || flush::run(&store)
    });
    let mut writer = Writer {
        store: store.clone(),
        threads: vec![flusher.at(folder)?],
        dirty_bytes: 0,
        dirty_rows: 0,
        dirty_since: Instant::now(),
    };
    let loader = thread::Builder::new().name("store-memory".into()).spawn({
        let store = store.clone();
        move || store.manage_memory(opened, filter_files)
    });
    writer.threads.push(loader.at(folder)?);
    Ok((Reader { store }, writer, checkpoint))
}

/// Changes the store. Dropping it gives up whatever is not durable yet, as a crash would.
pub struct Writer {
    store: Arc<Store>,
    threads: Vec<JoinHandle<()>>,
    dirty_bytes: u64,
    dirty_rows: usize,
    dirty_since: Instant,
}

impl Writer {
    /// Makes the changes in memory, of which any flushes must come first. A concurrent reader may see some before the others.
    ///
    /// All replicas must make the same calls in the same order, for a [repair](Reader::repair) goes by their number.
    pub fn write(&mut self, writes: Vec<Write>) {
        if self.dirty_bytes == 0 {
            self.dirty_since = Instant::now();
        }
        let flushed = Databases::flushed_by(&writes);
        if !flushed.is_empty() {
            self.store.memtable.remove_all(flushed);
            flushed.iter().for_each(|it| self.store.is_used[it.index()].store(false, Relaxed));
        }
        for (key, record) in writes.iter().skip_while(|(key, _)| key.space == Space::All) {
            self.dirty_bytes += self.store.memtable.put(key, record.as_ref()) as u64;
            if !key.database.is_zero() && key.space == Space::Data && record.is_some() {
                self.store.is_used[key.database.index()].store(true, Relaxed);
            }
            if key.space == Space::Deadline && record.is_some() {
                let (deadline_ms, _) = Due::in_entry(&key.name);
                self.store.earliest_ms[key.database.index()][range_scan::clock_of(deadline_ms)]
                    .fetch_min(deadline_ms, SeqCst);
            }
        }
        self.store.memtable.end_write();
        self.dirty_rows += writes.len();
        self.store.dirty_bytes.store(self.dirty_bytes, Relaxed);
    }

    /// The same as one [`write`](Self::write) for each of the first `parts` of a run that has been replayed. A concurrent reader may see
    /// the changes to different keys in any order.
    pub fn write_run(&mut self, run: &PlainRun, parts: usize) {
        if self.dirty_bytes == 0 {
            self.dirty_since = Instant::now();
        }
        self.dirty_bytes += self.store.memtable.put_many(run, parts) as u64;
        self.dirty_rows += run.writes().len();
        self.store.dirty_bytes.store(self.dirty_bytes, Relaxed);
    }

    /// The memory taken by the writes since the last checkpoint. Only a checkpoint frees it.
    pub fn dirty_bytes(&self) -> u64 {
        self.dirty_bytes
    }

    /// How many rows those writes have set or removed.
    pub fn dirty_rows(&self) -> usize {
        self.dirty_rows
    }

    /// Has a background thread call `prepare` before it saves each checkpoint. Only the first call counts.
    pub fn before_saving(&self, prepare: impl Fn() + Send + Sync + 'static) {
        self.store.before_saving.get_or_init(|| Box::new(prepare));
    }

    /// Starts saving all writes so far together with `checkpoint`, atomically.
    ///
    /// Returns at once, unless two earlier checkpoints are still being saved.
    pub fn checkpoint(&mut self, checkpoint: Checkpoint) {
        let Store { memtable, versions, file_manager, .. } = &*self.store;
        file_manager.rate_limiter.follow(self.dirty_bytes, self.dirty_since.elapsed(), versions.haste());
        let began = Instant::now();
        versions.wait_for_room();
        if began.elapsed().as_millis() > 0 {
            tracing::debug!(target: "skein::stalls", "a write stall took {} ms", began.elapsed().as_millis());
        }
        versions.enqueue(checkpoint, memtable, self.dirty_bytes);
        self.mark_clean();
    }

    /// Replaces everything with a snapshot, durably. Checkpoints that were still being saved are dropped,
    /// and not reported. Until this returns, readers may see the old store for some keys and the new for
    /// others. After [`Error::DiskFull`] nothing has changed.
    pub fn install(&mut self, staged: StagedSnapshot) -> Result<(), Error> {
        self.store
            .versions
            .install(staged.manifest(&self.store.file_manager).clone(), &self.store.memtable)?;
        self.store.earliest_ms.iter().flatten().for_each(|ms| ms.store(0, SeqCst));
        self.store.find_used_databases();
        self.mark_clean();
        Ok(())
    }

    pub(crate) fn folder(&self) -> &Arc<OwnFolder> {
        &self.store.file_manager.own_folder
    }

    fn mark_clean(&mut self) {
        (self.dirty_bytes, self.dirty_rows) = (0, 0);
        self.store.dirty_bytes.store(0, Relaxed);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.store.versions.stop();
        self.store.file_manager.rate_limiter.unthrottle();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
