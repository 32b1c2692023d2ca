//! Waiting for records that are only on disk, without holding up the event loop.
//!
//! The host fetches most records before the leader sees their request. But it has not seen an inherited part, and a record may have left
//! the caches since. The store then [gives up](View::misses), and the request or transaction is set aside while the host fetches. Its keys
//! have rows in the [overlay](super::overlay) from before that fetch until it has run, so no write is missed and no record is lost again.
//!
//! A fetch is cheap at first, and many of those are under way together. One request at a time may go on to fetch more, which bounds
//! the memory. As with the [throttle](super::flow), this only delays steps that the scheduler is free to delay.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use skein_data::{Cost, Key, Map, View};

use super::flow::PartCosts;
use super::overlay::RowId;
use super::{Env, Fetcher, Scheduler};
use crate::context::Context;
use crate::{Effect, Fetch, Fetched, PreparedPart, Running, TxnId};

/// The others wait here, where those that are given up meanwhile cost no read.
const MAX_CHEAP_FETCHES: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Fetches {
    waiting: Map<TxnId, Waiting>,
    cheap: VecDeque<TxnId>,
    cheap_under_way: usize,
    expensive: VecDeque<TxnId>,
    /// The one that may hold many records, or large ones.
    holder: Option<TxnId>,
    /// Those that have met damage, and when each tries again.
    damaged: VecDeque<(u64, TxnId)>,
    ready: VecDeque<TxnId>,
}

#[derive(Clone, Debug)]
struct Waiting {
    part: Arc<PreparedPart>,
    /// The key at which its last run gave up.
    missed: Key,
    /// It pins them all.
    rows: BTreeSet<RowId>,
    cost: Cost,
    is_expensive: bool,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    /// It is in one of the queues.
    Listed,
    /// The fetch began after so many [reloads](super::Overlay::reload).
    Fetching(u64),
    /// It is back with the scheduler or the throttle.
    Resumed,
}

impl Fetches {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn get(&mut self, id: TxnId) -> &mut Waiting {
        self.waiting.get_mut(&id).expect("it is released only once it is neither listed nor fetching")
    }

    fn enqueue(&mut self, id: TxnId) {
        let waiting = self.get(id);
        waiting.stage = Stage::Listed;
        if !waiting.is_expensive {
            self.cheap.push_back(id);
        } else if self.holder.take_if(|holder| *holder == id).is_some() {
            self.expensive.push_front(id);
        } else {
            self.expensive.push_back(id);
        }
    }
}

impl Scheduler {
    /// Does some `work` for the request or transaction `id`. If the store gives up on a record, it is resumed once that is fetched.
    #[inline]
    pub(super) fn fetching_for<T>(
        &mut self,
        id: TxnId,
        store: &impl View,
        env: &mut Env,
        work: impl FnOnce(&mut Self, &mut Env) -> T,
    ) -> T {
        let (before, _running) = (store.miss_count(), Running::enter(id));
        let result = work(self, env);
        if store.miss_count() != before {
            self.fetcher().set_aside(id, store, env.cx);
        }
        result
    }

    /// Starts the fetches that may start, and resumes one that is over. Returns whether there was one.
    pub(super) fn advance_fetches(&mut self, store: &impl View, env: &mut Env) -> bool {
        self.fetcher().start_fetches(env.cx);
        let has_time = self.throttle.has_time(env.cx);
        let Some(id) = self.fetches.ready.pop_front_if(|_| has_time) else { return false };
        self.fetches.get(id).stage = Stage::Resumed;
        match self.throttle.take_back(id) {
            Some(request) if self.fetches.holder == Some(id) => {
                self.throttle.defer(id, request, true, env.cx)
            }
            Some(request) => self.resume(id, request, store, env),
            None => self.fetcher().release_fetched(id),
        }
        true
    }
}

