//! `skein down`

use std::path::PathBuf;

use skein_cluster::stop_when_orphaned;

use crate::options::open_local;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// Run as the watcher process of a `skein_cluster::Guard`
    #[arg(long, hide = true)]
    when_orphaned: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = open_local(&args.dir)?;
    if args.when_orphaned {
        return Ok(stop_when_orphaned(&cluster)?);
    }
    cluster.shut_down()?;
    say!("Stopped. `skein up --dir {}` resumes it.", args.dir.display());
    Ok(())
}
