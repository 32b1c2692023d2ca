//! The injected delay, which simulates a network when all nodes share a machine.
//!
//! Nothing else in a node may depend on that setting. Timers follow measured round trips, as they must on a real
//! network.

use std::collections::VecDeque;
use std::time::Duration;

/// Holds each item for a fixed time.
pub struct DelayLine<T> {
    delay_us: u64,
    items: VecDeque<(u64, T)>,
}

impl<T> DelayLine<T> {
    /// An empty line.
    pub fn new(delay: Duration) -> Self {
        Self { delay_us: delay.as_micros() as u64, items: VecDeque::new() }
    }

    /// Whether there is no delay, so that items need not pass through it.
    pub fn is_off(&self) -> bool {
        self.delay_us == 0
    }

    /// When an item that is added now is due, unless there is no delay.
    pub(crate) fn end_us(&self, now_us: u64) -> Option<u64> {
        (!self.is_off()).then_some(now_us + self.delay_us)
    }

    /// Adds an item.
    pub fn push(&mut self, item: T, now_us: u64) {
        self.items.push_back((now_us + self.delay_us, item));
    }

    /// The next item, if it is due.
    pub fn pop(&mut self, now_us: u64) -> Option<T> {
        self.items.pop_front_if(|(due_us, _)| *due_us <= now_us).map(|(_, item)| item)
    }

    /// When the next item is due.
    pub fn due_us(&self) -> u64 {
        self.items.front().map_or(u64::MAX, |(due_us, _)| *due_us)
    }
}
