//! The checks that `skein replace` makes before each step. `--force` skips them.

use std::path::Path;

use anyhow::{bail, ensure};
use skein_cluster::{
    ClusterStatus, Config, LearnerState, NodeConfig, NodeId, NodeReport, NodeStatus, Origin, RemoteCluster,
    Role, Zone,
};

use super::TIMEOUT;

/// How far the server has come, if it answers and is a learner.
pub fn learner_state(server: &NodeReport) -> Option<LearnerState> {
    server.status.as_ref()?.learner
}

/// The config as another running node has it: a peer of `place` if one answers, and otherwise a node of any shard. `None` if none is up.
pub fn running_config(
    cluster: &RemoteCluster,
    status: &ClusterStatus,
    place: NodeId,
) -> anyhow::Result<Option<Config>> {
    let answers = |at: NodeId| status.shards.get(at.shard.into()).is_some() && status.node(at).role.is_some();
    let mut nodes: Vec<_> = cluster.config.nodes().filter(|&(at, _)| at != place && answers(at)).collect();
    nodes.sort_by_key(|(at, _)| at.shard != place.shard);
    let mut told = nodes.iter().filter_map(|(_, node)| cluster.config_of(node, TIMEOUT).ok());
    let told = told.find(|told| told.cluster == cluster.config.cluster);
    ensure!(
        told.is_some() || nodes.is_empty(),
        "no node has told which servers the cluster has; run the command again"
    );
    Ok(told)
}

/// Fails if learner `id` of the node at `place` has been promoted from another copy of the folder.
pub fn check_not_promoted(
    cluster: &RemoteCluster,
    status: &ClusterStatus,
    place: NodeId,
    id: &str,
) -> anyhow::Result<()> {
    let mut learners = status.shards[usize::from(place.shard)].learners.iter();
    let says_so = learners
        .any(|it| it.id == id && (it.is_active() || learner_state(it) == Some(LearnerState::Promoted)));
    ensure!(
        !says_so && running_config(cluster, status, place)?.is_none_or(|told| told.node(place).id != id),
        "{id} has been promoted from another copy of this folder, which cannot be cancelled; get the folder from whoever did that"
    );
    Ok(())
}

/// Fails if another server of the shard may be leaving too. A learner recovers from its predecessor and from peers that have
/// their data.
pub fn check_other_successors(status: &ClusterStatus, config: &Config, place: NodeId) -> anyhow::Result<()> {
    let peers = || config.nodes().map(|(at, _)| at).filter(|at| at.shard == place.shard && *at != place);
    let behind: Vec<_> = peers().map(|at| status.node(at)).filter(|peer| peer.has_lost_disk()).collect();
    if let Some(peer) = behind.first().filter(|_| behind.len() >= config.replicas() / 2) {
        bail!(
            "{} has yet to catch up ({}), and the shard cannot spare another server; run the command again afterwards",
            peer.id,
            peer.problem.as_deref().unwrap_or("recovering"),
        );
    }
    // The command that promoted it may have been interrupted, and so have lost its turn.
    let is_promoted = |learner: &NodeReport| {
        learner.status.as_ref().is_some_and(|it| matches!(it.learner, None | Some(LearnerState::Promoted)))
    };
    let learners = status.shards[usize::from(place.shard)].learners.iter();
    for learner in learners.filter(|it| config.learner(place).is_none_or(|own| own.id != it.id)) {
        ensure!(
            !is_promoted(learner),
            "{} has been promoted from another copy of this folder; get the folder from whoever did that",
            learner.id,
        );
    }
    for peer in peers().filter(|&at| config.learner(at).is_none()).map(|at| status.node(at)) {
        ensure!(
            !peer.status.as_ref().is_some_and(|status| status.has_successor),
            "{} has a learner that this folder does not list; use the folder that does, or stop that learner if it was cancelled",
            peer.id,
        );
    }
    Ok(())
}

/// Fails if the folder has promoted the learner at `place`, which does not know that yet, and its peers have since come to need
/// the old server.
pub fn check_before_resuming(status: &ClusterStatus, place: NodeId) -> anyhow::Result<()> {
    let is_untold = learner_state(status.node(place)).is_some_and(|state| state != LearnerState::Promoted);
    let is_recovering = |node: &NodeStatus| node.role == Role::Recovering && node.learner.is_none();
    let mut replicas = status.shards[usize::from(place.shard)].nodes.iter();
    if is_untold && replicas.any(|node| is(node, is_recovering)) {
        check_peers_without(status, place, "the old server")?;
    }
    Ok(())
}

/// Fails if a successor at `place` would give `zone` a majority of its shard. One that stays in the old server's zone makes
/// nothing worse.
pub fn check_zone(config: &Config, place: NodeId, zone: Option<&Zone>) -> anyhow::Result<()> {
    let Some(zone) = zone.filter(|_| zone != config.node(place).zone.as_ref()) else { return Ok(()) };
    config.check_spelling(zone).map_err(anyhow::Error::msg)?;
    let peers = Vec::from_iter(config.majority_with(place, zone).iter().map(|peer| peer.id.as_str()));
    ensure!(
        peers.is_empty(),
        "zone {zone} has {} of the same shard, so losing it would stop the shard; choose a host in another zone, or add --force",
        peers.join(" and ")
    );
    Ok(())
}

