//! Starting and ending a process that has real storage, and checking what it finds on its disk.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_disk::{Disk, ForceApply, Host};
use skein_env::sim::FaultRates;
use skein_env::time::Instant;
use skein_format::{FolderId, HardState};
use skein_protocol::{NodeId, Save, Stored};
use skein_seal::Seal;
use skein_storage::{DataDir, Error, Loaded};

use super::host::{SimHost, Started};
use super::{HostCall, Opened, Runtime};
use crate::check::{CheckResult, Invariant, ensure};
use crate::coverage::{Observation, StorageOutcome};
use crate::volume::data_folder;
use crate::world::{Local, Topic, World};

/// How long a service manager takes to start a process again.
const RESTART_US: [u64; 3] = [10_000, 200_000, 1_000_000];

/// After this many starts have failed on a damaged disk, an operator gives the node an empty one.
const FAILED_STARTS: u32 = 3;

/// What a server does before it makes its replica. If the model of its disk has a folder id, the volume first gets that too.
fn open(
    host: &Arc<dyn Host>,
    formatted: Option<(FolderId, HardState)>,
    memory_bytes: u64,
    seal: Seal,
) -> Result<Started, Error> {
    match formatted.map(|(folder, _)| skein_storage::format(&data_folder(), folder)) {
        // A refusal means that an interrupted start has used the id up.
        None | Some(Ok(_) | Err(Error::Refused { .. })) => {}
        Some(Err(error)) => return Err(error),
    }
    let first_state =
        |_| formatted.map(|(_, hard)| hard).ok_or_else(|| "it has its folder id again".to_owned());
    let (me, name) = (host.me(), host.name_of(host.me()));
    let dir = DataDir::open_or_found(
        &data_folder(),
        "simulated",
        me.shard,
        &name,
        Default::default(),
        first_state,
    )?;
    let reserve = dir.reserve();
    let Loaded { mut log, stored, reader, writer, checkpoint } = skein_disk::load(host, &dir, memory_bytes)?;
    let sealed_epoch = log.attach_seal(seal, &stored);
    let disk = Disk::start(host, &dir, log, reader.clone(), writer, reserve, ForceApply::default());
    let (prefetcher, disk) =
        disk.and_then(|disk| Ok((disk.start_prefetcher()?, disk))).expect("a simulated thread can start");
    Ok(Started { stored, sealed_epoch, checkpoint, dir, disk, prefetcher, reader })
}

impl World {
    /// Starts the node's process. It has a replica once it has loaded its disk.
    pub(in crate::world) fn start_process(&mut self, node: NodeId) {
        let (process_id, latency_us) = (self.machine(node).process_id, self.conditions.disk_us / 2);
        // With little memory a store has no shared filters, so its runs are compacted soonest. 200 bytes hold a few tables' own.
        let (memory_bytes, uncached) =
            (self.rng.pick(&[0, 200, 1 << 20]), self.rng.pick(&[0.0, 0.0, 0.3, 1.0]));
        let memory_bytes =
            if self.conditions.has_large_caches && memory_bytes > 0 { 512 << 20 } else { memory_bytes };
        let files = self.volume(node).files.clone();
        files.set_latency(latency_us);
        files.set_fault_rates(FaultRates { uncached, ..files.fault_rates() });
        let (me, replicas, storage) = (self.replica_on(node), self.settings.replicas, self.storage());
        let threads = storage.simulation.new_process(files);
        storage.owners.push((node, process_id));
        let (calls, (state, status, leads)) = (storage.calls.clone(), Default::default());
        let host = Arc::new(SimHost {
            me,
            process_id,
            replicas,
            started_at: Instant::now(),
            calls,
            state,
            status,
            leads,
        });
        self.machine_mut(node).runtime =
            Some(Runtime { threads, host: host.clone(), opened: None, is_failing: false });
        let (formatted, seal) = (self.first_state(node), self.machine(node).memory.seal());
        self.spawn(node, move || {
            let opened = open(&(host.clone() as _), formatted, memory_bytes, seal);
            host.call(opened.map_or_else(HostCall::Fail, |started| HostCall::Loaded(started.into())));
        });
    }

    pub(super) fn on_loaded(&mut self, node: NodeId, started: Started) -> CheckResult {
        let Started { stored, sealed_epoch, checkpoint, dir, disk, prefetcher, reader } = started;
        self.check_log(node, stored)?;
        let (index, volume) = (checkpoint.position.index, self.volume(node));
        volume.failed_starts = 0;
        let is_lost = std::mem::take(&mut volume.checkpoint_asked) > index;
        let reported = std::mem::replace(&mut volume.checkpointed, index);
        ensure!(
            index >= reported,
            Invariant::Storage,
            "{node:?} starts at checkpoint {index}, not {reported}"
        );
        if is_lost {
            self.coverage.observe(Observation::CheckpointLost);
        }
        let image = (index > 0).then(|| self.image_at(node, &checkpoint)).transpose()?;
        self.trace(node, Topic::Disk, || format!("has loaded its disk, at checkpoint {index}"));
        self.machine_mut(node).disk.store = image.map(|image| (checkpoint, image));
        let disk = Rc::new(RefCell::new(disk));
        self.runtime(node).opened = Some(Opened { dir, disk, prefetcher, reader, awaited: None });
        self.machine_mut(node).memory.found_epoch = sealed_epoch;
        self.start_replica(node);
        Ok(())
    }

