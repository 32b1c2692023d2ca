//! The seal in a machine's memory.

use skein_protocol::Epoch;
use skein_seal::{Binding, Seal, Stamp};

/// What outlives a process.
#[derive(Default)]
pub(super) struct Memory {
    /// It even outlives a reboot, so that only the binding voids it.
    pub seal: Seal,
    pub binding: Binding,
    /// The stamp of the last save that the model of the disk was given.
    pub last_stamp: Stamp,
    /// What the real log has found at the last start.
    pub found_epoch: Option<Epoch>,
}

impl Memory {
    pub fn seal(&self) -> Seal {
        self.seal.seen_from(self.binding)
    }

    pub fn reboot(&mut self) {
        self.binding.memory += 1;
    }
}
