//! Tables (SSTables): immutable sorted files of rows, optimized for point lookups.
//!
//! ```text
//! block | block | ... | the hash index's buckets | filter | footer | zeros to a whole page | parity | footer
//! footer = the list of blocks | who wrote the table, and its salt
//! block = rows in the order of their sort prefixes, compressed if that pays | checksum
//! ```
//!
//! On a busy server a lookup's cost is its cache misses. A Bloom filter, an index and a block cache take
//! dozens between them. Here one cache line of the [`hash_index`] says whether the table has the key, and in
//! which block; and one small read fetches that block, from the operating system's cache if it is there. A table that is mostly asked for keys
//! that it lacks keeps only its [`filter`] in memory.

mod blocks;
mod budget;
mod builder;
mod bulk;
mod cursor;
mod damage;
mod file_manager;
mod filter;
mod footer;
mod handle;
mod hash_index;
mod parity;
mod resident;
mod scan;
mod spans;
mod spares;
#[cfg(test)]
mod tests;

use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use serde::{Deserialize, Serialize};
use skein_data::limits::CHEAP_COST_BYTES;
use skein_env::fs::KeptFile;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::blocks::BlockList;
pub(super) use self::builder::Builder;
use self::bulk::BulkReader;
pub(super) use self::cursor::Cursor;
use self::damage::Health;
pub(super) use self::damage::{Diagnosis, Hole, Patch};
pub(super) use self::file_manager::{FileManager, TableFile, fresh_number};
pub(super) use self::filter::Filter;
pub(super) use self::footer::label_of;
pub use self::footer::{last_filter_word, parity_counterpart};
use self::hash_index::{BUCKET_BYTES, Bucket};
pub(super) use self::resident::Residence;
use self::resident::{Demand, Resident};
pub use self::scan::Direction;
pub(super) use self::scan::OwnedRow;
use super::burst::Burst;
use super::encoding::{self, SortKey};
use crate::compression::{self, Buffer};
use crate::error::{At, Error};
use crate::files::{self, BURST_BYTES};

/// What the manifest records about a table.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TableMetadata {
    pub bytes: u64,
    /// XXH3 of the whole file.
    pub checksum: u128,
    /// The keys of its first row and of its last.
    pub first: SortKey,
    pub last: SortKey,
    pub rows: u32,
    /// Release 0.3.0 grants memory by it.
    is_in_large_run: bool,
    blocks: u32,
    buckets: u32,
    footer: footer::Location,
    /// Seeds the checksums of blocks and buckets, so that stale blocks in a recycled file fail verification.
    salt: u64,
}

/// Whether a lookup may wait for the disk. All but `Wait` and `CachedOfAnySize` skip a large row.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadMode {
    Wait,
    WaitIfSmall,
    CachedOnly,
    CachedOfAnySize,
    /// Like `CachedOnly`, but also starts reading the missing block in the background.
    ReadAhead,
}

/// Why a lookup that was to be cheap has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skipped {
    /// It would have waited for the disk.
    Uncached,
    /// It would have copied more than [`CHEAP_COST_BYTES`].
    Large,
    /// It has run into [`Error::Damaged`].
    Damaged,
}

/// Why a lookup has no answer.
pub(super) enum LookupError {
    Skipped(Skipped),
    Failed(Error),
}

impl LookupError {
    /// Converts the result of a lookup made with [`ReadMode::Wait`], which is never skipped.
    pub fn after_waiting<T>(lookup: Result<T, Self>) -> Result<T, Error> {
        lookup.map_err(|error| match error {
            Self::Failed(error) => error,
            Self::Skipped(_) => unreachable!("the lookup was told to wait"),
        })
    }
}

impl ReadMode {
    /// Fails if this many bytes are too many to copy.
    pub fn allows(self, bytes: usize) -> Result<(), LookupError> {
        let is_allowed =
            matches!(self, Self::Wait | Self::CachedOfAnySize) || bytes as u64 <= CHEAP_COST_BYTES;
        if is_allowed { Ok(()) } else { Err(LookupError::Skipped(Skipped::Large)) }
    }
}

