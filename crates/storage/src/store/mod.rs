//! The store: a shard's keys and values, as a log-structured merge tree without a log.
//!
//! ```text
//!  write ──▶ memory: active rows ──checkpoint──▶ frozen rows ──flush──▶ disk: a new run ──merge──▶ older runs
//!  get   ──▶ active rows, frozen rows, cached rows, then each run from the newest to the oldest
//! ```
//!
//! A [`table`] is an immutable file of rows. A *run* is a sequence of tables that do not overlap. The *layout*
//! lists the runs and the checkpoint that they add up to. It is the only thing that is ever replaced, so a
//! checkpoint, a merge and the arrival of a snapshot are all atomic in the same way, and a reader never
//! waits for any of them.
//!
//! A lookup asks the newest runs all at once ([`filter`]). Merges keep the others few ([`policy`]) and free dead rows
//! ([`garbage`]). Damage is looked for ([`scrub`]), and mended with a peer's help ([`repair`]).

mod catalog;
mod cursors;
mod elements;
mod encoding;
mod filter;
mod flush;
mod garbage;
mod index;
mod layout;
mod memory;
mod merge;
mod pace;
mod pinned;
mod policy;
mod purge;
mod repair;
mod rows;
mod run;
mod scrub;
mod snapshot;
mod stretch;
mod table;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use skein_data::{Due, Key, Record, Space, Write};
use skein_env::thread::{self, JoinHandle};
use skein_env::time::Instant;
use skein_protocol::{Checkpoint, Stored};
use smallvec::SmallVec;

use self::catalog::{Catalog, Listener};
use self::layout::Layout;
pub(crate) use self::layout::check_owner;
use self::memory::{Memory, Spot};
pub use self::pinned::Pinned;
pub use self::repair::{MAX_PATCH_BYTES, Repairs};
pub use self::snapshot::{Staged, Stock};
pub use self::table::Direction;
use self::table::{Patience, Shelf, Unanswered};
use crate::error::{At, Error};
use crate::label::{Label, OwnLabel};

/// The parts of the memory budget, as divisors, that go to cached rows and to filters. The rest is for the
/// tables' locators. Their blocks are cached by the operating system.
const ROW_CACHE_SHARE: u64 = 16;
const FILTER_SHARE: u64 = 16;
/// A larger cache of rows would no longer fit in the processor's, and slow every lookup that misses it.
const MAX_ROW_CACHE_BYTES: u64 = 8 << 20;

/// The lines of more keys than this would push one another out of the processor's cache.
const MAX_PREFETCHED: usize = 128;

/// What the readers, the writer and the background threads share.
struct Store {
    memory: Memory,
    catalog: Catalog,
    shelf: Arc<Shelf>,
    /// No entry of the timetable is earlier.
    earliest_ms: AtomicU64,
    /// The writer's, for others to read.
    dirty_bytes: AtomicU64,
    /// A checkpoint has not fitted on the disk.
    found_no_room: AtomicBool,
}

impl Store {
    /// Lookups ask every run meanwhile, and read locators from the files, so a start takes no longer for more keys.
    fn load_indexes(&self, layout: &Layout) {
        let mut tables: Vec<_> = layout.tables().collect();
        // Every lookup visits every run, so a byte saves the most reads in a small table.
        tables.sort_by_key(|table| table.bytes());
        tables.into_iter().take_while(|_| !self.catalog.stopped()).for_each(|table| table.load_locator());
        layout.load_filters(|| !self.catalog.stopped());
    }

    fn unsaved_bytes(&self) -> u64 {
        self.dirty_bytes.load(Relaxed) + self.catalog.pending_bytes()
    }
}

