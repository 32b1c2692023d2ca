//! Which runs to merge.
//!
//! Keys are scattered over slots, so every flush overlaps all of the store, and keeping it in a few sorted
//! levels would rewrite each record ten times or more. The disk is shared with the log, whereas one more run
//! costs a read only one more cache line. So runs are merged by *tiers*: a run is rewritten only
//! when several times its size has gathered on top of it.
//!
//! That bounds the number of runs and not the space that they waste, which [`garbage`](super::garbage) sees to.

use std::ops::Range;

/// A run is merged with all newer ones once they are this many times its size.
const GROWTH: u64 = 6;
/// Sizes that rise slowly and steadily would escape the rules above. At this many runs the newest are merged.
pub(super) const CROWD: usize = 24;

/// What the policy needs to know of a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    pub bytes: u64,
    /// Whether it is being merged, or waits for a repair.
    pub busy: bool,
}

/// Chooses among `runs`, which go from the newest to the oldest: the newest, down to the oldest that they have outgrown.
pub(super) fn choose(runs: &[Shape]) -> Option<Range<usize>> {
    let idle = runs.iter().take_while(|run| !run.busy).count();
    let (mut newer_bytes, mut chosen) = (0, (idle >= CROWD).then_some(0..CROWD / 2));
    for (at, run) in runs[..idle].iter().enumerate() {
        if newer_bytes >= run.bytes * GROWTH {
            chosen = Some(0..at + 1);
        }
        newer_bytes += run.bytes;
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Flushes runs of these sizes. Returns the bytes written for each byte flushed, and the most runs seen.
    fn grow(sizes: impl Iterator<Item = u64>) -> (f64, usize) {
        let shape = |bytes| Shape { bytes, busy: false };
        let (mut runs, mut flushed, mut merged, mut most_runs) = (Vec::new(), 0, 0, 0);
        for bytes in sizes {
            runs.insert(0, shape(bytes));
            flushed += bytes;
            most_runs = most_runs.max(runs.len());
            while let Some(chosen) = choose(&runs) {
                let bytes = runs[chosen.clone()].iter().map(|run| run.bytes).sum();
                runs.splice(chosen, [shape(bytes)]);
                merged += bytes;
            }
        }
        (1.0 + merged as f64 / flushed as f64, most_runs)
    }

    #[test]
    fn thirty_gigabytes_are_rewritten_only_a_few_times() {
        let (amplification, most_runs) = grow(std::iter::repeat_n(32 << 20, 1000));
        assert!(amplification < 5.0 && most_runs <= CROWD, "{amplification} times, {most_runs} runs");
    }

    #[test]
    fn ever_smaller_flushes_do_not_pile_up() {
        assert_eq!(grow((0..100).map(|step| (1e9 * 0.85_f64.powi(step)) as u64)).1, CROWD);
    }

    #[test]
    fn a_busy_run_is_left_alone() {
        let run = |bytes, busy| Shape { bytes, busy };
        assert_eq!(choose(&[run(100, false), run(1, false), run(1, true)]), Some(0..2));
        assert_eq!(choose(&[run(100, false), run(1, true), run(1, false)]), None);
    }
}
