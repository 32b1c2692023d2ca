//! Storage runs, in which nodes run the real log, store and disk threads on simulated file systems.
//!
//! The disk model of plain runs is kept too, and the real storage is checked against it. The model applies a save when the
//! real log has finished it, and a delivery as soon as the replica emits it.

mod faults;
mod host;
mod lifecycle;
mod logs;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skein_data::ShardId;
use skein_disk::{Disk, Event, Host, Prefetcher, Transfer};
use skein_env::sim::{self, Simulation};
use skein_protocol::{
    Checkpoint, Effect, Index, Message, NodeId, Now, Position, Prepared, Readings, Status, Ticket, take_turn,
};
use skein_storage::{DataDir, Reader};
use tracing::subscriber::DefaultGuard;

pub(super) use self::host::HostCall;
use self::host::{HostCalls, Pipe, SimHost};
use self::logs::Logs;
use super::{Device, Input, Local, Topic, World};
use crate::check::{CheckResult, Invariant, Violation};
use crate::coverage::{Observation, StorageOutcome};
use crate::disk::StoreImage;

/// As a server's.
const DIAL_TIMEOUT: Duration = Duration::from_millis(600);

/// What a storage run adds to the world.
pub(super) struct Storage {
    simulation: Simulation,
    calls: HostCalls,
    /// The node and process id of each simulated process, by its number.
    owners: Vec<(NodeId, u32)>,
    /// What a store holds at each checkpoint that any replica has asked for.
    images: BTreeMap<(ShardId, Position), StoreImage>,
    logs: Option<(Logs, DefaultGuard)>,
}

/// A node's process as the operating system sees it. It exists from before the replica does, while the disk is loaded.
pub(super) struct Runtime {
    threads: sim::Process,
    host: Arc<SimHost>,
    opened: Option<Opened>,
    /// It has run into an error, and is about to exit.
    is_failing: bool,
}

struct Opened {
    dir: DataDir,
    /// The event loop's thread has it for as long as a turn lasts.
    disk: Rc<RefCell<Disk>>,
    prefetcher: Prefetcher,
    reader: Reader,
    /// If the replica waits for the store, how far that had come at its last turn.
    awaited: Option<Index>,
}

impl Storage {
    pub fn new(seed: u64) -> Self {
        Logs::share_the_process();
        let (calls, owners, images) = Default::default();
        Self { simulation: Simulation::new(seed), calls, owners, images, logs: None }
    }

    pub fn set_time(&self, now_us: u64) {
        self.simulation.set_time(now_us);
    }

    pub fn collect_logs(&mut self) {
        self.logs.get_or_insert_with(|| {
            let logs = Logs::default();
            (logs.clone(), tracing::subscriber::set_default(logs))
        });
    }
}

impl Runtime {
    /// The replica's status after its last turn.
    pub fn status(&self) -> Option<Status> {
        self.host.status()
    }

    pub fn pause_until(&self, until_us: u64) {
        self.threads.pause_until(until_us);
    }

    fn opened(&mut self) -> &mut Opened {
        self.opened.as_mut().expect("a replica has a disk")
    }
}

impl World {
    /// Whether the nodes run the real log and store.
    pub(crate) fn has_real_storage(&self) -> bool {
        self.storage.is_some()
    }

    fn storage(&mut self) -> &mut Storage {
        self.storage.as_mut().expect("only a storage run has storage")
    }

    fn runtime(&mut self, node: NodeId) -> &mut Runtime {
        self.machine_mut(node).runtime.as_mut().expect("only a running node does anything")
    }

    /// Starts a thread in the node's process.
    fn spawn(&mut self, node: NodeId, work: impl FnOnce() + 'static) {
        self.runtime(node).threads.run(work);
        self.trace_logs(node);
    }

    fn trace_logs(&mut self, node: NodeId) {
        for line in self.storage().logs.as_ref().map(|(logs, _)| logs.take()).unwrap_or_default() {
            self.trace(node, Topic::Disk, || line);
        }
    }

    /// Puts what threads have asked for in the event queue. Returns when the next of them runs, if that is before any event.
    pub(super) fn next_thread_us(&mut self) -> Option<u64> {
        let storage = self.storage.as_ref()?;
        for (node, process_id, call) in storage.calls.lock().drain(..) {
            self.event_queue
                .add(self.now_us, super::Event::Local { node, process_id, what: Local::HostCall(call) });
        }
        storage
            .simulation
            .next_us()
            .filter(|&at_us| self.event_queue.next_us().is_none_or(|next_us| at_us < next_us))
    }

