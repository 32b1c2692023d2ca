//! `skein bootstrap`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use humantime::parse_duration;
use skein_cluster::{ClusterStatus, Error, RemoteCluster, origin};
use skein_data::ShardId;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait for all nodes to start, and then for all shards to serve
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "60s")]
    wait: Duration,
    /// Reinitialize this shard of an existing cluster with no data, because every copy is permanently lost
    #[arg(long, value_name = "SHARD", requires = "accept_data_loss")]
    lost_shard: Option<ShardId>,
    /// With --lost-shard: its keys read as missing, and its transactions with other shards may be half applied.
    /// Without: start on empty data folders even from a copy of the folder, which cannot tell whether the cluster has served
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = RemoteCluster::load(&args.dir)?;
    if let Some(id) = args.lost_shard {
        let status = cluster.status(TIMEOUT)?;
        let shard = status.shards.get(usize::from(id)).with_context(|| format!("there is no shard {id}"))?;
        ensure!(
            !shard.is_serving(),
            "shard {id} serves, so nothing was done; `skein status` shows which shards do not"
        );
        ensure!(
            cluster.initialize_again(shard)?,
            "shard {id} still has data on some replica, or this command was interrupted before; check the shard's \
             number with `skein status`, and recover from that replica with `skein unsafe-recover`"
        );
        say!("Shard {id} starts again with no data. `skein status` shows when it serves.");
        return Ok(());
    }
    ensure!(
        origin::is_new(&args.dir),
        "this cluster has been initialized already, so nothing was done. If a shard's data folders are empty, put \
         them back (is a volume not mounted?); only if they are all permanently lost, see --lost-shard"
    );
    let advice = "the cluster is not initialized yet; fix this, and run the command again";
    wait_until(&cluster, args.wait, advice, |status| {
        cluster.bootstrap(&args.dir, status, args.accept_data_loss)
    })?;
    let advice = "the cluster is initialized, and will serve by itself once this is fixed";
    wait_until(&cluster, args.wait, advice, |status| Ok(status.is_healthy()))?;
    say!("Every shard is initialized, and serves. This is never needed again.");
    Ok(())
}

fn wait_until(
    cluster: &RemoteCluster,
    wait: Duration,
    advice: &str,
    condition: impl Fn(&ClusterStatus) -> Result<bool, Error>,
) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let status = cluster.status(TIMEOUT)?;
        let unavailable = match condition(&status) {
            Ok(true) => return Ok(()),
            Ok(false) => None,
            Err(error @ Error::Unavailable { .. }) => Some(error.to_string()),
            Err(error) => return Err(error.into()),
        };
        let down = status.nodes().find(|node| node.role.is_none());
        let down = down.and_then(|node| Some(format!("{}: {}", node.id, node.problem.as_ref()?)));
        let problem = unavailable.or(down).or_else(|| status.first_problem()).unwrap_or_default();
        ensure!(started.elapsed() < wait, "{advice}: {problem}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
