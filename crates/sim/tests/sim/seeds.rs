//! The adversary against the sound protocol.

use std::num::NonZeroUsize;

#[test]
fn no_seed_fails_and_every_rare_branch_is_reached() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = skein_sim::sweep(0..3_000, NonZeroUsize::new(jobs).unwrap(), skein_sim::run, |_| {});
    assert_eq!(summary.failures, []);
    assert_eq!(summary.coverage.unreached(), [""; 0]);
}

#[test]
fn a_seed_replays_exactly() {
    let traced = |seed| {
        let mut trace = Vec::new();
        (skein_sim::trace(seed, &mut trace).unwrap(), String::from_utf8(trace).unwrap())
    };
    for seed in 0..100 {
        let (run, trace) = traced(seed);
        // Another thread has other addresses, and other keys for any hash map that takes them at random.
        let again = std::thread::spawn(move || traced(seed)).join().unwrap();
        assert!(again.1 == trace, "seed {seed} takes another course the second time");
        assert_eq!(skein_sim::run(seed), run, "tracing changes the course of seed {seed}");
        assert_ne!(trace, traced(seed + 1_000).1);
    }
}
