//! Making sure that both ends of a transfer have the same history of the shard.
//!
//! Two stores of one origin can hold different data, if the shard has gone back to copies of its disks. So each transfer begins with
//! both ends naming the last block that they know to be committed. The one that is further along can tell whether they agree.

use std::io::{self, Read, Write};
use std::sync::Arc;

use skein_protocol::{NodeId, Position, Waiting};

use crate::host::{Host, Stream, Transfer};

/// Connects to a peer for `transfer`. If the peer finds that their histories differ, the stream ends at once.
pub(crate) fn dial(node: &Arc<dyn Host>, peer: NodeId, transfer: Transfer) -> io::Result<Box<dyn Stream>> {
    let mut stream = node.clone().dial(peer, transfer)?;
    compare(node, &mut stream).map(|()| stream)
}

/// Fails if the other end has committed another block than this node.
pub(crate) fn compare(node: &Arc<dyn Host>, stream: &mut (impl Read + Write)) -> io::Result<()> {
    let another_history = || io::Error::other("one of the two nodes has another history of the shard");
    let (committed, waiting) =
        node.status().map(|status| (status.committed, status.waiting)).unwrap_or_default();
    // A peer that lags behind the fork agrees with both histories, and must not be given the one that nobody serves.
    if matches!(waiting, Some(Waiting::Diverged(_))) {
        return Err(another_history());
    }
    if committed.contradicts(exchange(committed.end(), stream)?) { Err(another_history()) } else { Ok(()) }
}

/// Names a committed block, and returns the one that the other end names.
pub(crate) fn exchange(own: Position, stream: &mut (impl Read + Write)) -> io::Result<Position> {
    let own = postcard::to_stdvec(&own).map_err(io::Error::other)?;
    stream.write_all(&[&[own.len() as u8], &own[..]].concat())?;
    let mut length = [0];
    stream.read_exact(&mut length)?;
    let mut theirs = vec![0; length[0].into()];
    stream.read_exact(&mut theirs)?;
    postcard::from_bytes(&theirs).map_err(io::Error::other)
}
