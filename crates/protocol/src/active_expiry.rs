//! Active expiry: deleting expired keys that no request touches, to reclaim their space.
//!
//! A leader periodically reads the due entries of its store's expiry index, and has its own delegate expire those
//! keys in small transactions, like any client. What it read may be stale, and it may be deposed at any moment. That
//! is harmless, because an expiry that is not due, or has already happened, changes nothing.

use std::collections::VecDeque;

use skein_data::Due;

use crate::context::Context;
use crate::delegate::Delegate;
use crate::delivery::Scheduler;
use crate::{Effect, Mark};

/// The keys in one transaction. It holds them all for a round, and takes its leader about a millisecond.
const KEYS_AT_ONCE: usize = 256;
/// The keys that one search of the expiry index finds at most.
const KEYS_PER_SEARCH: usize = 32 * KEYS_AT_ONCE;

#[derive(Clone, Debug, Default)]
pub(crate) struct ActiveExpiry {
    found: VecDeque<Due>,
    has_deadlines: bool,
    searching: bool,
    search_us: u64,
}

impl ActiveExpiry {
    pub fn on_found(&mut self, due: Vec<Due>, has_deadlines: bool) {
        if due.len() >= KEYS_PER_SEARCH {
            self.search_us = 0;
        }
        (self.found, self.has_deadlines, self.searching) = (due.into(), has_deadlines, false);
    }

    #[inline]
    pub fn advance(&mut self, scheduler: Option<&mut Scheduler>, delegate: &mut Delegate, cx: &mut Context) {
        if self.found.is_empty() && cx.now_us < self.search_us {
            return;
        }
        let Some(scheduler) = scheduler else { return self.found.clear() };
        scheduler.set_has_deadlines(self.has_deadlines);
        if self.searching || delegate.is_reaping() || !delegate.has_room(cx) {
            return;
        }
        if !self.found.is_empty() {
            cx.mark(Mark::ActivelyExpired);
            delegate.reap(self.found.drain(..KEYS_AT_ONCE.min(self.found.len())), cx);
        } else {
            (self.searching, self.search_us) = (true, cx.now_us + cx.timing.active_expiry_us);
            let now_ms = scheduler.time_ms(cx);
            cx.emit(Effect::FindDue { now_ms, most: KEYS_PER_SEARCH });
        }
    }
}
