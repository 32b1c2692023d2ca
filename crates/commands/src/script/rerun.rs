//! A run of a request's scripts at a shard's leader.

use skein_data::Transaction;
use skein_data::script::{Eval, Rerun, Source};

use super::members;
use super::run::{CpuClock, Limits};
use crate::one_clock::OneClock;

/// Runs a request's scripts for its shard's leader; see [`RunScripts`](skein_data::script::RunScripts).
pub fn rerun(program: &Transaction, source: &dyn Source, unix_us: u64, allowance_bytes: u64) -> Rerun {
    rerun_by(None, program, source, unix_us, allowance_bytes)
}

/// As [`rerun`], for a host whose time is real. With its CPU clock the work is at least what the time was worth, and a
/// small allowance is a short time too.
pub fn rerun_by(
    clock: Option<CpuClock>,
    program: &Transaction,
    source: &dyn Source,
    unix_us: u64,
    allowance_bytes: u64,
) -> Rerun {
    let steps = (allowance_bytes / Eval::work_bytes(1)).min(Limits::INLINE.steps());
    let is_hurried = clock.is_some() && steps < Limits::INLINE.steps();
    let (limits, mut work) = (Limits::INLINE.with_steps(steps, is_hurried), 0);
    let mut one_clock = OneClock::for_pipeline(source.slots());
    let run = members::run(
        (program, None),
        source,
        (unix_us, clock.unwrap_or(&|| 0)),
        (limits, members::ROOM_AT_LEADER, &mut |steps| one_clock.admits(steps)),
        &mut work,
    );
    // Only the client's node can search for keys, ask other shards, or audit a denial.
    let run =
        run.filter(|run| run.patterns.is_empty() && run.counts.lacking.is_empty() && run.denied.is_empty());
    // A batch that is cut short would lose members which have their locks.
    let run =
        run.filter(|run| !program.is_batch() || members::count(&run.steps) == members::count(&program.steps));
    Rerun { steps: run.map(|run| run.steps), work_bytes: Eval::work_bytes(work) }
}
