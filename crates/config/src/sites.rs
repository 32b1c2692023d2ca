//! Zones that one machine plays, with a delay on the links between each two.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use humantime_serde::Serde;
use serde::{Deserialize, Serialize};
use skein_format::NodeId;

use crate::{Config, ConfigError, Zone};

const MAX_SITES: usize = 9;

/// A client is at the site whose number ends the loopback address that it connects from.
const CLIENT_NETWORK: [u8; 3] = [127, 83, 0];

/// The sites of `skein up --sites`. They are numbered from 1, and 0 stands for a node's own, whichever that is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sites {
    /// Their zones.
    pub names: Vec<Zone>,
    /// One way on a link such as `a-b`. The other links have the config's `delay`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    delays: BTreeMap<String, Serde<Duration>>,
}

impl Sites {
    /// Whether the cluster plays no sites.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// The site with this name.
    pub fn find(&self, name: &str) -> Result<&Zone, ConfigError> {
        let found = name.parse().ok().and_then(|zone: Zone| self.names.iter().find(|it| **it == zone));
        found.ok_or_else(|| self.unknown("site", name))
    }

    /// The two ends of a link such as `a-b`. Names may have dashes themselves.
    pub fn find_link(&self, link: &str) -> Result<[&Zone; 2], ConfigError> {
        let ends = |(at, _)| Some([self.find(&link[..at]).ok()?, self.find(&link[at + 1..]).ok()?]);
        let found = link.match_indices('-').filter_map(ends).find(|[one, other]| one != other);
        found.ok_or_else(|| self.unknown("link", link))
    }

    fn unknown(&self, kind: &'static str, name: &str) -> ConfigError {
        let advice = match self.is_empty() {
            true => "only `skein up --sites` makes a cluster that has any".to_owned(),
            false => {
                format!("its sites are {}, and a link is two of them with a dash", Zone::list(&self.names))
            }
        };
        ConfigError::NoSuchSite { kind, name: name.to_owned(), advice }
    }

    /// Sets the delay of a link such as `a-b`, both ways.
    pub fn set_delay(&mut self, link: &str, delay: Duration) -> Result<(), ConfigError> {
        let [one, other] = self.find_link(link)?;
        self.delays.insert(format!("{}-{}", one.min(other), one.max(other)), delay.into());
        Ok(())
    }

    /// The number of a zone's site, or 0 if it is none.
    pub fn number(&self, zone: Option<&Zone>) -> usize {
        self.names.iter().position(|it| Some(it) == zone).map_or(0, |at| at + 1)
    }

    /// The site of a place. Shards begin at each site in turn, as they do in a deployment.
    pub fn of_place(&self, NodeId { shard, replica }: NodeId) -> Option<Zone> {
        let turn = usize::from(shard) + usize::from(replica);
        turn.checked_rem(self.names.len()).map(|at| self.names[at].clone())
    }

    /// The address that a client at this site connects from.
    pub fn client_address(&self, site: &Zone) -> IpAddr {
        let [a, b, c] = CLIENT_NETWORK;
        Ipv4Addr::new(a, b, c, self.number(Some(site)) as u8).into()
    }

    /// The number of the site of a client that has connected from this address.
    pub fn number_of_client(&self, address: IpAddr) -> usize {
        let IpAddr::V4(address) = address else { return 0 };
        let [network @ .., number] = address.octets();
        if network == CLIENT_NETWORK && usize::from(number) <= self.names.len() { number.into() } else { 0 }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let out_of_range = |setting, advice| Err(ConfigError::OutOfRange { setting, advice });
        if self.names.len() > MAX_SITES || Zone::is_any_repeated(&self.names) {
            return out_of_range("sites", "name at most 9, and each only once");
        }
        if self.delays.values().any(|delay| **delay > Duration::from_millis(100)) {
            return out_of_range("delay", "use at most 100ms between two sites");
        }
        self.delays.keys().try_for_each(|link| self.find_link(link).map(drop))
    }
}

impl Config {
    /// Whether all nodes run on this machine, even if they act as though they did not.
    pub fn is_local(&self) -> bool {
        self.one_machine || !self.sites.is_empty()
    }

    /// The injected delay from a node in `zone` to each site, by its number.
    pub fn delays_from(&self, zone: Option<&Zone>) -> Vec<Duration> {
        let Sites { names, delays } = &self.sites;
        let delay_to = |site: &Zone| {
            let is_ours = |link: &&String| {
                self.sites.find_link(link).is_ok_and(|[one, other]| {
                    [(one, other), (other, one)]
                        .into_iter()
                        .any(|(from, to)| Some(from) == zone && to == site)
                })
            };
            delays.keys().find(is_ours).map_or(self.delay, |link| *delays[link])
        };
        [self.delay].into_iter().chain(names.iter().map(delay_to)).collect()
    }
}

#[test]
fn a_link_is_found_whatever_dashes_its_sites_have() {
    let mut config = Config::new(crate::ClusterId(1), Vec::new());
    config.sites.names = ["east-1", "east", "west"].map(|name| name.parse().unwrap()).into();
    config.sites.set_delay("west-East-1", Duration::from_millis(7)).unwrap();
    for link in ["east-east", "east-1", "east-north", "east", ""] {
        assert!(config.sites.find_link(link).is_err(), "{link}");
    }
    let delays_ms = |at: usize| {
        Vec::from_iter(config.delays_from(config.sites.names.get(at)).iter().map(Duration::as_millis))
    };
    assert_eq!([0, 1, 2, 3].map(delays_ms), [[0, 0, 0, 7], [0; 4], [0, 7, 0, 0], [0; 4]]);
}
