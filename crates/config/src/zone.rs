//! The failure domains that a shard's replicas should be spread over.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use skein_format::NodeId;

use crate::{Config, NodeConfig, ShardConfig};

/// A rack, a building or a cloud's zone. It is kept in lower case, so that two spellings do not pass for two zones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(String);

impl FromStr for Zone {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, is_unfit) = (text.trim(), |c: char| c.is_whitespace() || c.is_control());
        if name.contains(char::REPLACEMENT_CHARACTER) {
            Err("this zone's name is not in UTF-8; save the file in that encoding")
        } else if name.is_empty() || name.contains(is_unfit) {
            Err("a zone's name is one word, such as us-east-1a")
        } else {
            Ok(Self(name.to_lowercase()))
        }
    }
}

impl TryFrom<String> for Zone {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl ShardConfig {
    /// The zone that a majority of its nodes share, if it has several nodes. Losing that zone would stop the shard.
    pub fn majority_zone(&self) -> Option<&Zone> {
        let zones = || self.nodes.iter().flat_map(|node| &node.zone);
        zones().find(|&zone| zones().filter(|&other| other == zone).count() > (self.nodes.len() / 2).max(1))
    }
}

impl Config {
    /// The servers with which a successor at `place` would put a majority of its shard in `zone`, or none if it would not.
    /// A learner counts too, as it may be promoted at any time.
    pub fn majority_with(&self, place: NodeId, zone: &Zone) -> Vec<&NodeConfig> {
        let is_there = |(at, node): &(NodeId, &NodeConfig)| {
            at.shard == place.shard && *at != place && node.zone.as_ref() == Some(zone)
        };
        let peers = BTreeMap::from_iter(self.servers().filter(is_there));
        if peers.len() >= self.replicas() / 2 { peers.into_values().collect() } else { Vec::new() }
    }
}
