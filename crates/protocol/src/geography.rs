//! Where the cluster's nodes are, and where the operator wants leaders. It only advises timers and transfers, so no rule's safety depends on it.

use std::sync::Arc;

use crate::{MAX_REPLICAS, NodeId};

/// Each node's location, by shard and replica. The default has all nodes at one site, and equally fit to lead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Geography(pub Arc<[[Location; MAX_REPLICAS]]>);

/// Where one node is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Location {
    /// Nodes with the same number are about equally far from any other.
    pub site: u8,
    /// Among a shard's replicas, those with the lowest should lead.
    pub rank: u8,
}

impl Location {
    /// The rank of a node that should lead only if no other can.
    pub const AVOIDED: u8 = u8::MAX;
}

impl Geography {
    pub(crate) fn of(&self, node: NodeId) -> Location {
        let shard = self.0.get(usize::from(node.shard));
        shard.and_then(|shard| shard.get(usize::from(node.replica))).copied().unwrap_or_default()
    }
}
