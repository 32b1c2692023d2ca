//! How a node with subscribers reads what a shard has published.

use serde::{Deserialize, Serialize};
use skein_data::{Publication, ShardId, SlotRange};

use crate::{Index, OriginTag};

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

impl Polled {
    /// Roughly its size.
    pub fn size_bytes(&self) -> usize {
        self.messages.iter().flatten().map(Publication::size_bytes).sum()
    }
}
