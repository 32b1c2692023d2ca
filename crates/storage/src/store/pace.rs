//! How fast flushes and merges may write.
//!
//! The disk serves requests in turn, so the log's saves wait behind whatever else is queued. Replicas under
//! like loads reach their checkpoints together, and if they share a disk and all write at full speed, every
//! commit on it stalls. So background work goes only a few times as fast as data arrives, which spreads it
//! over the time that there is, and goes at full speed only when it has fallen behind.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Each flush and each merge may write this many times as fast as the store is written to.
const HEADROOM: f64 = 3.0;
const MIN_BYTES_PER_S: f64 = 2e6;

pub(super) struct Pace {
    bytes_per_s: Mutex<f64>,
    changed: Condvar,
}

impl Pace {
    pub fn new() -> Self {
        Self { bytes_per_s: Mutex::new(MIN_BYTES_PER_S), changed: Condvar::new() }
    }

    /// Sets the pace for a store that has taken in `bytes` over `time`.
    pub fn follow(&self, bytes: u64, time: Duration) {
        self.set(MIN_BYTES_PER_S.max(HEADROOM * bytes as f64 / time.as_secs_f64()));
    }

    /// Lifts the limit, until the next [`follow`](Self::follow).
    pub fn hurry(&self) {
        self.set(f64::INFINITY);
    }

    /// Sleeps until it is time for a writer, who last wrote at `last`, to write `bytes` more.
    pub fn wait(&self, last: Instant, bytes: usize) {
        let mut bytes_per_s = self.bytes_per_s.lock();
        loop {
            let due = last + Duration::from_secs_f64(bytes as f64 / *bytes_per_s);
            if due <= Instant::now() {
                return;
            }
            self.changed.wait_until(&mut bytes_per_s, due);
        }
    }

    fn set(&self, bytes_per_s: f64) {
        *self.bytes_per_s.lock() = bytes_per_s;
        self.changed.notify_all();
    }
}
