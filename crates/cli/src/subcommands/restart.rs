//! `skein restart`

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use humantime::parse_duration;
use skein_cluster::{Error, LocalCluster, Release, Restarted, RollingRestart, Target};

use crate::interrupt::Interrupt;
use crate::options::TargetArgs;
use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// For a cluster on this machine: the program that its nodes are to run [default: this one]. Other nodes run whatever is
    /// installed on their servers
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// The most shards that lack a replica at one time [default: one for every four cores of a machine]
    #[arg(long, value_name = "N")]
    shards_at_once: Option<NonZeroUsize>,
    /// How long one node may take to start and to catch up. After that no other is stopped
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_duration)]
    timeout: Duration,
    /// Also restart the nodes of shards that have no replica to spare, which are unavailable meanwhile
    #[arg(long)]
    force: bool,
}

pub fn run(Args { target, binary, shards_at_once, timeout, force }: Args) -> anyhow::Result<()> {
    ensure!(timeout >= Duration::from_secs(1), "give a --timeout of at least 1s");
    let (began, interrupt) = (Instant::now(), Interrupt::catch()?);
    let target = match (target.find()?, binary) {
        (Target::Local(cluster), binary) => {
            let program = binary.map_or_else(std::env::current_exe, std::path::absolute)?;
            check_program(&cluster, &program).context("no node was restarted")?;
            Target::Local(cluster.with_program(program))
        }
        (remote, None) => remote,
        (_, Some(_)) => bail!(
            "--binary needs the --dir of a cluster from `skein up`; on servers, install the program first"
        ),
    };
    let restart = RollingRestart {
        target: &target,
        shards_at_once: shards_at_once.map(NonZeroUsize::get),
        timeout,
        force,
        interrupted: &|| interrupt.happened(),
        report: &|line| say_err!("{line}\n"),
    };
    let Restarted { nodes, skipped, leaving } = match restart.run() {
        Err(Error::Interrupted) => bail!("interrupted; the command can be run again"),
        result => result?,
    };
    let all = target.remote().config.servers().count().max(nodes.len());
    say!("Restarted {} of {all} nodes in {:.1} s.", nodes.len(), began.elapsed().as_secs_f64());
    for shard in leaving {
        say!("Shard {shard} was left alone, since it is being removed.");
    }
    ensure!(
        skipped.is_empty(),
        "these nodes were not restarted:\n  {}\nSee `skein status`, and run this again. With --force a shard that has no \
         replica to spare is restarted too, and is unavailable meanwhile",
        Vec::from_iter(skipped).join("\n  ")
    );
    Ok(())
}

/// What another version's `skein restart` asks this program.
pub fn print_release() -> anyhow::Result<()> {
    print(&serde_json::to_string(skein_server::release())?)
}

fn check_program(cluster: &LocalCluster, program: &Path) -> anyhow::Result<()> {
    let name = program.display();
    let said = Command::new(program).arg("release").output().with_context(|| format!("cannot run {name}"))?;
    let Ok(Release { oldest, newest, .. }) = serde_json::from_slice(&said.stdout) else {
        bail!("{name} is not a version of skein that can run beside this one");
    };
    let status = cluster.status()?;
    status.check_level(oldest)?;
    let bound = status.levels().fold(cluster.config().founding_level, |most, it| most.max(it.bound));
    ensure!(
        newest >= bound,
        "the cluster is at level {bound}, and {name} is too old: it reads up to level {newest}"
    );
    Ok(())
}
