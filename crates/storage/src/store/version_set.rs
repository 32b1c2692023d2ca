//! The current manifest, the queue of memtables to flush, and the atomic edits that connect them.
//!
//! Two locks, taken in this order, so that nobody on a booking's path waits for a disk:
//!
//! - `editing` is held across the saving of a manifest, by background threads and by an install;
//! - `work` guards the queue of checkpoints, and is held for moments.
//!
//! Readers of the manifest take neither.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use skein_data::{Databases, Section};
use skein_env::sync::{Condvar, Mutex};
use skein_format::Checkpoint;

use super::encoding::SECTIONS;
use super::manifest::Manifest;
use super::memtable::{ImmutableMemtable, Memtable};
use super::policy;
use super::run::Run;
use crate::Error;
use crate::folder::OwnFolder;
use crate::label::OwnLabel;

const MAX_PENDING_CHECKPOINTS: usize = 2;

/// A callback for each durable checkpoint, and for the error that stops the store.
pub(crate) type Listener = Box<dyn Fn(Result<u64, Error>) + Send + Sync>;

/// A checkpoint that is not durable yet.
pub(super) struct PendingFlush {
    pub checkpoint: Checkpoint,
    pub rows: ImmutableMemtable,
    sequence: u64,
    pub bytes: u64,
}

pub(super) struct VersionSet {
    folder: Arc<OwnFolder>,
    label: OwnLabel,
    listener: Listener,
    editing: Mutex<()>,
    work: Mutex<Work>,
    changed: Condvar,
    manifest: ArcSwap<Manifest>,
}

#[derive(Default)]
struct Work {
    /// Oldest first. Each stays until it is durable.
    pending: VecDeque<Arc<PendingFlush>>,
    /// The ids of compactions that have ended, for the flusher to collect.
    ended_compactions: Vec<u64>,
    reclaiming: bool,
    stopped: bool,
    /// A snapshot's manifest has been saved for the next start, and must not be overwritten.
    replaced: bool,
}

/// What the flusher should do next.
pub(super) enum Task {
    Flush(Arc<PendingFlush>),
    Join(u64),
    Purge,
    Idle,
    Stop,
}

impl VersionSet {
    pub fn new(folder: Arc<OwnFolder>, label: OwnLabel, manifest: Manifest, listener: Listener) -> Self {
        Self {
            folder,
            label,
            listener,
            editing: Mutex::default(),
            work: Mutex::default(),
            changed: Condvar::new(),
            manifest: ArcSwap::from_pointee(manifest),
        }
    }

