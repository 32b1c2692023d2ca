//! The time limit on a write without a token.
//!
//! A client that has lost its patience sends the write again, and goes on to later ones. The first copy has no token
//! that would stop it, so it would overwrite those when its node comes back, or when a stalled link delivers it. Therefore
//! a leader proposes such a write only within about a second of its node taking it up. A later part gets the status of
//! an earlier one, or is refused through the log, so its outcome is as definite as any other.
//!
//! The limit is in the [shard's time](TimeReading), of which the delegate has a lower bound. That time stands still
//! while no replica runs, so a leader accepts only a reading since which it has seen the time go on. It names its time when it
//! says that it leads, and when a reading is outdated. A delegate whose write was refused for that tries again.
//!
//! A write that a watch on a missing key guards has a limit even with a token: the end of that watch.

use serde::{Deserialize, Serialize};

use crate::TimeReading;

/// A large write gets this much longer for each byte, which lets it cross a link of 2 Mbit/s.
const TRANSFER_US_PER_BYTE: u64 = 4;

/// Until when a part may be proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeLimit {
    /// The shard's time at which the part was sent, as far as its delegate knew it.
    sent: Option<TimeReading>,
    /// How long it had left then.
    left_us: u32,
}

impl TimeLimit {
    /// For a part that is sent now. Nothing is allowed for its transfer if it has no time left.
    pub fn new(sent: Option<TimeReading>, left_us: u64, bulk_bytes: usize) -> Self {
        let transfer_us = if left_us > 0 { bulk_bytes as u64 * TRANSFER_US_PER_BYTE } else { 0 };
        Self { sent, left_us: (left_us + transfer_us).try_into().unwrap_or(u32::MAX) }
    }

    /// The same, but with no more than `left_us` left, however large the part is.
    pub fn at_most(self, left_us: u64) -> Self {
        Self { left_us: self.left_us.min(left_us.try_into().unwrap_or(u32::MAX)), ..self }
    }

    /// Whether the part may still be proposed by a leader that gives a reading this age, if it can tell.
    pub fn allows(self, age_us: impl FnOnce(TimeReading) -> Option<u64>) -> bool {
        self.sent.and_then(age_us).is_some_and(|age_us| age_us < self.left_us.into())
    }

    /// Whether its delegate should be told the leader's reading `now`.
    pub fn is_outdated(self, now: TimeReading, most_lag_us: u64) -> bool {
        self.sent
            .is_none_or(|sent| sent.ballot != now.ballot || now.time_us.abs_diff(sent.time_us) > most_lag_us)
    }
}
