//! How a node with subscribers reads what a shard has published, and has its subscribers counted.

use serde::{Deserialize, Serialize};
use skein_data::{Handover, MoveId, Publication, ShardId, SlotRange, Topic};

use crate::{Index, OriginTag};

/// What a block of the log has for subscribers.
#[derive(Clone, Debug, Default)]
pub struct Published {
    /// In order.
    pub messages: Vec<Publication>,
    /// Something was delivered without a record of its keyspace events.
    pub lacks_events: bool,
}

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

/// How the replicas of a shard learn how many subscribers each node has on its channels. It needs level 4.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Counting {
    /// From a node with subscribers, to each replica.
    Report(Box<Report>),
    /// From a replica whose copy of the node's counts is wrong: send those after this topic, or from the first.
    Resend(Option<Box<Topic>>),
    /// From the leader: its copy is as of this report.
    Taken {
        /// The report.
        id: ReportId,
        /// Except for topics that it had no room for.
        is_full: bool,
        /// The slots that it is giving away.
        leaving: Option<Leaving>,
    },
    /// From a leader that is new, or has begun to give slots away: report now.
    Remind(Option<Leaving>),
    /// To that leader: the target of this move has the node's counts.
    Followed(MoveId),
}

/// A move, whose target needs the counts of its slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaving {
    /// Its id.
    pub id: MoveId,
    /// Which slots go where.
    pub handover: Handover,
}

/// Orders the reports of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportId {
    /// A random number.
    pub process: u64,
    /// It rises with each report.
    pub number: u64,
}

/// Some of a node's counts at one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// Its id.
    pub id: ReportId,
    /// Topics, and how many subscribers they have now.
    pub counts: Vec<(Topic, u32)>,
    /// It answers a [`Counting::Resend`]. Then the node has no other topic after the first of these and up to the second.
    pub page: Option<[Option<Topic>; 2]>,
    /// The sum of the [checksums](Topic::checksum) of all its counts there.
    pub checksum: u64,
    /// The leader is to say when it has [taken](Counting::Taken) it.
    pub wants_answer: bool,
}
