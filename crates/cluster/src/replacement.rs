//! The changes to a cluster's folder that replace a server.
//!
//! A successor is first listed as a **learner**, which can be cancelled. **Promoting** it gives it the node's place in the
//! config, and cannot be undone. No running node reads these files again: the successor tells the others itself.
//!
//! Two operators may add a successor at once. In one folder they take turns, and the second finds the node gone.
//! From two copies of it they make **rivals**, which is safe as long as those differ in generation: to the protocol the
//! lower is then one more predecessor of the higher.

use std::path::Path;

use hyper::Method;
use skein_config::{Config, LearnerConfig, MAX_ID_BYTES, NodeConfig, Zone};
use skein_format::{Generation, NodeId};
use skein_trust::KeyFiles;

use crate::folder::edit;
use crate::generation::{RANDOM_BITS, next_generation};
use crate::{
    Authority, ClusterStatus, Error, Host, RemoteCluster, Spare, addresses, folder, issue_certificate,
};

/// How a successor begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// It copies from the old server, and takes its place when it is promoted.
    AsLearner,
    /// It takes the place as soon as it starts, and then copies from the other replicas.
    InPlace,
}

/// Adds a successor for node `id` to the cluster.toml in `dir`, and issues its certificate if the cluster is locked.
/// The successor gets three ports of `host` from `port` up, by default the first that follow those in use there.
/// Its port for cluster-mode clients follows all others.
pub fn add_successor(
    dir: &Path,
    id: &str,
    host: &Host,
    port: Option<u16>,
    start: Start,
) -> Result<NodeConfig, Error> {
    add_successor_if(dir, id, (host, port), start, |_| Ok(()))
}

/// The same, unless `approve` fails. That is the last step before the folder changes.
pub fn add_successor_if(
    dir: &Path,
    id: &str,
    (Host { name: host, zone }, port): (&Host, Option<u16>),
    start: Start,
    approve: impl FnOnce(&NodeConfig) -> Result<(), Error>,
) -> Result<NodeConfig, Error> {
    edit(dir, |config| {
        let (place, old) = config.find(id)?;
        if config.replicas() == 1 {
            return Err(Error::NoPeers(id.to_owned()));
        } else if let Some(learner) = config.learner(place) {
            return Err(Error::HasLearner {
                node: config.node(place).id.clone(),
                learner: learner.id.clone(),
            });
        }
        let unreserved = crate::growth::next_unreserved_port(dir, host);
        let servers = || config.servers().map(|(_, node)| node);
        let first = port.or(addresses::next_port(servers(), host).max(unreserved)).unwrap_or(old.client.port);
        let mut node = successor(old, host, first, zone.clone())?;
        node.cluster_port =
            old.cluster_port.and(addresses::next_port(servers().chain([&node]), host).max(unreserved));
        match start {
            Start::AsLearner => {
                config.learners.push(LearnerConfig { replaces: id.to_owned(), node: node.clone() })
            }
            Start::InPlace => {
                config.shards[usize::from(place.shard)].nodes[usize::from(place.replica)] = node.clone()
            }
        }
        config.validate()?;
        if folder::is_locked(dir, config) {
            issue_certificate(&Authority::at(dir), config, &node.id)?;
        }
        approve(&node).inspect_err(|_| _ = std::fs::remove_file(Authority::at(dir).node_path(&node.id)))?;
        Ok(node)
    })
}

/// A server that can follow `old`, with three ports from `first` up.
pub(crate) fn successor(
    old: &NodeConfig,
    host: &str,
    first: u16,
    zone: Option<Zone>,
) -> Result<NodeConfig, Error> {
    let generation = next_generation(old.generation);
    Ok(NodeConfig { generation, zone, ..addresses::node(next_id(old, generation), host, first, 0)? })
}

impl Spare {
    /// The server that it would be in the place of `old`.
    pub fn successor_of(&self, old: &NodeConfig) -> Result<NodeConfig, Error> {
        let node = successor(old, &self.host.name, self.address().port, self.host.zone.clone())?;
        Ok(NodeConfig { cluster_port: old.cluster_port.and(node.http.port.checked_add(1)), ..node })
    }
}

/// Gives the cluster.toml in `dir` the shards and successors that `live` has.
pub fn record_successors(dir: &Path, live: &Config) -> Result<(), Error> {
    let changed = edit(dir, |config| {
        let known = Vec::from_iter(config.nodes().map(|(place, node)| node.identity(place)));
        config.learn_from(live);
        config.validate()?;
        let is_new = |(place, node): &(NodeId, &NodeConfig)| !known.contains(&node.identity(*place));
        Ok(Vec::from_iter(config.nodes().filter(is_new).map(|(place, _)| place)))
    })?;
    retire_predecessors(dir, &changed)
}

