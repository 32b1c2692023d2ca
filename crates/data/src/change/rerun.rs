//! Running a decided part a second time, step by step, to see what it has done. The feed and keyspace events both do that.

use smallvec::{SmallVec, smallvec};

use crate::executor::Executor;
use crate::expiry::Expired;
use crate::{Budget, Cost, ExpiryOp, Key, Op, Output, Part, Space, Step, StepError};
use crate::{Timestamp, TokenWindow, Verdict, View};

/// Tells which steps of a part take effect and may write.
pub(crate) struct Writers<'a> {
    is_batch: bool,
    /// For each member.
    applied: SmallVec<[bool; 16]>,
    verdicts: &'a [Verdict],
}

impl<'a> Writers<'a> {
    pub fn of(part: &Part, verdicts: &'a [Verdict]) -> Self {
        let is_batch = part.is_batch();
        let applied = match is_batch {
            true => Verdict::by_member(verdicts).iter().map(|own| Verdict::are_applied(own)).collect(),
            false => smallvec![Verdict::are_applied(verdicts)],
        };
        Self { is_batch, applied, verdicts }
    }

    pub fn member(&self, step: &Step) -> u16 {
        if self.is_batch { step.member() as u16 } else { 0 }
    }

    #[inline]
    pub fn includes(&self, step: &Step) -> bool {
        (step.op.writes() || matches!(step.op, Op::Msetnx(_)))
            && !matches!(step.op, Op::Token(_))
            && self.applied.get(usize::from(self.member(step))) == Some(&true)
            && !self.was_skipped(step)
    }

    /// Whether it is an expiry that its transaction had no room for.
    fn was_skipped(&self, step: &Step) -> bool {
        expires(step).is_some() && self.output(step) == Some(&Output::Nil)
    }

    /// That of a step which is in no batch.
    pub fn output(&self, step: &Step) -> Option<&'a Output> {
        self.verdicts.iter().find_map(|verdict| {
            let Verdict::Yes(outputs) = verdict else { return None };
            let at = outputs.binary_search_by_key(&step.position, |(position, _)| *position).ok()?;
            Some(&outputs[at].1)
        })
    }
}

/// The deadline for which the step expires its key, if it does.
pub(crate) fn expires(step: &Step) -> Option<u64> {
    if let Some(&ExpiryOp::Expire(deadline_ms)) = step.expiry_op() { Some(deadline_ms) } else { None }
}

/// An executor that is exhausted only if the view gives up.
pub(crate) fn executor_for<'a>(
    part: &Part,
    (window, timestamp): (TokenWindow, Timestamp),
    view: &'a dyn View,
) -> Executor<'a> {
    let budget = Budget { limit_bytes: u64::MAX, allowance_bytes: u64::MAX };
    let mut executor = Executor::new(view, timestamp, window.time(), budget);
    executor.tariff = part.tariff();
    executor.guess_check.is_whole = part.output_quota_bytes.is_none();
    executor
}

/// Has `run` take a step on `key`. Also returns the expiry that the step has forestalled, by blindly replacing a key that had ended.
pub(crate) fn overwriting<T>(
    executor: &mut Executor,
    key: &Key,
    run: impl FnOnce(&mut Executor) -> Result<T, StepError>,
) -> Result<(Expired, T), StepError> {
    let mut ended = Expired::Nothing;
    if key.space == Space::Data
        && executor.written.get(key).is_none()
        && !executor.flushed.contains(key.database)
    {
        // No cost limit has bounded these records, so the executor must not keep them.
        let old = executor.view.try_get(key);
        executor.is_exhausted |= old.is_none();
        executor.charge(Cost::of(key, old.iter().flatten().next()).bytes)?;
        ended = old.flatten().map_or(ended, |old| Expired::of_whole(&old, executor.time));
    }
    let done = run(executor)?;
    Ok((if executor.written.get(key).is_some() { ended } else { Expired::Nothing }, done))
}
