//! The injected delay, which simulates a network when all nodes share a machine.
//!
//! Nothing else in a node may depend on that setting. Timers follow measured round trips, as they must on a real
//! network.

use std::collections::VecDeque;
use std::time::Duration;

/// Holds each item for a time that depends on the site at the other end. Sites have numbers, and 0 is the node's own.
pub struct DelayLine<T> {
    lanes: Box<[Lane<T>]>,
    is_off: bool,
}

struct Lane<T> {
    delay_us: u64,
    is_held: bool,
    items: VecDeque<(u64, T)>,
}

impl<T> DelayLine<T> {
    /// An empty line, with a delay for each site.
    pub fn new(delays: &[Duration]) -> Self {
        let lane =
            |delay: &Duration| Lane { delay_us: delay.as_micros() as u64, is_held: false, items: [].into() };
        Self { lanes: delays.iter().map(lane).collect(), is_off: delays == [Duration::ZERO] }
    }

    /// Whether there is no delay, so that items need not pass through it.
    pub fn is_off(&self) -> bool {
        self.is_off
    }

    /// Nothing is due for the sites with these bits, until the next call.
    pub(crate) fn hold(&mut self, sites: u32) {
        self.lanes.iter_mut().enumerate().for_each(|(site, lane)| lane.is_held = sites >> site & 1 == 1);
    }

    /// When an item that is added now is due, unless there is no delay.
    pub(crate) fn end_us(&self, site: usize, now_us: u64) -> Option<u64> {
        (!self.is_off).then(|| now_us + self.lanes[site].delay_us)
    }

    /// Adds an item.
    pub fn push(&mut self, site: usize, item: T, now_us: u64) {
        let lane = &mut self.lanes[site];
        lane.items.push_back((now_us + lane.delay_us, item));
    }

    /// The next item, if it is due.
    pub fn pop(&mut self, now_us: u64) -> Option<T> {
        let lane = self.lanes.iter_mut().find(|lane| lane.due_us() <= now_us)?;
        lane.items.pop_front().map(|(_, item)| item)
    }

    /// What [`pop`](Self::pop) would return.
    pub(crate) fn peek(&self, now_us: u64) -> Option<&T> {
        self.lanes.iter().find(|lane| lane.due_us() <= now_us)?.items.front().map(|(_, item)| item)
    }

    /// When the next item is due.
    pub fn due_us(&self) -> u64 {
        self.lanes.iter().map(Lane::due_us).min().unwrap_or(u64::MAX)
    }
}

impl<T> Lane<T> {
    fn due_us(&self) -> u64 {
        self.items.front().filter(|_| !self.is_held).map_or(u64::MAX, |(due_us, _)| *due_us)
    }
}
