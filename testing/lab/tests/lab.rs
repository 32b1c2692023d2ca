//! `skein-lab`, run as a person or a script would. `cargo test` in the workspace's root builds the `skein` beside it.

#![expect(clippy::unwrap_used, reason = "a test may panic")]

use std::fs;
use std::process::Command;

use tempfile::TempDir;

fn lab(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_skein-lab"));
    command.args(arguments.split(' '));
    command
}

/// The exit code, and all that was printed.
fn outcome(command: &mut Command) -> (Option<i32>, String) {
    let output = command.output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_short_check_is_clean() {
    let scratch = TempDir::new().unwrap();
    let (code, said) = outcome(lab("check --duration 10s --seed 1").current_dir(&scratch));
    assert!(code == Some(0) && said.contains("Clean"), "{said}");
    assert!(fs::read_to_string(scratch.path().join("skein-check.html")).unwrap().contains("<svg"));
}

#[test]
fn a_reader_that_has_left_changes_nothing() {
    let (_, pipe) = std::io::pipe().unwrap();
    let status = lab("sim --seed 1 --trace").stdout(pipe.try_clone().unwrap()).stderr(pipe).status();
    assert_eq!(status.unwrap().code(), Some(0));
}

#[test]
fn a_missing_skein_is_named() {
    for subcommand in ["check", "fuzz"] {
        let (code, said) = outcome(lab(subcommand).args(["--skein", "no-such-skein"]));
        assert!(code == Some(1) && said.contains("no-such-skein; build it"), "{said}");
    }
}