    /// The log must be as its last save left it, or the save that was under way. Only a damaged disk may be given up,
    /// and only a replica that waited for a snapshot, or for room to save, may discard its blocks.
    fn check_log(&mut self, node: NodeId, stored: Stored) -> CheckResult {
        let (unfinished, is_damaged) =
            (self.volume(node).unfinished_save.take(), self.volume(node).is_damaged);
        let awaited_snapshot = std::mem::take(&mut self.volume(node).awaits_snapshot);
        let awaited_room = unfinished.is_some() && self.volume(node).was_filled_in_save;
        let machine = self.machine_mut(node);
        if let Some(hard) = machine.disk.founding_state.take().filter(|hard| *hard == stored.hard) {
            machine.disk.log.hard = hard;
        }
        let is_discarded =
            |hard| (awaited_snapshot || awaited_room) && stored == Stored { hard, ..Stored::default() };
        if stored == machine.disk.log {
            unfinished.inspect(|_| self.coverage.observe(Observation::SaveLost));
        } else if is_damaged && stored == Stored::default() {
            (machine.disk.log, machine.suspect) = (stored, true);
            let volume = self.volume(node);
            (volume.is_damaged, volume.checkpointed) = (volume.is_still_corrupting(), 0);
            self.coverage.count(StorageOutcome::Quarantined, 1);
        } else if is_discarded(machine.disk.log.hard)
            || unfinished.as_ref().is_some_and(|save| is_discarded(save.hard))
        {
            // It is not suspect, so the shard must still bear as many lost disks as before.
            machine.disk.log = stored;
            self.volume(node).checkpointed = 0;
            self.coverage.count(StorageOutcome::StoreDiscarded, 1);
        } else {
            unfinished.inspect(|save| machine.write(save));
            let (found, saved) = (&stored, &machine.disk.log);
            ensure!(
                *found != Stored::default(),
                Invariant::Storage,
                "{node:?} has a sound disk, and starts empty"
            );
            ensure!(
                found == saved,
                Invariant::Storage,
                "{node:?} finds the log {found:?}, but saved {saved:?}"
            );
        }
        Ok(())
    }

    pub(super) fn on_failure(&mut self, node: NodeId, error: Error) -> CheckResult {
        let (is_corrupt, volume) = (matches!(error, Error::Corrupt { .. }), self.volume(node));
        let is_full = matches!(error, Error::DiskFull { .. } | Error::Obsolete);
        let has_cause = volume.is_damaged || volume.fails_writes() || is_full;
        ensure!(
            has_cause && (volume.is_damaged || !is_corrupt),
            Invariant::Storage,
            "{node:?} has a sound disk, and stops: {error}"
        );
        self.coverage.count(StorageOutcome::StoreReplaced, matches!(error, Error::Replaced).into());
        self.trace(node, Topic::Fault, || format!("stops: {error}"));
        let Runtime { host, opened, is_failing, .. } = self.runtime(node);
        if !std::mem::replace(is_failing, true) {
            let (host, dir) = (host.clone(), opened.as_ref().map(|opened| opened.dir.clone()));
            self.spawn(node, move || {
                dir.filter(|_| is_corrupt).inspect(|dir| drop(dir.mark_damaged()));
                host.call(HostCall::Exit);
            });
        }
        Ok(())
    }

    /// The process has ended by itself, and its service manager starts it again.
    pub(super) fn on_exit(&mut self, node: NodeId) {
        let has_started = self.machine(node).process.is_some();
        self.coverage.count(
            if has_started { StorageOutcome::StoppedByItself } else { StorageOutcome::FailedToStart },
            1,
        );
        self.machine_mut(node).last_exit_us = self.now_us;
        self.kill(node, 0);
        if self.replica_on(node) != node {
            return;
        }
        self.nodes().for_each(|other| self.hint_lost(other, node, self.conditions.delay_us));
        let volume = self.volume(node);
        volume.failed_starts += u32::from(!has_started);
        if volume.is_damaged && volume.failed_starts >= FAILED_STARTS {
            self.coverage.count(StorageOutcome::ReplacedByOperator, 1);
            self.swap_disk(node, crate::Disk::default());
        }
        let after_us = self.rng.pick(&RESTART_US);
        self.schedule(after_us, node, Local::Start);
    }

    /// Kills the node's threads where they stand, and cuts its disk's power or not.
    pub(in crate::world) fn kill_process(&mut self, node: NodeId, unfinished_save: Option<Save>) {
        self.count_storage(node);
        if self.machine_mut(node).runtime.take().is_some() {
            self.trace_logs(node);
            let volume = self.volume(node);
            volume.unfinished_save = unfinished_save.or(volume.unfinished_save.take());
            volume.files.restart();
            self.count_storage(node);
        }
    }

    /// Adds what the node's volume and its disk threads have seen to the coverage.
    pub(crate) fn count_storage(&mut self, node: NodeId) {
        let (number, Self { machines, coverage, .. }) = (self.number(node), self);
        if let Some(volume) = &machines[number].disk.volume {
            coverage.add_tally(volume.files.take_tally());
        }
        if let Some(runtime) = &machines[number].runtime {
            let repair = &runtime.host.state.repair;
            coverage.count(StorageOutcome::TableRepaired, repair.repaired_tables.swap(0, Relaxed));
            coverage.count(StorageOutcome::BacklogReplayed, repair.replays.swap(0, Relaxed));
        }
    }

    /// A copy of the node's disk, as a power cut would leave it.
    pub(in crate::world) fn copy_disk(&self, node: NodeId) -> crate::Disk {
        let machine = self.machine(node);
        let mut copy = machine.disk.clone();
        if let (Some(volume), Some(process)) = (&mut copy.volume, &machine.process) {
            volume.unfinished_save = process.save.clone();
        }
        copy
    }
}
