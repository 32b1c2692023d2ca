//! The nodes from which a large message is arriving.
//!
//! Nothing tells how long that may take, since a link can have any speed. So the timers that would take such a message for
//! lost, or its sender for dead, wait for as long as the host reports that bytes keep coming. That only delays what the
//! protocol is free to delay.

use crate::context::Context;
use crate::{NodeId, TxnId};

impl Context {
    /// Whether a large message is arriving from `node`, so that others may be queued behind it.
    pub fn is_arriving(&self, node: NodeId) -> bool {
        self.arrivals.get(&node).is_some_and(|(at_us, _)| self.now_us - at_us < self.timing.election_us)
    }

    /// Whether that message is the reply to the read `id`.
    pub fn is_reply_arriving(&self, node: NodeId, id: TxnId) -> bool {
        self.is_arriving(node) && self.arrivals[&node].1 == Some(id)
    }
}
