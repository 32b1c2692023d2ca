//! File helpers: atomic replacement of small files, and rate-limited removal of large ones.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use skein_env::fs::{self, File};
use skein_env::thread;
use skein_env::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{At, Error};

/// The most that background work writes before it waits for the disk. The log's next save may queue
/// behind that much, and no more.
pub(crate) const BURST_BYTES: usize = 1 << 20;
/// Freeing this much takes the disk about as long as a burst.
const SHRINK_STEP_BYTES: u64 = 4 << 20;

/// The largest physical sector in common use, and so the least that can be written without touching more.
pub(crate) const PAGE_BYTES: usize = 4096;

/// The flag for direct I/O, where there is one.
#[cfg(target_os = "linux")]
pub(crate) const DIRECT: i32 = rustix::fs::OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
pub(crate) const DIRECT: i32 = 0;

/// A buffer that has grown past this for one large save is not kept.
const MAX_KEPT_BUFFER_BYTES: usize = 4 << 20;

/// Memory that is aligned as direct I/O demands.
#[derive(Default)]
pub(crate) struct Pages(Vec<u8>);

impl Pages {
    /// Whole pages, at least `bytes` long. They hold zeros, or what was last put there.
    pub fn get(&mut self, bytes: usize) -> &mut [u8] {
        let bytes = bytes.next_multiple_of(PAGE_BYTES);
        let needed = bytes + PAGE_BYTES;
        if !(needed..=MAX_KEPT_BUFFER_BYTES.max(2 * needed)).contains(&self.0.len()) {
            self.0 = vec![0; needed.next_power_of_two()];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        &mut self.0[start..start + bytes]
    }
}

/// Makes the creation, renaming and removal of the files in `folder` durable.
pub(crate) fn sync_folder(folder: &Path) -> Result<(), Error> {
    // Never `DiskFull`, which promises that nothing has changed: a rename may or may not have lasted.
    File::open(folder)
        .and_then(|file| file.sync_all())
        .map_err(|source| Error::Io { path: folder.to_owned(), source })
}

/// Makes the contents of a file durable that a start has found. An operator may just have copied it there.
pub(crate) fn sync_found(path: &Path) -> Result<(), Error> {
    // After a failure the page cache still shows the data, and a second sync succeeds without writing it. So the next start
    // must read the disk, and this is never `DiskFull` either.
    File::open(path)
        .and_then(|file| file.sync_all().inspect_err(|_| file.evict()))
        .map_err(|source| Error::Io { path: path.to_owned(), source })
}

/// Gives `folder/name` these contents, durably. A crash leaves the old contents or the new.
pub(crate) fn replace(folder: &Path, name: &str, contents: &[u8]) -> Result<(), Error> {
    let path = folder.join(name);
    let (draft, _) = write_draft(&path, contents)?;
    fs::rename(&draft, path).at(&draft)?;
    sync_folder(folder)
}

/// Where the next contents of `path` are written, before they take its place.
pub(crate) fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

/// Writes and syncs the [draft](draft_of) of `path`.
pub(crate) fn write_draft(path: &Path, contents: &[u8]) -> Result<(PathBuf, File), Error> {
    let draft = draft_of(path);
    // One that a crash has left may have got into a backup, and be a file that counts there by now.
    if fs::metadata(&draft).is_ok_and(|left| left.nlink() > 1) {
        fs::remove_file(&draft).at(&draft)?;
    }
    let mut file = File::create(&draft).at(&draft)?;
    let written = file.write_all(contents).and_then(|()| file.sync_all()).at(&draft);
    if let Err(Error::DiskFull { .. }) = written {
        // What it has taken may be what the log needs, so that a smaller manifest can follow.
        drop(file.set_len(0));
    }
    written.map(|()| (draft, file))
}

/// Moves a file or a folder, durably. The system refuses to put a folder in the place of one that is not empty.
pub(crate) fn rename(from: &Path, to: &Path) -> Result<(), Error> {
    fs::rename(from, to).at(from)?;
    [to, from].into_iter().filter_map(Path::parent).try_for_each(sync_folder)
}

/// Whether the name is taken, if only by a link that leads nowhere.
pub(crate) fn exists(path: &Path) -> Result<bool, Error> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true).at(path),
    }
}

