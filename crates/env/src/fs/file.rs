//! Open files.

use std::fs::{self as os, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::OFlags;

use super::Metadata;
use crate::sim::image::{Change, Inode};
use crate::sim::{Disk, mounts};

/// An open file or folder.
#[derive(Debug)]
pub struct File(Handle);

#[derive(Debug)]
enum Handle {
    Os(os::File),
    Simulated(Box<Simulated>),
}

struct Simulated {
    disk: Arc<Disk>,
    inode: Inode,
    /// Where it was when it was opened.
    path: PathBuf,
    position: u64,
    syncs_each_write: bool,
}

impl std::fmt::Debug for Simulated {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(f)
    }
}

/// How to open a file.
#[derive(Default)]
pub struct OpenOptions {
    reads: bool,
    writes: bool,
    creates: bool,
    must_be_new: bool,
    truncates: bool,
    flags: i32,
}

impl OpenOptions {
    /// For reading.
    pub fn read(self, reads: bool) -> Self {
        Self { reads, ..self }
    }

    /// For writing.
    pub fn write(self, writes: bool) -> Self {
        Self { writes, ..self }
    }

    /// Makes it if it is missing.
    pub fn create(self, creates: bool) -> Self {
        Self { creates, ..self }
    }

    /// Empties it.
    pub fn truncate(self, truncates: bool) -> Self {
        Self { truncates, ..self }
    }

    /// With these flags of `open(2)`.
    pub fn custom_flags(self, flags: i32) -> Self {
        Self { flags, ..self }
    }

    /// Opens it.
    pub fn open(self, path: impl AsRef<Path>) -> io::Result<File> {
        let Some((disk, inner)) = mounts::find(path.as_ref()) else {
            let mut options = os::File::options();
            options.read(self.reads).write(self.writes).custom_flags(self.flags);
            options.create(self.creates).create_new(self.must_be_new).truncate(self.truncates);
            return options.open(path).map(|file| File(Handle::Os(file)));
        };
        let mut state = if self.creates { disk.begin_change()? } else { disk.state() };
        if self.creates {
            state.allocate(0)?;
        }
        let inode = match state.image.find(inner) {
            Some(_) if self.must_be_new => return Err(ErrorKind::AlreadyExists.into()),
            Some(inode) => inode,
            None if self.creates => state.image.create(inner, false)?,
            None => return Err(ErrorKind::NotFound.into()),
        };
        if self.truncates {
            state.image.change(inode, Change::SetLength(0));
        }
        drop(state);
        let syncs_each_write = self.flags & OFlags::DSYNC.bits() as i32 != 0;
        let file = Simulated { disk, inode, path: inner.into(), position: 0, syncs_each_write };
        Ok(File(Handle::Simulated(file.into())))
    }
}

impl File {
    /// Options that allow nothing yet.
    pub fn options() -> OpenOptions {
        OpenOptions::default()
    }

