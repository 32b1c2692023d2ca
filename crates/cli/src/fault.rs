//! `skein fault`

use std::path::PathBuf;

use skein_cluster::{Fault, LocalCluster};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// What to do. The command does not wait for the cluster to recover
    action: Action,
    /// The node's id, such as s0a
    node: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// SIGKILL; nothing restarts the node until you do. This also ends a pause or a cut
    Kill,
    /// Start the node, after killing it if it runs
    Restart,
    /// SIGSTOP
    Pause,
    /// SIGCONT
    Resume,
    /// Empty a stopped node's data folder
    Wipe,
    /// Silently drop its traffic with other nodes; clients still reach it
    Cut,
    /// End a cut
    Heal,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let fault = match args.action {
        Action::Kill => Fault::Kill,
        Action::Restart => Fault::Restart,
        Action::Pause => Fault::Pause,
        Action::Resume => Fault::Resume,
        Action::Wipe => Fault::Wipe,
        Action::Cut => Fault::Cut,
        Action::Heal => Fault::Heal,
    };
    Ok(LocalCluster::open(args.dir)?.fault(fault, &args.node)?)
}
