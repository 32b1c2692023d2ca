//! The one rule by which a node's threads batch their work.
//!
//! A polling thread starts a turn no sooner than the **batching delay** after it started the last one, and ignores its input
//! meanwhile, unless that is [a batch already](super::nap). The replica [sets its length](skein_protocol::TurnEnd::batching_delay_us).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The event loop sets it, and every polling thread follows it.
#[derive(Default)]
pub(crate) struct BatchingDelay(AtomicU64);

impl BatchingDelay {
    pub fn set(&self, length_us: u64) {
        self.0.store(length_us, Relaxed);
    }

    /// The least time from the start of one turn to the start of the next.
    pub fn length_us(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
