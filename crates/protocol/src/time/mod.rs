//! Time as the host reports it, and as the timers see it.
//!
//! - [`measurements`] derives the timers from round trips and sync times.
//! - [`sites`] lengthens them where a node waits for other sites.
//! - [`distances`] finds the shards that are too far away for those.
//! - [`long_links`] finds the nodes that are too far away for a write without a token.
//! - [`pacing`] decides how long work waits for a batch, by the [`machine_load`] among other things, unless an experiment gives a [`fixed_pace`].
//! - [`shard_clock`] keeps the time by which keys expire, through failovers and restarts.
//! - [`bridge`] has other shards count that on through an outage.
//! - [`clock_skew`] notices a wall clock that disagrees with its peers'.
//! - [`traces`] records where requests wait.

pub(crate) mod bridge;
pub(crate) mod clock_skew;
pub(crate) mod distances;
pub(crate) mod fixed_pace;
pub(crate) mod long_links;
pub(crate) mod machine_load;
pub(crate) mod measurements;
pub(crate) mod pacing;
pub(crate) mod shard_clock;
mod sites;
pub(crate) mod traces;

/// The host's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock, whose zero is arbitrary.
    pub monotonic_us: u64,
    /// Unix time. It may be wrong, and may jump.
    pub wall_us: u64,
}

/// A wake-up that is later than this means that the process was stalled.
const STALL_US: u64 = 20_000;

/// Shorter stalls than this are common on a busy machine, and cost clients less than a new leader would.
const HARMFUL_STALL_US: u64 = 50_000;

/// Stalls are chronic once their total exceeds a tenth of the elapsed time by this much. One stall counts for at most
/// a third of this, so it takes several.
const CHRONIC_STALLS_US: u64 = 300_000;

/// How much a replica's process has been stalled lately.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ProcessStalls {
    /// The time stalled, less a tenth of the time awake since.
    pub debt_us: u64,
}

impl ProcessStalls {
    pub fn is_rare(self) -> bool {
        self.debt_us < CHRONIC_STALLS_US / 8
    }

    pub fn is_chronic(self) -> bool {
        self.debt_us >= CHRONIC_STALLS_US
    }
}

/// A clock that stops while the process is stalled.
///
/// A process that was paused, or a machine that stood still, would otherwise find all its timers expired at
/// once, and suspect all its peers.
#[derive(Clone, Debug)]
pub(crate) struct Stopwatch {
    host_us: u64,
    awake_us: u64,
    wake_us: u64,
    debt_us: u64,
    busy_us: u64,
}

impl Stopwatch {
    pub fn new(now: Now) -> Self {
        Self { host_us: now.monotonic_us, awake_us: 0, wake_us: 0, debt_us: 0, busy_us: 0 }
    }

    /// Moves on to `now`, and returns the time awake.
    pub fn read(&mut self, now: Now) -> u64 {
        let elapsed_us = now.monotonic_us.saturating_sub(self.host_us);
        self.host_us += elapsed_us;
        let counted_us = elapsed_us.min(self.wake_us.saturating_sub(self.awake_us) + STALL_US);
        let late_us = (elapsed_us - counted_us + STALL_US).saturating_sub(std::mem::take(&mut self.busy_us));
        let stalled_us = if late_us > HARMFUL_STALL_US { late_us } else { 0 };
        self.debt_us = (self.debt_us + stalled_us.min(CHRONIC_STALLS_US / 3))
            .saturating_sub(counted_us / 10)
            .min(2 * CHRONIC_STALLS_US);
        self.awake_us += counted_us;
        self.awake_us
    }

    pub fn stalls(&self) -> ProcessStalls {
        ProcessStalls { debt_us: self.debt_us }
    }

    /// Records time since the last reading that was spent on work, and so was not a stall.
    pub fn excuse(&mut self, busy_us: u64) {
        self.busy_us += busy_us;
    }

    /// Notes when the next timer is due, and returns that moment on the host's clock.
    pub fn set_alarm(&mut self, wake_us: u64) -> u64 {
        self.wake_us = wake_us;
        self.host_us + wake_us.saturating_sub(self.awake_us)
    }
}

/// Picks the `most` items with the smallest [urgency](Backoff::urgency) values.
pub(crate) fn most_urgent<T: Ord>(mut due: Vec<((u64, u64), T)>, most: usize) -> impl Iterator<Item = T> {
    if due.len() > most {
        due.select_nth_unstable(most);
        due.truncate(most);
    }
    due.into_iter().map(|(_, which)| which)
}

/// A retry timer with exponential backoff.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    due_us: u64,
    interval_us: u64,
}

impl Backoff {
    const LONGEST_US: u64 = 1_000_000;

    pub fn new(now_us: u64, interval_us: u64) -> Self {
        Self { due_us: now_us + interval_us, interval_us }
    }

    /// Makes it due no sooner than `due_us`.
    pub fn put_off(&mut self, due_us: u64) {
        self.due_us = self.due_us.max(due_us);
    }

    /// Its priority, if it is due; the smallest goes first. Timers that have fired least often have priority, so that
    /// requests which are never answered cannot use up a rate limit.
    pub fn urgency(&self, now_us: u64) -> Option<(u64, u64)> {
        (now_us >= self.due_us).then_some((self.interval_us, self.due_us))
    }

    /// Whether it is time to ask again; if so, the next interval is longer.
    pub fn fire(&mut self, now_us: u64) -> bool {
        let due = now_us >= self.due_us;
        if due {
            *self = Self::new(now_us, (2 * self.interval_us).min(Self::LONGEST_US.max(self.interval_us)));
        }
        due
    }
}

/// How often something has happened in the last period: a sliding window, estimated from two fixed ones. Threads that share one
/// may give it times that are a little out of order.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecentCount {
    began_us: u64,
    current: u32,
    previous: u32,
}

impl RecentCount {
    pub fn add(&mut self, now_us: u64, period_us: u64) {
        *self = self.at(now_us, period_us);
        self.current += 1;
    }

    pub fn get(self, now_us: u64, period_us: u64) -> u64 {
        let Self { began_us, current, previous } = self.at(now_us, period_us);
        u64::from(current) + u64::from(previous) * (period_us - now_us.saturating_sub(began_us)) / period_us
    }

    fn at(self, now_us: u64, period_us: u64) -> Self {
        match now_us.saturating_sub(self.began_us) / period_us {
            0 => self,
            1 => Self { began_us: self.began_us + period_us, current: 0, previous: self.current },
            _ => Self { began_us: now_us, current: 0, previous: 0 },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_turns_count_as_stalls_unless_the_replica_was_working() {
        for (busy_us, is_chronic) in [(0, true), (70_000, false)] {
            let mut stopwatch = Stopwatch::new(Now::default());
            for turn in 1..20 {
                stopwatch.excuse(busy_us);
                let awake_us = stopwatch.read(Now { monotonic_us: turn * 80_000, wall_us: 0 });
                stopwatch.set_alarm(awake_us);
            }
            assert_eq!(stopwatch.stalls().is_chronic(), is_chronic);
        }
    }
}
