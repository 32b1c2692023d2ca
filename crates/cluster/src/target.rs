//! Either kind of cluster, for tools that take both.

use crate::{LocalCluster, RemoteCluster};

/// The cluster that a tool is pointed at.
#[derive(Clone, Debug)]
pub enum Target {
    /// One on this machine, whose processes can be seen and broken.
    Local(LocalCluster),
    /// Any other.
    Remote(RemoteCluster),
}

impl Target {
    /// What can be asked of either.
    pub fn remote(&self) -> &RemoteCluster {
        match self {
            Self::Local(cluster) => cluster.remote(),
            Self::Remote(cluster) => cluster,
        }
    }
}
