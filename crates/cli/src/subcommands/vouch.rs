//! `skein vouch`

use std::time::Duration;

use anyhow::{bail, ensure};
use skein_cluster::Role;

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
    let silent =
        if silent.is_empty() { "the peers that it cannot reach".into() } else { silent.join(" and ") };

    remark!(
        "WARNING: this can lose acknowledged commits, for good.\n\n\
         {id} waits because only its peers can tell it whether its disk has lost anything. You are about to\n\
         tell it to go on without {silent}. That is safe only if {id}'s data folder is exactly as {id} last\n\
         left it: not wiped, damaged, or restored from a copy. Otherwise shard {shard} may forget commits, and\n\
         transactions that it shares with other shards may be left half applied.\n\n\
         If you can bring back {silent}, even for a minute, do that instead.\n\n"
    );
    ensure!(args.accept_data_loss, "nothing was done; add --accept-data-loss to go ahead");
    cluster.vouch(node)?;
    say!("Vouched for {id}. `skein status` shows when it has recovered.");
    Ok(())
}
