//! Runs the checks that must catch each mutant.
//!
//! A check counts only if it fails with the mutant switched on and passes, in the same build, with it switched off.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, bail, ensure};

use crate::catalogue::{Check, Mutant};
use crate::copy::Tests;
use crate::patch::SWITCH;

/// Ten times what the most elusive mutant needs on average, so that a change which only reshuffles the seeds does not lose it.
const SEEDS: &str = "0..50000";

struct Hunter<'a> {
    tests: &'a Tests,
    /// Each check's failure without a mutant, if any. Several mutants may share a check.
    controls: BTreeMap<&'a Check, OnceLock<Result<Option<String>, String>>>,
}

pub fn hunt_all(tests: &Tests, mutants: &[(&String, &Mutant)]) -> Result<()> {
    let jobs = Vec::from_iter(
        mutants
            .iter()
            .flat_map(|&(name, mutant)| mutant.caught_by.iter().map(move |check| (name, mutant, check))),
    );
    let hunter = Hunter { tests, controls: jobs.iter().map(|job| (job.2, OnceLock::new())).collect() };
    let (queue, failures) = (Mutex::new(jobs.iter()), Mutex::new(Vec::new()));
    let next = || queue.lock().expect("no thread panics").next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8)) {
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
        let failure = self.run(mutant, check, SEEDS)?.with_context(|| format!("survives {check:?}"))?;
        let (how, control) = match check {
            Check::Seeds => {
                let finding = failure.lines().find_map(|line| line.strip_prefix("first failure: seed "));
                let finding = finding.with_context(|| format!("no seed is named in:\n{failure}"))?;
                let seed: u64 = finding.split(':').next().unwrap_or_default().parse()?;
                (format!("seed {finding}"), self.run("", check, &format!("{seed}..{}", seed + 1))?)
            }
            // CI runs the whole search without a mutant in a step of its own, and it is too slow to repeat.
            Check::Exhaustive(property) => {
                ensure!(
                    failure.contains(&format!("Unexpected \"{property}\"")),
                    "breaks another property:\n{failure}"
                );
                (format!("the exhaustive search: {property}"), None)
            }
            Check::Test(name) | Check::Transcript(name) => {
                let control = || self.run("", check, SEEDS).map_err(|error| error.to_string());
                (name.clone(), self.controls[check].get_or_init(control).clone().map_err(anyhow::Error::msg)?)
            }
        };
        match control {
            Some(output) => bail!("{how} fails without the mutant too:\n{output}"),
            None => Ok(how),
        }
    }

    /// Runs one test with `mutant` switched on. Returns its output if it fails.
    fn run(&self, mutant: &str, check: &Check, seeds: &str) -> Result<Option<String>> {
        let Tests { sim, exhaustive, folder } = self.tests;
        let (program, test, variable) = match check {
            Check::Seeds => (sim, "mutants::seeds_pass", Some(("SEEDS", seeds))),
            Check::Transcript(name) => {
                (sim, "mutants::transcript_meets_expectations", Some(("TRANSCRIPT", &**name)))
            }
            Check::Test(name) => (sim, &**name, None),
            Check::Exhaustive(_) => {
                (exhaustive, "no_course_within_the_bounds_breaks_an_invariant", Some(("STALLS", "1")))
            }
        };
        let output = Command::new(program)
            .args(["--exact", "--include-ignored", test])
            .envs([(SWITCH, mutant), ("RUST_BACKTRACE", "0")].into_iter().chain(variable))
            .current_dir(folder)
            .output()?;
        let text = String::from_utf8_lossy(&output.stdout).into_owned();
        ensure!(text.contains("running 1 test"), "there is no test {test}");
        Ok((!output.status.success()).then_some(text))
    }
}
