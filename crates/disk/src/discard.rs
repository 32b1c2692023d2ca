//! Discarding an obsolete store, when a snapshot does not fit beside it, or when it leaves no room for the log.
//!
//! A replica's data is **obsolete** once a majority of its shard, without it, have each saved a checkpoint that is more
//! recent than the end of its log. A checkpoint holds only what is committed. So each of this replica's blocks is either in
//! all those stores or can never be committed, and every quorum has a member that stands for it in an election.
//!
//! The replica keeps its promises, its clock and the rest of its hard state. So it does not count as a lost disk, and the
//! shard can bear one as before. With less evidence it waits: were a peer gone, it might be one of the last two copies.
//!
//! A replica that is still being rebuilt counts as a lost disk already. For it one such peer is enough. That includes a volume that
//! was mounted late: a majority has committed that peer's checkpoint without it.
//!
//! The replica and the store's readers cannot go back in the log, so the process restarts, and the next start deletes.

use std::sync::Arc;

use skein_protocol::{NodeId, Origin, Position, Save};
use skein_storage::{DataDir, Error, Log, Reader};

use crate::host::Host;
use crate::load::when_there_is_room;
use crate::replace::can_restart;
use crate::snapshot::{self, Request};

/// A replica whose log has no room discards only if its peers' stores are smaller than what it would free by this much.
const LEAST_GAIN_BYTES: u64 = 256 << 10;

/// A log may take this much again soon after a discarding, so only the rest of it counts as a gain.
const USUAL_LOG_BYTES: u64 = 16 << 20;

/// Nor is a log in the way that is at most this part of the store, as a divisor. A large store is not copied again for so little.
const USUAL_LOG_SHARE: u64 = 4;

/// Emptying the log takes some room before it gives any back, so the log counts only beside a store of this size.
const LEAST_STORE_BYTES: u64 = 1 << 20;

/// Whether the replica that made `request` has a store that it may discard.
pub(super) fn is_obsolete(node: &Arc<dyn Host>, reader: &Reader, request: &Request) -> bool {
    // An empty store makes no room, and the node would restart without end.
    reader.disk_bytes() > 0
        && is_superseded(node, reader, request.origin, request.tail, request.is_complete, u64::MAX)
}

/// Whether a replica whose `log` has no room for `save` may discard its store, and would gain room by that. It cannot get the
/// room by deleting, since the deletes come through the log.
pub(super) fn is_in_the_way(node: &Arc<dyn Host>, reader: &Reader, log: &Log, save: &Save) -> bool {
    let index = save.after.index + save.blocks.len() as u64;
    let tail = save.blocks.last().map_or(save.after, |last| Position { ballot: last.ballot, index });
    // A store that cannot save lets no log be trimmed.
    let store_bytes = reader.disk_bytes();
    let usual_bytes = USUAL_LOG_BYTES.max(store_bytes / USUAL_LOG_SHARE);
    let log_bytes =
        if store_bytes < LEAST_STORE_BYTES { 0 } else { log.disk_bytes().saturating_sub(usual_bytes) };
    let most_bytes = (store_bytes + log_bytes).checked_sub(LEAST_GAIN_BYTES);
    // The peers of a new origin say nothing about what the disk still holds.
    log.origin() == save.hard.origin
        && most_bytes.is_some_and(|bytes| is_superseded(node, reader, log.origin(), tail, true, bytes))
}

/// Whether enough peers have a checkpoint beyond `tail`, of at most `most_bytes`.
fn is_superseded(
    node: &Arc<dyn Host>,
    reader: &Reader,
    origin: Option<Origin>,
    tail: Position,
    is_complete: bool,
    most_bytes: u64,
) -> bool {
    let needed = if is_complete { usize::from(node.replicas() / 2) + 1 } else { 1 };
    let is_ahead = |&peer: &NodeId| {
        let offered =
            snapshot::ask(node, peer, origin, Default::default()).and_then(|head| reader.peek(head));
        offered.is_ok_and(|(checkpoint, bytes)| checkpoint.position > tail && bytes <= most_bytes)
    };
    node.peers().into_iter().filter(is_ahead).count() >= needed
        && can_restart(node)
        // An operator may give a running node a new origin.
        && node.status().is_some_and(|status| status.origin == origin)
}

/// Returns the error with which the process must end. Once begun this is not called off, because the marker may be on the disk.
pub(super) fn at_next_start(dir: &DataDir) -> Error {
    when_there_is_room(|| dir.mark_obsolete()).err().unwrap_or(Error::Obsolete)
}
