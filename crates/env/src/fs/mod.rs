//! Files, as in [`std::fs`]. A path that lies on a simulated [`Disk`](crate::sim::Disk) leads there.

mod file;
mod kept;

use std::ffi::OsString;
use std::fs as os;
pub use std::fs::TryLockError;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

pub use self::file::{File, OpenOptions};
pub use self::kept::{KeptFile, open_files_limit};
use crate::sim::image::{Image, Inode, PAGE_BYTES};
use crate::sim::mounts;

/// Like [`std::fs::Metadata`].
#[derive(Clone, Copy, Debug)]
pub struct Metadata {
    /// The device and the inode.
    id: (u64, u64),
    bytes: u64,
    used_bytes: u64,
    links: u64,
    /// In seconds and nanoseconds. A simulated file has none.
    changed_at: Option<(i64, i64)>,
    is_dir: bool,
    is_file: bool,
}

#[expect(clippy::len_without_is_empty, reason = "it has the names of `std::fs::Metadata`")]
impl Metadata {
    fn of(image: &Image, inode: Inode) -> Self {
        let contents = &image.inodes[inode];
        let (bytes, used_bytes, is_dir) =
            (contents.current.len() as u64, contents.used_bytes(), contents.is_folder);
        Self {
            id: (0, inode as u64),
            bytes,
            used_bytes,
            links: 1,
            changed_at: None,
            is_dir,
            is_file: !is_dir,
        }
    }

    /// Whether both are of one file, under whatever names.
    pub fn is_same_file(&self, other: &Self) -> bool {
        self.id == other.id
    }

    /// Whether both are of one file, with one length and one time of its last change, which no copy can set back. Changes
    /// within one tick of the file system's clock have the same time.
    pub fn looks_unchanged(&self, earlier: &Self) -> bool {
        self.changed_at.is_some()
            && (self.id, self.bytes, self.changed_at) == (earlier.id, earlier.bytes, earlier.changed_at)
    }

    /// Its length.
    pub fn len(&self) -> u64 {
        self.bytes
    }

    /// The room that it takes on the disk.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// How many names it has.
    pub fn nlink(&self) -> u64 {
        self.links
    }

    /// Whether it is a folder.
    pub fn is_dir(&self) -> bool {
        self.is_dir
    }

    /// Whether it is a regular file.
    pub fn is_file(&self) -> bool {
        self.is_file
    }
}

impl From<os::Metadata> for Metadata {
    fn from(found: os::Metadata) -> Self {
        let (bytes, used_bytes, links) = (found.len(), found.blocks() * 512, found.nlink());
        let id = (found.dev(), found.ino());
        let changed_at = Some((found.ctime(), found.ctime_nsec()));
        Self { id, bytes, used_bytes, links, changed_at, is_dir: found.is_dir(), is_file: found.is_file() }
    }
}

/// A name in a folder.
#[derive(Debug)]
pub struct DirEntry(PathBuf);

impl DirEntry {
    /// The folder's path, and the name.
    pub fn path(&self) -> PathBuf {
        self.0.clone()
    }

    /// The name alone.
    pub fn file_name(&self) -> OsString {
        self.0.file_name().unwrap_or_default().into()
    }

    /// Does not follow a link.
    pub fn metadata(&self) -> io::Result<Metadata> {
        symlink_metadata(&self.0)
    }
}

/// The size of a file system.
pub struct Space {
    /// The total size.
    pub total_bytes: u64,
    /// The space available to this user.
    pub free_bytes: u64,
}

/// The size of the file system that holds `path`.
pub fn space(path: &Path) -> io::Result<Space> {
    if let Some((disk, _)) = mounts::find(path) {
        let (total_bytes, free_bytes) = disk.state().space();
        return Ok(Space { total_bytes, free_bytes });
    }
    let disk = rustix::fs::statvfs(path)?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
    Ok(Space { total_bytes: bytes(disk.f_blocks), free_bytes: bytes(disk.f_bavail) })
}

/// Follows links.
pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    let Some((disk, inner)) = mounts::find(path.as_ref()) else {
        return os::metadata(path).map(Metadata::from);
    };
    let image = &disk.state().image;
    Ok(Metadata::of(image, image.find(inner).ok_or(ErrorKind::NotFound)?))
}

/// Does not follow a link.
pub fn symlink_metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    match mounts::find(path.as_ref()) {
        Some(_) => metadata(path),
        None => os::symlink_metadata(path).map(Metadata::from),
    }
}

/// Lists a folder.
pub fn read_dir(path: impl AsRef<Path>) -> io::Result<std::vec::IntoIter<io::Result<DirEntry>>> {
    let path = path.as_ref();
    let entries: Vec<_> = match mounts::find(path) {
        None => os::read_dir(path)?.map(|entry| Ok(DirEntry(entry?.path()))).collect(),
        Some((disk, inner)) => {
            let image = &disk.begin_read().image;
            let folder = image.find(inner).ok_or(ErrorKind::NotFound)?;
            image.entries(folder).map(|(name, _)| Ok(DirEntry(path.join(name)))).collect()
        }
    };
    Ok(entries.into_iter())
}

/// Reads a whole file.
pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    if mounts::find(path.as_ref()).is_none() {
        return os::read(path);
    }
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

/// Writes a whole file, without a sync.
pub fn write(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    File::create(path)?.write_all(bytes.as_ref())
}

/// Makes a folder, and those above it.
pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let Some((disk, inner)) = mounts::find(path.as_ref()) else { return os::create_dir_all(path) };
    for folder in Vec::from_iter(inner.ancestors()).into_iter().rev() {
        if disk.state().image.find(folder).is_none() {
            let mut state = disk.begin_change()?;
            state.allocate(PAGE_BYTES as u64)?;
            state.image.create(folder, true)?;
        }
    }
    Ok(())
}

/// Replaces whatever is at `to`, unless that is a folder with anything in it.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let Some((disk, inner)) = mounts::find(from.as_ref()) else { return os::rename(from, to) };
    let to = to.as_ref().strip_prefix(disk.root()).map_err(|_| ErrorKind::CrossesDevices)?;
    let image = &mut disk.begin_change()?.image;
    image.check_empty(to)?;
    image.relink(inner, Some(to))
}

/// Removes a file.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    let Some((disk, inner)) = mounts::find(path.as_ref()) else { return os::remove_file(path) };
    disk.begin_change()?.image.relink(inner, None)
}

/// Removes an empty folder.
pub fn remove_dir(path: impl AsRef<Path>) -> io::Result<()> {
    let Some((disk, inner)) = mounts::find(path.as_ref()) else { return os::remove_dir(path) };
    let image = &mut disk.begin_change()?.image;
    image.check_empty(inner)?;
    image.relink(inner, None)
}

/// Removes a folder and all that is in it.
pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let Some((disk, inner)) = mounts::find(path.as_ref()) else { return os::remove_dir_all(path) };
    disk.begin_change()?.image.relink(inner, None)
}

/// Gives a file a second name. A simulated disk cannot.
pub fn hard_link(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    match mounts::find(from.as_ref()) {
        Some(_) => Err(ErrorKind::Unsupported.into()),
        None => os::hard_link(from, to),
    }
}
