//! Requests that have gone to a shard which does not serve their keys.
//!
//! The leader's notice names the new owners, and the request is split again. If there are none yet, its slots are sealed for a moment, and
//! it is sent again after a pause. A script is run again instead, since what it saw of lifetimes was in the former owner's time,
//! and its parts cannot be [joined](Transaction::join).

use std::sync::Arc;

use skein_data::{Answer, Database, KeySource, Part, SlotRange, Transaction};

use super::continuations::Requester;
use super::{Delegate, Job};
use crate::context::Context;
use crate::prepared::share;
use crate::{Event, Mark, PreparedPart, TxnId};

impl Delegate {
    /// The attempt is refused only by its outcome, since the leader that abandons it may yet be deposed.
    pub fn on_moved(&mut self, id: TxnId, hints: &[SlotRange], cx: &mut Context) {
        cx.learn_slots(hints);
        if let Some(attempt) = self.attempt_mut(id, cx) {
            attempt.is_misrouted = true;
        }
    }

    /// Ends the writes that were sent only to shards which have since been removed. This node was cut off for all the time that those
    /// were leaving, and now nobody knows the outcomes.
    pub(super) fn end_unanswerable(&mut self, cx: &mut Context) {
        if cx.settings.slots.roster().removed.is_empty() {
            return;
        }
        cx.count_steps(self.sent.len());
        let lost = self.sent.iter().filter(|(_, it)| {
            (it.job.writes && it.job.shards().all(|shard| cx.is_removed(shard)))
                || it.job.shards().any(|shard| cx.is_removed(shard) && it.awaits_fate(shard))
        });
        let mut lost = Vec::from_iter(lost.filter_map(|(&sequence, attempt)| match attempt.job.requester {
            Requester::Client(ticket) => Some((sequence, ticket)),
            _ => None,
        }));
        lost.sort_unstable();
        for (sequence, ticket) in lost {
            self.hang_up(self.id(sequence, cx), ticket, cx);
        }
    }

    /// Ends a client's attempt whose outcome it will never learn.
    pub(super) fn hang_up(&mut self, id: TxnId, ticket: crate::Ticket, cx: &mut Context) {
        if let Some(mut job) = self.finish(id, None, cx) {
            self.lines.end(&mut job);
            self.quotas.leave(job.footprint);
            cx.report(Event::Unanswerable(ticket));
        }
    }

    /// Continues a request whose attempt has changed nothing, because some shard did not serve its part.
    #[cold]
    pub(super) fn reroute(&mut self, mut job: Job, cx: &mut Context) {
        cx.mark(Mark::Rerouted);
        match &job.requester {
            // The new owner sees to its own keys, and a postponed request finds out by itself.
            Requester::Postponed(_) | Requester::ActiveExpiry => {
                return self.reply(job, Ok(Answer::Committed(Vec::new())), cx);
            }
            Requester::Walker(walker) if walker.walk.source != KeySource::Store => {
                return self.restart_walk(job, cx);
            }
            _ => {}
        }
        let misses_shards = job.parts[0].1.flushed().contains(Database::ZERO)
            && job.parts.len() != cx.settings.slots.active().count();
        if !misses_shards && job.parts.iter().all(|(shard, part)| part.is_for(*shard, &cx.settings.slots)) {
            job.misses = job.misses.saturating_add(1);
            job.not_before_us =
                cx.now_us + (u64::from(job.misses) * cx.timing.sweep_us / 2).min(cx.timing.patience_us);
            return self.held.push(job);
        }
        // A script's fetch is known only by its expectations.
        if job.is_script || job.parts.iter().any(|(_, part)| part.has_expectations()) {
            return self.reply(job, Ok(Answer::Stale(Box::default())), cx);
        }
        let mut transaction = Transaction::join(job.parts.iter().map(|(_, part)| Part::clone(part)));
        // Each member has an answer of its own, so their session must send them apart.
        if transaction.is_batch() && transaction.second_clock(&cx.settings.slots).is_some() {
            return self.reply(job, Ok(Answer::Stale(Box::default())), cx);
        }
        transaction.fail_if_two_clocks(&cx.settings.slots);
        let parts = transaction.split(&cx.settings.slots);
        let (is_sparse, is_urgent) = (job.footprint.is_sparse, job.is_urgent());
        let prepare = |part| {
            let mut part = PreparedPart::from(part);
            (part.is_sparse, part.is_urgent) = (is_sparse, is_urgent);
            Arc::new(part)
        };
        job.parts = parts.into_iter().map(|(shard, part)| (shard, prepare(part))).collect();
        share(&mut job.parts, job.unit_starts.as_deref());
        self.recount(&mut job);
        job.misses = 0;
        self.resume(job);
    }
}
