//! The list of spare servers, and which of them may take a place.

use skein_config::{Address, Config, Zone};
use skein_format::NodeId;

use super::hosts::Host;
use super::list::{self, Row};
use crate::Error;

/// A node takes four ports.
const PORTS: std::ops::RangeInclusive<u16> = 1..=u16::MAX - 3;

/// Room for one node on some machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spare {
    /// The machine.
    pub host: Host,
    /// The node's client port, if one was given.
    pub port: Option<u16>,
}

impl Spare {
    /// Reads a file with lines of `HOST[:PORT] [ZONE]`, for the cluster with this config. A line that is repeated counts once.
    pub fn parse_list(file: &[u8], config: &Config) -> Result<Vec<Self>, Error> {
        let mut spares = Vec::<Self>::new();
        let has_zones = !config.one_machine && config.nodes().any(|(_, node)| node.zone.is_some());
        for row in list::table(file).map_or_else(|| list::rows(file), Ok)? {
            let mut spare = Self::of_row(&row)?;
            let Host { name, zone } = &mut spare.host;
            let nodes = config.nodes().map(|(_, node)| (&node.client.host, &node.zone));
            let mut hosts = nodes.chain(spares.iter().map(|other| (&other.host.name, &other.host.zone)));
            let known = hosts
                .find_map(|(other, zone)| zone.as_ref().filter(|_| skein_config::is_same_host(other, name)));
            match (known.filter(|_| !config.is_local()), &zone) {
                (Some(known), Some(given)) if known != given => {
                    return Err(
                        row.mistake(format!("the config or an earlier line has this host in zone {known}"))
                    );
                }
                (Some(known), _) => *zone = Some(known.clone()),
                (None, None) if has_zones => {
                    return Err(row.mistake("the cluster has zones, so give this host's after its name"));
                }
                (None, Some(given)) => config.check_spelling(given).map_err(|why| row.mistake(why))?,
                (None, None) => {}
            }
            if config.is_local() && !spare.address().listen_on().ip().is_loopback() {
                return Err(
                    row.mistake("this cluster runs on this machine alone, so write localhost or 127.0.0.1")
                );
            } else if !spares.contains(&spare) {
                spares.push(spare);
            }
        }
        Ok(spares)
    }

    /// The port may also be a column of its own, after the host or after the zone.
    fn of_row(row: &Row) -> Result<Self, Error> {
        // A zone may have a small number for a name.
        let is_port = |word: &String| word.parse::<u64>().is_ok_and(|number| number >= 1024);
        let (ports, zones): (Vec<_>, Vec<_>) = row.words[1..].iter().partition(|word| is_port(word));
        let malformed = || row.mistake("write HOST or HOST:PORT, and then its zone as one word");
        let mut spare = Self::parse(&row.words[0]).ok_or_else(malformed)?;
        match (&ports[..], spare.port) {
            ([], _) => {}
            ([port], None) => {
                spare.port =
                    Some(port.parse().ok().filter(|port| PORTS.contains(port)).ok_or_else(malformed)?)
            }
            _ => return Err(malformed()),
        }
        spare.host.zone = match zones[..] {
            [] => None,
            [zone] => Some(zone.parse().map_err(|advice: &str| row.mistake(advice))?),
            _ => return Err(malformed()),
        };
        Ok(spare)
    }

    /// Reads `HOST` or `HOST:PORT`.
    pub fn parse(text: &str) -> Option<Self> {
        let (name, port) = match (Host::parse_name(text), text.parse()) {
            (Some(name), _) => (name, None),
            (None, Ok(Address { host, port })) if PORTS.contains(&port) => {
                (host.to_ascii_lowercase(), Some(port))
            }
            _ => return None,
        };
        Some(Self { host: Host { name, zone: None }, port })
    }

    /// Its client address.
    pub fn address(&self) -> Address {
        Address { host: self.host.name.clone(), port: self.port.unwrap_or(6379) }
    }

    /// Whether a server of this config has any of its ports. In a cluster on one machine, a spare without a port stands for any free ones.
    pub fn is_used_in(&self, config: &Config) -> bool {
        let Address { host, port } = self.address();
        let mut used = config.servers().flat_map(|(_, node)| node.addresses());
        (self.port.is_some() || !config.is_local())
            && used.any(|(_, used)| {
                skein_config::is_same_host(&used.host, &host) && (port..=port + 3).contains(&used.port)
            })
    }

