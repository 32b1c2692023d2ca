//! Where the operator wants a shard's leader.

use serde::{Deserialize, Serialize};

use crate::{Config, ConfigError, NodeConfig, Zone, is_same_host};

/// What `skein lead` has said of one shard. It only advises, so it needs no consensus: of two, the greater wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeadPreference {
    /// It is 0 for the config's [`lead_zones`](Config::lead_zones). Each change has a higher one.
    pub version: u64,
    /// The best first. All others come after them.
    pub zones: Vec<Zone>,
    /// The hosts and nodes that lead only if no other can.
    pub avoided: Vec<String>,
}

impl LeadPreference {
    /// Whether nobody has ever wanted anything.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Those of a shard's nodes with the lowest should lead. It is `None` for one that is avoided.
    pub fn rank(&self, node: &NodeConfig) -> Option<usize> {
        let rank = self.zones.iter().position(|zone| node.zone.as_ref() == Some(zone));
        (!self.avoided.iter().any(|name| node.is_called(name))).then_some(rank.unwrap_or(self.zones.len()))
    }
}

impl NodeConfig {
    /// Whether this is its id, or one of its hosts.
    pub fn is_called(&self, name: &str) -> bool {
        self.id == name || self.addresses().any(|(_, address)| is_same_host(&address.host, name))
    }
}

impl Config {
    /// Fails unless each of these zones has a server, and is named once.
    pub fn check_lead_zones(&self, zones: &[Zone]) -> Result<(), ConfigError> {
        let known =
            std::collections::BTreeSet::from_iter(self.servers().flat_map(|(_, node)| node.zone.clone()));
        if let Some(zone) = zones.iter().find(|zone| !known.contains(zone)) {
            let advice = match known.is_empty() {
                true => "none of its nodes has a zone".to_owned(),
                false => format!("its zones are {}", Zone::list(&Vec::from_iter(known))),
            };
            return Err(ConfigError::NoSuchSite { kind: "zone", name: zone.to_string(), advice });
        }
        match Zone::is_any_repeated(zones) {
            true => {
                Err(ConfigError::OutOfRange { setting: "lead_zones", advice: "name each zone only once" })
            }
            false => Ok(()),
        }
    }
}
