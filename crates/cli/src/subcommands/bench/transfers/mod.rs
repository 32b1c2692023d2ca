//! `skein bench --workload`

mod sweep;

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use humantime::parse_duration;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use skein_cluster::{LocalCluster, Target};
use skein_kestrel::transfers::{self, Fault, FaultKind, Guard, Plan, Report, Route, Workload};
use skein_kestrel::{ProgressSink, Style};
use skein_terminal::parsers::parse_range;

use super::{Args, NO_FAULT, require_clean, show, write};

const RECIPE_RATE: u32 = 8_000;
const DEFAULT_LOAD: f64 = 0.7;
const FAULT_FREE_RUN: Duration = Duration::from_secs(10);
/// The 2 s that recovery may take, and 3 s in which it must last.
const AFTER_FAULT: Duration = Duration::from_secs(5);
/// File descriptors that are left for everything but the clients' connections.
const SPARE_FILES: u64 = 512;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Member {
    /// 8,000 transfers a second among 40 accounts that start with 20, and a shard down for 1 s
    TightAccounts,
    /// The same with 1,000,000 in each, a fifth of the requests an MGET of two, and a shard down for 3 s
    CrossShardReads,
    /// A workload and a fault drawn from --seed, at 70% of the workload's capacity
    Random,
}

// Each option overrides what the workload would have had. A doc comment here would show in `--help`.
#[derive(clap::Args)]
#[command(next_help_heading = "Transfer workloads")]
#[group(requires = "workload", conflicts_with_all = [
    "traffic", "riders", "archive", "archive_reads", "history", "worker", "report",
])]
pub struct Options {
    /// Run transfers between accounts instead of bookings. The options below change the workload
    #[arg(long, value_name = "NAME", value_enum)]
    pub workload: Option<Member>,
    /// Number of accounts
    #[arg(long, value_name = "N")]
    accounts: Option<u32>,
    /// The Zipf exponent by which they are drawn; 0 draws them evenly
    #[arg(long, value_name = "X")]
    skew: Option<f64>,
    /// Each account's initial balance. A transfer moves 1 to 10
    #[arg(long, value_name = "N")]
    balance: Option<i64>,
    /// How many accounts a request names, from 2 to 8
    #[arg(long, value_name = "N")]
    width: Option<u8>,
    /// The share of the requests that are an MGET, from 0 to 1
    #[arg(long, value_name = "SHARE")]
    reads: Option<f64>,
    /// The share of the transfers that read and then overwrite, from 0 to 1
    #[arg(long, value_name = "SHARE")]
    optimistic: Option<f64>,
    /// How those optimistic transfers detect conflicts
    #[arg(long, value_name = "KIND", value_enum)]
    guard: Option<Guard>,
    /// Conflicts after which an optimistic transfer gives up
    #[arg(long, value_name = "N")]
    rounds: Option<u8>,
    /// Where a request is sent first
    #[arg(long, value_name = "KIND", value_enum)]
    route: Option<Route>,
    /// Timeout after which a client resends
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// After a refusal a client waits between this and five times this
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    backoff: Option<Duration>,
    /// At what age a request is no longer sent again
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    give_up: Option<Duration>,
    /// The most connections that the clients open [default: 16000, or what the limit on open files allows]
    #[arg(long, value_name = "N")]
    connections: Option<usize>,
    /// How many threads run the clients. Give one for each core that they have to themselves [default: at most half the cores]
    #[arg(long, value_name = "N")]
    drivers: Option<usize>,
    /// The most requests that wait for a resend or a connection; more are given up [default: 16000]
    #[arg(long, value_name = "N")]
    backlog: Option<usize>,
    /// Offer this multiple of the workload's capacity, in place of a --rate
    #[arg(long, value_name = "X", conflicts_with = "rate")]
    load: Option<f64>,
    /// The highest rate that holds without faults [default: measured first, if there is no rate]
    #[arg(long, value_name = "N")]
    capacity: Option<u32>,
    /// How far into the run the fault begins [default: 3s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    fault_at: Option<Duration>,
    /// Duration of the fault
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    fault_for: Option<Duration>,
    /// The shard that the fault hits
    #[arg(long, value_name = "N")]
    shard: Option<u16>,
    /// The multiple of the rate that --fault overload and crash-all offer [default: 3]
    #[arg(long, value_name = "X")]
    overload: Option<f64>,
    /// How long the clients, and then the audit, wait for the cluster after the last arrival [default: 20s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    drain: Option<Duration>,
    /// Run the seeds from A up to, but not including, B, each on a fresh cluster in a folder under --dir
    #[arg(long, value_name = "A..B", value_parser = parse_range, requires = "dir", conflicts_with = "seed")]
    seeds: Option<Range<u64>>,
    /// How many shards those clusters have, of 3 replicas and with 1 ms of delay [default: 8]
    #[arg(long, value_name = "N", requires = "seeds")]
    pub shards: Option<u16>,
    /// The skein program with which to start and restart nodes [default: this one]
    #[arg(long, value_name = "FILE", requires = "dir")]
    server: Option<PathBuf>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    if let Some(seeds) = args.transfers.seeds.clone() {
        return sweep::run(args, seeds);
    }
    let target = match args.target.find()? {
        Target::Local(cluster) => Target::Local(args.transfers.with_server(cluster)),
        remote => remote,
    };
    let report = run_seed(args, args.seed, &target, &show)?;
    say!("\n{}", report.to_string().trim_end());
    write(args.json.as_deref(), &serde_json::to_string_pretty(&report)?)?;
    require_clean(&report.checked.findings)
}

