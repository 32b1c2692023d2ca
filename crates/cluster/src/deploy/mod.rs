//! From a list of hosts to the files that a real deployment needs.

mod hosts;
mod placement;

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use skein_data::Rights;
use skein_server::{Address, ClusterId, Config, ConfigError, NodeConfig, ShardConfig};

pub use self::hosts::Host;
use crate::error::Context;
use crate::local::PORTS_PER_NODE;
use crate::{Authority, Error};

pub(crate) const ADMIN: &str = "admin";

/// One for each role, so that nobody needs to start out with more rights than they use.
const FIRST_USERS: [(&str, Rights); 4] = [
    (ADMIN, Rights::Admin),
    ("app", Rights::ReadWrite),
    ("reader", Rights::ReadOnly),
    ("monitor", Rights::Monitor),
];

const UNIT: &str = include_str!("skein@.service");

/// A cluster laid out over machines.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The same on every node.
    pub config: Config,
    hosts: Vec<Host>,
}

impl Deployment {
    /// Lays out `shards` shards. A host's first node gets three ports from `port` up, and its others follow.
    pub fn plan(hosts: Vec<Host>, shards: usize, replicas: usize, port: u16) -> Result<Self, Error> {
        if ![1, 3, 5].contains(&replicas) {
            return Err(ConfigError::ReplicaCount { shard: 0, found: replicas }.into());
        }
        let mut ports_taken = vec![0; hosts.len()];
        let mut laid_out = Vec::new();
        for (shard, members) in placement::place(&hosts, shards, replicas)?.into_iter().enumerate() {
            let mut nodes = Vec::new();
            for (host, letter) in members.into_iter().zip('a'..) {
                let first = usize::from(port) + ports_taken[host];
                ports_taken[host] += PORTS_PER_NODE;
                if port == 0 || first + PORTS_PER_NODE > 65_536 {
                    return Err(Error::PortRange { first: port, count: ports_taken[host] });
                }
                let address = |at| Address { host: hosts[host].name.clone(), port: (first + at) as u16 };
                let [client, peer, http] = [0, 1, 2].map(address);
                nodes.push(NodeConfig { id: format!("s{shard}{letter}"), client, peer, http, generation: 0 });
            }
            laid_out.push(ShardConfig { nodes });
        }
        let config = Config::new(ClusterId(fastrand::u64(..)), laid_out);
        config.validate()?;
        Ok(Self { config, hosts })
    }

    /// Fills a new or empty folder: `cluster.toml`, `nodes.txt` with a line `HOST NODE` for each node, a systemd
    /// unit, and if the cluster is to be `locked`, all that an [`Authority`] keeps.
    pub fn write(&self, dir: &Path, locked: bool) -> Result<(), Error> {
        self.config.validate()?;
        fs::create_dir_all(dir).while_trying_to("create", dir)?;
        if fs::read_dir(dir).while_trying_to("read", dir)?.next().is_some() {
            return Err(Error::WouldOverwrite(dir.to_owned()));
        }
        let config = toml::to_string(&self.config).expect("a config can be written as TOML");
        let mut nodes = String::new();
        for host in &self.hosts {
            for (_, node) in self.config.nodes().filter(|(_, node)| node.client.host == host.name) {
                writeln!(nodes, "{} {}", host.name, node.id).expect("writing to a string cannot fail");
            }
        }
        let unit = if locked { UNIT.to_owned() } else { unlocked(UNIT) };
        for (name, text) in [("cluster.toml", config), ("nodes.txt", nodes), ("skein@.service", unit)] {
            let path = dir.join(name);
            fs::write(&path, text).while_trying_to("write", &path)?;
        }
        if locked { lock(dir, &self.config) } else { Ok(()) }
    }
}

fn unlocked(unit: &str) -> String {
    let lines = unit.lines().filter(|line| !line.starts_with("LoadCredential="));
    lines.map(|line| line.replace("--keys ${CREDENTIALS_DIRECTORY}", "--insecure") + "\n").collect()
}

/// Makes an authority in `dir`, keys for every node, and the first users.
pub(crate) fn lock(dir: &Path, config: &Config) -> Result<(), Error> {
    let authority = Authority::at(dir);
    authority.create()?;
    config.nodes().try_for_each(|(_, node)| certify(&authority, config, &node.id).map(drop))?;
    Ok(FIRST_USERS.into_iter().try_for_each(|(user, role)| authority.enrol(user, role).map(drop))?)
}

/// Gives node `id` a new key, good for the place and the addresses that it has in `config`. Returns its file.
pub fn certify(authority: &Authority, config: &Config, id: &str) -> Result<PathBuf, Error> {
    let (place, node) = config.find(id)?;
    Ok(authority.certify(id, node.seat(place), &node.hosts())?)
}
