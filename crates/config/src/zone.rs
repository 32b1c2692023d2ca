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

impl Zone {
    /// These zones, as an option takes them.
    pub fn list(zones: &[Self]) -> String {
        Vec::from_iter(zones.iter().map(|zone| &*zone.0)).join(",")
    }

    pub(crate) fn is_any_repeated(zones: &[Self]) -> bool {
        zones.iter().enumerate().any(|(at, zone)| zones[..at].contains(zone))
    }

    /// Whether it looks like a slip of the hand for `other`. Zones that really differ do so in a number, in their last letter, or by a word.
    fn is_slip_for(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.0.replace(|c: char| !c.is_alphanumeric(), ""));
        let [own_numbers, other_numbers] =
            [self, other].map(|it| it.0.split(|c: char| !c.is_numeric()).filter(|digits| !digits.is_empty()));
        if own_numbers.ne(other_numbers) {
            return false;
        }
        // The letter of `rack-a`, `b-side` or `east1a`.
        let labels = |zone: &Self| {
            let words =
                zone.0.split(|c: char| !c.is_alphabetic()).filter(|word| (1..=3).contains(&word.len()));
            String::from_iter(words)
        };
        let stem = |name: &str| name.char_indices().last().map(|(at, _)| name[..at].to_owned());
        let is_sibling = labels(self) != labels(other) || stem(&own) == stem(&others);
        own == others || (!is_sibling && strsim::osa_distance(&own, &others) == 1)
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
    /// Fails if no server is in `zone`, and one is in a zone of nearly that name. It would hide a majority in that one.
    pub fn check_spelling(&self, zone: &Zone) -> Result<(), String> {
        let known = || self.servers().flat_map(|(_, node)| &node.zone);
        match known().find(|it| zone.is_slip_for(it)).filter(|_| known().all(|it| it != zone)) {
            Some(meant) => {
                Err(format!("no server is in zone {zone}; write {meant}, or a name that is less like it"))
            }
            None => Ok(()),
        }
    }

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

#[test]
fn a_slip_is_told_from_a_neighbouring_zone() {
    let is_slip = |pair: &str| {
        let (one, other) = pair.split_once('/').unwrap();
        Zone(one.into()).is_slip_for(&Zone(other.into()))
    };
    for pair in ["wset/west", "noth/north", "easst/east", "us-east1a/us-east-1a", "us-esat-1a/us-east-1a"] {
        assert!(is_slip(pair), "{pair}");
    }
    for pair in [
        "a/b",
        "east/west",
        "east2/east",
        "rack12/rack21",
        "row1-12/row11-2",
        "dc1-1/dc11",
        "racka/rackb",
        "a-side/b-side",
        "us-east-1a/us-east-1d",
        "fra/fsa",
    ] {
        assert!(!is_slip(pair), "{pair}");
    }
}
