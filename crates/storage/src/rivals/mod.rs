//! The store on an existing engine, for comparing whole nodes.
//!
//! The engines keep our hash memtable and row cache, which cost less than their skip lists, and have no write-ahead log.
//! Each checkpoint is sorted and ingested as one file. They are spared some work that our own tables do: expired tokens
//! and orphaned pages are never dropped, and snapshots are refused.
#![allow(dead_code, reason = "the modules that it shares with the real store have more than it needs")]

#[path = "../store/encoding.rs"]
mod encoding;
#[cfg_attr(feature = "rocksdb", path = "rocks.rs")]
#[cfg_attr(not(feature = "rocksdb"), path = "fjall.rs")]
mod engine;
#[path = "../store/index.rs"]
mod index;
#[path = "../store/memory.rs"]
mod memory;
#[path = "../store/rows.rs"]
mod rows;
mod layout {
    use skein_data::Space;
    pub const SPACES: [Space; 4] = [Space::Data, Space::Token, Space::Page, Space::Deadline];
}

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use skein_data::limits::CHEAP_COST_BYTES;
use skein_data::{Due, Key, Record, Space, Walk, Walked, Write, slot_of};
use skein_protocol::Checkpoint;

use self::encoding::ABSENT;
use self::engine::Tree;
use self::memory::{Frozen, Memory};
use crate::error::{At, Error};
use crate::files;

const CHECKPOINT_KEY: &[u8] = &[0xff];

/// All that the store asks of an engine: a durable, sorted map.
trait Engine: Sized {
    fn open(folder: &Path, memory_bytes: u64) -> io::Result<Self>;
    /// Shows `read` the value, or [`ABSENT`]. `None` if that would wait for the disk, and it may not.
    fn get<T>(&self, key: &[u8], may_wait: bool, read: impl FnOnce(&[u8]) -> T) -> io::Result<Option<T>>;
    /// Shows `visit` the keys of a range in order, until it returns false.
    fn scan(&self, from: &[u8], end: &[u8], visit: impl FnMut(&[u8]) -> bool) -> io::Result<()>;
    /// Adds sorted rows, atomically and durably. [`ABSENT`] deletes.
    fn ingest(&self, rows: &[(Vec<u8>, &[u8])]) -> io::Result<()>;
}

struct Store {
    folder: PathBuf,
    memory: Memory,
    tree: Tree,
    checkpointed: AtomicU64,
    earliest_ms: AtomicU64,
}

fn encode_key(space: Space, name: &[u8]) -> Vec<u8> {
    let slot = if space == Space::Deadline { 0 } else { slot_of(name) };
    [&[space as u8][..], &slot.to_be_bytes(), name].concat()
}

fn unsupported() -> Error {
    Error::Transfer(io::ErrorKind::Unsupported.into())
}

pub(crate) fn create(_folder: &Path) -> Result<(), Error> {
    Ok(())
}

pub(crate) fn open(
    folder: &Path,
    _log_base: u64,
    memory_bytes: u64,
    listener: Box<dyn Fn(Result<u64, Error>) + Send + Sync>,
) -> Result<(Reader, Writer, Checkpoint), Error> {
    let tree = Tree::open(folder, memory_bytes).at(folder)?;
    let checkpoint: Checkpoint =
        tree.get(CHECKPOINT_KEY, true, files::unseal).at(folder)?.flatten().unwrap_or_default();
    let store = Arc::new(Store {
        folder: folder.to_owned(),
        memory: Memory::new(memory_bytes / 16),
        tree,
        checkpointed: checkpoint.position.index.into(),
        earliest_ms: 0.into(),
    });
    let (flushes, queue) = mpsc::sync_channel(1);
    let flusher = store.clone();
    let flush =
        move || queue.iter().for_each(|(checkpoint, rows)| listener(flusher.flush(&checkpoint, &rows)));
    std::thread::Builder::new().name("store-flush".into()).spawn(flush).at(folder)?;
    Ok((Reader(store.clone()), Writer { store, flushes, dirty_bytes: 0 }, checkpoint))
}

impl Store {
    fn flush(&self, checkpoint: &Checkpoint, frozen: &Frozen) -> Result<u64, Error> {
        let sealed = files::seal(checkpoint);
        let rows = frozen.iter().flat_map(|rows| rows.iter());
        let mut rows: Vec<_> = rows.map(|row| (encode_key(row.space, row.name), row.value)).collect();
        rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        rows.push((CHECKPOINT_KEY.to_vec(), &sealed));
        self.tree.ingest(&rows).at(&self.folder)?;
        self.memory.retire();
        self.checkpointed.store(checkpoint.position.index, SeqCst);
        Ok(checkpoint.position.index)
    }
}

/// Why a lookup that was to be cheap has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skipped {
    /// It would have waited for the disk.
    Uncached,
    /// The record is large.
    Large,
}

/// Reads the store, from any thread.
#[derive(Clone)]
pub struct Reader(Arc<Store>);

#[allow(missing_docs, reason = "as in the real store")]
impl Reader {
    pub fn get(&self, key: &Key) -> Result<Option<Record>, Error> {
        Ok(self.look(key, true, u64::MAX)?.expect("the lookup was told to wait"))
    }