    /// Opens a file for reading.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().read(true).open(path)
    }

    /// Opens an empty file for writing.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().write(true).create(true).truncate(true).open(path)
    }

    /// The same, but fails if it exists.
    pub fn create_new(path: impl AsRef<Path>) -> io::Result<Self> {
        OpenOptions { must_be_new: true, ..Self::options() }.write(true).create(true).open(path)
    }

    pub(super) fn is_simulated(&self) -> bool {
        matches!(self.0, Handle::Simulated(_))
    }

    /// The file's metadata.
    pub fn metadata(&self) -> io::Result<Metadata> {
        match &self.0 {
            Handle::Os(file) => file.metadata().map(Metadata::from),
            Handle::Simulated(file) => Ok(Metadata::of(&file.disk.state().image, file.inode)),
        }
    }

    /// Locks it against other processes, of which a simulated disk has none.
    pub fn try_lock(&self) -> Result<(), TryLockError> {
        match &self.0 {
            Handle::Os(file) => file.try_lock(),
            Handle::Simulated(_) => Ok(()),
        }
    }

    /// Ends that lock, even if a child process still has a copy of the file.
    pub fn unlock(&self) -> io::Result<()> {
        match &self.0 {
            Handle::Os(file) => file.unlock(),
            Handle::Simulated(_) => Ok(()),
        }
    }

    /// Makes its contents and its metadata durable.
    pub fn sync_all(&self) -> io::Result<()> {
        match &self.0 {
            Handle::Os(file) => file.sync_all(),
            Handle::Simulated(file) => file.disk.sync(file.inode),
        }
    }

    /// Makes its contents and its length durable.
    pub fn sync_data(&self) -> io::Result<()> {
        match &self.0 {
            Handle::Os(file) => file.sync_data(),
            Handle::Simulated(_) => self.sync_all(),
        }
    }

    /// Cuts it short, or extends it with zeros.
    pub fn set_len(&self, length: u64) -> io::Result<()> {
        match &self.0 {
            Handle::Os(file) => file.set_len(length),
            Handle::Simulated(file) => {
                file.disk.begin_change()?.image.change(file.inode, Change::SetLength(length as usize));
                Ok(())
            }
        }
    }

    /// Allocates this many bytes on disk without changing the file's length (`fallocate` with `KEEP_SIZE`).
    pub fn allocate(&self, bytes: u64) -> io::Result<()> {
        match &self.0 {
            Handle::Os(file) => system::allocate(file, bytes),
            Handle::Simulated(file) => {
                let mut state = file.disk.begin_change()?;
                let used_bytes = state.image.inodes[file.inode].used_bytes();
                state.allocate(bytes.saturating_sub(used_bytes))?;
                state.image.inodes[file.inode].allocated_bytes = bytes.max(used_bytes);
                Ok(())
            }
        }
    }

    /// Advises the kernel not to read ahead in this file.
    pub fn expect_random_reads(&self) {
        if let Handle::Os(file) = &self.0 {
            system::expect_random_reads(file);
        }
    }

    /// Asks the kernel to read these bytes into the page cache in the background.
    pub fn read_ahead(&self, bytes: usize, offset: u64) {
        if let Handle::Os(file) = &self.0 {
            system::read_ahead(file, bytes, offset);
        }
    }

    /// Asks the kernel to drop the file's clean pages from the page cache.
    pub fn evict(&self) {
        match &self.0 {
            Handle::Os(file) => system::evict(file),
            Handle::Simulated(file) => file.disk.state().image.evict(file.inode),
        }
    }

    /// Fills `bytes` if the system has them in memory, and says whether it had. `None` if it cannot tell.
    #[inline]
    pub fn read_if_cached(&self, bytes: &mut [u8], offset: u64) -> Option<bool> {
        match &self.0 {
            Handle::Os(file) => system::read_if_cached(file, bytes, offset),
            Handle::Simulated(file) => {
                let mut state = file.disk.state();
                Some(state.is_cached() && state.read(file.inode, bytes, offset as usize).ok()? == bytes.len())
            }
        }
    }
}

impl FileExt for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        match &self.0 {
            Handle::Os(file) => file.read_at(bytes, offset),
            Handle::Simulated(file) => file.disk.begin_read().read(file.inode, bytes, offset as usize),
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        match &self.0 {
            Handle::Os(file) => file.write_at(bytes, offset),
            Handle::Simulated(file) => file.write_at(bytes, offset).map(|()| bytes.len()),
        }
    }
}

impl Simulated {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.begin_change()?.write(self.inode, &self.path, bytes, offset as usize)?;
        if self.syncs_each_write { self.disk.sync(self.inode) } else { Ok(()) }
    }
}

impl io::Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.0 {
            Handle::Os(file) => file.write(bytes),
            Handle::Simulated(file) => {
                file.write_at(bytes, file.position)?;
                file.position += bytes.len() as u64;
                Ok(bytes.len())
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io;

    use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
    use rustix::io::{Errno, ReadWriteFlags, preadv2, retry_on_intr};

    pub fn allocate(file: &File, bytes: u64) -> io::Result<()> {
        Ok(retry_on_intr(|| fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes))?)
    }

    pub fn expect_random_reads(file: &File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    pub fn read_ahead(file: &File, bytes: usize, offset: u64) {
        let _ = fadvise(file, offset, (bytes as u64).try_into().ok(), Advice::WillNeed);
    }

    pub fn evict(file: &File) {
        let _ = fadvise(file, 0, None, Advice::DontNeed);
    }

    pub fn read_if_cached(file: &File, bytes: &mut [u8], offset: u64) -> Option<bool> {
        let wanted = bytes.len();
        match preadv2(file, &mut [io::IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) {
            Ok(read) => Some(read == wanted),
            Err(error) => (error == Errno::AGAIN).then_some(false),
        }
    }
}

/// Only Linux has these calls.
#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;
    use std::io;

    pub fn allocate(_: &File, _bytes: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn expect_random_reads(_: &File) {}

    pub fn read_ahead(_: &File, _bytes: usize, _offset: u64) {}

    pub fn evict(_: &File) {}

    pub fn read_if_cached(_: &File, _bytes: &mut [u8], _offset: u64) -> Option<bool> {
        None
    }
}
