//! The two ways to say which cluster is meant.

use std::path::PathBuf;
use std::time::Duration;

use skein_cluster::{Address, Config, LocalCluster, discover};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// The folder of a cluster on this machine
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The client address of any node
    #[arg(long, value_name = "HOST:PORT")]
    connect: Option<Address>,
}

/// A cluster that has been found.
pub enum Cluster {
    Local(LocalCluster),
    Remote(Config),
}

impl Target {
    /// `patience` bounds the wait for the node named by `--connect`.
    pub fn find(&self, patience: Duration) -> anyhow::Result<Cluster> {
        Ok(match (&self.dir, &self.connect) {
            (Some(dir), _) => Cluster::Local(LocalCluster::open(dir)?),
            (None, Some(address)) => Cluster::Remote(discover(address, patience)?),
            (None, None) => anyhow::bail!("give --dir or --connect"),
        })
    }
}

impl Cluster {
    pub fn config(&self) -> &Config {
        match self {
            Self::Local(cluster) => cluster.config(),
            Self::Remote(config) => config,
        }
    }
}
