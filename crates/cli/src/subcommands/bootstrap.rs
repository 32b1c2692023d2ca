//! `skein bootstrap`

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use skein_cluster::{ClusterStatus, RemoteCluster, ShardStatus};
use skein_data::ShardId;

const TIMEOUT: Duration = Duration::from_secs(3);

const NOT_NEEDED: &str = "\
a cluster needs no bootstrap, so nothing was done. Its shards start by themselves, on the folders that its config names.
  To make a new one, run `skein format` on each data folder, and give the ids to `skein init`; see `skein init --help`.
    Do that too, on emptied folders, if its cluster.toml has no `founders` and it has never served.
  To see whether it serves, or what it waits for, run `skein status`.
  If a shard's data folders are empty, put them back (is a volume not mounted?). Only if they are all permanently
    lost, see --lost-shard";

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Reinitialize this shard with no data, because every copy is permanently lost. Repeat it for each such shard
    #[arg(long, value_name = "SHARD", requires_all = ["accept_data_loss", "dir"])]
    lost_shard: Vec<ShardId>,
    /// Its keys read as missing, and its transactions with other shards may be half applied
    #[arg(long)]
    accept_data_loss: bool,
    /// Ignored, so that whoever bootstraps a new cluster with it is told what to do
    #[arg(long, hide = true)]
    wait: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Some(dir) = args.dir.filter(|_| !args.lost_shard.is_empty()) else { bail!(NOT_NEEDED) };
    let cluster = RemoteCluster::load(&dir)?;
    let status = cluster.status(TIMEOUT)?;
    let lost = find_lost(&status, &args.lost_shard)?;
    cluster.force_start(Some(&dir), &status, &lost, &[])?;
    say_started(&lost);
    Ok(())
}

/// The shards that `--lost-shard` names, each once.
pub fn find_lost<'a>(status: &'a ClusterStatus, ids: &[ShardId]) -> anyhow::Result<Vec<&'a ShardStatus>> {
    let find = |&id: &ShardId| {
        let shard = status.shards.get(usize::from(id)).with_context(|| format!("there is no shard {id}"))?;
        ensure!(
            !shard.is_serving(),
            "shard {id} serves, so nothing was done; `skein status` shows which shards do not"
        );
        Ok(shard)
    };
    BTreeSet::from_iter(ids).into_iter().map(find).collect()
}

pub fn say_started(lost: &[&ShardStatus]) {
    for ShardStatus { id, .. } in lost {
        say!("Shard {id} starts again with no data. `skein status` shows when it serves.");
    }
}
