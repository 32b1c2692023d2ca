//! Counting the subscribers of other nodes. Only its own node knows of a subscription, so each is asked.
//!
//! A node with subscribers tells every replica of their shards that it listens, so that any of those can lead next. An [`asker`] sends its
//! question to the leaders of its channels. Each is a [`relay`]: it puts the question to the nodes that listen, and returns their answers.
//! Frontends write and read both, which are only bytes here. All this needs level 3.

mod asker;
mod relay;

use skein_data::{Blob, Question};

pub(crate) use self::asker::Asker;
pub(crate) use self::relay::Relay;
use crate::NodeId;

/// A node says this often that it listens.
pub(super) const ANNOUNCE_US: u64 = 250_000;

/// A node that takes longer to answer is left out.
const PATIENCE_US: u64 = 500_000;

/// An unanswered question is repeated this often.
const REPEAT_US: u64 = 100_000;

/// A frontend's part in counting subscribers.
#[derive(Clone, Debug)]
pub enum CensusInput {
    /// This client, for this request of its own, wants the other nodes' answers. [`Heard::Counted`](crate::Heard::Counted) follows.
    Ask([u64; 2], Question),
    /// This node's answers to a [`Heard::Asked`](crate::Heard::Asked).
    Answer(NodeId, u64, Vec<Blob>),
}