impl From<Error> for LookupError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// An open table.
pub(super) struct Table {
    resident: ArcSwap<Resident>,
    demand: Demand,
    health: Health,
    /// Its list of blocks, if that is short or the table is damaged.
    kept_list: OnceLock<Arc<BlockList>>,
    /// Where its last block ends.
    blocks_end: u32,
    pub metadata: TableMetadata,
    /// Declared before `file`, and so closed before the file is removed.
    kept_file: OnceLock<KeptFile>,
    pub file: TableFile,
}

impl Table {
    /// Opens a table with nothing in memory, until the [`budget`] grants it some.
    pub fn open(file: TableFile, metadata: TableMetadata) -> Result<Arc<Self>, Error> {
        Self::open_with(file, metadata, |_| ())
    }

    fn open_with(
        file: TableFile,
        metadata: TableMetadata,
        settle: impl FnOnce(&Self),
    ) -> Result<Arc<Self>, Error> {
        let handle = files::open_for_random_reads(&file.path).at(&file.path)?;
        let list = footer::read_blocks(&handle, &file, &metadata)?;
        let (blocks_end, health) = (list.ends.last().copied().unwrap_or(0), Health::new());
        let (resident, demand, kept_list, kept_file) = Default::default();
        let table =
            Arc::new(Self { resident, demand, health, kept_list, blocks_end, metadata, kept_file, file });
        table.keep(handle);
        if table.list_bytes() == 0 {
            table.kept_list.get_or_init(|| list.into());
        }
        settle(&table);
        table.file.file_manager.budget.enrol(&table);
        Ok(table)
    }

    /// Opens a table that has just been written. It is not part of the store yet, so if it cannot be read back the disk
    /// has failed, but nothing is damaged, and a rebuild would only fail in the same way.
    pub fn open_new(file: TableFile, metadata: TableMetadata) -> Result<Arc<Self>, Error> {
        let settle =
            |table: &Self| _ = Residence::STEPS.into_iter().rev().any(|most| table.settle(most, true));
        Self::open_with(file, metadata, settle).map_err(|error| match error {
            Error::Corrupt { path, what } | Error::Foreign { path, what } => Error::Io {
                path,
                source: std::io::Error::other(format!("it has just been written, but {what}")),
            },
            error => error,
        })
    }

    /// The size of its blocks, its hash index and its filter. The padded footer would make small tables look like garbage to compactions.
    pub fn bytes(&self) -> u64 {
        self.metadata.footer.start()
    }

    /// The same with its parity.
    pub fn bytes_with_parity(&self) -> u64 {
        self.bytes() + self.metadata.footer.parity().len() as u64
    }

    /// Only a table that release 0.2.0 or an earlier one has written has none.
    pub fn has_parity(&self) -> bool {
        !self.metadata.footer.parity().is_empty()
    }

    /// Prefetches the bucket at which a lookup of `hash` begins, and the next one. One lookup in six goes on to the
    /// next, which with a dozen tables to check would be two misses in a row.
    #[inline]
    pub fn prefetch(&self, hash: u64, burst: &mut Burst) {
        let buckets = &self.resident.load().buckets;
        if let Some(last) = buckets.len().checked_sub(1) {
            let home = hash_index::home(hash, self.metadata.buckets) as usize;
            burst.add(buckets, home);
            burst.add(buckets, last.min(home + 1));
        }
    }

    /// Calls `read` with the value under `name`, whose key hash is `hash`, if the table has one.
    pub fn get<T>(
        &self,
        name: &[u8],
        hash: u64,
        mode: ReadMode,
        read: &mut impl FnMut(&[u8]) -> T,
    ) -> Result<Option<T>, LookupError> {
        let resident = self.resident.load();
        if resident.buckets.is_empty() && !resident.filter.passes(hash) {
            return Ok(None);
        }
        for number in hash_index::path(hash, self.metadata.buckets) {
            let fetched;
            let bucket = match resident.buckets.get(number as usize) {
                Some(bucket) => bucket,
                None => {
                    fetched = self.fetch_bucket(number, mode)?;
                    &fetched
                }
            };
            for block in bucket.blocks_for(hash) {
                if let Some(found) = self.search(block.into(), name, mode, read)? {
                    return Ok(Some(found));
                }
            }
            if !bucket.is_full() {
                break;
            }
        }
        Ok(None)
    }