/// Has clients refuse the earlier servers of these places, whose successors in the cluster.toml in `dir` have taken over.
pub fn retire_predecessors(dir: &Path, places: &[NodeId]) -> Result<(), Error> {
    let (_lock, authority) = (skein_trust::lock_folder(dir)?, Authority::at(dir));
    if places.is_empty() || !authority.keys_dir().exists() {
        return Ok(());
    }
    let config = Config::load(dir.join(folder::CONFIG_FILE))?;
    authority.retire_predecessors(&Vec::from_iter(
        places.iter().map(|&place| config.node(place).identity(place)),
    ))?;
    folder::publish_trust(&authority, &config)
}

/// The keys for a successor at `place`, if the cluster in `dir` is locked. A repeated call gives the same.
pub fn keys_of_successor(dir: &Path, place: NodeId, server: &NodeConfig) -> Result<Option<KeyFiles>, Error> {
    let (_lock, authority) = (skein_trust::lock_folder(dir)?, Authority::at(dir));
    if !folder::is_locked(dir, &Config::load(dir.join(folder::CONFIG_FILE))?) {
        return Ok(None);
    } else if !authority.node_path(&server.id).exists() {
        authority.issue_certificate(&server.id, server.identity(place), &server.hosts())?;
    }
    Ok(Some(KeyFiles::read(&authority.keys_dir(), &server.id)?))
}

/// Gives learner `id` its place in the cluster.toml in `dir`. The learner itself has yet to be told.
pub fn promote_learner(dir: &Path, id: &str) -> Result<(), Error> {
    edit(dir, |config| {
        let LearnerConfig { replaces, node } = take_learner(config, id)?;
        let (place, _) = config.find(&replaces)?;
        config.shards[usize::from(place.shard)].nodes[usize::from(place.replica)] = node;
        Ok(())
    })
}

/// Removes learner `id` from the cluster.toml in `dir`, and revokes its key there. It never promotes itself.
pub fn cancel_learner(dir: &Path, id: &str) -> Result<(), Error> {
    edit(dir, |config| {
        let (LearnerConfig { replaces, node }, authority) = (take_learner(config, id)?, Authority::at(dir));
        if authority.keys_dir().exists() {
            authority.revoke(node.identity(config.find(&replaces)?.0))?;
        }
        Ok(())
    })
}

fn take_learner(config: &mut Config, id: &str) -> Result<LearnerConfig, Error> {
    let at = config.learners.iter().position(|learner| learner.node.id == id);
    Ok(config.learners.remove(at.ok_or_else(|| Error::NoLearner(id.to_owned()))?))
}

impl RemoteCluster {
    /// Has every server of a locked cluster refuse the key of a cancelled learner. Returns the ids of those that have not confirmed it.
    pub fn revoke_learner(&self, place: NodeId, learner: &NodeConfig) -> Vec<&str> {
        let path = &format!("/revoke/{}/{}/{}", place.shard, place.replica, learner.generation);
        let others =
            self.config.servers().filter(|(_, it)| it.id != learner.id && self.credentials.is_some());
        std::thread::scope(|scope| {
            let tell = |node| {
                scope.spawn(move || self.call(node, Method::POST, path, crate::remote::TIMEOUT).is_ok())
            };
            let calls = Vec::from_iter(others.map(|(_, node)| (&*node.id, tell(node))));
            calls.into_iter().filter_map(|(id, call)| (!call.join().unwrap_or(false)).then_some(id)).collect()
        })
    }

    /// Withdraws a [needless claim](crate::ShardStatus::needless_claim), and revokes the key that its spare may have been given. Returns what
    /// to tell the operator.
    pub fn give_up_spare(
        &self,
        dir: Option<&Path>,
        status: &ClusterStatus,
        (place, server): &(NodeId, NodeConfig),
    ) -> Result<String, Error> {
        self.withdraw_claim(status, *place, server)?;
        let mut news =
            format!("{} is back, so the claim of {} is withdrawn", status.node(*place).id, server.id);
        if let Some(dir) = dir.filter(|_| self.credentials.is_some()) {
            let authority = Authority::at(dir);
            edit(dir, |config| {
                authority.revoke(server.identity(*place))?;
                authority.retire(&[(&server.id, server.identity(*place))], &folder::identities(config))?;
                folder::publish_trust(&authority, config)
            })?;
            self.revoke_learner(*place, server);
            news += &format!("; copy {}/keys/revoked.txt to every server, and send SIGHUP", dir.display());
        }
        Ok(news)
    }

