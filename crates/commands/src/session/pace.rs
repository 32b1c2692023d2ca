//! How a script has spent its time. That tells one which is slow by nature from one which has met faults or contention.

use skein_data::MAX_AGE_US;

use crate::limits::MERGED_SCRIPTS_US;

#[derive(Default)]
pub(super) struct Pace {
    pub began_us: u64,
    attempted_us: u64,
    attempts: u32,
    /// How many of the last attempts in a row have written.
    writing_attempts: u32,
    /// The attempts that only fetched records, before any conflict. A resend would need them again.
    fetches: u64,
    /// The least that any attempt has waited for its answer.
    quickest_us: Option<u64>,
    /// The CPU time of the slow runs that led to the fetches.
    fetches_cpu_us: u64,
    /// The same for its last run.
    last_cpu_us: u64,
    /// Its last attempt was refused for its age.
    is_late: bool,
    /// The least time that it needs to get this far.
    least_us: u64,
}

impl Pace {
    pub fn new(now_us: u64) -> Self {
        Self { began_us: now_us, attempted_us: now_us, ..Self::default() }
    }

    pub fn on_slow_run(&mut self, cpu_us: u64) {
        self.last_cpu_us = cpu_us;
    }

    /// `round_trip_us` is the least that the node has measured to any peer.
    pub fn on_attempt(&mut self, writes: bool, round_trip_us: impl FnOnce() -> u64, now_us: u64) {
        self.writing_attempts = if writes { self.writing_attempts + 1 } else { 0 };
        if self.attempts > 0 {
            let waited_us = now_us.saturating_sub(self.attempted_us + self.last_cpu_us);
            self.quickest_us = Some(self.quickest_us.unwrap_or(waited_us).min(waited_us));
        }
        (self.attempted_us, self.attempts, self.is_late) = (now_us, self.attempts + 1, false);
        if now_us >= self.began_us + MAX_AGE_US {
            // A fetch goes to a leader, which asks its followers. A fault may have lengthened either measure, but hardly both.
            let fetch_us = self.quickest_us.unwrap_or(0).min(2 * round_trip_us());
            self.least_us = self.fetches * fetch_us + self.fetches_cpu_us + self.last_cpu_us;
        }
    }

    pub fn on_fetched(&mut self) {
        self.fetches += 1;
        self.fetches_cpu_us += std::mem::take(&mut self.last_cpu_us);
    }

    pub fn on_late(&mut self) {
        self.is_late = true;
    }

    /// Whether merged scripts should be split instead of making this attempt. Most need a second one on any link, and a
    /// write that follows a fetch is likely to be the last.
    pub fn has_been_merged_for_long(&self) -> bool {
        self.attempts > 2
            && self.writing_attempts != 1
            && self.attempted_us >= self.began_us + MERGED_SCRIPTS_US
    }

    /// Whether it is late, and would be so on an idle and healthy cluster too. No wait that it has met counts.
    pub fn needs_token(&self) -> bool {
        self.is_late && self.least_us >= MAX_AGE_US
    }
}
