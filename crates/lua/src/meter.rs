//! Counts a run's steps, and ends the run when they or its CPU time are used up.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::{Budget, Failure};

/// How many bytes can be copied, scanned or allocated in one step.
const BYTES_PER_STEP: usize = 8;
const CPU_NANOS_PER_RUN: u64 = 6_000_000;
const CPU_NANOS_PER_STEP: u64 = 20;
/// A run this short never reads the CPU clock, which takes a system call.
const UNTIMED: Duration = Duration::from_micros(500);
/// What a [hurried](Budget::is_hurried) run has in place of both that and [`CPU_NANOS_PER_RUN`].
const HURRIED: Duration = Duration::from_micros(100);

thread_local! {
    static IGNORES_CPU_TIME: Cell<bool> = const { Cell::new(false) };
}

/// From now on, only steps and memory limit the runs on this thread. That is for a simulation, which must not depend on a real clock.
pub fn ignore_cpu_time() {
    IGNORES_CPU_TIME.set(true);
}

pub fn steps_for_bytes(bytes: usize) -> u64 {
    (bytes / BYTES_PER_STEP) as u64
}

/// Why a run must end. Once set it stays set, so a script cannot catch it.
#[derive(Clone, Copy, Debug)]
pub enum Abort {
    OutOfSteps,
    OutOfMemory,
    Stopped,
}

impl From<Abort> for Failure {
    fn from(abort: Abort) -> Self {
        match abort {
            Abort::OutOfSteps => Self::OutOfSteps,
            Abort::OutOfMemory => Self::OutOfMemory,
            Abort::Stopped => Self::Stopped,
        }
    }
}

#[derive(Clone, Copy, Default)]
enum Clock {
    #[default]
    Unread,
    Started(Instant),
    /// The limit is the thread's CPU time `cpu_deadline`, which cannot be reached before `next_read`.
    Timed {
        next_read: Instant,
        cpu_deadline: Duration,
    },
}

#[derive(Default)]
pub struct Meter {
    granted: Cell<u64>,
    is_hurried: Cell<bool>,
    left: Cell<u64>,
    /// The clock is checked when `left` falls below this.
    next_check: Cell<u64>,
    steps_per_check: Cell<u64>,
    clock: Cell<Clock>,
    abort: Cell<Option<Abort>>,
}

impl Meter {
    pub fn start(&self, &Budget { steps, is_hurried, .. }: &Budget) {
        self.granted.set(steps);
        self.left.set(steps);
        self.is_hurried.set(is_hurried);
        self.clock.set(if is_hurried { Clock::Started(Instant::now()) } else { Clock::Unread });
        self.abort.set(None);
    }

    /// Leaves only the limit on CPU time.
    pub fn stop_counting(&self) {
        self.left.set(u64::MAX);
        self.check_clock_every(self.steps_per_check.get());
    }

    pub fn check_clock_every(&self, steps: u64) {
        self.steps_per_check.set(steps);
        self.next_check.set(self.left().saturating_sub(steps));
    }

    pub fn cpu_limit_nanos(&self) -> u64 {
        let per_run = if self.is_hurried.get() { HURRIED.as_nanos() as u64 } else { CPU_NANOS_PER_RUN };
        self.granted.get().saturating_mul(CPU_NANOS_PER_STEP).saturating_add(per_run)
    }

    pub fn left(&self) -> u64 {
        self.left.get()
    }

    /// Fails if the run must end.
    #[inline]
    pub fn status(&self) -> Result<(), Abort> {
        self.abort.get().map_or(Ok(()), Err)
    }

    /// Ends the run. The first reason given stands.
    #[cold]
    pub fn abort(&self, reason: Abort) -> Abort {
        let reason = self.abort.get().unwrap_or(reason);
        self.abort.set(Some(reason));
        if let Abort::OutOfSteps = reason {
            self.left.set(0);
        }
        reason
    }

    #[inline]
    pub fn charge(&self, steps: u64) -> Result<(), Abort> {
        let Some(left) = self.left.get().checked_sub(steps) else {
            return Err(self.abort(Abort::OutOfSteps));
        };
        self.left.set(left);
        if left < self.next_check.get() {
            self.check_clock();
        }
        self.status()
    }

    /// Ends the run if its CPU time is used up. Time during which the thread did not run does not count.
    #[cold]
    pub fn check_clock(&self) {
        self.check_clock_every(self.steps_per_check.get());
        let now = Instant::now();
        match self.clock.get() {
            Clock::Unread => self.clock.set(Clock::Started(now)),
            Clock::Started(start) if now - start > if self.is_hurried.get() { HURRIED } else { UNTIMED } => {
                let limit = Duration::from_nanos(self.cpu_limit_nanos());
                self.clock.set(Clock::Timed { next_read: now + limit, cpu_deadline: cpu_time() + limit });
            }
            Clock::Timed { next_read, cpu_deadline } if now >= next_read => {
                match cpu_deadline.checked_sub(cpu_time()) {
                    Some(rest) => self.clock.set(Clock::Timed { next_read: now + rest, cpu_deadline }),
                    None if IGNORES_CPU_TIME.get() => {}
                    None => _ = self.abort(Abort::OutOfSteps),
                }
            }
            Clock::Started(_) | Clock::Timed { .. } => {}
        }
    }

    /// Runs the host's `work`, whose time does not count against the script.
    #[inline]
    pub fn untimed<T>(&self, work: impl FnOnce() -> T) -> T {
        let Clock::Timed { next_read, cpu_deadline } = self.clock.get() else { return work() };
        let start = Instant::now();
        let result = work();
        let spent = start.elapsed();
        self.clock.set(Clock::Timed { next_read: next_read + spent, cpu_deadline: cpu_deadline + spent });
        result
    }
}

fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_ignores_cpu_time_is_limited_only_by_steps() {
        let stalled = || {
            let meter = Meter::default();
            meter.start(&Budget { steps: 10, memory_bytes: 0, is_hurried: false });
            meter.clock.set(Clock::Timed { next_read: Instant::now(), cpu_deadline: Duration::ZERO });
            meter.check_clock();
            meter
        };
        assert!(stalled().status().is_err());
        ignore_cpu_time();
        let meter = stalled();
        assert!(meter.charge(10).is_ok());
        assert!(meter.charge(1).is_err());
    }
}
