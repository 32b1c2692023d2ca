//! What a replica's host asks of it for those who read its shard's changes.

use skein_data::{Control, ShardId};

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

    /// Starts to make a [mark](skein_data::ControlOp::Mark) of these shards, which must be in order. Unless that fails at once, it returns a number,
    /// and one [`Event::Marked`](crate::Event::Marked) follows.
    pub fn make_mark(&mut self, shards: Vec<ShardId>) -> Option<u64> {
        self.run_for_tool(Control::mark(shards))
    }

    /// The same for any control that [is for a tool](Control::is_for_a_tool).
    pub fn run_for_tool(&mut self, control: Control) -> Option<u64> {
        let shards = control.shards();
        if shards.is_empty()
            || shards.iter().any(|&shard| !self.slot_map().is_active(shard))
            || !self.delegate.has_room(&self.cx)
        {
            return None;
        }
        let number = self.mover.next_errand();
        self.delegate.control(number, control, &self.cx);
        Some(number)
    }
}
