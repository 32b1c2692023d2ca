//! The file system under a node's real log and store, and what can be done to it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use skein_env::sim::{self, FaultRates, Fill, Hang};
use skein_protocol::{Index, NodeId, Save};

use crate::world::{Event, Topic, World};

const ROOT: &str = "/volume";

pub(super) fn data_folder() -> PathBuf {
    Path::new(ROOT).join("data")
}

/// A machine's file system. Its files are the truth, and the model in [`Disk`](crate::Disk) says what they must hold.
pub(crate) struct Volume {
    pub(super) files: Arc<sim::Disk>,
    /// It may hold something other than what was written. That ends only when its node starts afresh.
    pub is_damaged: bool,
    /// The save that was under way at the last crash. The next start shows whether it lasted.
    pub(super) unfinished_save: Option<Save>,
    /// The last checkpoint that the store was asked for, and the last that it has reported durable.
    pub(super) checkpoint_asked: Index,
    pub(super) checkpointed: Index,
    /// Its replica has asked for a snapshot, and has had no answer.
    pub(super) awaits_snapshot: bool,
    /// The starts that have failed in a row.
    pub(super) failed_starts: u32,
    faults: Vec<(VolumeFault, u64)>,
}

/// A state that a volume is in for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VolumeFault {
    Hang(Hang),
    Fill(Fill),
    /// Soon a write or a sync fails, and so does every later one of that process.
    FailWrites,
    /// Some writes to tables are lost or misdirected.
    LoseWrites,
    /// Some reads fail.
    FailReads,
}

impl Volume {
    pub(super) fn new(seed: u64) -> Self {
        Self::on(sim::Disk::new(ROOT, seed))
    }

    fn on(files: Arc<sim::Disk>) -> Self {
        let (unfinished_save, faults) = (None, Vec::new());
        Self {
            files,
            is_damaged: false,
            unfinished_save,
            checkpoint_asked: 0,
            checkpointed: 0,
            awaits_snapshot: false,
            failed_starts: 0,
            faults,
        }
    }

    pub(super) fn fails_writes(&self) -> bool {
        self.files.has_failed()
    }

    pub(super) fn is_still_corrupting(&self) -> bool {
        self.faults
            .iter()
            .any(|(volume_fault, _)| matches!(volume_fault, VolumeFault::LoseWrites | VolumeFault::FailReads))
    }

    /// Has the files suffer exactly the troubles that last beyond `now_us`.
    fn review(&mut self, now_us: u64) {
        self.faults.retain(|&(_, until_us)| until_us > now_us);
        let faults = || self.faults.iter().map(|&(volume_fault, _)| volume_fault);
        let chance = |of: VolumeFault, chance: f64| {
            if faults().any(|volume_fault| volume_fault == of) { chance } else { 0.0 }
        };
        self.files.set_fault_rates(FaultRates {
            crash: chance(VolumeFault::FailWrites, 0.1),
            misdirected_in_tables: chance(VolumeFault::LoseWrites, 0.3),
            read_error: chance(VolumeFault::FailReads, 0.2),
            ..self.files.fault_rates()
        });
        let hangs =
            faults().filter_map(
                |volume_fault| if let VolumeFault::Hang(hang) = volume_fault { Some(hang) } else { None },
            );
        self.files.set_hang(hangs.max());
        if !faults().any(|volume_fault| matches!(volume_fault, VolumeFault::Fill(_))) {
            self.files.set_fill(None);
        }
    }
}

/// A copy on a sound device, as a power cut would leave it.
impl Clone for Volume {
    fn clone(&self) -> Self {
        let (is_damaged, checkpointed) = (self.is_damaged, self.checkpointed);
        let unfinished_save = self.unfinished_save.clone();
        Self { is_damaged, unfinished_save, checkpointed, ..Self::on(self.files.copy()) }
    }
}

impl std::fmt::Debug for Volume {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Volume").field("is_damaged", &self.is_damaged).field("faults", &self.faults).finish()
    }
}

impl World {
    pub(super) fn volume(&mut self, node: NodeId) -> &mut Volume {
        let (number, Self { machines, rng, .. }) = (self.number(node), self);
        machines[number].disk.volume.get_or_insert_with(|| Volume::new(rng.any()))
    }

    /// Has the node's volume suffer this for a while. `u64::MAX` is until it is [cured](Self::clear_volume_faults).
    pub(crate) fn inject_volume_fault(&mut self, node: NodeId, volume_fault: VolumeFault, for_us: u64) {
        self.trace(node, Topic::Fault, || format!("its disk has a fault: {volume_fault:?}"));
        let (now_us, until_us) = (self.now_us, self.now_us.saturating_add(for_us));
        let volume = self.volume(node);
        volume.faults.push((volume_fault, until_us));
        volume.is_damaged |= volume.is_still_corrupting();
        if let VolumeFault::Fill(fill) = volume_fault {
            volume.files.set_fill(Some(fill));
        }
        volume.review(now_us);
        if until_us < u64::MAX {
            self.event_queue.add(until_us, Event::VolumeFaultEnds);
        }
    }

    /// Ends the troubles of the node's volume. Damage stays.
    pub(crate) fn clear_volume_faults(&mut self, node: NodeId) {
        self.trace(node, Topic::Fault, || "its disk faults are cleared".into());
        self.volume(node).review(u64::MAX);
    }

    pub(in crate::world) fn expire_volume_faults(&mut self) {
        let volumes = self.machines.iter_mut().filter_map(|machine| machine.disk.volume.as_mut());
        volumes.for_each(|volume| volume.review(self.now_us));
    }

    /// Flips a bit in one of the node's files, or makes a sector unreadable. Most often it is the newest table.
    pub(crate) fn damage(&mut self, node: NodeId) {
        let part = if self.rng.percent(10) { "log" } else { "store" };
        let mut paths = self.volume(node).files.files_in(&data_folder().join(part));
        if part == "store" && self.rng.percent(95) {
            paths.retain(|path| path.extension().is_some_and(|extension| extension == "table"));
        }
        let Some(last) = paths.len().checked_sub(1) else { return };
        let age = self.rng.pick(&[0, 2, last]).min(last);
        let path = &paths[last - self.rng.index(age + 1)];
        self.trace(node, Topic::Fault, || format!("{} is damaged", path.display()));
        let volume = self.volume(node);
        volume.is_damaged |= volume.files.rot(path).is_some();
    }
}
