//! A null relay. It forwards a booking's messages over TCP, syncs its bytes on a majority, and does nothing else.
//!
//! It has no keys, locks or recovery, so its waits are a floor for any database with the same messages.
//! `docs/benchmark.md` says how to run it, and `journal/null-relay.md` what it leaves out.

mod connect;
mod coordinator;
mod exchange;
mod generator;
mod leadership;
mod links;
mod log;
mod message;
mod meter;
mod node;
mod plan;
mod record;
mod report;
mod server;
#[cfg(test)]
mod tests;
mod traffic;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::node::Node;
use crate::plan::{Layout, Plan, REPLICAS};
use crate::record::Record;

/// Forwards the messages of Kestrel Rail bookings and syncs their bytes, with no database behind them.
///
/// The waits that it reports are the least that these machines allow. Use it only on a trusted network.
#[derive(Parser)]
#[command(name = "skein-relay", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one node. Start one for each line of the hosts file, in any order. The last line's prints the report.
    Node {
        /// A file with a HOST:PORT on each line: three for each shard, and then the generators.
        #[arg(long)]
        hosts: PathBuf,
        /// This node's line in that file, from 0.
        #[arg(long)]
        index: usize,
        /// The address to listen on, if not that of this node's line.
        #[arg(long)]
        listen: Option<String>,
        #[command(flatten)]
        options: Options,
    },
    /// Run every node in this process, as a rehearsal. Segments, cores and steal are then the whole machine's.
    Local {
        /// How many nodes offer bookings.
        #[arg(long, default_value_t = 2)]
        generators: u8,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(Args)]
struct Options {
    /// How many shards there are, of three servers each.
    #[arg(long)]
    shards: u8,
    /// Bookings a second, from all generators together.
    #[arg(long)]
    rate: u32,
    /// A file of variants to compare, in the form of testing/relay/plan.toml, which is the default.
    #[arg(long)]
    plan: Option<PathBuf>,
    /// How long a variant runs before the next takes its turn.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    slice: Duration,
    /// How many turns each variant gets.
    #[arg(long, default_value_t = 6)]
    turns: u16,
    /// How long the links lie unused before the first booking, as before a sale opens.
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    idle: Duration,
    /// Decides the arrivals and the order of the turns.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The folder in which a server syncs. Choose the disk that the database would use.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// How long to wait for the other nodes at the start, and for the last answers at the end.
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    patience: Duration,
}

impl Options {
    fn plan(&self, nodes: usize) -> Result<Plan> {
        let text = self.plan.as_deref().map_or(Ok(include_str!("../plan.toml").into()), read)?;
        let layout = Layout::new(self.shards.into(), nodes)?;
        let plan = Plan::new(&text, layout, self.rate, self.slice, self.turns, self.seed)?;
        Ok(Plan { idle: self.idle, ..plan })
    }
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn main() -> Result<()> {
    let command = Cli::parse().command;
    // Every node has a link to every other.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let (plan, records) = match command {
        Command::Node { hosts, index, listen, options } => {
            let hosts: Vec<String> = read(&hosts)?.split_whitespace().map(String::from).collect();
            let own = hosts.get(index).with_context(|| format!("the hosts file has no line {index}"))?;
            let plan = options.plan(hosts.len())?;
            let listener = connect::listen(listen.as_ref().unwrap_or(own))?;
            let records =
                Node::join(&plan, index, &hosts, listener, &options.dir, options.patience)?.run()?;
            (plan, records)
        }
        Command::Local { generators, options } => {
            let plan = options.plan(usize::from(options.shards) * REPLICAS + usize::from(generators))?;
            let records = run_locally(&plan, &options.dir, options.patience)?;
            (plan, Some(records))
        }
    };
    let Some(records) = records else { return Ok(()) };
    print!("{}", report::render(&plan, &records));
    let unfinished: usize = records.iter().map(|record| record.unfinished).sum();
    ensure!(unfinished == 0, "{unfinished} bookings or parts were still unfinished after --patience");
    Ok(())
}

/// Runs each node on a thread of its own, and returns their records.
fn run_locally(plan: &Plan, dir: &Path, patience: Duration) -> Result<Vec<Record>> {
    // Otherwise the generators would wait for servers that have already failed.
    tempfile::tempfile_in(dir).with_context(|| format!("cannot write in {}", dir.display()))?;
    let listeners: Vec<TcpListener> =
        (0..plan.layout.nodes).map(|_| connect::listen("127.0.0.1:0")).collect::<Result<_>>()?;
    let hosts: &Vec<String> =
        &listeners.iter().map(|listener| Ok(listener.local_addr()?.to_string())).collect::<Result<_>>()?;
    thread::scope(|scope| {
        let start =
            |(me, listener)| scope.spawn(move || Node::join(plan, me, hosts, listener, dir, patience)?.run());
        let nodes: Vec<_> = listeners.into_iter().enumerate().map(start).collect();
        let mut records = None;
        for node in nodes {
            records = node.join().expect("a node panicked")?;
        }
        records.context("the last node gathered no records")
    })
}
