//! The machine's clocks.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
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

/// The wall clock, as the first of `count` microseconds that no other caller in this process gets.
pub(crate) fn reserve_unix_us(count: u64) -> u64 {
    static NEXT_US: AtomicU64 = AtomicU64::new(0);
    reserve(&NEXT_US, count, unix_us)
}

fn reserve(next_us: &AtomicU64, count: u64, clock: impl Fn() -> u64) -> u64 {
    /// A counter that is further ahead of the clock starts again from that, for the clock has been set back.
    const MAX_AHEAD_US: u64 = 1_000_000;
    let mut first_us = 0;
    _ = next_us.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |next_us| {
        let now_us = clock();
        first_us = if (now_us..now_us + MAX_AHEAD_US).contains(&next_us) { next_us } else { now_us };
        Some(first_us + count)
    });
    first_us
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_times_do_not_repeat_and_follow_a_clock_that_is_set_back() {
        let next_us = AtomicU64::new(0);
        let readings = [9_000_000, 9_000_000, 9_000_001, 9_000_100, 5_000_000];
        let reserved = readings.map(|now_us| reserve(&next_us, 3, || now_us));
        assert_eq!(reserved, [9_000_000, 9_000_003, 9_000_006, 9_000_100, 5_000_000]);
    }
}
