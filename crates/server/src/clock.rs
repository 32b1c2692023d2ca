//! The machine's clocks.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use skein_protocol::Now;

/// The two clocks are compared over this long, so that the delay between reading them does not add up.
const SPAN_US: u64 = 1_000_000;
/// The count is slower than the raw clock by at most one part in this many. A crystal is far more exact than that.
const MAX_CORRECTION: u64 = 2_000;
/// The most that may pass between the readings of the monotonic clock and the wall clock.
const MAX_GAP_US: u64 = 100;

/// A reading of the kernel's two monotonic clocks.
#[derive(Clone, Copy)]
struct Readings {
    /// NTP corrects its rate. But to correct the wall clock, it may also speed it up or slow it down by several percent.
    adjusted_us: u64,
    /// The hardware's own count.
    raw_us: u64,
}

/// A count of elapsed time that goes by the slower of the two clocks. So neither a slew nor a fast crystal ends a lifetime early.
#[derive(Clone, Copy)]
struct SteadyClock {
    /// The start of the current span, and the count then.
    start: Readings,
    start_us: u64,
}

impl Readings {
    fn take() -> Self {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        Self { adjusted_us: ORIGIN.elapsed().as_micros() as u64, raw_us: raw_us() }
    }
}

impl SteadyClock {
    fn count_us(&self, now: Readings) -> u64 {
        let raw_us = now.raw_us.saturating_sub(self.start.raw_us);
        let adjusted_us = now.adjusted_us.saturating_sub(self.start.adjusted_us);
        self.start_us + adjusted_us.clamp(raw_us - raw_us / MAX_CORRECTION, raw_us)
    }

    fn start_span(&mut self, now: Readings) -> u64 {
        *self = Self { start: now, start_us: self.count_us(now) };
        self.start_us
    }
}

/// Microseconds since the process first asked. Pauses of the process count, and so does a suspended machine's sleep.
pub(crate) fn monotonic_us() -> u64 {
    awake_us() + suspended_us()
}

/// How long the machine has been suspended since the process first asked, which only the boot clock counts.
#[cfg(target_os = "linux")]
fn suspended_us() -> u64 {
    static SUSPENSIONS: LazyLock<Suspensions> = LazyLock::new(|| Suspensions::new(read_us));
    SUSPENSIONS.total_us(read_us)
}

#[cfg(not(target_os = "linux"))]
fn suspended_us() -> u64 {
    0
}

/// The growth of the boot clock's lead over the monotonic one. A delay between two readings can only make it look smaller.
#[cfg(target_os = "linux")]
struct Suspensions {
    first_lead_us: u64,
    total_us: AtomicU64,
}

#[cfg(target_os = "linux")]
impl Suspensions {
    fn new(read_us: impl Fn(ClockId) -> u64) -> Self {
        let awake_us = read_us(ClockId::Monotonic);
        Self { first_lead_us: (read_us(ClockId::Boottime) + 1).wrapping_sub(awake_us), total_us: 0.into() }
    }

    fn total_us(&self, read_us: impl Fn(ClockId) -> u64) -> u64 {
        let boot_us = read_us(ClockId::Boottime).wrapping_sub(self.first_lead_us);
        let seen_us = boot_us.saturating_sub(read_us(ClockId::Monotonic));
        match self.total_us.load(Ordering::SeqCst) {
            known_us if known_us >= seen_us => known_us,
            _ => self.total_us.fetch_max(seen_us, Ordering::SeqCst).max(seen_us),
        }
    }
}

fn awake_us() -> u64 {
    static CLOCK: LazyLock<RwLock<SteadyClock>> =
        LazyLock::new(|| RwLock::new(SteadyClock { start: Readings::take(), start_us: 0 }));
    // The clocks are read under the lock, so that the count never goes back.
    let clock = CLOCK.read();
    let count_us = clock.count_us(Readings::take());
    if count_us < clock.start_us + SPAN_US {
        return count_us;
    }
    drop(clock);
    CLOCK.write().start_span(Readings::take())
}

/// The hardware's count since the machine booted, which nothing adjusts.
pub(crate) fn raw_us() -> u64 {
    read_us(ClockId::MonotonicRaw)
}

/// Leaders convert between the two, so they are read again if the thread was interrupted in between.
pub(crate) fn now() -> Now {
    let mut wall_us = unix_us();
    let mut now = Now::default();
    for _ in 0..3 {
        now = Now { monotonic_us: monotonic_us(), wall_us: unix_us() };
        if now.wall_us.abs_diff(wall_us) < MAX_GAP_US {
            break;
        }
        wall_us = now.wall_us;
    }
    now
}

/// The same, and how much of that monotonic time the machine says that it has slept.
pub(crate) fn now_and_suspended_us() -> (Now, u64) {
    loop {
        let (before_us, now) = (suspended_us(), now());
        if suspended_us() == before_us {
            return (now, before_us);
        }
    }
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
    read_us(ClockId::ThreadCPUTime)
}

/// The same for all threads of the process.
pub(crate) fn process_cpu_us() -> u64 {
    read_us(ClockId::ProcessCPUTime)
}

fn read_us(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The count after some seconds of the raw clock, in each of which the adjusted one advances by as much as given.
    fn count_after(seconds: &[u64]) -> u64 {
        let mut now = Readings { adjusted_us: 7, raw_us: 9_000 };
        let mut clock = SteadyClock { start: now, start_us: 0 };
        for adjusted_us in seconds {
            now = Readings { adjusted_us: now.adjusted_us + adjusted_us, raw_us: now.raw_us + SPAN_US };
            clock.start_span(now);
        }
        clock.count_us(now)
    }

    #[test]
    fn a_slew_neither_speeds_the_count_up_nor_slows_it_much() {
        assert_eq!(count_after(&[1_083_333; 3]), 3_000_000);
        assert_eq!(count_after(&[916_667; 3]), 2_998_500);
    }

    #[test]
    fn a_fast_crystal_is_corrected_also_after_a_slew() {
        assert_eq!(count_after(&[1_083_333, 999_900, 999_900]), 2_999_800);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_suspension_counts_and_a_delay_between_readings_does_not() {
        let (awake_us, slept_us, delay_us) = (Cell::new(0), Cell::new(500), Cell::new(0));
        let read_us = |clock| {
            awake_us.set(awake_us.get() + delay_us.get());
            9_000 + awake_us.get() + if clock == ClockId::Boottime { slept_us.get() } else { 0 }
        };
        let suspensions = Suspensions::new(read_us);
        for (sleep_us, new_delay_us, total_us) in [(0, 9_000, 0), (60_001, 0, 60_000), (0, 9_000, 60_000)] {
            slept_us.set(slept_us.get() + sleep_us);
            delay_us.set(new_delay_us);
            assert_eq!(suspensions.total_us(read_us), total_us);
        }
    }

    #[test]
    fn reserved_times_do_not_repeat_and_follow_a_clock_that_is_set_back() {
        let next_us = AtomicU64::new(0);
        let readings = [9_000_000, 9_000_000, 9_000_001, 9_000_100, 5_000_000];
        let reserved = readings.map(|now_us| reserve(&next_us, 3, || now_us));
        assert_eq!(reserved, [9_000_000, 9_000_003, 9_000_006, 9_000_100, 5_000_000]);
    }
}
