//! A [run of plain parts](PlainRun) writes what replaying them one by one does, and gets through no part that a replay would stop at.

use std::collections::VecDeque;

use skein_data::{PlainRun, View, Write};
use skein_protocol::Delivery;

use super::{CheckResult, Invariant, ensure};

/// What runs have written for the next deliveries of one job.
#[derive(Default)]
pub(crate) struct PlainRuns(VecDeque<Vec<Write>>);

impl PlainRuns {
    /// The first delivery that is `left` has been replayed with these `writes`, which `store` does not have yet.
    pub fn check(&mut self, left: &[Delivery], writes: &[Write], store: &impl View) -> CheckResult {
        let id = left[0].id;
        if self.0.is_empty() {
            let run = run_of(left);
            let parts = run.parts();
            self.0 = run.replay_on(store).into();
            let stop = self.0.len();
            ensure!(
                stop == parts,
                Invariant::StableVerdicts,
                "a run stops at {:?} for nothing",
                left[stop].id
            );
        }
        let by_run = self.0.pop_front();
        ensure!(
            by_run.as_ref().is_none_or(|by_run| by_run == writes),
            Invariant::StableVerdicts,
            "{id:?} writes {writes:?}, but in a run {by_run:?}"
        );
        Ok(())
    }
}

/// A store does not check a part that is marked as certified, so its data must bear the vote out.
pub(crate) fn check_certified(delivery: &Delivery, store: &impl View) -> CheckResult {
    let holds = !delivery.is_certified || delivery.apply(store).is_ok();
    ensure!(holds, Invariant::StableVerdicts, "{:?} would be applied unchecked, on other data", delivery.id);
    Ok(())
}

/// No replica's data contradicts a vote here. So this delivers a part again, now and at the end of time, on a `store` that has its writes.
pub(crate) fn check_contradiction(delivery: &Delivery, store: &impl View) -> CheckResult {
    let mut again = [Delivery { is_certified: false, ..delivery.clone() }];
    for now_ms in [delivery.proposed.window.now_ms, i64::MAX as u64] {
        again[0].proposed.window.now_ms = now_ms;
        let Some(by_run) = run_of(&again).replay_on(store).pop() else { continue };
        let replayed = again[0].apply(store);
        ensure!(
            replayed.as_ref().is_ok_and(|writes| *writes == by_run),
            Invariant::StableVerdicts,
            "a run would deliver {:?} again with {by_run:?}, where a replay gives {replayed:?}",
            delivery.id
        );
    }
    Ok(())
}

fn run_of(deliveries: &[Delivery]) -> PlainRun<'_> {
    let mut run = PlainRun::with_capacity(1);
    _ = deliveries.iter().all(|delivery| delivery.join(&mut run));
    run
}
