//! `skein remove-shard`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use skein_cluster::{ClusterStatus, LocalCluster, NodeStatus, RemoteCluster, Target, update_folder};
use skein_data::{RosterChange, ShardId};

use super::feed::with_source;
use super::move_slots::{Pace, carry_out};
use crate::options::TargetArgs;

/// How long the leaving shard's nodes get to send their clients away, and other nodes to fetch the outcomes that it still has.
const FAREWELL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// The shard's number. No later shard gets it. Name all shards at once that are down and have no slots
    #[arg(required = true, value_name = "SHARD")]
    shards: Vec<ShardId>,
    #[command(flatten)]
    pace: Pace,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (target, ids) = (args.target.find()?, BTreeSet::from_iter(args.shards.iter().copied()));
    let mut cluster = target.remote().clone();
    let status = cluster.wait_until_serving_or_gone(&args.shards)?;
    for &id in &ids {
        ensure!(usize::from(id) < cluster.config.shards.len(), "there is no shard {id}");
    }
    ensure!(
        status.shards.iter().any(|shard| !ids.contains(&shard.id) && !shard.is_leaving),
        "shard {} is the only one left, and its slots could go nowhere; add another first",
        ids.last().unwrap_or(&0)
    );
    let is_down = |&id: &ShardId| status.shards.get(id.into()).is_some_and(|shard| !shard.is_serving());
    cluster.resize(&RosterChange::Evict(ids.iter().copied().filter(is_down).collect()))?;
    ids.into_iter().try_for_each(|id| remove(&mut cluster, id, &target, &args))
}

fn remove(cluster: &mut RemoteCluster, id: ShardId, target: &Target, args: &Args) -> anyhow::Result<()> {
    if !cluster.config.shards[usize::from(id)].removed {
        drain(cluster, id, args.pace)?;
        cluster.resize(&RosterChange::Leave(id))?;
        say_err!("Shard {id} has no slots, and sends its clients away.\n");
        wait_for_farewell(cluster, id)?;
        with_source(cluster, async |source| Ok(source.hand_over(id).await?))
            .context("cannot save its recent changes for feeds and backups")?;
        cluster.resize(&RosterChange::Remove(id))?;
    }
    if let Some(dir) = &args.target.dir {
        update_folder(dir, &cluster.config)?;
    }
    let nodes = &cluster.config.shards[usize::from(id)].nodes;
    let nodes = Vec::from_iter(nodes.iter().map(|node| node.id.as_str())).join(", ");
    if let Target::Local(local) = target {
        local.stop_shard(id)?;
        // The folder no longer has the shard's learners, but it has the successors that came meanwhile.
        LocalCluster::open(local.dir())?.stop_shard(id)?;
        say!("Shard {id} has been removed. The data folders of {nodes} can be deleted.");
    } else {
        say!(
            "Shard {id} has been removed, and its nodes end. Disable the services of {nodes}, and delete their data."
        );
    }
    Ok(())
}

fn drain(cluster: &mut RemoteCluster, id: ShardId, pace: Pace) -> anyhow::Result<()> {
    let status = &cluster.wait_until_serving()?;
    if !status.shards[id.into()].slots.is_empty() {
        let plan = cluster.usage(status)?.drain(id);
        carry_out(cluster, plan, pace)?;
    }
    Ok(())
}

/// A node that is down never says that it has its outcomes, so this does not wait for ever.
fn wait_for_farewell(cluster: &mut RemoteCluster, id: ShardId) -> anyhow::Result<()> {
    let (began, is_done) =
        (Instant::now(), |it: &NodeStatus| it.has_closed_clients && it.remembered_transactions == 0);
    while began.elapsed() < FAREWELL {
        let status = cluster.follow(ClusterStatus::TIMEOUT)?;
        if status.nodes().flat_map(|node| &node.status).filter(|node| node.shard == id).all(is_done) {
            break;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
