//! How much a delegate may have under way for a key of which a leader has complained.
//!
//! A leader [refuses](crate::delivery) what would wait too long at a key, but even a refused attempt costs log entries, and
//! holds its other keys for a round trip. So the delegate gives such a key a **window**, for the kind of claim that was
//! refused, and the requests beyond it wait here. The window halves with each complaint and grows with each answer. Below
//! one request it turns into a pause between them, so that any number of delegates can share a key, and only an
//! occasional probe goes to one that is held by a transaction in doubt.

use std::collections::VecDeque;
use std::mem::{Discriminant, discriminant};

use skein_data::{Claim, Key, Map};

use super::Job;
use crate::context::Context;
use crate::{Contention, Mark, Share};

/// A window grows by one request for this many answers.
const ANSWERS_PER_STEP: u32 = 4;

/// The longest pause, and the longest wait for a window that moves, in `patience_us`.
const LONGEST_PAUSE: u64 = 4;
const LONGEST_WAIT: u64 = 13;

/// A key, the way in which it is claimed, and whether across shards. Transactions of one shard take far less time there.
pub(super) type Use = (Key, Discriminant<Claim>, bool);

#[derive(Clone, Debug, Default)]
pub(super) struct HotKeys {
    windows: Map<Use, Window>,
    /// How many requests wait in them all.
    waiting: usize,
    /// The windows that may have room for one of those.
    opened: Vec<Use>,
    review_us: u64,
}

#[derive(Clone, Debug, Default)]
struct Window {
    /// In answers; see [`ANSWERS_PER_STEP`].
    size: u32,
    under_way: u32,
    pause_us: u64,
    resume_us: u64,
    /// Attempts before this one were sent before it last narrowed, so complaints about them are no news.
    narrowed_before: u64,
    complained_us: u64,
    /// Since when the key has been held by a transaction in doubt, if it is.
    stalled_since_us: Option<u64>,
    /// When it last stopped being so.
    freed_us: u64,
    /// Until then it is known to get more requests than it can serve, because one has had to be refused.
    overloaded_until_us: u64,
    queue: VecDeque<Job>,
}

/// What is to be done with a request.
pub(super) enum Admission {
    /// It may go, and then counts in these windows.
    Send(Vec<Use>),
    Wait(Use),
    Refuse,
}

impl Window {
    fn has_room(&self, cx: &Context) -> bool {
        self.under_way < self.size / ANSWERS_PER_STEP && cx.now_us >= self.resume_us
    }

    /// Once the queue is too long for all to be served in time, the newest go first, so that some are. The others are
    /// refused only at their deadline, which keeps their clients from asking again at once.
    fn pop(&mut self, cx: &Context) -> Option<Job> {
        if cx.now_us < self.overloaded_until_us { self.queue.pop_back() } else { self.queue.pop_front() }
    }

    /// A request waits for a failover, but not as long for its turn.
    fn is_worth_waiting(&self, job: &Job, cx: &Context) -> bool {
        let timing = &cx.timing;
        match (self.stalled_since_us, job.parked_us) {
            (Some(since_us), _) => cx.now_us - since_us <= timing.failover_us(),
            (None, Some(parked_us)) => {
                cx.now_us - parked_us.max(self.freed_us) <= LONGEST_WAIT * timing.patience_us
            }
            (None, None) => true,
        }
    }
}

fn uses(part: &Share) -> impl Iterator<Item = Use> {
    let is_cross_shard = part.ration_bytes.is_some();
    part.claims().into_iter().map(move |(key, claim)| (key, discriminant(&claim), is_cross_shard))
}

impl HotKeys {
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    #[inline]
    pub fn admit(&self, job: &Job, cx: &Context) -> Admission {
        if self.windows.is_empty() { Admission::Send(Vec::new()) } else { self.look_up(job, cx) }
    }

    fn look_up(&self, job: &Job, cx: &Context) -> Admission {
        let (mut open, mut shut) = (Vec::new(), None);
        for usage in job.parts.iter().flat_map(|(_, part)| uses(part)) {
            match self.windows.get(&usage) {
                None => {}
                Some(window) if window.has_room(cx) => open.push(usage),
                Some(window) if !window.is_worth_waiting(job, cx) => return Admission::Refuse,
                Some(_) => shut = shut.or(Some(usage)),
            }
        }
        shut.map_or(Admission::Send(open), Admission::Wait)
    }

