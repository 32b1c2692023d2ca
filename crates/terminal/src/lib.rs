//! What the `skein` and `skein-lab` commands share: printing, Ctrl-C, parsers of options, and the exit code.

pub mod interrupt;
pub mod output;
pub mod parsers;

use std::process::ExitCode;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Runs a subcommand with as many open files as the system allows, and prints its error, if it has one.
pub fn run(subcommand: impl FnOnce() -> anyhow::Result<()>) -> ExitCode {
    raise_open_files_limit();
    match subcommand() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            say_err!("error: {error:#}\n");
            ExitCode::FAILURE
        }
    }
}

/// The usual soft limit of 1,024 is too few for a node's clients, or for asking 999 nodes at once.
fn raise_open_files_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, yet refuses more than 10,240 on some versions. If both fail, the old limit
    // stays, and the operation that exceeds it reports the error.
    [maximum, Some(10_240)]
        .into_iter()
        .filter(|wanted| current.is_some() && *wanted > current)
        .any(|current| setrlimit(Resource::Nofile, Rlimit { current, maximum }).is_ok());
}
