//! Blocks whose own lifetimes would make every attempt [outdated](crate::Notice::Outdated).

use std::sync::Arc;

use skein_data::{Part, Transaction};

use super::quotas::Footprint;
use super::{Delegate, Job};
use crate::context::Context;

const TTL_CHANGES_AT_ONCE: &str = "ERR the TTL of this lifetime changes before several shards can agree on it; \
    give whole seconds, or put the keys on one shard with hash tags";

/// A fault may outdate an attempt or two, but not this many with none of them quick.
const HOPELESS_ATTEMPTS: u8 = 6;

impl Delegate {
    /// Prepares a request for another attempt, after an outdated one that took `took_us`.
    #[cold]
    pub(super) fn revise_outdated(&mut self, job: &mut Job, took_us: u64, cx: &Context) {
        job.quickest_us = job.quickest_us.min(took_us.try_into().unwrap_or(u32::MAX));
        job.outdated_attempts = job.outdated_attempts.saturating_add(1);
        // A pipeline keeps such units apart.
        if job.parts[0].1.is_batch() {
            return;
        }
        let quickest_ms = u64::from(job.quickest_us) / 1_000;
        let read_back = job.parts.iter().flat_map(|(_, part)| part.lifetimes_read_back());
        let unsteady = read_back.filter(|&(_, steady_ms)| steady_ms <= quickest_ms);
        let Some((step, by_ms)) = unsteady.max_by_key(|&(_, steady_ms)| steady_ms) else { return };
        // A script has been shown its lifetimes as they are.
        let backdated = job.parts.iter().map(|(_, part)| part.backdated(by_ms).filter(|_| !job.is_script));
        if let Some(parts) = backdated.collect::<Option<Vec<_>>>() {
            for ((_, old), part) in job.parts.iter_mut().zip(parts) {
                *old = Arc::new(old.with_steps_of(part));
            }
        } else if job.outdated_attempts >= HOPELESS_ATTEMPTS {
            let mut failing = Transaction::join(job.parts.iter().map(|(_, part)| Part::clone(part)));
            failing.fail_at(step.clone(), TTL_CHANGES_AT_ONCE);
            let parts = failing.split(&cx.settings.slots).into_iter();
            job.parts = parts.map(|(shard, part)| (shard, Arc::new(part.into()))).collect();
            job.run_kind = None;
            self.recount(job);
        }
    }

    /// Has the quotas count a request for the shards that it has now.
    pub(super) fn recount(&mut self, job: &mut Job) {
        self.quotas.leave(job.footprint);
        let Footprint { bytes, is_sparse, .. } = job.footprint;
        job.footprint = Footprint::new(job.parts.iter().map(|(shard, _)| *shard), bytes, is_sparse);
        self.quotas.enter(job.footprint);
    }
}
