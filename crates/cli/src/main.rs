//! The `skein` command.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a closed pipe")]

#[macro_use]
extern crate skein_terminal;

mod allocator;
mod huge_pages;
mod log;
mod magazines;
mod options;
mod shared_poll;
mod subcommands;
mod table;

use std::process::ExitCode;

use clap::Parser;
use skein_terminal::{interrupt, output};

use crate::subcommands::Command;

fn main() -> ExitCode {
    let command = Command::parse();
    allocator::keep_freed_memory();
    skein_terminal::run(|| command.run())
}
