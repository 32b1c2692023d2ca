//! Which server currently acts as each replica.
//!
//! The config file has the members at the time it was written. Replacing a server gives one entry a higher generation,
//! and needs no consensus: of two entries for one replica, the higher generation wins. The new server announces itself
//! to every node, each node that learns of it tells its own shard, and any two nodes exchange their replacements
//! whenever they connect. Each node saves what it learns.
//!
//! This only decides whom to dial and whom to turn away. The protocol itself keeps a replaced server from doing harm,
//! however slowly the change spreads.

use std::sync::Arc;

use parking_lot::RwLock;
use skein_protocol::{NodeId, Waiting};
use skein_storage::DataDir;

use crate::config::{Config, NodeConfig};
use crate::error::Error;

/// The name of the note in the data folder that lists the replacements.
const NOTE: &str = "successors";

pub(crate) struct Membership {
    pub me: NodeId,
    /// As it was read at startup. It may name servers that have been replaced since.
    pub config: Config,
    current: RwLock<Arc<Config>>,
    dir: DataDir,
}

impl Membership {
    pub fn load(me: NodeId, config: Config, dir: DataDir) -> Self {
        let membership = Self { me, current: RwLock::new(Arc::new(config.clone())), config, dir };
        // If the note is lost, the first peer to connect supplies the same information.
        membership.merge(membership.dir.note(NOTE).unwrap_or_default().as_bytes());
        membership
    }

    /// The config, with every replacement that this node knows of.
    pub fn current(&self) -> Arc<Config> {
        self.current.read().clone()
    }

    /// This server's own entry.
    pub fn own(&self) -> &NodeConfig {
        self.config.node(self.me)
    }

    /// The server that now acts as `node`, which must be [one of this cluster's](Self::contains).
    pub fn config_of(&self, node: NodeId) -> NodeConfig {
        self.current().node(node).clone()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        usize::from(node.shard) < self.config.shards.len()
            && usize::from(node.replica) < self.config.replicas()
    }

    /// Says why the replica is recovering, with its peers under the names that operators know.
    pub fn explain(&self, waiting: &Waiting) -> String {
        waiting.explain(|peer| self.config_of(peer).id)
    }

    /// Fails if this server has been replaced.
    pub fn check_not_replaced(&self) -> Result<(), Error> {
        let NodeConfig { id, peer, generation, .. } = self.config_of(self.me);
        if generation == self.own().generation { Ok(()) } else { Err(Error::Replaced { by: id, at: peer }) }
    }

    /// Merges and saves another node's [`successors`](Self::successors), and returns the entries that changed.
    pub fn learn(&self, successors: &[u8]) -> Vec<NodeId> {
        let changed = self.merge(successors);
        if !changed.is_empty()
            && let Err(error) = self.dir.keep_note(NOTE, &self.successors())
        {
            tracing::warn!(
                "cannot save that a server was replaced, and will learn it again after a restart: {error}"
            );
        }
        changed
    }

    /// The entries of all replacement servers, as JSON.
    pub fn successors(&self) -> String {
        let config = self.current();
        let successors: Vec<_> = config.nodes().filter(|(_, node)| node.generation > 0).collect();
        serde_json::to_string(&successors).expect("a config can be encoded")
    }

    fn merge(&self, successors: &[u8]) -> Vec<NodeId> {
        if successors.is_empty() {
            return Vec::new();
        }
        let successors: Vec<(NodeId, NodeConfig)> = serde_json::from_slice(successors).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read which servers have been replaced, and waits to be told again");
            Vec::new()
        });
        let (mut config, mut changed) = (self.current.write(), Vec::new());
        for (place, successor) in successors {
            let (shard, replica) = (usize::from(place.shard), usize::from(place.replica));
            let holder = config.shards.get(shard).and_then(|shard| shard.nodes.get(replica));
            if holder.is_some_and(|holder| holder.generation < successor.generation) {
                Arc::make_mut(&mut config).shards[shard].nodes[replica] = successor;
                changed.push(place);
            }
        }
        changed
    }
}
