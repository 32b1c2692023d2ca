//! The time limit on a write without a token.
//!
//! A client that has lost its patience sends the write again, and goes on to later ones. The first copy has no token
//! that would stop it, so it would overwrite those when its node comes back, or when a stalled link delivers it. Therefore
//! a leader proposes such a write only before its [deadline](skein_data::WriteDeadline). A later part gets the status of
//! an earlier one, or is refused through the log, so its outcome is as definite as any other.
//!
//! The limit is in the [shard's time](TimeReading), of which the delegate has a lower bound. That time stands still
//! while no replica runs, so a leader accepts only a reading since which it has seen the time go on. It names its time when it
//! says that it leads, and when a reading is outdated. A delegate whose write was refused for that tries again.
//!
//! A write that a watch on a missing key guards has a limit even with a token: the end of that watch.

use serde::{Deserialize, Serialize};

use crate::TimeReading;

/// Until when a part may be proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeLimit {
    /// The shard's time at which the part was sent, as far as its delegate knew it.
    sent: Option<TimeReading>,
    /// How long it had left then.
    left_us: u32,
}

impl TimeLimit {
    /// For a part that is sent now.
    pub fn new(sent: Option<TimeReading>, left_us: u64) -> Self {
        Self { sent, left_us: left_us.try_into().unwrap_or(u32::MAX) }
    }

    /// The same, but with no more than `left_us` left.
    pub fn at_most(self, left_us: u64) -> Self {
        Self { left_us: self.left_us.min(left_us.try_into().unwrap_or(u32::MAX)), ..self }
    }

    /// For how long the part may still be proposed by a leader that gives a reading this age. It is 0 if that cannot tell.
    pub fn left_us(self, age_us: impl FnOnce(TimeReading) -> Option<u64>) -> u64 {
        self.sent.and_then(age_us).map_or(0, |age_us| u64::from(self.left_us).saturating_sub(age_us))
    }

    /// Whether its delegate should be told the leader's reading `now`.
    pub fn is_outdated(self, now: TimeReading, most_lag_us: u64) -> bool {
        self.sent
            .is_none_or(|sent| sent.ballot != now.ballot || now.time_us.abs_diff(sent.time_us) > most_lag_us)
    }
}
