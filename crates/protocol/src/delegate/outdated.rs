//! Requests whose lifetimes would make every attempt [outdated](crate::Notice::Outdated).

use std::sync::Arc;

use skein_data::{Part, Precision, Step, Transaction};

use super::quotas::Footprint;
use super::{Delegate, Job, Requester};
use crate::Event;
use crate::context::Context;

const TTL_CHANGES_AT_ONCE: &str = "ERR the TTL of this lifetime changes before several shards can agree on it; \
    give whole seconds, or put the keys on one shard with hash tags";

/// A fault may outdate an attempt or two, but not this many with none of them quick.
const HOPELESS_ATTEMPTS: u8 = 6;

/// `TTL` rounds, so that of whole seconds outlasts this.
const HALF_SECOND_MS: u64 = 500;

/// If a tick has outdated this many attempts with `PTTL`s of several shards, the links are too slow. Their pipeline then goes shard by shard.
const MAX_MISSED_TICKS: u8 = 16;

impl Job {
    pub(super) fn has_several_exact_clocks(&self) -> bool {
        self.parts.iter().filter(|(_, part)| part.shows_time() == Some(Precision::Millis)).nth(1).is_some()
    }
}

impl Delegate {
    /// Prepares a request for another attempt, after an outdated one that took `took_us`.
    #[cold]
    pub(super) fn revise_outdated(&mut self, job: &mut Job, took_us: u64, cx: &mut Context) {
        job.quickest_us = job.quickest_us.min(took_us.try_into().unwrap_or(u32::MAX));
        if job.has_several_exact_clocks() {
            job.outdated_attempts = job.outdated_attempts.saturating_add(1);
            if job.outdated_attempts >= MAX_MISSED_TICKS {
                job.deadline_us = job.arrived_us;
            }
            return;
        }
        // A pipeline keeps such units apart.
        if job.parts[0].1.is_batch() {
            return;
        }
        let quickest_ms = u64::from(job.quickest_us) / 1_000;
        let read_back = job.parts.iter().flat_map(|(_, part)| part.lifetimes_read_back());
        let unsteady = read_back.map(|(_, steady_ms)| steady_ms).filter(|&ms| ms <= quickest_ms);
        let Some(by_ms) = unsteady.max() else { return };
        // A script has been shown its lifetimes as they are.
        let backdated = job.parts.iter().map(|(_, part)| part.backdated(by_ms).filter(|_| !job.is_script));
        if let Some(parts) = backdated.collect::<Option<Vec<_>>>() {
            for ((_, old), part) in job.parts.iter_mut().zip(parts) {
                *old = Arc::new(old.with_steps_of(part));
            }
        } else if let Some(step) = lifetime_at_fault(job, quickest_ms) {
            job.outdated_attempts += 1;
            if job.outdated_attempts == HOPELESS_ATTEMPTS {
                self.fail_for_lifetime(job, step, cx);
            }
        }
    }

    /// The error goes through the log, since a token must save it.
    fn fail_for_lifetime(&mut self, job: &mut Job, step: Step, cx: &mut Context) {
        let mut failing = Transaction::join(job.parts.iter().map(|(_, part)| Part::clone(part)));
        failing.fail_at(step, TTL_CHANGES_AT_ONCE);
        if let Requester::Client(ticket) = job.requester {
            cx.trace(|| Event::Failing(ticket, failing.steps[0].key.clone()));
        }
        let parts = failing.split(&cx.settings.slots).into_iter();
        job.parts = parts.map(|(shard, part)| (shard, Arc::new(part.into()))).collect();
        job.run_kind = None;
        self.recount(job);
    }

    /// Has the quotas count a request for the shards that it has now.
    pub(super) fn recount(&mut self, job: &mut Job) {
        self.quotas.leave(job.footprint);
        let Footprint { bytes, is_sparse, .. } = job.footprint;
        job.footprint = Footprint::new(job.parts.iter().map(|(shard, _)| *shard), bytes, is_sparse);
        self.quotas.enter(job.footprint);
    }
}

/// The step whose lifetime explains why the latest attempt was outdated. If whole seconds would last no longer, the cluster is only slow.
fn lifetime_at_fault(job: &Job, quickest_ms: u64) -> Option<Step> {
    let outdated = job.parts.iter().filter(|(shard, _)| job.outdated_at == Some(*shard));
    let mut read_back = outdated.flat_map(|(_, part)| part.lifetimes_read_back());
    let (step, _) =
        read_back.find(|&(_, steady_ms)| steady_ms <= quickest_ms && steady_ms <= HALF_SECOND_MS)?;
    Some(step.clone())
}
