//! `cluster.toml`: the one file that describes a cluster, the same on every node.
//!
//! ```toml
//! cluster = "9f2c41d07be35a68"   # random; nodes and data folders of another cluster are turned away
//! keep_tokens = "1h"             # optional
//! rollback_tolerance = 1         # optional, how many of a shard's disks may be old copies at once
//! memory = "1GiB"                # optional, each node's budget for caches
//! io_threads = 4                 # optional, the most threads of a node for client connections
//!
//! [[shards]]                     # shard 0; the slots are divided evenly, in this order
//! origin = "…"                   # from `skein init`, a hash of the next line
//! founders = ["…", "…", "…"]     # from `skein init`, the ids of the nodes' first data folders
//! nodes = [
//!   { id = "s0a", client = "db1:6379", peer = "db1:6380", http = "db1:6381" },
//!   { id = "s0b", client = "db2:6379", peer = "db2:6380", http = "db2:6381" },
//!   { id = "s0c", client = "db3:6379", peer = "db3:6380", http = "db3:6381" },
//! ]
//! ```

mod address;
mod cluster_id;
mod founders;
mod generation;
mod lead;
mod origin;
mod replacement;
mod roster;
mod sites;
#[cfg(test)]
mod tests;
mod zone;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use skein_data::{Level, SLOTS, ShardId, SlotMap};
use skein_format::{Generation, NodeId, Order};
use skein_trust::PeerIdentity;

pub use address::{Address, is_same_host};
pub use cluster_id::ClusterId;
pub use lead::LeadPreference;
pub use origin::Origin;
pub use replacement::{Assignment, ClaimRequest};
pub use sites::Sites;
pub use skein_format::FolderId;
pub use zone::Zone;

/// The longest id of a node. A deployment runs each as the user `skein-ID`, and systemd allows a user's name 31 bytes.
pub const MAX_ID_BYTES: usize = 25;

/// An empty file in a data folder, from when `skein restart` has stopped its node until the next start. That start takes no clients
/// before it has caught up, since its peers serve meanwhile.
pub const RESTARTING_FILE: &str = "restarting";

/// Everything that the nodes of a cluster must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Which cluster this is.
    pub cluster: ClusterId,
    /// Injected one way on every link, to stand in for a network when all nodes share a machine.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Duration::is_zero")]
    pub delay: Duration,
    /// The sites that the nodes play, if they share a machine.
    #[serde(default, skip_serializing_if = "Sites::is_empty")]
    pub sites: Sites,
    /// The zones in which leaders should be, the best first, until `skein lead` says otherwise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lead_zones: Vec<Zone>,
    /// How long the answer to a `ONCE` token is kept.
    #[serde(default = "default_keep_tokens", with = "humantime_serde")]
    pub keep_tokens: Duration,
    /// How long changes are kept for the feed and for backups. Nodes stop recording them this long after the last read.
    #[serde(
        default = "default_keep_changes",
        with = "humantime_serde",
        skip_serializing_if = "is_default_keep_changes"
    )]
    pub keep_changes: Duration,
    /// How many of a shard's disks may be restored from old copies at once without a commit being lost. See
    /// [`Config::rollback_tolerance()`] for the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback_tolerance: Option<u8>,
    /// The delivery order, which decides which transactions wait for one another.
    #[serde(default)]
    pub delivery: Order,
    /// Each node's budget for caches.
    #[serde(default = "default_memory")]
    pub memory: ByteSize,
    /// The most threads that a node uses for its clients' connections. With 0 the event loop serves them itself, which
    /// takes fewer wake-ups, but lowers the node's peak throughput and exposes the replica to floods of requests.
    #[serde(default = "default_io_threads")]
    pub io_threads: usize,
    /// Whether clients may connect through a proxy that keeps its connection to the node when it has lost its client.
    ///
    /// Such a proxy acknowledges the replies, so that client's pipeline would go on writing. With this on, only input shows
    /// that a client is alive. It is off because that refuses the end of any pipeline without tokens that takes over 2 s.
    /// See `journal/progress-not-age.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub behind_proxy: bool,
    /// Whether all nodes run on one machine. A slow leader then keeps the lead, since no other replica would be faster.
    /// It is off with [`sites`](Self::sites), whose nodes must act as they would on machines of their own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub one_machine: bool,
    /// Whether the cluster was made with keys. It is recorded here so that a folder that has lost them is not taken for an
    /// unlocked cluster's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub locked: bool,
    /// Whether a node without keys admits every user of its machine, and not only its own and root.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_local_users: bool,
    /// Whether `skein restore` has made the cluster, and has yet to fill it. It then serves no key from its very start.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_restore: bool,
    /// Whether a node obeys requests to cut itself off.
    #[serde(default)]
    pub fault_injection: bool,
    /// How many shards the cluster was founded with, if more have been added. Those divided the slots evenly, in their order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founding_shards: Option<u16>,
    /// The level at which the cluster was founded. An unused folder begins there, and then follows its peers. Only
    /// `skein upgrade --finalize` raises a cluster's level.
    #[serde(default, skip_serializing_if = "Level::is_first")]
    pub founding_level: Level,
    /// The shards, in the order of their numbers. A removed one keeps its place.
    pub shards: Vec<ShardConfig>,
    /// The replacements that `skein replace` has begun and not finished.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub learners: Vec<LearnerConfig>,
}

