//! `skein confirm-not-restored`

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use skein_cluster::{ClusterStatus, Confirmation, NodeReport, RemoteCluster, ShardStatus};
use skein_data::ShardId;

use crate::options::TargetArgs;

const TIMEOUT: Duration = Duration::from_secs(3);

/// How long it waits for the shards to serve. They go on by themselves afterwards.
const WAIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// The shards of which you know that no running node is on a snapshot, backup or other copy of its disk, and that no copy
    /// of its disk has run. Both count from when the node last caught up on that disk. A disk that starts while its seal survives
    /// elsewhere counts as a copy. After a planned reboot that seal may be at the absent peer, so first delete it there, or
    /// reboot that machine. If the statement is false, commits can be lost
    #[arg(required_unless_present = "all", value_name = "SHARD")]
    shards: Vec<ShardId>,
    /// State it for every shard that waits
    #[arg(long, conflicts_with = "shards")]
    all: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.find()?;
    let cluster = target.remote();
    let status = cluster.status(TIMEOUT)?;
    let find =
        |&id: &ShardId| status.shards.get(usize::from(id)).with_context(|| format!("there is no shard {id}"));
    let named = if args.all {
        status.shards.iter().collect()
    } else {
        args.shards.iter().map(find).collect::<Result<Vec<_>, _>>()?
    };
    let waiting: Vec<_> = named
        .into_iter()
        .filter(|shard| !shard.is_serving() || shard.awaiting_confirmation().is_some())
        .collect();
    if waiting.is_empty() {
        say!("Nothing was done, because no such shard is waiting.");
        return Ok(());
    }

    // One shard that this cannot help must not keep the others waiting.
    let (mut confirmed, mut partly) = (Vec::new(), Vec::new());
    for shard in &waiting {
        match confirm(cluster, shard) {
            Ok(is_whole) => {
                confirmed.push(shard.id);
                partly.extend((!is_whole).then_some(shard.id));
            }
            Err(error) => say_err!("{error:#}\n"),
        }
    }
    let status = wait_until_serving(cluster, &confirmed)?;
    // A shard may serve without some statements. One that has all it needs may take long to catch up, and is done too.
    confirmed.retain(|id| {
        let shard = &status.shards[usize::from(*id)];
        shard.is_serving() || !(partly.contains(id) || shard.awaiting_confirmation().is_some())
    });
    ensure!(
        confirmed.len() == waiting.len(),
        "{} of {} shards could not be confirmed",
        waiting.len() - confirmed.len(),
        waiting.len()
    );
    Ok(())
}

/// Returns whether every node that was asked has taken the statement.
fn confirm(cluster: &RemoteCluster, shard: &ShardStatus) -> anyhow::Result<bool> {
    let plan = Confirmation::plan(shard)?;
    let refusals = cluster.confirm_not_restored(&plan)?;
    for (node, why) in &refusals {
        say!(
            "Shard {}: {} is not confirmed, because it {why}. Repeat this if the status still asks for it.",
            shard.id,
            node.id
        );
    }
    let mut confirmed = plan.present;
    confirmed.retain(|node| refusals.iter().all(|(refuser, _)| refuser.id != node.id));
    ensure!(!confirmed.is_empty(), "no node of shard {} has taken the statement", shard.id);
    say!("Shard {}: confirmed that the disks of {} are not copies.", shard.id, NodeReport::names(&confirmed));
    Ok(refusals.is_empty())
}

/// Returns the last status.
fn wait_until_serving(cluster: &RemoteCluster, shards: &[ShardId]) -> anyhow::Result<ClusterStatus> {
    let started = Instant::now();
    loop {
        let status = cluster.status(TIMEOUT)?;
        let is_serving = |shard: &ShardId| status.shards[usize::from(*shard)].is_serving();
        if shards.iter().all(is_serving) || started.elapsed() > WAIT {
            for shard in shards {
                let state =
                    if is_serving(shard) { "serves" } else { "does not serve yet; see `skein status`" };
                say!("Shard {shard} {state}.");
            }
            return Ok(status);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
