//! `skein bench`

mod event;
mod transfers;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use clap::builder::{PossibleValue, PossibleValuesParser};
use humantime::parse_duration;
use skein_kestrel::transfers::FaultKind;
use skein_kestrel::{
    Conduct, Fault, Findings, History, HistoryShards, Plan, Progress, Report, Style, Team, Traffic, Worker,
};

use crate::options::TargetArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// Bookings to offer each second, by all workers together; or the requests of a --workload
    #[arg(long, value_name = "N", required_unless_present_any = ["workload", "event"])]
    rate: Option<u32>,
    /// Duration of the run [default: 60s; 10s with --event; with --workload until 5 s after the fault]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    duration: Option<Duration>,
    /// Where the clients are, in a cluster of `skein up --sites` [default: each beside the node that it talks to]
    #[arg(long, value_name = "SITE")]
    site: Option<String>,
    /// The mix of requests
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    traffic: Traffic,
    /// How clients send them. A --workload always has plain connections, and with script sends scripts on them
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    client: Style,
    /// A fault to inject a third into the run. It hits the busiest shard, and is removed afterwards. A --workload has
    /// a fault of its own, which shard-down, shard-pause, cut, pause-all, overload, crash-all or none can replace
    #[arg(long, value_name = "KIND", value_parser = fault_names())]
    fault: Option<String>,
    /// Decides every arrival, and a random --workload. The busiest shard is this modulo the number of shards
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Number of rider accounts [default: one for every four bookings, or in proportion to the --history]
    #[arg(long, value_name = "N")]
    riders: Option<u32>,
    /// Size of the cold archive data that is loaded as well, such as 30GB. Later runs reuse it
    #[arg(long, value_name = "SIZE")]
    archive: Option<ByteSize>,
    /// Reads of random archive pages each second
    #[arg(long, value_name = "N", default_value_t = 0)]
    archive_reads: u32,
    /// Size of the past seats and bookings that fill the store with small rows, such as 30GB. Later runs reuse them
    #[arg(long, value_name = "SIZE")]
    history: Option<ByteSize>,
    /// Which shards hold that history between them
    #[arg(long, value_name = "WHICH", value_enum, default_value_t, requires = "history")]
    history_shards: HistoryShards,
    /// Also load the tokens that the rate would have left in this time, such as 1h. Later runs reuse them while they are kept
    #[arg(long, value_name = "TIME", value_parser = parse_duration, requires = "history")]
    tokens: Option<Duration>,
    /// A pause between the loading and the sale, in which the stores finish writing what was loaded
    #[arg(long, value_name = "TIME", value_parser = parse_duration, conflicts_with_all = ["workload", "event"])]
    rest: Option<Duration>,
    /// Keep each node's tables to this much of the page cache, as on a smaller server. It needs Linux
    #[arg(long, value_name = "SIZE", conflicts_with_all = ["workload", "event"])]
    cache: Option<ByteSize>,
    /// Be worker I (from 0) of N that share the run. Give them all the same options; worker 0 reports
    #[arg(long, value_name = "I/N", requires = "gather")]
    worker: Option<Worker>,
    /// Where worker 0 listens for the others' records. Anyone who can reach it can spoil the run
    #[arg(long, value_name = "HOST:PORT", requires = "worker")]
    gather: Option<String>,
    /// Write the results, with their time series, as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write a line for each of this worker's bookings: its shards, and how long each of its phases took
    #[arg(long, value_name = "FILE.csv", conflicts_with_all = ["workload", "event"])]
    waits: Option<PathBuf>,
    /// Write the results as a web page with charts
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
    #[command(flatten)]
    transfers: transfers::Options,
    #[command(flatten)]
    event: event::Options,
}

const NO_FAULT: &str = "none";

/// The faults of the bookings, and those that only a `--workload` has.
fn fault_names() -> PossibleValuesParser {
    let of_bookings = Fault::value_variants().iter().filter_map(ValueEnum::to_possible_value);
    let of_transfers = FaultKind::value_variants().iter().filter_map(ValueEnum::to_possible_value);
    let others = of_transfers.filter(|value| Fault::from_str(value.get_name(), false).is_err());
    PossibleValuesParser::new(of_bookings.chain(others).chain([PossibleValue::new(NO_FAULT)]))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(site) = &args.site {
        let sites = args.target.find()?.remote().config.sites.clone();
        skein_client::connect_from(sites.client_address(sites.find(site)?));
    }
    if args.transfers.workload.is_some() {
        return transfers::run(&args);
    }
    if let Some(draw) = args.event.event {
        return event::run(&args, draw);
    }
    let Args { traffic, client: style, seed, riders, archive_reads, .. } = args;
    let (rate, duration) = (args.rate.unwrap_or_default(), args.duration.unwrap_or(Duration::from_secs(60)));
    let fault = args.fault.filter(|name| name != NO_FAULT);
    let fault = fault.map(|name| Fault::from_str(&name, false).ok().context("this fault needs a --workload"));
    let fault = fault.transpose()?;
    let archive_bytes = args.archive.map_or(0, |size| size.as_u64());
    let history = args.history.map(|size| History { bytes: size.as_u64(), shards: args.history_shards });
    let tokens = args.tokens.unwrap_or_default();
    let plan = Plan {
        rate,
        duration,
        seed,
        riders,
        archive_bytes,
        archive_reads,
        history,
        tokens,
        traffic,
        style,
        fault,
    };
    let team = args.worker.zip(args.gather).map(|(worker, gather)| Team { worker, gather });
    let conduct = Conduct {
        team,
        waits: args.waits,
        rest: args.rest.unwrap_or_default(),
        cache_bytes: args.cache.map(|size| size.as_u64()),
    };
    let target = args.target.find()?;
    match skein_kestrel::bench(&target, &plan, &conduct, &show)? {
        Some(report) => publish(&report, args.json.as_deref(), args.report.as_deref()),
        None => {
            show(Progress::Note("Worker 0 has this worker's record, and will report.".into()));
            Ok(())
        }
    }
}

/// Prints and writes the report, and fails if the audit did. A rate that did not hold is a result.
pub fn publish(report: &Report, json: Option<&Path>, html: Option<&Path>) -> anyhow::Result<()> {
    say!("\n{}", report.to_string().trim_end());
    write(json, &serde_json::to_string_pretty(report)?)?;
    write(html, &report.to_html())?;
    require_clean(&report.findings)
}

fn write(path: Option<&Path>, contents: &str) -> anyhow::Result<()> {
    if let Some(path) = path {
        std::fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))?;
        say!("Wrote {}", path.display());
    }
    Ok(())
}

fn require_clean(findings: &Findings) -> anyhow::Result<()> {
    ensure!(findings.violations.is_empty(), "the audit failed; keep the cluster's data and logs");
    Ok(())
}

/// On a terminal each tick replaces the last. A log gets every fifth.
pub fn show(progress: Progress) {
    static TICKS: AtomicU32 = AtomicU32::new(1);
    match (progress, std::io::stderr().is_terminal()) {
        (Progress::Tick(line), true) => say_err!("\x1b[2K{line}\r"),
        (Progress::Note(line), true) => say_err!("\x1b[2K{line}\n"),
        (Progress::Tick(_), false) if !TICKS.fetch_add(1, Ordering::Relaxed).is_multiple_of(5) => {}
        (Progress::Tick(line) | Progress::Note(line), false) => say_err!("{line}\n"),
    }
}
