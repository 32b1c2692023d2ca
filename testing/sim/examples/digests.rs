//! Prints a digest of each seed's run. A change that only moves code must leave the output as it was:
//!
//! ```sh
//! cargo run -p skein-sim --example digests -- 3000 > before.txt
//! ```
//!
//! That runs 3,000 plain, lifetimes and storage seeds, whose digests cover their whole traces. It also runs a thousandth as many
//! in each family of load runs, whose digests cover their counts of events and branches, and their reports.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Mutex;
use std::{env, io, thread};

use skein_sim::{Family, Run, run_load, sweep, trace, trace_lifetimes, trace_storage};

fn main() -> io::Result<()> {
    let seeds = env::args().nth(1).and_then(|seeds| seeds.parse().ok());
    let seeds: u64 = seeds.ok_or_else(|| io::Error::other("usage: digests NUMBER_OF_SEEDS"))?;
    print_digests("plain", seeds, trace)?;
    print_digests("lifetimes", seeds, |seed, text| trace_lifetimes(seed, false, text))?;
    print_digests("storage", seeds, trace_storage)?;
    for (name, family) in Family::NAMED {
        print_digests(name, seeds / 1_000, |seed, text| {
            let (run, report) = run_load(family, seed);
            text.extend(format!("\n{report:?}").bytes());
            Ok(run)
        })?;
    }
    Ok(())
}

fn print_digests(
    kind: &str,
    seeds: u64,
    play: impl Fn(u64, &mut Vec<u8>) -> io::Result<Run> + Sync,
) -> io::Result<()> {
    let lines = Mutex::new(Vec::new());
    let digest = |seed| {
        let (mut text, mut hasher) = (Vec::new(), DefaultHasher::new());
        let run = play(seed, &mut text).expect("a vector takes any text");
        // The first line has the settings, with a function's address.
        let body = text.splitn(2, |&byte| byte == b'\n').last();
        (body, format!("{run:?}")).hash(&mut hasher);
        let verdict = run.violation.as_ref().map(|violation| violation.invariant);
        lines
            .lock()
            .expect("no thread has panicked")
            .push((seed, format!("{:016x} {verdict:?}", hasher.finish())));
        run
    };
    sweep(0..seeds, thread::available_parallelism()?, digest, |_| {});
    let mut lines = lines.into_inner().expect("no thread has panicked");
    lines.sort();
    lines.iter().for_each(|(seed, line)| println!("{kind} {seed} {line}"));
    Ok(())
}
