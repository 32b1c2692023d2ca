//! `std::fs`, but for the calls that a [`Disk`] must know of. Outside a disk's folder they are the system's.

use std::fs as real;
pub use std::fs::{DirEntry, TryLockError, read_dir, symlink_metadata, write};
use std::io::{self, Seek};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::OFlags;

use super::disk::{Disk, Handle, State};
use super::image::Inode;

#[derive(Debug)]
pub struct File {
    file: real::File,
    faulty: Option<Faulty>,
}

struct Faulty {
    disk: Arc<Disk>,
    inode: Inode,
    path: PathBuf,
    syncs_each_write: bool,
}

impl std::fmt::Debug for Faulty {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(f)
    }
}

pub struct OpenOptions {
    real: real::OpenOptions,
    creates: bool,
    truncates: bool,
    flags: i32,
}

impl OpenOptions {
    pub fn read(&mut self, read: bool) -> &mut Self {
        self.real.read(read);
        self
    }

    pub fn write(&mut self, write: bool) -> &mut Self {
        self.real.write(write);
        self
    }

    pub fn create(&mut self, create: bool) -> &mut Self {
        self.real.create(create);
        self.creates = create;
        self
    }

    pub fn truncate(&mut self, truncate: bool) -> &mut Self {
        self.real.truncate(truncate);
        self.truncates = truncate;
        self
    }

    pub fn open(&mut self, path: impl AsRef<Path>) -> io::Result<File> {
        let Some((disk, inner)) = Disk::under(path.as_ref()) else {
            return Ok(File { file: self.real.custom_flags(self.flags).open(path)?, faulty: None });
        };
        let mut state = disk.state();
        if self.creates {
            state.survive().and_then(|()| state.allocate())?;
        }
        let file = self.real.open(&path)?;
        let inode = state.image.find(inner).unwrap_or_else(|| state.image.create(inner, false));
        if self.truncates {
            state.set_length(&Handle { file: &file, inode, path: inner }, 0)?;
        }
        drop(state);
        let syncs_each_write = self.flags & OFlags::DSYNC.bits() as i32 != 0;
        Ok(File { file, faulty: Some(Faulty { disk, inode, path: inner.into(), syncs_each_write }) })
    }
}

impl OpenOptionsExt for OpenOptions {
    fn mode(&mut self, mode: u32) -> &mut Self {
        self.real.mode(mode);
        self
    }

    fn custom_flags(&mut self, flags: i32) -> &mut Self {
        self.flags = flags;
        self
    }
}

impl File {
    pub fn options() -> OpenOptions {
        OpenOptions { real: real::OpenOptions::new(), creates: false, truncates: false, flags: 0 }
    }

    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().read(true).open(path)
    }

    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().write(true).create(true).truncate(true).open(path)
    }

    pub fn create_new(path: impl AsRef<Path>) -> io::Result<Self> {
        let mut options = Self::options();
        options.real.create_new(true);
        options.write(true).create(true).open(path)
    }

    pub fn metadata(&self) -> io::Result<real::Metadata> {
        self.file.metadata()
    }

    pub fn try_lock(&self) -> Result<(), TryLockError> {
        // Another test may fork at any moment, and its child would hold the lock for a while.
        if self.faulty.is_some() { Ok(()) } else { self.file.try_lock() }
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.on_disk(|state, handle| state.sync(handle.inode)).unwrap_or_else(|| self.file.sync_all())
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sync_all()
    }

    pub fn set_len(&self, length: u64) -> io::Result<()> {
        self.on_disk(|state, handle| state.survive().and_then(|()| state.set_length(handle, length)))
            .unwrap_or_else(|| self.file.set_len(length))
    }

    fn on_disk<T>(&self, call: impl FnOnce(&mut State, &Handle<'_>) -> T) -> Option<T> {
        let Faulty { disk, inode, path, .. } = self.faulty.as_ref()?;
        Some(call(&mut disk.state(), &Handle { file: &self.file, inode: *inode, path }))
    }
}

impl FileExt for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let read = self.file.read_at(bytes, offset)?;
        self.on_disk(|state, handle| state.check_read(handle.inode, offset, read)).transpose().map(|_| read)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let Some(written) = self.on_disk(|state, handle| state.write(handle, bytes, offset)) else {
            return self.file.write_at(bytes, offset);
        };
        written?;
        if self.faulty.as_ref().is_some_and(|faulty| faulty.syncs_each_write) {
            self.sync_all()?;
        }
        Ok(bytes.len())
    }
}

impl io::Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.faulty.is_none() {
            return self.file.write(bytes);
        }
        let offset = self.file.stream_position()?;
        let written = self.write_at(bytes, offset)?;
        self.file.seek_relative(written as i64).map(|()| written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for File {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let Some((disk, inner)) = Disk::under(path.as_ref()) else { return real::create_dir_all(path) };
    let mut state = disk.state();
    for folder in Vec::from_iter(inner.ancestors()).into_iter().rev() {
        if state.image.find(folder).is_none() {
            state.survive().and_then(|()| state.allocate())?;
            real::create_dir(disk.root().join(folder))?;
            state.image.create(folder, true);
        }
    }
    Ok(())
}

pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    relink(from.as_ref(), Some(to.as_ref()), |from| real::rename(from, &to))
}

pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    relink(path.as_ref(), None, |path| real::remove_file(path))
}

pub fn remove_dir(path: impl AsRef<Path>) -> io::Result<()> {
    relink(path.as_ref(), None, |path| real::remove_dir(path))
}

pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    relink(path.as_ref(), None, |path| real::remove_dir_all(path))
}

fn relink(from: &Path, to: Option<&Path>, call: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let Some((disk, inner)) = Disk::under(from) else { return call(from) };
    let mut state = disk.state();
    state.survive().and_then(|()| call(from))?;
    state.image.relink(inner, to.map(|to| to.strip_prefix(disk.root()).unwrap()));
    Ok(())
}
