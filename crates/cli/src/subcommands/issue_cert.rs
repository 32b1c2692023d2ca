//! `skein issue-cert`

use std::path::PathBuf;
use std::time::SystemTime;

use skein_cluster::{Authority, CONFIG_FILE, Config, issue_certificate};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote. The node's addresses are taken from the cluster.toml there
    #[arg(long)]
    dir: PathBuf,
    /// The node's id
    #[arg(required_unless_present = "all")]
    node: Option<String>,
    /// Renew the authority's certificate and every node's. Passwords stay, and old files work beside new ones until they expire
    #[arg(long, conflicts_with = "node")]
    all: bool,
}

pub fn run(Args { dir, node, .. }: Args) -> anyhow::Result<()> {
    let (config, authority) = (Config::load(dir.join(CONFIG_FILE))?, Authority::at(&dir));
    if let Some(node) = node {
        let path = issue_certificate(&authority, &config, &node)?;
        say!("Wrote {}. Copy it to {node}'s folder of keys, and restart {node}.", path.display());
    } else {
        authority.renew()?;
        config
            .servers()
            .try_for_each(|(_, node)| issue_certificate(&authority, &config, &node.id).map(drop))?;
        let dir = dir.display();
        say!(
            "Renewed all certificates. Copy {dir}/keys/{{ca.pem,node-NODE.pem}} to each node, and restart them in turn."
        );
        say!("Give each client the new ca.pem, or its new file from {dir}/credentials.");
    }
    if let Some(warning) = authority.expiry().and_then(|expiry| expiry.warning(SystemTime::now())) {
        say_err!("warning: {warning}\n");
    }
    Ok(())
}
