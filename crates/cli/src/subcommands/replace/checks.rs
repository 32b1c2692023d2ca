//! The checks that `skein replace --force` skips.

use anyhow::ensure;
use skein_cluster::{ClusterStatus, NodeConfig, NodeId, RemoteCluster};

use super::TIMEOUT;

/// Fails if the folder is out of date: somebody may have replaced a node of this shard from another copy of it.
pub fn check_folder(cluster: &RemoteCluster, place: NodeId) -> anyhow::Result<()> {
    let shard = || cluster.config.nodes().filter(|(at, _)| at.shard == place.shard);
    let ask =
        |peer: &NodeConfig| RemoteCluster::discover(&peer.client, cluster.credentials.clone(), TIMEOUT).ok();
    let told = shard().filter(|(at, _)| *at != place).find_map(|(_, peer)| ask(peer));
    let Some(told) = told.filter(|told| told.config.cluster == cluster.config.cluster) else { return Ok(()) };
    for (at, listed) in shard() {
        let NodeConfig { id, client, generation, .. } = told.config.node(at);
        ensure!(
            *generation <= listed.generation,
            "{} has already been replaced by {id} at {client}, which this folder does not know; \
             get the folder from whoever did that",
            listed.id,
        );
    }
    Ok(())
}

/// Fails unless the other replicas have every commit, so that the shard can do without the old server's disk.
pub fn check_peers(status: &ClusterStatus, place: NodeId) -> anyhow::Result<()> {
    let (old, replicas) = (status.node(place), &status.shards[usize::from(place.shard)].nodes);
    let silent = replicas.iter().filter(|peer| peer.id != old.id && peer.role.is_none());
    let silent: Vec<_> = silent.map(|peer| peer.id.as_str()).collect();
    ensure!(
        silent.len() < replicas.len() / 2,
        "no answer from {}, and without {}'s disk too the shard may lack commits; bring back what you can first. \
         If they are only out of reach from here, or all are permanently lost, add --force",
        silent.join(" or "),
        old.id,
    );
    // A node that has been replaced can never rejoin, so its copy of the data is lost too.
    let lost = replicas.iter().filter(|peer| peer.id != old.id && peer.has_lost_disk());
    let lost: Vec<_> = lost.map(|peer| peer.id.as_str()).collect();
    ensure!(
        old.has_lost_disk() || silent.len() + lost.len() < replicas.len() / 2,
        "the disk of {} is empty or in quarantine, so {} may have the last copy of some commits; let the shard \
         catch up first. If that server is permanently lost, add --force",
        lost.join(" and "),
        old.id,
    );
    Ok(())
}
