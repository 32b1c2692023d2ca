//! `skein vouch`

use std::time::Duration;

use anyhow::{bail, ensure};
use skein_cluster::Role;
use skein_data::ShardId;

use crate::options::TargetArgs;

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// The id of the replica that is waiting
    node: String,
    /// Do it. Without this, the command only says what is at stake
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.find(PATIENCE)?;
    let cluster = target.remote();
    let (place, node) = cluster.config.find(&args.node)?;
    let (id, shard) = (&node.id, place.shard);
    let status = cluster.status(PATIENCE)?;
    match status.node(place).role {
        Some(Role::Recovering) => {}
        Some(role) => bail!("{id} is a {role} already, so there is nothing to vouch for"),
        None => bail!("{id} does not answer; start it, then vouch for it if it goes on waiting"),
    }
    let peers = status.shards[usize::from(shard)].nodes.iter();
    let silent: Vec<_> = peers.filter(|peer| peer.role.is_none()).map(|peer| peer.id.as_str()).collect();

    remark!("WARNING: this can lose acknowledged commits, for good.\n\n{}\n\n", stakes(id, shard, &silent));
    ensure!(args.accept_data_loss, "nothing was done; add --accept-data-loss to go ahead");
    cluster.vouch(node)?;
    say!("Vouched for {id}. `skein status` shows when it has recovered.");
    Ok(())
}

/// What the operator accepts, which depends on whether peers are missing or only their data is.
fn stakes(id: &str, shard: ShardId, silent: &[&str]) -> String {
    let (wait, safe_if, instead) = if silent.is_empty() {
        (
            format!(
                "All of {id}'s peers answer from here. So either most of their shard's disks were lost, or\n\
                     {id} cannot reach them. You are about to tell it to go on with what is left."
            ),
            "the disks that are left, and in its reach, hold every commit".to_owned(),
            "restore a lost disk or mend the network".to_owned(),
        )
    } else {
        let silent = silent.join(" and ");
        (
            format!(
                "{id} waits because only its peers can tell it whether its disk has lost anything.\n\
                     You are about to tell it to go on without {silent}."
            ),
            format!(
                "{id}'s data folder is exactly as {id} last left it:\nnot wiped, damaged, or restored from a copy"
            ),
            format!("bring back {silent}, even for a minute"),
        )
    };
    format!(
        "{wait}\n\n\
         That is safe only if {safe_if}.\n\
         Otherwise shard {shard} may forget commits, and transactions that it shares with other shards may\n\
         be left half applied.\n\n\
         If you can {instead}, do that instead."
    )
}
