//! A delegate's side of [optimistic reads](skein_multicast::WriteHistory) of several shards.
//!
//! An attempt that fails brings new watermarks, with which the next will hold unless its keys are written within a round trip. If that
//! fails too, or a leader finds a key being written, the read goes through the log. There it has a place in the order, and cannot starve.
//! So do the next reads of that key, for a time that doubles while it goes on being found so.

use skein_data::{Key, Level, Map, Precision, ShardId};
use skein_multicast::shows_only_records;
use smallvec::SmallVec;

use super::{Attempt, Delegate, Job};
use crate::context::Context;
use crate::{Mark, TxnId, Watermark};

/// The longest that a key's reads go straight to the log, in multiples of the shortest.
const LONGEST_PAUSE: u64 = 64;
const MAX_BUSY_KEYS: usize = 256;

/// A read with `PTTL`s of several shards gets this many times as many attempts, for a tick of any of them fails one.
const EXACT_CLOCKS_FACTOR: u8 = 8;

/// The keys that leaders have lately found being written. Each has the end of its pause, and the length.
#[derive(Clone, Debug, Default)]
pub(super) struct BusyKeys(Map<Key, (u64, u64)>);

/// The last watermark from each shard.
#[derive(Clone, Debug, Default)]
pub(crate) struct Watermarks(Map<ShardId, Watermark>);

/// What an optimistic attempt has for each of its parts.
#[derive(Clone, Debug)]
pub(super) struct Optimistic {
    /// These were known when it began. A later one would not do, even for a part that is sent again.
    pub watermarks: SmallVec<[Watermark; 4]>,
    /// The shards that have yet to reply or to fail it.
    pub awaited: SmallVec<[ShardId; 8]>,
    has_failed: bool,
}

impl Watermarks {
    pub fn hear(&mut self, shard: ShardId, watermark: Watermark) {
        let known = self.0.entry(shard).or_default();
        if known.term != watermark.term
            || (known.deliveries, known.time_ms) < (watermark.deliveries, watermark.time_ms)
        {
            *known = watermark;
        }
    }

    /// Begins an attempt.
    pub(super) fn for_attempt(&self, job: &Job) -> Box<Optimistic> {
        let watermarks = job.shards().map(|shard| self.0.get(&shard).copied().unwrap_or_default()).collect();
        Box::new(Optimistic { watermarks, awaited: job.shards().collect(), has_failed: false })
    }
}

impl BusyKeys {
    pub fn are_read_by(&self, job: &Job, cx: &Context) -> bool {
        let is_busy = |key| self.0.get(key).is_some_and(|&(until_us, _)| cx.now_us < until_us);
        !self.0.is_empty() && job.parts.iter().any(|(_, part)| part.claimed_keys().any(is_busy))
    }

    fn note(&mut self, key: Key, cx: &Context) {
        if self.0.len() < MAX_BUSY_KEYS || self.0.contains_key(&key) {
            let (until_us, pause_us) = self.0.entry(key).or_default();
            if cx.now_us >= *until_us {
                *pause_us = (2 * *pause_us).clamp(cx.timing.retry_us, LONGEST_PAUSE * cx.timing.retry_us);
                *until_us = cx.now_us + *pause_us;
            }
        }
    }

    pub fn sweep(&mut self, cx: &Context) {
        self.0.retain(|_, (until_us, _)| cx.now_us < *until_us + cx.timing.refuse_us);
    }
}

impl Optimistic {
    /// Notes word from `shard`. Returns whether the attempt has failed, and the next would have no watermark that is known to be too old.
    pub fn is_over_after(&mut self, shard: ShardId) -> bool {
        self.awaited.retain(|other| *other != shard);
        self.has_failed && self.awaited.is_empty()
    }
}

impl Job {
    /// Whether its next attempt may be optimistic.
    #[inline]
    pub(super) fn may_be_optimistic(&self, cx: &Context) -> bool {
        !self.writes
            && self.parts.len() > 1
            && self.turn.is_none()
            && cx.settings.level >= Level::DATABASES
            && self.failed_optimistic < self.most_optimistic_attempts(cx)
            && self.shows_only_records()
    }

    /// The `PTTL`s of just one shard are sure to pass in the log, where that shard is the reference.
    fn shows_only_records(&self) -> bool {
        let precision = if self.has_several_exact_clocks() { Precision::Millis } else { Precision::Seconds };
        self.parts.iter().all(|(_, part)| shows_only_records(part, precision))
    }

    fn most_optimistic_attempts(&self, cx: &Context) -> u8 {
        let factor = if self.has_several_exact_clocks() { EXACT_CLOCKS_FACTOR } else { 1 };
        factor * cx.settings.limits.optimistic_attempts
    }
}

impl Delegate {
    /// The leader of `shard` has failed an optimistic attempt.
    pub fn on_changed(&mut self, id: TxnId, shard: ShardId, being_written: Option<u32>, cx: &mut Context) {
        let Some(Attempt { job, sent_us, .. }) = self.attempt_mut(id, cx) else { return };
        let most_attempts = job.most_optimistic_attempts(cx);
        let Some(optimistic) = &mut job.optimistic else { return };
        let part = job.parts.iter().find(|(other, _)| *other == shard).map(|(_, part)| part);
        let busy = being_written.and_then(|at| Some(part?.steps.get(at as usize)?.key.clone()));
        if busy.is_some() {
            job.failed_optimistic = most_attempts;
        } else if !optimistic.has_failed {
            job.failed_optimistic += 1;
        }
        optimistic.has_failed = true;
        let is_last = job.failed_optimistic >= most_attempts;
        if is_last || optimistic.is_over_after(shard) {
            cx.mark(if is_last { Mark::ReadFellBack } else { Mark::ReadRepeated });
            // On slow links the log needs all the time that a request has.
            let spent_us = (cx.now_us - *sent_us).min(cx.timing.failover_us());
            (job.arrived_us, job.deadline_us) = (job.arrived_us + spent_us, job.deadline_us + spent_us);
            busy.into_iter().for_each(|key| self.busy_keys.note(key, cx));
            self.finish(id, None, cx).into_iter().for_each(|job| self.resume(job));
        }
    }
}
