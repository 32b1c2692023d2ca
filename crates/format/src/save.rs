//! A write to the log, together with the messages that must wait for it.

use crate::{Block, HardState, Message, NodeId, Position};

/// One atomic, durable change to the log. A replica has at most one under way.
///
/// The acks and promises that depend on it travel inside it, and the replica gets them back only through
/// [`Save::done`]. So "save before you send" cannot be got wrong by reordering calls.
#[derive(Clone, Debug)]
#[must_use = "the replica stands still until its save is done"]
pub struct Save {
    /// The new hard state.
    pub hard: HardState,
    /// Blocks up to here are no longer needed.
    pub base: Position,
    /// Every block after this position is to be dropped, before `blocks` are appended.
    pub after: Position,
    /// The blocks to append.
    pub blocks: Vec<Block>,
    /// The old log is to be dropped altogether; the new one starts at `base`, which then equals `after`.
    pub reset: bool,
    receipt: Receipt,
}

impl Save {
    /// A save on which no message depends.
    pub fn new(hard: HardState, base: Position, after: Position, blocks: Vec<Block>, reset: bool) -> Self {
        Self { hard, base, after, blocks, reset, receipt: Receipt::of(Vec::new()) }
    }

    /// The same, with messages that must wait until it is durable.
    pub fn holding_back(self, messages: Vec<(NodeId, Message)>) -> Self {
        Self { receipt: Receipt::of(messages), ..self }
    }

    /// Declares that the change is durable.
    pub fn done(self) -> Receipt {
        self.receipt
    }
}

/// Proof that a [`Save`] is durable.
#[derive(Clone, Debug)]
#[must_use = "the replica stands still until it is handed its receipt"]
pub struct Receipt {
    messages: Vec<(NodeId, Message)>,
    /// How long the writing itself took, without the waits of the threads that asked for it, if the host knows.
    pub write_us: Option<u64>,
    /// The share of a virtual machine's time that has lately been withheld from it, if that is known.
    pub stolen_permille: Option<u16>,
}

impl Receipt {
    fn of(messages: Vec<(NodeId, Message)>) -> Self {
        Self { messages, write_us: None, stolen_permille: None }
    }

    /// Adds [`Receipt::write_us`].
    pub fn written_in(self, write_us: u64) -> Self {
        Self { write_us: Some(write_us), ..self }
    }

    /// The messages that may now be sent.
    pub fn into_messages(self) -> impl Iterator<Item = (NodeId, Message)> {
        self.messages.into_iter()
    }
}
