//! Readings of a shard's time, which counts elapsed time on its replicas' monotonic clocks.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Ballot;

/// Two monotonic clocks differ in speed by less than one part in this many. An estimate runs slow by as much.
pub const DRIFT: u64 = 1_024;

/// How often the token clock is sampled while a token is kept. A token may stay for one such interval longer.
const SAMPLES: u64 = 16;

/// A lower bound on the shard's time, at the moment when it was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimeReading {
    /// The ballot of the leader whose count this is.
    pub ballot: Ballot,
    /// The time.
    pub time_us: u64,
}

impl TimeReading {
    /// The lower bound once another clock than the leader's has counted `elapsed_us`.
    pub fn after(self, elapsed_us: u64) -> Self {
        Self { time_us: self.time_us + elapsed_us - elapsed_us / DRIFT, ..self }
    }
}

/// Samples of the token clock, as pairs of the shard's time and the token clock, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TokenHistory(VecDeque<(u64, u64)>);

impl TokenHistory {
    /// Whether it is time for another sample.
    pub fn is_due(&self, now_ms: u64, keep_ms: u64) -> bool {
        self.0.back().is_none_or(|&(at_ms, _)| now_ms > at_ms + keep_ms / SAMPLES)
    }

    /// Takes a sample if one is due. Returns the token clock as it was at least `keep_ms` ago.
    pub fn record(&mut self, now_ms: u64, token_clock_ms: u64, keep_ms: u64) -> u64 {
        if self.is_due(now_ms, keep_ms) {
            self.0.push_back((now_ms, token_clock_ms));
        }
        let is_old = |&(at_ms, _): &(u64, u64)| at_ms + keep_ms + keep_ms / DRIFT < now_ms;
        while self.0.get(1).is_some_and(is_old) {
            self.0.pop_front();
        }
        self.0.front().filter(|sample| is_old(sample)).map_or(0, |&(_, clock_ms)| clock_ms)
    }
}
