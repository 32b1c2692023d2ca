//! `skein upgrade`

use std::time::Duration;

use anyhow::ensure;
use skein_cluster::{ClusterStatus, NodeReport};

use crate::options::TargetArgs;
use crate::output::print;
use crate::table::table;

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// Turn on the newest level, once every node's program can read it. Earlier versions can never run in the cluster again
    #[arg(long)]
    finalize: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.find()?;
    if args.finalize {
        say!("Level {} is active on every node.", target.remote().finalize()?);
        return Ok(());
    }
    let status = target.remote().status(TIMEOUT)?;
    ensure!(
        status.levels().next().is_some(),
        "no node answers; {}",
        status.first_problem().unwrap_or_default()
    );
    let nodes = table(["NODE", "VERSION", "LEVEL", "BOUND TO", "READS UP TO"], status.servers().map(row));
    print(&format!("{nodes}\n{}", summary(&status)))
}

fn row(node: &NodeReport) -> [String; 5] {
    let status = node.status.as_ref();
    let levels =
        status.map(|it| [it.levels.active, it.levels.bound, it.levels.newest].map(|it| it.to_string()));
    let [active, bound, newest] = levels.unwrap_or_default();
    [node.id.clone(), status.map_or("down".into(), |it| it.version.clone()), active, bound, newest]
}

fn summary(status: &ClusterStatus) -> String {
    let bound = status.levels().map(|levels| levels.bound).max().unwrap_or_default();
    let active = status.levels().map(|levels| levels.active).min().unwrap_or_default();
    let newest = status.levels().map(|levels| levels.newest).max().unwrap_or_default();
    match status.final_level() {
        _ if active == newest => {
            format!("Level {active} is active, and is the newest that these nodes read.")
        }
        Err(why) => format!("Not ready to finalize level {newest}: {why}."),
        Ok(_) if bound == newest => {
            "Finalizing has begun, so do not roll back. Repeat `skein upgrade --finalize`.".into()
        }
        Ok(_) => format!(
            "Level {active} is active, so the nodes can still be rolled back. `skein upgrade --finalize` turns on level {newest}, for good."
        ),
    }
}
