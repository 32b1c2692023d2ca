//! How a node with subscribers reads what a shard has published.

use serde::{Deserialize, Serialize};
use skein_data::{Blob, Publication, Question, ShardId, SlotRange};

use crate::{Index, NodeId, OriginTag};

/// A place in the messages of some slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bookmark {
    /// Wherever the shard is.
    Now,
    /// Where the slots came to the shard, under their epoch.
    Arrival,
    /// After this block.
    After(OriginTag, Index),
}

/// Asks for the messages on the channels of some slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Poll {
    /// The slots. None has an earlier epoch.
    pub range: SlotRange,
    /// What the asker has had.
    pub from: Bookmark,
    /// With this number it wants an answer even if there is no message. Unless it is 0, a new subscriber waits for that.
    pub check: Option<u64>,
}

/// The answer to a [`Poll`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Polled {
    /// The question.
    pub poll: Poll,
    /// In the order of the log. `None` if the shard no longer has them all.
    pub messages: Option<Vec<Publication>>,
    /// Where they end.
    pub next: Bookmark,
    /// They end where the shard is.
    pub is_current: bool,
    /// These slots have left the shard there.
    pub gone: Vec<SlotRange>,
}

/// What a node with subscribers turns to when a shard's leader is of no help.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Detour {
    /// To another replica of that shard, which answers at once from what it has kept.
    Recall(Box<Poll>),
    /// To a replica of its own shard: does it hear this shard's leader?
    AskReaches(ShardId),
    /// It does.
    Reaches(ShardId),
}

/// Counting the subscribers of other nodes. It needs level 3.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Census {
    /// To each replica of a shard: the sender has subscribers there.
    Listening,
    /// To a shard's leader: ask those nodes this. Any other replica answers [`Routing::NotLeader`](crate::Routing::NotLeader).
    Count(u64, Box<Question>),
    /// From it to such a node: the number of a round, and the texts of its questions.
    Ask(u64, Vec<Blob>),
    /// That number, and an answer to each.
    Answer(u64, Vec<Blob>),
    /// The answer to a `Count`, under its id.
    Counted(Box<Counted>),
}

/// What the nodes that listen at one shard have said to a question.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counted {
    /// The question's.
    pub id: u64,
    /// Each node's.
    pub answers: Vec<(NodeId, Blob)>,
    /// Those that own the question's slots, or did a moment ago.
    pub shards: Vec<ShardId>,
}

impl Census {
    /// Roughly its size.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Listening => 0,
            Self::Count(_, question) => question.text.len(),
            Self::Ask(_, all) | Self::Answer(_, all) => all.iter().map(|text| text.len()).sum(),
            Self::Counted(counted) => counted.answers.iter().map(|(_, answer)| answer.len()).sum(),
        }
    }
}

impl Polled {
    /// Roughly its size.
    pub fn size_bytes(&self) -> usize {
        self.messages.iter().flatten().map(Publication::size_bytes).sum()
    }
}
