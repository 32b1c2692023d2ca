//! The `skein` command.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a closed pipe")]

#[macro_use]
mod output;

mod allocator;
mod interrupt;
mod log;
mod options;
mod subcommands;
mod table;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::subcommands::Command;

fn main() -> ExitCode {
    let command = Command::parse();
    allocator::keep_freed_memory();
    raise_open_files_limit();
    match command.run() {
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
