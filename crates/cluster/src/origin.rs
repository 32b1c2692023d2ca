//! The two operations that give a running shard a new origin: reinitializing it, and unsafe recovery.

use std::cmp::Reverse;
use std::path::Path;

use hyper::Method;
use skein_config::{Config, Origin};
use skein_data::{MapChanges, ShardId};
use skein_format::NodeId;
use skein_monitoring::NodeStatus;

use crate::remote::TIMEOUT;
use crate::{ClusterStatus, Error, LocalCluster, NodeReport, RemoteCluster, ShardStatus, folder};

/// What an unsafe recovery of a shard would do.
pub struct UnsafeRecoveryPlan<'a> {
    /// The replicas that are kept, the one with the most recent log first.
    pub kept: Vec<&'a NodeReport>,
    /// Those that do not answer, or whose data has another origin.
    pub left_out: Vec<&'a NodeReport>,
    /// Their shard.
    pub shard: ShardId,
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
        Ok(Self { kept, left_out, shard: shard.id })
    }

    /// Whether the best log shows that the shard has had a leader.
    fn has_served(&self) -> bool {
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
    /// Starts the shards `lost` without data, and carries out unsafe recoveries of others. The operator has given up the missing disks
    /// of all these, and of no other shard. `dir` is the cluster's folder.
    pub fn force_start(
        &self,
        dir: Option<&Path>,
        status: &ClusterStatus,
        lost: &[&ShardStatus],
        plans: &[UnsafeRecoveryPlan],
    ) -> Result<(), Error> {
        for shard in lost {
            let statuses = shard.nodes.iter().map(started_status).collect::<Result<Vec<_>, _>>()?;
            if statuses.iter().any(|status| status.log_index > 0 || status.complete) {
                return Err(Error::NotLost(shard.id));
            }
        }
        let forced = lost.iter().map(|shard| shard.id).chain(plans.iter().map(|plan| plan.shard));
        let map = &self.map_known_beside(status, &Vec::from_iter(forced))?;
        let unused =
            plans.iter().filter(|plan| !plan.has_served()).map(|plan| (plan.shard, plan.kept.clone()));
        let unused = unused.chain(lost.iter().map(|shard| (shard.id, Vec::from_iter(&shard.nodes))));
        // The config is to be installed only once, so it loses all founders before the first error.
        let retired = Vec::from_iter(unused.map(|(shard, nodes)| self.retire_founders(dir, shard, &nodes)));
        retired.into_iter().collect::<Result<(), _>>()?;
        plans.iter().try_for_each(|plan| self.unsafe_recover(plan, map))?;
        lost.iter().try_for_each(|shard| self.initialize_again(shard, map))
    }

    /// The shard always gets a new origin, so that a disk which turns up later is not overwritten.
    fn initialize_again(&self, shard: &ShardStatus, map: &MapChanges) -> Result<(), Error> {
        let origin = random_origin().to_string();
        for node in &shard.nodes {
            if self.force(node, &format!("/reinitialize/{origin}"), map)? != origin {
                return Err(Error::NotLost(shard.id));
            }
        }
        Ok(())
    }

    /// Takes the founders of `shard` out of the config in `dir`, and fails while any of `nodes` would still start with them.
    ///
    /// This must precede a forced start of a shard that may never have served. Its formatted folders may be unused, and would
    /// start it a second time, empty, if they turned up.
    fn retire_founders(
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

    /// A warning for each shard that serves from founders which a forced start has taken out of this config. Its nodes cannot know that.
    pub fn revived_founders(&self, status: &ClusterStatus) -> Result<Vec<String>, Error> {
        let retired = status.shards.iter().filter(|shard| {
            self.config.shards.get(usize::from(shard.id)).is_some_and(|listed| listed.origin.is_none())
        });
        let leaders = Vec::from_iter(retired.filter_map(ShardStatus::leader));
        let warning = |(leader, config): (&&NodeReport, Option<Config>)| {
            let NodeStatus { shard, origin, .. } = leader.status.as_ref()?;
            (config?.shards.get(usize::from(*shard))?.origin? == (*origin)?).then(|| {
                format!(
                    "shard {shard} serves from its first folders and an old cluster.toml, without anything that was \
                     written since it was forced to start; stop its nodes, put back the folders that you want, and \
                     install this cluster.toml"
                )
            })
        };
        Ok(leaders.iter().zip(self.configs_of(&leaders)?).filter_map(warning).collect())
    }

    /// If a replica that is left out has the best copy, commits are lost.
    fn unsafe_recover(&self, plan: &UnsafeRecoveryPlan, map: &MapChanges) -> Result<(), Error> {
        let left_out = self.replica_numbers(&plan.left_out)?;
        // The best log goes first, so that no majority can recover without it.
        let path = format!("/unsafe-recover/{}?without={left_out}", random_origin());
        let Some((best, others)) = plan.kept.split_first() else { return Ok(()) };
        // That node may have restarted on another folder since it reported.
        let log_index = best.status.as_ref().map_or(0, |status| status.log_index);
        self.force(best, &format!("{path}&log={log_index}"), map)?;
        others.iter().try_for_each(|node| self.force(node, &path, map).map(drop))
    }

    fn force(&self, node: &NodeReport, path: &str, map: &MapChanges) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&self.post_json(&node.http, path, map)?).into_owned())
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
