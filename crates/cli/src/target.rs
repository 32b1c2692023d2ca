//! The two ways to say which cluster is meant.

use std::path::PathBuf;
use std::time::Duration;

use skein_cluster::{Address, Credentials, LocalCluster, RemoteCluster, Target};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("cluster").required(true).args(["dir", "connect"])))]
pub struct TargetArgs {
    /// The folder of a cluster on this machine
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The client address of any node
    #[arg(long, value_name = "HOST:PORT")]
    connect: Option<Address>,
    /// With --connect to a locked cluster: a user's file from `skein init`, such as credentials/admin.toml
    #[arg(long, value_name = "FILE", env = "SKEIN_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

impl TargetArgs {
    /// `patience` bounds the wait for the node named by `--connect`.
    pub fn find(&self, patience: Duration) -> anyhow::Result<Target> {
        Ok(match (&self.dir, &self.connect) {
            (Some(dir), _) => Target::Local(LocalCluster::open(dir)?),
            (None, Some(address)) => {
                let credentials = self.credentials.as_ref().map(Credentials::load).transpose()?;
                Target::Remote(RemoteCluster::discover(address, credentials, patience)?)
            }
            (None, None) => anyhow::bail!("give --dir or --connect"),
        })
    }
}
