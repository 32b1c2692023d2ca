//! The threads that do the replica's disk work, so that the event loop need not wait for it.
//!
//! Their queues are bounded by the replica, which has one save under way at a time and gives the store only so much
//! more than it has reported applied.
//!
//! They know the rest of the node only as a [`Host`], so the server and the simulator run the same code. A host calls
//! [`load()`], makes its replica from what that finds, and starts a [`Disk`].

mod activity;
mod applier;
mod discard;
mod fetch;
mod fetcher;
mod history;
mod host;
mod key_snapshots;
mod load;
mod log_writer;
mod look_ahead;
mod mismatch;
mod prefetcher;
mod quarantine;
mod reads;
mod recorder;
mod repair;
mod replace;
mod scanner;
mod snapshot;
mod space;
mod spooler;
mod state;
mod store;

use std::io;
use std::sync::Arc;

use skein_data::{Key, Misses, Record, View};
use skein_env::mpsc;
use skein_env::thread;
use skein_protocol::{Delivery, Effect, Fetch, Index, NodeId, Save, Stretch};
use skein_storage::{DataDir, Log, Reader, Reserve, Skipped, Writer};

use self::applier::Job;
pub use self::host::{Event, Host, STREAM_TIMEOUT, Stream, Transfer};
pub use self::load::load;
pub use self::mismatch::{ForceApply, list_keys};
pub use self::prefetcher::Prefetcher;
use self::recorder::Recorder;
use self::scanner::Scan;
use self::spooler::Spooler;
pub use self::state::{DiskSpace, DiskState, RepairState};
use self::store::Store;

/// The event loop's handle on the disk threads.
pub struct Disk {
    store: Store,
    dir: DataDir,
    saves: mpsc::Sender<Save>,
    applier: thread::Thread,
    /// The number of deliveries queued for the applier since it was last woken.
    gathered: usize,
    jobs: mpsc::Sender<Job>,
    scans: mpsc::SyncSender<Scan>,
    snapshot_failures: Arc<fetch::Failures>,
    fetches: mpsc::Sender<Fetch>,
    misses: Misses,
    spooler: Spooler,
}

impl View for Disk {
    fn get(&self, key: &Key) -> Option<Record> {
        self.store.get(key)
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        self.noting_miss(key, self.store.get_if_cached(key))
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        let found = self.store.reader.get_any_if_cached(key);
        self.noting_miss(key, found.unwrap_or_else(|error| self.store.node.halt(error)))
    }

    #[inline]
    fn misses(&self) -> Option<&Misses> {
        Some(&self.misses)
    }

    fn get_if_cached(&self, key: &Key) -> Option<Option<Record>> {
        View::get_if_cached(&self.store, key)
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = &Key>) {
        self.store.prefetch(keys);
    }
}

impl Disk {
    /// Starts the threads, on what was [loaded](load()) from `dir`.
    pub fn start(
        node: &Arc<dyn Host>,
        dir: &DataDir,
        log: Log,
        reader: Reader,
        writer: Writer,
        reserve: Reserve,
        force_apply: ForceApply,
    ) -> io::Result<Self> {
        let store =
            Store { node: node.clone(), reader, applied: Arc::default(), key_snapshots: Default::default() };
        node.state().seal.get_or_init(|| log.seal().clone());
        let changes = node.state().changes.get_or_init(|| Arc::new(dir.change_log())).clone();
        // An empty store may follow one of another history.
        if store.reader.checkpointed() == 0 {
            changes.clear();
        }
        let recorder = Recorder::new(changes.clone());
        writer.before_saving(move || changes.sync());
        repair::start(node, dir, &store.reader)?;
        let (view, folder) = (store.clone(), dir.clone());
        thread::Builder::new()
            .name("quarantine".into())
            .spawn(move || quarantine::run(&view.node, &folder, &view.reader))?;
        let view = store.clone();
        let watcher = thread::Builder::new()
            .name("disk-space".into())
            .spawn(move || space::run(&view.node, reserve, &view.reader))?;
        let (view, folder, (saves, save_queue)) = (store.clone(), dir.clone(), mpsc::channel());
        thread::Builder::new()
            .name("log-writer".into())
            .spawn(move || log_writer::run(&view, &folder, log, &save_queue, watcher.thread()))?;
        if force_apply.skipped().next().is_some() {
            node.post(Event::Skip(force_apply.skipped().map(String::from).collect()));
        }
        if !force_apply.words().is_empty() {
            node.post(Event::Force(force_apply.words().to_vec()));
        }
        let (jobs, job_queue) = mpsc::channel();
        let view = store.clone();
        let applier = thread::Builder::new()
            .name("applier".into())
            .spawn(move || applier::run(&view, writer, recorder, &force_apply, &job_queue))?;
        let (view, (scans, scan_queue)) = (store.clone(), mpsc::sync_channel(scanner::MAX_SCANS));
        thread::Builder::new().name("scanner".into()).spawn(move || scanner::run(&view, &scan_queue))?;
        Ok(Self {
            fetches: fetcher::start(&store)?,
            misses: Misses::default(),
            spooler: Spooler::default(),
            store,
            dir: dir.clone(),
            saves,
            applier: applier.thread().clone(),
            gathered: 0,
            jobs,
            scans,
            snapshot_failures: Arc::default(),
        })
    }

