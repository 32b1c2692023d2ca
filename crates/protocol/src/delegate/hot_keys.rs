//! How much a delegate may have in flight for a key of which a leader has complained.
//!
//! A leader [refuses](crate::delivery) what would wait too long at a key, but even a refused attempt costs log entries, and
//! holds its other keys for a round trip. So the delegate gives such a key a **window**, for the [`Class`] of request that was
//! refused, and the requests beyond it [wait](super::waiting). The window halves with each complaint and grows with answers. Below
//! one request it turns into a pause between them, so that any number of delegates can share a key, and only an
//! occasional probe goes to one that is held by a transaction in doubt.

use std::mem::{Discriminant, discriminant};

use skein_data::{Claim, Key, Map};

use super::Job;
use super::waiting::Queues;
use crate::context::Context;
use crate::{Contention, Mark, PreparedPart};

/// A window grows by one request for this many answers, or more.
const ANSWERS_PER_STEP: u32 = 4;

/// A window narrows only to what serves its queue in this many of a congested key's round trips, which fit in a deadline.
const TURNS_BY_DEADLINE: usize = 5;
const HIGHEST_FLOOR: usize = 24;

/// The longest pause, in `patience_us`.
const LONGEST_PAUSE: u64 = 4;

/// What has a window: a key, and one class of the requests for it.
pub(super) type KeyClass = (Key, Class);

/// Transactions of one shard take far less time at a key than others, and reads and adds less than writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Class {
    OneShard(Discriminant<Claim>),
    TwoShards(Discriminant<Claim>),
    /// Each holds so many keys that one of every kind from every delegate would be too many.
    Wide,
}

#[derive(Clone, Debug, Default)]
pub(super) struct HotKeys {
    windows: Map<KeyClass, KeyWindow>,
}

#[derive(Clone, Debug, Default)]
struct KeyWindow {
    size: u32,
    /// Since it last changed.
    answers: u32,
    in_flight: u32,
    pause_us: u64,
    resume_us: u64,
    /// Attempts before this one were sent before it last narrowed, so complaints about them are no news.
    narrowed_before: u64,
    congested_us: u64,
    /// Since when the key has been held by a transaction in doubt, if it is.
    stalled_since_us: Option<u64>,
}

impl KeyWindow {
    fn has_room(&self, cx: &Context) -> bool {
        self.in_flight < self.size && cx.now_us >= self.resume_us
    }

    /// While the key is congested it grows by one request in a round trip, for only then do all delegates come to equal shares.
    fn grow(&mut self, cx: &Context) {
        let is_congested = cx.now_us - self.congested_us < cx.timing.failover_us();
        self.answers += 1;
        if self.answers >= ANSWERS_PER_STEP && (self.answers >= self.size || !is_congested) {
            (self.size, self.answers) = (self.size + 1, 0);
        }
    }
}

/// Those of a part of a transaction with `width` shards.
fn key_classes(part: &PreparedPart, width: usize) -> impl Iterator<Item = KeyClass> {
    let class = move |claim: &Claim| match width {
        1 => Class::OneShard(discriminant(claim)),
        2 => Class::TwoShards(discriminant(claim)),
        _ => Class::Wide,
    };
    part.claims().into_iter().map(move |(key, claim)| (key, class(&claim)))
}

impl HotKeys {
    /// The windows in which a request would count, or else one that has no room for it.
    pub fn admit(&self, job: &Job, queues: &Queues, cx: &Context) -> Result<Vec<KeyClass>, KeyClass> {
        if self.windows.is_empty() {
            return Ok(Vec::new());
        }
        let all = job.parts.iter().flat_map(|(_, part)| key_classes(part, job.parts.len()));
        let hot: Vec<_> = all.filter(|key_class| self.windows.contains_key(key_class)).collect();
        let shut = hot.iter().filter(|key_class| !self.has_room(key_class, cx));
        // Requests for the same keys must share a queue, or those in one could keep passing those in the other.
        let worst =
            shut.min_by_key(|key_class| (!self.is_lost(key_class, cx), !queues.has_any_for(key_class)));
        worst.cloned().map_or(Ok(hot), Err)
    }

