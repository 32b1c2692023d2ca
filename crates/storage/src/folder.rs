//! The folder of an open log or store.
//!
//! Files are made and removed by their paths, and an operator may move another log or store to those paths while the node
//! runs. So each folder has an *index*, the sealed file that lists the others, and nothing in the folder is made, renamed or
//! removed unless the index is still the one that this process last read or wrote.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skein_env::fs::{self, File, Metadata};
use skein_env::sync::Mutex;
use skein_env::time::{Duration, Instant};

use crate::error::{At, Error};
use crate::files;

/// Longer than the tick of any file system's clock.
const FILE_TIME_TICK: Duration = Duration::from_millis(if cfg!(test) { 50 } else { 3_000 });

#[derive(Debug)]
pub(crate) struct OwnFolder {
    path: PathBuf,
    index_path: PathBuf,
    /// Locked while it is being replaced.
    index: Mutex<Index>,
}

#[derive(Debug)]
struct Index {
    /// Kept open, so that no other file gets its inode.
    file: File,
    /// Tells it from another index that has been copied over it in place.
    checksum: Option<u64>,
    verified: Option<Verified>,
}

/// How the index looked when it was last read and found to be ours.
#[derive(Debug)]
struct Verified {
    metadata: Metadata,
    first_seen_at: Instant,
    /// It was read a whole tick after it first looked like this, so any later change shows in its metadata.
    is_settled: bool,
}

impl OwnFolder {
    /// Opens the folder whose index has this name.
    pub fn open(path: &Path, index_name: &str) -> Result<Arc<Self>, Error> {
        let index_path = path.join(index_name);
        let file = File::open(&index_path).at(&index_path)?;
        files::sync_found(&index_path)?;
        // A sync may have failed in a process that did not evict it.
        file.evict();
        let checksum = files::checksum_of(&fs::read(&index_path).at(&index_path)?);
        Ok(Arc::new(Self {
            path: path.to_owned(),
            index_path,
            index: Mutex::new(Index { file, checksum, verified: None }),
        }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn index_path(&self) -> &Path {
        &self.index_path
    }

    pub fn read_index<T: DeserializeOwned>(&self) -> Result<T, Error> {
        files::read_sealed(&self.index_path)
    }

    /// Replaces the index, durably. A crash leaves the old one or the new.
    pub fn save_index(&self, value: &impl Serialize) -> Result<(), Error> {
        let (sealed, mut index) = (files::seal(value), self.index.lock());
        self.check_against(&index)?;
        let (draft, file) = files::write_draft(&self.index_path, &sealed)?;
        // Again, because that may have taken long.
        self.check_against(&index)?;
        fs::rename(&draft, &self.index_path).at(&draft)?;
        *index = Index { file, checksum: files::checksum_of(&sealed), verified: None };
        drop(index);
        files::sync_folder(&self.path)
    }

    /// Removes a file that nothing refers to, unless other files have been moved in.
    pub fn remove(&self, path: &Path) {
        if self.check().is_ok() {
            files::remove(path);
        }
    }

    /// Fails if other files have been moved in. That is never [`Error::Corrupt`], after which those would be quarantined.
    pub fn check(&self) -> Result<(), Error> {
        self.check_against(&self.index.lock())
    }

    /// Fails if another index has been put in place. A copy in place also reaches the files that this process has open.
    ///
    /// Every save of the log asks this, so the index is read only if its metadata cannot tell.
    pub fn check_not_overwritten(&self) -> Result<(), Error> {
        let (mut index, asked_at) = (self.index.lock(), Instant::now());
        let metadata = fs::metadata(&self.index_path).ok();
        let same = index
            .verified
            .take()
            .filter(|old| metadata.is_some_and(|now| now.looks_unchanged(&old.metadata)));
        if same.as_ref().is_some_and(|same| same.is_settled) {
            index.verified = same;
            return Ok(());
        }
        match self.is_overwritten(&index) {
            Some(true) => return Err(self.replaced()),
            Some(false) => {
                let first_seen_at = same.map_or_else(Instant::now, |same| same.first_seen_at);
                let is_settled = asked_at >= first_seen_at + FILE_TIME_TICK;
                index.verified = metadata.map(|metadata| Verified { metadata, first_seen_at, is_settled });
            }
            None => {}
        }
        Ok(())
    }

    fn check_against(&self, index: &Index) -> Result<(), Error> {
        let is_same_file =
            || io::Result::Ok(fs::metadata(&self.index_path)?.is_same_file(&index.file.metadata()?));
        match is_same_file() {
            Ok(true) if self.is_overwritten(index) != Some(true) => Ok(()),
            Err(source) if source.kind() != io::ErrorKind::NotFound => {
                Err(Error::Io { path: self.index_path.clone(), source })
            }
            _ => Err(self.replaced()),
        }
    }

    /// `None` if the index is damaged or cannot be read. It is then nobody's, and the next save mends it.
    fn is_overwritten(&self, index: &Index) -> Option<bool> {
        let found = files::checksum_of(&fs::read(&self.index_path).ok()?)?;
        Some(Some(found) != index.checksum)
    }

    fn replaced(&self) -> Error {
        let why = "it was moved or replaced while the node ran, so the node leaves that folder alone";
        Error::Io { path: self.index_path.clone(), source: io::Error::other(why) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies another index of the same length in place, and gives it the old one's time, as `cp -p` might.
    fn copy_over(path: &Path) {
        let modified = std::fs::metadata(path).unwrap().modified().unwrap();
        std::fs::write(path, files::seal(&2_u8)).unwrap();
        std::fs::File::open(path).unwrap().set_modified(modified).unwrap();
    }

    fn move_over(path: &Path) {
        files::replace(path.parent().unwrap(), "index", &files::seal(&2_u8)).unwrap();
    }

    #[test]
    fn another_index_is_noticed_at_the_next_check_however_long_ours_has_stood() {
        for (put, settles) in [copy_over, move_over].into_iter().flat_map(|put| [(put, false), (put, true)]) {
            let dir = tempfile::tempdir().unwrap();
            files::replace(dir.path(), "index", &files::seal(&1_u8)).unwrap();
            let folder = OwnFolder::open(dir.path(), "index").unwrap();
            folder.check_not_overwritten().unwrap();
            if settles {
                std::thread::sleep(FILE_TIME_TICK);
                (0..2).for_each(|_| folder.check_not_overwritten().unwrap());
            }
            assert_eq!(folder.index.lock().verified.as_ref().unwrap().is_settled, settles);
            put(folder.index_path());
            (0..2).for_each(|_| assert!(folder.check_not_overwritten().is_err()));
        }
    }
}
