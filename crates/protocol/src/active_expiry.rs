//! Active expiry: deleting expired keys that no request touches, to reclaim their space.
//!
//! A leader periodically reads the due entries of its store's expiry index, and has its own delegate expire those
//! keys in small transactions, like any client. What it read may be stale, and it may be deposed at any moment. That
//! is harmless, because an expiry that is not due, or has already happened, changes nothing.
//!
//! If a search finds as many as it may, the next go on behind it while those are expired, until that **pass** has reached the
//! present. If a hash has more due fields than one step removes, the next search comes at once. One transaction is in flight, and more only as far as writers have run up a [debt](crate::delivery) meanwhile.

use std::collections::VecDeque;

use skein_data::Due;

use crate::context::Context;
use crate::delegate::Delegate;
use crate::delivery::Scheduler;
use crate::{Effect, Mark};

/// One search of the expiry index finds at most the keys for this many transactions.
const TRANSACTIONS_PER_SEARCH: usize = 32;
/// The most transactions in flight.
const MAX_IN_FLIGHT: usize = 64;
/// Searches are this many times as frequent while somebody waits for keyspace events.
const HASTE_FOR_EVENTS: u64 = 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct ActiveExpiry {
    found: VecDeque<Due>,
    has_deadlines: bool,
    /// How many keys this pass has found that the shard serves. No others can be expired, so they must not hold writers back.
    served: usize,
    /// Those would fill a search, in this pass or, until it ends, in the one before.
    is_behind: bool,
    /// Where the pass goes on.
    last: Option<Due>,
    /// The most that the search under way may find.
    searching: Option<usize>,
    search_us: u64,
}

impl ActiveExpiry {
    /// `screen` takes out the keys that the shard does not serve.
    pub fn on_found(&mut self, mut due: Vec<Due>, has_deadlines: bool, screen: impl FnOnce(&mut Vec<Due>)) {
        let most = self.searching.take().unwrap_or(usize::MAX);
        let (is_full, earlier) = (due.len() >= most, if self.last.is_some() { self.served } else { 0 });
        self.last = due.last().filter(|_| is_full).cloned();
        screen(&mut due);
        self.served = earlier + due.len();
        self.is_behind = self.served >= most || (is_full && self.is_behind);
        self.found.extend(due);
        self.has_deadlines = has_deadlines;
    }

    #[inline]
    pub fn advance(&mut self, scheduler: Option<&mut Scheduler>, delegate: &mut Delegate, cx: &mut Context) {
        if delegate.take_fields_left() {
            self.search_us = 0;
        }
        if self.found.is_empty() && !self.is_behind && self.last.is_none() && cx.now_us < self.search_us {
            return scheduler
                .into_iter()
                .for_each(|scheduler| scheduler.throttle.expiry_debt.set_behind(false));
        }
        let Some(scheduler) = scheduler else {
            (self.last, self.is_behind) = (None, false);
            return self.found.clear();
        };
        scheduler.set_has_deadlines(self.has_deadlines);
        if self.has_deadlines {
            crate::group::outages::leave_time(cx);
        }
        let debt = &mut scheduler.throttle.expiry_debt;
        debt.pay(delegate.take_reaped());
        debt.set_behind(self.is_behind);
        let at_once = cx.settings.limits.expired_at_once;
        let (in_flight, most) =
            (MAX_IN_FLIGHT.min(1 + debt.keys() / at_once), TRANSACTIONS_PER_SEARCH * at_once);
        while !self.found.is_empty() && delegate.reaping() < in_flight && delegate.has_room(cx) {
            cx.mark(Mark::ActivelyExpired);
            delegate.reap(self.found.drain(..at_once.min(self.found.len())), cx);
        }
        let wants_more = match self.last {
            Some(_) => self.found.len() < most,
            None => self.found.is_empty() && delegate.reaping() == 0 && delegate.has_room(cx),
        };
        if wants_more && self.searching.is_none() {
            let haste = if cx.subscribers.wants_key_events() { HASTE_FOR_EVENTS } else { 1 };
            (self.searching, self.search_us) = (Some(most), cx.now_us + cx.timing.active_expiry_us / haste);
            let (time, after) = (scheduler.time(cx), self.last.clone());
            cx.emit(Effect::FindDue { after, time, most });
        }
    }
}
