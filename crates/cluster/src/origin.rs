//! The two operations that give a running shard a new origin: reinitializing it, and unsafe recovery.

use std::cmp::Reverse;
use std::path::Path;

use hyper::Method;
use skein_config::{Config, Origin};
use skein_data::{ShardId, SlotRange};
use skein_monitoring::NodeStatus;
use skein_protocol::NodeId;

use crate::remote::TIMEOUT;
use crate::{ClusterStatus, Error, LocalCluster, NodeReport, RemoteCluster, ShardStatus, folder};

/// What an unsafe recovery of a shard would do.
pub struct UnsafeRecoveryPlan<'a> {
    /// The replicas that are kept, the one with the most recent log first.
    pub kept: Vec<&'a NodeReport>,
    /// Those that do not answer, or whose data has another origin.
    pub left_out: Vec<&'a NodeReport>,
    status: &'a ClusterStatus,
    shard: ShardId,
}

impl<'a> UnsafeRecoveryPlan<'a> {
    /// Plans to recover from the data of the node at `place`, or from any more recent copy of it that answers.
    pub fn plan(status: &'a ClusterStatus, place: NodeId) -> Result<Self, Error> {
        let (shard, named) = (&status.shards[usize::from(place.shard)], status.node(place));
        if shard.is_serving() {
            return Err(Error::NothingToRecover(shard.id));
        }
        // An earlier attempt may have been interrupted, and have given only some of them a new origin.
        let origin_of = |status: &NodeStatus| status.former_origin.or(status.origin);
        let origin = origin_of(started_status(named)?);
        let mut origins = shard.nodes.iter().filter_map(|node| origin_of(node.status.as_ref()?));
        let origin = origin.or_else(|| origins.next().filter(|&first| origins.all(|other| other == first)));
        // A disk that was empty then has only that new origin, and so has one whose log has changed since.
        let wanted = [origin, started_status(named)?.origin];
        let is_wanted = |origin: Option<Origin>| origin.is_some() && wanted.contains(&origin);
        let fits = |status: &NodeStatus| {
            status.origin.is_none() || is_wanted(status.origin) || is_wanted(status.former_origin)
        };
        let (mut kept, left_out): (Vec<_>, Vec<_>) =
            shard.nodes.iter().partition(|node| started_status(node).is_ok_and(fits));
        if !kept.iter().filter_map(|node| node.status.as_ref()).any(|status| status.complete) {
            return Err(Error::NoCopy(named.id.clone()));
        } else if kept.len() <= shard.nodes.len() / 2 {
            return Err(Error::NoMajority(shard.id));
        }
        let tail =
            |node: &NodeReport| node.status.as_ref().map(|status| (status.log_ballot, status.log_index));
        kept.sort_by_key(|node| Reverse(tail(node)));
        // A learner takes no part, but may have the last copy of some commits.
        let is_ahead =
            |node: &&NodeReport| started_status(node).is_ok_and(fits) && tail(node) > tail(kept[0]);
        if let Some(learner) = shard.learners.iter().find(is_ahead) {
            return Err(Error::LearnerIsAhead(learner.id.clone()));
        }
        Ok(Self { kept, left_out, status, shard: shard.id })
    }

    /// Whether the best log shows that the shard has had a leader.
    pub fn has_served(&self) -> bool {
        self.kept.iter().flat_map(|node| &node.status).any(|status| status.log_index > 0)
    }
}

fn started_status(node: &NodeReport) -> Result<&NodeStatus, Error> {
    node.status.as_ref().filter(|status| status.has_started()).ok_or_else(|| Error::MustAnswer {
        node: node.id.clone(),
        problem: node.problem.clone().unwrap_or_default(),
    })
}

fn random_origin() -> Origin {
    Origin(fastrand::u64(..))
}

impl RemoteCluster {
    /// Initializes a shard whose data is all lost, and returns whether it has. It always gets a new origin, so that a disk
    /// which turns up later is not overwritten. `dir` is the cluster's folder.
    pub fn initialize_again(
        &self,
        dir: &Path,
        status: &ClusterStatus,
        shard: &ShardStatus,
    ) -> Result<bool, Error> {
        let statuses = shard.nodes.iter().map(started_status).collect::<Result<Vec<_>, _>>()?;
        if statuses.iter().any(|status| status.log_index > 0 || status.complete) {
            return Ok(false);
        }
        let moves = &self.moves_known_beside(status, shard.id)?;
        self.retire_founders(Some(dir), shard.id, &Vec::from_iter(&shard.nodes))?;
        let origin = random_origin().to_string();
        for node in &shard.nodes {
            if self.force(node, &format!("/reinitialize/{origin}"), moves)? != origin {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Takes the founders of `shard` out of the config in `dir`, and fails while any of `nodes` would still start with them.
    ///
    /// This must precede a forced start of a shard that may never have served. Its formatted folders may be unused, and would
    /// start it a second time, empty, if they turned up.
    pub fn retire_founders(
        &self,
        dir: Option<&Path>,
        shard: ShardId,
        nodes: &[&NodeReport],
    ) -> Result<(), Error> {
        let names_them = |config: &Config| !config.founders(shard).folders.is_empty();
        if let Some(dir) = dir.filter(|_| names_them(&self.config)) {
            folder::edit(dir, |config| {
                config.forget_founders(shard);
                Ok(())
            })?;
        }
        // Its nodes read that very file when they start.
        if dir.is_some_and(LocalCluster::is_in) {
            return Ok(());
        }
        let mut outdated = Vec::new();
        for &node in nodes {
            if names_them(&self.config_of(self.config.find(&node.id)?.1, TIMEOUT)?) {
                outdated.push(node);
            }
        }
        if outdated.is_empty() {
            Ok(())
        } else {
            Err(Error::FoundersRemain { nodes: NodeReport::names(&outdated), shard })
        }
    }

    /// Carries out an unsafe recovery. If a replica that is left out has the best copy, commits are lost.
    pub fn unsafe_recover(&self, plan: &UnsafeRecoveryPlan) -> Result<(), Error> {
        let moves = &self.moves_known_beside(plan.status, plan.shard)?;
        let left_out = self.replica_numbers(&plan.left_out)?;
        // The best log goes first, so that no majority can recover without it.
        let path = format!("/unsafe-recover/{}?without={left_out}", random_origin());
        let Some((best, others)) = plan.kept.split_first() else { return Ok(()) };
        // That node may have restarted on another folder since it reported.
        let log_index = best.status.as_ref().map_or(0, |status| status.log_index);
        self.force(best, &format!("{path}&log={log_index}"), moves)?;
        others.iter().try_for_each(|node| self.force(node, &path, moves).map(drop))
    }

    fn force(&self, node: &NodeReport, path: &str, moves: &[SlotRange]) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&self.post_json(&node.http, path, &moves)?).into_owned())
    }

    /// The nodes' numbers within their shard, one digit each.
    fn replica_numbers(&self, nodes: &[&NodeReport]) -> Result<String, Error> {
        nodes.iter().map(|node| Ok(self.config.find(&node.id)?.0.replica.to_string())).collect()
    }

    pub(crate) fn post(&self, node: &NodeReport, path: &str) -> Result<String, Error> {
        let body = self.call(self.config.find(&node.id)?.1, Method::POST, path, TIMEOUT)?;
        Ok(String::from_utf8_lossy(&body).into_owned())
    }
}
