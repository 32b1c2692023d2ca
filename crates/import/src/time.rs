//! Deadlines, judged by the cluster's clock. A wrong clock on the importing machine must not drop keys.

use std::time::Instant;

/// Two deadlines that are this close are the same. Servers convert them between clocks.
const TOLERANCE_MS: i64 = 2_000;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    unix_ms: i64,
    read_at: Instant,
}

impl Clock {
    pub fn starting_at(unix_ms: i64) -> Self {
        Self { unix_ms, read_at: Instant::now() }
    }

    pub fn now_ms(self) -> i64 {
        self.unix_ms + self.read_at.elapsed().as_millis() as i64
    }

    pub fn has_passed(self, deadline_ms: Option<i64>) -> bool {
        deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.now_ms())
    }

    /// Whether it may have passed on the clock of some other server.
    pub fn may_have_passed(self, deadline_ms: Option<i64>) -> bool {
        self.has_passed(deadline_ms.map(|deadline_ms| deadline_ms.saturating_sub(TOLERANCE_MS)))
    }
}

pub(crate) fn is_same_deadline(one_ms: Option<i64>, other_ms: Option<i64>) -> bool {
    one_ms.zip(other_ms).map_or(one_ms == other_ms, |(one, other)| one.abs_diff(other) <= TOLERANCE_MS as u64)
}
