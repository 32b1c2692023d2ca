//! Read-only transactions of several shards.
//!
//! They are ordered and voted on like any other, but may be [abandoned](super::abandoning) even after the vote. So the
//! delegate does not conclude from the votes. It waits for a reply from each leader, which also carries the values.

use skein_data::Verdict;

use super::reads::Reads;
use super::{Env, Open, Throttle};
use crate::context::Context;
use crate::{Decision, Mark, PreparedPart, TxnId};

/// Returns the verdict to vote, and the full verdict if that differs. Only the delegate needs the values of a read, so
/// unless they are tiny, votes and log entries carry only their sizes.
pub(super) fn withhold(
    part: &PreparedPart,
    verdict: Verdict,
    cx: &mut Context,
) -> (Verdict, Option<Verdict>) {
    match &verdict {
        Verdict::Yes(outputs)
            if part.is_cross_shard_read
                && verdict.output_bytes() as u64 > cx.settings.limits.cheap_bytes / 64 =>
        {
            cx.mark(Mark::OutputsWithheld);
            (Verdict::sizes_of(outputs), Some(verdict))
        }
        _ => (verdict, None),
    }
}

impl Reads {
    /// Sends the delegate this shard's reply to a read that has just been decided.
    pub fn answer_cross_shard_read(
        &mut self,
        id: TxnId,
        open: &mut Open,
        decision: &Decision,
        throttle: &mut Throttle,
        env: &mut Env,
    ) {
        let Ok(own) = open.proposed.destinations.binary_search(&env.cx.me.shard) else { return };
        // The reply waits for the proposal to commit. A successor then inherits the read, and never abandons it.
        let needs = open.index();
        // If this leader's vote could not count, the decision rests on a successor's, which may have seen later writes.
        let needed = open.progress.proposal().with_clock(decision.timestamp.counter);
        let vote_counts = open.progress.has_voted_for(decision.timestamp)
            && env.learner.held(env.cx.me.shard).covers(needed);
        // A delegate that receives only the sizes of the values retries the read.
        let verdict = open.withheld.take().filter(|_| vote_counts);
        let verdict = verdict.unwrap_or_else(|| decision.verdicts[own].clone());
        self.answer_once_committed(id, verdict, needs, throttle, env);
    }
}
