//! The machine's clocks.

use std::time::{Instant, SystemTime};

use skein_protocol::Now;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn monotonic_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub fn now(&self) -> Now {
        Now { monotonic_us: self.monotonic_us(), wall_us: unix_us() }
    }
}

pub(crate) fn unix_us() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// The processor time that this thread has used. Unlike the other clocks, this takes a system call.
pub(crate) fn thread_cpu_us() -> u64 {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000
}
