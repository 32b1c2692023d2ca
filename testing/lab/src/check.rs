//! `skein-lab check`

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use bytesize::ByteSize;
use humantime::parse_duration;
use indicatif::{ProgressBar, ProgressStyle};
use skein_check::{Previous, Round, RoundReport, Stats};
use skein_cluster::{Order, Spec};
use skein_terminal::interrupt::Interrupt;
use skein_terminal::parsers::delivery_parser;

use crate::program::ProgramArgs;

/// A round's history is held in memory, and takes a few hundred megabytes at this length.
const LONGEST_ROUND: Duration = Duration::from_secs(120);
/// Small, so that data leaves the caches and damaged files get read.
const NODE_MEMORY: ByteSize = ByteSize::mib(8);
const VIOLATIONS_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Number of shards
    #[arg(long, value_name = "N", default_value_t = 3)]
    shards: u16,
    /// Replicas per shard: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3)]
    replicas: u8,
    /// How long the random faults go on. Every two minutes get a fresh cluster, the next seed, and some scripted faults on top
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Decides the faults and the requests, though not their timing [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// A delay to add one way on every link
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    delay: Option<Duration>,
    /// Spread the nodes over three sites, 2 to 10 ms apart, prefer leaders at the first, and lose whole sites too
    #[arg(long, conflicts_with = "upgrade")]
    sites: bool,
    /// Which transactions wait for one another [default: conflict-aware]
    #[arg(long, value_parser = delivery_parser())]
    delivery: Option<Order>,
    /// Add and remove shards, move slots and rebalance meanwhile, in place of the scripted faults
    #[arg(long)]
    resize: bool,
    /// Start nodes with this release or the previous one at random, and finalize the upgrade in the last quarter
    #[arg(long)]
    upgrade: bool,
    /// With --upgrade: the program of the previous release [default: the one under test, with its level capped]
    #[arg(long, value_name = "PATH", requires = "upgrade")]
    previous: Option<PathBuf>,
    /// Where to draw the last round's timeline of faults and waits
    #[arg(long, value_name = "FILE.html", default_value = "skein-check.html")]
    report: PathBuf,
    #[command(flatten)]
    program: ProgramArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let program = args.program.find()?;
    anyhow::ensure!(args.previous.as_ref().is_none_or(|path| path.is_file()), "--previous names no program");
    let interrupt = Interrupt::catch()?;
    let first_seed = args.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let rounds = (args.duration.div_duration_f64(LONGEST_ROUND).ceil() as u32).max(1);
    let (shards, replicas, memory) = (Some(args.shards), Some(args.replicas), Some(NODE_MEMORY));
    let mut spec =
        Spec { shards, replicas, memory, delay: args.delay, delivery: args.delivery, ..Spec::default() };
    if args.sites {
        spec.sites = ["a", "b", "c"].map(|name| name.parse().expect("it is one word")).into();
        spec.lead_zones = spec.sites[..2].into();
        spec.site_delays = [("a-b", 2), ("a-c", 5), ("b-c", 10)]
            .map(|(link, ms)| (link.into(), Duration::from_millis(ms)))
            .into();
    }
    let mut stats = Stats::default();
    for number in 0..rounds {
        let dir = tempfile::Builder::new().prefix("skein-check-").tempdir()?;
        let seed = first_seed.wrapping_add(number.into());
        let round = Round {
            dir: dir.path().into(),
            program: program.clone(),
            spec: spec.clone(),
            duration: args.duration / rounds,
            seed,
            resizes: args.resize,
            previous: args
                .upgrade
                .then(|| args.previous.clone().map_or(Previous::StandIn, Previous::Program)),
        };
        say!("Round {} of {rounds}: {} × {} nodes, seed {seed}.", number + 1, args.shards, args.replicas);
        let findings = run_round(&round, &interrupt)?;
        stats.add(&findings.stats);
        let saved = std::fs::write(&args.report, &findings.timeline);
        if !findings.violations.is_empty() {
            return fail(&findings, &dir.keep());
        }
        saved.with_context(|| format!("cannot write {}; give another --report", args.report.display()))?;
    }
    say!("{stats}");
    say!("Clean: strictly serializable, every booking accounted for, no outcome unknown.");
    say!("Timeline: {}", args.report.display());
    Ok(())
}

fn run_round(round: &Round, interrupt: &Interrupt) -> anyhow::Result<RoundReport> {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} s  {msg}")?;
    let bar = ProgressBar::new(round.duration.as_secs()).with_style(style);
    let findings = round.run(|progress| {
        bar.set_position(progress.elapsed.as_secs());
        bar.set_message(format!("{} commits, {} faults", progress.commits, progress.faults));
        !interrupt.happened()
    });
    bar.finish_and_clear();
    Ok(findings?)
}

fn fail(findings: &RoundReport, evidence: &Path) -> anyhow::Result<()> {
    say!("{}", findings.stats);
    for violation in findings.violations.iter().take(VIOLATIONS_SHOWN) {
        say!("\nVIOLATION {violation}");
    }
    bail!("{} violations; the evidence is in {}", findings.violations.len(), evidence.display())
}
