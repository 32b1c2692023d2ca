//! Rate-limiting refusals, to prevent retry storms.
//!
//! A refused client retries within milliseconds, so during an outage quick refusals multiply the traffic until it takes
//! the processor from other clients. So only a few are sent at once. The others are delayed until their requests are
//! [`HOLD_US`] old, which bounds how often one connection can retry.

use std::collections::BTreeMap;

use super::Job;
use crate::context::Context;
use crate::{Mark, Refusal};

/// Short enough for a client's timeout and its pool of connections, and several times its pause before it asks again.
pub(super) const HOLD_US: u64 = 150_000;

/// A token bucket for immediate refusals: one token in each interval, and at most this many.
const INTERVAL_US: u64 = 20_000;
const BURST: u64 = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Refusals {
    /// When the bucket will be full again.
    earned_us: u64,
    /// By the time at which each is due, and a serial number.
    delayed: BTreeMap<(u64, u64), (Job, Refusal)>,
    serial: u64,
}

impl Refusals {
    pub fn waiting(&self) -> usize {
        self.delayed.len()
    }

    /// Whether to delay a refusal. It is never delayed if that would hold up replies to the client's other commands.
    pub fn must_delay(&mut self, job: &Job, cx: &Context) -> bool {
        if !job.is_last || cx.now_us >= job.arrived_us + HOLD_US {
            return false;
        }
        let has_allowance = self.earned_us < cx.now_us + BURST * INTERVAL_US;
        if has_allowance {
            self.earned_us = self.earned_us.max(cx.now_us) + INTERVAL_US;
        }
        !has_allowance
    }

    pub fn delay(&mut self, job: Job, refusal: Refusal, cx: &mut Context) {
        cx.mark(Mark::RefusalDelayed);
        self.serial += 1;
        self.delayed.insert((job.arrived_us + HOLD_US, self.serial), (job, refusal));
    }

    /// The next refusal that is due.
    pub fn poll(&mut self, cx: &Context) -> Option<(Job, Refusal)> {
        self.delayed.first_entry().filter(|first| first.key().0 <= cx.now_us).map(|first| first.remove())
    }
}
