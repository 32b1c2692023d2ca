//! The memory budget that all client connections share.
//!
//! A connection holds a [`Reservation`] for as long as it exists. The total is shared between threads, so a frontend
//! knows at once when one of its clients exceeds the budget.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::stamps::BULK_BYTES;

/// More than one connection can hold, so that a single client is bounded only by its session's limits.
const LEAST_BUDGET_BYTES: usize = 256 << 20;

/// A close is seen behind this much input.
const MAX_READ_AHEAD_BYTES: usize = 32 << 20;

/// Reservations are rounded down to this, so that ordinary clients never touch the shared counters.
const UNIT_BYTES: usize = 4 << 10;

/// What all frontends of a node hold for their clients.
pub struct ClientMemory {
    budget_bytes: usize,
    total_bytes: AtomicUsize,
    /// How many connections there are in each [`size_class`].
    holders: [AtomicUsize; usize::BITS as usize],
}

/// One connection's share of the budget.
pub(crate) struct Reservation {
    memory: Arc<ClientMemory>,
    bytes: usize,
}

fn size_class(bytes: usize) -> Option<usize> {
    bytes.checked_ilog2().map(|class| class as usize)
}

impl ClientMemory {
    /// Clients may hold a quarter as much as the node's caches.
    pub fn new(memory_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            budget_bytes: LEAST_BUDGET_BYTES.max(memory_bytes as usize / 4),
            total_bytes: AtomicUsize::new(0),
            holders: std::array::from_fn(|_| AtomicUsize::new(0)),
        })
    }

    pub(crate) fn open(self: &Arc<Self>) -> Reservation {
        Reservation { memory: self.clone(), bytes: 0 }
    }

    pub(crate) fn is_over_budget(&self) -> bool {
        self.total_bytes.load(Relaxed) > self.budget_bytes
    }

    /// Whether eviction can stop. It frees some headroom, or the next read would start it again.
    pub(crate) fn has_room(&self) -> bool {
        self.total_bytes.load(Relaxed) <= self.budget_bytes / 8 * 7
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How far its connection may [read ahead](crate::read_ahead). That alone never overruns the budget.
    pub fn read_ahead_bytes(&self) -> usize {
        match self.memory.total_bytes.load(Relaxed) / (self.memory.budget_bytes / 4) {
            0 | 1 => MAX_READ_AHEAD_BYTES,
            2 => BULK_BYTES,
            _ => 0,
        }
    }

    /// Returns whether it has grown, and the node is over its budget.
    pub fn set(&mut self, bytes: usize) -> bool {
        let new = bytes / UNIT_BYTES * UNIT_BYTES;
        let (old, memory) = (std::mem::replace(&mut self.bytes, new), &self.memory);
        if new == old {
            return false;
        }
        size_class(new).into_iter().for_each(|class| _ = memory.holders[class].fetch_add(1, Relaxed));
        size_class(old).into_iter().for_each(|class| _ = memory.holders[class].fetch_sub(1, Relaxed));
        memory.total_bytes.fetch_add(new.wrapping_sub(old), Relaxed);
        new > old && memory.is_over_budget()
    }

    /// Whether it is among the largest on the node: true if none is over twice its size, and false if one is four times it.
    pub fn is_among_largest(&self) -> bool {
        let holders = &self.memory.holders;
        size_class(self.bytes)
            .is_some_and(|own| holders.iter().skip(own + 2).all(|count| count.load(Relaxed) == 0))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holding_counts_until_it_is_dropped_and_only_the_largest_are_blamed() {
        let memory = ClientMemory::new(0);
        let [mut small, mut medium, mut large, mut last] = [(); 4].map(|()| memory.open());
        assert!(!small.set(1 << 20) && !medium.set(60 << 20) && !large.set(120 << 20));
        assert!(last.set(100 << 20) && memory.is_over_budget());
        assert!(!last.set(99 << 20), "one that shrinks is not what overran the budget");
        assert_eq!([&small, &medium, &large].map(Reservation::is_among_largest), [false, true, true]);

        drop(large);
        assert!(memory.has_room());
        drop((medium, last));
        assert!(small.is_among_largest());
    }
}
