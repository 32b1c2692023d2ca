//! Point lookups, and the store's sizes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_data::{Database, Databases, Key, Record, Space, Wanted};
use smallvec::SmallVec;

use super::burst::Burst;
use super::encoding::{self, TOMBSTONE};
use super::memtable::{self, Miss, RecentKeys};
use super::shared::Store;
use super::table::{LookupError, ReadMode, Skipped};
use crate::{Error, parallel};

/// Prefetching more keys than this would evict the earlier ones from the CPU cache.
const MAX_PREFETCHED: usize = 128;

/// How many keys' filters and hash indexes are prefetched together.
const KEYS_ON_DISK: usize = 48;

/// How many keys a thread [preloads](Reader::preload) in a row.
const KEYS_PER_TASK: usize = 64;

/// Reads the store, from any thread.
#[derive(Clone)]
pub struct Reader {
    pub(super) store: Arc<Store>,
}

impl Reader {
    /// The record under `key`, as of every [`Writer::write`](super::Writer::write) that has returned.
    ///
    /// A token from before a durable checkpoint's floor may or may not still be found.
    pub fn get(&self, key: &Key) -> Result<Option<Record>, Error> {
        LookupError::after_waiting(self.look_and_decode(key, ReadMode::Wait))
    }

    /// As [`get`](Self::get), without the row cache, which may keep a row that a compaction has dropped as garbage.
    pub fn get_uncached(&self, key: &Key) -> Result<Option<Record>, Error> {
        let Store { memtable, versions, file_manager, .. } = &*self.store;
        let decode = |value: &[u8]| encoding::decode_record(value, file_manager.folder());
        memtable.get_written(key, decode).unwrap_or_else(|| {
            LookupError::after_waiting(versions.manifest().get(key, u64::MAX, ReadMode::Wait, decode))?
        })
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

    /// The same, also for a large record.
    pub fn get_any_if_cached(&self, key: &Key) -> Result<Result<Option<Record>, Skipped>, Error> {
        self.try_get(key, ReadMode::CachedOfAnySize)
    }

    /// Loads the key's record into the page cache, and returns its encoded size. Unlike [`get`](Self::get), this copies
    /// nothing while it holds a lock that other readers need.
    pub fn warm(&self, key: &Key) -> Result<usize, Error> {
        LookupError::after_waiting(self.look(key, ReadMode::Wait, <[u8]>::len))
    }

    /// Looks up these keys on many threads, and puts what it finds into the row cache, absences too. That is for a replay: nothing is
    /// cached yet, so one thread would wait for the disk at each key, while the other cores have nothing to do.
    pub fn preload(&self, keys: Vec<Key>) {
        let (store, mut keys) =
            (self.store.clone(), keys.into_iter().filter(|key| memtable::is_cached(key.space)));
        let next_task =
            || Some(Vec::from_iter(keys.by_ref().take(KEYS_PER_TASK))).filter(|task| !task.is_empty());
        parallel::map(std::iter::from_fn(next_task).collect(), move |keys: Vec<Key>| {
            let (memtable, manifest) = (&store.memtable, || store.versions.manifest());
            for miss in keys.iter().filter_map(|key| memtable.get(key, |_| ()).err()) {
                let fill = |value: &[u8]| memtable.fill(&miss, value);
                // The replay itself deals with a record that is large or damaged.
                _ = manifest().get(miss.key(), u64::MAX, ReadMode::WaitIfSmall, fill);
            }
        });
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

    /// Brings what it takes to look up the keys `read`, and to write the keys `written`, into the CPU cache.
    ///
    /// A lookup spends most of its time on cache misses, each of which shows where the next will be. Here some dozens
    /// of keys take each of those steps together. It changes nothing, and never waits for the disk.
    pub fn prefetch<'a>(&self, read: impl Iterator<Item = &'a Key>, written: impl Iterator<Item = &'a Key>) {
        let memtable = &self.store.memtable;
        let (mut hints, mut recent) = (SmallVec::<[_; MAX_PREFETCHED]>::new(), RecentKeys::default());
        Burst::of(|burst| {
            for key in read.take(MAX_PREFETCHED) {
                if let Some(hint) = memtable.prefetch_indexes(key, &mut recent, burst) {
                    hints.push(hint);
                }
            }
            written
                .take(MAX_PREFETCHED)
                .for_each(|key| _ = memtable.prefetch_indexes(key, &mut recent, burst));
        });
        let mut missed = SmallVec::<[_; MAX_PREFETCHED]>::new();
        Burst::of(|burst| missed.extend(hints.drain(..).filter_map(|hint| hint.prefetch_row(burst))));
        self.prefetch_on_disk(missed.into_iter());
    }

    /// Supplies what a run wants, but for records that are large or cannot be read. If some must come from the disk, it starts on all before
    /// it waits for any.
    pub fn supply(&self, keys: &[Key], wanted: &mut Wanted) {
        let folder = self.store.file_manager.folder();
        let found = |wanted: &mut Wanted, at, value: &[u8]| {
            if ReadMode::WaitIfSmall.allows(value.len()).is_ok()
                && let Ok(record) = encoding::decode_record(value, folder)
            {
                wanted.supply(at, record);
            }
        };
        let mut uncached = Vec::new();
        for misses in self.store.memtable.get_many(keys, wanted, found).chunks(KEYS_ON_DISK) {
            self.prefetch_on_disk(misses.iter().map(|(at, _)| &keys[*at]));
            for (at, miss) in misses {
                let looked = self.look_on_disk(miss, ReadMode::ReadAhead, |value| found(wanted, *at, value));
                if let Err(LookupError::Skipped(Skipped::Uncached)) = looked {
                    uncached.push(*at);
                }
            }
        }
        for at in uncached {
            if let Ok(Ok(record)) = self.get_if_small(&keys[at]) {
                wanted.supply(at, record);
            }
        }
    }

    /// Prefetches the filters and the hash indexes for keys that are not in memory.
    fn prefetch_on_disk<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        let (manifest, mut on_disk) = (self.store.versions.peek(), SmallVec::<[_; MAX_PREFETCHED]>::new());
        Burst::of(|burst| {
            for key in keys {
                let hash = encoding::key_hash(&key.name, manifest.seed);
                manifest.groups(key.section()).iter().for_each(|group| group.prefetch(hash, burst));
                on_disk.push((key, hash));
            }
        });
        Burst::of(|burst| {
            for &(key, hash) in &on_disk {
                manifest.prefetch(key, hash, burst);
            }
        });
    }

