//! The two ways to say which cluster is meant.

use std::path::PathBuf;
use std::time::Duration;

use skein_cluster::{Address, Config, Credentials, LocalCluster, discover};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("cluster").required(true).args(["dir", "connect"])))]
pub struct Target {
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

/// A cluster that has been found.
pub enum Cluster {
    Local(LocalCluster),
    Remote(Config, Option<Credentials>),
}

impl Target {
    /// `patience` bounds the wait for the node named by `--connect`.
    pub fn find(&self, patience: Duration) -> anyhow::Result<Cluster> {
        Ok(match (&self.dir, &self.connect) {
            (Some(dir), _) => Cluster::Local(LocalCluster::open(dir)?),
            (None, Some(address)) => {
                let credentials = self.credentials.as_ref().map(Credentials::load).transpose()?;
                Cluster::Remote(discover(address, credentials.as_ref(), patience)?, credentials)
            }
            (None, None) => anyhow::bail!("give --dir or --connect"),
        })
    }
}

impl Cluster {
    pub fn config(&self) -> &Config {
        match self {
            Self::Local(cluster) => cluster.config(),
            Self::Remote(config, _) => config,
        }
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        match self {
            Self::Local(cluster) => cluster.credentials(),
            Self::Remote(_, credentials) => credentials.as_ref(),
        }
    }
}
