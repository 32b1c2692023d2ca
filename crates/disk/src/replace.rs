//! Replacing a store that cannot be [repaired](crate::repair) by a peer's snapshot.
//!
//! A replica that is stuck on damage falls behind, and its peers soon no longer have the range as it needs it. But their
//! whole stores will do, and its own log is intact. So it copies a snapshot and keeps the log. It forgets no ack and no
//! promise, and never counts as a lost disk: any number of replicas may do this at once, and one intact peer is enough.
//!
//! The read that waits may be the event loop's, which can neither be answered from the new store nor called off. So the
//! snapshot is saved as the store for the next start, and the process restarts.

use std::io::{self, Read, Write};
use std::sync::Arc;

use skein_protocol::{NodeId, Role, Stall};
use skein_storage::{Error, Reader, StagedSnapshot};

use crate::host::{Host, Stream, Transfer};
use crate::snapshot;

/// Why a store has not been replaced.
pub(super) enum Failure {
    /// It is worth trying again, perhaps with another peer.
    NotNow,
    /// This store's checkpoints have passed the snapshot, so the log no longer reaches back to it. The next one from the
    /// same peer shares most of its tables, and so is copied before that can happen again.
    Overtaken(StagedSnapshot),
}

/// Returns only if it fails. The tables of an `overtaken` snapshot are not copied again.
pub(super) fn replace_store(
    node: &Arc<dyn Host>,
    reader: &Reader,
    from: NodeId,
    overtaken: Option<StagedSnapshot>,
) -> Failure {
    let origin = || node.status()?.origin;
    let (peer, own_origin) = (node.name_of(from), origin());
    tracing::warn!(peer, "no peer can repair its store; copying a snapshot to replace it");
    let replace = || {
        let mut local_tables = reader.local_tables();
        overtaken.iter().for_each(|overtaken| local_tables.extend(overtaken));
        let stream = snapshot::ask(node, from, own_origin, local_tables.checksums())?;
        let staged = reader.stage(stream, local_tables)?;
        staged.verify(overtaken.as_ref())?;
        // This replica may lag behind a fork, and so agree with both branches.
        let history = &staged.checkpoint().history;
        let disputes =
            |&other: &NodeId| other != from && snapshot::is_disputed_by(node, other, own_origin, history);
        if let Some(other) = node.peers().into_iter().find(disputes) {
            let other = node.name_of(other);
            tracing::warn!(
                "keeps its store, for {peer} and {other} have two histories; move the folder that you do not want aside"
            );
            return Ok(Failure::NotNow);
        }
        // An operator may give a running node a new origin.
        if origin() != own_origin || !can_restart(node) {
            return Ok(Failure::NotNow);
        }
        if reader.replace_at_next_start(&staged)? {
            node.halt(Error::Replaced)
        } else {
            Ok(Failure::Overtaken(staged))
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

/// Whether enough peers would answer for this replica to recover after a restart. Otherwise it would wait for an operator, and a
/// shard that serves with its log would stop.
///
/// A peer whose disk is empty counts, for it may be waiting for this replica, which can answer only after the restart.
pub(super) fn can_restart(node: &Arc<dyn Host>) -> bool {
    let Some(status) = node.status().filter(|status| status.origin.is_some()) else { return false };
    let (mut silent, mut recovering) = (0, 1);
    for peer in node.peers() {
        match ask_condition(node, peer) {
            // Two replicas that cannot save must not wait for each other, and their shard has no use for their logs.
            Ok([can_save, is_recovering]) if can_save || status.stall == Some(Stall::Log) => {
                recovering += u8::from(is_recovering)
            }
            _ => silent += 1,
        }
    }
    silent + recovering.min(status.rollback_tolerance) <= node.replicas() / 2
}

/// Whether the peer can save, and whether it is recovering.
fn ask_condition(node: &Arc<dyn Host>, peer: NodeId) -> io::Result<[bool; 2]> {
    let mut answer = [0; 2];
    node.clone().dial(peer, Transfer::Condition)?.read_exact(&mut answer)?;
    Ok(answer.map(|byte| byte != 0))
}

/// Two bytes fit in the buffer of a new connection, so this needs no thread.
pub(crate) fn tell_condition(node: &dyn Host, mut stream: Box<dyn Stream>) {
    let Some(status) = node.status() else { return };
    let answer = [status.stall != Some(Stall::Log), status.role == Role::Recovering];
    // The asker may have gone.
    stream.write_all(&answer.map(u8::from)).ok();
}
