//! The applier: the only thread that writes to the store, in the order in which the replica asked.
//!
//! There is one exception to that order. While a delivery waits for a damaged record to be repaired, a snapshot is installed at
//! once, and the jobs before it are dropped. The snapshot has all their effects, and the repair may never come.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use skein_data::{Key, Op, Part, PlainRun, Record, Space, View, Warm, Write};
use skein_env::mpsc;
use skein_env::thread;
use skein_protocol::{Checkpoint, Delivery, Index, OriginTag, Running, Stretch};
use skein_storage::{Error, Skipped, StagedSnapshot, Writer};

use crate::host::{Event, log_if_slow, park_for_good};
use crate::mismatch::ForceApply;
use crate::recorder::Recorder;
use crate::repair::retry_on_damage_until;
use crate::store::{PREFETCHED_KEYS, PREFETCHED_PARTS, Store};

/// No client waits for this thread, so it sleeps this long between batches instead of waking for every block. A full
/// batch wakes it early, and so does a replica that is waiting for it.
const BATCHING_DELAY: Duration = Duration::from_millis(32);

/// How many deliveries that is. Each batch begins with cold caches, but a leader keeps their writes in its overlay meanwhile.
pub(super) fn full_batch(leads: bool) -> usize {
    if leads { 192 } else { 768 }
}

/// The lines that a run of more plain parts reads would have left the processor's cache before it writes them.
const MAX_RUN: usize = 32;

/// A delivery is warmed this many before it joins a run.
const WARMED_AHEAD: usize = 6;

/// The replay after a start or a snapshot has ended once this many jobs in a row have had fewer deliveries than that.
const SMALL_JOBS_AFTER_REPLAY: usize = 16;
const SMALL_JOB: usize = 512;

/// Small entries can make large writes. This bounds the memory that they take.
const DIRTY_BYTES: u64 = 128 << 20;

/// A store with this many rows unsaved takes a checkpoint once it has had no write for this long. A flush takes processor time for each
/// row, which the next load may not have to spare. A failover is over sooner. See `journal/first-seconds.md`.
const LULL_ROWS: usize = 50_000;
const LULL: Duration = Duration::from_millis(200);

/// A lull puts all stores in step. So each takes its next checkpoint at a random size in this range, which ends at a usual one.
const AFTER_LULL_BYTES: Range<u64> = 8 << 20..32 << 20;

/// While it waits for a repair, the applier looks for a snapshot this often.
const REPAIR_WAIT_US: u64 = 100_000;

pub(super) enum Job {
    Apply(Index, Vec<Delivery>, Option<Box<Stretch>>),
    Checkpoint(Checkpoint),
    Install(StagedSnapshot),
}

impl Job {
    fn deliveries(&self) -> &[Delivery] {
        if let Self::Apply(_, deliveries, _) = self { deliveries } else { &[] }
    }
}

/// The store as a batch of deliveries sees it. Nobody has fetched a follower's keys, and one read after another is
/// slower than its leader's pool. So the first read that must wait has the disk start on the keys of the whole batch.
struct Batch<'a> {
    store: &'a Store,
    unread: Cell<&'a [Delivery]>,
    /// A read has given up on a damaged record, so the delivery must be replayed.
    gave_up: Cell<bool>,
}

impl View for Batch<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        self.store.get(key)
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        match self.store.get_if_cached(key) {
            Ok(found) => return Some(found),
            Err(_) if self.gave_up.get() => return None,
            Err(Skipped::Large | Skipped::Damaged) => {}
            Err(Skipped::Uncached) => {
                for part in self.unread.take().iter().map(|delivery| delivery.proposed.part.unpack()) {
                    part.lookups().for_each(|(_, key)| self.store.reader.read_ahead(key));
                }
            }
        }
        let Store { node, reader, .. } = self.store;
        let found = retry_on_damage_until(node, node.now_us() + REPAIR_WAIT_US, || reader.get(key));
        self.gave_up.set(found.is_none());
        found
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = &Key>) {
        self.store.prefetch(keys);
    }
}

