//! The lives of table files.
//!
//! A file dies when the last handle on it goes, unless the saved layout lists it. That one rule cleans
//! up after merges, failed flushes and broken transfers, and lets a snapshot keep reading tables that have
//! been merged away. A dead file is removed, or joins the [`Spares`].

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use skein_env::mpsc;
use skein_env::sync::ProcessCounter;
use skein_env::thread::{self, JoinHandle};

use super::spares::{Dead, Spares};
use crate::error::{At, Error};
use crate::label::OwnLabel;
use crate::store::pace::Pace;

/// Shared by all stores in the process, so that a handle that outlives its store cannot remove a file of
/// the store that is opened after it.
static NEXT_NUMBER: ProcessCounter = ProcessCounter::new(1);

/// A number that no table or run has had since the store was opened.
pub(in crate::store) fn fresh_number() -> u64 {
    NEXT_NUMBER.next()
}

/// The folder of tables, and the memory and the disk time that they share.
pub(in crate::store) struct Shelf {
    folder: PathBuf,
    pub label: OwnLabel,
    pub pace: Pace,
    /// The most that one filter may take.
    pub filter_bytes: u64,
    /// What the locators take, and may take.
    reserved_bytes: AtomicU64,
    memory_bytes: u64,
    spares: Arc<Spares>,
    /// Removing a file can take long, and the last handle may be the event loop's. The queue is bounded by
    /// the number of files.
    doomed: mpsc::Sender<Dead>,
    /// Declared after `doomed`, whose closing ends the thread.
    _reaper: Reaper,
}

/// Waits for the last removals when dropped: whoever opens the folder next must have it alone.
struct Reaper(Option<JoinHandle<()>>);

impl Drop for Reaper {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
}

impl Shelf {
    pub fn new(
        folder: &Path,
        label: OwnLabel,
        memory_bytes: u64,
        filter_bytes: u64,
    ) -> Result<Arc<Self>, Error> {
        let (doomed, arrivals) = mpsc::channel();
        let spares = Arc::new(Spares::new(folder));
        let reap = {
            let spares = spares.clone();
            move || spares.tend(&arrivals)
        };
        let reaper = thread::Builder::new().name("store-reap".into()).spawn(reap).at(folder)?;
        Ok(Arc::new(Self {
            folder: folder.to_owned(),
            label,
            pace: Pace::new(),
            filter_bytes,
            reserved_bytes: 0.into(),
            memory_bytes,
            spares,
            doomed,
            _reaper: Reaper(Some(reaper)),
        }))
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// A name for a file that is about to be written.
    pub fn new_file(self: &Arc<Self>) -> TableFile {
        self.file(fresh_number(), false)
    }

    /// A file for a table of about this size, which may still hold a dead one.
    pub fn file_for(self: &Arc<Self>, bytes: u64) -> TableFile {
        let spare = self.spares.take(bytes).map(|number| self.file(number, false));
        // It may have been linked to since it died.
        let spare = spare.filter(|file| self.spares.bytes_if_unshared(file.number).is_some());
        spare.unwrap_or_else(|| self.new_file())
    }

    /// A file that the saved layout lists.
    pub fn listed_file(self: &Arc<Self>, number: u64) -> TableFile {
        NEXT_NUMBER.skip(number);
        self.file(number, true)
    }

    fn file(self: &Arc<Self>, number: u64, listed: bool) -> TableFile {
        let (shelf, path) = (self.clone(), self.spares.path(number));
        TableFile { shelf, number, path, listed: listed.into(), reusable: false.into(), reserved_bytes: 0 }
    }
}

/// Owns a file, finished or not.
pub(in crate::store) struct TableFile {
    pub(super) shelf: Arc<Shelf>,
    pub number: u64,
    pub path: PathBuf,
    listed: AtomicBool,
    /// Whether this store has saved a layout that lists it. No other file is kept as a spare: a stray may yet be
    /// removed by a handle that has outlived its store, and what a failure left may be what filled the disk.
    reusable: AtomicBool,
    reserved_bytes: u64,
}

impl TableFile {
    pub fn set_listed(&self, listed: bool) {
        self.listed.store(listed, Relaxed);
        self.reusable.fetch_or(listed, Relaxed);
    }

    /// Asks for memory in which to hold the table's locator. Every lookup visits every run, so a byte saves
    /// the most reads in a small run, and a quarter of the budget is kept for those.
    pub(super) fn reserve(&mut self, bytes: u64, in_large_run: bool) -> bool {
        let limit = if in_large_run { self.shelf.memory_bytes / 4 * 3 } else { self.shelf.memory_bytes };
        let within_limit = |reserved: u64| Some(reserved + bytes).filter(|&sum| sum <= limit);
        let granted = self.shelf.reserved_bytes.fetch_update(Relaxed, Relaxed, within_limit).is_ok();
        if granted {
            self.reserved_bytes += bytes;
        }
        granted
    }
}

impl Drop for TableFile {
    fn drop(&mut self) {
        self.shelf.reserved_bytes.fetch_sub(self.reserved_bytes, Relaxed);
        if !self.listed.load(Relaxed) {
            drop(self.shelf.doomed.send(Dead { number: self.number, reusable: self.reusable.load(Relaxed) }));
        }
    }
}