/// Encodes `value`, followed by a checksum.
pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("plain data can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// The checksum that [`seal`] gave these bytes, unless they have changed.
pub(crate) fn checksum_of(bytes: &[u8]) -> Option<u64> {
    let (body, checksum) = bytes.split_last_chunk()?;
    Some(xxh3_64(body)).filter(|&found| found == u64::from_le_bytes(*checksum))
}

/// Undoes [`seal`], unless the bytes have changed.
pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    checksum_of(bytes)
        .and_then(|checksum| postcard::from_bytes(bytes.strip_suffix(&checksum.to_le_bytes())?).ok())
}

/// As [`seal`], followed by its length, so that it can be found at the end of other bytes.
pub(crate) fn seal_with_length(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = seal(value);
    bytes.extend((bytes.len() as u32).to_le_bytes());
    bytes
}

/// Undoes a [`seal_with_length`] that `bytes` end with.
pub(crate) fn unseal_end<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    unseal(split_end(bytes)?.1)
}

/// What comes before a [`seal_with_length`] that `bytes` end with, and what was sealed.
pub(crate) fn split_end(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, length) = bytes.split_last_chunk()?;
    rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
}

/// Reads a file that holds one sealed value.
pub(crate) fn read_sealed<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    unseal(&fs::read(path).at(path)?).ok_or_else(|| Error::corrupt(path, "its checksum is wrong"))
}

/// Opens a file of which no more should be read than is asked for.
pub(crate) fn open_for_random_reads(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    file.expect_random_reads();
    Ok(file)
}

/// Opens a file to be read from the disk itself. That finds damage which the cache hides, and evicts nothing from it.
pub(crate) fn open_for_direct_reads(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(DIRECT).open(path)
}

/// Reads `bytes` at the beginning of a page, as direct I/O demands it.
pub(crate) fn read_pages<'a>(
    file: &File,
    pages: &'a mut Pages,
    bytes: usize,
    offset: u64,
) -> io::Result<&'a [u8]> {
    let (pages, mut done) = (pages.get(bytes), 0);
    while done < bytes {
        match file.read_at(&mut pages[done..], offset + done as u64) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(read) => done += read,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(&pages[..bytes])
}

/// The path of a numbered file.
pub(crate) fn numbered(folder: &Path, number: u64, extension: &str) -> PathBuf {
    folder.join(format!("{number:08}.{extension}"))
}

/// The numbers of the numbered files in `folder`.
pub(crate) fn numbers(folder: &Path) -> Result<Vec<u64>, Error> {
    let number = |entry: fs::DirEntry| entry.path().file_stem()?.to_str()?.parse().ok();
    let entries: Vec<_> = fs::read_dir(folder).and_then(Iterator::collect).at(folder)?;
    Ok(entries.into_iter().filter_map(number).collect())
}

/// The room that is left on the disk that holds `folder`.
pub(crate) fn free_bytes(folder: &Path) -> io::Result<u64> {
    Ok(fs::space(folder)?.free_bytes)
}

/// Removes a file that nothing refers to. A failure only wastes space until the next start.
pub(crate) fn remove(path: &Path) {
    match unlink_and_shrink(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(path = %path.display(), %error, "cannot remove a file that is no longer needed");
        }
        _ => {}
    }
}

/// Removes a folder and all that is in it, as gently as [`remove`] does. Links are not followed.
pub(crate) fn remove_tree(folder: &Path) -> Result<(), Error> {
    if fs::symlink_metadata(folder).at(folder)?.is_dir() {
        for entry in fs::read_dir(folder).at(folder)? {
            let entry = entry.at(folder)?;
            match entry.metadata().at(folder)? {
                kind if kind.is_dir() => remove_tree(&entry.path())?,
                kind if kind.is_file() => remove(&entry.path()),
                _ => {}
            }
        }
    }
    fs::remove_dir_all(folder).at(folder)
}

fn unlink_and_shrink(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let metadata = file.metadata()?;
    // First, for by the end the path may be another file's.
    fs::remove_file(path)?;
    // A second link is somebody's backup.
    shrink(&file, if metadata.nlink() == 1 { metadata.len() } else { 0 })
}

/// Frees most of the blocks of a file of this size, a few at a time. A file system that tells the disk of freed blocks holds up every
/// other request meanwhile.
pub(crate) fn shrink(file: &File, mut bytes: u64) -> io::Result<()> {
    while bytes > SHRINK_STEP_BYTES {
        bytes -= SHRINK_STEP_BYTES;
        let start = Instant::now();
        file.set_len(bytes)?;
        thread::sleep(start.elapsed());
    }
    Ok(())
}
