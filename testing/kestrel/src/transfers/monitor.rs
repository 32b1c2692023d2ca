//! Asking the nodes once a second who leads, and how much they hold.

use std::collections::HashMap;

use skein_cluster::{ClusterStatus, RemoteCluster};

use crate::Error;
use crate::clock::{Clock, Micros, SECOND};

/// The cluster at the end of one second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    /// Elections that nodes have stood in during that second.
    pub elections: u64,
    /// Shards whose highest ballot has risen in it. Unlike a node's counters, a ballot outlasts a restart.
    pub new_ballots: u64,
    /// Shards with no leader that answered.
    pub leaderless: usize,
    /// The most on any node.
    pub open_transactions: u64,
}

pub(super) fn watch(
    cluster: &RemoteCluster,
    duration_us: Micros,
    clock: Clock,
) -> Result<Vec<Sample>, Error> {
    let (mut elections, mut ballots) = (HashMap::new(), vec![0; cluster.config.shards.len()]);
    let mut sample = || {
        let status = cluster.status(ClusterStatus::TIMEOUT)?;
        let leaderless = status.shards.iter().filter(|shard| shard.leader().is_none()).count();
        let (mut sample, old_ballots) = (Sample { leaderless, ..Sample::default() }, ballots.clone());
        for node in status.nodes().filter_map(|node| node.status.as_ref()) {
            let before = elections.insert(node.id.clone(), node.elections).unwrap_or(node.elections);
            // The counter starts again from zero with the process.
            sample.elections += node.elections.checked_sub(before).unwrap_or(node.elections);
            sample.open_transactions = sample.open_transactions.max(node.open_transactions);
            let highest = &mut ballots[usize::from(node.shard)];
            *highest = node.ballot.max(*highest);
        }
        sample.new_ballots = ballots.iter().zip(old_ballots).filter(|(new, old)| *new > old).count() as u64;
        Ok(sample)
    };
    sample()?;
    let second = |second: Micros| {
        clock.block_until(duration_us.min(second * SECOND));
        sample()
    };
    (1..=duration_us.div_ceil(SECOND)).map(second).collect()
}
