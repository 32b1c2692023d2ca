//! The operations on consumer groups, as the log stores them.

use serde::{Deserialize, Serialize};

use crate::limits::ELEMENT_OVERHEAD_BYTES;
use crate::{Blob, GroupPosition, Output, PendingEntry, StreamId};

/// An operation on one group of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupOp {
    /// The group's name.
    pub group: Blob,
    /// What to do.
    pub action: GroupAction,
    /// The Unix time of a script's run, which is trusted as that of a [pinned id](crate::NewId::Pinned) is.
    pub pinned_ms: Option<u64>,
}

/// The group must exist, unless the action says otherwise. Outputs are nested as Redis's replies are, without the names in maps.
/// This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupAction {
    /// Outputs `Nil`.
    Check,
    /// Outputs `Nil`. The group must not exist.
    Create {
        /// Where it begins.
        start: GroupStart,
        /// Whether a missing key becomes a stream.
        creates_stream: bool,
    },
    /// Outputs `Nil`.
    Move(GroupStart),
    /// Outputs 1 if the group existed, else 0.
    Destroy,
    /// Outputs 1 if it is new, else 0.
    AddConsumer(Blob),
    /// Outputs how many pending entries have gone with it.
    RemoveConsumer(Blob),
    /// Outputs the next entries that are new to the group.
    ReadNew {
        /// Who gets them.
        consumer: Blob,
        /// The most entries.
        limit: u64,
        /// It stops before an entry that would make the output larger, unless that is the first.
        max_bytes: u32,
        /// Whether they become pending.
        needs_ack: bool,
    },
    /// Outputs a consumer's pending entries again. One that the stream has lost has `Nil` for its names and values.
    ReadAgain {
        /// Who has them.
        consumer: Blob,
        /// They have greater ids.
        after: StreamId,
        /// The most entries.
        limit: u64,
    },
    /// Outputs how many of these were pending, which is 0 without the group.
    Acknowledge(Vec<StreamId>),
    /// Outputs the number of pending entries, their first and last id, and the consumers that have any, each with its number as text.
    Summary,
    /// Outputs pending entries, each as its id, its consumer, its idle time and its number of deliveries.
    Pending {
        /// The least id.
        first: StreamId,
        /// The greatest id.
        last: StreamId,
        /// The most entries.
        limit: u64,
        /// Those delivered since are left out.
        min_idle_ms: u64,
        /// Only its entries.
        consumer: Option<Blob>,
    },
    /// Outputs the entries that it has claimed. Those that the stream has lost cease to be pending.
    Claim {
        /// Who claims.
        by: Claimant,
        /// Which entries.
        ids: Vec<StreamId>,
        /// What else it does.
        options: ClaimOptions,
    },
    /// Outputs the id to go on from, the entries that it has claimed, and the ids of those that the stream has lost.
    ClaimFrom {
        /// Who claims.
        by: Claimant,
        /// The least id.
        first: StreamId,
        /// The most entries of both kinds. It looks at ten times as many.
        limit: u64,
    },
    /// Outputs each consumer's name, number of pending entries and idle time.
    Consumers,
    /// Gives a consumer these pending entries, whether or not the stream has them. Outputs `Nil`.
    Restore {
        /// It is created if need be.
        consumer: Blob,
        /// Replaces the time at which it was last seen.
        seen_ms: Option<u64>,
        /// In any order.
        pending: Vec<PendingEntry>,
    },
    /// Outputs 1 if any entry is new to the group, else 0.
    Peek,
    /// Some [`Consumers`](Self::Consumers), in the order of their creation.
    SomeConsumers {
        /// They follow this one, or begin with the first if the group lacks it.
        after: Option<Blob>,
        /// The most consumers.
        limit: u64,
    },
}

/// Where a group is to go on reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupStart {
    /// `None` for the stream's last id.
    pub after: Option<StreamId>,
    /// See [`GroupPosition::entries_read`].
    pub entries_read: Option<u64>,
}

/// A consumer that takes pending entries over.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claimant {
    /// Its name.
    pub consumer: Blob,
    /// It leaves those that were delivered since.
    pub min_idle_ms: u64,
    /// It gets only their ids, which does not count as a delivery.
    pub only_ids: bool,
}

/// The options of `XCLAIM`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClaimOptions {
    /// The entries count as delivered this long ago.
    pub idle_ms: u64,
    /// Or else at this Unix time, if it has come.
    pub delivered_ms: Option<u64>,
    /// Replaces their numbers of deliveries.
    pub deliveries: Option<u64>,
    /// It also claims entries that are not pending.
    pub forces: bool,
    /// Raises the group's last id.
    pub last_id: StreamId,
}

/// What to output of all groups of a stream, in the order of their names. This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupsQuery {
    /// What `XINFO GROUPS` shows.
    Figures,
    /// What `XINFO STREAM FULL` shows, with up to this many pending entries of each group and consumer.
    Details(u64),
    /// One string, for [`GroupContents::from_output`].
    Contents,
    /// As [`Figures`](Self::Figures), but no lag includes trimmed entries.
    CountedFigures,
    /// The same for [`Details`](Self::Details).
    CountedDetails(u64),
    /// The [`CountedFigures`](Self::CountedFigures) of some groups.
    SomeFigures {
        /// How many come before them.
        offset: u64,
        /// The most groups.
        limit: u64,
    },
}

/// Everything in a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupContents {
    /// No other group of its stream has it.
    pub name: Blob,
    /// How far it has read.
    pub position: GroupPosition,
    /// They have distinct names, and no pending entry in common.
    pub consumers: Vec<ConsumerContents>,
}

/// Everything that a group knows of a consumer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConsumerContents {
    /// Its name.
    pub name: Blob,
    /// The Unix time at which it was last seen.
    pub seen_ms: u64,
    /// In the order of their ids.
    pub pending: Vec<PendingEntry>,
}

impl GroupOp {
    #[inline(always)]
    pub(super) fn writes(&self) -> bool {
        use GroupAction::{Check, Consumers, Peek, Pending, SomeConsumers, Summary};
        !matches!(self.action, Check | Summary | Pending { .. } | Consumers | Peek | SomeConsumers { .. })
    }

    pub(super) fn payload_bytes(&self) -> usize {
        use GroupAction::*;
        let (consumer, elements) = match &self.action {
            Check | Create { .. } | Move(_) | Destroy | Summary | Consumers | Peek => (None, 0),
            AddConsumer(consumer) | RemoveConsumer(consumer) => (Some(consumer), 0),
            ReadNew { consumer, .. } | ReadAgain { consumer, .. } => (Some(consumer), 0),
            Acknowledge(ids) => (None, ids.len()),
            Pending { consumer, .. } | SomeConsumers { after: consumer, .. } => (consumer.as_ref(), 0),
            Claim { by, ids, .. } => (Some(&by.consumer), ids.len()),
            ClaimFrom { by, .. } => (Some(&by.consumer), 0),
            Restore { consumer, pending, .. } => (Some(consumer), pending.len()),
        };
        self.group.len() + consumer.map_or(0, |name| name.len()) + ELEMENT_OVERHEAD_BYTES * elements
    }
}

impl GroupContents {
    /// From the output of [`GroupsQuery::Contents`].
    pub fn from_output(output: &Output) -> Option<Vec<Self>> {
        postcard::from_bytes(output.string()?).ok()
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        let bytes = |it: &ConsumerContents| it.name.len() + ELEMENT_OVERHEAD_BYTES * (1 + it.pending.len());
        ELEMENT_OVERHEAD_BYTES + self.name.len() + self.consumers.iter().map(bytes).sum::<usize>()
    }
}