/// Takes into the folder the shards and successors that it has missed, since those of an unlocked cluster can be added without one.
/// Fails if the operator chose without knowing of a replacement in this shard, or if their keys are in another copy of the folder.
pub fn update_folder(
    dir: &Path,
    cluster: &RemoteCluster,
    status: &ClusterStatus,
    place: NodeId,
) -> anyhow::Result<()> {
    let Some(told) = running_config(cluster, status, place)? else { return Ok(()) };
    let mut missed =
        told.nodes().filter_map(|(at, node)| Some((at, news(&cluster.config, at, node)?))).peekable();
    let Some((_, first)) = missed.peek() else { return Ok(()) };
    ensure!(
        cluster.credentials.is_none(),
        "{first}, which this folder does not know; get the folder from whoever did that"
    );
    skein_cluster::record_successors(dir, &told)?;
    for (at, change) in missed {
        ensure!(
            at.shard != place.shard,
            "{change}, which this folder has only now learned; see `skein status`, and run the command again if it is still needed"
        );
        say!("The folder has learned that {change}.");
    }
    Ok(())
}

/// What `config` has missed, if `node` runs at `at`.
fn news(config: &Config, at: NodeId, node: &NodeConfig) -> Option<String> {
    let Some(shard) = config.shards.get(usize::from(at.shard)) else {
        return (at.replica == 0).then(|| format!("shard {} has been added", at.shard));
    };
    let listed = shard.nodes.get(usize::from(at.replica)).filter(|it| it.generation < node.generation)?;
    Some(format!("{} has already been replaced by {} at {}", listed.id, node.id, node.client))
}

/// Fails unless the other replicas have every commit, so that the shard can do without the old server's disk. This is the rule
/// of a recovery, in which that disk counts as lost: a node that has been replaced can never rejoin. It holds even if the old
/// server answers with an empty disk, for its data may be in quarantine or on a volume that is not mounted.
pub fn check_peers(status: &ClusterStatus, place: NodeId) -> anyhow::Result<()> {
    check_peers_without(status, place, &status.node(place).id)
}

/// The same, with what to call the old server.
fn check_peers_without(status: &ClusterStatus, place: NodeId, name: &str) -> anyhow::Result<()> {
    let (old, replicas) = (status.node(place), &status.shards[usize::from(place.shard)].nodes);
    let peers = replicas.iter().filter(|peer| peer.id != old.id);
    let minority = replicas.len() / 2;
    let (silent, answering): (Vec<_>, Vec<_>) =
        peers.partition(|peer| peer.status.as_ref().is_none_or(|status| status.cannot_save));
    ensure!(
        silent.len() < minority,
        "no answer from {}, or its disk cannot save, and without {}'s disk too the shard may lack commits; bring back what \
         you can first. If they are only out of reach from here, or all are permanently lost, add --force",
        Vec::from_iter(silent.iter().map(|peer| peer.id.as_str())).join(" or "),
        name,
    );
    let origin = commonest_origin(&answering);
    let (lost, complete): (Vec<_>, Vec<_>) = answering
        .into_iter()
        .partition(|peer| is(peer, |status| !status.complete || status.origin != origin));
    ensure!(
        silent.len() + lost.len() < minority,
        "the disk of {} is empty or in quarantine, or of another origin, so {} may have the last copy of some commits; let the \
         shard catch up first. If that server is permanently lost, add --force",
        NodeReport::names(&lost),
        name,
    );
    let unverified = Vec::from_iter(
        complete.into_iter().filter(|peer| is(peer, |status| status.role == Role::Recovering)),
    );
    let known_old = unverified.iter().filter(|peer| is(peer, NodeStatus::is_on_old_disk)).count();
    let tolerance =
        unverified.iter().flat_map(|peer| &peer.status).map(|status| status.rollback_tolerance).max();
    let may_be_old = unverified.len().min(tolerance.unwrap_or(0).into()).max(known_old);
    ensure!(
        silent.len() + lost.len() + may_be_old < minority,
        "{} has not caught up since it started, so if its disk is an old copy, {} may have the last copy of some commits; let it \
         catch up first, and if it waits for that server, see `skein confirm-not-restored --help`. If that cannot help and the \
         server is permanently lost, add --force",
        NodeReport::names(&unverified),
        name,
    );
    Ok(())
}

/// Whether the node has answered with such a status.
fn is(node: &NodeReport, condition: impl Fn(&NodeStatus) -> bool) -> bool {
    node.status.as_ref().is_some_and(condition)
}

/// The origin that most of these nodes' complete disks have.
fn commonest_origin(nodes: &[&NodeReport]) -> Option<Origin> {
    let origins =
        || nodes.iter().flat_map(|node| &node.status).filter(|it| it.complete).flat_map(|it| it.origin);
    origins().max_by_key(|&origin| origins().filter(|&other| other == origin).count())
}
