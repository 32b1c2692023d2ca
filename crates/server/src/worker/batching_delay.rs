//! The one rule by which a node's threads batch their work.
//!
//! A wake-up or a packet costs as much as several transactions. So a polling thread starts a turn no sooner than the
//! **batching delay** after it started the last one, and ignores its input meanwhile.
//!
//! The delay is a fixed fraction of the latency that the node's requests have anyway. That makes it self-clocking. On a
//! fast network it is too short to apply. When the machine, the disk or the network is congested, latency rises, so
//! batches grow and the load falls. A request passes about eight turns and waits half a delay for each, so the delay
//! adds about a quarter of itself back to the latency from which it is computed, and cannot run away.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// The delay is the average latency divided by this.
const DELAYS_PER_LATENCY: u64 = 16;

pub(crate) static SYNC_US: AtomicU64 = AtomicU64::new(0);

/// A shorter sleep costs more than it saves.
const MIN_DELAY_US: u64 = 100;
const MAX_DELAY_US: u64 = 1_000;

/// With fewer requests in flight, there is nothing to batch.
const MIN_REQUESTS: usize = 4;

/// The moving average covers about this many requests.
const SAMPLES: u64 = 64;

#[derive(Default)]
pub(crate) struct BatchingDelay {
    requests: AtomicUsize,
    latency_us: AtomicU64,
}

/// The requests that one thread has started and finished since it last [reported](BatchingDelay::report).
#[derive(Default)]
pub(crate) struct Progress {
    started: usize,
    finished: usize,
    total_latency_us: u64,
}

impl Progress {
    pub fn start(&mut self) {
        self.started += 1;
    }

    pub fn finish(&mut self, latency_us: u64) {
        self.finished += 1;
        // The cap keeps a few requests that wait for a failed shard from slowing all the others.
        self.total_latency_us += latency_us.min(MAX_DELAY_US * DELAYS_PER_LATENCY);
    }
}

impl BatchingDelay {
    pub fn report(&self, Progress { started, finished, total_latency_us }: Progress) {
        self.requests.fetch_add(started.wrapping_sub(finished), Relaxed);
        if finished > 0 {
            // A race between two threads only loses a sample.
            let old_us = self.latency_us.load(Relaxed);
            self.latency_us
                .store((SAMPLES * old_us + total_latency_us) / (SAMPLES + finished as u64), Relaxed);
        }
    }

    /// The least time from the start of one turn to the start of the next.
    pub fn length_us(&self) -> u64 {
        let delay_us = self.latency_us.load(Relaxed) / knob!("DIV").unwrap_or(DELAYS_PER_LATENCY);
        let delay_us = knob!("SDIV").map_or(delay_us, |div| (SYNC_US.load(Relaxed) / div).min(MAX_DELAY_US));
        if delay_us >= MIN_DELAY_US && self.requests.load(Relaxed) >= MIN_REQUESTS { delay_us } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay after many requests, of which `in_flight` are always unanswered.
    fn delay_us(in_flight: usize, latency_us: impl Fn(u64) -> u64) -> u64 {
        let delay = BatchingDelay::default();
        delay.report(Progress { started: in_flight, ..Progress::default() });
        for request in 0..1_000 {
            let mut progress = Progress::default();
            progress.start();
            progress.finish(latency_us(request));
            delay.report(progress);
        }
        delay.length_us()
    }

    #[test]
    fn the_delay_follows_the_latency_and_spares_lone_clients_and_fast_networks() {
        assert!((480..=500).contains(&delay_us(50, |_| 8_000)));
        assert!((980..=MAX_DELAY_US).contains(&delay_us(50, |_| 900_000)));
        assert_eq!(delay_us(1, |_| 8_000), 0);
        assert_eq!(delay_us(50, |_| 1_000), 0);
    }

    #[test]
    fn a_few_stuck_requests_hardly_change_it() {
        assert!(delay_us(50, |request| if request % 20 == 0 { 800_000 } else { 4_000 }) < 300);
    }
}
