//! Running many seeds, on several threads.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;

use crate::{Coverage, Run, Violation};

/// A sweep stops once this many seeds have failed. Load runs that only miss a bound on speed do not count, because how many
/// do is the result.
const MAX_FAILURES: usize = 20;

/// The results of many seeds.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many were run.
    pub seeds: u64,
    /// How many events they had in all.
    pub events: u64,
    /// How many requests they had in all.
    pub requests: u64,
    /// What they reached.
    pub coverage: Coverage,
    /// The seeds that failed, in order.
    pub failures: Vec<(u64, Violation)>,
}

impl Summary {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.events += run.events;
        self.requests += run.requests;
        self.coverage += &run.coverage;
        self.failures.extend(run.violation.map(|violation| (seed, violation)));
    }
}

/// Runs `seeds` with `run` on `jobs` threads, and shows `progress` the summary so far after each.
pub fn sweep(
    seeds: Range<u64>,
    jobs: NonZeroUsize,
    run: impl Fn(u64) -> Run + Sync,
    mut progress: impl FnMut(&Summary),
) -> Summary {
    let (next, mut summary) = (AtomicU64::new(seeds.start), Summary::default());
    std::thread::scope(|scope| {
        let (sender, runs) = mpsc::sync_channel(64 * jobs.get());
        for _ in 0..jobs.get() {
            let (sender, next, run) = (sender.clone(), &next, &run);
            let take = move || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&seed| seed < seeds.end);
            scope.spawn(move || {
                std::iter::from_fn(take).try_for_each(|seed| sender.send((seed, run(seed))).ok())
            });
        }
        drop(sender);
        for (seed, run) in runs {
            summary.add(seed, run);
            progress(&summary);
            if summary.failures.iter().filter(|(_, violation)| !violation.invariant.is_about_speed()).count()
                >= MAX_FAILURES
            {
                break;
            }
        }
    });
    summary.failures.sort_by_key(|(seed, _)| *seed);
    summary
}