    pub fn park(&mut self, usage: &Use, mut job: Job, cx: &Context) {
        job.parked_us.get_or_insert(cx.now_us);
        self.windows.get_mut(usage).expect("a request waits for a window that exists").queue.push_back(job);
        self.waiting += 1;
    }

    pub fn on_sent(&mut self, uses: &[Use]) {
        for usage in uses {
            self.windows.get_mut(usage).into_iter().for_each(|window| window.under_way += 1);
        }
    }

    /// `answered` says that the attempt has had its turn at all its keys.
    pub fn on_ended(&mut self, uses: Vec<Use>, answered: bool, cx: &Context) {
        for usage in uses {
            // The window may have been dropped since, and even made anew.
            let Some(window) = self.windows.get_mut(&usage) else { continue };
            if answered && window.stalled_since_us.take().is_some() {
                (window.freed_us, window.pause_us) = (cx.now_us, 0);
            } else if answered && window.pause_us > 0 {
                window.pause_us = (window.pause_us / 2).saturating_sub(cx.timing.patience_us / 2);
                window.resume_us = cx.now_us + window.pause_us;
            } else if answered && !window.has_room(cx) {
                window.size += 1;
            }
            window.under_way = window.under_way.saturating_sub(1);
            self.opened.extend((!window.queue.is_empty()).then_some(usage));
        }
    }

    /// A leader has refused `part` in the attempt `sequence`. The next attempt of any request will be `next_sequence`.
    pub fn on_complaint(
        &mut self,
        part: &Share,
        Contention { at, stalled_us }: Contention,
        [sequence, next_sequence]: [u64; 2],
        cx: &mut Context,
    ) {
        let key =
            part.steps.get(at as usize).map(|step| &step.key).or(part.token.as_ref().map(|token| &token.key));
        let Some(usage) = uses(part).find(|(other, ..)| Some(other) == key) else { return };
        let window = self
            .windows
            .entry(usage)
            .or_insert_with(|| Window { size: 4 * ANSWERS_PER_STEP, ..Window::default() });
        window.complained_us = cx.now_us;
        if sequence < window.narrowed_before {
            return;
        }
        cx.mark(Mark::KeyWindowNarrowed);
        window.narrowed_before = next_sequence;
        window.stalled_since_us = stalled_us.map(|stalled_us| cx.now_us.saturating_sub(stalled_us));
        if stalled_us.is_none() && window.size >= 2 * ANSWERS_PER_STEP {
            window.size /= 2;
        } else {
            let patience_us = cx.timing.patience_us;
            window.size = ANSWERS_PER_STEP;
            window.pause_us = (2 * window.pause_us).clamp(patience_us, LONGEST_PAUSE * patience_us);
            window.resume_us = cx.now_us + window.pause_us;
        }
    }

    /// The next request whose window has room for it. It may yet have to wait for another.
    pub fn poll(&mut self, cx: &Context) -> Option<Job> {
        while let Some(usage) = self.opened.last() {
            let window = self.windows.get_mut(usage).filter(|window| window.has_room(cx));
            if let Some(job) = window.and_then(|window| window.pop(cx)) {
                self.waiting -= 1;
                return Some(job);
            }
            self.opened.pop();
        }
        None
    }

    /// Ends pauses, drops the windows of keys that have cooled, and gives back the requests that should wait no longer.
    pub fn sweep(&mut self, cx: &mut Context) -> Vec<Job> {
        let reviews = cx.now_us >= self.review_us;
        cx.count_steps(self.windows.len() + if reviews { self.waiting } else { 0 });
        let (timing, mut released) = (&cx.timing, Vec::new());
        if reviews {
            self.review_us = cx.now_us + timing.patience_us;
        }
        self.windows.retain(|usage, window| {
            if cx.now_us - window.complained_us > timing.refuse_us {
                released.extend(window.queue.drain(..));
                return false;
            }
            for _ in 0..if reviews { window.queue.len() } else { 0 } {
                let job = window.queue.pop_front().expect("it has been counted");
                let stays = window.is_worth_waiting(&job, cx) && cx.now_us - job.came_us <= timing.refuse_us;
                if stays {
                    window.queue.push_back(job);
                } else {
                    window.overloaded_until_us = cx.now_us + LONGEST_PAUSE * timing.patience_us;
                    released.push(job);
                }
            }
            self.opened.extend((window.has_room(cx) && !window.queue.is_empty()).then(|| usage.clone()));
            true
        });
        self.waiting -= released.len();
        released
    }
}
