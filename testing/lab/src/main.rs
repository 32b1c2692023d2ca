//! The `skein-lab` command. Each subcommand has a file of its own, with its arguments and its printing.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a closed pipe")]

#[macro_use]
extern crate skein_terminal;

mod check;
mod fleet;
mod fuzz;
mod program;
mod sim;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The equipment that tests Skein.
#[derive(Parser)]
#[command(name = "skein-lab", version)]
enum Command {
    /// Record what clients see while real nodes fail, and check it against the promises
    Check(check::Args),
    /// Simulate the booking benchmark on noisy machines, and print its waits in milliseconds
    Fleet(fleet::Args),
    /// Flood real nodes with legal commands of extreme sizes, and check that other clients are still served
    Fuzz(fuzz::Args),
    /// Run the protocol on a simulated network, disk and clock, under faults drawn from seeds
    Sim(sim::Args),
}

fn main() -> ExitCode {
    skein_terminal::run(|| match Command::parse() {
        Command::Check(args) => check::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Fuzz(args) => fuzz::run(args),
        Command::Sim(args) => sim::run(args),
    })
}
