//! What tools, leaders and spares tell each other in order to replace a server.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_data::{Replacement, ShardId};
use skein_format::{Generation, NodeId};
use skein_trust::KeyFiles;

use crate::{Address, Config, ConfigError, NodeConfig};

/// Asks a shard's leader to commit a [claim](skein_data::Succession).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimRequest {
    /// That of the shard's claims when the asker made its checks.
    pub version: u32,
    /// Those of the shard's servers, as the asker knows them.
    pub generations: Vec<Generation>,
    /// The place to be taken.
    pub replica: u8,
    /// The successor.
    pub server: NodeConfig,
    /// From a healer: for how long the leader must have missed the old server. All other replicas must then be sound. It is zero if only an
    /// open claim's successor is exchanged.
    pub silent_for: Option<Duration>,
    /// The other replicas that this healer has missed for as long. They need not be sound, if a majority is.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_dead: Vec<u8>,
}

/// Tells a spare which node it is to be.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    /// That node's id.
    pub id: String,
    /// The servers of its shard, from which it fetches the config.
    pub peers: Vec<NodeConfig>,
    /// The server that it replaces, if the claim can be withdrawn.
    #[serde(default)]
    pub predecessor: Option<NodeConfig>,
    /// Its keys, if the cluster is locked.
    pub keys: Option<KeyFiles>,
}

impl Address {
    /// Where a spare with this client address waits. That is to be its HTTP address.
    pub fn of_spare(&self) -> Self {
        Self { host: self.host.clone(), port: self.port.saturating_add(2) }
    }
}

impl NodeConfig {
    /// The claim by which it is to become this replica.
    pub fn claim(&self, replica: u8, is_of_healer: bool) -> Replacement {
        let server = toml::to_string(self).expect("a config can be written as TOML").into();
        Replacement { replica, generation: self.generation, server, is_of_healer }
    }

    /// The place and the server of a claim of `shard`.
    pub fn of_claim(shard: ShardId, claim: &Replacement) -> Result<(NodeId, Self), ConfigError> {
        Ok((NodeId { shard, replica: claim.replica }, toml::from_str(&claim.server)?))
    }
}

impl Config {
    /// Puts `server` at `place` if it is later than the one there, whose learner then goes too.
    pub fn learn_successor(&mut self, place: NodeId, server: &NodeConfig) {
        let shard = self.shards.get_mut(usize::from(place.shard));
        let holder = shard.and_then(|shard| shard.nodes.get_mut(usize::from(place.replica)));
        if let Some(holder) = holder.filter(|holder| holder.generation < server.generation) {
            self.learners.retain(|learner| learner.replaces != holder.id);
            holder.clone_from(server);
        }
    }

    /// Takes in the shards and the successors that another config of this cluster has.
    pub fn learn_from(&mut self, other: &Self) {
        self.catch_up(other);
        other.nodes().for_each(|(place, server)| self.learn_successor(place, server));
    }
}