struct Applier<'a> {
    store: &'a Store,
    writer: Writer,
    recorder: Recorder,
    /// The changes of the present job are to be recorded, under this origin.
    records: Option<OriginTag>,
    /// So are its [traces](Delivery::trace).
    has_receipts: bool,
    notes_reads: bool,
    force_apply: &'a ForceApply,
    jobs: &'a mpsc::Receiver<Job>,
    /// Jobs that were taken from `jobs` in the search for a snapshot. They come first.
    deferred: VecDeque<Job>,
    /// How many small jobs it has had in a row. It counts no further once the replay has ended.
    small_jobs: usize,
    /// It asks for a checkpoint once the unsaved writes take more than this, and after that checkpoint more than the second.
    dirty_bytes: u64,
    next_dirty_bytes: u64,
}

pub(super) fn run(
    store: &Store,
    writer: Writer,
    recorder: Recorder,
    force_apply: &ForceApply,
    jobs: &mpsc::Receiver<Job>,
) {
    store.node.state().forces_all.store(force_apply.covers_all(), Relaxed);
    let mut applier = Applier {
        store,
        writer,
        recorder,
        records: None,
        has_receipts: false,
        notes_reads: false,
        force_apply,
        jobs,
        deferred: VecDeque::new(),
        small_jobs: 0,
        dirty_bytes: DIRTY_BYTES,
        next_dirty_bytes: DIRTY_BYTES,
    };
    while let Some(first) = applier.wait_for_job() {
        applier.run_job(first);
        while let Some(job) = applier.deferred.pop_front().or_else(|| jobs.try_iter().next()) {
            applier.run_job(job);
        }
        applier.recorder.write();
        thread::park_timeout(BATCHING_DELAY);
    }
}

/// Prefetches what the deliveries point to, which another processor has made.
fn warm(deliveries: &[Delivery]) {
    for Delivery { proposed, decision, .. } in deliveries {
        Warm::ToRead.value(&**decision);
        Warm::ToRead.value(proposed.part.bytes());
    }
}

