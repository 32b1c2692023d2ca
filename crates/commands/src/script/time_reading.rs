//! What `TIME` tells a request's scripts, and for how long they may act on that.

use skein_data::script::MAX_TIME_AGE_US;

use crate::node::ScriptHost;

/// As in a request's deadline. A fetch and a commit must both fit, since the names of keys may depend on the time.
const ROUND_TRIPS: u64 = 12;

/// No more of the scripts' own running time is excused, since a pause of the process looks the same.
const MAX_RUNNING_US: u64 = 2_000_000;

/// This lets a large transaction cross a link of 2 Mbit/s.
const TRANSFER_US_PER_BYTE: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TimeReading {
    pub unix_us: u64,
    /// The same instant, or an earlier one.
    pub monotonic_us: u64,
    /// For how long the scripts have run on it.
    pub running_us: u64,
}

impl TimeReading {
    /// For this many scripts.
    pub fn new(scripts: u64, host: &dyn ScriptHost) -> Self {
        Self { monotonic_us: host.monotonic_us(), unix_us: host.reserve_unix_us(scripts), running_us: 0 }
    }

    /// The monotonic time by which a transaction of this size must take effect.
    pub fn lapse_us(self, bytes: usize, host: &dyn ScriptHost) -> u64 {
        self.monotonic_us + self.max_age_us(bytes, host)
    }

    /// Whether it is close enough to every instant at which these bytes can have been fetched.
    pub fn is_near(self, (sent_us, answered_us): (u64, u64), bytes: usize, host: &dyn ScriptHost) -> bool {
        let apart_us = self.monotonic_us.abs_diff(sent_us).max(self.monotonic_us.abs_diff(answered_us));
        apart_us < self.max_age_us(bytes, host)
    }

    fn max_age_us(self, bytes: usize, host: &dyn ScriptHost) -> u64 {
        let network_us = ROUND_TRIPS * host.round_trip_us() + bytes as u64 * TRANSFER_US_PER_BYTE;
        MAX_TIME_AGE_US + network_us + self.running_us.min(MAX_RUNNING_US)
    }
}
