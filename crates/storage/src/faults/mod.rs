//! The real log and store on a faulty disk.
//!
//! A [`replica`] runs on a simulated [`Disk`](skein_env::sim::Disk), which injects the faults and knows what a power cut
//! would leave. It is held to a model.
//!
//! ```sh
//! SEEDS=0..100000 cargo test --release -p skein-storage --lib faults -- --nocapture
//! ```
//!
//! A seed fixes the workload and the chances of each fault. The store's own threads take their turns as they come, so a
//! seed that fails may have to be run several times.

mod replica;
mod workload;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use parking_lot::Mutex;
use skein_env::sim::Tally;

/// A run in which one of these never happened has not tested what it should.
const EXPECTED: [&str; 14] = [
    "power cut",
    "kill",
    "failed sync",
    "torn write",
    "full disk",
    "lost write",
    "misdirected write",
    "flipped bit",
    "read error",
    "bad sector",
    "table repaired",
    "read from a patch",
    "quarantine",
    "snapshot installed",
];

#[test]
fn nothing_acknowledged_is_lost_and_nothing_wrong_is_served() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let (next, end) = (AtomicU64::new(first.parse().unwrap()), end.parse::<u64>().unwrap());
    let (tally, failed) = (Mutex::new(Tally::new()), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed < end) {
            let run = thread::Builder::new().name(format!("seed {seed}")).spawn(move || replica::run(seed));
            match run.unwrap().join() {
                Ok(counts) => counts
                    .into_iter()
                    .for_each(|(what, count)| *tally.lock().entry(what).or_default() += count),
                Err(_) => failed.lock().push(seed),
            }
        }
    };
    thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(work))));
    let tally = tally.into_inner();
    println!("{tally:#?}");
    assert_eq!(failed.into_inner(), [], "these seeds failed");
    assert_eq!(Vec::from_iter(EXPECTED.into_iter().filter(|what| !tally.contains_key(what))), [""; 0]);
}
