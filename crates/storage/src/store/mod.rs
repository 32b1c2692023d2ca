//! The store: a shard's keys and values, as a log-structured merge tree without a log.
//!
//! ```text
//!  write ──▶ memory: active rows ──checkpoint──▶ frozen rows ──flush──▶ disk: a new run ──compaction──▶ older runs
//!  get   ──▶ active rows, frozen rows, cached rows, then each run from the newest to the oldest
//! ```
//!
//! A [`table`] is an immutable file of rows. A *run* is a sequence of tables that do not overlap. The *manifest*
//! lists the runs and the checkpoint that they add up to. It is the only thing that is ever replaced, so a
//! checkpoint, a compaction and the arrival of a snapshot are all atomic in the same way, and a reader never
//! waits for any of them.
//!
//! A lookup asks the newest runs all at once ([`filter`]). Compactions keep the others few ([`policy`]) and free dead rows
//! ([`garbage`]). Damage is looked for ([`scrub`]), and mended with a peer's help ([`repair`]).

mod compaction;
mod elements;
mod encoding;
mod filter;
mod flush;
mod garbage;
mod index;
mod manifest;
mod memtable;
mod merging_cursor;
mod pinned;
mod policy;
mod purge;
mod range_scan;
mod rate_limiter;
mod repair;
mod rows;
mod run;
mod scrub;
mod snapshot;
mod table;
#[cfg(test)]
mod tests;
mod version_set;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use skein_data::{Due, Key, Record, Space, Write};
use skein_env::thread::{self, JoinHandle};
use skein_env::time::Instant;
use skein_protocol::{Checkpoint, Stored};
use smallvec::SmallVec;

use self::manifest::Manifest;
pub(crate) use self::manifest::check_owner;
use self::memtable::{Memtable, PrefetchHint};
pub use self::pinned::Pinned;
pub use self::repair::{MAX_PATCH_BYTES, Repairs};
pub use self::snapshot::{LocalTables, StagedSnapshot};
pub use self::table::Direction;
use self::table::{FileManager, LookupError, ReadMode};
use self::version_set::{Listener, VersionSet};
use crate::error::{At, Error};
use crate::label::{Label, OwnLabel};

/// The parts of the memory budget, as divisors, that go to cached rows and to filters. The rest is for the
/// tables' hash indexes. Their blocks are cached by the operating system.
const ROW_CACHE_SHARE: u64 = 16;
const FILTER_SHARE: u64 = 16;
/// A larger cache of rows would no longer fit in the processor's, and slow every lookup that misses it.
const MAX_ROW_CACHE_BYTES: u64 = 8 << 20;

/// The lines of more keys than this would push one another out of the processor's cache.
const MAX_PREFETCHED: usize = 128;

/// What the readers, the writer and the background threads share.
struct Store {
    memtable: Memtable,
    versions: VersionSet,
    file_manager: Arc<FileManager>,
    /// No entry of the expiry index is earlier.
    earliest_ms: AtomicU64,
    /// The writer's, for others to read.
    dirty_bytes: AtomicU64,
    /// A checkpoint has not fitted on the disk.
    found_no_room: AtomicBool,
}

impl Store {
    /// Lookups ask every run meanwhile, and read hash indexes from the files, so a start takes no longer for more keys.
    fn load_indexes(&self, manifest: &Manifest) {
        let mut tables: Vec<_> = manifest.tables().collect();
        // Every lookup visits every run, so a byte saves the most reads in a small table.
        tables.sort_by_key(|table| table.bytes());
        tables.into_iter().take_while(|_| !self.versions.stopped()).for_each(|table| table.load_hash_index());
        manifest.load_filters(|| !self.versions.stopped());
    }

    fn unsaved_bytes(&self) -> u64 {
        self.dirty_bytes.load(Relaxed) + self.versions.pending_bytes()
    }
}

/// Makes an empty store in an empty folder.
pub(crate) fn create(folder: &Path, label: Label) -> Result<(), Error> {
    Manifest::empty().save(folder, label)
}

