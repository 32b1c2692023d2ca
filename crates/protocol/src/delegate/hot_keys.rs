//! How much a delegate may have under way for a key of which a leader has complained.
//!
//! A leader [refuses](crate::delivery) what would wait too long at a key, but even a refused attempt costs log entries, and
//! holds its other keys for a round trip. So the delegate gives such a key a **window**, for the kind of claim that was
//! refused, and the requests beyond it wait here. The window halves with each complaint and grows with each answer. Below
//! one request it turns into a pause between them, so that any number of delegates can share a key, and only an
//! occasional probe goes to one that is held by a transaction in doubt.

use std::mem::{Discriminant, discriminant};

use skein_data::{Claim, Key, Map};

use super::Job;
use super::queue::Queue;
use super::refusals::HOLD_US;
use crate::context::Context;
use crate::{Contention, Mark, Share};

/// A window grows by one request for this many answers.
const ANSWERS_PER_STEP: u32 = 4;

/// The longest pause, in `patience_us`.
const LONGEST_PAUSE: u64 = 4;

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
    queue: Queue,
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

    /// Which requests have waited long enough. A wait for a transaction in doubt counts from the start of the doubt.
    fn expiry(&self, cx: &Context) -> impl Fn(&Job) -> bool + use<> {
        let (now_us, freed_us) = (cx.now_us, self.freed_us);
        let patience_us = if self.queue.is_overloaded(cx) { HOLD_US } else { cx.timing.failover_us() };
        let is_lost = self.stalled_since_us.map(|since_us| now_us - since_us > cx.timing.failover_us());
        move |job| {
            let patience_us = if job.is_impatient { HOLD_US } else { patience_us };
            is_lost.unwrap_or(job.parked_us.is_some_and(|at_us| now_us - at_us.max(freed_us) > patience_us))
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
                Some(window) if window.expiry(cx)(job) => return Admission::Refuse,
                Some(_) => shut = shut.or(Some(usage)),
            }
        }
        shut.map_or(Admission::Send(open), Admission::Wait)
    }

    pub fn park(&mut self, usage: &Use, job: Job, cx: &Context) {
        self.windows.get_mut(usage).expect("a request waits for a window that exists").queue.push(job, cx);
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
            if let Some(since_us) = window.stalled_since_us.take_if(|_| answered) {
                // Behind a longer doubt nobody has been waiting, and an add that passes it must not extend the others' waits.
                if cx.now_us - since_us <= cx.timing.failover_us() {
                    window.freed_us = cx.now_us;
                }
                window.pause_us = 0;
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
            if let Some(job) = window.and_then(|window| window.queue.pop(cx)) {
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
        cx.count_steps(self.windows.len());
        let (now_us, refuse_us, mut released) = (cx.now_us, cx.timing.refuse_us, Vec::new());
        if reviews {
            self.review_us = now_us + cx.timing.patience_us;
        }
        self.windows.retain(|usage, window| {
            if now_us - window.complained_us > refuse_us {
                released.extend(window.queue.take_all());
                return false;
            }
            if reviews {
                let has_expired = window.expiry(cx);
                released.extend(
                    window.queue.expire(|job| has_expired(job) || now_us - job.came_us > refuse_us, cx),
                );
            }
            self.opened.extend((window.has_room(cx) && !window.queue.is_empty()).then(|| usage.clone()));
            true
        });
        self.waiting -= released.len();
        released
    }
}
