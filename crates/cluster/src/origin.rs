//! The two operations that give a shard a new origin: initializing it, and unsafe recovery.
//!
//! Nodes never initialize a shard by themselves, because they cannot tell a new shard from one whose volumes were not mounted.
//! There are two guards against doing it twice. All nodes are enrolled before any is initialized: a node enrolls only while
//! the others are new too, and is initialized only if it has enrolled. And as nodes whose folders are all empty cannot tell,
//! the cluster's folder is made with a file that permits enrolling them. That holds once, and not in a copy of the folder.
//! The file is deleted when all shards are initialized.

use std::cmp::Reverse;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use hyper::Method;
use skein_monitoring::{NodeStatus, Origin};
use skein_protocol::NodeId;

use crate::error::Context;
use crate::remote::TIMEOUT;
use crate::{ClusterStatus, Error, NodeReport, RemoteCluster, ShardStatus};

const PERMIT: &str = "uninitialized";

/// Marks the cluster in `dir` as one whose shards are still to be initialized.
pub(crate) fn mark_as_new(dir: &Path) -> Result<(), Error> {
    let path = dir.join(PERMIT);
    let write = || {
        let mut file = fs::File::create(&path)?;
        file.write_all(unused_permit(dir)?.as_bytes())
    };
    write().while_trying_to("write", &path)
}

/// What the permit says until it is used. It names the inodes and birth times of itself and its folder, which no copy has.
fn unused_permit(dir: &Path) -> io::Result<String> {
    let identify = |path: &Path| {
        let file = fs::metadata(path)?;
        let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        io::Result::Ok(format!("{}-{}", file.ino(), born.unwrap_or_default().as_nanos()))
    };
    Ok(format!(
        "This cluster has not served yet. Initializing its shards deletes this file.\nfolder {}\nfile {}\n",
        identify(dir)?,
        identify(&dir.join(PERMIT))?
    ))
}

fn has_unused_permit(dir: &Path) -> Result<bool, Error> {
    let path = dir.join(PERMIT);
    let compare = || Ok(fs::read(&path)? == unused_permit(dir)?.as_bytes());
    compare().while_trying_to("read", &path)
}

/// From here on a shard may serve, even if the bootstrap is interrupted.
fn mark_permit_as_used(dir: &Path) -> Result<(), Error> {
    let path = dir.join(PERMIT);
    let write = || {
        let mut file = fs::File::create(&path)?;
        file.write_all(b"This cluster's shards are being initialized. Finishing that deletes this file.\n")?;
        file.sync_all()
    };
    write().while_trying_to("write", &path)
}

/// Whether the shards of the cluster in `dir` are still to be initialized.
pub fn is_new(dir: &Path) -> bool {
    dir.join(PERMIT).exists()
}

fn mark_as_initialized(dir: &Path) -> Result<(), Error> {
    let path = dir.join(PERMIT);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| fs::File::open(dir)?.sync_all()).while_trying_to("remove", &path),
    }
}

/// What an unsafe recovery of a shard would do.
pub struct UnsafeRecoveryPlan<'a> {
    /// The replicas that are kept, the one with the most recent log first.
    pub kept: Vec<&'a NodeReport>,
    /// Those that do not answer, or whose data has another origin.
    pub left_out: Vec<&'a NodeReport>,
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
        Ok(Self { kept, left_out })
    }
}

fn started_status(node: &NodeReport) -> Result<&NodeStatus, Error> {
    node.status.as_ref().filter(|status| status.has_started()).ok_or_else(|| Error::MustAnswer {
        node: node.id.clone(),
        problem: node.problem.clone().unwrap_or_default(),
    })
}

fn is_initialized(shard: &ShardStatus) -> bool {
    let mut statuses = shard.nodes.iter().filter_map(|node| node.status.as_ref());
    statuses.clone().any(|status| status.log_index > 0) || statuses.all(|status| status.origin.is_some())
}

/// The origin with which one of these was initialized. An incomplete disk has that of a history which it was about to copy, and
/// which may have commits. Empty disks must not be declared complete under that.
fn given_origin<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Option<Origin> {
    statuses.filter(|status| status.complete).find_map(|status| status.origin)
}

