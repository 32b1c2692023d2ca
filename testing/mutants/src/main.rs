//! Mutation testing with a catalogue of known bugs that the simulator and its tests must catch.
//!
//! The [`catalogue`] describes each mutant as an edit to the source. [`patch`] turns all the edits into run-time switches
//! in a [`copy`] of the workspace, which is built once. Then [`hunt`] runs each mutant's tests with its switch on.

mod anchor;
mod catalogue;
mod copy;
mod hunt;
mod names;
mod patch;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

const USAGE: &str = "usage: cargo run -p skein-mutants -- [--check | --build | NAME...]

Checks that the tests catch the named mutants, or all of them.
With --check, only checks that every mutant still applies to the source.
With --build, also builds the copy that has them all.";

fn main() -> ExitCode {
    match run(&Vec::from_iter(std::env::args().skip(1))) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(args: &[String]) -> Result<()> {
    let root = workspace_root()?;
    let mutants = catalogue::load(&root)?;
    names::check(&root, &mutants)?;
    let patched = patch::patch_all(&root, &mutants)?;
    if args == ["--check"] {
        println!("All {} mutants apply.", mutants.len());
        return Ok(());
    }
    if args == ["--build"] {
        return copy::build(&root, &patched).map(drop);
    }
    for name in args {
        ensure!(mutants.contains_key(name), "there is no mutant `{name}`\n\n{USAGE}");
    }
    let tests = copy::build(&root, &patched)?;
    let chosen = mutants.iter().filter(|(name, _)| args.is_empty() || args.contains(name));
    hunt::hunt_all(&tests, &Vec::from_iter(chosen))
}

fn workspace_root() -> Result<PathBuf> {
    let here = std::env::current_dir()?;
    let root = here.ancestors().find(|folder| folder.join(catalogue::FOLDER).is_dir());
    root.map(PathBuf::from).context("run this inside the repository")
}

#[test]
fn every_mutant_applies() -> Result<()> {
    run(&["--check".into()])
}