/// A server that copies from a node in order to replace it. Until it is promoted, no other node knows of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LearnerConfig {
    /// The id of that node.
    pub replaces: String,
    /// The new server.
    pub node: NodeConfig,
}

fn default_keep_tokens() -> Duration {
    Duration::from_secs(3600)
}

fn default_keep_changes() -> Duration {
    Duration::from_secs(15 * 60)
}

fn is_default_keep_changes(keep: &Duration) -> bool {
    *keep == default_keep_changes()
}

fn default_io_threads() -> usize {
    4
}

fn default_memory() -> ByteSize {
    ByteSize::gib(1)
}

/// The replicas of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardConfig {
    /// Set by `skein remove-shard`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
    /// The hash of the cluster's id, the shard's number and its founders.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// The formatted folder on which each of its first nodes starts the shard. They stay when a node is replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founders: Vec<FolderId>,
    /// The first is the shard's first leader.
    pub nodes: Vec<NodeConfig>,
}

impl ShardConfig {
    /// A shard whose founders are yet to be [named](Config::name_founders).
    pub fn new(nodes: Vec<NodeConfig>) -> Self {
        Self { removed: false, origin: None, founders: Vec::new(), nodes }
    }
}

/// One server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Its name, unique in the cluster.
    pub id: String,
    /// Its failure domain, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Zone>,
    /// Where it speaks RESP.
    pub client: Address,
    /// A second RESP port on the same host, which the slot map gives to Redis Cluster clients. Those ask every shard for its
    /// keys, so there `SCAN`, `KEYS` and `DBSIZE` cover only this node's shard. Without it the map gives the `client` port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_port: Option<u16>,
    /// Where other nodes reach it.
    pub peer: Address,
    /// Where it serves status, metrics and health.
    pub http: Address,
    /// Set by `skein replace`, to distinguish this server from the ones that it replaced.
    #[serde(default, with = "generation", skip_serializing_if = "generation::is_first")]
    pub generation: Generation,
}

impl NodeConfig {
    /// The address of its [`cluster_port`](Self::cluster_port).
    pub fn cluster_client(&self) -> Option<Address> {
        self.cluster_port.map(|port| Address { port, ..self.client.clone() })
    }

    /// All addresses that it listens on, each with the name of its setting.
    pub fn addresses(&self) -> impl Iterator<Item = (&'static str, Address)> {
        let required = [("client", &self.client), ("peer", &self.peer), ("http", &self.http)];
        let required = required.into_iter().map(|(setting, address)| (setting, address.clone()));
        required.chain(self.cluster_client().map(|address| ("cluster_port", address)))
    }

    /// The hosts by which users reach it, and which its certificate must therefore name.
    pub fn hosts(&self) -> [&str; 2] {
        [&self.client.host, &self.http.host]
    }

    /// The identity that its certificate must show to peers, given its position in the config.
    pub fn identity(&self, NodeId { shard, replica }: NodeId) -> PeerIdentity {
        PeerIdentity { shard, replica, generation: self.generation }
    }
}