/// Opens the store in `folder` at its last checkpoint, which must go with the log that has this label and contents.
pub(crate) fn open(
    folder: &Path,
    label: OwnLabel,
    log: &Stored,
    memory_bytes: u64,
    listener: Listener,
) -> Result<(Reader, Writer, Checkpoint), Error> {
    let row_cache_bytes = MAX_ROW_CACHE_BYTES.min(memory_bytes / ROW_CACHE_SHARE);
    let filters_bytes = memory_bytes / FILTER_SHARE;
    let hash_indexes_bytes = memory_bytes - row_cache_bytes - filters_bytes;
    let file_manager = FileManager::new(
        folder,
        label.clone(),
        hash_indexes_bytes,
        filters_bytes / (policy::FILTERS as u64 + 1),
    )?;
    let manifest = Manifest::load(&file_manager, log)?;
    let checkpoint = manifest.checkpoint.clone();
    let memtable = Memtable::new(row_cache_bytes, manifest.sequence);
    let versions = VersionSet::new(folder, label, manifest, listener);
    let store = Arc::new(Store {
        memtable,
        versions,
        file_manager,
        earliest_ms: 0.into(),
        dirty_bytes: 0.into(),
        found_no_room: false.into(),
    });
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
        dirty_since: Instant::now(),
    };
    let loader = thread::Builder::new().name("store-load".into()).spawn({
        let store = store.clone();
        move || store.load_indexes(&opened)
    });
    writer.threads.push(loader.at(folder)?);
    Ok((Reader { store }, writer, checkpoint))
}

/// Why a lookup that was to be cheap has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skipped {
    /// It would have waited for the disk.
    Uncached,
    /// It would have copied more than [`CHEAP_COST_BYTES`](skein_data::limits::CHEAP_COST_BYTES).
    Large,
    /// It has run into [`Error::Damaged`].
    Damaged,
}

/// Reads the store, from any thread.
#[derive(Clone)]
pub struct Reader {
    store: Arc<Store>,
}

impl Reader {
    /// The record under `key`, as of every [`Writer::write`] that has returned.
    ///
    /// A token from before a durable checkpoint's floor may or may not still be found.
    pub fn get(&self, key: &Key) -> Result<Option<Record>, Error> {
        LookupError::after_waiting(self.look_and_decode(key, ReadMode::Wait))
    }

    /// What [`get`](Self::get) would return, unless the record is large.
    pub fn get_if_small(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.try_get(key, ReadMode::WaitIfSmall)
    }

    /// What [`get`](Self::get) would return, unless the record is large or it would wait for the disk. Where the system
    /// cannot tell what it has cached, it waits.
    pub fn get_if_cached(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.try_get(key, ReadMode::CachedOnly)
    }

    /// Has the system cache the key's record, and returns its encoded size. Unlike [`get`](Self::get), this copies nothing
    /// while it holds a lock that other readers need.
    pub fn warm(&self, key: &Key) -> Result<usize, Error> {
        LookupError::after_waiting(self.look(key, ReadMode::Wait, <[u8]>::len))
    }

    fn try_get(&self, key: &Key, mode: ReadMode) -> Result<Result<Option<Record>, Skipped>, Error> {
        match self.look_and_decode(key, mode) {
            Ok(record) => Ok(Ok(record)),
            Err(LookupError::Skipped(why)) => Ok(Err(why)),
            Err(LookupError::Failed(Error::Damaged { .. })) => Ok(Err(Skipped::Damaged)),
            Err(LookupError::Failed(error)) => Err(error),
        }
    }

    /// Rows in memory are read under a lock that every reader of a hot key needs, and decoding a page of a hash takes far
    /// longer than copying it. So pages are decoded afterwards.
    #[inline]
    fn look_and_decode(&self, key: &Key, mode: ReadMode) -> Result<Option<Record>, LookupError> {
        let decode = |value: &[u8]| encoding::decode_record(value, self.store.file_manager.folder());
        if key.space == Space::Page {
            return Ok(decode(&self.look(key, mode, <[u8]>::to_vec)?)?);
        }
        Ok(self.look(key, mode, decode)??)
    }