    /// Starts the threads that fetch requests' records.
    pub fn start_prefetcher(&self) -> io::Result<Prefetcher> {
        Prefetcher::start(self.store.clone())
    }

    /// How much of the log the store shows.
    pub fn applied(&self) -> Index {
        self.store.applied()
    }

    /// Starts the work that `effect` asks of the disk, or gives it back if it asks for none.
    pub fn carry_out(&mut self, effect: Effect) -> Option<Effect> {
        let seal = || self.store.node.state().seal.get().expect("the disk has started");
        match effect {
            Effect::Save(save) => self.saves.send(*save).expect("the log writer outlives the event loop"),
            Effect::KeepSeal(replica, kept) => seal().keep(replica, kept),
            Effect::ClaimSeal(claim) => seal().set_claim(claim),
            Effect::Seal(epoch) => seal().set(epoch),
            Effect::Apply { index, deliveries, stretch } => self.apply(index, deliveries, stretch),
            Effect::Checkpoint(checkpoint) => self.give(Job::Checkpoint(checkpoint)),
            Effect::FetchSnapshot { from, origin, beyond, goal, tail, is_complete } => {
                self.fetch_snapshot(snapshot::Request { from, origin, beyond, goal, tail, is_complete });
            }
            Effect::Spool(job) => self.spooler.give(job, &self.store, &self.dir),
            Effect::FindDue { after, time, most } => self.find_due(Scan::FindDue { after, time, most }),
            Effect::Fetch(fetch) => self.fetches.send(*fetch).expect("the fetchers outlive the event loop"),
            Effect::Walk(leg) => drop(self.scans.try_send(Scan::Walk(leg))),
            Effect::Export(number, export) => drop(self.scans.try_send(Scan::Export(number, export))),
            Effect::KeepKeySnapshots(ids) => self.store.key_snapshots.keep(ids),
            other => return Some(other),
        }
        None
    }

    /// Wakes the applier, so that it applies its queue without the batching delay.
    pub fn wake_applier(&mut self) {
        self.gathered = 0;
        self.applier.unpark();
    }

    #[inline]
    fn noting_miss(&self, key: &Key, found: Result<Option<Record>, Skipped>) -> Option<Option<Record>> {
        if let Err(Skipped::Uncached | Skipped::Damaged) = found {
            self.misses.note(key);
        }
        found.ok()
    }

    fn apply(&mut self, index: Index, deliveries: Vec<Delivery>, stretch: Option<Box<Stretch>>) {
        self.gathered += deliveries.len();
        self.give(Job::Apply(index, deliveries, stretch));
        if self.gathered >= applier::full_batch(self.store.node.leads()) {
            self.wake_applier();
        }
    }

    fn fetch_snapshot(&self, request: snapshot::Request) {
        let (store, dir, jobs) = (self.store.clone(), self.dir.clone(), self.jobs.clone());
        let failures = self.snapshot_failures.clone();
        let fetch = move || fetch::fetch(store, &dir, request, jobs, failures);
        self.store.node.spawn_blocking(Box::new(fetch));
    }

    fn find_due(&self, search: Scan) {
        if self.scans.try_send(search).is_err() {
            self.store.node.post(Event::Due { due: Vec::new(), has_deadlines: true });
        }
    }

    fn give(&self, job: Job) {
        self.jobs.send(job).expect("the applier outlives the event loop");
    }
}

/// Answers a peer that has [dialled](Host::dial) this node, on another thread.
pub fn serve(
    node: Arc<dyn Host>,
    reader: Reader,
    from: NodeId,
    transfer: Transfer,
    stream: Box<dyn Stream>,
) -> io::Result<()> {
    match transfer {
        Transfer::Snapshot(origin) => snapshot::send(node, reader, origin, stream),
        Transfer::Repair(origin) => repair::answer(node, reader, from, origin, stream)?,
        Transfer::Condition => replace::tell_condition(&*node, stream),
    }
    Ok(())
}
