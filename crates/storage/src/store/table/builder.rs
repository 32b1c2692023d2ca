//! Writes one table.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use skein_env::fs::File;
use skein_env::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use super::blocks::BlockList;
use super::{Table, TableFile, TableMetadata, block_checksum, filter, footer, hash_index, parity};
use crate::compression;
use crate::error::{At, Error};
use crate::store::encoding::{self, SortKey, SortPrefix};

/// A block ends with the row that takes it past this size, or to this many rows: a lookup copies and checks all of it.
const BLOCK_BYTES: usize = 1 << 10;
const BLOCK_ROWS: usize = 10;
/// The hash index numbers blocks with 16 bits.
const MAX_BLOCKS: usize = 1 << 16;
/// Bounds the memory that building takes.
const MAX_ROWS: usize = 1 << 20;
/// A compaction frees its inputs a table at a time, and may have over a hundred of them. So a run is cut into this many,
/// within these sizes. Tests use tiny tables.
const TABLES_IN_RUN: u64 = 32;
const TABLE_BYTES: [u64; 2] = if cfg!(test) { [4 << 10; 2] } else { [2 << 20, 128 << 20] };
const LARGE_RUN_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 256 << 20 };

pub(in crate::store) struct Builder {
    handle: File,
    file: TableFile,
    salt: u64,
    /// About the size of the run that the table is for.
    run_bytes: u64,
    /// What has not been written yet, and how much came before it.
    buffer: Vec<u8>,
    written_bytes: usize,
    written_at: Instant,
    burst_bytes: usize,
    hasher: Xxh3Default,
    parity: parity::Encoder,
    /// The rows of the current block, and where the last one's name lies among them.
    block: Vec<u8>,
    last_name: Range<usize>,
    block_rows: usize,
    block_first: SortPrefix,
    blocks: BlockList,
    /// Each row's key hash and block.
    keys: Vec<(u64, u16)>,
    first: Option<SortKey>,
    /// Its name is up to date only at the end of a block.
    pub last: SortKey,
}

impl Builder {
    /// The size at which the tables of a run of this size end.
    pub fn table_bytes(run_bytes: u64) -> u64 {
        (run_bytes / TABLES_IN_RUN).clamp(TABLE_BYTES[0], TABLE_BYTES[1])
    }

    pub fn new(file: TableFile, run_bytes: u64) -> Result<Self, Error> {
        file.file_manager.own_folder.check()?;
        Ok(Self {
            handle: File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(&file.path)
                .at(&file.path)?,
            salt: skein_env::random_u64(),
            burst_bytes: file.file_manager.rate_limiter.burst_bytes(),
            file,
            run_bytes,
            buffer: Vec::new(),
            written_bytes: 0,
            written_at: Instant::now(),
            hasher: Xxh3Default::new(),
            parity: parity::Encoder::default(),
            block: Vec::new(),
            last_name: 0..0,
            block_rows: 0,
            block_first: SortPrefix::default(),
            blocks: BlockList::default(),
            keys: Vec::new(),
            first: None,
            last: SortKey::default(),
        })
    }

    /// Whether it is time for another table. More rows can still be added.
    pub fn is_full(&self) -> bool {
        self.blocks.ends.len() + 1 >= MAX_BLOCKS
            || self.keys.len() >= MAX_ROWS
            || (self.written_bytes + self.buffer.len()) as u64 >= Self::table_bytes(self.run_bytes)
    }

    pub fn add(&mut self, prefix: SortPrefix, hash: u64, name: &[u8], value: &[u8]) -> Result<(), Error> {
        assert!(prefix >= self.last.prefix, "rows come in order");
        self.last.prefix = prefix;
        self.first.get_or_insert_with(|| SortKey { prefix, name: name.into() });
        // Reading a small row must not cost as much as a large one beside it.
        if name.len() + value.len() > 4 * BLOCK_BYTES
            && self.block_rows > 0
            && self.blocks.ends.len() + 1 < MAX_BLOCKS
        {
            self.end_block();
        }
        if self.block_rows == 0 {
            self.block_first = prefix;
        }
        self.keys.push((hash, self.blocks.ends.len() as u16));
        encoding::put_row(name, value, &mut self.block);
        self.last_name = self.block.len() - value.len() - name.len()..self.block.len() - value.len();
        self.block_rows += 1;
        let is_long = self.block.len() >= BLOCK_BYTES || self.block_rows >= BLOCK_ROWS;
        if is_long && self.blocks.ends.len() + 1 < MAX_BLOCKS {
            self.end_block();
            self.write_if_due()?;
        }
        Ok(())
    }

    /// Makes the file's contents durable, though not yet its name.
    pub fn finish(mut self) -> Result<Arc<Table>, Error> {
        if self.block_rows > 0 {
            self.end_block();
        }
        let buckets = hash_index::build(self.salt, &self.keys);
        for bucket in &buckets {
            self.buffer.extend_from_slice(&bucket.0);
            self.write_if_due()?;
        }
        self.buffer.extend_from_slice(&filter::seal(self.salt, &buckets));
        let label = self.file.file_manager.label.get();
        self.parity.update(&self.buffer);
        let parity = std::mem::take(&mut self.parity).finish();
        let footer =
            footer::append(&mut self.buffer, self.written_bytes, &self.blocks, &label, self.salt, &parity);
        // The file may have held a longer table. The last write syncs its size too.
        self.handle.set_len((self.written_bytes + self.buffer.len()) as u64).at(&self.file.path)?;
        self.write()?;
        let metadata = TableMetadata {
            bytes: self.written_bytes as u64,
            checksum: self.hasher.digest128(),
            first: self.first.expect("a table has a row"),
            last: self.last,
            rows: self.keys.len() as u32,
            is_in_large_run: self.run_bytes >= LARGE_RUN_BYTES,
            blocks: self.blocks.ends.len() as u32,
            buckets: buckets.len() as u32,
            footer,
            salt: self.salt,
        };
        Table::open_new(self.file, metadata)
    }

    fn end_block(&mut self) {
        let start = self.buffer.len();
        compression::pack(&self.block, &mut self.buffer);
        let checksum = block_checksum(self.salt, self.blocks.ends.len(), &self.buffer[start..]);
        self.buffer.extend_from_slice(&checksum);
        self.last.name = self.block[self.last_name.clone()].into();
        self.block.clear();
        self.block_rows = 0;
        let end = u32::try_from(self.written_bytes + self.buffer.len()).expect("a table is below 4 GiB");
        self.blocks.push(self.block_first, end);
    }

    fn write_if_due(&mut self) -> Result<(), Error> {
        if self.buffer.len() < self.burst_bytes {
            return Ok(());
        }
        self.file.file_manager.rate_limiter.wait(self.written_at, self.buffer.len());
        (self.written_at, self.burst_bytes) =
            (Instant::now(), self.file.file_manager.rate_limiter.burst_bytes());
        self.parity.update(&self.buffer);
        self.write()
    }

    fn write(&mut self) -> Result<(), Error> {
        self.hasher.update(&self.buffer);
        self.handle.write_all(&self.buffer).and_then(|()| self.handle.sync_data()).at(&self.file.path)?;
        self.written_bytes += self.buffer.len();
        self.buffer.clear();
        Ok(())
    }
}
