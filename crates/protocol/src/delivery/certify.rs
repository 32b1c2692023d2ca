//! Running a part on the leader's data, which gives its verdict and its writes. Nothing here changes that data.
//!
//! Each run has an [allowance](super::Throttle::allowance) from flow control. An open transaction that needs more is queued at the
//! throttle, and takes the same [step](super::Scheduler::step) again when it is served.

use skein_data::{
    Applied, BatchVerdict, MemberVerdict, Part, Rejection, StepError, Timestamp, TokenWindow, Verdict, View,
    replay, run_within,
};

use super::flow::{LOGGING_FACTOR, PartCosts};
use super::overlay::Located;
use super::{Env, Open, Runner, queues};
use crate::context::Context;
use crate::{Decision, PreparedPart, TxnId};

/// What a part is run for.
#[derive(Clone, Copy)]
pub(super) enum Run<'a> {
    /// For a vote on this timestamp.
    Vote(Timestamp),
    /// To see what that vote would be at this time of the shard.
    VoteAt(Timestamp, u64),
    /// For its writes, now that it is decided.
    Delivery(&'a Decision),
}

#[inline]
pub(super) fn is_skipped(id: TxnId, env: &Env) -> bool {
    env.cx.settings.skipped.iter().any(|name| *name == format!("{id:?}"))
}

/// A batch cannot be rejected as a whole, and nothing says which of its members is to blame.
#[cold]
fn rejection_of(part: &Part) -> Verdict {
    if part.is_batch() {
        let reject =
            |(index, member)| MemberVerdict { index, verdict: rejection_of(&member), first_reader: None };
        return Verdict::Batch(Box::new(BatchVerdict {
            members: part.members().map(reject).collect(),
            end: None,
        }));
    }
    let position = part.steps.first().map_or(0, |step| step.position);
    Verdict::No(Rejection::Failed { position, error: StepError::TooExpensive })
}

impl Runner<'_> {
    /// Runs an open transaction's part. Returns `None` if it is throttled.
    pub(super) fn certify(
        &mut self,
        id: TxnId,
        run: Run,
        store: &impl View,
        env: &mut Env,
    ) -> Option<Applied> {
        if self.throttle.holds(id) {
            return None;
        }
        if let Some(applied) =
            self.slots.run_by_slots(id, self.open, run).or_else(|| self.run_skipped(id, run, env))
        {
            return Some(applied);
        }
        let decision = if let Run::Delivery(decision) = run { Some(decision) } else { None };
        if decision.is_none() && !self.awaited.is_empty() {
            self.read_for_waiters(&self.open[&id].part.clone(), store, env.cx);
        }
        let kept = decision.and_then(|decision| self.take_kept_run(id, decision, store));
        let (Open { proposed, part, .. }, allowance) = (&self.open[&id], self.throttle.allowance(env));
        let known_bytes =
            part.handling_bytes().max(LOGGING_FACTOR * decision.map_or(0, Decision::size_bytes));
        let (budget, view) = (env.cx.settings.limits.budget(allowance), self.overlay.over(store));
        let window = proposed.window;
        let applied = match run {
            _ if known_bytes > allowance => None,
            _ if kept.as_ref().is_some_and(|kept| kept.cost.total_bytes() <= allowance) => kept,
            Run::Vote(timestamp) => run_within(budget, part, window, timestamp, &view),
            Run::VoteAt(timestamp, now_ms) => {
                run_within(budget, part, TokenWindow { now_ms, ..window }, timestamp, &view)
            }
            Run::Delivery(decision) => {
                replay(allowance, proposed.own_verdict(decision), part, window, decision.timestamp, &view)
            }
        };
        let mut applied = applied.filter(|run| part.logging_bytes(&run.verdict) <= allowance);
        if let Some(Decision { timestamp, verdicts, .. }) = decision {
            applied = applied.and_then(|run| {
                self.throttle.with_key_events(
                    (part, run),
                    (window, *timestamp),
                    Some(verdicts),
                    &view,
                    env.cx,
                )
            });
        }
        if applied.is_none() {
            self.throttle.charge_attempt(env.cx);
            self.throttle.defer(id, None, decision.is_some() || known_bytes > allowance, env.cx);
        }
        applied
    }

    /// What stands in for the run of a transaction that is [skipped](crate::Replica::skip).
    #[inline]
    pub(super) fn run_skipped(&self, id: TxnId, run: Run, env: &Env) -> Option<Applied> {
        is_skipped(id, env).then(|| {
            let Open { proposed, part, .. } = &self.open[&id];
            Applied::skipped(match run {
                Run::Delivery(decision) => proposed.own_verdict(decision).clone(),
                _ => rejection_of(part),
            })
        })
    }

    /// Certifies a part that is a whole transaction, and works out its writes, unless that would cost more than `allowance`.
    pub(super) fn run_alone(
        &mut self,
        part: &PreparedPart,
        window: TokenWindow,
        timestamp: Timestamp,
        allowance: u64,
        store: &impl View,
        env: &Env,
    ) -> Option<Applied> {
        self.run_alone_at((part, &self.overlay.locate(part)), window, timestamp, allowance, store, env)
    }

    /// The same for a part whose rows are known.
    pub(super) fn run_alone_at(
        &mut self,
        (part, located): (&PreparedPart, &Located),
        window: TokenWindow,
        timestamp: Timestamp,
        allowance: u64,
        store: &impl View,
        env: &Env,
    ) -> Option<Applied> {
        self.read_for_waiters(part, store, env.cx);
        let store = self.overlay.shortcut(part, store);
        let budget = env.cx.settings.limits.budget(allowance);
        let view = self.overlay.over(&store).for_part(located);
        let mut applied = run_within(budget, part, window, timestamp, &view)?;
        if part.logging_bytes(&applied.verdict) > allowance {
            return None;
        }
        applied.settle_alone(part, window);
        self.throttle.with_key_events((part, applied), (window, timestamp), None, &view, env.cx)
    }

    /// Keeps the stream entries that `part` may remove, if blocked clients wait for them.
    #[inline]
    pub(super) fn read_for_waiters(&mut self, part: &Part, store: &impl View, cx: &Context) {
        let Self { missed_entries, awaited, timekeeper, .. } = self;
        let bytes = missed_entries.read_for_waiters(part, awaited, queues!(self), timekeeper, store, cx);
        self.throttle.charge(bytes, cx);
    }
}
