//! From the options of `skein up` to a config.

use std::time::Duration;

use bytesize::ByteSize;
use skein_config::{ClusterId, Config, ConfigError, NodeConfig, ShardConfig, Zone};
use skein_data::Level;
use skein_format::{NodeId, Order};

use crate::{Error, addresses};

pub(super) const MAX_NODES: usize = 1000;
/// A cluster that would need more ports does without those for cluster-mode clients.
pub(super) const MAX_PORTS: usize = 3000;

/// The options of a local cluster. What is left out takes its default in a new cluster, and stays as it
/// was in an existing one.
#[derive(Clone, Debug, Default)]
pub struct Spec {
    /// The number of shards; 3 by default.
    pub shards: Option<u16>,
    /// Replicas per shard; 3 by default.
    pub replicas: Option<u8>,
    /// The first node's client port, 6379 by default. All others follow it.
    pub port: Option<u16>,
    /// See [`Config::delay`].
    pub delay: Option<Duration>,
    /// See [`Config::sites`]. They cannot be changed later.
    pub sites: Vec<Zone>,
    /// The delays of links between those, such as `a-b`.
    pub site_delays: Vec<(String, Duration)>,
    /// See [`Config::lead_zones`].
    pub lead_zones: Vec<Zone>,
    /// See [`Config::keep_tokens`].
    pub keep_tokens: Option<Duration>,
    /// See [`Config::rollback_tolerance()`].
    pub rollback_tolerance: Option<u8>,
    /// See [`Config::delivery`].
    pub delivery: Option<Order>,
    /// See [`Config::memory`].
    pub memory: Option<ByteSize>,
    /// See [`Config::io_threads`]. A new cluster gets none if its leaders alone outnumber the cores.
    pub io_threads: Option<usize>,
    /// See [`Config::founding_level`]. The newest by default.
    pub level: Option<Level>,
    /// Whether to give it certificates and users, as a real deployment has. This cannot be changed later.
    pub locked: bool,
    /// See [`Config::all_local_users`].
    pub all_local_users: Option<bool>,
    /// See [`Config::awaits_restore`]. It counts only for a new cluster.
    pub awaits_restore: bool,
}

impl Spec {
    pub(crate) fn new_config(&self) -> Result<Config, Error> {
        let (shards, replicas) = (self.shards.unwrap_or(3), self.replicas.unwrap_or(3));
        let shards = lay_out(shards.into(), replicas.into(), self.port.unwrap_or(6379))?;
        let mut config = Config::new(ClusterId(fastrand::u64(..)), shards);
        (config.fault_injection, config.locked) = (true, self.locked);
        (config.one_machine, config.sites.names) = (self.sites.is_empty(), self.sites.clone());
        for place in Vec::from_iter(config.nodes().map(|(place, _)| place)) {
            let NodeId { shard, replica } = place;
            config.shards[usize::from(shard)].nodes[usize::from(replica)].zone = config.sites.of_place(place);
        }
        if config.has_more_shards_than_cores() {
            config.io_threads = 0;
        }
        config.awaits_restore = self.awaits_restore;
        config.founding_level = self.level.unwrap_or(config.founding_level);
        config.keep_tokens = self.keep_tokens.unwrap_or(config.keep_tokens);
        self.with_settings(config)
    }

