//! Giving a node's place in the config to a new server.
//!
//! That is all there is to a replacement. Nothing changes in the running cluster until the new server starts, and
//! then it tells the others itself.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use skein_server::{Config, NodeConfig};

use crate::error::Context;
use crate::{Authority, CONFIG_FILE, Error, addresses, certify, folder};

/// Rewrites the cluster.toml in `dir` with a successor for node `id`, and makes its key if the cluster is locked.
/// The successor gets three ports of `host` from `port` up, by default the first that follow those in use there.
pub fn appoint(dir: &Path, id: &str, host: &str, port: Option<u16>) -> Result<NodeConfig, Error> {
    let mut config = Config::load(dir.join(CONFIG_FILE))?;
    let (place, old) = config.find(id)?;
    if config.replicas() == 1 {
        return Err(Error::NoPeers(id.to_owned()));
    }
    let in_use = config.nodes().flat_map(|(_, node)| [&node.client, &node.peer, &node.http]);
    let last_used = in_use.filter(|address| address.host == host).map(|address| address.port).max();
    let first = port.or(last_used.map(|last| last.saturating_add(1))).unwrap_or(old.client.port);
    // The time sets apart two successors that were appointed from two copies of the config.
    let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() as u32);
    let generation = now_s.max(old.generation + 1);
    let successor = NodeConfig { generation, ..addresses::node(next_id(old), host, first, 0)? };
    config.shards[usize::from(place.shard)].nodes[usize::from(place.replica)] = successor.clone();
    config.validate()?;

    let authority = Authority::at(dir);
    if authority.keys_dir().exists() {
        certify(&authority, &config, &successor.id)?;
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

/// A successor has a name of its own, so that the old machine cannot pass for it by being given the new config.
fn next_id(old: &NodeConfig) -> String {
    let counted = old.id.rsplit_once('-').filter(|_| old.generation > 0);
    match counted.and_then(|(stem, count)| Some((stem, count.parse::<u32>().ok()?))) {
        Some((stem, count)) => format!("{stem}-{}", count + 1),
        None => format!("{}-2", old.id),
    }
}
