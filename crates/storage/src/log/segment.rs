//! One file of the log, written past the page cache.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use skein_env::fs::File;

use crate::error::{At, Error};
use crate::files;

#[cfg(target_os = "linux")]
const DIRECT: Option<i32> = Some(rustix::fs::OFlags::DIRECT.union(rustix::fs::OFlags::DSYNC).bits() as i32);
#[cfg(not(target_os = "linux"))]
const DIRECT: Option<i32> = None;

/// An open segment.
pub(super) struct Segment {
    number: u64,
    path: PathBuf,
    file: File,
    /// Whether a write is durable when it returns. If not, a sync must follow.
    direct: bool,
    bytes: u64,
    /// Every edit in the segment has a number below this.
    pub end_edit: u64,
}

impl Segment {
    pub fn path(folder: &Path, number: u64) -> PathBuf {
        files::numbered(folder, number, "segment")
    }

    /// Makes an empty segment.
    pub fn create(folder: &Path, number: u64) -> Result<Self, Error> {
        let path = Self::path(folder, number);
        File::create(&path).at(&path)?;
        Self::open(folder, number)
    }

    pub fn open(folder: &Path, number: u64) -> Result<Self, Error> {
        let path = Self::path(folder, number);
        let open = |flags| File::options().write(true).custom_flags(flags).open(&path);
        let (file, direct) = match DIRECT.map(open) {
            Some(Ok(file)) => (file, true),
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => return Err(error).at(&path),
            _ => (open(0).at(&path)?, false),
        };
        // A killed process may have left a frame that can be read but is not durable yet.
        file.sync_all().at(&path)?;
        let bytes = file.metadata().at(&path)?.len();
        Ok(Self { number, path, file, direct, bytes, end_edit: 0 })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Sends writes to another file, and returns the one that they went to.
    #[cfg(test)]
    pub fn divert(&mut self, file: File) -> File {
        std::mem::replace(&mut self.file, file)
    }

    /// Writes whole pages durably, growing the file if it must.
    pub fn write(&mut self, offset: u64, pages: &[u8]) -> Result<(), Error> {
        self.file.write_all_at(pages, offset).at(&self.path)?;
        if !self.direct {
            self.file.sync_data().at(&self.path)?;
        }
        self.bytes = self.bytes.max(offset + pages.len() as u64);
        Ok(())
    }
}
