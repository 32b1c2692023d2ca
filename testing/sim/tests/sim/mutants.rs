//! Entry points for `testing/mutants`, which runs them in a copy of the workspace with a bug switched on.

use crate::cluster::TestResult;
use crate::script::Script;

/// Runs the seeds in `SEEDS`, such as `0..100`, in order, and stops at the first that fails.
#[test]
#[ignore = "run by skein-mutants"]
fn seeds_pass() -> TestResult {
    let seeds = std::env::var("SEEDS")?;
    let (from, to) = seeds.split_once("..").ok_or("SEEDS is no range")?;
    for seed in from.parse()?..to.parse()? {
        if let Some(violation) = skein_sim::run(seed).violation {
            println!("first failure: seed {seed}: {:?}", violation.invariant);
            return Err(violation.into());
        }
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