    pub(super) fn run_thread(&mut self) {
        let Storage { simulation, owners, .. } = self.storage();
        let Some((node, process_id)) = simulation.run_next().map(|process| owners[process]) else { return };
        let Some(node) = self.find_process(node, process_id) else { return };
        self.trace_logs(node);
        // A server polls for this.
        let Some(opened) = &mut self.runtime(node).opened else { return };
        let Ok(applied) = opened.disk.try_borrow().map(|disk| disk.applied()) else { return };
        if opened.awaited.take_if(|seen| *seen != applied).is_some() {
            self.input(0, node, Input::Applied(applied));
        }
    }

    pub(super) fn answer_call(&mut self, node: NodeId, call: HostCall) -> CheckResult {
        match call {
            HostCall::Loaded(started) => self.on_loaded(node, *started)?,
            HostCall::Advanced(end) => {
                let opened = self.runtime(node).opened();
                opened.awaited = opened.awaited.filter(|_| end.awaits_store);
                self.finish_work(node, end)?;
            }
            HostCall::Post(event) => self.on_disk_event(node, event)?,
            HostCall::Admit(requests) => {
                let now_us = self.now_us;
                self.process(node).queue_requests(requests, now_us);
                self.deliver_input(node, Input::Admitted)?;
            }
            HostCall::Refuse(ticket, refusal) => self.carry_out(node, Effect::Reply(ticket, Err(refusal)))?,
            HostCall::Dial(peer, transfer, answer) => drop(answer.send(self.connect(node, peer, transfer))),
            HostCall::Spawn(work) => self.spawn(node, work),
            HostCall::Fail(error) => self.on_failure(node, error)?,
            HostCall::Mismatch(description) => {
                let evidence = format!("{node:?} stops at a mismatch: {description}");
                return Err(Violation { invariant: Invariant::StableVerdicts, evidence });
            }
            HostCall::Exit => self.on_exit(node),
        }
        Ok(())
    }

    /// Lets the replica work, on a thread, because it may have to wait for its store.
    pub(super) fn advance_on_thread(&mut self, node: NodeId, now: Now) {
        let (admission, machine) = (self.process(node).admission.clone(), self.conditions.machine);
        let (replica, runtime) = (self.process(node).replica.clone(), self.runtime(node));
        let (host, disk) = (runtime.host.clone(), runtime.opened().disk.clone());
        let applied = disk.borrow().applied();
        runtime.opened().awaited = Some(applied);
        self.spawn(node, move || {
            let mut replica = replica.borrow_mut();
            let readings = Readings { now, suspended_us: 0, applied: Some(applied), machine };
            let end =
                take_turn(&mut replica, || admission.borrow_mut(), || false, readings, &*disk.borrow_mut());
            *host.status.lock() = Some(replica.status());
            host.leads.store(replica.leads(), Relaxed);
            host.state.space.is_shard_full.store(replica.is_shard_full(), Relaxed);
            host.call(HostCall::Advanced(end));
        });
    }

    /// Hurries the store if the replica waits for it, as a server does at the end of a turn.
    pub(super) fn wake_applier(&mut self, node: NodeId) {
        let Some(runtime) = &mut self.machine_mut(node).runtime else { return };
        let Opened { disk, awaited, .. } = runtime.opened();
        if awaited.is_some() {
            disk.borrow_mut().wake_applier();
        }
    }

    /// Has the prefetcher fetch what a peer's request needs, and then pass it on.
    pub(super) fn warm_message(&mut self, node: NodeId, from: NodeId, message: Message) {
        let runtime = self.runtime(node);
        let (host, prefetcher) = (runtime.host.clone(), runtime.opened().prefetcher.clone());
        self.spawn(node, move || {
            if let Some(message) = prefetcher.pass_message(from, message, &mut 0) {
                host.post(Event::Prefetched(from, message));
            }
        });
    }

    /// The same for clients' requests.
    pub(super) fn warm_requests(&mut self, node: NodeId, requests: Vec<(Ticket, Prepared)>) {
        let prefetcher = self.runtime(node).opened().prefetcher.clone();
        self.spawn(node, move || prefetcher.pass_requests(requests));
    }

    /// Gives an effect to the real disk threads and to the model, or gives it back if it is not for a disk.
    pub(super) fn give_real_disk(&mut self, node: NodeId, effect: Effect) -> CheckResult<Option<Effect>> {
        match &effect {
            Effect::Save(save) => {
                let volume = self.volume(node);
                volume.was_filled_in_save = volume.is_filled();
                self.begin_save(node, (**save).clone())?
            }
            Effect::Apply { index, deliveries, .. } => self.apply_to_model(node, *index, deliveries)?,
            Effect::Checkpoint(checkpoint) => {
                self.volume(node).checkpoint_asked = checkpoint.position.index;
                let image = self.checkpoint_model(node, checkpoint);
                self.storage().images.insert((node.shard, checkpoint.position), image);
            }
            Effect::FetchSnapshot { from, beyond, .. } => {
                self.volume(node).awaits_snapshot = true;
                self.trace(node, Topic::Group, || {
                    format!("asks {from:?} for a snapshot beyond {}", beyond.index)
                });
            }
            // A refusal may come while a turn has the disk.
            Effect::Reply(..) | Effect::ReplyUnconfirmed(..) => return Ok(Some(effect)),
            _ => {}
        }
        Ok(self.runtime(node).opened().disk.borrow_mut().carry_out(effect))
    }

