//! One file of the log, written past the page cache.
//!
//! Its first page says whose it is, and is written once. Frames follow, and all sizes and offsets leave that page out.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use skein_env::fs::{self, File};

use super::sector;
use crate::error::{At, Error};
use crate::files::{self, PAGE_BYTES, Pages};
use crate::label::Label;

pub(super) const HEADER_BYTES: usize = PAGE_BYTES;

#[cfg(target_os = "linux")]
const DIRECT: Option<i32> = Some(rustix::fs::OFlags::DIRECT.union(rustix::fs::OFlags::DSYNC).bits() as i32);
#[cfg(not(target_os = "linux"))]
const DIRECT: Option<i32> = None;

/// The log that a segment belongs to, and its number there.
type Header = (Label, u64);

/// An open segment.
pub(super) struct Segment {
    number: u64,
    path: PathBuf,
    file: File,
    /// Whether a write is durable when it returns. If not, a sync must follow.
    direct: bool,
    /// The room for frames, in which every sector has been written. The file is longer if an extension did not finish.
    pub bytes: u64,
    /// Every edit in the segment has a number below this.
    pub end_edit: u64,
}

impl Segment {
    pub fn path(folder: &Path, number: u64) -> PathBuf {
        files::numbered(folder, number, "segment")
    }

    /// Makes an empty segment.
    pub fn create(folder: &Path, number: u64, label: &Label) -> Result<Self, Error> {
        let path = Self::path(folder, number);
        File::create_new(&path).at(&path)?;
        let segment = Self::open_file(path, number, 0)?;
        segment.file.sync_all().at(&segment.path)?;
        let (header, mut page) = (files::seal_with_length(&(label, number)), Pages::default());
        let page = page.get(HEADER_BYTES);
        let start = HEADER_BYTES.checked_sub(header.len()).expect("a label is shorter than a page");
        page[start..].copy_from_slice(&header);
        segment.write_durably(0, page).map(|()| segment)
    }

    /// Reads the frames of a segment of the log that has the label `own`.
    pub fn read(&self, own: &Label) -> Result<Vec<u8>, Error> {
        let (header, frames) = Self::read_file(&self.path)?;
        let (label, number) = header.ok_or_else(|| Error::corrupt(&self.path, "its header is damaged"))?;
        label.check_copy(&self.path, own)?;
        if number != self.number {
            return Err(Error::corrupt(&self.path, format!("it is segment {number} under another name")));
        }
        Ok(frames)
    }

    /// A file's header, if that is intact, and its frames.
    pub fn read_file(path: &Path) -> Result<(Option<Header>, Vec<u8>), Error> {
        let mut bytes = fs::read(path).at(path)?;
        let header: Vec<_> = bytes.drain(..HEADER_BYTES.min(bytes.len())).collect();
        Ok((files::unseal_end(&header), bytes))
    }

    /// Opens a segment that is listed with this size.
    pub fn open(folder: &Path, number: u64, bytes: u64) -> Result<Self, Error> {
        let segment = Self::open_file(Self::path(folder, number), number, bytes)?;
        let Self { path, file, .. } = &segment;
        // A killed process may have left a frame that can be read but is not durable yet.
        files::sync_found(path)?;
        // If an earlier sync has failed, the page cache may show frames that no later one writes.
        file.evict();
        if file.metadata().at(path)?.len().saturating_sub(HEADER_BYTES as u64) < bytes {
            return Err(Error::corrupt(path, "it is truncated"));
        }
        Ok(segment)
    }

    fn open_file(path: PathBuf, number: u64, bytes: u64) -> Result<Self, Error> {
        let open = |flags| File::options().write(true).custom_flags(flags).open(&path);
        let (file, direct) = match DIRECT.map(open) {
            Some(Ok(file)) => (file, true),
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => return Err(error).at(&path),
            _ => (open(0).at(&path)?, false),
        };
        Ok(Self { number, path, file, direct, bytes, end_edit: 0 })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// Sends writes to another file, and returns the one that they went to.
    #[cfg(test)]
    pub fn divert(&mut self, file: File) -> File {
        std::mem::replace(&mut self.file, file)
    }

    /// Writes whole pages durably.
    pub fn write(&self, offset: u64, pages: &[u8]) -> Result<(), Error> {
        self.write_durably(HEADER_BYTES as u64 + offset, pages)
    }

    /// Fills whole pages with blank sectors durably, growing the file if it must.
    pub fn erase(&self, range: Range<u64>, salt: u64) -> Result<(), Error> {
        self.write(range.start, sector::blank(Pages::default().get((range.end - range.start) as usize), salt))
    }

    /// Gives back what an extension that did not finish has taken. A failure only wastes space.
    pub fn cut_back(&self) {
        drop(self.file.set_len(HEADER_BYTES as u64 + self.bytes));
    }

    fn write_durably(&self, offset: u64, pages: &[u8]) -> Result<(), Error> {
        self.file.write_all_at(pages, offset).at(&self.path)?;
        if !self.direct {
            self.file.sync_data().at(&self.path)?;
        }
        Ok(())
    }
}
