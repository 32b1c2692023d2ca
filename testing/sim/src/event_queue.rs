//! The queue of future events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;

/// Yields items in order of time. Items with the same time come out in insertion order.
pub(crate) struct EventQueue<T> {
    /// The items are large, so the heap holds only their keys in the slab.
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    items: Slab<T>,
    added: u32,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), items: Slab::new(), added: 0 }
    }

    pub fn add(&mut self, at_us: u64, item: T) {
        self.added += 1;
        self.order.push(Reverse((at_us, self.added, self.items.insert(item) as u32)));
    }

    pub fn next_us(&self) -> Option<u64> {
        self.order.peek().map(|Reverse((at_us, ..))| *at_us)
    }

    /// The next item, if it is due by `until_us`.
    pub fn pop_due(&mut self, until_us: u64) -> Option<(u64, T)> {
        self.next_us().filter(|&at_us| at_us <= until_us)?;
        let Reverse((at_us, _, key)) = self.order.pop()?;
        Some((at_us, self.items.remove(key as usize)))
    }
}
