//! The compaction policy: size-tiered, with shared Bloom filters over the newest runs.
//!
//! Keys are scattered over slots, so every flush overlaps all of the store, and keeping it in a few sorted
//! levels would rewrite each record ten times or more. The disk is shared with the log, whereas one more run
//! costs a read only one more cache line. So data is rewritten as seldom as lookups allow.
//!
//! ```text
//! flushes, 32 to a filter ──two filters' worth──▶ runs without one ──by tiers──▶ larger runs
//! ```
//!
//! The last hundred flushes or so share a few [filters](super::filter), and are left as they are. Older ones are compacted
//! 64 at a time, and then by *tiers*: a run is rewritten only when many times its size has gathered on top of it.
//!
//! In a store with many files, tiny flushes are not left so long. Each takes a file, in each of up to 96 sections, and rewriting them costs next to nothing.
//!
//! That bounds the number of runs and not the space that they waste, which [`garbage`](super::garbage) sees to.

use std::ops::Range;

use skein_data::Space;

use super::filter::Group;
use super::run::Run;

const GROWTH: u64 = 6;
const GROWTH_WITH_FILTERS: u64 = 8;
/// With more filters than this in a space, the runs of the oldest two are compacted.
pub(super) const FILTERS: usize = if cfg!(test) { 2 } else { 4 };
/// Run sizes that rise slowly and steadily would never trigger a tiered compaction. At this many runs the newest are
/// compacted anyway.
pub(super) const BACKLOG_LIMIT: usize = 24;
const HASTE_STEP: usize = 4;
/// In a store with more tables than the first, a filter's runs are compacted once it has a few, if their mean size is tiny.
const MANY_TABLES: usize = 256;
const FEW_RUNS: usize = 8;
const TINY_RUN_BYTES: u64 = 128 << 10;

/// Whether the space is mostly read a key at a time. Reading a range costs a search in every run, and no filter helps it.
pub(super) fn wants_filters(space: Space) -> bool {
    matches!(space, Space::Data | Space::Token | Space::Page | Space::Deletion)
}

/// A run is compacted with all newer ones once they are this many times its size. Where filters stand for the newest
/// tier, a lookup can afford more runs in the others. Tests have few flushes.
pub(super) fn growth(space: Space) -> u64 {
    if wants_filters(space) && !cfg!(test) { GROWTH_WITH_FILTERS } else { GROWTH }
}

/// The compaction backlog, to compare with [`BACKLOG_LIMIT`]. It is the number of runs without a filter, or the number
/// of filters scaled so that twice [`FILTERS`] reaches the limit.
pub(super) fn backlog(groups: &[Group]) -> usize {
    let filters = groups.iter().filter(|group| group.has_filter()).count();
    usize::max(groups.len() - filters, filters * BACKLOG_LIMIT / (2 * FILTERS))
}

/// How many times faster than usual compactions go at this [`backlog`]. A jump to full speed would crowd out the log's saves, so it doubles
/// in steps. It has no limit well before writes stall.
pub(super) fn haste(backlog: usize) -> f64 {
    match backlog.saturating_sub(BACKLOG_LIMIT - HASTE_STEP).div_ceil(HASTE_STEP) {
        steps @ ..=4 => f64::from(1 << steps),
        _ => f64::INFINITY,
    }
}

/// Whether a filter's runs are worth compacting only to spare their files, in a store with so many `tables`.
pub(super) fn is_clutter(runs: &[Run], tables: usize) -> bool {
    tables > MANY_TABLES
        && runs.len() >= FEW_RUNS
        && runs.iter().map(Run::bytes).sum::<u64>() < runs.len() as u64 * TINY_RUN_BYTES
}

/// What the policy needs to know of a [`Group`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    pub bytes: u64,
    /// See [`is_clutter`].
    pub is_clutter: bool,
    pub has_filter: bool,
    /// Whether any of it is being compacted, or waits for a repair.
    pub busy: bool,
}

/// Chooses among `groups`, which go from the newest to the oldest.
pub(super) fn choose(groups: &[Shape], growth: u64) -> Option<Range<usize>> {
    let filtered = Vec::from_iter((0..groups.len()).filter(|&at| groups[at].has_filter && !groups[at].busy));
    let due = match filtered[..] {
        _ if filtered.len() <= FILTERS => {
            filtered.iter().rfind(|&&at| groups[at].is_clutter).map(|&at| at..at + 1)
        }
        [.., next, oldest] if next + 1 == oldest => Some(next..oldest + 1),
        _ => filtered.last().map(|&oldest| oldest..oldest + 1),
    };
    let start = due.as_ref().map(|due| due.start).or(groups.iter().position(|group| !group.has_filter))?;
    let outgrown = outgrown(&groups[start..], growth).map(|count| start + count);
    outgrown.max(due.map(|due| due.end)).map(|end| start..end)
}

