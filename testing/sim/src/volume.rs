//! The simulated file system under a node's real log and store.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use skein_env::sim::{self, FaultRates, Fill, Hang};
use skein_protocol::{Index, Save};

const ROOT: &str = "/volume";

pub(crate) fn data_folder() -> PathBuf {
    Path::new(ROOT).join("data")
}

/// A machine's file system. Its files are the truth, and the model in [`Disk`](crate::Disk) says what they must hold.
pub(crate) struct Volume {
    pub files: Arc<sim::Disk>,
    /// It may hold something other than what was written. That ends only when its node starts afresh.
    pub is_damaged: bool,
    /// The save that was under way at the last crash. The next start shows whether it lasted.
    pub unfinished_save: Option<Save>,
    /// The last checkpoint that the store was asked for, and the last that it has reported durable.
    pub checkpoint_asked: Index,
    pub checkpointed: Index,
    /// Its replica has asked for a snapshot, and has had no answer.
    pub awaits_snapshot: bool,
    /// Another program has had it filled at some time since its last save began.
    pub was_filled_in_save: bool,
    /// The starts that have failed in a row.
    pub failed_starts: u32,
    /// Each with the time at which it ends.
    pub faults: Vec<(VolumeFault, u64)>,
}

/// A fault that a volume has for a while.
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
    pub fn new(seed: u64) -> Self {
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
            was_filled_in_save: false,
            failed_starts: 0,
            faults,
        }
    }

    pub fn fails_writes(&self) -> bool {
        self.files.has_failed()
    }

    pub fn is_still_corrupting(&self) -> bool {
        self.faults
            .iter()
            .any(|(volume_fault, _)| matches!(volume_fault, VolumeFault::LoseWrites | VolumeFault::FailReads))
    }

    pub fn is_filled(&self) -> bool {
        self.faults.iter().any(|(volume_fault, _)| matches!(volume_fault, VolumeFault::Fill(_)))
    }

    /// Drops the faults that have ended by `now_us`, and applies the rest to the file system.
    pub fn review(&mut self, now_us: u64) {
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
        if self.is_filled() {
            self.was_filled_in_save = true;
        } else {
            self.files.set_fill(None);
        }
    }
}

/// A copy on a healthy device, as a power cut would leave it.
impl Clone for Volume {
    fn clone(&self) -> Self {
        let Self { is_damaged, checkpointed, was_filled_in_save, awaits_snapshot, .. } = *self;
        let unfinished_save = self.unfinished_save.clone();
        Self {
            is_damaged,
            unfinished_save,
            checkpointed,
            was_filled_in_save,
            awaits_snapshot,
            ..Self::on(self.files.copy())
        }
    }
}

impl std::fmt::Debug for Volume {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Volume").field("is_damaged", &self.is_damaged).field("faults", &self.faults).finish()
    }
}