    /// As [`prefetch`](Self::prefetch) for keys that are written, and also for the rows that they replace.
    pub fn prefetch_overwrites<'a>(&'a self, keys: impl Iterator<Item = &'a Key>) {
        let (mut hints, mut recent) = (SmallVec::<[_; MAX_PREFETCHED]>::new(), RecentKeys::default());
        Burst::of(|burst| {
            hints
                .extend(keys.filter_map(|key| self.store.memtable.prefetch_indexes(key, &mut recent, burst)));
        });
        Burst::of(|burst| hints.drain(..).for_each(|hint| _ = hint.prefetch_row(burst)));
    }

    /// Starts reading `key`'s block in the background, so that one thread can have many reads in flight.
    pub fn read_ahead(&self, key: &Key) {
        drop(self.look(key, ReadMode::ReadAhead, |_| ()));
    }

    /// The databases besides database 0 that may have keys. One whose keys have been deleted counts until it is flushed or compacted.
    pub fn used_databases(&self) -> Databases {
        Database::numbered().filter(|it| self.store.is_used[it.index()].load(Relaxed)).collect()
    }

    /// The log index of the last durable checkpoint.
    pub fn checkpointed(&self) -> u64 {
        self.store.versions.manifest().checkpoint.position.index
    }

    /// The size of the store's tables, but for their footers and parity, which add up to 20 KiB and under 5% to each.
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
        let table_bytes =
            manifest.tables().map(|table| table.bytes_with_parity()).fold(unsaved_bytes, u64::max);
        // The next manifest is written beside this one.
        unsaved_bytes + table_bytes + manifest.checkpoint.txn_table.len() as u64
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
        // Read the memtable first: a flush publishes its runs before it drops its memtable.
        let in_memory = self.store.memtable.get(key, |value| mode.allows(value.len()).map(|()| read(value)));
        in_memory.unwrap_or_else(|miss| self.look_on_disk(&miss, mode, read))
    }

    #[inline]
    fn look_on_disk<T>(
        &self,
        miss: &Miss,
        mode: ReadMode,
        mut read: impl FnMut(&[u8]) -> T,
    ) -> Result<T, LookupError> {
        let Store { memtable, versions, .. } = &*self.store;
        let found = versions.peek().find(miss.key(), u64::MAX, mode, |value| {
            memtable.fill(miss, value);
            read(value)
        })?;
        Ok(found.unwrap_or_else(|absence| {
            // Most absent keys are about to be written, and would only push other rows out.
            if absence.took_reads {
                memtable.fill(miss, TOMBSTONE);
            }
            read(TOMBSTONE)
        }))
    }
}