/// How many of the newest groups to compact: down to the oldest one whose newer groups are `growth` times its size.
fn outgrown(groups: &[Shape], growth: u64) -> Option<usize> {
    let idle = groups.iter().take_while(|group| !group.busy).count();
    let (mut newer_bytes, mut count) = (0, (idle >= BACKLOG_LIMIT).then_some(BACKLOG_LIMIT / 2));
    for (at, group) in groups[..idle].iter().enumerate() {
        if newer_bytes >= group.bytes * growth {
            count = Some(at + 1);
        }
        newer_bytes += group.bytes;
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(bytes: u64) -> Shape {
        Shape { bytes, is_clutter: false, has_filter: false, busy: false }
    }

    fn filtered(bytes: u64) -> Shape {
        Shape { has_filter: true, ..run(bytes) }
    }

    fn busy(shape: Shape) -> Shape {
        Shape { busy: true, ..shape }
    }

    /// Adds these groups one by one. Returns the bytes written for each byte added, and the most groups seen.
    fn grow(growth: u64, added: impl Iterator<Item = Shape>) -> (f64, usize) {
        let (mut groups, mut flushed, mut compacted, mut most_groups) = (Vec::new(), 0, 0, 0);
        for shape in added {
            groups.insert(0, shape);
            flushed += shape.bytes;
            most_groups = most_groups.max(groups.len());
            while let Some(chosen) = choose(&groups, growth) {
                let bytes = groups[chosen.clone()].iter().map(|group| group.bytes).sum();
                groups.splice(chosen, [run(bytes)]);
                compacted += bytes;
            }
        }
        (1.0 + compacted as f64 / flushed as f64, most_groups)
    }

    #[test]
    fn thirty_gigabytes_are_rewritten_only_a_few_times() {
        let (amplification, most) = grow(GROWTH, std::iter::repeat_n(run(32 << 20), 1000));
        assert!(amplification < 5.0 && most <= BACKLOG_LIMIT, "{amplification} times, {most} runs");
    }

    #[test]
    fn with_filters_they_are_rewritten_about_twice() {
        for (gigabytes, bound, runs) in [(16, 2.6, 9), (33, 2.9, 12), (100, 3.8, 17)] {
            let (amplification, most) =
                grow(GROWTH_WITH_FILTERS, std::iter::repeat_n(filtered(1 << 30), gigabytes));
            assert!(
                amplification <= bound && most <= runs + FILTERS + 1,
                "{amplification} times, {most} groups"
            );
        }
    }

    #[test]
    fn haste_doubles_in_steps_and_then_has_no_limit() {
        assert_eq!(
            [0, 20, 21, 24, 25, 29, 36, 37].map(haste),
            [1.0, 1.0, 2.0, 2.0, 4.0, 8.0, 16.0, f64::INFINITY]
        );
    }

    #[test]
    fn ever_smaller_flushes_do_not_pile_up() {
        let sizes = (0..100).map(|step| (1e9 * 0.85_f64.powi(step)) as u64);
        assert_eq!(grow(GROWTH, sizes.map(run)).1, BACKLOG_LIMIT);
    }

    #[test]
    fn a_filter_is_compacted_early_only_if_it_is_clutter() {
        let clutter = Shape { is_clutter: true, ..filtered(1) };
        assert_eq!(choose(&[clutter, filtered(100)], GROWTH), Some(0..1));
        assert_eq!(choose(&[busy(clutter), filtered(100)], GROWTH), None);
    }

    #[test]
    fn a_busy_run_is_left_alone() {
        assert_eq!(choose(&[run(100), run(1), busy(run(1))], GROWTH), Some(0..2));
        assert_eq!(choose(&[run(100), busy(run(1)), run(1)], GROWTH), None);
    }

    #[test]
    fn the_oldest_filters_go_first_wherever_they_lie() {
        let (full, new) = (filtered(100), filtered(1));
        assert_eq!(choose(&[new, full, run(1)], GROWTH), None);
        assert_eq!(choose(&[new, full, full, run(100)], GROWTH), Some(1..3));
        assert_eq!(choose(&[new, full, full, run(1)], GROWTH), Some(1..4));
        assert_eq!(choose(&[new, full, run(100), full], GROWTH), Some(3..4));
        assert_eq!(choose(&[new, full, full, busy(full)], GROWTH), Some(1..3));
    }
}
