//! The **common time**, by which leaders agree on the instant that they [hold](crate::delivery).
//!
//! It is the wall clock, unless another leader has shown a later time. Then it counts on from that. So two leaders differ by no
//! more than their wall clocks do, nor by more than their fastest recent message took. It decides only how close together the dates of
//! a transaction are. No order, lifetime or outcome rests on it.
//!
//! A count ends a minute after it was read from a wall clock, however often it is passed on. So a clock that has been corrected is forgotten.

use crate::CommonReading;
use crate::shard_clock::DRIFT;

/// How long a count lasts. By then it has fallen behind by more than most messages take.
const LIFETIME_US: u64 = 60_000_000;

/// Once a count has ended, a reading from this long before its end is not taken over. A reading stands still while it travels, so
/// leaders could pass it back and forth for ever. Any other is taken over however little is left, as its sender names instants by it.
const LAST_STRETCH_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CommonClock {
    /// The best reading that was heard, and when, on the monotonic clock.
    heard: Option<(CommonReading, u64)>,
    /// The end of the last count that has run out.
    ended_us: u64,
}

impl CommonClock {
    pub fn read(&self, monotonic_us: u64, wall_us: u64) -> CommonReading {
        let wall = CommonReading { time_us: wall_us, end_us: wall_us.saturating_add(LIFETIME_US) };
        self.count(monotonic_us).filter(|count| count.time_us > wall_us).unwrap_or(wall)
    }

    pub fn hear(&mut self, reading: CommonReading, monotonic_us: u64) {
        let count = self.count(monotonic_us);
        if let (Some((ended, _)), None) = (self.heard, count) {
            self.ended_us = ended.end_us;
        }
        let has_ended =
            (reading.end_us..reading.time_us.saturating_add(LAST_STRETCH_US)).contains(&self.ended_us);
        if !has_ended && count.is_none_or(|count| reading.time_us > count.time_us) {
            self.heard = Some((reading, monotonic_us));
        }
    }

    /// It runs slow, so it never passes the clock that it came from.
    fn count(&self, monotonic_us: u64) -> Option<CommonReading> {
        let (reading, at_us) = self.heard?;
        let elapsed_us = monotonic_us - at_us;
        let time_us = reading.time_us.saturating_add(elapsed_us - elapsed_us.div_ceil(DRIFT));
        (time_us < reading.end_us).then_some(CommonReading { time_us, ..reading })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_ends_although_it_is_passed_back_and_forth_without_rest() {
        const DELAY_US: u64 = 20_000;
        let mut clocks = [CommonClock::default(); 2];
        let mut sent = [clocks[0].read(0, 1_000 * LIFETIME_US), clocks[1].read(0, 0)];
        for now_us in (DELAY_US..LIFETIME_US + LAST_STRETCH_US).step_by(DELAY_US as usize) {
            clocks[0].hear(sent[1], now_us);
            clocks[1].hear(sent[0], now_us);
            sent = clocks.map(|clock| clock.read(now_us, now_us));
        }
        assert!(sent.iter().all(|reading| reading.time_us < 2 * LIFETIME_US), "{sent:?}");
    }

    /// Each hears all others, and each began with another reading of the wrong clock.
    #[test]
    fn counts_with_different_ends_do_not_keep_each_other_alive() {
        for delay_us in [1_000, 20_000, 300_000] {
            let mut clocks = [CommonClock::default(); 4];
            let mut sent = [0, 1, 700, 900_000].map(|us| clocks[0].read(0, 1_000 * LIFETIME_US + us));
            for now_us in (delay_us..LIFETIME_US + 5 * LAST_STRETCH_US).step_by(delay_us as usize) {
                for (to, from) in (0..4).flat_map(|to| (1..4).map(move |step| (to, (to + step) % 4))) {
                    clocks[to].hear(sent[from], now_us);
                }
                sent = clocks.map(|clock| clock.read(now_us, now_us));
            }
            assert!(sent.iter().all(|reading| reading.time_us < 2 * LIFETIME_US), "{delay_us}: {sent:?}");
        }
    }
}