/// Why a config cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum ConfigError {
    #[error("cannot read {}: {cause}; give the path of the cluster's cluster.toml", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("correct {}: {cause}", path.display())]
    InFile { path: PathBuf, cause: Box<ConfigError> },
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("there are {0} shards; use between 1 and {SLOTS}")]
    ShardCount(usize),
    #[error("shard {shard} has {found} replicas; use 3 to survive one failure, 5 for two, or 1 for none")]
    ReplicaCount { shard: usize, found: usize },
    #[error("shard {shard} has {found} replicas but shard 0 has {first}; give every shard the same number")]
    UnevenShards { shard: usize, found: usize, first: usize },
    #[error("`{0}` cannot be a node's id; use up to {MAX_ID_BYTES} letters, digits, `-` and `_`")]
    BadId(String),
    #[error("two nodes are called `{0}`; give each its own id")]
    RepeatedId(String),
    #[error("{address} is used by both {first} and {second}; give each its own port")]
    RepeatedAddress { address: Address, first: String, second: String },
    #[error(
        "learner {0} must replace a listed node of a lower generation; leave it as `skein replace` wrote it"
    )]
    BadLearner(String),
    #[error(
        "`founders` and `origin` of shard {0} do not match; leave them, `cluster` and the order of the shards as \
         `skein init` wrote them. A node with another data folder needs no change there, and copies from its peers"
    )]
    Founders(ShardId),
    #[error("`{setting}` is out of range; {advice}")]
    OutOfRange { setting: &'static str, advice: &'static str },
    #[error("the cluster has no node `{id}`; use one of the ids in its config, such as `{example}`")]
    NoSuchNode { id: String, example: String },
    #[error("the cluster has no {kind} `{name}`; {advice}")]
    NoSuchSite { kind: &'static str, name: String, advice: String },
    #[error("the shard of {0} has been removed from the cluster; disable its service, and delete its data")]
    RemovedNode(String),
}

impl Config {
    /// A cluster with every optional setting at its default.
    pub fn new(cluster: ClusterId, shards: Vec<ShardConfig>) -> Self {
        Self {
            cluster,
            delay: Duration::ZERO,
            sites: Sites::default(),
            lead_zones: Vec::new(),
            keep_tokens: default_keep_tokens(),
            keep_changes: default_keep_changes(),
            rollback_tolerance: None,
            delivery: Order::default(),
            memory: default_memory(),
            io_threads: default_io_threads(),
            behind_proxy: false,
            one_machine: false,
            locked: false,
            all_local_users: false,
            awaits_restore: false,
            fault_injection: false,
            founding_shards: None,
            founding_level: Level::NEWEST,
            shards,
            learners: Vec::new(),
        }
    }