    /// The best of `spares` for `place`. It shares no host with the shard's other servers, and its zone has no more of them than the old one's.
    pub fn choose<'a>(
        spares: impl IntoIterator<Item = &'a Self>,
        config: &Config,
        place: NodeId,
    ) -> Option<&'a Self> {
        let peers = || {
            config.servers().filter(|(at, _)| at.shard == place.shard && *at != place).map(|(_, node)| node)
        };
        let peers_in =
            |zone: &Option<Zone>| peers().filter(|peer| zone.is_some() && peer.zone == *zone).count();
        let old_zone = &config.node(place).zone;
        let fits = |spare: &&Self| {
            let shares_host =
                peers().any(|peer| skein_config::is_same_host(&peer.client.host, &spare.host.name));
            !spare.is_used_in(config)
                && (config.is_local() || !shares_host)
                && peers_in(&spare.host.zone) <= peers_in(old_zone)
        };
        spares
            .into_iter()
            .filter(fits)
            .min_by_key(|spare| (peers_in(&spare.host.zone), spare.host.zone != *old_zone))
    }
}

#[cfg(test)]
mod tests {
    use skein_config::{ClusterId, NodeConfig, ShardConfig};

    use super::*;

    /// One shard, on db0, db1 and so on.
    fn config(zones: &str) -> Config {
        let node = |(at, zone): (usize, &str)| NodeConfig {
            zone: zone.parse().ok(),
            ..crate::addresses::node(format!("n{at}"), &format!("db{at}"), 6379, 0).unwrap()
        };
        Config::new(ClusterId(1), vec![ShardConfig::new(zones.split(' ').enumerate().map(node).collect())])
    }

    #[test]
    fn a_list_is_read_however_it_was_typed_or_its_mistake_is_named() {
        let read = |text: &str| Spare::parse_list(text.as_bytes(), &config("east west 1"));
        for text in [
            "db8:7000 east\n[::2]:6379 1\ndb1:6383 west",
            "\u{feff}Host,Port,Zone\r\nDB8,7000,East\r\n::2,,1\r\ndb1,6383,\r\n",
            "Our spares,,,\nPort,Remarks,Host name,Zone\n7000,\"new, fast\",db8,east\n,,::2,1\n,,,\n6383,on loan,db1,west",
            "zone;spare;port\neast;db8;7000\n1;[::2]\neast;db8;7000 # again\nwest;db1:6383",
        ] {
            let show = |spare: Spare| format!("{} {}", spare.address(), spare.host.zone.unwrap());
            assert_eq!(
                Vec::from_iter(read(text).unwrap().into_iter().map(show)),
                ["db8:7000 east", "[::2]:6379 1", "db1:6383 west"]
            );
        }
        for (line, advice) in [
            ("db9", "has zones"),
            ("db9 7000", "has zones"),
            ("db8:7000 west", "in zone east"),
            ("db1:7000 east", "in zone west"),
            ("db9:65535 west", "HOST:PORT"),
            ("db9 70000 west", "HOST:PORT"),
            ("root@db9 west", "HOST:PORT"),
            ("db9 us west", "one word"),
        ] {
            let message = read(&format!("db8 east\n{line}")).unwrap_err().to_string();
            assert!(message.contains("line 2") && message.contains(advice), "{message}");
        }
    }

    #[test]
    fn a_spare_never_makes_the_spread_over_hosts_and_zones_worse() {
        for (zones, list, chosen) in [
            ("east west north", "x west\ny south\nz east", Some("z")),
            ("east west north", "x west\ny south", Some("y")),
            ("east west north", "x west\ny north\ndb0 east\ndb0:6381", None),
            ("east east east", "db1:7000\nx east", Some("x")),
            ("east east west", "x east\ny north", Some("y")),
            ("east east west west north", "x west\ny north", Some("y")),
            ("north east east west west", "x west\ny east", None),
        ] {
            let config = config(zones);
            let spares = Spare::parse_list(list.as_bytes(), &config).unwrap();
            let found = Spare::choose(&spares, &config, NodeId { shard: 0, replica: 0 });
            assert_eq!(found.map(|spare| &*spare.host.name), chosen, "{zones}: {list}");
        }
    }
}
