//! The rate limiter for the writes of flushes and compactions.
//!
//! The disk serves requests in turn, so the log's saves wait behind whatever else is queued. Replicas under
//! like loads reach their checkpoints together, and if they share a disk and all write at full speed, every
//! commit on it stalls. So background work goes only a few times as fast as data arrives, which spreads it
//! over the time that there is, and goes faster only as it falls behind.

use skein_env::sync::{Condvar, Mutex};
use skein_env::time::{Duration, Instant};

use crate::files::BURST_BYTES;

/// A save may queue behind a burst, so bursts are as small as they can be at one in this time. Smaller ones than the least would
/// cost more syncs, and spare no save a wait worth mentioning.
const BURST_EVERY: Duration = Duration::from_millis(8);
const LEAST_BURST_BYTES: usize = 256 << 10;

/// A store that takes in this much is busy. A copy for a peer then gets half of a gigabit link, or this many times the intake, so that
/// it outruns the log and the compactions.
const BUSY_BYTES_PER_S: f64 = 250e3;
const BUSY_COPY_BYTES_PER_S: f64 = 60e6;
const COPY_HEADROOM: f64 = 10.0;

/// Selects the minimum rate of background writes, which applies however low the rate of foreground writes is.
#[derive(Clone, Copy)]
pub(super) enum Urgency {
    Routine,
    /// Much of the store is garbage. Small deletes can make a lot, and overwrites make more until the compaction has ended.
    Wasteful,
    /// Nothing is being written, so there is no save to hold up.
    Idle,
}

pub(super) struct RateLimiter {
    limit: Mutex<Limit>,
    changed: Condvar,
}

struct Limit {
    /// How fast the store is written to.
    bytes_per_s: f64,
    /// Multiplies the limit.
    haste: f64,
    urgency: Urgency,
}

impl Limit {
    /// For each flush and each compaction.
    fn bytes_per_s(&self) -> f64 {
        let (headroom, least) = match self.urgency {
            Urgency::Routine => (3.0, 2e6),
            Urgency::Wasteful => (8.0, 24e6),
            Urgency::Idle => (3.0, 200e6),
        };
        self.haste * f64::max(headroom * self.bytes_per_s, least)
    }
}

impl RateLimiter {
    pub fn new() -> Self {
        Self {
            limit: Mutex::new(Limit { bytes_per_s: 0.0, haste: 1.0, urgency: Urgency::Routine }),
            changed: Condvar::new(),
        }
    }

    /// Sets the rate for a store that has taken in `bytes` over `time`, and multiplies it by `haste`.
    pub fn follow(&self, bytes: u64, time: Duration, haste: f64) {
        self.set(bytes as f64 / time.as_secs_f64(), haste);
    }

    /// Lifts the limit, until the next [`follow`](Self::follow).
    pub fn unthrottle(&self) {
        self.set(0.0, f64::INFINITY);
    }

    pub fn set_urgency(&self, urgency: Urgency) {
        self.limit.lock().urgency = urgency;
        self.changed.notify_all();
    }

    /// How much to write and sync at once.
    pub fn burst_bytes(&self) -> usize {
        let bytes = self.limit.lock().bytes_per_s() * BURST_EVERY.as_secs_f64();
        (bytes as usize).clamp(LEAST_BURST_BYTES, BURST_BYTES)
    }

    /// How fast the store may be copied to a peer. While one replica is away, each commit waits for both of the others.
    pub fn copy_bytes_per_s(&self) -> f64 {
        let Limit { bytes_per_s, urgency, .. } = *self.limit.lock();
        let is_busy = bytes_per_s >= BUSY_BYTES_PER_S && !matches!(urgency, Urgency::Idle);
        if is_busy { BUSY_COPY_BYTES_PER_S.max(COPY_HEADROOM * bytes_per_s) } else { f64::INFINITY }
    }

    /// Sleeps until it is time for a writer, who last wrote at `last`, to write `bytes` more.
    pub fn wait(&self, last: Instant, bytes: usize) {
        let mut limit = self.limit.lock();
        loop {
            let due = last + Duration::from_secs_f64(bytes as f64 / limit.bytes_per_s());
            if due <= Instant::now() {
                return;
            }
            self.changed.wait_for(&mut limit, due.duration_since(Instant::now()));
        }
    }

    fn set(&self, bytes_per_s: f64, haste: f64) {
        let limit = &mut *self.limit.lock();
        (limit.bytes_per_s, limit.haste) = (bytes_per_s, haste);
        self.changed.notify_all();
    }
}

#[test]
fn a_copy_gives_way_only_to_a_busy_store_and_always_outruns_it() {
    let limiter = RateLimiter::new();
    let copy_at = |bytes| {
        limiter.follow(bytes, Duration::from_secs(1), 1.0);
        limiter.copy_bytes_per_s()
    };
    assert_eq!([1_000, 4_000_000, 50_000_000].map(copy_at), [f64::INFINITY, 60e6, 500e6]);
    limiter.set_urgency(Urgency::Idle);
    assert_eq!(copy_at(4_000_000), f64::INFINITY);
}