    /// What a store must hold at `checkpoint`.
    fn image_at(&mut self, node: NodeId, checkpoint: &Checkpoint) -> CheckResult<StoreImage> {
        self.storage().images.get(&(node.shard, checkpoint.position)).cloned().ok_or_else(|| Violation {
            invariant: Invariant::Storage,
            evidence: format!(
                "{node:?} has a store at {:?}, where nobody made a checkpoint",
                checkpoint.position
            ),
        })
    }

    fn on_disk_event(&mut self, node: NodeId, event: Event) -> CheckResult {
        self.volume(node).awaits_snapshot &= !matches!(event, Event::Snapshot(_));
        match &event {
            Event::Saved(_) => {
                return self.finish_save(node).map_or(Ok(()), |input| self.deliver_input(node, input));
            }
            &Event::Checkpointed(index) => {
                self.volume(node).checkpointed = index;
                self.trace(node, Topic::Disk, || format!("checkpoints at {index}"));
            }
            Event::Snapshot(Some(checkpoint)) => {
                self.process(node).store = self.image_at(node, checkpoint)?;
                self.volume(node).checkpointed = checkpoint.position.index;
                self.coverage.count(StorageOutcome::SnapshotInstalled, 1);
                self.trace(node, Topic::Disk, || format!("installs a snapshot at {:?}", checkpoint.position));
            }
            Event::Snapshot(None) => self.coverage.observe(Observation::SnapshotFailed),
            &Event::DiskFull(is_full) => {
                self.coverage.count(StorageOutcome::ReserveReleased, is_full.into());
                self.trace(node, Topic::Disk, || format!("its disk is full: {is_full}"));
            }
            _ => {}
        }
        self.deliver_input(node, Input::Disk(event))
    }

    /// Returns how long it takes `node` to connect to `peer`, and its end of the connection.
    fn connect(&mut self, node: NodeId, peer: NodeId, transfer: Transfer) -> (Duration, Option<Pipe>) {
        let from = self.replica_on(node);
        let peer = self.counterpart(node, peer).unwrap_or_else(|| self.recipient(peer, false));
        let delay = Duration::from_micros(self.conditions.delay_us);
        if self.machine(peer).process.is_none() {
            return (2 * delay, None);
        }
        if !self.can_reach(node, peer)
            || !self.can_reach(peer, node)
            || self.machine(peer).paused_until_us > self.now_us
        {
            return (DIAL_TIMEOUT, None);
        }
        let breaks = self.rng.percent(self.conditions.snapshot_failure_percent);
        let writes = if breaks { self.rng.up_to(6) } else { u64::MAX };
        let [own, theirs] = Pipe::pair(delay, writes, self.conditions.stream_bytes.unwrap_or(u64::MAX));
        let runtime = self.runtime(peer);
        let (host, reader) = (runtime.host.clone(), runtime.opened().reader.clone());
        self.spawn(peer, move || {
            skein_disk::serve(host, reader, from, transfer, Box::new(theirs))
                .expect("a simulated thread can start")
        });
        let stalled_until_us = match transfer {
            Transfer::Snapshot(_) => self.machine(node).stalled_until_us[Device::SnapshotCopier as usize],
            Transfer::Repair(_) | Transfer::Condition => 0,
        };
        (2 * delay + Duration::from_micros(stalled_until_us.saturating_sub(self.now_us)), Some(own))
    }

    /// Shows the node's real store and folder to `look`, with all files in the page cache. `None` if the node is down.
    pub(crate) fn inspect_storage<T: 'static>(
        &self,
        node: NodeId,
        look: impl FnOnce(&Reader, &DataDir) -> T + 'static,
    ) -> Option<T> {
        let machine = self.machine(node);
        let (runtime, files) = (machine.runtime.as_ref()?, &machine.disk.volume.as_ref()?.files);
        let Opened { reader, dir, .. } = runtime.opened.as_ref()?;
        let (reader, dir, found) = (reader.clone(), dir.clone(), Rc::new(RefCell::new(None)));
        let (slot, chances) = (found.clone(), files.fault_rates());
        files.set_fault_rates(sim::FaultRates { uncached: 0.0, ..chances });
        runtime.threads.run(move || drop(slot.replace(Some(look(&reader, &dir)))));
        files.set_fault_rates(chances);
        found.take()
    }
}
