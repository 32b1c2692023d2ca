//! The two acts that start a history of a shard: initializing it, and vouching for it.
//!
//! Nodes never initialize a shard by themselves, for they cannot tell a new one from one whose volumes were not mounted.
//! The cluster's folder can: it is made with a file that permits the initialization, and that file is then deleted.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;

use hyper::Method;
use skein_server::{NodeStatus, Origin, Place};

use crate::error::Context;
use crate::remote::PATIENCE;
use crate::{ClusterStatus, Error, NodeReport, RemoteCluster, ShardStatus};

const PERMIT: &str = "uninitialized";

/// Marks the cluster in `dir` as one whose shards are still to be initialized.
pub(crate) fn mark_as_new(dir: &Path) -> Result<(), Error> {
    let path = dir.join(PERMIT);
    let text = "This cluster has not served yet. Initializing its shards deletes this file.\n";
    fs::write(&path, text).while_trying_to("write", &path)
}

/// Whether the shards of the cluster in `dir` are still to be initialized.
pub fn is_new(dir: &Path) -> bool {
    dir.join(PERMIT).exists()
}

fn mark_as_initialized(dir: &Path) -> Result<(), Error> {
    let path = dir.join(PERMIT);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| fs::File::open(dir)?.sync_all()).while_trying_to("remove", &path),
    }
}

/// What an unsafe recovery of a shard would do.
pub struct Vouching<'a> {
    /// The replicas that would go on, the one with the most recent log first.
    pub kept: Vec<&'a NodeReport>,
    /// Those that do not answer, or whose data has another origin.
    pub left_out: Vec<&'a NodeReport>,
}

impl<'a> Vouching<'a> {
    /// Plans to go on with the data of the node at `place`, or with any better copy of it that answers.
    pub fn plan(status: &'a ClusterStatus, place: Place) -> Result<Self, Error> {
        let (shard, named) = (&status.shards[usize::from(place.shard)], status.node(place));
        if shard.is_serving() {
            return Err(Error::NothingToVouchFor(shard.id));
        }
        // An earlier attempt may have been interrupted, and have given only some of them a new origin.
        let origin_of = |status: &NodeStatus| status.former_origin.or(status.origin);
        let origin = origin_of(said(named)?);
        let mut origins = shard.nodes.iter().filter_map(|node| origin_of(node.status.as_ref()?));
        let origin = origin.or_else(|| origins.next().filter(|&first| origins.all(|other| other == first)));
        let fits = |status: &NodeStatus| {
            status.origin.is_none() || status.origin == origin || origin_of(status) == origin
        };
        let (mut kept, left_out): (Vec<_>, Vec<_>) =
            shard.nodes.iter().partition(|node| said(node).is_ok_and(fits));
        if !kept.iter().filter_map(|node| node.status.as_ref()).any(|status| status.whole) {
            return Err(Error::NoCopy(named.id.clone()));
        } else if kept.len() <= shard.nodes.len() / 2 {
            return Err(Error::NoMajority(shard.id));
        }
        kept.sort_by_key(|node| {
            Reverse(node.status.as_ref().map(|status| (status.log_ballot, status.log_index)))
        });
        Ok(Self { kept, left_out })
    }
}

fn said(node: &NodeReport) -> Result<&NodeStatus, Error> {
    node.status.as_ref().filter(|status| status.has_started()).ok_or_else(|| Error::MustAnswer {
        node: node.id.clone(),
        problem: node.problem.clone().unwrap_or_default(),
    })
}

impl RemoteCluster {
    /// Takes the next step in initializing the new cluster of the folder `dir`, and returns whether that is done.
    /// Nothing is begun before every node answers.
    pub fn bootstrap(&self, dir: &Path, status: &ClusterStatus) -> Result<bool, Error> {
        if !is_new(dir) {
            return Ok(true);
        } else if status.nodes().any(|node| said(node).is_err()) {
            return Ok(false);
        }
        let mut is_done = true;
        for shard in &status.shards {
            let has_saved = |node| said(node).is_ok_and(|status| status.origin.is_some());
            is_done &= shard.nodes.iter().all(has_saved) || !self.initialize(shard)?;
        }
        if is_done { mark_as_initialized(dir).map(|()| true) } else { Ok(false) }
    }

    /// Initializes a shard whose data is all lost, and returns whether it has. It always gets a new origin, so that a disk
    /// which turns up later is not overwritten.
    pub fn initialize_again(&self, shard: &ShardStatus) -> Result<bool, Error> {
        let statuses = shard.nodes.iter().map(said).collect::<Result<Vec<_>, _>>()?;
        if statuses.iter().any(|status| status.log_index > 0 || status.whole) {
            return Ok(false);
        }
        let origin = Origin::random().to_string();
        for node in &shard.nodes {
            if self.post(node, &format!("/initialize/{origin}"))? != origin {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Initializes a shard if none of its replicas has any log, and returns whether it has. All must have answered.
    /// An initialization that was interrupted is completed.
    fn initialize(&self, shard: &ShardStatus) -> Result<bool, Error> {
        let statuses = shard.nodes.iter().map(said).collect::<Result<Vec<_>, _>>()?;
        if statuses.iter().any(|status| status.log_index > 0) {
            return Ok(false);
        }
        // The first replica's answer decides, so that two who do this at once agree.
        let mut origin = Origin::random().to_string();
        for node in &shard.nodes {
            origin = self.post(node, &format!("/initialize/{origin}"))?;
        }
        Ok(true)
    }

    /// Carries out an unsafe recovery. If a replica that is left out has the best copy, commits are lost.
    pub fn vouch(&self, vouching: &Vouching) -> Result<(), Error> {
        let mut left_out = String::new();
        for node in &vouching.left_out {
            left_out += &self.config.find(&node.id)?.0.replica.to_string();
        }
        // The best log goes first, so that no majority can go on without it.
        let path = format!("/vouch/{}?without={left_out}", Origin::random());
        vouching.kept.iter().try_for_each(|node| self.post(node, &path).map(drop))
    }

    fn post(&self, node: &NodeReport, path: &str) -> Result<String, Error> {
        let body = self.call(self.config.find(&node.id)?.1, Method::POST, path, PATIENCE)?;
        Ok(String::from_utf8_lossy(&body).into_owned())
    }
}
