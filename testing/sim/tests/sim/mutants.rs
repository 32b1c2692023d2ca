//! Entry points for `testing/mutants`, which runs them in a copy of the workspace with a bug switched on.

use std::io::Write;
use std::sync::mpsc;
use std::time::Duration;

use skein_sim::{Invariant, Violation};

use crate::cluster::TestResult;
use crate::script::Script;

/// A seed takes milliseconds. The simulator cannot interrupt a replica that loops within one turn, so a timeout must.
const ENDLESS: Duration = Duration::from_secs(60);

/// Runs the seeds in `SEEDS`, such as `0..100`, in order, and stops at the first that fails or does not finish. A seed that
/// panics is passed over.
#[test]
#[ignore = "run by skein-mutants"]
fn seeds_pass() -> TestResult {
    let seeds = std::env::var("SEEDS")?;
    let (from, to) = seeds.split_once("..").ok_or("SEEDS is no range")?;
    let (seeds, (sender, runs)) = (from.parse()?..to.parse()?, mpsc::sync_channel(0));
    let mut to_run = seeds.clone();
    std::thread::spawn(move || to_run.try_for_each(|seed| sender.send(skein_sim::run(seed).violation).ok()));
    for seed in seeds {
        // Unlike `println!`, this is not held back until the test ends, so it outlasts a process that runs out of memory.
        write!(std::io::stdout(), "\nbegins: seed {seed}\n")?;
        let failure = match runs.recv_timeout(ENDLESS) {
            Ok(None | Some(Violation { invariant: Invariant::NoPanic, .. })) => continue,
            Ok(Some(violation)) => format!("{:?}", violation.invariant),
            Err(error) => return Err(error.into()),
        };
        println!("first failure: seed {seed}: {failure}");
        return Err(failure.into());
    }
    Ok(())
}

/// Runs the transcript named in `TRANSCRIPT`. Only its `expect` commands can fail; its output is not compared.
#[test]
#[ignore = "run by skein-mutants"]
fn transcript_meets_expectations() -> TestResult {
    let script = std::fs::read_to_string(format!("tests/transcripts/{}", std::env::var("TRANSCRIPT")?))?;
    goldenscript::generate(&mut Script::default(), &script)?;
    Ok(())
}
