//! Keeping the run of a vote for the delivery, so that a leader runs a part once.
//!
//! From its vote to its delivery a transaction holds its lock, so only adds can change its keys meanwhile, and only those that it
//! has claimed as counters. Its writes to those are made again on the present values. The others stand as they are.
//!
//! This affects only the leader's overlay. Every replica still replays the part into its store, and checks the verdict.

use skein_data::{Applied, Claim, Timestamp, Verdict, View};

use super::open::KeptRun;
use super::{Open, Runner};
use crate::{Decision, TxnId};

/// A run that costs more is not kept, so that a transaction in doubt holds little more memory than its part.
const MAX_KEPT_BYTES: u64 = 8 << 10;

/// More steps than this are not searched for each counter.
const MAX_KEPT_STEPS: usize = 32;

impl Open {
    /// Keeps the run for a vote on `timestamp` if that saves work, and returns its verdict.
    pub(super) fn keep_run(&mut self, timestamp: Timestamp, run: Applied) -> Verdict {
        self.kept_run = None;
        let is_small = run.cost.total_bytes() + run.output_bytes <= MAX_KEPT_BYTES
            && self.part.steps.len() <= MAX_KEPT_STEPS;
        // Adds that follow a flush do not count from the present values.
        if !is_small || self.part.flushes() || !matches!(run.verdict, Verdict::Yes(_)) {
            return run.verdict;
        }
        let kept = KeptRun { timestamp, now_ms: self.proposed.window.now_ms, run };
        self.kept_run.insert(kept).run.verdict.clone()
    }
}

impl Runner<'_> {
    /// What a replay of a decided transaction would give, if that follows from the run of its vote.
    pub(super) fn take_kept_run(
        &mut self,
        id: TxnId,
        decision: &Decision,
        store: &impl View,
    ) -> Option<Applied> {
        let Open { kept_run, proposed, part, lock, .. } = self.open.get_mut(&id)?;
        let KeptRun { timestamp, now_ms, mut run } = kept_run.take()?;
        let is_same_run = timestamp == decision.timestamp
            && now_ms == proposed.window.now_ms
            && run.verdict == *proposed.own_verdict(decision);
        if !is_same_run {
            return None;
        }
        for (row, claim) in self.conflicts.claims(*lock) {
            if let Claim::Count(_) = claim {
                run.redo_adds(part, self.overlay.key(*row), self.overlay.record(*row, store)?, timestamp)?;
            }
        }
        Some(run)
    }
}
