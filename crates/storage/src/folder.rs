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
use skein_env::fs::{self, File};
use skein_env::sync::Mutex;

use crate::error::{At, Error};
use crate::files;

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
        Ok(Arc::new(Self { path: path.to_owned(), index_path, index: Mutex::new(Index { file, checksum }) }))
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
        *index = Index { file, checksum: files::checksum_of(&sealed) };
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
    pub fn check_not_overwritten(&self) -> Result<(), Error> {
        if self.is_overwritten(&self.index.lock()) { Err(self.replaced()) } else { Ok(()) }
    }

    fn check_against(&self, index: &Index) -> Result<(), Error> {
        let is_same_file =
            || io::Result::Ok(fs::metadata(&self.index_path)?.is_same_file(&index.file.metadata()?));
        match is_same_file() {
            Ok(true) if !self.is_overwritten(index) => Ok(()),
            Err(source) if source.kind() != io::ErrorKind::NotFound => {
                Err(Error::Io { path: self.index_path.clone(), source })
            }
            _ => Err(self.replaced()),
        }
    }

    /// An index that is damaged or cannot be read is nobody's, and the next save mends it.
    fn is_overwritten(&self, index: &Index) -> bool {
        let found = fs::read(&self.index_path).ok().and_then(|sealed| files::checksum_of(&sealed));
        found.is_some() && found != index.checksum
    }

    fn replaced(&self) -> Error {
        let why = "it was moved or replaced while the node ran, so the node leaves that folder alone";
        Error::Io { path: self.index_path.clone(), source: io::Error::other(why) }
    }
}
