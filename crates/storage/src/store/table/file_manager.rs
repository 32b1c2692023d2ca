//! Naming, reference counting and deletion of table files.
//!
//! A file becomes obsolete when its last handle is dropped, unless the saved manifest lists it. That one rule cleans up
//! after compactions, failed flushes and broken transfers, and lets a snapshot keep reading tables that have been
//! compacted away. An obsolete file is deleted, or recycled through [`Spares`].

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use skein_env::sync::ProcessCounter;
use skein_env::thread::{self, JoinHandle};
use skein_env::{fs, mpsc};

use super::budget::Budget;
use super::spares::{ObsoleteFile, Spares};
use crate::error::{At, Error};
use crate::folder::OwnFolder;
use crate::label::{Label, OwnLabel};
use crate::store::rate_limiter::RateLimiter;

/// Shared by all stores in the process, so that a handle that outlives its store cannot remove a file of
/// the store that is opened after it.
static NEXT_NUMBER: ProcessCounter = ProcessCounter::new(1);

/// A number that no table or run has had since the store was opened.
pub(in crate::store) fn fresh_number() -> u64 {
    NEXT_NUMBER.next()
}

/// The folder of tables, and the memory and the disk time that they share.
pub(in crate::store) struct FileManager {
    pub own_folder: Arc<OwnFolder>,
    pub label: OwnLabel,
    pub rate_limiter: RateLimiter,
    /// The most that one filter may take.
    pub filter_bytes: u64,
    /// How often any table has been read.
    pub read_calls: AtomicU64,
    pub budget: Budget,
    spares: Arc<Spares>,
    /// Removing a file can take long, and the last handle may be the event loop's. The queue is bounded by
    /// the number of files.
    obsolete_files: mpsc::Sender<ObsoleteFile>,
    /// Declared after `obsolete_files`, whose closing ends the thread.
    _cleaner: Cleaner,
}

/// Waits for the last removals when dropped: whoever opens the folder next must have it alone.
struct Cleaner(Option<JoinHandle<()>>);

impl Drop for Cleaner {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
}

impl FileManager {
    pub fn new(
        own_folder: Arc<OwnFolder>,
        label: OwnLabel,
        memory_bytes: u64,
        filter_bytes: u64,
    ) -> Result<Arc<Self>, Error> {
        let (obsolete_files, arrivals) = mpsc::channel();
        let spares = Arc::new(Spares::new(own_folder.clone()));
        let cleanup = {
            let spares = spares.clone();
            move || spares.run(&arrivals)
        };
        let cleaner =
            thread::Builder::new().name("store-cleanup".into()).spawn(cleanup).at(own_folder.path())?;
        Ok(Arc::new(Self {
            own_folder,
            label,
            rate_limiter: RateLimiter::new(),
            filter_bytes,
            read_calls: 0.into(),
            budget: Budget::new(memory_bytes),
            spares,
            obsolete_files,
            _cleaner: Cleaner(Some(cleaner)),
        }))
    }

    pub fn folder(&self) -> &Path {
        self.own_folder.path()
    }

    /// A name for a file that is about to be written. It passes over those of files that have been moved in.
    pub fn new_file(self: &Arc<Self>) -> TableFile {
        let label = self.label.get();
        let mut number = label.table_number(fresh_number());
        while fs::symlink_metadata(self.spares.path(number)).is_ok() {
            number = label.table_number(fresh_number());
        }
        self.file(number, false)
    }

    /// A file for a table of about this size: a recycled one if possible, which still has its old contents.
    pub fn file_for(self: &Arc<Self>, bytes: u64) -> TableFile {
        let spare = self.spares.take(bytes).map(|number| self.file(number, false));
        // A backup may have hard-linked it since it became obsolete.
        let spare = spare.filter(|file| self.spares.bytes_if_unshared(file.number).is_some());
        spare.unwrap_or_else(|| self.new_file())
    }

    /// A file that the saved manifest lists.
    pub fn listed_file(self: &Arc<Self>, number: u64) -> TableFile {
        NEXT_NUMBER.skip(Label::serial_of(number));
        self.file(number, true)
    }

    fn file(self: &Arc<Self>, number: u64, listed: bool) -> TableFile {
        let (file_manager, path) = (self.clone(), self.spares.path(number));
        TableFile { file_manager, number, path, listed: listed.into(), reusable: false.into() }
    }
}

/// Owns a file, finished or not.
pub(in crate::store) struct TableFile {
    pub(super) file_manager: Arc<FileManager>,
    pub number: u64,
    pub path: PathBuf,
    listed: AtomicBool,
    /// Whether this store has saved a manifest that lists it. No other file is kept as a spare: an orphan may yet be
    /// removed by a handle that has outlived its store, and what a failure left may be what filled the disk.
    reusable: AtomicBool,
}

impl TableFile {
    pub fn set_listed(&self, listed: bool) {
        self.listed.store(listed, Relaxed);
        self.reusable.fetch_or(listed, Relaxed);
    }
}

impl Drop for TableFile {
    fn drop(&mut self) {
        if !self.listed.load(Relaxed) {
            drop(
                self.file_manager
                    .obsolete_files
                    .send(ObsoleteFile { number: self.number, reusable: self.reusable.load(Relaxed) }),
            );
        }
    }
}
