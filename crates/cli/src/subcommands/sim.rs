//! `skein sim`

use std::io::{self, BufWriter, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Instant;

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};

use crate::options::parse_range;

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// Play this one seed
    #[arg(long, group = "which")]
    seed: Option<u64>,
    /// Play the seeds from A up to, but not including, B
    #[arg(long, group = "which", value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Play load runs: steady traffic and one fault, after which the backlog must drain in time
    #[arg(long, conflicts_with_all = ["trace", "reach_all"])]
    load: bool,
    /// Print all that happens under --seed
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long, conflicts_with = "seed")]
    jobs: Option<NonZeroUsize>,
    /// Fail if some branch or fault was never reached
    #[arg(long, conflicts_with = "seed")]
    reach_all: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.seeds {
        Some(seeds) => {
            let jobs = args.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            play_many(seeds, jobs, args.load, args.reach_all)
        }
        None if args.load => play_load(args.seed.unwrap_or_default()),
        None => play_one(args.seed.unwrap_or_default(), args.trace),
    }
}

fn play_one(seed: u64, trace: bool) -> anyhow::Result<()> {
    let mut out = BufWriter::new(io::stdout());
    let run = if trace { skein_sim::trace(seed, &mut out) } else { Ok(skein_sim::run(seed)) };
    let run = match run.and_then(|run| out.flush().map(|()| run)) {
        // The reader has seen enough of the trace. The verdict is still owed, as the exit code.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => skein_sim::run(seed),
        run => run?,
    };
    match run.violation {
        Some(violation) if trace => bail!("seed {seed} breaks {violation}"),
        Some(violation) => bail!("seed {seed} breaks {violation}\nAdd --trace to see how."),
        None => say!("Seed {seed} passes: {} requests, {} events.", run.requests, run.events),
    }
    Ok(())
}

fn play_load(seed: u64) -> anyhow::Result<()> {
    let (run, report) = skein_sim::run_load(seed);
    report.inspect(|report| say!("{report}"));
    match run.violation {
        Some(violation) => bail!("load seed {seed} breaks {violation}"),
        None => say!("Load seed {seed} passes: {} requests, {} events.", run.requests, run.events),
    }
    Ok(())
}

fn play_many(seeds: Range<u64>, jobs: NonZeroUsize, load: bool, reach_all: bool) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} seeds, {eta} left")?;
    let bar = ProgressBar::new(seeds.end - seeds.start).with_style(style);
    let began = Instant::now();
    let run = if load { |seed| skein_sim::run_load(seed).0 } else { skein_sim::run };
    let summary = skein_sim::sweep(seeds, jobs, run, |so_far| bar.set_position(so_far.seeds));
    bar.finish_and_clear();

    say!("{}", summary.coverage);
    for (seed, violation) in &summary.failures {
        say!("seed {seed} breaks {violation}");
    }
    let (failed, seconds) = (summary.failures.len() as u64, began.elapsed().as_secs_f64());
    say!("{} requests and {} events in {seconds:.1} s", summary.requests, summary.events);
    say!("seeds: {} passed, {failed} failed", summary.seeds - failed);
    if let Some((seed, _)) = summary.failures.first() {
        let option = if load { "--load" } else { "--trace" };
        bail!("some seeds fail; `skein sim --seed {seed} {option}` shows the first");
    }
    let unreached = summary.coverage.unreached();
    ensure!(!reach_all || unreached.is_empty(), "never reached {}; play more seeds", unreached.join(", "));
    Ok(())
}
