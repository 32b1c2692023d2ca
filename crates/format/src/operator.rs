//! What a replica and an operator's tools say to each other. These travel by name, in JSON or in the config.

use std::fmt;

use serde::{Deserialize, Serialize};
use skein_data::ShardId;

use crate::{Destinations, Index, NodeId};

/// Which transactions wait for one another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Only those that conflict.
    #[default]
    #[serde(rename = "conflict-aware")]
    ConflictAware,
    /// All that share a shard. One stalled shard soon stalls them all; this is kept to show the difference.
    #[serde(rename = "total-order")]
    Total,
}

/// What a replica does for its shard, as far as it knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It leads and serves, unless a higher ballot exists that it has not heard of.
    Leader,
    /// It follows a leader, or is looking for one.
    Follower,
    /// It has started, and cannot be counted on yet.
    #[default]
    Recovering,
}

impl Role {
    /// The word that operators see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Leader => "leader",
            Self::Follower => "follower",
            Self::Recovering => "recovering",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// A replica's disk lacked committed blocks that the replica had acked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLoss {
    /// The disk was empty, or in quarantine. Otherwise it was an old copy.
    pub was_empty: bool,
    /// How far a peer knows the replica to have saved the log.
    pub acked_index: Index,
    /// How far the log on this disk had reached.
    pub found_index: Index,
}

impl fmt::Display for DiskLoss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { was_empty, acked_index, found_index } = self;
        let how = if *was_empty { "an empty disk" } else { "a disk that was rolled back" };
        write!(
            f,
            "started with {how}: its log reached block {found_index}, but it had saved block {acked_index}"
        )
    }
}

/// A shard's new leader lacks a block that a majority had acked. More of the shard's disks were rolled
/// back or lost than it tolerates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRegression {
    /// The shard.
    pub shard: ShardId,
    /// How far this node had seen a majority of it ack the log.
    pub seen_index: Index,
    /// A block that a new leader has written.
    pub claimed_index: Index,
}

impl fmt::Display for LogRegression {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shard, seen_index, claimed_index } = self;
        write!(
            f,
            "saw shard {shard} lose commits: its log had reached block {seen_index}, and a new leader wrote block \
             {claimed_index}; transactions with other shards may be half applied"
        )
    }
}

/// How far a learner has come with copying from its predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LearnerState {
    /// The predecessor does not answer.
    NoAnswer,
    /// Its disk is full or hangs, so it could not do the predecessor's work.
    BadDisk,
    /// It is copying a snapshot or the log.
    Copying,
    /// It has all the committed data, and keeps up.
    CaughtUp,
    /// It takes over as soon as the predecessor has had time to drain its clients.
    Promoted,
}

/// Asks a leader to give some of its slots to another shard. It moves the first of them, and as many more as it can copy in a few seconds.
/// From level 4 it need own only the first, and passes over those of other shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveOrder {
    /// The first slot.
    pub first: u16,
    /// The last slot.
    pub last: u16,
    /// The target.
    pub to: ShardId,
    /// How fast the stored rows may be copied. Those that are written meanwhile do not count.
    pub bytes_per_s: u64,
}

/// What an order has achieved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveReport {
    /// The last slot that has moved.
    pub last: u16,
    /// The rows that were copied.
    pub rows: u64,
    /// Their size.
    pub bytes: u64,
    /// The time from asking for the seal until the source knew of the flip.
    pub pause_us: u64,
}

/// What a request has waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// To be sent: behind other requests, for a window or a leader, or in earlier attempts.
    Queue,
    /// A leader's proposal.
    Proposal,
    /// A leader's vote, or its evaluation of a read. Both wait for conflicting transactions.
    Locks,
    /// This leader's next round.
    Batch,
    /// A majority of a leader's shard, to save the request or to confirm the read.
    Majority,
    /// Anything after those, such as another node's answer to a read.
    Answer,
}

/// One span of a [`Trace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// What was awaited.
    pub stage: Stage,
    /// The node that it was awaited from.
    pub node: NodeId,
    /// For how long.
    pub wait_us: u64,
}

/// One request, from its admission until its answer is known.
#[derive(Clone, Debug)]
pub struct Trace {
    /// Its shards.
    pub shards: Destinations,
    /// Whether it bypassed the log.
    pub is_read: bool,
    /// Its waits, in order.
    pub spans: Vec<Span>,
}
