//! The names and ports that new nodes get.

use std::collections::HashMap;

use skein_config::{Address, NodeConfig, ShardConfig};

use crate::Error;

/// Each node has a client, a peer and an HTTP port, in that order. Its port for cluster-mode clients comes later.
pub(crate) const PORTS_PER_NODE: usize = 3;

/// `s0a`, `s0b`, and so on.
pub(crate) fn name(shard: usize, replica: usize) -> String {
    format!("s{shard}{}", char::from(b'a' + replica as u8))
}

/// Fails unless there are ports for `nodes` nodes from `first` up.
pub(crate) fn check_range(first: u16, nodes: usize) -> Result<(), Error> {
    let count = nodes * PORTS_PER_NODE;
    if first == 0 || usize::from(first) + count > 65_536 {
        return Err(Error::PortRange { first, count });
    }
    Ok(())
}

/// The `nth` node on `host`, counted from 0, where the first has its client port at `first`.
pub(crate) fn node(id: String, host: &str, first: u16, nth: usize) -> Result<NodeConfig, Error> {
    check_range(first, nth + 1)?;
    let port = first + (nth * PORTS_PER_NODE) as u16;
    let [client, peer, http] = [0, 1, 2].map(|at| Address { host: host.to_owned(), port: port + at });
    Ok(NodeConfig { id, zone: None, client, peer, http, cluster_port: None, generation: 0 })
}

/// The first port after all those that `nodes` use on `host`, if they use any there.
pub(crate) fn next_port<'a>(nodes: impl Iterator<Item = &'a NodeConfig>, host: &str) -> Option<u16> {
    let in_use = nodes
        .flat_map(NodeConfig::addresses)
        .filter(|(_, address)| skein_config::is_same_host(&address.host, host));
    in_use.map(|(_, address)| address.port.saturating_add(1)).max()
}

/// Gives each node a port for cluster-mode clients. On each host those follow all the other ports.
pub(crate) fn add_cluster_ports(shards: &mut [ShardConfig]) {
    let mut next_ports = HashMap::new();
    for node in shards.iter().flat_map(|shard| &shard.nodes) {
        let next = next_ports.entry(node.client.host.clone()).or_insert(0);
        *next = node.http.port.saturating_add(1).max(*next);
    }
    for node in shards.iter_mut().flat_map(|shard| &mut shard.nodes) {
        let next = next_ports.get_mut(&node.client.host).expect("every host is listed");
        node.cluster_port = Some(std::mem::replace(next, next.saturating_add(1)));
    }
}