/// Makes an empty store in an empty folder.
pub(crate) fn create(folder: &Path, label: Label) -> Result<(), Error> {
    Layout::empty().save(folder, label)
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
    let locators_bytes = memory_bytes - row_cache_bytes - filters_bytes;
    let shelf =
        Shelf::new(folder, label.clone(), locators_bytes, filters_bytes / (policy::FILTERS as u64 + 1))?;
    let layout = Layout::load(&shelf, log)?;
    let checkpoint = layout.checkpoint.clone();
    let memory = Memory::new(row_cache_bytes, layout.sequence);
    let catalog = Catalog::new(folder, label, layout, listener);
    let store = Arc::new(Store {
        memory,
        catalog,
        shelf,
        earliest_ms: 0.into(),
        dirty_bytes: 0.into(),
        found_no_room: false.into(),
    });
    let opened = store.catalog.layout();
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
        Unanswered::after_waiting(self.look_and_decode(key, Patience::Wait))
    }

    /// What [`get`](Self::get) would return, unless the record is large.
    pub fn get_if_small(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.try_get(key, Patience::WaitIfSmall)
    }

    /// What [`get`](Self::get) would return, unless the record is large or it would wait for the disk. Where the system
    /// cannot tell what it has cached, it waits.
    pub fn get_if_cached(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.try_get(key, Patience::GiveUp)
    }

    /// Has the system cache the key's record, and returns its encoded size. Unlike [`get`](Self::get), this copies nothing
    /// while it holds a lock that other readers need.
    pub fn warm(&self, key: &Key) -> Result<usize, Error> {
        Unanswered::after_waiting(self.look(key, Patience::Wait, <[u8]>::len))
    }

    fn try_get(&self, key: &Key, patience: Patience) -> Result<Result<Option<Record>, Skipped>, Error> {
        match self.look_and_decode(key, patience) {
            Ok(record) => Ok(Ok(record)),
            Err(Unanswered::Skipped(why)) => Ok(Err(why)),
            Err(Unanswered::Failed(Error::Damaged { .. })) => Ok(Err(Skipped::Damaged)),
            Err(Unanswered::Failed(error)) => Err(error),
        }
    }

    /// Rows in memory are read under a lock that every reader of a hot key needs, and decoding a page of a hash takes far
    /// longer than copying it. So pages are decoded afterwards.
    #[inline]
    fn look_and_decode(&self, key: &Key, patience: Patience) -> Result<Option<Record>, Unanswered> {
        let decode = |value: &[u8]| encoding::decode_record(value, self.store.shelf.folder());
        if key.space == Space::Page {
            return Ok(decode(&self.look(key, patience, <[u8]>::to_vec)?)?);
        }
        Ok(self.look(key, patience, decode)??)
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
        let Store { memory, catalog, .. } = &*self.store;
        let spots: SmallVec<[_; MAX_PREFETCHED]> =
            read.take(MAX_PREFETCHED).map(|key| memory.prefetch_indexes(key)).collect();
        written.take(MAX_PREFETCHED).for_each(|key| _ = memory.prefetch_indexes(key));
        let layout = catalog.layout();
        let on_disk = spots.into_iter().filter_map(Spot::prefetch_row);
        let on_disk: SmallVec<[_; MAX_PREFETCHED]> =
            on_disk.map(|key| (key, layout.prefetch_filters(key))).collect();
        on_disk.into_iter().for_each(|(key, hash)| drop(layout.prefetch_tables(key, hash)));
    }

    /// Has the disk start on `key`, without waiting for it. So one thread can keep many reads under way.
    pub fn read_ahead(&self, key: &Key) {
        drop(self.look(key, Patience::ReadAhead, |_| ()));
    }

    /// The log index of the last durable checkpoint.
    pub fn checkpointed(&self) -> u64 {
        self.store.catalog.layout().checkpoint.position.index
    }

    /// The size of the store's tables, but for their trailers, which add a page and under 2% to each.
    pub fn disk_bytes(&self) -> u64 {
        self.store.catalog.layout().tables().map(|table| table.bytes()).sum()
    }

    /// The size of the writes that are only in memory.
    pub fn unsaved_bytes(&self) -> u64 {
        self.store.unsaved_bytes()
    }

    /// The free space that the store needs to give any back: for saving what is in memory, and then for rewriting one table.
    pub fn reclaim_bytes(&self) -> u64 {
        let (layout, unsaved_bytes) = (self.store.catalog.layout(), self.unsaved_bytes());
        unsaved_bytes + layout.tables().map(|table| table.bytes()).fold(unsaved_bytes, u64::max)
    }

    /// Whether a checkpoint has found no room since the last call.
    pub fn take_write_failure(&self) -> bool {
        self.store.found_no_room.swap(false, Relaxed)
    }

    /// While this is set, the store gives back the space of dead rows after each checkpoint, whatever that costs.
    pub fn set_reclaiming(&self, reclaiming: bool) {
        self.store.catalog.set_reclaiming(reclaiming);
        if reclaiming {
            self.store.shelf.pace.hurry();
        }
    }

    fn look<T>(&self, key: &Key, patience: Patience, read: impl Fn(&[u8]) -> T) -> Result<T, Unanswered> {
        let Store { memory, catalog, .. } = &*self.store;
        // In this order: a flush shows its runs before it lets go of its rows.
        memory.get(key, |value| patience.allows(value.len()).map(|()| read(value))).unwrap_or_else(|miss| {
            catalog.layout().get(key, u64::MAX, patience, |value| {
                memory.fill(&miss, value);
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
                self.store.memory.remove_all();
                continue;
            }
            self.dirty_bytes += self.store.memory.put(key, record.as_ref()) as u64;
            if key.space == Space::Deadline && record.is_some() {
                self.store.earliest_ms.fetch_min(Due::in_entry(&key.name).0, SeqCst);
            }
        }
        self.store.memory.end_write();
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
        let Store { memory, catalog, shelf, .. } = &*self.store;
        if catalog.is_behind() {
            shelf.pace.hurry();
        } else {
            shelf.pace.follow(self.dirty_bytes, self.dirty_since.elapsed());
        }
        catalog.wait_for_room();
        catalog.enqueue(checkpoint, memory, self.dirty_bytes);
        self.mark_clean();
    }

    /// Replaces everything with a snapshot, durably. Checkpoints that were still being saved are dropped,
    /// and not reported. Until this returns, readers may see the old store for some keys and the new for
    /// others. After [`Error::DiskFull`] nothing has changed.
    pub fn install(&mut self, staged: Staged) -> Result<(), Error> {
        self.store.catalog.install(staged.into_layout(&self.store.shelf), &self.store.memory)?;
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
        self.store.catalog.stop();
        self.store.shelf.pace.hurry();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
