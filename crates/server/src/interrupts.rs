//! Keeping a leader's event loop off the cores that take the machine's interrupts.
//!
//! A disk with one queue sends all its interrupts to one core, which under load leaves that core about two thirds of its
//! speed. The scheduler counts it as a whole one. A busy loop that lands there falls behind, never sleeps again, and so is never
//! placed afresh. `journal/interrupts.md` has the measurements.

use std::time::Duration;

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use tokio::runtime::Handle;

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// With fewer cores than this, none can be spared.
const MIN_CORES: u32 = 8;

/// Fewer interrupts than this between two looks say nothing.
const MIN_INTERRUPTS: u64 = 1_000;

/// A core is avoided if it takes more than one in this many. Interrupts that are spread over all cores do no harm.
const SHARE: u64 = 4;

/// Keeps the calling thread off those cores from now on, where that is possible.
pub(crate) fn avoid(runtime: &Handle) {
    runtime.spawn(watch(gettid()));
}

async fn watch(thread: Pid) -> Option<()> {
    let mut before = Vec::new();
    loop {
        // The main thread has the cores that the operator allows.
        let mut allowed = sched_getaffinity(Some(rustix::process::getpid())).ok()?;
        if allowed.count() >= MIN_CORES {
            let table = tokio::task::spawn_blocking(|| std::fs::read_to_string("/proc/interrupts"));
            let counts = count(&table.await.ok()?.ok()?);
            if let Some(cores) = most_interrupted(&before, &counts) {
                cores.into_iter().filter(|&core| core < CpuSet::MAX_CPU).for_each(|core| allowed.unset(core));
                sched_setaffinity(Some(thread), &allowed).ok()?;
                before = counts;
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Each core, with the interrupts that it has had from devices. Theirs are the rows with a number for a name.
fn count(table: &str) -> Vec<(usize, u64)> {
    let mut rows = table.lines().map(str::split_whitespace);
    let names = rows.next().into_iter().flatten();
    let mut counts: Vec<_> =
        names.filter_map(|name| Some((name.strip_prefix("CPU")?.parse().ok()?, 0))).collect();
    for mut row in rows {
        if row.next().is_some_and(|name| name.starts_with(|first: char| first.is_ascii_digit())) {
            counts.iter_mut().zip(row).for_each(|((_, sum), cell)| *sum += cell.parse().unwrap_or(0));
        }
    }
    counts
}

fn most_interrupted(before: &[(usize, u64)], now: &[(usize, u64)]) -> Option<Vec<usize>> {
    let earlier = |core| before.iter().find(|(other, _)| *other == core).map_or(0, |(_, count)| *count);
    let since: Vec<_> =
        now.iter().map(|&(core, count)| (core, count.saturating_sub(earlier(core)))).collect();
    let all: u64 = since.iter().map(|(_, count)| count).sum();
    let burdened = since.into_iter().filter(|(_, count)| count * SHARE > all).map(|(core, _)| core);
    (all >= MIN_INTERRUPTS).then(|| burdened.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_with_many_recent_interrupts_from_devices_is_avoided() {
        let table = |disk: [u64; 5]| {
            let disk = disk.map(|count| count.to_string()).join(" ");
            count(&format!(
                "  CPU0 CPU1 CPU2 CPU4 CPU5\n 36: {disk} PCI-MSIX 1-edge disk\nLOC: 900000 0 0 0 0 Local timer\nERR: 0"
            ))
        };
        let first = table([0, 0, 0, 5_000, 0]);
        assert_eq!(most_interrupted(&[], &first), Some(vec![4]));
        assert_eq!(most_interrupted(&first, &table([0, 10, 0, 5_000, 0])), None);
        assert_eq!(most_interrupted(&first, &table([0, 2_000, 0, 5_000, 0])), Some(vec![1]));
        assert_eq!(most_interrupted(&first, &table([900, 900, 900, 5_900, 900])), Some(vec![]));
    }
}
