//! What other code can ask of the peer links.

use skein_protocol::{Message, NodeId};
use skein_trust::Channel;

/// Something for the links to do.
pub(crate) enum LinkTask {
    Send(NodeId, Message),
    /// Connections are rare, and boxed so that the tasks in between stay small.
    Accepted(NodeId, Box<Channel>),
    Dialled(NodeId, Option<Box<Channel>>),
    BulkAccepted(NodeId, Box<Channel>),
    BulkDialled(NodeId, Option<Box<Channel>>),
    /// Another server has taken this place, so connections with it are to the wrong one.
    Replaced(NodeId),
}
