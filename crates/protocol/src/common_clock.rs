//! The **common time**, by which leaders agree on the instant that they [hold](crate::delivery).
//!
//! It is the wall clock, unless another leader has shown a later time. Then it counts on from that. So two leaders differ by no
//! more than their wall clocks do, nor by more than their fastest recent message took. It decides only how close together the dates of
//! a transaction are. No order, lifetime or outcome rests on it.

use crate::shard_clock::DRIFT;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CommonClock {
    /// The best reading that was heard, and when, on the monotonic clock.
    heard: Option<(u64, u64)>,
}

impl CommonClock {
    /// The count from a reading runs slow, so it never passes the clock that it came from, and falls back to the wall clock in time.
    pub fn read(&self, monotonic_us: u64, wall_us: u64) -> u64 {
        let Some((reading_us, at_us)) = self.heard else { return wall_us };
        let elapsed_us = monotonic_us - at_us;
        wall_us.max(reading_us.saturating_add(elapsed_us - elapsed_us.div_ceil(DRIFT)))
    }

    pub fn hear(&mut self, reading_us: u64, monotonic_us: u64) {
        if reading_us > self.read(monotonic_us, 0) {
            self.heard = Some((reading_us, monotonic_us));
        }
    }
}
