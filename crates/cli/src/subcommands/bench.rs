//! `skein bench`

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use humantime::parse_duration;
use skein_kestrel::{Fault, Plan, Progress, Report, Style, Team, Traffic, Worker};

use crate::options::TargetArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// Bookings to offer each second, by all workers together
    #[arg(long, value_name = "N")]
    rate: u32,
    /// For how long
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "60s")]
    duration: Duration,
    /// What the riders do
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    traffic: Traffic,
    /// How they talk to the cluster
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    client: Style,
    /// What goes wrong, a third into the run. It strikes the busiest shard, and is mended afterwards
    #[arg(long, value_name = "KIND", value_enum)]
    fault: Option<Fault>,
    /// Decides every arrival. The busiest shard is this modulo the number of shards
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// How many riders have accounts [default: one for every four bookings]
    #[arg(long, value_name = "N")]
    riders: Option<u32>,
    /// How much archive the database holds beside them, such as 30GB. Later runs reuse it
    #[arg(long, value_name = "SIZE")]
    archive: Option<ByteSize>,
    /// Reads of random archive pages each second
    #[arg(long, value_name = "N", default_value_t = 0)]
    archive_reads: u32,
    /// Be worker I (from 0) of N that share the run. Give them all the same options; worker 0 reports
    #[arg(long, value_name = "I/N", requires = "gather")]
    worker: Option<Worker>,
    /// Where worker 0 listens for the others' records. Anyone who can reach it can spoil the run
    #[arg(long, value_name = "HOST:PORT", requires = "worker")]
    gather: Option<String>,
    /// Write the results, with their course over time, as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write the results as a web page with charts
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { rate, duration, traffic, client: style, fault, seed, riders, archive_reads, .. } = args;
    let archive_bytes = args.archive.map_or(0, |size| size.as_u64());
    let plan = Plan { rate, duration, seed, riders, archive_bytes, archive_reads, traffic, style, fault };
    let team = args.worker.zip(args.gather).map(|(worker, gather)| Team { worker, gather });
    let target = args.target.find(Duration::from_secs(10))?;
    match skein_kestrel::bench(&target, &plan, team.as_ref(), &show)? {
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
    let files = [(json, serde_json::to_string_pretty(report)?), (html, report.to_html())];
    for (path, contents) in files.into_iter().filter_map(|(path, contents)| Some((path?, contents))) {
        std::fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))?;
        say!("Wrote {}", path.display());
    }
    ensure!(report.findings.violations.is_empty(), "the audit failed; keep the cluster's data and logs");
    Ok(())
}

/// On a terminal each tick replaces the last. A log gets every fifth.
pub fn show(progress: Progress) {
    static TICKS: AtomicU32 = AtomicU32::new(1);
    match (progress, std::io::stderr().is_terminal()) {
        (Progress::Tick(line), true) => remark!("\x1b[2K{line}\r"),
        (Progress::Note(line), true) => remark!("\x1b[2K{line}\n"),
        (Progress::Tick(_), false) if !TICKS.fetch_add(1, Ordering::Relaxed).is_multiple_of(5) => {}
        (Progress::Tick(line) | Progress::Note(line), false) => remark!("{line}\n"),
    }
}
