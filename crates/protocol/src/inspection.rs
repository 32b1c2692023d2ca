//! What a replica tells an operator who wants to know why things are slow.

use std::fmt;
use std::sync::Arc;

use skein_data::{Key, ShardId};

use crate::{Destinations, Index, NodeId, PreparedPart, TxnId};

/// More detail than [`Status`](crate::Status). Collecting it takes time in proportion to the transactions in flight.
#[derive(Clone, Debug, Default)]
pub struct Inspection {
    /// Whether it leads, or follows a leader that it hears.
    pub has_leader: bool,
    /// If it leads, how its followers keep up.
    pub followers: Vec<Lag>,
    /// How many transactions have waited for longer than the caller's threshold.
    pub stuck_count: usize,
    /// The oldest of them, oldest first.
    pub stuck: Vec<Stuck>,
}

/// A follower as its leader sees it.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    /// The follower.
    pub node: NodeId,
    /// The committed blocks that it has not acked. `None` if it has acked nothing to this leader.
    pub blocks: Option<Index>,
    /// For how long it has said nothing.
    pub silent_us: u64,
    /// It acks, but is not fit to become leader.
    pub is_unfit: bool,
}

/// A transaction that has waited for longer than the threshold.
#[derive(Clone, Debug)]
pub struct Stuck {
    /// Its id.
    pub id: TxnId,
    /// For how long this replica has had it.
    pub age_us: u64,
    /// Its shards.
    pub shards: Destinations,
    /// Those of them whose leaders do not answer this replica.
    pub silent: Vec<ShardId>,
    /// One of its keys.
    pub key: Option<Key>,
    /// What it waits for.
    pub wait_reason: WaitReason,
}

/// A waiting transaction. Only the oldest are expanded into [`Stuck`].
pub(crate) struct Pending {
    pub id: TxnId,
    pub since_us: u64,
    pub shards: Destinations,
    pub part: Arc<PreparedPart>,
    pub wait_reason: WaitReason,
}

/// What a transaction waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// At a leader: the other shards' proposals.
    Proposals,
    /// At a leader: a majority of each shard.
    Acks,
    /// At a leader: a transaction on the same keys.
    Conflict(TxnId),
    /// At a leader: reads of its keys.
    Reads,
    /// At a leader: the other shards' votes.
    Votes,
    /// At its delegate: the outcome.
    Outcome,
}

impl fmt::Display for WaitReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Proposals => f.write_str("another shard's proposal"),
            Self::Acks => f.write_str("a majority's disks"),
            Self::Conflict(other) => write!(f, "{other:?}, on the same keys"),
            Self::Reads => f.write_str("earlier reads of its keys"),
            Self::Votes => f.write_str("another shard's vote"),
            Self::Outcome => f.write_str("its outcome"),
        }
    }
}
