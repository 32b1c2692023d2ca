//! Who may change the layout, and when.
//!
//! Three locks, taken in this order, so that nobody on a booking's path waits for a disk:
//!
//! - `editing` is held across the saving of a layout, by background threads and by an install;
//! - `work` guards the queue of checkpoints, and is held for moments;
//! - `layout` is held by readers, just long enough to clone a pointer.

use std::collections::VecDeque;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use skein_data::Space;
use skein_env::sync::{Condvar, Mutex, RwLock};
use skein_protocol::Checkpoint;

use super::layout::{Layout, SPACES};
use super::memory::{Frozen, Memory};
use super::policy;
use super::run::Run;
use crate::Error;
use crate::label::OwnLabel;

const MAX_PENDING_CHECKPOINTS: usize = 2;

/// Is told of each durable checkpoint, and of the error that stops the store.
pub(crate) type Listener = Box<dyn Fn(Result<u64, Error>) + Send + Sync>;

/// A checkpoint that is not durable yet.
pub(super) struct Pending {
    pub checkpoint: Checkpoint,
    pub rows: Frozen,
    sequence: u64,
    pub bytes: u64,
}

pub(super) struct Catalog {
    folder: PathBuf,
    label: OwnLabel,
    listener: Listener,
    editing: Mutex<()>,
    work: Mutex<Work>,
    changed: Condvar,
    layout: RwLock<Arc<Layout>>,
}

#[derive(Default)]
struct Work {
    /// Oldest first. Each stays until it is durable.
    pending: VecDeque<Arc<Pending>>,
    /// The ids of merges that have ended, for the flusher to collect.
    ended_merges: Vec<u64>,
    reclaiming: bool,
    stopped: bool,
    /// The disk has another layout than readers see, which must not be saved over.
    replaced: bool,
}

/// What the flusher should do next.
pub(super) enum Task {
    Flush(Arc<Pending>),
    Collect(u64),
    Purge,
    Rest,
    Stop,
}

impl Catalog {
    pub fn new(folder: &Path, label: OwnLabel, layout: Layout, listener: Listener) -> Self {
        Self {
            folder: folder.to_owned(),
            label,
            listener,
            editing: Mutex::default(),
            work: Mutex::default(),
            changed: Condvar::new(),
            layout: RwLock::new(Arc::new(layout)),
        }
    }

    /// The saved layout.
    pub fn layout(&self) -> Arc<Layout> {
        self.layout.read().clone()
    }

    /// Whether the last checkpoint is not durable yet, or runs are piling up.
    pub fn is_behind(&self) -> bool {
        let flushing = !self.work.lock().pending.is_empty();
        flushing || SPACES.iter().any(|&space| policy::crowding(self.layout().groups(space)) > policy::CROWD)
    }

    pub fn wait_for_room(&self) {
        self.changed.wait_while(&mut self.work.lock(), |work| !work.has_room());
    }

    pub fn enqueue(&self, checkpoint: Checkpoint, memory: &Memory, bytes: u64) {
        let pending = Pending { checkpoint, rows: memory.freeze(), sequence: memory.sequence(), bytes };
        self.update(|work| work.pending.push_back(Arc::new(pending)));
    }

    pub fn end_merge(&self, id: u64) {
        self.update(|work| work.ended_merges.push(id));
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

    /// Sleeps until there is something to do, or for about `patience`.
    pub fn next_task(&self, may_flush: bool, may_purge: bool, patience: Duration) -> Task {
        let mut work = self.work.lock();
        loop {
            if work.stopped {
                return Task::Stop;
            } else if let Some(id) = work.ended_merges.pop() {
                return Task::Collect(id);
            } else if let Some(pending) = work.pending.front().filter(|_| may_flush) {
                return Task::Flush(pending.clone());
            } else if work.reclaiming && may_purge {
                return Task::Purge;
            } else if !self.changed.wait_for(&mut work, patience) {
                return Task::Rest;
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
        pending: &Arc<Pending>,
        runs: Vec<(Space, Run)>,
        memory: &Memory,
    ) -> Result<(), Error> {
        let _editing = self.editing.lock();
        if !self.work.lock().pending.front().is_some_and(|front| Arc::ptr_eq(front, pending)) {
            return Ok(());
        }
        let mut layout = Layout::clone(&self.layout());
        layout.checkpoint = pending.checkpoint.clone();
        let (since, until) = (mem::replace(&mut layout.sequence, pending.sequence), pending.sequence);
        if pending.rows.iter().any(|rows| rows.hides_older) {
            for space in SPACES.into_iter().filter(|space| space.is_flushed()) {
                layout.runs_mut(space).clear();
                layout.forget_deletes(space, until);
            }
        }
        for (space, run) in runs {
            layout.runs_mut(space).insert(0, Run { since, until, ..run });
        }
        self.publish(layout)?;
        memory.retire(pending.sequence);
        self.update(|work| drop(work.pending.pop_front()));
        (self.listener)(Ok(pending.checkpoint.position.index));
        Ok(())
    }

    /// Saves the layout as `edit` leaves it, if that returns true. Returns the same.
    pub fn commit_edit(&self, edit: impl FnOnce(&mut Layout) -> bool) -> Result<bool, Error> {
        let _editing = self.editing.lock();
        let mut layout = Layout::clone(&self.layout());
        if !edit(&mut layout) {
            return Ok(false);
        }
        self.publish(layout).map(|()| true)
    }

    /// Runs `read` while no row moves from memory to disk, and no snapshot is installed.
    pub fn hold<T>(&self, read: impl FnOnce(Arc<Layout>) -> T) -> T {
        let _editing = self.editing.lock();
        read(self.layout())
    }

    /// Replaces the whole store.
    pub fn install(&self, layout: Layout, memory: &Memory) -> Result<(), Error> {
        let _editing = self.editing.lock();
        let sequence = layout.sequence;
        self.publish(layout)?;
        memory.clear(sequence);
        self.update(|work| work.pending.clear());
        Ok(())
    }

    /// See [`Reader::replace_at_next_start`](super::Reader::replace_at_next_start).
    pub fn replace_at_next_start(&self, layout: &Layout) -> Result<bool, Error> {
        let _editing = self.editing.lock();
        if layout.checkpoint.position.index < self.layout().checkpoint.position.index {
            return Ok(false);
        }
        let saved = layout.save(&self.folder, self.label.get());
        // After any other failure the disk may hold either layout. The next start removes the tables of the other.
        if !matches!(saved, Err(Error::DiskFull { .. })) {
            layout.tables().for_each(|table| table.file.set_listed(true));
            self.update(|work| work.replaced = true);
        }
        saved.map(|()| true)
    }

    /// Saves `layout`, and then shows it to readers.
    fn publish(&self, layout: Layout) -> Result<(), Error> {
        if self.work.lock().replaced {
            return Err(Error::Replaced);
        }
        let saved = layout.save(&self.folder, self.label.get());
        match saved {
            Ok(()) => self.layout().tables().for_each(|table| table.file.set_listed(false)),
            Err(Error::DiskFull { .. }) => return saved,
            // The disk may hold either layout, so the tables of both must stay.
            Err(_) => self.stop(),
        }
        layout.tables().for_each(|table| table.file.set_listed(true));
        saved?;
        let old = mem::replace(&mut *self.layout.write(), Arc::new(layout));
        // Frees locators, which readers should not wait for.
        drop(old);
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
