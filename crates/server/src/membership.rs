//! Which server currently acts as each replica.
//!
//! The config file has the members at the time it was written. Replacing a server gives one entry a higher generation,
//! and needs no consensus: of two entries for one replica, the higher generation wins. The new server announces itself
//! to every node, each node that learns of it tells its own shard, and any two nodes exchange their replacements
//! whenever they connect. Each node saves what it learns.
//!
//! A data folder may be from before a restore, and list replacements that the cluster has gone back on. A replica does not recover on such
//! a folder. So until it has recovered, a node tells nobody of a replacement that only its folder knows of.
//!
//! This only decides whom to dial and whom to turn away. The protocol itself keeps a replaced server from doing harm,
//! however slowly the change spreads.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use skein_config::{Config, NodeConfig};
use skein_protocol::{NodeId, Waiting};
use skein_storage::DataDir;

use crate::error::Error;

/// The name of the note in the data folder that lists the replacements.
const NOTE: &str = "successors";

pub(crate) struct Membership {
    pub me: NodeId,
    /// As it was read at startup. It may name servers that have been replaced since.
    pub config: Config,
    own: NodeConfig,
    current: RwLock<Arc<Config>>,
    /// The replicas whose replacements it keeps to itself.
    withheld: Mutex<Vec<NodeId>>,
    dir: DataDir,
    /// Held while the note is written, so that an older list cannot overwrite a newer one.
    saving: Mutex<()>,
}

impl Membership {
    pub fn load(me: NodeId, own: NodeConfig, config: Config, dir: DataDir) -> Self {
        let current = RwLock::new(Arc::new(Config { learners: Vec::new(), ..config.clone() }));
        let (withheld, saving) = Default::default();
        let membership = Self { me, own, current, withheld, config, dir, saving };
        // If the note is lost, the first peer to connect supplies the same information.
        let mut noted = membership.learn(membership.dir.note(NOTE).unwrap_or_default().as_bytes());
        noted.retain(|&place| place != me);
        *membership.withheld.lock() = noted;
        membership
    }

    /// The config, with every replacement that this node knows of.
    pub fn current(&self) -> Arc<Config> {
        self.current.read().clone()
    }

    /// This server's own entry.
    pub fn own(&self) -> &NodeConfig {
        &self.own
    }

    /// The server that this one copies from, if the config has this one as a learner.
    pub fn predecessor(&self) -> Option<&NodeConfig> {
        Some(self.config.node(self.me)).filter(|listed| listed.generation < self.own.generation)
    }

    /// Whether this server has yet to take its place.
    pub fn is_learner(&self) -> bool {
        self.config_of(self.me).generation < self.own.generation
    }

    /// Records that this server has taken its place.
    pub fn promote(&self) {
        self.learn(&serde_json::to_vec(&[(self.me, &self.own)]).expect("a config can be encoded"));
        self.save();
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
        if generation <= self.own.generation { Ok(()) } else { Err(Error::Replaced { by: id, at: peer }) }
    }

    /// Saves the replacements that it knows of. Blocks for as long as the disk hangs.
    pub fn save(&self) {
        let _saving = self.saving.lock();
        if let Err(error) = self.dir.keep_note(NOTE, &self.successors_except(&[])) {
            tracing::warn!(
                "cannot save that a server was replaced, and will learn it again after a restart: {error}"
            );
        }
    }

    /// Its replica has recovered, so its folder is of the cluster's history. Returns whether there is more to tell now.
    pub fn trust_folder(&self) -> bool {
        !std::mem::take(&mut *self.withheld.lock()).is_empty()
    }

    /// The entries of the replacement servers that it tells other nodes of, as JSON.
    pub fn successors(&self) -> String {
        let withheld = self.withheld.lock().clone();
        self.successors_except(&withheld)
    }

    fn successors_except(&self, places: &[NodeId]) -> String {
        let config = self.current();
        let successors: Vec<_> =
            config.nodes().filter(|(place, node)| node.generation > 0 && !places.contains(place)).collect();
        serde_json::to_string(&successors).expect("a config can be encoded")
    }

    /// Merges another node's [`successors`](Self::successors) in memory, and returns the entries that changed.
    pub fn learn(&self, successors: &[u8]) -> Vec<NodeId> {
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
            if holder.is_some_and(|holder| holder.generation <= successor.generation) {
                self.withheld.lock().retain(|&other| other != place);
            }
            if holder.is_some_and(|holder| holder.generation < successor.generation) {
                Arc::make_mut(&mut config).shards[shard].nodes[replica] = successor;
                changed.push(place);
            }
        }
        changed
    }
}