    pub fn get_if_small(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.look(key, true, CHEAP_COST_BYTES)
    }

    pub fn get_if_cached(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.look(key, false, CHEAP_COST_BYTES)
    }

    fn look(&self, key: &Key, may_wait: bool, most: u64) -> Result<Result<Option<Record>, Skipped>, Error> {
        let Store { folder, memory, tree, .. } = &*self.0;
        let read = |value: &[u8]| match value.len() as u64 > most {
            true => Ok(Err(Skipped::Large)),
            false => encoding::decode_record(value, folder).map(Ok),
        };
        memory.get(key, read).unwrap_or_else(|miss| {
            let found = tree.get(&encode_key(key.space, &key.name), may_wait, |value| {
                memory.fill(&miss, value);
                read(value)
            });
            found.at(folder)?.unwrap_or(Ok(Err(Skipped::Uncached)))
        })
    }

    pub fn prefetch<'a>(
        &'a self,
        read: impl Iterator<Item = &'a Key>,
        written: impl Iterator<Item = &'a Key>,
    ) {
        read.take(128).chain(written.take(128)).for_each(|key| _ = self.0.memory.prefetch_indexes(key));
    }

    pub fn read_ahead(&self, _key: &Key) {}

    pub fn checkpointed(&self) -> u64 {
        self.0.checkpointed.load(SeqCst)
    }

    pub fn disk_bytes(&self) -> u64 {
        0
    }

    pub fn unsaved_bytes(&self) -> u64 {
        0
    }

    pub fn reclaim_bytes(&self) -> u64 {
        0
    }

    pub fn set_reclaiming(&self, _reclaiming: bool) {}

    pub fn due(&self, now_ms: u64, most: usize) -> Result<Vec<Due>, Error> {
        let Store { folder, memory, tree, earliest_ms, .. } = &*self.0;
        if earliest_ms.load(SeqCst) > now_ms {
            return Ok(Vec::new());
        }
        let from = encode_key(Space::Deadline, &earliest_ms.swap(u64::MAX, SeqCst).to_be_bytes());
        let written = memory.copy(Space::Deadline);
        let mut entries: BTreeMap<_, _> =
            written.rows().map(|row| (row.name.to_vec(), row.value != ABSENT)).collect();
        let mut found = 0;
        let visit = |key: &[u8]| {
            found += usize::from(*entries.entry(key[3..].to_vec()).or_insert(true));
            found <= most
        };
        tree.scan(&from, &[Space::Deadline as u8 + 1], visit).at(folder)?;
        let live = entries.iter().filter(|(_, is_live)| **is_live).map(|(entry, _)| Due::in_entry(entry));
        let live = live.inspect(|(deadline_ms, _)| _ = earliest_ms.fetch_min(*deadline_ms, SeqCst));
        let due = live.take_while(|(deadline_ms, _)| *deadline_ms <= now_ms).take(most);
        Ok(due.map(|(deadline_ms, name)| Due { deadline_ms, name: name.into() }).collect())
    }

    pub fn has_deadlines(&self) -> bool {
        self.0.earliest_ms.load(SeqCst) < u64::MAX
    }

    pub fn walk(&self, _walk: &Walk, _end: u64, _now_ms: u64) -> Result<Walked, Error> {
        Err(unsupported())
    }

    pub fn stock(&self) -> Stock {
        Stock
    }

    pub fn export(&self, _: impl io::Write, _: HashSet<u128>, _: u64) -> Result<Checkpoint, Error> {
        Err(unsupported())
    }

    pub fn stage(&self, _: impl io::Read, _: Stock) -> Result<Staged, Error> {
        Err(unsupported())
    }
}

/// Changes the store.
pub struct Writer {
    store: Arc<Store>,
    flushes: mpsc::SyncSender<(Checkpoint, Frozen)>,
    dirty_bytes: u64,
}

#[allow(missing_docs, reason = "as in the real store")]
impl Writer {
    pub fn write(&mut self, writes: Vec<Write>) {
        for (key, record) in &writes {
            assert!(key.space != Space::All, "the comparison has no FLUSHALL");
            self.dirty_bytes += self.store.memory.put(key, record.as_ref()) as u64;
            if key.space == Space::Deadline && record.is_some() {
                self.store.earliest_ms.fetch_min(Due::in_entry(&key.name).0, SeqCst);
            }
        }
    }

    pub fn dirty_bytes(&self) -> u64 {
        self.dirty_bytes
    }

    pub fn checkpoint(&mut self, checkpoint: Checkpoint) {
        self.flushes.send((checkpoint, self.store.memory.freeze())).expect("the flusher outlives the writer");
        self.dirty_bytes = 0;
    }

    pub fn install(&mut self, _: Staged) -> Result<(), Error> {
        Err(unsupported())
    }
}

#[allow(missing_docs, reason = "as in the real store")]
mod snapshot {
    pub struct Stock;

    impl Stock {
        pub fn checksums(&self) -> std::collections::HashSet<u128> {
            Default::default()
        }
    }

    pub struct Staged(super::Checkpoint);

    impl Staged {
        pub fn checkpoint(&self) -> &super::Checkpoint {
            &self.0
        }
    }
}
pub use snapshot::{Staged, Stock};
