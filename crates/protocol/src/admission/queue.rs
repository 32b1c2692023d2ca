//! One shard's queue of requests.
//!
//! A long queue is no reason to refuse: it may be a burst after a failover, whose clients would rather wait. It is full
//! only when its first request has missed its deadline, or when it uses too much memory.

use std::collections::VecDeque;

use crate::settings::DEADLINE_US;
use crate::{Prepared, Ticket};

/// However small its requests are, each takes a kilobyte or so.
const MAX_REQUESTS: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Queue {
    /// Each with the time of its arrival.
    waiting: VecDeque<(Ticket, Prepared, u64)>,
    pub bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn first(&self) -> Option<&Prepared> {
        self.waiting.front().map(|(_, request, _)| request)
    }

    pub fn is_overdue(&self, now_us: u64) -> bool {
        self.waiting.front().is_some_and(|&(.., arrived_us)| now_us.saturating_sub(arrived_us) > DEADLINE_US)
    }

    pub fn is_full(&self, now_us: u64) -> bool {
        self.waiting.len() >= MAX_REQUESTS || self.is_overdue(now_us)
    }

    pub fn push(&mut self, ticket: Ticket, request: Prepared, now_us: u64) {
        self.bytes += request.size_bytes();
        self.waiting.push_back((ticket, request, now_us));
    }

    pub fn pop(&mut self, now_us: u64) -> Option<(Ticket, Prepared)> {
        let (ticket, request, arrived_us) = self.waiting.pop_front()?;
        self.bytes -= request.size_bytes();
        Some((ticket, Prepared { waited_us: now_us.saturating_sub(arrived_us), ..request }))
    }
}