impl RemoteCluster {
    /// Takes the next step in initializing the new cluster of the folder `dir`, and returns whether that is done.
    /// Nothing is changed before every node answers. With `is_known_new`, a permit that is used or copied will do.
    pub fn bootstrap(&self, dir: &Path, status: &ClusterStatus, is_known_new: bool) -> Result<bool, Error> {
        if !is_new(dir) {
            return Ok(true);
        } else if status.nodes().any(|node| started_status(node).is_err()) {
            return Ok(false);
        }
        let statuses = || status.nodes().filter_map(|node| node.status.as_ref());
        let Some(witness) = statuses().find(|node| node.was_initialized) else {
            if !(is_known_new || statuses().all(|node| node.enrolled) || has_unused_permit(dir)?) {
                return Err(Error::MayHaveServed);
            }
            let origin = Origin::random();
            status.nodes().try_for_each(|node| self.post(node, &format!("/enroll?{origin}")).map(drop))?;
            mark_permit_as_used(dir)?;
            // If another attempt gets to the first node before this one, its origin is passed on, and only its folders take that.
            self.initialize(status.shards.iter().flat_map(|shard| &shard.nodes), None, origin)?;
            return Ok(false);
        };
        // Every node was enrolled before that one was initialized. So this is an interrupted bootstrap only if those that
        // are left to do still are. An attempt that has initialized nobody may have enrolled other folders of the same nodes.
        // So may one that has initialized a replica whose peers have another origin.
        let has_begun = |attempt| {
            status.shards.iter().any(|shard| {
                let mut origins = shard.nodes.iter().filter_map(|node| node.status.as_ref()?.origin);
                origins.next() == Some(attempt) && origins.all(|origin| origin == attempt)
            })
        };
        // A log of an origin that the attempt is not known to have given may be that of another, which has started every shard.
        let explains_all_logs = |attempt| {
            let enrolled = statuses().filter(|node| node.enrolled_for == Some(attempt));
            let given: Vec<_> = enrolled.filter_map(|node| node.origin).chain([attempt]).collect();
            let with_logs = statuses().filter(|node| node.log_index > 0);
            with_logs.filter_map(|node| node.origin).all(|origin| given.contains(&origin))
        };
        let mut unfinished = Vec::new();
        for shard in status.shards.iter().filter(|shard| !is_initialized(shard)) {
            // One attempt enrolls only one folder of a node, so a shard takes those of one attempt.
            let enrolled_for = |attempt| {
                let fits = move |status: &NodeStatus| status.enrolled && status.enrolled_for == attempt;
                shard.nodes.iter().filter(move |node| started_status(node).is_ok_and(fits))
            };
            let attempt = (shard.nodes.iter().filter_map(|node| Some(node.status.as_ref()?.enrolled_for)))
                .filter(|attempt| attempt.is_none_or(has_begun) && attempt.is_none_or(explains_all_logs))
                .find(|&attempt| enrolled_for(attempt).count() > shard.nodes.len() / 2)
                .ok_or_else(|| Error::NotNew { shard: shard.id, witness: witness.id.clone() })?;
            // A replica that the attempt has initialized is passed over if another has enrolled it too. Its origin still holds.
            let given =
                given_origin(shard.nodes.iter().flat_map(|node| &node.status).filter(|it| it.enrolled));
            let origin = given.filter(|_| given == attempt).unwrap_or_else(Origin::random);
            unfinished.push((enrolled_for(attempt), attempt, origin));
        }
        if unfinished.is_empty() {
            return mark_as_initialized(dir).map(|()| true);
        }
        for (nodes, attempt, origin) in unfinished {
            self.initialize(nodes, attempt, origin)?;
        }
        Ok(false)
    }

    /// Initializes a shard whose data is all lost, and returns whether it has. It always gets a new origin, so that a disk
    /// which turns up later is not overwritten.
    pub fn initialize_again(&self, shard: &ShardStatus) -> Result<bool, Error> {
        let statuses = shard.nodes.iter().map(started_status).collect::<Result<Vec<_>, _>>()?;
        if statuses.iter().any(|status| status.log_index > 0 || status.complete) {
            return Ok(false);
        }
        let origin = Origin::random().to_string();
        for node in &shard.nodes {
            if self.post(node, &format!("/reinitialize/{origin}"))? != origin {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Initializes enrolled replicas, some of which may have been initialized before. If none has, they get origin `new`.
    /// A node refuses on a folder that `attempt` has not enrolled. By default that is the one whose origin it is given.
    fn initialize<'a>(
        &self,
        nodes: impl Iterator<Item = &'a NodeReport> + Clone,
        attempt: Option<Origin>,
        new: Origin,
    ) -> Result<(), Error> {
        // An earlier bootstrap may have passed over the first replica. Still its answer decides, so that two concurrent ones agree.
        let given = given_origin(nodes.clone().filter_map(|node| node.status.as_ref()));
        let mut origin = given.unwrap_or(new).to_string();
        let query = attempt.map(|attempt| format!("?{attempt}")).unwrap_or_default();
        for node in nodes {
            origin = self.post(node, &format!("/initialize/{origin}{query}"))?;
        }
        Ok(())
    }

    /// Carries out an unsafe recovery. If a replica that is left out has the best copy, commits are lost.
    pub fn unsafe_recover(&self, plan: &UnsafeRecoveryPlan) -> Result<(), Error> {
        let left_out = self.replica_numbers(&plan.left_out)?;
        // The best log goes first, so that no majority can recover without it.
        let path = format!("/unsafe-recover/{}?without={left_out}", Origin::random());
        let Some((best, others)) = plan.kept.split_first() else { return Ok(()) };
        // That node may have restarted on another folder since it reported.
        let log_index = best.status.as_ref().map_or(0, |status| status.log_index);
        self.post(best, &format!("{path}&log={log_index}"))?;
        others.iter().try_for_each(|node| self.post(node, &path).map(drop))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_was_about_to_copy_passes_on_no_origin() {
        let disk =
            |origin, complete| NodeStatus { origin: Some(Origin(origin)), complete, ..Default::default() };
        let disks = [NodeStatus::default(), disk(1, false), disk(2, true)];
        assert_eq!(given_origin(disks[..2].iter()), None);
        assert_eq!(given_origin(disks.iter()), Some(Origin(2)));
    }
}
