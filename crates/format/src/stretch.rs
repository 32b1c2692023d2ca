//! What a replica tells its host about a stretch of the committed log, while the shard records its changes.

use serde::{Deserialize, Serialize};

use crate::{Ballot, Index, OriginTag};

/// A request to a leader, for an [`Entry::Tick`](crate::Entry::Tick).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tick {
    /// The least that the shard's clock is to be.
    pub at_least: u64,
    /// For how long all replicas are to go on recording changes.
    pub keep_ms: u64,
    /// A random number by which the sender knows its tick in the log, or 0.
    pub nonce: u64,
}

/// A place between two blocks of a shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    /// The block before it.
    pub index: Index,
    /// No timestamp before it has a larger counter.
    pub highest: u64,
}

/// Consecutive blocks of a shard's committed log. This is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The shard's origin.
    pub origin: OriginTag,
    /// Where it begins.
    pub from: Edge,
    /// Where it ends. The other fields hold there.
    pub to: Edge,
    /// The **resolved timestamp**: every later delivery has a larger counter.
    pub resolved: u64,
    /// Whether the shard owns any slot.
    pub has_slots: bool,
    /// The shard's time.
    pub now_ms: u64,
    /// The same as a Unix time, by a leader's wall clock.
    pub unix_ms: u64,
    /// The shard may have forgotten the tokens that were sent before this.
    pub token_floor_ms: u64,
    /// The last [nonce](Tick::nonce) that this process has applied.
    pub nonce: u64,
    /// The ballot of its last block. It only tells the host where to begin a new frame.
    #[serde(skip)]
    pub ballot: Ballot,
    /// Its [receipts](skein_data::Change::receipt) are recorded too, as they are from level 3. A frame's head says so after all else.
    #[serde(skip)]
    pub has_receipts: bool,
    /// The host is to [note what its changes have read](skein_data::Change::note_reads), as it does from level 5.
    #[serde(skip)]
    pub notes_reads: bool,
}