    pub fn has_room(&self, key_class: &KeyClass, cx: &Context) -> bool {
        self.windows.get(key_class).is_none_or(|window| window.has_room(cx))
    }

    /// Whether a transaction in doubt has held the key for longer than a failover takes.
    pub fn is_lost(&self, key_class: &KeyClass, cx: &Context) -> bool {
        let since_us = self.windows.get(key_class).and_then(|window| window.stalled_since_us);
        since_us.is_some_and(|since_us| cx.now_us - since_us > cx.timing.failover_us())
    }

    pub fn on_sent(&mut self, key_classes: &[KeyClass]) {
        for key_class in key_classes {
            self.windows.get_mut(key_class).into_iter().for_each(|window| window.in_flight += 1);
        }
    }

    /// `answered` says that the attempt has had its turn at all its keys.
    pub fn on_ended(&mut self, key_classes: &[KeyClass], answered: bool, queues: &Queues, cx: &Context) {
        for key_class in key_classes {
            // The window may have been dropped since, and even made anew.
            let Some(window) = self.windows.get_mut(key_class) else { continue };
            if window.stalled_since_us.take_if(|_| answered).is_some() {
                window.pause_us = 0;
            } else if answered && window.pause_us > 0 {
                window.pause_us = (window.pause_us / 2).saturating_sub(cx.timing.patience_us / 2);
                window.resume_us = cx.now_us + window.pause_us;
            } else if answered && (queues.has_any_for(key_class) || !window.has_room(cx)) {
                window.grow(cx);
            }
            window.in_flight = window.in_flight.saturating_sub(1);
        }
    }

    /// A leader has refused `part` in the attempt `sequence`. The next attempt of any request will be `next_sequence`.
    pub fn on_congestion(
        &mut self,
        part: &PreparedPart,
        width: usize,
        Contention { at, stalled_us }: Contention,
        [sequence, next_sequence]: [u64; 2],
        queues: &Queues,
        cx: &mut Context,
    ) {
        let key =
            part.steps.get(at as usize).map(|step| &step.key).or(part.token.as_ref().map(|token| &token.key));
        let Some(key_class) = key_classes(part, width).find(|(other, ..)| Some(other) == key) else { return };
        let least = (queues.patient_len(&key_class) / TURNS_BY_DEADLINE).min(HIGHEST_FLOOR) as u32;
        let window =
            self.windows.entry(key_class).or_insert_with(|| KeyWindow { size: 4, ..KeyWindow::default() });
        window.congested_us = cx.now_us;
        if sequence < window.narrowed_before {
            return;
        }
        cx.mark(Mark::KeyWindowNarrowed);
        (window.narrowed_before, window.answers) = (next_sequence, 0);
        window.stalled_since_us = stalled_us.map(|stalled_us| cx.now_us.saturating_sub(stalled_us));
        if stalled_us.is_none() && (window.size >= 2 || least > 0) {
            window.size = least.max(window.size / 2);
        } else {
            let patience_us = cx.timing.patience_us;
            window.size = 1;
            window.pause_us = (2 * window.pause_us).clamp(patience_us, LONGEST_PAUSE * patience_us);
            window.resume_us = cx.now_us + window.pause_us;
        }
    }

    /// Drops the windows of keys that have cooled. One with a queue stays, or all of that would go out at once.
    pub fn sweep(&mut self, queues: &Queues, cx: &mut Context) {
        cx.count_steps(self.windows.len());
        let is_hot = |window: &KeyWindow| cx.now_us - window.congested_us <= cx.timing.refuse_us;
        self.windows.retain(|key_class, window| is_hot(window) || queues.has_any_for(key_class));
    }
}