    /// The saved manifest.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.load_full()
    }

    /// The same for the time of a lookup. It writes no memory that other readers use.
    #[inline]
    pub fn peek(&self) -> Guard<Arc<Manifest>> {
        self.manifest.load()
    }

    /// How many times faster than usual the store should write. There is no limit if the last checkpoint is not durable yet.
    pub fn haste(&self) -> f64 {
        let (is_flushing, manifest) = (!self.work.lock().pending.is_empty(), self.manifest());
        let backlog = manifest.used_sections().map(|section| policy::backlog(manifest.groups(section))).max();
        if is_flushing { f64::INFINITY } else { policy::haste(backlog.unwrap_or(0)) }
    }

    pub fn wait_for_room(&self) {
        self.changed.wait_while(&mut self.work.lock(), |work| !work.has_room());
    }

    pub fn enqueue(&self, checkpoint: Checkpoint, memtable: &Memtable, bytes: u64) {
        let pending =
            PendingFlush { checkpoint, rows: memtable.freeze(), sequence: memtable.sequence(), bytes };
        self.update(|work| work.pending.push_back(Arc::new(pending)));
    }

    pub fn end_compaction(&self, id: u64) {
        self.update(|work| work.ended_compactions.push(id));
    }

    pub fn pending_bytes(&self) -> u64 {
        self.work.lock().pending.iter().map(|pending| pending.bytes).sum()
    }

    pub fn set_reclaiming(&self, reclaiming: bool) {
        if self.is_reclaiming() != reclaiming {
            self.update(|work| work.reclaiming = reclaiming);
        }
    }

    pub fn is_reclaiming(&self) -> bool {
        self.work.lock().reclaiming
    }

    /// Sleeps until there is something to do, or for about `timeout`.
    pub fn next_task(&self, may_flush: bool, may_purge: bool, timeout: Duration) -> Task {
        let mut work = self.work.lock();
        loop {
            if work.stopped {
                return Task::Stop;
            } else if let Some(id) = work.ended_compactions.pop() {
                return Task::Join(id);
            } else if let Some(pending) = work.pending.front().filter(|_| may_flush) {
                return Task::Flush(pending.clone());
            } else if work.reclaiming && may_purge {
                return Task::Purge;
            } else if !self.changed.wait_for(&mut work, timeout) {
                return Task::Idle;
            }
        }
    }

    /// Sleeps for `pause`, or until the store stops.
    pub fn pause(&self, pause: Duration) {
        self.changed.wait_while_for(&mut self.work.lock(), |work| !work.stopped, pause);
    }

    pub fn stopped(&self) -> bool {
        self.work.lock().stopped
    }

    pub fn stop(&self) {
        self.update(|work| work.stopped = true);
    }

    /// Stops the store, and says why.
    pub fn fail(&self, error: Error) {
        tracing::error!(%error, "the store has stopped saving");
        self.stop();
        (self.listener)(Err(error));
    }

    /// Makes a checkpoint durable, given the runs that hold its rows, unless an install has dropped it.
    pub fn commit_flush(
        &self,
        pending: &Arc<PendingFlush>,
        runs: Vec<(Section, Run)>,
        memtable: &Memtable,
    ) -> Result<(), Error> {
        let _editing = self.editing.lock();
        if !self.work.lock().pending.front().is_some_and(|front| Arc::ptr_eq(front, pending)) {
            return Ok(());
        }
        let mut manifest = Manifest::clone(&self.manifest());
        manifest.checkpoint = pending.checkpoint.clone();
        let (since, until) = (mem::replace(&mut manifest.sequence, pending.sequence), pending.sequence);
        let flushed = Databases::from_iter(pending.rows.iter().flat_map(|rows| rows.flushed.iter()));
        for section in SECTIONS.into_iter().filter(|&section| flushed.empties(section)) {
            manifest.runs_mut(section).clear();
            manifest.forget_deletes(section, until);
        }
        for (section, run) in runs {
            manifest.runs_mut(section).insert(0, Run { since, until, ..run });
        }
        self.publish(manifest)?;
        memtable.retire(pending.sequence);
        self.update(|work| drop(work.pending.pop_front()));
        (self.listener)(Ok(pending.checkpoint.position.index));
        Ok(())
    }

    /// Applies `edit` to a copy of the manifest, and saves that if `edit` returns true. Returns what `edit` did.
    pub fn commit_edit(&self, edit: impl FnOnce(&mut Manifest) -> bool) -> Result<bool, Error> {
        let _editing = self.editing.lock();
        let mut manifest = Manifest::clone(&self.manifest());
        if !edit(&mut manifest) {
            return Ok(false);
        }
        self.publish(manifest).map(|()| true)
    }

    /// Shows readers the filters that are in memory now, and lets go of the others. It saves nothing.
    pub fn map_runs(&self) {
        let _editing = self.editing.lock();
        let mut manifest = Manifest::clone(&self.manifest());
        manifest.map_runs();
        self.manifest.store(Arc::new(manifest));
    }

    /// Runs `read` while no row moves from memory to disk, and no snapshot is installed.
    pub fn hold<T>(&self, read: impl FnOnce(Arc<Manifest>) -> T) -> T {
        let _editing = self.editing.lock();
        read(self.manifest())
    }

    /// Replaces the whole store.
    pub fn install(&self, manifest: Manifest, memtable: &Memtable) -> Result<(), Error> {
        let _editing = self.editing.lock();
        let sequence = manifest.sequence;
        self.publish(manifest)?;
        memtable.clear(sequence);
        self.update(|work| work.pending.clear());
        Ok(())
    }

    /// See [`Reader::replace_at_next_start`](super::Reader::replace_at_next_start).
    pub fn replace_at_next_start(&self, manifest: &Manifest) -> Result<bool, Error> {
        let _editing = self.editing.lock();
        if manifest.checkpoint.position.index < self.manifest().checkpoint.position.index {
            return Ok(false);
        }
        let saved = manifest.save(&self.folder, self.label.get());
        // After any other failure the disk may hold either manifest. The next start removes the tables of the other.
        if !matches!(saved, Err(Error::DiskFull { .. })) {
            manifest.tables().for_each(|table| table.file.set_listed(true));
            self.update(|work| work.replaced = true);
        }
        saved.map(|()| true)
    }

    /// Saves `manifest`, and then shows it to readers.
    fn publish(&self, mut manifest: Manifest) -> Result<(), Error> {
        if self.work.lock().replaced {
            return Err(Error::Replaced);
        }
        let saved = manifest.save(&self.folder, self.label.get());
        match saved {
            Ok(()) => self.manifest().tables().for_each(|table| table.file.set_listed(false)),
            Err(Error::DiskFull { .. }) => return saved,
            // The disk may hold either manifest, so the tables of both must stay.
            Err(_) => self.stop(),
        }
        manifest.tables().for_each(|table| table.file.set_listed(true));
        saved?;
        manifest.map_runs();
        self.manifest.store(Arc::new(manifest));
        Ok(())
    }

    fn update(&self, change: impl FnOnce(&mut Work)) {
        change(&mut self.work.lock());
        self.changed.notify_all();
    }
}

impl Work {
    fn has_room(&self) -> bool {
        self.stopped || self.pending.len() < MAX_PENDING_CHECKPOINTS
    }
}