    /// Brings what it takes to look up the keys `read`, and to write the keys `written`, into the processor's cache.
    ///
    /// A lookup spends most of its time on cache misses, each of which shows where the next will be. Here some dozens
    /// of keys take each of those steps together. It changes nothing, and never waits for the disk.
    pub fn prefetch<'a>(
        &'a self,
        read: impl Iterator<Item = &'a Key>,
        written: impl Iterator<Item = &'a Key>,
    ) {
        let Store { memtable, versions, .. } = &*self.store;
        let hints: SmallVec<[_; MAX_PREFETCHED]> =
            read.take(MAX_PREFETCHED).map(|key| memtable.prefetch_indexes(key)).collect();
        written.take(MAX_PREFETCHED).for_each(|key| _ = memtable.prefetch_indexes(key));
        let manifest = versions.manifest();
        let on_disk = hints.into_iter().filter_map(PrefetchHint::prefetch_row);
        let on_disk: SmallVec<[_; MAX_PREFETCHED]> =
            on_disk.map(|key| (key, manifest.prefetch_filters(key))).collect();
        on_disk.into_iter().for_each(|(key, hash)| drop(manifest.prefetch_tables(key, hash)));
    }

    /// Has the disk start on `key`, without waiting for it. So one thread can keep many reads under way.
    pub fn read_ahead(&self, key: &Key) {
        drop(self.look(key, ReadMode::ReadAhead, |_| ()));
    }

    /// The log index of the last durable checkpoint.
    pub fn checkpointed(&self) -> u64 {
        self.store.versions.manifest().checkpoint.position.index
    }

    /// The size of the store's tables, but for their footers, which add a page and under 2% to each.
    pub fn disk_bytes(&self) -> u64 {
        self.store.versions.manifest().tables().map(|table| table.bytes()).sum()
    }

    /// The size of the writes that are only in memory.
    pub fn unsaved_bytes(&self) -> u64 {
        self.store.unsaved_bytes()
    }

    /// The free space that the store needs to give any back: for saving what is in memory, and then for rewriting one table.
    pub fn reclaim_bytes(&self) -> u64 {
        let (manifest, unsaved_bytes) = (self.store.versions.manifest(), self.unsaved_bytes());
        unsaved_bytes + manifest.tables().map(|table| table.bytes()).fold(unsaved_bytes, u64::max)
    }

    /// Whether a checkpoint has found no room since the last call.
    pub fn take_write_failure(&self) -> bool {
        self.store.found_no_room.swap(false, Relaxed)
    }

    /// While this is set, the store gives back the space of dead rows after each checkpoint, whatever that costs.
    pub fn set_reclaiming(&self, reclaiming: bool) {
        self.store.versions.set_reclaiming(reclaiming);
        if reclaiming {
            self.store.file_manager.rate_limiter.unthrottle();
        }
    }

    fn look<T>(&self, key: &Key, mode: ReadMode, read: impl Fn(&[u8]) -> T) -> Result<T, LookupError> {
        let Store { memtable, versions, .. } = &*self.store;
        // In this order: a flush shows its runs before it lets go of its rows.
        memtable.get(key, |value| mode.allows(value.len()).map(|()| read(value))).unwrap_or_else(|miss| {
            versions.manifest().get(key, u64::MAX, mode, |value| {
                memtable.fill(&miss, value);
                read(value)
            })
        })
    }
}

/// Changes the store. Dropping it gives up whatever is not durable yet, as a crash would.
pub struct Writer {
    store: Arc<Store>,
    threads: Vec<JoinHandle<()>>,
    dirty_bytes: u64,
    dirty_since: Instant,
}

impl Writer {
    /// Makes the changes in memory. A concurrent reader may see some before the others.
    ///
    /// All replicas must make the same calls in the same order, for a [repair](Reader::repair) goes by their number.
    pub fn write(&mut self, writes: Vec<Write>) {
        if self.dirty_bytes == 0 {
            self.dirty_since = Instant::now();
        }
        for (key, record) in &writes {
            if key.space == Space::All {
                self.store.memtable.remove_all();
                continue;
            }
            self.dirty_bytes += self.store.memtable.put(key, record.as_ref()) as u64;
            if key.space == Space::Deadline && record.is_some() {
                self.store.earliest_ms.fetch_min(Due::in_entry(&key.name).0, SeqCst);
            }
        }
        self.store.memtable.end_write();
        self.store.dirty_bytes.store(self.dirty_bytes, Relaxed);
    }

    /// The memory taken by the writes since the last checkpoint. Only a checkpoint frees it.
    pub fn dirty_bytes(&self) -> u64 {
        self.dirty_bytes
    }

    /// Starts saving all writes so far together with `checkpoint`, atomically.
    ///
    /// Returns at once, unless two earlier checkpoints are still being saved.
    pub fn checkpoint(&mut self, checkpoint: Checkpoint) {
        let Store { memtable, versions, file_manager, .. } = &*self.store;
        if versions.is_behind() {
            file_manager.rate_limiter.unthrottle();
        } else {
            file_manager.rate_limiter.follow(self.dirty_bytes, self.dirty_since.elapsed());
        }
        versions.wait_for_room();
        versions.enqueue(checkpoint, memtable, self.dirty_bytes);
        self.mark_clean();
    }

    /// Replaces everything with a snapshot, durably. Checkpoints that were still being saved are dropped,
    /// and not reported. Until this returns, readers may see the old store for some keys and the new for
    /// others. After [`Error::DiskFull`] nothing has changed.
    pub fn install(&mut self, staged: StagedSnapshot) -> Result<(), Error> {
        self.store.versions.install(staged.into_manifest(&self.store.file_manager), &self.store.memtable)?;
        self.store.earliest_ms.store(0, SeqCst);
        self.mark_clean();
        Ok(())
    }

    fn mark_clean(&mut self) {
        self.dirty_bytes = 0;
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
