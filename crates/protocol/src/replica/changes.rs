//! What a replica's host asks of it for those who read its shard's changes.

use super::Replica;
use crate::{NodeId, Request, Tick};

impl Replica {
    /// Asks the shard's leader to log a tick. That shows in a later [`Stretch`](crate::Stretch), unless the request is lost.
    pub fn tick(&mut self, tick: Tick) {
        self.handle_leader_needed();
        if let Some(replica) = self.group.known_leader().and_then(|ballot| ballot.owner) {
            self.cx.send(NodeId { replica, ..self.cx.me }, Request::Tick(tick));
        }
    }
}
