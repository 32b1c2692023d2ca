//! `skein-lab sim`

use std::io::{self, BufWriter, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use skein_sim::{ExpectedFailures, Family};
use skein_terminal::parsers::parse_range;

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// Run this one seed
    #[arg(long, group = "which")]
    seed: Option<u64>,
    /// Run the seeds from A up to, but not including, B
    #[arg(long, group = "which", value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Simulate load: steady traffic and one fault, after which the backlog must drain in time. The families are
    /// transfers (the default), large, hot-key, crowd, scripts and old-scripts
    #[arg(long, conflicts_with_all = ["trace", "reach_all"], value_name = "FAMILY")]
    #[arg(num_args = 0..=1, default_missing_value = "transfers", value_parser = parse_family)]
    load: Option<(&'static str, Family)>,
    /// Play storage runs: nodes have the real log and store, on disks that fill up, hang and are damaged
    #[arg(long, conflicts_with = "load")]
    storage: bool,
    /// Give most keys lifetimes, and fail leaders while they date transactions
    #[arg(long, conflicts_with_all = ["load", "reach_all"])]
    lifetimes: bool,
    /// Have clients speak RESP to real frontends, and give up on their connections, while nodes fail
    #[arg(long, conflicts_with_all = ["load", "storage", "lifetimes"])]
    sessions: bool,
    /// With --sessions, cross a few commands with every form and a contended sale, and replay them on a model
    #[arg(long, requires = "sessions", conflicts_with = "databases")]
    mix: bool,
    /// Run workers that block on queues, through real frontends
    #[arg(long, conflicts_with_all = ["sessions", "load", "reach_all", "storage", "lifetimes"])]
    queues: bool,
    /// Read hashes whose fields end, through real frontends. Odd seeds also move slots
    #[arg(long, conflicts_with_all = ["queues", "sessions", "load", "reach_all", "storage", "lifetimes"])]
    #[arg(conflicts_with_all = ["moves", "resize", "databases"])]
    holds: bool,
    /// Play only the runs that also move slots. The seeds then count those
    #[arg(long, conflicts_with_all = ["load", "sessions"])]
    moves: bool,
    /// Play runs that also add a shard and remove one. The seeds then count those
    #[arg(long, conflicts_with_all = ["load", "sessions", "moves"])]
    resize: bool,
    /// Have clients also use two numbered databases, with the same names as in database 0
    #[arg(long, conflicts_with_all = ["load", "queues"])]
    databases: bool,
    /// Print all that happens under --seed
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    /// Number of seeds to run in parallel [default: one for each core]
    #[arg(long, conflicts_with = "seed")]
    jobs: Option<NonZeroUsize>,
    /// Fail if some branch or fault was never reached
    #[arg(long, conflicts_with = "seed")]
    reach_all: bool,
    /// A list of load seeds that are known to miss a bound. Fail unless exactly those do
    #[arg(long, requires = "load", conflicts_with = "seed", value_name = "FILE")]
    expect: Option<PathBuf>,
    /// Rewrite that list with the seeds that now miss a bound
    #[arg(long, requires = "expect")]
    update: bool,
}

fn parse_family(name: &str) -> Result<(&'static str, Family), String> {
    let names = || Family::NAMED.map(|(name, _)| name).join(", ");
    Family::NAMED
        .into_iter()
        .find(|(known, _)| *known == name)
        .ok_or_else(|| format!("choose from {}", names()))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match (args.seeds.clone(), args.load) {
        (Some(seeds), _) => {
            let jobs = args.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            play_many(seeds, jobs, &args)
        }
        (None, Some((_, family))) => play_load(family, args.seed.unwrap_or_default()),
        (None, None) => play_one(args.seed.unwrap_or_default(), &args),
    }
}

impl Args {
    fn true_seed(&self, seed: u64) -> u64 {
        let seed = if self.moves {
            skein_sim::seed_with_moves(seed)
        } else if self.resize {
            skein_sim::seed_with_resizing(seed)
        } else {
            seed
        };
        if self.databases { skein_sim::seed_with_databases(seed) } else { seed }
    }
}

fn play(seed: u64, args: &Args) -> skein_sim::Run {
    let seed = args.true_seed(seed);
    match (args.lifetimes, args.storage) {
        _ if args.queues => skein_sim::run_queues(seed),
        _ if args.holds => skein_sim::run_holds(seed),
        _ if args.mix => skein_sim::run_mix(seed),
        _ if args.sessions => skein_sim::run_sessions(seed),
        (true, storage) => skein_sim::run_lifetimes(seed, storage),
        (false, true) => skein_sim::run_storage(seed),
        (false, false) => skein_sim::run(seed),
    }
}

fn play_one(seed: u64, args: &Args) -> anyhow::Result<()> {
    let (mut out, trace) = (BufWriter::new(io::stdout()), args.trace);
    let run = match (args.lifetimes, args.storage) {
        _ if !trace => Ok(play(seed, args)),
        _ if args.queues => skein_sim::trace_queues(seed, &mut out),
        _ if args.holds => skein_sim::trace_holds(seed, &mut out),
        _ if args.mix => skein_sim::trace_mix(seed, &mut out),
        _ if args.sessions => skein_sim::trace_sessions(args.true_seed(seed), &mut out),
        (true, storage) => skein_sim::trace_lifetimes(args.true_seed(seed), storage, &mut out),
        (false, true) => skein_sim::trace_storage(args.true_seed(seed), &mut out),
        (false, false) => skein_sim::trace(args.true_seed(seed), &mut out),
    };
    let run = match run.and_then(|run| out.flush().map(|()| run)) {
        // The reader has seen enough of the trace. The verdict is still owed, as the exit code.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => play(seed, args),
        run => run?,
    };
    match run.violation {
        Some(violation) if trace => bail!("seed {seed} breaks {violation}"),
        Some(violation) => bail!("seed {seed} breaks {violation}\nAdd --trace to see how."),
        None => say!("Seed {seed} passes: {} requests, {} events.", run.requests, run.events),
    }
    Ok(())
}

fn play_load(family: Family, seed: u64) -> anyhow::Result<()> {
    let (run, report) = skein_sim::run_load(family, seed);
    report.inspect(|report| say!("{report}"));
    match run.violation {
        Some(violation) => bail!("load seed {seed} breaks {violation}"),
        None => say!("Load seed {seed} passes: {} requests, {} events.", run.requests, run.events),
    }
    Ok(())
}

fn play_many(seeds: Range<u64>, jobs: NonZeroUsize, args: &Args) -> anyhow::Result<()> {
    let Args { load, storage, reach_all, .. } = *args;
    ensure!(
        !(storage && skein_sim::STORAGE_RUNS_LEAK),
        "a release build cannot free the memory of many such runs; build with `--profile sim`, or use --seed"
    );
    ensure!(!(reach_all && args.sessions) || args.mix, "with --sessions, --reach-all needs --mix");
    let expected = args.expect.as_deref().map(read_expected).transpose()?;
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} seeds, {eta} left")?;
    let bar = ProgressBar::new(seeds.end - seeds.start).with_style(style);
    let began = Instant::now();
    let run = |seed| match load {
        Some((_, family)) => {
            let (run, report) = skein_sim::run_load(family, seed);
            report.inspect(|report| bar.suspend(|| say!("seed {seed}: {}", report.summary())));
            run
        }
        None => play(seed, args),
    };
    let options = match load {
        Some((name, _)) => format!("--load {name}"),
        None => [
            (args.lifetimes, "--lifetimes "),
            (args.moves, "--moves "),
            (args.resize, "--resize "),
            (storage, "--storage "),
            (args.sessions, "--sessions "),
            (args.mix, "--mix "),
            (args.queues, "--queues "),
            (args.holds, "--holds "),
            (true, "--trace"),
        ]
        .map(|(is_set, option)| if is_set { option } else { "" })
        .concat(),
    };
    let summary = skein_sim::sweep(seeds.clone(), jobs, run, |so_far| bar.set_position(so_far.seeds));
    bar.finish_and_clear();

    say!("{}", summary.coverage);
    for (seed, violation) in &summary.failures {
        say!("seed {seed} breaks {violation}");
    }
    let (failed, seconds) = (summary.failures.len() as u64, began.elapsed().as_secs_f64());
    say!("{} requests and {} events in {seconds:.1} s", summary.requests, summary.events);
    say!("seeds: {} passed, {failed} failed", summary.seeds - failed);
    if let Some((path, mut expected)) = args.expect.as_ref().zip(expected) {
        if args.update {
            expected.update(&seeds, &summary.failures);
            std::fs::write(path, expected.to_string())?;
        }
        let differences = expected.differences(&seeds, &summary.failures);
        ensure!(
            differences.is_empty(),
            "{}\n`skein-lab sim --seed SEED {options}` shows one. If a change has only reshuffled the seeds, add --update.",
            differences.join("\n")
        );
        say!("Those that failed are listed in {}.", path.display());
    } else if let Some((seed, _)) = summary.failures.first() {
        bail!("some seeds fail; `skein-lab sim --seed {seed} {options}` shows the first");
    }
    let unreached = summary.coverage.unreached();
    ensure!(!reach_all || unreached.is_empty(), "never reached {}; play more seeds", unreached.join(", "));
    Ok(())
}

fn read_expected(path: &Path) -> anyhow::Result<ExpectedFailures> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    ExpectedFailures::parse(&text).map_err(|error| anyhow!("{}: {error}", path.display()))
}