    /// Reads and validates a config file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref().to_owned();
        match fs::read_to_string(&path) {
            Ok(text) => Self::parse(&text).map_err(|cause| ConfigError::InFile { path, cause: cause.into() }),
            Err(cause) => Err(ConfigError::Unreadable { path, cause }),
        }
    }

    /// Parses and validates the text of a config file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let config: Self = toml::from_str(text)?;
        config.validate()?;
        Ok(config)
    }

    /// Checks what the types alone cannot. The other methods assume that this has passed.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.validate_shape()?;
        self.validate_names()?;
        self.validate_founders()?;
        self.sites.validate()?;
        for LearnerConfig { replaces, node } in &self.learners {
            if !self.nodes().any(|(_, old)| old.id == *replaces && old.generation < node.generation) {
                return Err(ConfigError::BadLearner(node.id.clone()));
            }
        }
        let out_of_range = |setting, advice| Err(ConfigError::OutOfRange { setting, advice });
        if self.delay > Duration::from_secs(1) {
            return out_of_range("delay", "use at most 1s");
        }
        if self.keep_tokens < Duration::from_secs(1) {
            return out_of_range(
                "keep_tokens",
                "use at least 1s, and longer than any client goes on resending",
            );
        }
        if !(2..=30 * 24 * 3600).contains(&self.keep_changes.as_secs()) {
            return out_of_range("keep_changes", "use between 2s and 30days");
        }
        if self.founding_level < Level::FIRST {
            return out_of_range("founding_level", "the first level is 1");
        }
        if self.io_threads > 64 {
            return out_of_range(
                "io_threads",
                "use at most 64; one event loop seldom keeps more than 4 busy",
            );
        }
        if usize::from(self.rollback_tolerance()) > self.replicas() / 2 {
            return out_of_range(
                "rollback_tolerance",
                "use at most 1 with three replicas, 2 with five, and 0 with one",
            );
        }
        if self.memory < ByteSize::mib(8) {
            return out_of_range("memory", "use at least 8MiB");
        }
        Ok(())
    }

    fn validate_shape(&self) -> Result<(), ConfigError> {
        if !(1..=usize::from(SLOTS)).contains(&self.shards.len()) {
            return Err(ConfigError::ShardCount(self.shards.len()));
        }
        if !(1..=self.shards.len()).contains(&self.founding_shards().into())
            || self.shard_ids().next().is_none()
        {
            let advice =
                "leave it, and every shard's entry, as `skein add-shard` and `remove-shard` wrote them";
            return Err(ConfigError::OutOfRange { setting: "founding_shards", advice });
        }
        let first = self.replicas();
        for (shard, found) in self.shards.iter().map(|shard| shard.nodes.len()).enumerate() {
            if found == 0 && self.shards[shard].removed && shard >= self.founding_shards().into() {
                continue;
            }
            if ![1, 3, 5].contains(&found) {
                return Err(ConfigError::ReplicaCount { shard, found });
            }
            if found != first {
                return Err(ConfigError::UnevenShards { shard, found, first });
            }
        }
        Ok(())
    }

    fn validate_names(&self) -> Result<(), ConfigError> {
        let mut ids = HashSet::new();
        let mut addresses = HashMap::new();
        for (_, node @ NodeConfig { id, .. }) in self.servers() {
            let plain = id.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
            if !plain || !(1..=MAX_ID_BYTES).contains(&id.len()) {
                return Err(ConfigError::BadId(id.clone()));
            }
            if !ids.insert(id) {
                return Err(ConfigError::RepeatedId(id.clone()));
            }
            for (port, address) in node.addresses() {
                if let Some((first_id, first_port)) = addresses.insert(address.clone(), (id, port)) {
                    return Err(ConfigError::RepeatedAddress {
                        address,
                        first: format!("{first_id}'s `{first_port}`"),
                        second: format!("{id}'s `{port}`"),
                    });
                }
            }
        }
        Ok(())
    }

    /// The settings that are in effect, by name, for comparing two nodes. The lists of servers are left out, since nodes learn of
    /// changes to those from each other.
    pub fn settings(&self) -> BTreeMap<String, String> {
        let rollback_tolerance = Some(self.rollback_tolerance());
        let table = toml::Table::try_from(Self { rollback_tolerance, ..self.clone() });
        let settings = table.expect("a config can be written as TOML").into_iter();
        let is_list = |name: &str| ["cluster", "founding_shards", "shards", "learners"].contains(&name);
        settings.filter(|(name, _)| !is_list(name)).map(|(name, value)| (name, value.to_string())).collect()
    }

    /// How many replicas each shard has.
    pub fn replicas(&self) -> usize {
        self.shards[0].nodes.len()
    }

    /// Whether its leaders alone would outnumber this machine's cores. A few never do, so that a small cluster behaves like a real
    /// deployment on any machine.
    pub fn has_more_shards_than_cores(&self) -> bool {
        const FEW_SHARDS: usize = 8;
        self.shards.len() > std::thread::available_parallelism().map_or(1, usize::from).max(FEW_SHARDS)
    }

    /// How many rolled-back disks a shard survives. The default is the largest minority of its replicas.
    pub fn rollback_tolerance(&self) -> u8 {
        self.rollback_tolerance.unwrap_or((self.replicas() / 2) as u8)
    }

    /// Which shard owned which slots when the cluster was founded.
    pub fn slot_map(&self) -> SlotMap {
        SlotMap::even(self.founding_shards())
    }

    /// Every node, shard by shard. Those of removed shards are left out.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        self.shards.iter().enumerate().filter(|(_, config)| !config.removed).flat_map(|(shard, config)| {
            let place = move |replica| NodeId { shard: shard as ShardId, replica: replica as u8 };
            config.nodes.iter().enumerate().map(move |(replica, node)| (place(replica), node))
        })
    }

    /// Every node, and then every learner with the place that it is to take.
    pub fn servers(&self) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        let learners = self.learners.iter().filter_map(|LearnerConfig { replaces, node }| {
            Some((self.nodes().find(|(_, old)| old.id == *replaces)?.0, node))
        });
        self.nodes().chain(learners)
    }

    /// The learner that is to replace the node at `place`.
    pub fn learner(&self, place: NodeId) -> Option<&NodeConfig> {
        self.learners
            .iter()
            .find(|learner| learner.replaces == self.node(place).id)
            .map(|learner| &learner.node)
    }

    /// The node at `place`.
    pub fn node(&self, place: NodeId) -> &NodeConfig {
        &self.shards[usize::from(place.shard)].nodes[usize::from(place.replica)]
    }

    /// The node or the learner called `id`.
    pub fn find(&self, id: &str) -> Result<(NodeId, &NodeConfig), ConfigError> {
        self.servers().find(|(_, node)| node.id == id).ok_or_else(|| {
            if self.shards.iter().flat_map(|shard| &shard.nodes).any(|node| node.id == id) {
                return ConfigError::RemovedNode(id.to_owned());
            }
            // The id may be that of a replaced node, so suggest its successor, whose id has the same prefix.
            let stem = format!("{}-", id.rsplit_once('-').map_or(id, |(stem, _)| stem));
            let akin = self.nodes().map(|(_, node)| node).find(|node| node.id.starts_with(&stem));
            let example = akin.unwrap_or(self.first_node()).id.clone();
            ConfigError::NoSuchNode { id: id.to_owned(), example }
        })
    }
}
