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
//! Which shards there are is decided by consensus, and the replica tells it that.
//!
//! This only decides whom to dial and whom to turn away. The protocol itself keeps a replaced server from doing harm,
//! however slowly the change spreads.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use skein_config::{Config, NodeConfig};
use skein_data::{Roster, ShardId};
use skein_protocol::{NodeId, Waiting};
use skein_storage::DataDir;

use crate::error::Error;
use crate::levels::OwnLevels;
use crate::preference::OwnPreference;
use crate::sites::SiteLinks;

/// The name of the note in the data folder that lists the replacements.
const NOTE: &str = "successors";

/// For how long a node keeps a replacement to itself.
#[derive(PartialEq)]
enum Until {
    /// Another node tells it of that.
    Told,
    /// The same, or its replica has recovered.
    Recovered,
}

pub(crate) struct Membership {
    pub me: NodeId,
    /// As it was read at startup. It may name servers that have been replaced since.
    pub config: Config,
    /// Its [settings](Config::settings), and the Unix time at which it was read.
    pub settings: BTreeMap<String, String>,
    pub started_ms: u64,
    pub levels: OwnLevels,
    pub site_links: SiteLinks,
    pub preference: OwnPreference,
    own: NodeConfig,
    current: RwLock<Arc<Config>>,
    /// The replicas whose replacements it keeps to itself.
    withheld: Mutex<BTreeMap<NodeId, Until>>,
    /// The replacements in shards that it has not heard of yet.
    unplaced: Mutex<Vec<(NodeId, NodeConfig)>>,
    pub dir: DataDir,
    /// Held while the note is written, so that an older list cannot overwrite a newer one.
    saving: Mutex<()>,
}

impl Membership {
    pub fn load(me: NodeId, own: NodeConfig, config: Config, dir: DataDir) -> Self {
        let current = RwLock::new(Arc::new(Config { learners: Vec::new(), ..config.clone() }));
        let (withheld, unplaced, saving) = Default::default();
        let levels = OwnLevels::new(dir.clone(), config.founding_level);
        let (settings, started_ms) = (config.settings(), crate::clock::unix_us() / 1_000);
        let (site_links, preference) =
            (SiteLinks::new(&config, &own), OwnPreference::load(&config, dir.clone()));
        let membership = Self {
            me,
            own,
            site_links,
            preference,
            settings,
            started_ms,
            levels,
            current,
            withheld,
            unplaced,
            config,
            dir,
            saving,
        };
        // If the note is lost, the first peer to connect supplies the same information.
        let mut noted = membership.learn(membership.dir.note(NOTE).unwrap_or_default().as_bytes());
        noted.extend(membership.unplaced.lock().iter().map(|&(place, _)| place));
        noted.retain(|&place| place != me);
        *membership.withheld.lock() = noted.into_iter().map(|place| (place, Until::Recovered)).collect();
        membership
    }

    /// The config's servers at these places may never have taken them.
    pub fn withhold_until_told(&self, places: Vec<NodeId>) {
        let is_unconfirmed =
            |&place: &NodeId| place != self.me && self.config_of(place) == *self.config.node(place);
        let places = Vec::from_iter(places.into_iter().filter(is_unconfirmed));
        self.withheld.lock().extend(places.into_iter().map(|place| (place, Until::Told)));
    }

    /// The config, with every replacement that this node knows of.
    pub fn current(&self) -> Arc<Config> {
        self.current.read().clone()
    }

    /// This server's own entry.
    pub fn own(&self) -> &NodeConfig {
        &self.own
    }

    /// How many nodes of the `config` have this one's host.
    pub fn nodes_on_host(&self, config: &Config) -> usize {
        config.nodes().filter(|(_, node)| node.peer.host == self.own.peer.host).count()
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

    /// The number of the site that `node` plays, or 0.
    pub fn site_of(&self, node: NodeId) -> usize {
        let has_site = !self.config.sites.is_empty() && self.contains(node);
        if has_site { self.config.sites.number(self.current.read().node(node).zone.as_ref()) } else { 0 }
    }

    pub fn is_site_cut(&self, node: NodeId) -> bool {
        let cuts = self.site_links.cuts();
        cuts != 0 && cuts >> self.site_of(node) & 1 == 1
    }

    pub fn contains(&self, node: NodeId) -> bool {
        let config = self.current.read();
        let shard = config.shards.get(usize::from(node.shard));
        shard.is_some_and(|shard| !shard.removed && usize::from(node.replica) < shard.nodes.len())
    }

    pub fn is_removed(&self, shard: ShardId) -> bool {
        self.current.read().shards.get(usize::from(shard)).is_some_and(|shard| shard.removed)
    }

    /// Takes in the replica's list of shards, and returns the nodes that have gone by it.
    pub fn follow(&self, roster: &Roster) -> Vec<NodeId> {
        let before = self.current();
        if let Err(error) = Arc::make_mut(&mut self.current.write()).follow(roster) {
            tracing::error!(
                "cannot read the servers of an added shard; install the latest cluster.toml: {error}"
            );
        }
        self.place(Vec::new());
        before.nodes().map(|(node, _)| node).filter(|node| roster.is_removed(node.shard)).collect()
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
        self.withheld.lock().extract_if(.., |_, until| *until == Until::Recovered).count() > 0
    }

    /// The entries of the replacement servers that it tells other nodes of, as JSON.
    pub fn successors(&self) -> String {
        let withheld = Vec::from_iter(self.withheld.lock().keys().copied());
        self.successors_except(&withheld)
    }

    fn successors_except(&self, places: &[NodeId]) -> String {
        let (config, unplaced) = (self.current.read(), self.unplaced.lock());
        let nodes = config.nodes().chain(unplaced.iter().map(|(place, node)| (*place, node)));
        let successors: Vec<_> =
            nodes.filter(|(place, node)| node.generation > 0 && !places.contains(place)).collect();
        serde_json::to_string(&successors).expect("a config can be encoded")
    }

    /// Whether another node's [`successors`](Self::successors) have this server.
    pub fn is_among(&self, successors: &[u8]) -> bool {
        let successors: Vec<(NodeId, NodeConfig)> = serde_json::from_slice(successors).unwrap_or_default();
        successors.iter().any(|(place, server)| (*place, server.generation) == (self.me, self.own.generation))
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
        self.place(successors)
    }

    /// Merges what another node has `told`, and what has waited for its shard.
    fn place(&self, told: Vec<(NodeId, NodeConfig)>) -> Vec<NodeId> {
        let (mut config, mut unplaced, mut changed) =
            (self.current.write(), self.unplaced.lock(), Vec::new());
        let waiting = std::mem::take(&mut *unplaced).into_iter().map(|entry| (entry, false));
        for ((place, successor), is_told) in waiting.chain(told.into_iter().map(|entry| (entry, true))) {
            let (shard, replica) = (usize::from(place.shard), usize::from(place.replica));
            let holder = config.shards.get(shard).and_then(|shard| shard.nodes.get(replica));
            if is_told && holder.is_some_and(|holder| holder.generation <= successor.generation) {
                self.withheld.lock().remove(&place);
            }
            if holder.is_some_and(|holder| holder.generation < successor.generation) {
                Arc::make_mut(&mut config).shards[shard].nodes[replica] = successor;
                changed.push(place);
            } else if shard >= config.shards.len() && !unplaced.iter().any(|(_, known)| *known == successor) {
                unplaced.push((place, successor));
            }
        }
        changed
    }
}
