//! An operator's statement that the disks of a waiting shard were not restored from copies.

use crate::{Error, NodeReport, NodeStatus, RemoteCluster, ShardStatus};

/// What that statement would do for one shard.
pub struct Confirmation<'a> {
    /// The replicas that it is about.
    pub present: Vec<&'a NodeReport>,
    /// The replicas that do not answer, or whose data has another origin.
    pub absent: Vec<&'a NodeReport>,
    /// The excluded replicas that must vote, because too few members are present.
    pub readmitted: Vec<&'a NodeReport>,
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
        let fits = |status: &NodeStatus| status.origin.is_none() || status.origin == origin;
        let (present, absent): (Vec<_>, Vec<_>) =
            shard.nodes.iter().partition(|node| started(node).is_some_and(fits));

        // Only the most recent log can win an election, so its members count.
        let latest = copies(origin).max_by_key(|status| status.log_ballot);
        let is_excluded =
            |node: &&NodeReport| latest.is_some_and(|status| status.non_voters.contains(&node.id));
        let mut readmitted: Vec<_> = present.iter().copied().filter(is_excluded).collect();
        if present.len() - readmitted.len() >= majority {
            readmitted.clear();
        }
        Ok(Self { present, absent, readmitted })
    }

    /// Why the shard has no leader, if that is because its majority includes an excluded replica.
    pub fn explain_exclusion(&self, shard: &ShardStatus) -> Option<String> {
        let (excluded, absent) = (NodeReport::names(&self.readmitted), NodeReport::names(&self.absent));
        (!self.readmitted.is_empty()).then(|| {
            format!(
                "shard {0} is waiting for {absent} to answer, without which the excluded {excluded} cannot be readmitted; if no disk \
                 that is present was restored from a copy, and no replaced server still runs, run `skein confirm-not-restored {0}`",
                shard.id
            )
        })
    }
}

impl RemoteCluster {
    /// Makes the statement to every replica that is present. It can be repeated.
    pub fn confirm_not_restored(&self, plan: &Confirmation) -> Result<(), Error> {
        let mut path = "/confirm-not-restored".to_owned();
        if !plan.readmitted.is_empty() {
            path += &format!("?electorate={}", self.replica_numbers(&plan.present)?);
        }
        plan.present.iter().try_for_each(|node| self.post(node, &path).map(drop))
    }
}
