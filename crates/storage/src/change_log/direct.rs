//! Writing and reading a change log's files past the page cache.
//!
//! Most of a log is never read, so there it would only push the store's data out. Filling fresh pages also cost more than all other
//! work on a change, and syncing them in one go would hold up the next save.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use skein_env::fs::{File, OpenOptions};

use crate::files::{self, BURST_BYTES, DIRECT, PAGE_BYTES, Pages};

/// Not every file system has direct I/O.
fn open(options: impl Fn() -> OpenOptions, path: &Path) -> io::Result<File> {
    options().custom_flags(DIRECT).open(path).or_else(|_| options().open(path))
}

/// The bytes of a file from `start` up to `end`.
pub(super) fn read(path: &Path, start: u64, end: u64) -> io::Result<Vec<u8>> {
    let (file, skipped, mut pages) =
        (open(|| File::options().read(true), path)?, start % PAGE_BYTES as u64, Pages::default());
    Ok(files::read_pages(&file, &mut pages, (end - start + skipped) as usize, start - skipped)?
        [skipped as usize..]
        .to_vec())
}

/// A file that grows by whole pages. Its last is padded with zeros, and written again as it fills.
pub(super) struct Appender {
    file: File,
    buffer: Pages,
    /// Where the buffer goes in the file, and how much of it is in use.
    offset: u64,
    filled: usize,
}

impl Appender {
    /// Goes on after the first `bytes` of a file, or makes it.
    pub fn open(path: &Path, bytes: u64) -> io::Result<Self> {
        let file = open(|| File::options().write(true).create(bytes == 0).truncate(bytes == 0), path)?;
        let offset = bytes - bytes % PAGE_BYTES as u64;
        let mut appender = Self { file, buffer: Pages::default(), offset, filled: 0 };
        if offset < bytes {
            appender.push(&read(path, offset, bytes)?)?;
        }
        Ok(appender)
    }

    pub fn push(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(some) =
            bytes.split_off(..bytes.len().min(BURST_BYTES - self.filled)).filter(|some| !some.is_empty())
        {
            self.buffer.get(BURST_BYTES)[self.filled..][..some.len()].copy_from_slice(some);
            self.filled += some.len();
            if self.filled == BURST_BYTES {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let pages = &mut self.buffer.get(BURST_BYTES)[..self.filled.next_multiple_of(PAGE_BYTES)];
        pages[self.filled..].fill(0);
        self.file.write_all_at(pages, self.offset)?;
        let whole = self.filled - self.filled % PAGE_BYTES;
        pages.copy_within(whole..self.filled, 0);
        (self.offset, self.filled) = (self.offset + whole as u64, self.filled - whole);
        Ok(())
    }
}
