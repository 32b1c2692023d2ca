//! Either kind of cluster, for tools that take both.

use crate::{LocalCluster, RemoteCluster};

/// The cluster that a tool is pointed at.
#[derive(Clone, Debug)]
pub enum Target {
    /// One on this machine, in whose processes faults can be injected.
    Local(LocalCluster),
    /// One that is reached only over the network.
    Remote(RemoteCluster),
}

impl Target {
    /// The interface for queries, which both kinds have.
    pub fn remote(&self) -> &RemoteCluster {
        match self {
            Self::Local(cluster) => cluster.remote(),
            Self::Remote(cluster) => cluster,
        }
    }
}
