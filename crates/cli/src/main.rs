//! The `skein` command. Each subcommand has a file of its own, with its arguments and its printing.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a closed pipe")]

#[macro_use]
mod output;

mod allocator;
mod bench;
mod certify;
mod check;
mod demo;
mod down;
mod fault;
mod init;
mod inquire;
mod interrupt;
mod node;
mod replace;
mod sim;
mod status;
mod table;
mod target;
mod up;
mod user;
mod vouch;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A sharded, replicated, strictly serializable database that speaks the Redis protocol.
#[derive(Parser)]
#[command(name = "skein", version)]
enum Command {
    /// Start a cluster, sell tickets, kill a leader, audit, write a report, and clean up
    Demo(demo::Args),
    /// Run a cluster on this machine, one process for each node
    Up(up::Args),
    /// Stop a cluster on this machine, keeping its data
    Down(down::Args),
    /// Show how every node is, and what is wrong
    Status(status::Args),
    /// Show the transactions that have waited longest, where, and for what
    Stuck(inquire::Args),
    /// Show the keys that clients ask for most, estimated from a sample of the last seconds
    Hot(inquire::Args),
    /// Break or mend one node of a cluster on this machine
    Fault(fault::Args),
    /// Write the files for a real deployment, from a list of hosts
    Init(init::Args),
    /// Add a user to a deployment, give one a new password, or remove one
    User(user::Args),
    /// Make a new key and certificate for one node of a deployment
    Certify(certify::Args),
    /// Run one server of a real deployment
    Node(node::Args),
    /// Give a node's place to a new server, while the rest go on running
    Replace(replace::Args),
    /// Let a recovering replica go on without peers that are gone for good (can lose data)
    Vouch(vouch::Args),
    /// Run the booking workload against a cluster, and audit it
    Bench(bench::Args),
    /// Record what clients see while real nodes fail, and check it against the promises
    Check(check::Args),
    /// Run the protocol on a simulated network, disk and clock, under faults drawn from seeds
    Sim(sim::Args),
}

fn main() -> ExitCode {
    let command = Command::parse();
    allocator::keep_freed_memory();
    raise_open_files_limit();
    let result = match command {
        Command::Demo(args) => demo::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Up(args) => up::run(args),
        Command::Down(args) => down::run(args),
        Command::Status(args) => status::run(args),
        Command::Stuck(args) => inquire::stuck(args),
        Command::Hot(args) => inquire::hot(args),
        Command::Fault(args) => fault::run(args),
        Command::Init(args) => init::run(args),
        Command::User(args) => user::run(args),
        Command::Certify(args) => certify::run(args),
        Command::Node(args) => node::run(args),
        Command::Replace(args) => replace::run(args),
        Command::Vouch(args) => vouch::run(args),
        Command::Check(args) => check::run(args),
        Command::Sim(args) => sim::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            remark!("error: {error:#}\n");
            ExitCode::FAILURE
        }
    }
}

/// The usual soft limit of 1,024 is too few for a node's clients, or for asking 999 nodes at once.
fn raise_open_files_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, yet refuses more than 10,240 on some versions. If both fail, the old limit
    // stands, and whatever runs into it says so.
    [maximum, Some(10_240)]
        .into_iter()
        .filter(|wanted| current.is_some() && *wanted > current)
        .any(|current| setrlimit(Resource::Nofile, Rlimit { current, maximum }).is_ok());
}
