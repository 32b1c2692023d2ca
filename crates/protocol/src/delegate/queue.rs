//! The requests that wait for one window.
//!
//! While all can be served, the oldest go first. Once one has waited in vain the queue is **overloaded**, and serving in
//! order would answer every client just as it gives up. So the newest go first.
//!
//! The newest also pass those that were held during a failover. These are late anyway, and would make bystanders late too.

use std::collections::VecDeque;

use super::Job;
use super::refusals::HOLD_US;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub(super) struct Queue {
    jobs: VecDeque<Job>,
    overloaded_until_us: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn is_overloaded(&self, cx: &Context) -> bool {
        cx.now_us < self.overloaded_until_us
    }

    pub fn push(&mut self, mut job: Job, cx: &Context) {
        job.parked_us.get_or_insert(cx.now_us);
        self.jobs.push_back(job);
    }

    pub fn pop(&mut self, cx: &Context) -> Option<Job> {
        let was_held = |job: &Job| job.parked_us > Some(job.came_us + cx.timing.patience_us);
        if self.is_overloaded(cx) || self.jobs.front().is_some_and(was_held) {
            self.jobs.pop_back()
        } else {
            self.jobs.pop_front()
        }
    }

    /// Takes out the requests that have waited in vain.
    pub fn expire(&mut self, has_expired: impl Fn(&Job) -> bool, cx: &mut Context) -> VecDeque<Job> {
        cx.count_steps(self.jobs.len());
        if !self.jobs.iter().any(&has_expired) {
            return VecDeque::new();
        }
        self.overloaded_until_us = cx.now_us + HOLD_US;
        let expired;
        (expired, self.jobs) = self.take_all().into_iter().partition(has_expired);
        expired
    }

    pub fn take_all(&mut self) -> VecDeque<Job> {
        std::mem::take(&mut self.jobs)
    }
}