    fn search<T>(
        &self,
        block: usize,
        name: &[u8],
        mode: ReadMode,
        read: &mut impl FnMut(&[u8]) -> T,
    ) -> Result<Option<T>, LookupError> {
        self.demand.count_hit();
        let span = self.span(block, mode)?;
        mode.allows(span.len())?;
        let (mut bytes, mut buffer) = (Buffer::from_elem(0, span.len()), Buffer::new());
        self.read(&mut bytes, span.start as u64, mode)?;
        let packed = self.checked(block, &bytes)?;
        mode.allows(compression::unpacked_bytes(packed))?;
        let mut rows = self.unpack(packed, &mut buffer)?;
        while let Some((row_name, value)) = encoding::take_row(&mut rows) {
            if row_name == name {
                return Ok(Some(read(value)));
            }
        }
        Ok(None)
    }

    /// The packed rows of the block numbered `block`, given its bytes.
    fn checked<'a>(&self, block: usize, bytes: &'a [u8]) -> Result<&'a [u8], Error> {
        match bytes.split_last_chunk() {
            Some((rows, checksum)) if *checksum == block_checksum(self.metadata.salt, block, rows) => {
                Ok(rows)
            }
            _ => Err(self.damaged(format!("block {block} fails its checksum"))),
        }
    }

    fn unpack<'a>(&self, packed: &'a [u8], buffer: &'a mut Buffer) -> Result<&'a [u8], Error> {
        compression::unpack(packed, buffer)
            .ok_or_else(|| Error::corrupt(&self.file.path, "a block cannot be decoded"))
    }

    fn read(&self, bytes: &mut [u8], offset: u64, mode: ReadMode) -> Result<(), LookupError> {
        if matches!(mode, ReadMode::CachedOnly | ReadMode::CachedOfAnySize | ReadMode::ReadAhead)
            && let handle = self.handle()?
            && let Some(was_cached) = handle.read_if_cached(bytes, offset)
        {
            self.file.file_manager.read_calls.fetch_add(1, Relaxed);
            if !was_cached && mode == ReadMode::ReadAhead {
                handle.read_ahead(bytes.len(), offset);
            }
            return if was_cached { Ok(()) } else { Err(LookupError::Skipped(Skipped::Uncached)) };
        }
        Ok(self.read_at(bytes, offset)?)
    }

    /// A sector that the disk cannot read is damage like any other.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        self.file.file_manager.read_calls.fetch_add(1, Relaxed);
        self.handle()?.read_exact_at(bytes, offset).map_err(|error| self.damaged(error.to_string()))
    }

    fn bucket_offset(&self, number: u32) -> u64 {
        u64::from(self.blocks_end) + u64::from(number) * BUCKET_BYTES as u64
    }

    fn checked_bucket(&self, number: u32, bytes: [u8; BUCKET_BYTES]) -> Result<Bucket, Error> {
        Bucket::unseal(self.metadata.salt, number, bytes)
            .ok_or_else(|| self.damaged(format!("bucket {number} fails its checksum")))
    }

    fn fetch_bucket(&self, number: u32, mode: ReadMode) -> Result<Bucket, LookupError> {
        let mut bytes = [0; BUCKET_BYTES];
        self.read(&mut bytes, self.bucket_offset(number), mode)?;
        Ok(self.checked_bucket(number, bytes)?)
    }

    fn read_buckets(&self, reader: &mut BulkReader) -> Result<Box<[Bucket]>, Error> {
        let count = self.metadata.buckets as usize;
        let mut buckets = Vec::with_capacity(count);
        while buckets.len() < count {
            let bytes = BURST_BYTES.min((count - buckets.len()) * BUCKET_BYTES);
            let offset = self.bucket_offset(buckets.len() as u32);
            for bytes in reader.read(offset, bytes)?.as_chunks().0 {
                buckets.push(self.checked_bucket(buckets.len() as u32, *bytes)?);
            }
        }
        Ok(buckets.into())
    }
}

/// Includes the block's number, so that an intact block in the wrong place fails too.
fn block_checksum(salt: u64, block: usize, rows: &[u8]) -> [u8; 8] {
    (xxh3_64(rows) ^ xxh3_64_with_seed(&[], salt ^ block as u64)).to_le_bytes()
}
