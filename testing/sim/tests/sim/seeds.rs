//! Random seeds must pass, reach every rare branch, and replay exactly.

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;

use skein_protocol::Mark;
use skein_sim::Run;

#[test]
fn no_seed_fails_and_every_rare_branch_is_reached() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = skein_sim::sweep(0..3_000, NonZeroUsize::new(jobs).unwrap(), skein_sim::run, |_| {});
    assert_eq!(summary.failures, []);
    assert_eq!(summary.coverage.unreached(), [""; 0]);
}

#[test]
fn no_seed_with_small_disks_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary =
        skein_sim::sweep(0..1_000, NonZeroUsize::new(jobs).unwrap(), skein_sim::run_small_disks, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
fn no_seed_with_real_storage_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary =
        skein_sim::sweep(3_000..3_100, NonZeroUsize::new(jobs).unwrap(), skein_sim::run_storage, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
fn no_seed_with_many_lifetimes_fails_and_spans_are_often_checked() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let run = |seed| skein_sim::run_lifetimes(seed, false);
    let summary = skein_sim::sweep(0..4_000, NonZeroUsize::new(jobs).unwrap(), run, |_| {});
    assert_eq!(summary.failures, []);
    assert!(summary.coverage.times(Mark::SpanChecked) > summary.seeds / 2, "{}", summary.coverage);
}

#[test]
fn a_seed_replays_exactly() {
    assert_replays(0..100, skein_sim::run, skein_sim::trace);
    assert_replays(0..20, skein_sim::run_small_disks, skein_sim::trace_small_disks);
}

#[test]
fn a_seed_with_many_lifetimes_replays_exactly() {
    assert_replays(
        0..40,
        |seed| skein_sim::run_lifetimes(seed, false),
        |seed, out| skein_sim::trace_lifetimes(seed, false, out),
    );
}

#[test]
fn a_seed_with_real_storage_replays_exactly() {
    assert_replays(0..20, skein_sim::run_storage, skein_sim::trace_storage);
}

pub fn assert_replays(
    seeds: Range<u64>,
    play: fn(u64) -> Run,
    play_traced: fn(u64, &mut Vec<u8>) -> io::Result<Run>,
) {
    let traced = move |seed| {
        let mut trace = Vec::new();
        (play_traced(seed, &mut trace).expect("memory takes any write"), trace)
    };
    for seed in seeds {
        let (run, trace) = traced(seed);
        // Another thread has other addresses, and other keys for any hash map that takes them at random.
        let again = std::thread::spawn(move || traced(seed)).join().expect("a run catches its panics");
        assert!(again.1 == trace, "seed {seed} takes another course the second time");
        assert_eq!(play(seed), run, "tracing changes the course of seed {seed}");
        assert_ne!(trace, traced(seed + 1_000).1);
    }
}
