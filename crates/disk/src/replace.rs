//! Replacing a store that cannot be [repaired](crate::repair) by a peer's snapshot.
//!
//! A replica that is stuck on damage falls behind, and its peers soon no longer have the range as it needs it. But their
//! whole stores will do, and its own log is intact. So it copies a snapshot and keeps the log. It forgets no ack and no
//! promise, and never counts as a lost disk: any number of replicas may do this at once, and one intact peer is enough.
//!
//! The read that waits may be the event loop's, which can neither be answered from the new store nor called off. So the
//! snapshot is saved as the store for the next start, and the process restarts.

use std::sync::Arc;

use skein_protocol::NodeId;
use skein_storage::{Error, Reader};

use crate::host::{Host, Transfer};
use crate::snapshot;

/// Why a store has not been replaced.
#[derive(PartialEq, Eq)]
pub(super) enum Failure {
    /// It is worth trying again, perhaps with another peer.
    NotNow,
    /// This store's checkpoints have passed the snapshot, so the log no longer reaches back to it.
    Overtaken,
}

/// Returns only if it fails.
pub(super) fn replace_store(node: &Arc<dyn Host>, reader: &Reader, from: NodeId) -> Failure {
    let origin = || node.status()?.origin;
    let (peer, own_origin) = (node.name_of(from), origin());
    tracing::warn!(peer, "no peer can repair its store; copying a snapshot to replace it");
    let replace = || {
        let staged = snapshot::stage(node, reader, from, own_origin)?;
        staged.verify()?;
        // An operator may give a running node a new origin.
        if origin() != own_origin || !can_restart(node) {
            return Ok(Failure::NotNow);
        }
        if reader.replace_at_next_start(staged)? {
            node.halt(Error::Replaced)
        } else {
            Ok(Failure::Overtaken)
        }
    };
    replace().unwrap_or_else(|error| match error {
        Error::Transfer(_) | Error::DiskFull { .. } | Error::Damaged { .. } => {
            tracing::warn!(peer, "{error}");
            Failure::NotNow
        }
        error => node.halt(error),
    })
}

/// Whether enough peers are up for this replica to recover after a restart. A dead one that it would wait for is excluded
/// within seconds, but only while this replica's log makes up the majority, so it must not go before.
pub(super) fn can_restart(node: &Arc<dyn Host>) -> bool {
    let Some((origin, status)) = node.status().and_then(|status| Some((status.origin?, status))) else {
        return false;
    };
    let members: Vec<_> =
        node.peers().into_iter().filter(|peer| !status.excluded.contains(peer.replica)).collect();
    let is_up = |&&peer: &&NodeId| node.clone().dial(peer, Transfer::Repair(origin)).is_ok();
    // The members that are down and the disks that may be old must be a minority, and the rest a majority.
    let minority = usize::from(node.replicas() / 2);
    let may_be_down = minority.saturating_sub(status.rollback_tolerance.into());
    let needed = members.len().saturating_sub(may_be_down).max(minority);
    members.iter().filter(is_up).take(needed).count() == needed
}