    /// Applies the options to an existing config, and refuses changes that its data depends on.
    pub(super) fn applied_to(&self, mut config: Config) -> Result<Config, Error> {
        let (shards, replicas) = (config.shards.len(), config.replicas());
        let fixed = |option, value| Err(Error::Fixed { option, value });
        if self.shards.is_some_and(|wanted| {
            wanted != config.founding_shards() && usize::from(wanted) != config.shard_ids().count()
        }) {
            return fixed("--shards", config.founding_shards().to_string());
        }
        if self.replicas.is_some_and(|wanted| usize::from(wanted) != replicas) {
            return fixed("--replicas", replicas.to_string());
        }
        if !self.sites.is_empty() && self.sites != config.sites.names {
            let names =
                if config.sites.is_empty() { "off".to_owned() } else { Zone::list(&config.sites.names) };
            return fixed("--sites", names);
        }
        if self.keep_tokens.is_some_and(|wanted| wanted != config.keep_tokens) {
            return fixed("--keep-tokens", format!("{:?}", config.keep_tokens));
        }
        if self.level.is_some_and(|wanted| wanted != config.founding_level) {
            return fixed("--level", config.founding_level.to_string());
        }
        // Added shards have other ports than they would get now.
        let stays = |port| config.founding_shards.is_some() && port == config.shards[0].nodes[0].client.port;
        if let Some(port) = self.port.filter(|&port| !stays(port)) {
            let moved = lay_out(shards, replicas, port)?.into_iter().flat_map(|shard| shard.nodes);
            // The nodes remember a successor's address themselves, so it cannot move.
            let nodes = config.shards.iter_mut().flat_map(|shard| &mut shard.nodes).zip(moved);
            nodes
                .filter(|(node, _)| node.generation == 0)
                .for_each(|(node, moved)| *node = NodeConfig { zone: node.zone.take(), ..moved });
        }
        self.with_settings(config)
    }

    fn with_settings(&self, mut config: Config) -> Result<Config, Error> {
        config.delay = self.delay.unwrap_or(config.delay);
        self.site_delays.iter().try_for_each(|(link, delay)| config.sites.set_delay(link, *delay))?;
        if !self.lead_zones.is_empty() {
            config.check_lead_zones(&self.lead_zones)?;
            config.lead_zones.clone_from(&self.lead_zones);
        }
        config.rollback_tolerance = self.rollback_tolerance.or(config.rollback_tolerance);
        config.delivery = self.delivery.unwrap_or(config.delivery);
        config.all_local_users = self.all_local_users.unwrap_or(config.all_local_users);
        config.io_threads = self.io_threads.unwrap_or(config.io_threads);
        // The file holds a rounded size, and the same option given again must not count as a change.
        if let Some(memory) = self.memory.filter(|memory| memory.to_string() != config.memory.to_string()) {
            config.memory = memory;
        }
        config.validate()?;
        Ok(config)
    }
}

/// Names the nodes `s0a`, `s0b`, … and gives each the next ports from `first` up.
fn lay_out(shards: usize, replicas: usize, first: u16) -> Result<Vec<ShardConfig>, Error> {
    if replicas > 5 {
        return Err(ConfigError::ReplicaCount { shard: 0, found: replicas }.into());
    }
    let nodes = shards * replicas;
    if nodes > MAX_NODES {
        return Err(Error::TooManyNodes { nodes, most: MAX_NODES });
    }
    addresses::check_range(first, nodes)?;
    let shard = |shard| {
        let node = |replica| {
            addresses::node(addresses::name(shard, replica), "127.0.0.1", first, shard * replicas + replica)
        };
        Ok(ShardConfig::new((0..replicas).map(node).collect::<Result<_, Error>>()?))
    };
    let mut shards = (0..shards).map(shard).collect::<Result<Vec<_>, Error>>()?;
    if nodes * (addresses::PORTS_PER_NODE + 1) <= MAX_PORTS {
        addresses::add_cluster_ports(&mut shards);
    }
    Ok(shards)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_cluster_fits_in_three_thousand_ports() {
        let config = Spec { shards: Some(333), ..Spec::default() }.new_config().unwrap();
        assert_eq!(config.find("s0a").unwrap().1.client.port, 6379);
        assert!(
            config
                .nodes()
                .flat_map(|(_, node)| node.addresses())
                .all(|(_, address)| address.port < 6379 + 3000)
        );
    }

    #[test]
    fn settings_may_change_later_but_the_shape_may_not() {
        let config = Spec::default().new_config().unwrap();
        assert_eq!(Spec::default().applied_to(config.clone()).unwrap(), config);

        let delay = Some(Duration::from_millis(5));
        let moved = Spec { port: Some(7000), delay, ..Spec::default() }.applied_to(config.clone()).unwrap();
        assert_eq!((moved.cluster, Some(moved.delay)), (config.cluster, delay));
        assert_eq!(moved.shards[0].nodes[0].client.port, 7000);

        let grown = Spec { shards: Some(4), ..Spec::default() }.applied_to(config);
        assert!(grown.unwrap_err().to_string().contains("made with --shards 3"));
    }
}