impl Applier<'_> {
    fn wait_for_job(&mut self) -> Option<Job> {
        if self.writer.dirty_rows() >= LULL_ROWS {
            match self.jobs.recv_timeout(LULL) {
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    let Range { start, end } = AFTER_LULL_BYTES;
                    self.next_dirty_bytes = start + skein_env::random_u64() % (end - start);
                    self.store.node.post(Event::CheckpointWanted);
                }
                job => return job.ok(),
            }
        }
        self.jobs.recv().ok()
    }

    fn run_job(&mut self, job: Job) {
        match job {
            Job::Apply(index, deliveries, stretch) => {
                self.records = stretch.as_ref().map(|stretch| stretch.origin);
                self.has_receipts = stretch.as_ref().is_some_and(|stretch| stretch.has_receipts);
                self.notes_reads = stretch.as_ref().is_some_and(|stretch| stretch.notes_reads);
                self.recorder.begin(stretch.as_deref());
                let (node, was_dirty) = (&self.store.node, self.writer.dirty_bytes() > self.dirty_bytes);
                node.state().transactions_applied.fetch_add(deliveries.len() as u64, Relaxed);
                let began_us = node.now_us();
                if self.small_jobs < SMALL_JOBS_AFTER_REPLAY {
                    self.preload(&deliveries);
                }
                let Some(flushed) = self.apply(&deliveries) else { return };
                self.store.applied.store(index, Release);
                self.recorder.end(stretch.as_deref());
                log_if_slow("applying a block", node.now_us() - began_us);
                // The disk gives up flushed keys at the next checkpoint.
                if flushed || (!was_dirty && self.writer.dirty_bytes() > self.dirty_bytes) {
                    node.post(Event::CheckpointWanted);
                }
            }
            Job::Checkpoint(checkpoint) => {
                self.recorder.write();
                self.writer.checkpoint(checkpoint);
                self.dirty_bytes = std::mem::replace(&mut self.next_dirty_bytes, DIRTY_BYTES);
            }
            Job::Install(staged) => _ = self.install(staged),
        }
    }

    /// Has many threads look up the keys of these deliveries.
    fn preload(&mut self, deliveries: &[Delivery]) {
        self.small_jobs = if deliveries.len() < SMALL_JOB { self.small_jobs + 1 } else { 0 };
        let mut keys = Vec::new();
        for part in deliveries.iter().map(|delivery| delivery.proposed.part.unpack()) {
            keys.extend(part.lookups().map(|(_, key)| key.clone()));
        }
        self.store.reader.preload(keys);
    }

    /// Returns whether one of the deliveries removed all keys, or `None` if a snapshot has replaced the store meanwhile.
    fn apply(&mut self, deliveries: &[Delivery]) -> Option<bool> {
        let batch = Batch { store: self.store, unread: Cell::new(deliveries), gave_up: Cell::new(false) };
        let (mut left, mut flushed) = (deliveries, false);
        while !left.is_empty() {
            let (applied, others) = self.apply_plain(left);
            left = &left[applied..];
            for _ in 0..others.div_ceil(PREFETCHED_PARTS) {
                flushed |= self.apply_some(&mut left, &batch)?;
            }
        }
        Some(flushed)
    }

    /// Applies the first deliveries as a [`PlainRun`]. Returns how many, and how many of the next must be replayed one by one.
    fn apply_plain(&mut self, deliveries: &[Delivery]) -> (usize, usize) {
        if self.records.is_some() || self.force_apply.skipped().next().is_some() {
            return (0, deliveries.len());
        }
        let deliveries = &deliveries[..deliveries.len().min(MAX_RUN)];
        let mut run = PlainRun::with_capacity(deliveries.len());
        warm(&deliveries[..deliveries.len().min(WARMED_AHEAD)]);
        for (at, delivery) in deliveries.iter().enumerate() {
            warm(deliveries.get(at + WARMED_AHEAD..=at + WARMED_AHEAD).unwrap_or_default());
            if !delivery.join(&mut run) {
                break;
            }
        }
        if run.parts() == 0 {
            return (0, 1);
        }
        run.give(|keys, wanted| self.store.reader.supply(keys, wanted));
        let applied = run.replay();
        self.writer.write_run(&run, applied);
        // Another run would look up the same keys again, and may well stop as soon.
        (applied, (run.parts() - applied).max(usize::from(applied < deliveries.len())))
    }

    /// Takes a few deliveries off `left`, and replays them one by one. Returns what [`apply`](Self::apply) does.
    fn apply_some(&mut self, left: &mut &[Delivery], batch: &Batch) -> Option<bool> {
        let (store, some, mut flushed) = (self.store, &left[..left.len().min(PREFETCHED_PARTS)], false);
        warm(some);
        let parts: Vec<_> = some.iter().map(|delivery| delivery.proposed.part.unpack()).collect();
        let read = parts.iter().flat_map(Part::lookups).map(|(_, key)| key);
        let set = parts.iter().flat_map(|part| &part.steps).filter(|step| matches!(step.op, Op::Set(_)));
        store.reader.prefetch(read, set.map(|step| &step.key));
        for (delivery, part) in some.iter().zip(&parts) {
            let writes = self.replay(left, part, batch)?;
            *left = &left[1..];
            flushed |= writes.first().is_some_and(|(key, _)| key.space == Space::All);
            self.prefetch_many(&writes);
            self.writer.write(writes);
            if let Some(walk) = part.takes_snapshot() {
                store.key_snapshots.take(delivery.id, walk.database, &store.reader);
            }
        }
        Some(flushed)
    }

    /// Those of a short part have been prefetched together with its lookups.
    fn prefetch_many(&self, writes: &[Write]) {
        for some in
            writes.chunks(PREFETCHED_KEYS).filter(|_| writes.len() > PREFETCHED_KEYS / PREFETCHED_PARTS)
        {
            self.store.reader.prefetch_overwrites(some.iter().map(|(key, _)| key));
        }
    }

    /// Returns the writes of the first delivery that is `left`, however long a repair takes, or `None` if a snapshot has replaced
    /// the store meanwhile.
    fn replay(&mut self, left: &[Delivery], part: &Part, batch: &Batch) -> Option<Vec<Write>> {
        let (delivery, backlog, mut shown_jobs) = (&left[0], &self.store.node.state().repair.backlog, None);
        if let Some(writes) = self.force_apply.skip(delivery, part) {
            if self.records.is_some() {
                self.recorder.leave_gap();
            }
            return Some(writes);
        }
        let _running = Running::enter(delivery.id);
        let replayed = loop {
            let replayed = delivery.try_apply(part, batch);
            if let Some(origin) = self.records
                && !batch.gave_up.get()
            {
                match &replayed {
                    Some(Ok(writes)) => {
                        let mut change = delivery
                            .change(part, writes, batch)
                            .or_else(|| self.has_receipts.then(|| delivery.trace(part))?);
                        if let Some(change) = change.as_mut().filter(|_| !batch.gave_up.get()) {
                            change.restores |= change.flip.is_some() && delivery.proposed.origin != origin;
                            if self.notes_reads {
                                change.note_reads(part);
                            }
                            self.recorder.add(change);
                        }
                    }
                    // What an operator forces is not what the other replicas have recorded.
                    _ => self.recorder.leave_gap(),
                }
            }
            match (replayed, batch.gave_up.take()) {
                (Some(replayed), false) => break replayed,
                _ if self.install_out_of_turn() => return None,
                _ if shown_jobs.replace(self.deferred.len()) == Some(self.deferred.len()) => {}
                _ => {
                    let later = self.deferred.iter().flat_map(Job::deliveries);
                    *backlog.lock() = Some(left.iter().chain(later).cloned().collect());
                }
            }
        };
        if shown_jobs.is_some() {
            *backlog.lock() = None;
        }
        let resolved = replayed.or_else(|mismatch| self.force_apply.resolve(delivery, part, mismatch));
        Some(resolved.unwrap_or_else(|description| {
            self.store.node.end_at_mismatch(description);
            park_for_good()
        }))
    }

    /// Installs the snapshot that waits in the queue, if any, and returns whether the store was replaced. A snapshot is always
    /// the last job, because the replica gives the store nothing else until it has heard the result.
    fn install_out_of_turn(&mut self) -> bool {
        self.deferred.extend(self.jobs.try_iter());
        let Some(Job::Install(staged)) = self.deferred.pop_back_if(|job| matches!(job, Job::Install(_)))
        else {
            return false;
        };
        let backlog = &self.store.node.state().repair.backlog;
        let shown = backlog.lock().take();
        let is_installed = self.install(staged);
        if is_installed {
            self.deferred.clear();
        } else {
            *backlog.lock() = shown;
        }
        is_installed
    }

    /// Returns false, with the store unchanged, if the disk is full.
    fn install(&mut self, staged: StagedSnapshot) -> bool {
        let (node, checkpoint) = (&self.store.node, staged.checkpoint().clone());
        let is_installed = match self.writer.install(staged) {
            Ok(()) => true,
            Err(error @ Error::DiskFull { .. }) => {
                tracing::error!("{error}");
                false
            }
            Err(error) => node.halt(error),
        };
        if is_installed {
            self.recorder.forget();
            self.small_jobs = 0;
        }
        node.state().space.install_failed.store(!is_installed, Relaxed);
        node.post(Event::Snapshot(is_installed.then_some(checkpoint)));
        is_installed
    }
}
