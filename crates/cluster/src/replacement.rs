//! Giving a node's place in the config to a new server.
//!
//! That is all there is to a replacement. Nothing changes in the running cluster until the new server starts, and
//! then it tells the others itself.
//!
//! Two operators may appoint a successor at once. In one folder they take turns, and the second finds the node gone.
//! From two copies of it they make **rivals**, which is safe as long as those differ in generation: to the protocol the
//! lower is then one more predecessor of the higher.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::time::SystemTime;

use skein_config::{Config, NodeConfig};
use skein_protocol::Generation;

use crate::error::Context;
use crate::{Authority, CONFIG_FILE, Error, addresses, folder, issue_certificate};

/// Two rivals that are appointed in the same second get the same generation once in 268 million times.
const LOT_BITS: u32 = 28;

/// Rewrites the cluster.toml in `dir` with a successor for node `id`, and makes its key if the cluster is locked.
/// The successor gets three ports of `host` from `port` up, by default the first that follow those in use there.
/// Its port for cluster-mode clients follows all others.
pub fn add_successor(dir: &Path, id: &str, host: &str, port: Option<u16>) -> Result<NodeConfig, Error> {
    let _turn = fs::File::open(dir).and_then(|dir| dir.lock().map(|()| dir)).while_trying_to("lock", dir)?;
    let mut config = Config::load(dir.join(CONFIG_FILE))?;
    let (place, old) = config.find(id)?;
    if config.replicas() == 1 {
        return Err(Error::NoPeers(id.to_owned()));
    }
    let first =
        port.or(addresses::next_port(config.nodes().map(|(_, node)| node), host)).unwrap_or(old.client.port);
    let generation = next_generation(old.generation);
    let mut successor =
        NodeConfig { generation, ..addresses::node(next_id(old, generation), host, first, 0)? };
    let nodes = config.nodes().map(|(_, node)| node).chain([&successor]);
    successor.cluster_port = old.cluster_port.and(addresses::next_port(nodes, host));
    config.shards[usize::from(place.shard)].nodes[usize::from(place.replica)] = successor.clone();
    config.validate()?;

    let authority = Authority::at(dir);
    if authority.keys_dir().exists() {
        issue_certificate(&authority, &config, &successor.id)?;
    }
    folder::save(&config, &dir.join(CONFIG_FILE), dir)?;
    let list = dir.join("nodes.txt");
    if let Ok(text) = fs::read_to_string(&list) {
        let others = text.lines().filter(|line| line.split(' ').nth(1) != Some(id));
        let text = others.fold(String::new(), |text, line| text + line + "\n")
            + &format!("{host} {}\n", successor.id);
        fs::write(&list, text).while_trying_to("write", &list)?;
    }
    Ok(successor)
}

/// The time, so that the later of two successors wins, and then bits that are drawn by lot.
fn next_generation(old: Generation) -> Generation {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let lot = RandomState::new().hash_one(old) % (1 << LOT_BITS);
    now_s.max((old >> LOT_BITS) + 1) << LOT_BITS | lot
}

/// A successor has a name of its own, so that neither the old machine nor a rival can pass for it by being given its
/// config.
fn next_id(old: &NodeConfig, generation: Generation) -> String {
    let stem = old.id.rsplit_once('-').filter(|_| old.generation > 0).map_or(&*old.id, |(stem, _)| stem);
    format!("{stem}-{:07x}", generation % (1 << LOT_BITS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rivals_differ_and_follow_their_predecessor_whatever_the_clock_says() {
        for old in [0, next_generation(0), next_generation(0) * 2] {
            let [one, other] = [next_generation(old), next_generation(old)];
            assert!(one != other && one.min(other) > old, "{old} is followed by {one} and {other}");
        }
    }
}
