//! `skein issue-cert`

use std::path::PathBuf;

use skein_cluster::{Authority, CONFIG_FILE, Config, issue_certificate};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote. The node's addresses are taken from the cluster.toml there
    #[arg(long)]
    dir: PathBuf,
    /// The node's id
    node: String,
}

pub fn run(Args { dir, node }: Args) -> anyhow::Result<()> {
    let config = Config::load(dir.join(CONFIG_FILE))?;
    let path = issue_certificate(&Authority::at(dir), &config, &node)?;
    say!("Wrote {}. Copy it to {node}'s folder of keys, and restart {node}.", path.display());
    Ok(())
}
