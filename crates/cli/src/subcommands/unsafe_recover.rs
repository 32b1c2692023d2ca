//! `skein unsafe-recover`

use std::time::Duration;

use anyhow::ensure;
use skein_cluster::NodeReport;
use skein_cluster::origin::UnsafeRecoveryPlan;
use skein_data::ShardId;

use crate::options::TargetArgs;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// A replica of the unavailable shard. If the replicas' origins differ, name one whose data is to be kept
    node: String,
    /// Perform the recovery. Without this, the command only explains the risk
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.find()?;
    let cluster = target.remote();
    let (place, _) = cluster.config.find(&args.node)?;
    let status = cluster.status(TIMEOUT)?;
    let plan = UnsafeRecoveryPlan::plan(&status, place)?;

    say_err!(
        "WARNING: this can lose acknowledged commits permanently.\n\n{}\n\n",
        describe_risk(place.shard, &plan)
    );
    ensure!(args.accept_data_loss, "nothing was done; add --accept-data-loss to go ahead");
    if !plan.has_served() {
        cluster.retire_founders(args.target.dir.as_deref(), place.shard, &plan.kept)?;
    }
    cluster.unsafe_recover(&plan)?;
    say!("Started an unsafe recovery of shard {}. `skein status` shows when it serves.", place.shard);
    Ok(())
}

/// Describes the risk that the operator accepts.
fn describe_risk(shard: ShardId, UnsafeRecoveryPlan { kept, left_out, .. }: &UnsafeRecoveryPlan) -> String {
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
