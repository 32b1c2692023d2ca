//! Finding out which shards there are and where slots have gone, for shards that have lost that with their disks.

use hyper::Method;
use skein_data::{MapChanges, Roster, ShardId};
use skein_format::Role;
use skein_monitoring::NodeStatus;

use super::{ClusterStatus, NodeReport, RemoteCluster, ShardStatus, TIMEOUT, http};
use crate::Error;

impl RemoteCluster {
    /// What the shards `forced` must not forget. Only its target may know of a move, so every other shard must answer.
    pub(crate) fn map_known_beside(
        &self,
        status: &ClusterStatus,
        forced: &[ShardId],
    ) -> Result<MapChanges, Error> {
        let mut answers = Vec::new();
        for shard in &status.shards {
            let told = self.ask_for_moves(shard)?;
            if !forced.contains(&shard.id) {
                check_majority(shard, &told)?;
            }
            answers.extend(told);
        }
        let config = self.refreshed()?.config;
        let mut roster = config.roster();
        let latest = answers.iter().map(|told| &told.shards).max_by_key(|list| list.version);
        let leaving = latest.into_iter().flat_map(|list| list.leaving.iter().copied());
        roster = Roster { leaving: leaving.filter(|&shard| !roster.is_removed(shard)).collect(), ..roster };
        let mut map = config.slot_map().with_roster(&roster.into());
        for told in &answers {
            if let Some(range) = told.moved_slots.iter().find(|range| range.owner >= map.shards()) {
                return Err(Error::MovesUnknown(range.owner));
            }
            map = map.with_all(&told.moved_slots);
        }
        Ok(map.without_orphans().changes())
    }

    /// The status of each node that has started, with the moves that are only in its log.
    fn ask_for_moves(&self, shard: &ShardStatus) -> Result<Vec<NodeStatus>, Error> {
        let has_started = |node: &&NodeReport| node.status.as_ref().is_some_and(NodeStatus::has_started);
        let addresses = shard.nodes.iter().filter(has_started).map(|node| node.http.clone()).collect();
        let bodies =
            http::call_all(addresses, self.credentials.as_ref(), Method::GET, "/status?moves", TIMEOUT)?;
        let answers = bodies.into_iter().filter_map(|body| serde_json::from_slice(&body.ok()?).ok());
        Ok(answers.filter(NodeStatus::has_started).collect())
    }
}

/// Fails unless one of the answers has each block that the shard has committed, or yet may from before now.
///
/// A mere majority of disks will not do. One may be an old copy, and a missing one may have the log that wins the next election.
/// So may a silent leader, although its followers still have its ballot.
fn check_majority(shard: &ShardStatus, answers: &[NodeStatus]) -> Result<(), Error> {
    let minority = shard.nodes.len() / 2;
    let complete = answers.iter().filter(|told| told.complete).count();
    let ballot = answers.iter().map(|told| told.ballot).max();
    let is_current = |told: &&NodeStatus| told.role != Role::Recovering && Some(told.log_ballot) == ballot;
    let current = Vec::from_iter(answers.iter().filter(is_current));
    let serves = current.len() > minority && current.iter().any(|told| told.role == Role::Leader);
    if answers.len() <= minority {
        Err(Error::MovesUnknown(shard.id))
    } else if complete <= minority {
        Err(Error::MovesOnLostDisks(shard.id))
    } else if complete < shard.nodes.len() && !serves {
        Err(Error::MovesUnsettled(shard.id))
    } else {
        Ok(())
    }
}