/// Finds the rate if none is given, and runs.
fn run_seed(args: &Args, seed: u64, target: &Target, tell: ProgressSink) -> anyhow::Result<Report> {
    let options = &args.transfers;
    let fault = options.fault(args.fault.as_deref(), seed, target.remote().config.shards.len() as u16)?;
    let until_after = |fault: Fault| fault.at.saturating_add(fault.length).saturating_add(AFTER_FAULT);
    let duration = args.duration.unwrap_or(fault.map_or(FAULT_FREE_RUN, until_after));
    let scripts = match args.client {
        Style::Script | Style::PlainScript => true,
        Style::Skein | Style::Plain => false,
        Style::Watch => {
            bail!("with --workload, give --optimistic and --guard watch instead of --client watch")
        }
    };
    let mut plan = Plan::new(options.workload(seed, scripts), args.rate.unwrap_or(RECIPE_RATE), duration);
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).saturating_sub(SPARE_FILES) as usize;
    plan.connections = options.connections.unwrap_or(plan.connections.min(files));
    // Linux stops every thread that opens a socket for tens of milliseconds each time that it doubles a process's table
    // of descriptors. Asking for a high one now gets that done before the run.
    fcntl_dupfd_cloexec(std::io::stderr(), plan.connections.min(files).try_into().unwrap_or(0)).ok();
    plan.drivers = options.drivers;
    plan.backlog = options.backlog.unwrap_or(plan.backlog);
    plan.drain = options.drain.unwrap_or(plan.drain);
    (plan.seed, plan.fault, plan.capacity) = (seed, fault, options.capacity);

    let is_random = options.workload == Some(Member::Random);
    if let Some(load) = options.load.or((is_random && args.rate.is_none()).then_some(DEFAULT_LOAD)) {
        ensure!(load > 0.0, "--load must be more than zero");
        let capacity = plan.capacity.map_or_else(|| transfers::capacity(target, &plan, tell), Ok)?;
        (plan.capacity, plan.rate) = (Some(capacity), (load * f64::from(capacity)) as u32);
    }
    Ok(transfers::run(target, &plan, tell)?)
}

impl Options {
    pub fn with_server(&self, cluster: LocalCluster) -> LocalCluster {
        self.server.iter().fold(cluster, LocalCluster::with_program)
    }

    fn workload(&self, seed: u64, scripts: bool) -> Workload {
        let Workload {
            accounts,
            skew,
            balance,
            width,
            reads,
            optimistic,
            guard,
            rounds,
            route,
            mut patience,
            ..
        } = match self.workload {
            Some(Member::TightAccounts) => Workload::tight_accounts(),
            Some(Member::CrossShardReads) => Workload::cross_shard_reads(),
            _ => Workload::random(seed),
        };
        patience.timeout = self.timeout.unwrap_or(patience.timeout);
        patience.backoff = self.backoff.unwrap_or(patience.backoff);
        patience.give_up = self.give_up.or(patience.give_up);
        Workload {
            accounts: self.accounts.unwrap_or(accounts),
            skew: self.skew.unwrap_or(skew),
            balance: self.balance.unwrap_or(balance),
            width: self.width.unwrap_or(width),
            reads: self.reads.unwrap_or(reads),
            optimistic: self.optimistic.unwrap_or(optimistic),
            guard: self.guard.unwrap_or(guard),
            rounds: self.rounds.unwrap_or(rounds),
            scripts,
            route: self.route.unwrap_or(route),
            patience,
        }
    }

    fn fault(&self, name: Option<&str>, seed: u64, shards: u16) -> anyhow::Result<Option<Fault>> {
        let shard = (seed % u64::from(shards)) as u16;
        let down_for =
            |seconds| Fault { shard, ..Fault::new(FaultKind::ShardDown, Duration::from_secs(seconds)) };
        let own = match self.workload {
            Some(Member::TightAccounts) => down_for(1),
            Some(Member::CrossShardReads) => down_for(3),
            _ => Fault::random(seed, shards),
        };
        let kind = match name {
            None => own.kind,
            Some(NO_FAULT) => return Ok(None),
            Some(name) => FaultKind::from_str(name, false).ok().context(
                "with --workload, give --fault shard-down, shard-pause, cut, pause-all, overload, crash-all or none",
            )?,
        };
        Ok(Some(Fault {
            kind,
            at: self.fault_at.unwrap_or(own.at),
            length: self.fault_for.unwrap_or(own.length),
            shard: self.shard.unwrap_or(own.shard),
            overload: self.overload.unwrap_or(own.overload),
        }))
    }
}