impl Fetcher<'_> {
    #[cold]
    fn set_aside(&mut self, id: TxnId, store: &impl View, cx: &Context) {
        let open = self.open.get(&id).map(|open| &open.part);
        let Some(part) = open.or_else(|| self.throttle.just_deferred(id)).cloned() else { return };
        let Some(missed) = store.misses().and_then(|misses| misses.take_last()) else { return };
        if !self.throttle.set_aside(id, cx) {
            return;
        }
        let waiting = self.fetches.waiting.entry(id).or_insert_with(|| Waiting {
            part: part.clone(),
            missed: missed.clone(),
            rows: BTreeSet::new(),
            cost: Cost::default(),
            is_expensive: false,
            stage: Stage::Resumed,
        });
        waiting.is_expensive |=
            part.handling_bytes().max(waiting.cost.total_bytes()) > cx.settings.limits.cheap_bytes;
        (waiting.part, waiting.missed) = (part, missed);
        // Otherwise it is a resend, which takes the place of a copy that was given up.
        if waiting.stage == Stage::Resumed {
            self.fetches.enqueue(id);
        }
    }

    fn start_fetches(&mut self, cx: &mut Context) {
        while self.fetches.cheap_under_way < MAX_CHEAP_FETCHES
            && let Some(id) = self.fetches.cheap.pop_front()
        {
            self.start_fetch(id, false, cx);
        }
        while self.fetches.holder.is_none()
            && let Some(id) = self.fetches.expensive.pop_front()
        {
            self.fetches.holder = Some(id);
            self.start_fetch(id, true, cx);
        }
    }

    fn start_fetch(&mut self, id: TxnId, is_expensive: bool, cx: &mut Context) {
        cx.count_steps(1);
        if !self.throttle.holds(id) {
            return self.end_fetching(id);
        }
        let Waiting { part, missed, .. } = self.fetches.get(id);
        let (part, missed) = (part.clone(), missed.clone());
        let overwritten =
            cx.subscribers.wants_key_events().then(|| part.claimed_keys()).into_iter().flatten();
        self.pin_for(id, part.lookups().map(|(_, key)| key).chain(overwritten).chain([&missed]), cx);
        let (ballot, first) = (self.ballot, self.overlay.row(&missed));
        if !self.overlay.lacks(first) {
            return self.fetches.ready.push_back(id);
        }
        let waiting = self.fetches.get(id);
        waiting.stage = Stage::Fetching(self.overlay.reloads());
        let others = waiting.rows.iter().filter(|&&row| row != first && self.overlay.lacks(row));
        let keys = [&first].into_iter().chain(others).map(|&row| self.overlay.key(row).clone()).collect();
        self.fetches.cheap_under_way += usize::from(!is_expensive);
        cx.emit(Effect::Fetch(Box::new(Fetch { ballot, id, part, keys, is_expensive })));
    }

    fn pin_for<'a>(&mut self, id: TxnId, keys: impl Iterator<Item = &'a Key>, cx: &mut Context) {
        let rows = &mut self.fetches.get(id).rows;
        for key in keys {
            cx.count_steps(1);
            let row = self.overlay.row(key);
            if rows.insert(row) {
                self.overlay.pin(row);
            }
        }
    }

    pub fn on_fetched(&mut self, Fetched { fetch, records, further }: Fetched, cx: &mut Context) {
        let Fetch { ballot, id, keys, is_expensive, .. } = fetch;
        if ballot != self.ballot {
            return;
        }
        self.fetches.cheap_under_way -= usize::from(!is_expensive);
        let waiting = self.fetches.get(id);
        let is_valid =
            std::mem::replace(&mut waiting.stage, Stage::Listed) == Stage::Fetching(self.overlay.reloads());
        waiting.is_expensive |= records.len() < keys.len();
        if records.is_empty() && is_expensive {
            self.unpin_fetched(id);
            return self.fetches.damaged.push_back((cx.now_us + cx.timing.retry_us, id));
        }
        if records.is_empty() || !is_valid {
            return self.fetches.enqueue(id);
        }
        cx.count_steps(records.len());
        for (key, record) in keys.iter().zip(records) {
            waiting.cost += Cost::of(key, record.as_ref());
            self.overlay.fill(key, record);
        }
        self.pin_for(id, further.iter(), cx);
        self.fetches.ready.push_back(id);
    }

    /// Lets go of what was fetched for `id`, unless it has yet to run.
    pub(super) fn release_fetched(&mut self, id: TxnId) {
        let is_resumed = self.fetches.waiting.get(&id).is_some_and(|it| it.stage == Stage::Resumed);
        if is_resumed && !self.throttle.holds(id) {
            self.end_fetching(id);
        }
    }

    fn end_fetching(&mut self, id: TxnId) {
        self.unpin_fetched(id);
        self.fetches.waiting.remove(&id);
    }

    fn unpin_fetched(&mut self, id: TxnId) {
        self.fetches.holder.take_if(|holder| *holder == id);
        for row in std::mem::take(&mut self.fetches.get(id).rows) {
            if self.fetches.holder.is_none() {
                self.overlay.forget_if_large(row);
            }
            self.overlay.unpin(row);
        }
    }

    pub(super) fn sweep_fetches(&mut self, cx: &mut Context) {
        while let Some((_, id)) = self.fetches.damaged.pop_front_if(|(at_us, _)| *at_us <= cx.now_us) {
            self.fetches.enqueue(id);
        }
        cx.count_steps(self.fetches.waiting.len());
        // While the disk hangs, no queue moves.
        let mut given_up = Vec::new();
        for queue in [&mut self.fetches.cheap, &mut self.fetches.expensive] {
            given_up.extend(queue.iter().filter(|&&id| !self.throttle.holds(id)));
            queue.retain(|&id| self.throttle.holds(id));
        }
        given_up.into_iter().for_each(|id| self.end_fetching(id));
        Vec::from_iter(self.fetches.waiting.keys().copied())
            .into_iter()
            .for_each(|id| self.release_fetched(id));
    }
}
