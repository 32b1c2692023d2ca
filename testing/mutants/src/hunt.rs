//! Runs the checks that must catch each mutant.
//!
//! A check counts only if it fails with the mutant switched on and passes, in the same build, with it switched off.
//! It must fail by a checker's or a test's verdict. A panic elsewhere, a crash or a timeout
//! shows only that the edit breaks something, and not that the bug which it stands for would be noticed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Command;
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, bail, ensure};

use crate::catalogue::{Check, Mutant};
use crate::copy::Tests;
use crate::patch::SWITCH;

/// Ten times what the most elusive mutant needs on average, so that a change which only reshuffles the seeds does not lose it.
const SEEDS: Range<u64> = 0..50_000;

/// Each costs up to a minute.
const MOST_UNFINISHED_SEEDS: usize = 5;

/// Runs its arguments with at most 8 GiB of memory. A mutant that loops may otherwise take all that the machine has.
const LIMITED: &str = r#"ulimit -c 0; ulimit -d 8388608; exec "$0" "$@""#;

struct Hunter<'a> {
    tests: &'a Tests,
    /// Each check's failure without a mutant, if any. Several mutants may share a check.
    controls: BTreeMap<&'a Check, OnceLock<Result<Option<String>, String>>>,
}

pub fn hunt_all(tests: &Tests, mutants: &[(&String, &Mutant)]) -> Result<()> {
    let mut jobs = Vec::from_iter(
        mutants
            .iter()
            .flat_map(|&(name, mutant)| mutant.caught_by.iter().map(move |check| (name, mutant, check))),
    );
    // A hunt through seeds can take minutes on its one thread, so none should begin late.
    jobs.sort_by_key(|job| *job.2 != Check::Seeds);
    let hunter = Hunter { tests, controls: jobs.iter().map(|job| (job.2, OnceLock::new())).collect() };
    let (queue, failures) = (Mutex::new(jobs.iter()), Mutex::new(Vec::new()));
    let next = || queue.lock().expect("no thread panics").next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                for (name, Mutant { bug, .. }, check) in std::iter::from_fn(next) {
                    match hunter.hunt(name, check) {
                        Ok(how) => println!("{name} is caught by {how}"),
                        Err(error) => failures
                            .lock()
                            .expect("no thread panics")
                            .push(format!("{name} ({bug}): {error:#}")),
                    }
                }
            });
        }
    });
    let failures = failures.into_inner()?;
    println!("mutants: {} passed, {} failed", jobs.len() - failures.len(), failures.len());
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

impl Hunter<'_> {
    /// Says what caught the mutant.
    fn hunt(&self, mutant: &str, check: &Check) -> Result<String> {
        let failure = || -> Result<String> {
            self.run(mutant, check, SEEDS)?.with_context(|| format!("survives {check:?}"))
        };
        let (how, control) = match check {
            Check::Seeds => {
                let (seed, finding) = self.first_failing_seed(mutant)?;
                (format!("seed {seed}: {finding}"), self.run("", check, seed..seed + 1)?)
            }
            // CI runs the whole search without a mutant in a step of its own, and it is too slow to repeat.
            Check::Exhaustive(property) => {
                let failure = failure()?;
                ensure!(
                    failure.contains(&format!("Unexpected \"{property}\"")),
                    "breaks another property:\n{failure}"
                );
                (format!("the exhaustive search: {property}"), None)
            }
            Check::Test(name) | Check::Transcript(name) => {
                let failure = failure()?;
                ensure!(is_verdict(&failure), "{name} ends without a verdict:\n{failure}");
                let control = || self.run("", check, SEEDS).map_err(|error| error.to_string());
                (name.clone(), self.controls[check].get_or_init(control).clone().map_err(anyhow::Error::msg)?)
            }
        };
        match control {
            Some(output) => bail!("{how} fails without the mutant too:\n{output}"),
            None => Ok(how),
        }
    }

    /// A seed that runs out of time or memory is passed over, so a busy machine changes only which seed is found.
    fn first_failing_seed(&self, mutant: &str) -> Result<(u64, String)> {
        let mut seeds = SEEDS;
        for _ in 0..MOST_UNFINISHED_SEEDS {
            let output = self.run(mutant, &Check::Seeds, seeds.clone())?.context("survives the seeds")?;
            let after = |prefix| output.lines().rev().find_map(|line| line.strip_prefix(prefix));
            if let Some((seed, finding)) = after("first failure: seed ").and_then(|it| it.split_once(": ")) {
                return Ok((seed.parse()?, finding.into()));
            }
            let unfinished = after("begins: seed ").with_context(|| format!("has no verdict:\n{output}"))?;
            seeds.start = unfinished.parse::<u64>()? + 1;
        }
        bail!("keeps seeds from finishing, which is no verdict")
    }

    /// Runs one test with `mutant` switched on. Returns its output if it fails.
    fn run(&self, mutant: &str, check: &Check, seeds: Range<u64>) -> Result<Option<String>> {
        let seeds = format!("{seeds:?}");
        let Tests { sim, exhaustive, folder } = self.tests;
        let (program, test, variable) = match check {
            Check::Seeds => (sim, "mutants::seeds_pass", Some(("SEEDS", &*seeds))),
            Check::Transcript(name) => {
                (sim, "mutants::transcript_meets_expectations", Some(("TRANSCRIPT", &**name)))
            }
            Check::Test(name) => (sim, &**name, None),
            Check::Exhaustive(property) if property == "reads of one moment" => {
                (exhaustive, "no_course_gives_an_optimistic_read_two_moments", Some(("STALLS", "1")))
            }
            Check::Exhaustive(_) => {
                (exhaustive, "no_course_within_the_bounds_breaks_an_invariant", Some(("STALLS", "1")))
            }
        };
        let output = Command::new("sh")
            .args(["-c", LIMITED])
            .arg(program)
            .args(["--exact", "--include-ignored", test])
            .envs([(SWITCH, mutant), ("RUST_BACKTRACE", "0")].into_iter().chain(variable))
            .current_dir(folder)
            .output()?;
        let text = String::from_utf8_lossy(&output.stdout).into_owned();
        ensure!(text.contains("running 1 test"), "there is no test {test}");
        Ok((!output.status.success()).then_some(text))
    }
}

/// Whether the output of a failed test shows that the test itself or a checker has failed it.
fn is_verdict(output: &str) -> bool {
    output.contains("test result: FAILED")
        && output.split(" panicked at ").skip(1).all(|place| place.starts_with("testing/sim/tests/"))
        && !output.contains("NoPanic")
}

#[test]
fn only_a_verdict_catches_a_mutant() {
    let failed = |how: &str| is_verdict(&format!("running 1 test\n{how}\ntest result: FAILED. 0 passed"));
    assert!(failed("Error: Violation { invariant: Agreement }"));
    assert!(failed("thread 'a' panicked at testing/sim/tests/sim/five.rs:1:1:"));
    assert!(!failed("thread 'a' panicked at crates/protocol/src/lib.rs:1:1:"));
    assert!(!failed("Error: Violation { invariant: NoPanic }"));
    assert!(!is_verdict("running 1 test\n"), "the process was killed");
}
