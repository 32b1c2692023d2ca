//! Answering with what the host has read for a walk over keys.

use skein_data::{Output, Timestamp, Verdict, Walk, WalkResult};

use super::Replica;
use crate::{Message, ScanChunk};

impl Replica {
    /// An [`Effect::Walk`](crate::Effect::Walk) has been [read](ScanChunk::read). In the reply, a further leg's position is its first slot.
    pub fn handle_walked(&mut self, chunk: &ScanChunk, legs: Vec<(u16, WalkResult)>) {
        let closing = self.scheduler.as_ref().map_or(u16::MAX, |it| it.slots.closed_shards(it.queues()));
        let closed_shards = closing.max(self.slot_map().roster().closed());
        let epochs = [chunk.epoch].into_iter().chain(chunk.ahead.iter().map(|range| range.epoch));
        let mut outputs = Vec::new();
        for ((slot, mut leg), epoch) in legs.into_iter().zip(epochs) {
            if chunk.snapshot.is_none() && self.may_have_dropped(slot, leg.next, epoch) {
                break;
            }
            let deadlines_ms = std::mem::take(&mut leg.deadlines_ms);
            self.scheduler
                .iter_mut()
                .for_each(|it| it.watch_deadlines(chunk.walk.database, &leg, &deadlines_ms, &mut self.cx));
            let position = if outputs.is_empty() { 0 } else { slot.into() };
            outputs.push((position, Output::Walked(Box::new(WalkResult { closed_shards, ..leg }))));
        }
        if !outputs.is_empty() {
            let reply = Message::ReadReply(chunk.id, Verdict::Yes(outputs));
            self.group.send_as_leader(chunk.id.delegate, reply, &mut self.cx);
        }
    }

    /// Whether the slots from `first` to the cursor `end` may have left since `epoch`, and their rows been deleted. The delegate then asks again.
    fn may_have_dropped(&self, first: u16, end: u64, epoch: Timestamp) -> bool {
        let ranges = self.slot_map().ranges_in(first..=*Walk { end, ..Walk::all(None) }.slots().end());
        self.group.awaits_snapshot() || ranges.iter().any(|range| range.epoch > epoch)
    }
}
