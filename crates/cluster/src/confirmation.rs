//! An operator's statement that the disks of a waiting shard were not restored from copies.

use std::time::{Duration, Instant};

use crate::{Error, NodeReport, NodeStatus, RemoteCluster, ShardStatus};

/// A node that has just started takes the statement only once its peers have saved that. It is asked again for this long.
const PATIENCE: Duration = Duration::from_secs(5);

/// What that statement would do for one shard.
pub struct Confirmation<'a> {
    /// The replicas that it is about.
    pub present: Vec<&'a NodeReport>,
}

/// The status of a node that has read its disk.
fn started(node: &NodeReport) -> Option<&NodeStatus> {
    node.status.as_ref().filter(|status| status.has_started())
}

impl<'a> Confirmation<'a> {
    /// Fails if the statement would not be enough for the shard to have every commit, or is known to be false.
    pub fn plan(shard: &'a ShardStatus) -> Result<Self, Error> {
        let statuses = || shard.nodes.iter().filter_map(started);
        let majority = shard.nodes.len() / 2 + 1;
        let copies = |origin| statuses().filter(move |status| status.complete && status.origin == origin);
        let origin =
            statuses().map(|status| status.origin).find(|&origin| copies(origin).count() >= majority);
        let origin = origin.ok_or(Error::TooFewDisks(shard.id))?;
        if let Some(old) = copies(origin).find(|status| status.is_on_old_disk()) {
            return Err(Error::RolledBack { node: old.id.clone(), shard: shard.id });
        }
        if copies(origin).filter(|status| !status.cannot_save).count() < majority {
            return Err(Error::TooFewDisks(shard.id));
        }
        let fits = |status: &NodeStatus| status.origin.is_none() || status.origin == origin;
        Ok(Self { present: shard.nodes.iter().filter(|node| started(node).is_some_and(fits)).collect() })
    }
}

impl RemoteCluster {
    /// Makes the statement to every replica that is present. It can be repeated. Returns those that have not taken it, and why.
    pub fn confirm_not_restored<'a>(
        &self,
        plan: &Confirmation<'a>,
    ) -> Result<Vec<(&'a NodeReport, String)>, Error> {
        let (started, mut left) = (Instant::now(), plan.present.clone());
        loop {
            let ask = |node| Ok((node, self.post(node, "/confirm-not-restored")?));
            let mut refusals = left.into_iter().map(ask).collect::<Result<Vec<_>, Error>>()?;
            refusals.retain(|(_, why)| !why.is_empty());
            if refusals.is_empty() || started.elapsed() > PATIENCE {
                return Ok(refusals);
            }
            left = refusals.into_iter().map(|(node, _)| node).collect();
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}
