//! The threads that do the replica's disk work, so that the event loop need not wait for it.
//!
//! Their queues are bounded by the replica, which has one save under way at a time and gives the store only so much
//! more than it has reported applied.

mod applier;
mod mismatch;
pub(crate) mod quarantine;
pub(crate) mod repair;
mod saver;
pub(crate) mod snapshot;
mod space;
mod walker;
mod warmer;

use std::sync::atomic::{AtomicU64, Ordering::Acquire};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use skein_data::{Key, Record, View};
use skein_protocol::{Checkpoint, Delivery, Index, Leg, NodeId, Origin, Save};
use skein_storage::{Log, Reader, Reserve, Skipped, Writer};

use self::applier::Job;
pub(crate) use self::mismatch::ForceApply;
pub(crate) use self::repair::Repairing;
use self::repair::{patiently, patiently_until};
pub(crate) use self::space::DiskSpace;
use self::walker::Scan;
pub(crate) use self::warmer::Warmer;
use crate::mail::Mail;
use crate::node::Node;

/// How many parts' keys are brought into the processor's cache together: enough to overlap the misses, and few enough
/// to stay there until they are used.
const PREFETCHED_PARTS: usize = 12;

pub(crate) struct Disk {
    store: Store,
    saves: mpsc::Sender<Save>,
    applier: thread::Thread,
    /// The deliveries that the applier has been given since it was last hurried.
    gathered: usize,
    jobs: mpsc::Sender<Job>,
    scans: mpsc::SyncSender<Scan>,
    snapshot_failures: Arc<snapshot::Failures>,
}

/// The store as certifying sees it. A read that fails waits for a repair or stops the node, for it has no right answer.
#[derive(Clone)]
struct Store {
    node: Arc<Node>,
    reader: Reader,
    applied: Arc<AtomicU64>,
}

impl Store {
    /// How much of the log it shows.
    fn applied(&self) -> Index {
        self.applied.load(Acquire)
    }

    /// Returns the record's size, unless it is still damaged at `until_us`.
    fn warm(&self, key: &Key, until_us: u64) -> Option<usize> {
        patiently_until(&self.node, until_us, || self.reader.warm(key))
    }

    fn get_if_cached(&self, key: &Key) -> Result<Option<Record>, Skipped> {
        self.reader.get_if_cached(key).unwrap_or_else(|error| self.node.halt(error))
    }

    /// Waits for the disk, but not for a repair.
    fn get_if_sound(&self, key: &Key) -> Result<Option<Record>, Skipped> {
        self.reader.get_if_small(key).unwrap_or_else(|error| self.node.halt(error))
    }
}

impl View for Store {
    fn get(&self, key: &Key) -> Option<Record> {
        patiently(&self.node, || self.reader.get(key))
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        loop {
            match self.get_if_sound(key) {
                Err(Skipped::Damaged) => drop(self.get(key)),
                found => return found.ok(),
            }
        }
    }
}

impl View for Disk {
    fn get(&self, key: &Key) -> Option<Record> {
        self.store.get(key)
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        self.store.get_if_small(key)
    }
}

impl Disk {
    pub fn start(
        node: &Arc<Node>,
        log: Log,
        reader: Reader,
        writer: Writer,
        reserve: Reserve,
        force_apply: ForceApply,
    ) -> io::Result<Self> {
        let store = Store { node: node.clone(), reader, applied: Arc::default() };
        repair::start(node, &store.reader)?;
        let view = store.clone();
        let watcher = thread::Builder::new()
            .name("disk-space".into())
            .spawn(move || space::run(&view.node, reserve, &view.reader))?;
        let (node, (saves, save_queue)) = (node.clone(), mpsc::channel());
        thread::Builder::new()
            .name("saver".into())
            .spawn(move || saver::run(&node, log, &save_queue, watcher.thread()))?;
        let (jobs, job_queue) = mpsc::channel();
        let view = store.clone();
        let applier = thread::Builder::new()
            .name("applier".into())
            .spawn(move || applier::run(&view, writer, &force_apply, &job_queue))?;
        let (view, (scans, scan_queue)) = (store.clone(), mpsc::sync_channel(walker::MAX_SCANS));
        thread::Builder::new().name("walker".into()).spawn(move || walker::run(&view, &scan_queue))?;
        Ok(Self {
            store,
            saves,
            applier: applier.thread().clone(),
            gathered: 0,
            jobs,
            scans,
            snapshot_failures: Arc::default(),
        })
    }

    pub fn start_warmer(&self) -> io::Result<Warmer> {
        Warmer::start(self.store.clone())
    }

    /// How much of the log the store shows.
    pub fn applied(&self) -> Index {
        self.store.applied()
    }

    pub fn save(&self, save: Save) {
        self.saves.send(save).expect("the saver outlives the event loop");
    }

    /// Has what was given to the store applied without delay.
    pub fn hurry(&mut self) {
        self.gathered = 0;
        self.applier.unpark();
    }

    pub fn apply(&mut self, index: Index, deliveries: Vec<Delivery>) {
        self.gathered += deliveries.len();
        self.give(Job::Apply(index, deliveries));
        if self.gathered >= applier::FULL_BATCH {
            self.hurry();
        }
    }

    pub fn checkpoint(&self, checkpoint: Checkpoint) {
        self.give(Job::Checkpoint(checkpoint));
    }

    pub fn fetch_snapshot(&self, from: NodeId, origin: Option<Origin>, beyond: Index) {
        let (store, jobs) = (self.store.clone(), self.jobs.clone());
        let failures = self.snapshot_failures.clone();
        self.store.node.runtime.spawn(snapshot::fetch(store, from, origin, beyond, jobs, failures));
    }

    pub fn find_due(&self, now_ms: u64, most: usize) {
        if self.scans.try_send(Scan::FindDue { now_ms, most }).is_err() {
            self.store.node.mailbox.post(Mail::Due { due: Vec::new(), has_deadlines: true });
        }
    }

    pub fn walk(&self, leg: Leg) {
        drop(self.scans.try_send(Scan::Walk(leg)));
    }

    fn give(&self, job: Job) {
        self.jobs.send(job).expect("the applier outlives the event loop");
    }
}
