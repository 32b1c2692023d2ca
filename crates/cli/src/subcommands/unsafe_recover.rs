//! `skein unsafe-recover`

use std::time::Duration;

use anyhow::ensure;
use skein_cluster::NodeReport;
use skein_cluster::origin::UnsafeRecoveryPlan;
use skein_data::ShardId;

use super::bootstrap::{find_lost, say_started};
use crate::options::TargetArgs;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// A replica of each unavailable shard. If the replicas' origins differ, name one whose data is to be kept
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    /// Also reinitialize this shard with no data, as `skein bootstrap --lost-shard` does
    #[arg(long, value_name = "SHARD", requires = "dir")]
    lost_shard: Vec<ShardId>,
    /// Perform the recovery. Without this, the command only explains the risk
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.find()?;
    let cluster = target.remote();
    let status = cluster.status(TIMEOUT)?;
    let (lost, mut plans) = (find_lost(&status, &args.lost_shard)?, Vec::<UnsafeRecoveryPlan>::new());
    for node in &args.nodes {
        let (place, _) = cluster.config.find(node)?;
        let is_named =
            args.lost_shard.contains(&place.shard) || plans.iter().any(|it| it.shard == place.shard);
        ensure!(!is_named, "shard {} is named twice, so nothing was done; name one node of it", place.shard);
        plans.push(UnsafeRecoveryPlan::plan(&status, place)?);
    }

    let emptied = lost.iter().map(|shard| format!("Shard {} will start again with no data.", shard.id));
    let risks = Vec::from_iter(plans.iter().map(describe_risk).chain(emptied));
    say_err!("WARNING: this can lose acknowledged commits permanently.\n\n{}\n\n", risks.join("\n\n"));
    ensure!(args.accept_data_loss, "nothing was done; add --accept-data-loss to go ahead");
    cluster.force_start(args.target.dir.as_deref(), &status, &lost, &plans)?;
    for UnsafeRecoveryPlan { shard, .. } in plans {
        say!("Started an unsafe recovery of shard {shard}. `skein status` shows when it serves.");
    }
    say_started(&lost);
    Ok(())
}

/// Describes the risk that the operator accepts.
fn describe_risk(UnsafeRecoveryPlan { kept, left_out, shard }: &UnsafeRecoveryPlan) -> String {
    let (best, without) = match left_out.is_empty() {
        true => (&kept[0].id, String::new()),
        false => (&kept[0].id, format!(", and without {}", NodeReport::names(left_out))),
    };
    format!(
        "Shard {shard} will continue from the data of {best}, the most recent that answers{without}.\n\
         That is safe only if it holds every commit. Otherwise the missing commits are lost, and\n\
         transactions that it shares with other shards may be left half applied.\n\n\
         A data folder that is missing now is not overwritten if it turns up, but can never rejoin:\n\
         move it aside, and its node copies the shard anew.\n\n\
         If you can bring back a missing node or disk, even for a minute, do that instead."
    )
}
