//! From a list of hosts to the files that a real deployment needs.

mod founders;
mod hosts;
mod list;
mod placement;
mod spares;

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use skein_config::{ClusterId, Config, ConfigError, NodeConfig, ShardConfig};

pub use self::founders::format_folder;
pub use self::hosts::Host;
pub use self::spares::Spare;
use crate::error::Context;
use crate::{CONFIG_FILE, Error, addresses, folder};

const UNIT: &str = include_str!("skein@.service");
const SPARE_UNIT: &str = include_str!("skein-spare@.service");

/// A cluster laid out over machines.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The same on every node.
    pub config: Config,
    hosts: Vec<Host>,
    /// The shards before this one exist already.
    first_new: usize,
}

impl Deployment {
    /// Lays out `shards` shards. A host's first node gets three ports from `port` up, and its others follow.
    /// Their ports for cluster-mode clients come last.
    pub fn plan(hosts: Vec<Host>, shards: usize, replicas: usize, port: u16) -> Result<Self, Error> {
        if ![1, 3, 5].contains(&replicas) {
            return Err(ConfigError::ReplicaCount { shard: 0, found: replicas }.into());
        }
        let config =
            Config::new(ClusterId(fastrand::u64(..)), Self::lay_out(&[], &hosts, shards, replicas, port)?);
        config.validate()?;
        Ok(Self { config, hosts, first_new: 0 })
    }

    /// Lays out `shards` more shards. On a host that has nodes already, the ports follow theirs.
    pub fn extend(mut config: Config, hosts: Vec<Host>, shards: usize, port: u16) -> Result<Self, Error> {
        let (first_new, mut existing) = (config.shards.len(), config.shards.clone());
        existing[0].nodes.extend(config.learners.iter().map(|learner| learner.node.clone()));
        Self::lay_out(&existing, &hosts, shards, config.replicas(), port)?
            .into_iter()
            .for_each(|shard| config.add_shard(shard));
        config.validate()?;
        Ok(Self { config, hosts, first_new })
    }

    fn lay_out(
        existing: &[ShardConfig],
        hosts: &[Host],
        shards: usize,
        replicas: usize,
        port: u16,
    ) -> Result<Vec<ShardConfig>, Error> {
        let next_port =
            |host: &Host| addresses::next_port(existing.iter().flat_map(|it| &it.nodes), &host.name);
        let ports = Vec::from_iter(hosts.iter().map(|host| next_port(host).unwrap_or(0).max(port)));
        let mut nodes_on = vec![0; hosts.len()];
        let mut laid_out = Vec::new();
        for (shard, members) in (existing.len()..).zip(placement::place(hosts, shards, replicas)?) {
            let mut nodes = Vec::new();
            for (replica, host) in members.into_iter().enumerate() {
                let id = addresses::name(shard, replica);
                let node = addresses::node(id, &hosts[host].name, ports[host], nodes_on[host])?;
                nodes.push(NodeConfig { zone: hosts[host].zone.clone(), ..node });
                nodes_on[host] += 1;
            }
            laid_out.push(ShardConfig::new(nodes));
        }
        addresses::add_cluster_ports(&mut laid_out);
        Ok(laid_out)
    }

    fn new_nodes(&self) -> Vec<&NodeConfig> {
        self.config.shards[self.first_new..].iter().flat_map(|shard| &shard.nodes).collect()
    }

    /// A line `HOST NODE` for each new node, in the order of the hosts. The same hosts and shape always give the same lines.
    pub fn node_list(&self) -> String {
        let order: HashMap<_, _> = self.hosts.iter().map(|host| &host.name).zip(0..).collect();
        let mut nodes = self.new_nodes();
        nodes.sort_by_key(|node| order[&node.client.host]);
        nodes.iter().map(|node| format!("{} {}\n", node.client.host, node.id)).collect()
    }

    /// Names each node's founding folder, from a file with lines of `[HOST] NODE ID`.
    pub fn name_founders(&mut self, list: &[u8]) -> Result<(), Error> {
        let folders = founders::parse_list(list, &self.new_nodes())?;
        for (shard, folders) in (self.first_new as u16..).zip(folders.chunks(self.config.replicas())) {
            self.config.name_founders(shard, folders);
        }
        Ok(())
    }

    /// Fills a new or empty folder: `cluster.toml`, [`nodes.txt`](Self::node_list), the systemd
    /// units, and if the cluster is locked, all that an [`Authority`](crate::Authority) keeps.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let locked = self.config.locked;
        self.config.validate()?;
        skein_trust::durably::create_dirs(dir, 0o777).while_trying_to("create", dir)?;
        if fs::read_dir(dir).while_trying_to("read", dir)?.next().is_some() {
            return Err(Error::WouldOverwrite(dir.to_owned()));
        }
        let config = toml::to_string(&self.config).expect("a config can be written as TOML");
        let unit = if locked { UNIT.to_owned() } else { unlocked(UNIT) };
        let spare_unit =
            SPARE_UNIT.replace("--listen", if locked { "--listen" } else { "--insecure --listen" });
        for (name, text) in [
            ("skein-spare@.service", spare_unit),
            (CONFIG_FILE, config),
            ("nodes.txt", self.node_list()),
            ("skein@.service", unit),
        ] {
            let path = dir.join(name);
            skein_trust::durably::write(&path, &text).while_trying_to("write", &path)?;
        }
        if locked { folder::lock(dir, &self.config) } else { Ok(()) }
    }
}

fn unlocked(unit: &str) -> String {
    let lines = unit.lines().map(|line| match line.split_once(" --keys ") {
        Some((command, _)) => format!("{command} --insecure\n"),
        None => format!("{line}\n"),
    });
    lines.filter(|line| !line.contains("keys") && !line.contains("Credential=")).collect()
}
