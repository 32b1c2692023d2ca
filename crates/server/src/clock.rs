//! The machine's clocks.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use skein_protocol::Now;

/// Microseconds since the process first asked.
pub(crate) fn monotonic_us() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as u64
}

pub(crate) fn now() -> Now {
    Now { monotonic_us: monotonic_us(), wall_us: unix_us() }
}

pub(crate) fn unix_us() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// As [`thread_cpu_us`], but up to 0.1 ms ahead, and with no more than one system call in that time.
pub(crate) fn rough_thread_cpu_us() -> u64 {
    const TRUSTED: Duration = Duration::from_micros(100);
    thread_local!(static LAST: Cell<Option<(Instant, u64)>> = const { Cell::new(None) });
    let now = Instant::now();
    let (at, cpu_us) =
        LAST.get().filter(|&(at, _)| now - at < TRUSTED).unwrap_or_else(|| (now, thread_cpu_us()));
    LAST.set(Some((at, cpu_us)));
    cpu_us + (now - at).as_micros() as u64
}

/// The processor time that this thread has used. Unlike the other clocks, this takes a system call.
pub(crate) fn thread_cpu_us() -> u64 {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000
}
