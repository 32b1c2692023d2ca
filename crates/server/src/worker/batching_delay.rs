//! How long a node's threads rest between their [turns](super).
//!
//! A wake-up costs as much as several transactions, and more in a virtual machine. So a node with many requests under
//! way takes a short **nap** after each turn, deaf to input, and then serves all that has gathered. A nap is a small
//! share of what requests wait anyway, so a lone client, or a fast network, gets none.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A request meets about a dozen naps, and sleeps through half of each.
const DELAYS_PER_WAIT: u64 = 10;

/// A shorter nap saves nothing.
const SHORTEST_DELAY_US: u64 = 100;

/// The least time from one turn's start to the next.
pub(crate) struct BatchingDelay {
    /// With fewer requests under way than this, too little would gather in a nap.
    least_requests: usize,
    longest_us: u64,
    length_us: AtomicU64,
}

impl BatchingDelay {
    /// On a machine with more nodes than cores, what one node spares shortens the waits at all the others.
    pub fn new(is_crowded: bool) -> Self {
        let (least_requests, longest_us) = if is_crowded { (4, 600) } else { (8, 300) };
        Self { least_requests, longest_us, length_us: 0.into() }
    }

    /// Fits the nap to how many requests are under way, and how long they have waited lately.
    pub fn fit(&self, requests: usize, wait_us: u64) {
        let delay_us = (wait_us / knob!("NAPDIV").unwrap_or(DELAYS_PER_WAIT))
            .min(knob!("NAP").unwrap_or(self.longest_us));
        let pays = requests >= self.least_requests && delay_us >= SHORTEST_DELAY_US;
        self.length_us.store(if pays { delay_us } else { 0 }, Relaxed);
    }

    /// 0 while none pays.
    pub fn length_us(&self) -> u64 {
        self.length_us.load(Relaxed)
    }
}
