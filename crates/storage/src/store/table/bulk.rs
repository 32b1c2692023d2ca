//! Reading much of a table once, past the page cache.
//!
//! What is then kept in memory, or sent to a peer, would only push out the blocks that lookups need. And filling the cache takes more of
//! the processor than the rest of such a read.

use std::sync::atomic::Ordering::Relaxed;

use skein_env::fs::File;

use super::Table;
use crate::Error;
use crate::files::{self, PAGE_BYTES, Pages};

/// Less is not worth opening the file again.
const LEAST_DIRECT_BYTES: u64 = if cfg!(test) { 512 } else { 64 << 10 };

pub(super) struct BulkReader<'a> {
    table: &'a Table,
    direct: Option<File>,
    pages: Pages,
}

impl<'a> BulkReader<'a> {
    /// For reading about this much that is not expected to be in the cache.
    pub fn new(table: &'a Table, uncached_bytes: u64) -> Self {
        let open = || {
            let file = files::open_for_direct_reads(&table.file.path).ok()?;
            // The name may be another file's by now.
            file.metadata().ok()?.is_same_file(&table.handle().ok()?.metadata().ok()?).then_some(file)
        };
        Self {
            table,
            direct: (uncached_bytes >= LEAST_DIRECT_BYTES).then(open).flatten(),
            pages: Pages::default(),
        }
    }

    /// A failure marks the table as damaged.
    pub fn read(&mut self, offset: u64, bytes: usize) -> Result<&[u8], Error> {
        let Some(file) = &self.direct else {
            let room = &mut self.pages.get(bytes)[..bytes];
            return self.table.read_at(room, offset).map(|()| &*room);
        };
        self.table.file.file_manager.read_calls.fetch_add(1, Relaxed);
        let before = offset as usize % PAGE_BYTES;
        let pages = files::read_pages(file, &mut self.pages, before + bytes, offset - before as u64);
        Ok(&pages.map_err(|error| self.table.damaged(error.to_string()))?[before..])
    }
}
