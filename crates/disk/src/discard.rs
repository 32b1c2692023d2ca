//! Discarding an obsolete store, when a snapshot does not fit beside it.
//!
//! A replica's data is **obsolete** once a majority of its shard, without it, have each saved a checkpoint that is more
//! recent than the end of its log. A checkpoint holds only what is committed. So each of this replica's blocks is either in
//! all those stores or can never be committed, and every quorum has a member that stands for it in an election.
//!
//! The replica keeps its promises, its clock and what it knows of the members. So it does not count as a lost disk, and the
//! shard can bear one as before. With less evidence it waits: were a peer gone, it might be one of the last two copies.
//!
//! A replica that is still being rebuilt has acked nothing, and counts as a lost disk already. For it one such peer is enough.
//!
//! The replica and the store's readers cannot go back in the log, so the process restarts, and the next start deletes.

use std::sync::Arc;

use skein_protocol::NodeId;
use skein_storage::{DataDir, Error, Reader};

use crate::host::Host;
use crate::load::when_there_is_room;
use crate::replace::can_restart;
use crate::snapshot::{self, Request};

/// Whether the replica that made `request` has a store that it may discard.
pub(super) fn is_obsolete(node: &Arc<dyn Host>, reader: &Reader, request: Request) -> bool {
    let Request { origin, tail, is_complete, .. } = request;
    let needed = if is_complete { usize::from(node.replicas() / 2) + 1 } else { 1 };
    let is_ahead = |&peer: &NodeId| {
        let offered =
            snapshot::ask(node, peer, origin, Default::default()).and_then(|head| reader.peek(head));
        offered.is_ok_and(|checkpoint| checkpoint.position > tail)
    };
    // An empty store makes no room, and the node would restart without end.
    reader.disk_bytes() > 0
        && node.peers().into_iter().filter(is_ahead).count() >= needed
        && can_restart(node)
        // An operator may give a running node a new origin.
        && node.status().is_some_and(|status| status.origin == origin)
}

/// Returns the error with which the process must end. Once begun this is not called off, because the marker may be on the disk.
pub(super) fn at_next_start(dir: &DataDir) -> Error {
    when_there_is_room(|| dir.mark_obsolete()).err().unwrap_or(Error::Obsolete)
}
