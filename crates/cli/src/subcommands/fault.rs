//! `skein fault`

use std::path::PathBuf;

use skein_cluster::Fault;

use crate::options::open_local;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// What to do. The command does not wait for the cluster to recover
    action: Fault,
    /// The node's id, such as s0a
    node: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(open_local(&args.dir)?.fault(args.action, &args.node)?)
}
