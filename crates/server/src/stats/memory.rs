//! The memory of this process and of its machine.

use parking_lot::Mutex;
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::clock::monotonic_us;

/// A reading takes several system calls, and any client can ask for one.
const KEPT_US: u64 = 100_000;

/// The last reading, and until when it is repeated.
#[derive(Default)]
pub(crate) struct Memory(Mutex<((u64, u64), u64)>);

impl Memory {
    /// The process's resident bytes, and the machine's total.
    pub fn read(&self) -> (u64, u64) {
        let (reading, until_us) = &mut *self.0.lock();
        if monotonic_us() >= *until_us {
            let (mut system, pid) = (System::new(), sysinfo::Pid::from_u32(std::process::id()));
            system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
            let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
            *reading = (system.process(pid).map_or(0, sysinfo::Process::memory), system.total_memory());
            *until_us = monotonic_us() + KEPT_US;
        }
        *reading
    }
}
