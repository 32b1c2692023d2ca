//! Blocks whose own lifetimes would make every attempt [outdated](crate::Notice::Outdated).

use std::sync::Arc;

use skein_data::{Part, Transaction};

use super::quotas::Footprint;
use super::{Delegate, Job};
use crate::context::Context;

const LIFETIME_TOO_SHORT: &str = "ERR this lifetime ends before the block's shards can agree on its TTL; \
    give a longer one, or put the keys on one shard with hash tags";

impl Delegate {
    /// Prepares a request for another attempt, after an outdated one that took `took_us`.
    #[cold]
    pub(super) fn revise_outdated(&mut self, job: &mut Job, took_us: u64, cx: &Context) {
        job.quickest_us = job.quickest_us.min(took_us.try_into().unwrap_or(u32::MAX));
        // A script has seen its lifetimes, and a pipeline keeps such units apart.
        if job.is_script || job.parts[0].1.is_batch() {
            return;
        }
        let quickest_ms = u64::from(job.quickest_us) / 1_000;
        let read_back = || job.parts.iter().flat_map(|(_, part)| part.lifetimes_read_back());
        let too_short = read_back().find(|&(_, lifetime_ms, _)| lifetime_ms <= quickest_ms);
        if let Some((step, ..)) = too_short {
            let has_tried_often = cx.now_us - job.arrived_us > cx.timing.failover_us().max(4 * took_us);
            if has_tried_often {
                let mut failing = Transaction::join(job.parts.iter().map(|(_, part)| Part::clone(part)));
                failing.fail_at(step.clone(), LIFETIME_TOO_SHORT);
                let parts = failing.split(&cx.settings.slots).into_iter();
                job.parts = parts.map(|(shard, part)| (shard, Arc::new(part.into()))).collect();
                self.recount(job);
            }
        } else if let Some(by_ms) =
            read_back().map(|(.., steady_ms)| steady_ms).filter(|&ms| ms <= quickest_ms).max()
            && let Some(parts) =
                job.parts.iter().map(|(_, part)| part.backdated(by_ms)).collect::<Option<Vec<_>>>()
        {
            for ((_, old), part) in job.parts.iter_mut().zip(parts) {
                *old = Arc::new(old.with_steps_of(part));
            }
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
