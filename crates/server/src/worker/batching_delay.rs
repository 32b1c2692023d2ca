//! The one rule by which a node's threads batch their work.
//!
//! A wake-up or a packet costs as much as several transactions. So a polling thread starts a turn no sooner than the
//! **batching delay** after it started the last one, and ignores its input meanwhile.
//!
//! The delay is a third of the time that a save of the log takes, which makes it self-clocking. A save is one disk sync
//! and three wake-ups, so it slows down whenever the disk or the cores are congested. Batches then grow, and that lowers
//! the load. On an uncongested machine the delay is negligible or zero. A leader spaces its replication rounds by the
//! same measurement.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The measured time includes up to one delay, so the divisor must be well above 1 for the feedback to converge.
const DELAYS_PER_SAVE: u64 = 3;

/// A shorter sleep costs more than it saves.
const MIN_DELAY_US: u64 = 100;

/// Reads do not wait for the disk, and a slow one must not slow them without bound.
const MAX_DELAY_US: u64 = 2_000;

/// With fewer requests in flight, there is nothing to batch.
const MIN_REQUESTS: usize = 4;

/// The event loop sets it, and every polling thread follows it.
#[derive(Default)]
pub(crate) struct BatchingDelay(AtomicU64);

impl BatchingDelay {
    pub fn update(&self, requests_in_flight: usize, save_us: u64) {
        let delay_us = (save_us / DELAYS_PER_SAVE).min(MAX_DELAY_US);
        let pays = requests_in_flight >= MIN_REQUESTS && delay_us >= MIN_DELAY_US;
        self.0.store(if pays { delay_us } else { 0 }, Relaxed);
    }

    /// The least time from the start of one turn to the start of the next.
    pub fn length_us(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_the_saves_and_spares_lone_clients_and_fast_machines() {
        let delay = BatchingDelay::default();
        for (requests, save_us, delay_us) in
            [(50, 1_500, 500), (1, 1_500, 0), (50, 900_000, 2_000), (50, 200, 0)]
        {
            delay.update(requests, save_us);
            assert_eq!(delay.length_us(), delay_us);
        }
    }
}
