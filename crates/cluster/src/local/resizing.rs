//! Adding shards to a local cluster, and clearing up after one has been removed.

use std::collections::HashSet;
use std::fs::{self, DirEntry};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use skein_config::{Config, NodeConfig, ShardConfig};
use skein_data::ShardId;
use skein_format::NodeId;

use super::LocalCluster;
use super::lifecycle::check_ports;
use super::spec::{MAX_NODES, MAX_PORTS};
use crate::addresses::{self, PORTS_PER_NODE};
use crate::{CONFIG_FILE, Error, Growth, RemoteCluster, format_folder};

impl LocalCluster {
    /// The folder of this cluster, if it is a local one and the system shows whose pid file a node has for its input.
    pub fn folder_of(cluster: &RemoteCluster) -> Option<PathBuf> {
        let folder = |process: DirEntry| {
            let input = fs::read_link(process.path().join("fd/0")).ok()?;
            let dir = input.ancestors().nth(2).filter(|_| input.extension().is_some_and(|it| it == "pid"))?;
            let config = Config::load(dir.join(CONFIG_FILE)).ok()?;
            (Self::is_in(dir) && config.cluster == cluster.config.cluster).then(|| dir.to_owned())
        };
        let is_own = |process: &DirEntry| {
            process.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
        };
        fs::read_dir("/proc").ok()?.flatten().filter(is_own).find_map(folder)
    }

    /// Adds shards without slots, or finishes an interrupted addition. Returns their numbers once they serve.
    pub fn add_shards(&mut self, count: usize) -> Result<Range<ShardId>, Error> {
        let mut growth = Growth::begin(&self.dir)?;
        let mut config = growth.base();
        let nodes = (config.shard_ids().count() + count) * config.replicas();
        match growth.interrupted() {
            [] if nodes > MAX_NODES => return Err(Error::TooManyNodes { nodes, most: MAX_NODES }),
            [] => self.plan(&mut config, count)?,
            added => added.iter().for_each(|shard| config.add_shard(shard.clone())),
        }
        let added = growth.commit(&config)?;
        self.remote = RemoteCluster::load(&self.dir)?;
        self.start_shards(added.clone())?;
        growth.finish().map(|()| added)
    }

    fn plan(&self, config: &mut Config, count: usize) -> Result<(), Error> {
        let new = config.shards.len()..config.shards.len() + count;
        for shard in new.clone() {
            config.add_shard(ShardConfig::new(Vec::new()));
            for replica in 0..config.replicas() {
                let node = on_free_ports(config, &addresses::name(shard, replica))?;
                let zone = config.sites.of_place(NodeId { shard: shard as ShardId, replica: replica as u8 });
                config.shards[shard].nodes.push(NodeConfig { zone, ..node });
            }
        }
        for shard in new {
            let folders =
                config.shards[shard].nodes.iter().map(|node| format_folder(&self.data_dir(&node.id)));
            config.name_founders(shard as ShardId, &folders.collect::<Result<Vec<_>, _>>()?);
        }
        Ok(())
    }

    /// Stops the nodes of a shard that has been removed.
    pub fn stop_shard(&self, shard: ShardId) -> Result<(), Error> {
        let learners =
            self.config().servers().filter(|(place, _)| place.shard == shard).map(|(_, node)| node);
        let nodes = self.config().shards.get(usize::from(shard)).into_iter().flat_map(|shard| &shard.nodes);
        self.stop_nodes(&Vec::from_iter(nodes.chain(learners).map(|node| node.id.as_str())))
    }
}

/// The ports of removed shards are taken last, since clients with an old map may still dial them.
fn on_free_ports(config: &Config, id: &str) -> Result<NodeConfig, Error> {
    let ports = |node: &NodeConfig| Vec::from_iter(node.addresses().map(|(_, address)| address.port));
    let in_use: HashSet<_> = config.servers().flat_map(|(_, node)| ports(node)).collect();
    let listed = Vec::from_iter(config.shards.iter().flat_map(|shard| &shard.nodes).flat_map(ports));
    let (lowest, highest) = listed.iter().fold((u16::MAX, 0), |(low, high), &it| (low.min(it), high.max(it)));
    let last = lowest.saturating_add(MAX_PORTS as u16 - 1) - PORTS_PER_NODE as u16;
    let model = config.first_node();
    let candidates = (highest..=last).chain(lowest..highest.min(last)).filter_map(|first| {
        let node = addresses::node(id.to_owned(), &model.client.host, first, 0).ok()?;
        Some(NodeConfig { cluster_port: model.cluster_port.map(|_| first + PORTS_PER_NODE as u16), ..node })
    });
    let is_free =
        |node: &NodeConfig| ports(node).iter().all(|it| !in_use.contains(it)) && check_ports(node).is_ok();
    { candidates }.find(is_free).ok_or(Error::NoPorts(PORTS_PER_NODE + 1))
}
