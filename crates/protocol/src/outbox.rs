//! Messages that wait for the next one to the same node.
//!
//! A packet costs far more than the messages in it, and in a large cluster few messages share a peer by chance. So a
//! message that is of no use before another, which is known to be coming, waits for that one. Should it not come after
//! all, the wait ends by itself.

use skein_data::Map;

use crate::{Message, NodeId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    waiting: Map<NodeId, Bundle>,
}

#[derive(Clone, Debug)]
struct Bundle {
    due_us: u64,
    messages: Vec<Message>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn put(&mut self, to: NodeId, message: Message, due_us: u64) {
        let b = self.waiting.entry(to).or_insert(Bundle { due_us, messages: Vec::new() }); b.due_us = b.due_us.min(due_us); b.messages.push(message);
    }

    /// What waits for `to`, the oldest first.
    pub fn take(&mut self, to: NodeId) -> Vec<Message> {
        self.waiting.remove(&to).map(|bundle| bundle.messages).unwrap_or_default()
    }

    /// The nodes whose messages have waited long enough.
    pub fn overdue(&self, now_us: u64) -> Vec<NodeId> {
        self.waiting.iter().filter(|(_, bundle)| now_us >= bundle.due_us).map(|(&to, _)| to).collect()
    }
}
