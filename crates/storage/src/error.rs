//! What can go wrong with a disk, sorted by what the node should do about it.

use std::io;
use std::path::{Path, PathBuf};

/// A failure of storage.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Something saved earlier is missing or fails its checksum. Quarantine the data and rebuild from peers.
    #[error("{path} is damaged ({what}); this node must quarantine its data and rebuild from its peers")]
    Corrupt {
        /// The file or folder.
        path: PathBuf,
        /// What is wrong with it.
        what: String,
    },
    /// A file is intact, but is not part of this node's data. [Quarantine](crate::DataDir::mark_foreign) the data and
    /// rebuild from peers.
    #[error(
        "{path} does not belong here ({what}); this node must quarantine its data and rebuild from its peers"
    )]
    Foreign {
        /// The file.
        path: PathBuf,
        /// Whose it is.
        what: String,
    },
    /// Part of a table cannot be read. The rest of the store is intact, and the same call works again after a
    /// [repair](crate::Reader::repair).
    #[error("{path} is damaged ({what}); this node must repair that range from a peer")]
    Damaged {
        /// The table.
        path: PathBuf,
        /// What is wrong with it.
        what: String,
    },
    /// A snapshot has taken the place of a store that could not be repaired. Start again, to open it.
    #[error("its damaged store has been replaced by a peer's; this node restarts, and keeps its log")]
    Replaced,
    /// The store and the log's blocks are [to be discarded](crate::DataDir::mark_obsolete). Start again, to do that.
    #[error("its obsolete store leaves it no room to catch up; this node restarts, and discards that")]
    Obsolete,
    /// There is no room. Nothing is lost, and the same call may be made again.
    #[error("the disk that holds {path} is full; free some space and the node will carry on")]
    DiskFull {
        /// The file that could not grow.
        path: PathBuf,
    },
    /// The operating system failed us. After a failed sync nobody knows what the disk holds, so stop.
    #[error("cannot use {path}: {source}; check the disk and its permissions, then restart the node")]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
    /// The folder is not this node's to use. It has not been touched.
    #[error("cannot use the data folder {path}: {why}")]
    Refused {
        /// The folder.
        path: PathBuf,
        /// The reason, and what to do.
        why: String,
    },
    /// A snapshot's stream broke or was garbled. The local disk is fine: start the transfer again.
    #[error("a snapshot's transfer failed: {0}")]
    Transfer(#[source] io::Error),
}

impl Error {
    pub(crate) fn corrupt(path: &Path, what: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), what: what.into() }
    }
}

/// Turns the system's error into ours, naming the file.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        use io::ErrorKind::{NotFound, QuotaExceeded, StorageFull, UnexpectedEof};
        self.map_err(|source| match source.kind() {
            StorageFull | QuotaExceeded => Error::DiskFull { path: path.to_owned() },
            // We open only files that we know we made, and read only what we know we wrote.
            NotFound => Error::corrupt(path, "it is missing"),
            UnexpectedEof => Error::corrupt(path, "it is truncated"),
            _ => Error::Io { path: path.to_owned(), source },
        })
    }
}
