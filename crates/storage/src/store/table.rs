//! Table files, and their lives.
//!
//! A table is removed from the disk when the last handle on it goes, unless the saved layout lists it. That
//! one rule cleans up after merges, failed flushes and broken transfers, and lets a snapshot keep reading
//! tables that have been merged away.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;

use lsm_tree::table::Scanner;
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, GlobalTableId, SeqNo, Slice};
use serde::{Deserialize, Serialize};

use super::encoding::Probe;
use crate::error::{At, Error};
use crate::files;

/// Leaves room for sockets under the usual limit of 1,024 open files.
const MAX_OPEN_TABLES: usize = 512;

/// Shared by all stores in the process, so that a handle that outlives its store cannot remove a file of
/// the store that is opened after it.
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);

/// A number that no table or run has had since the store was opened.
pub(super) fn fresh_number() -> u64 {
    NEXT_NUMBER.fetch_add(1, Relaxed)
}

/// The folder of tables, with what they share.
pub(super) struct Shelf {
    folder: PathBuf,
    blocks: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
    /// The memory taken by filters that are held whole, and how much they may take.
    filter_bytes: AtomicU64,
    max_filter_bytes: u64,
    /// Removing a file can take long, and the last handle may be the event loop's. The queue is bounded by
    /// the number of files.
    reaper: mpsc::Sender<(PathBuf, Option<GlobalTableId>)>,
}

impl Shelf {
    pub fn new(folder: &Path, memory_bytes: u64) -> Result<Arc<Self>, Error> {
        let descriptors = Arc::new(DescriptorTable::new(MAX_OPEN_TABLES));
        let (reaper, doomed) = mpsc::channel::<(PathBuf, Option<GlobalTableId>)>();
        let open = descriptors.clone();
        let reap = move || {
            for (path, id) in doomed {
                id.inspect(|id| open.remove_for_table(id));
                files::remove(&path);
            }
        };
        thread::Builder::new().name("store-reap".into()).spawn(reap).at(folder)?;
        let max_filter_bytes = memory_bytes / 2;
        Ok(Arc::new(Self {
            folder: folder.to_owned(),
            blocks: Arc::new(Cache::with_capacity_bytes(memory_bytes - max_filter_bytes)),
            descriptors,
            filter_bytes: AtomicU64::new(0),
            max_filter_bytes,
            reaper,
        }))
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Whether a new table's filter may be held in memory whole, which is the fastest. If not it is cut into
    /// pieces that compete for the block cache.
    pub fn has_room_for_filters(&self) -> bool {
        self.filter_bytes.load(Relaxed) < self.max_filter_bytes
    }

    /// A name for a file that is about to be written.
    pub fn new_file(self: &Arc<Self>) -> TableFile {
        self.file(fresh_number(), false)
    }

    /// A file that the saved layout lists.
    pub fn listed_file(self: &Arc<Self>, number: u64) -> TableFile {
        NEXT_NUMBER.fetch_max(number + 1, Relaxed);
        self.file(number, true)
    }

    fn file(self: &Arc<Self>, number: u64, listed: bool) -> TableFile {
        let path = files::numbered(&self.folder, number, "table");
        TableFile { shelf: self.clone(), number, path, listed: listed.into(), id: None }
    }
}

/// Owns a file, finished or not.
pub(super) struct TableFile {
    shelf: Arc<Shelf>,
    pub number: u64,
    pub path: PathBuf,
    listed: AtomicBool,
    id: Option<GlobalTableId>,
}

impl Drop for TableFile {
    fn drop(&mut self) {
        if !self.listed.load(Relaxed) {
            drop(self.shelf.reaper.send((std::mem::take(&mut self.path), self.id)));
        }
    }
}

/// What the layout records about a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Facts {
    pub bytes: u64,
    /// XXH3 of the whole file.
    pub checksum: u128,
    /// Once the token floor is past this, half of the table's records are dead.
    pub half_dead_ms: u64,
}

/// An open table.
pub(super) struct Table {
    inner: lsm_tree::Table,
    pub file: TableFile,
    pub facts: Facts,
}

impl Table {
    pub fn open(mut file: TableFile, facts: Facts) -> Result<Arc<Self>, Error> {
        let (shelf, path) = (&file.shelf, &file.path);
        if path.metadata().at(path)?.len() != facts.bytes {
            return Err(Error::corrupt(path, "its size is wrong"));
        }
        // The id inside a table that came in a snapshot is another node's. As the "tree" we give the file's
        // number, which keeps the caches' keys apart.
        let (blocks, descriptors) = (shelf.blocks.clone(), Some(shelf.descriptors.clone()));
        let checksum = Checksum::from_raw(facts.checksum);
        let inner =
            lsm_tree::Table::recover(path.clone(), checksum, 0, file.number, blocks, descriptors, true, true)
                .at(path)?;
        shelf.filter_bytes.fetch_add(inner.pinned_filter_size() as u64, Relaxed);
        file.id = Some((file.number, inner.id()).into());
        Ok(Arc::new(Self { inner, file, facts }))
    }

    pub fn bytes(&self) -> u64 {
        self.facts.bytes
    }

    pub fn last_key(&self) -> &[u8] {
        self.inner.metadata.key_range.max()
    }

    pub fn set_listed(&self, listed: bool) {
        self.file.listed.store(listed, Relaxed);
    }

    pub fn get(&self, probe: &Probe) -> Result<Option<Slice>, Error> {
        let found = self.inner.get(&probe.key, SeqNo::MAX, probe.filter_hash).at(&self.file.path)?;
        Ok(found.map(|item| item.value))
    }

    /// Whether memory alone shows that the table has nothing under the key.
    pub fn surely_lacks(&self, probe: &Probe) -> bool {
        let filter = self.inner.pinned_filter_block.as_ref();
        filter.is_some_and(|filter| matches!(filter.maybe_contains_hash(probe.filter_hash), Ok(false)))
    }

    /// Reads the whole table, past the block cache. Each item gets `rank` as its sequence number.
    pub fn scan(&self, rank: u64) -> lsm_tree::Result<Scanner> {
        let blocks = self.inner.metadata.data_block_count as usize;
        Scanner::new(&self.file.path, blocks, CompressionType::None, rank)
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.file.shelf.filter_bytes.fetch_sub(self.inner.pinned_filter_size() as u64, Relaxed);
    }
}
