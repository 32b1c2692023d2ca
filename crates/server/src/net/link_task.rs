//! What other code can ask of the peer links.

use skein_protocol::{Message, NodeId};
use skein_trust::Channel;

/// Something for the links to do.
pub(crate) enum LinkTask {
    Send(NodeId, Message),
    /// From now on the other shards' nodes are dialled ahead of need, and sent nothing.
    LinkAhead,
    /// The connections are boxed to keep the frequent `Send` tasks small.
    Accepted(NodeId, Box<Channel>),
    Dialled(NodeId, Option<Box<Channel>>),
    BulkAccepted(NodeId, Box<Channel>),
    BulkDialled(NodeId, Option<Box<Channel>>),
    /// This server or its key has been replaced, so all connections with it must be closed.
    Replaced(NodeId),
}
