//! What a replica's host asks of it for those who read its shard's changes.

use skein_data::{Control, ShardId};

use super::Replica;

impl Replica {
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
