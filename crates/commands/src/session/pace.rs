//! How a script has spent its time. That tells one which is slow by nature from one which has met a stall.

use crate::limits::MERGED_SCRIPTS_US;

/// A script that needs this long without any stall is unlikely to reach its write in time if it is sent again.
const SLOW_US: u64 = 1_000_000;

/// A **step** lasts from the start, or from one attempt, to the next attempt.
pub(super) struct Pace {
    began_us: u64,
    attempted_us: u64,
    longest_step_us: u64,
    attempts: u32,
    /// How many of the last attempts in a row have written.
    writing_attempts: u32,
    /// Its last attempt was refused for its age.
    is_late: bool,
}

impl Pace {
    pub fn new(now_us: u64) -> Self {
        Self {
            began_us: now_us,
            attempted_us: now_us,
            longest_step_us: 0,
            attempts: 0,
            writing_attempts: 0,
            is_late: false,
        }
    }

    pub fn on_attempt(&mut self, writes: bool, now_us: u64) {
        self.writing_attempts = if writes { self.writing_attempts + 1 } else { 0 };
        self.longest_step_us = self.longest_step_us.max(now_us - self.attempted_us);
        (self.attempted_us, self.attempts, self.is_late) = (now_us, self.attempts + 1, false);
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

    /// Whether it is late, and no single stall explains that.
    pub fn needs_token(&self) -> bool {
        self.is_late && self.attempted_us >= self.began_us + self.longest_step_us + SLOW_US
    }
}