    /// Tells a learner that the folder has promoted it. This does nothing to a node that has taken its place already.
    pub fn notify_promotion(&self, learner: &NodeConfig) -> Result<(), Error> {
        self.call(learner, Method::POST, &format!("/promote/{}", learner.id), ClusterStatus::TIMEOUT)
            .map(drop)
    }
}

/// A successor has a name of its own, so that neither the old machine nor a rival can pass for it by being given its
/// config.
fn next_id(old: &NodeConfig, generation: Generation) -> String {
    let stem = old.id.rsplit_once('-').filter(|_| old.generation > 0).map_or(&*old.id, |(stem, _)| stem);
    with_suffix(stem, generation)
}

fn with_suffix(stem: &str, generation: Generation) -> String {
    let suffix = format!("-{:07x}", generation % (1 << RANDOM_BITS));
    String::from_iter(stem.chars().take(MAX_ID_BYTES - suffix.len())) + &suffix
}

/// The successors that may hold the place of a server called `id`. If the config still has that, it can only be itself. Otherwise there
/// can be several, because a successor keeps only the beginning of a long id.
pub fn successors_of<'a>(config: &'a Config, id: &str) -> Vec<(NodeId, &'a NodeConfig)> {
    let is_gone = config.find(id).is_err();
    config.nodes().filter(|(_, node)| is_in_place_of(node, id) && (is_gone || node.id == id)).collect()
}

/// Whether `node` is a successor, and its name shows that it holds the place of a server called `id`, which may be itself.
fn is_in_place_of(node: &NodeConfig, id: &str) -> bool {
    let is_suffix = |text: &str| text.len() == 7 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    let stem = id.rsplit_once('-').filter(|(_, suffix)| is_suffix(suffix)).map(|(stem, _)| stem);
    node.generation > 0 && stem.into_iter().chain([id]).any(|it| with_suffix(it, node.generation) == node.id)
}

#[cfg(test)]
mod tests {
    use skein_config::{ClusterId, ShardConfig};

    use super::*;

    #[test]
    fn a_node_with_the_longest_id_can_have_a_successor() {
        let old = addresses::node("x".repeat(MAX_ID_BYTES), "db1", 1, 0).unwrap();
        assert_eq!(next_id(&old, next_generation(0)).len(), MAX_ID_BYTES);
    }

    #[test]
    fn a_successor_is_found_by_the_name_of_any_predecessor_and_by_no_other() {
        let next = |old: &NodeConfig| {
            let generation = next_generation(old.generation);
            NodeConfig { id: next_id(old, generation), generation, ..old.clone() }
        };
        for id in ["s0a".to_owned(), "db-1".to_owned(), "x".repeat(MAX_ID_BYTES)] {
            let first = addresses::node(id, "db1", 1, 0).unwrap();
            let second = next(&first);
            let third = next(&second);
            assert!([&first, &second, &third].iter().all(|node| is_in_place_of(&third, &node.id)));
            assert!(
                ["db", "db-2", "s0"]
                    .iter()
                    .all(|id| !is_in_place_of(&first, id) && !is_in_place_of(&third, id))
            );
        }
    }

    #[test]
    fn a_successor_is_not_taken_for_that_of_another_node_whose_id_begins_alike() {
        let ids = ["railway-production-0a", "railway-production-0b"];
        let nodes = ids.map(|id| addresses::node(id.into(), id, 1, 0).unwrap()).into();
        let mut config = Config::new(ClusterId(1), vec![ShardConfig::new(nodes)]);
        for (at, expected) in [[1, 0], [2, 2]].into_iter().enumerate() {
            let (node, generation) = (&mut config.shards[0].nodes[at], next_generation(0));
            (node.id, node.generation) = (next_id(node, generation), generation);
            assert_eq!(ids.map(|id| successors_of(&config, id).len()), expected);
            assert_eq!(successors_of(&config, &config.shards[0].nodes[at].id).len(), 1);
        }
    }

    #[test]
    fn rivals_differ_and_follow_their_predecessor_whatever_the_clock_says() {
        for old in [0, next_generation(0), next_generation(0) * 2] {
            let [one, other] = [next_generation(old), next_generation(old)];
            assert!(one != other && one.min(other) > old, "{old} is followed by {one} and {other}");
        }
    }
}
