//! `skein-lab fuzz`

use std::time::{Duration, Instant, SystemTime};

use anyhow::bail;
use bytesize::ByteSize;
use humantime::{format_rfc3339_seconds, parse_duration};
use skein_check::{AttackKind, Fuzz};
use skein_cluster::{LocalCluster, Ports, Spec};
use skein_terminal::interrupt::Interrupt;

use crate::program::ProgramArgs;

/// Tokens keep their answers, which here are megabytes each.
const KEEP_TOKENS: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// How many shards, of three replicas each
    #[arg(long, value_name = "N", default_value_t = 2)]
    shards: u16,
    /// How long to go on. A round takes a few seconds
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// The first round's seed. Each further round takes the next [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Do only this in every round [default: floods, scripts in every other round, and then replies or races]
    #[arg(long, value_name = "TACTIC")]
    only: Option<Only>,
    /// Each node's budget for caches
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    memory: ByteSize,
    /// The run fails if a node ever has more than this resident
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory_limit: ByteSize,
    /// The run fails if an unrelated client waits longer than this
    #[arg(long, value_name = "TIME", default_value = "250ms", value_parser = parse_duration)]
    longest_wait: Duration,
    /// Judge neither waits nor elections, which depend on the machine's speed
    #[arg(long, conflicts_with = "longest_wait")]
    untimed: bool,
    /// Judge them only in rounds in which the machine gave the nodes free cores and a quick disk
    #[arg(long, conflicts_with = "untimed")]
    if_calm: bool,
    /// The first node's client port [default: a free one]
    #[arg(long, value_name = "PORT")]
    port: Option<u16>,
    #[command(flatten)]
    program: ProgramArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Only {
    /// Floods of large or repeated commands
    Floods,
    /// Short commands with long replies
    Replies,
    /// Transactions that race each other at a limit
    Races,
    /// Lua scripts that run away, or come near a limit
    Scripts,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let program = args.program.find()?;
    let interrupt = Interrupt::catch()?;
    let dir = tempfile::Builder::new().prefix("skein-fuzz-").tempdir()?;
    let ports = Ports::reserve(3 * usize::from(args.shards))?;
    let spec = Spec {
        shards: Some(args.shards),
        port: args.port.or(Some(ports.first())),
        memory: Some(args.memory),
        keep_tokens: Some(KEEP_TOKENS),
        ..Spec::default()
    };
    let cluster = LocalCluster::create(dir.path().join("cluster"), &spec)?.with_program(program);
    let guard = cluster.guard()?;
    cluster.start()?;
    say!("{} × 3 nodes in {}.", args.shards, cluster.dir().display());

    let fuzz = Fuzz {
        seed: args.seed.unwrap_or_else(|| fastrand::u32(..).into()),
        only: args.only.map(|only| match only {
            Only::Floods => AttackKind::Floods,
            Only::Replies => AttackKind::Replies,
            Only::Races => AttackKind::Races,
            Only::Scripts => AttackKind::Scripts,
        }),
        memory_limit_bytes: args.memory_limit.as_u64(),
        longest_wait: (!args.untimed).then_some(args.longest_wait),
        excuses_busy_machine: args.if_calm,
    };
    let started = Instant::now();
    let total = fuzz.run(&cluster, |seed, round| {
        say!("{} seed {seed}: {round}", format_rfc3339_seconds(SystemTime::now()));
        round.attacks.iter().for_each(|attack| say!("    {attack}"));
        round.violations.iter().for_each(|violation| say!("    VIOLATION {violation}"));
        started.elapsed() < args.duration && !interrupt.happened()
    })?;
    drop(guard);

    say!("\n{} attacks in {} s: {total}", total.attacks.len(), started.elapsed().as_secs());
    total.replies.iter().for_each(|(kind, count)| say!("{count:>12} {kind}"));
    say!("Waits and elections were judged in {} rounds.", total.timed_rounds);
    if !total.violations.is_empty() {
        // The data is gigabytes, and the seeds make it again.
        cluster
            .config()
            .nodes()
            .try_for_each(|(_, node)| std::fs::remove_dir_all(cluster.data_dir(&node.id)))?;
        bail!("{} violations; the nodes' logs are in {}", total.violations.len(), dir.keep().display());
    }
    say!("Clean.");
    Ok(())
}
