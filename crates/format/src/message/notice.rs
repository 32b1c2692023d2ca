//! What a leader tells a delegate besides outcomes.

use serde::{Deserialize, Serialize};
use skein_data::{Key, SlotRange, WaiterId};

use crate::{TxnId, Watermark};

/// A leader's advice to a delegate. No outcome depends on it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Notice {
    /// A key is congested. This refuses a read, but is only a warning for a transaction.
    Contended(TxnId, Contention),
    /// Asks a delegate for a [`Request::Release`](crate::Request::Release). This is the latest of its transactions that the sender remembers.
    AskRelease(TxnId),
    /// The shard takes no more data for now.
    ShardFull,
    /// The leader abandons this transaction, which writes too much for the shard's small disks.
    ExceedsMargin(TxnId),
    /// The leader abandons this transaction, whose next attempt must announce a verdict of this size.
    LargeReply(TxnId, u32),
    /// The leader abandons this transaction, because one of its keys ended or a `TTL` changed while it was being dated.
    Outdated(TxnId),
    /// The leader does not serve all the keys of this request, and knows this of their owners.
    Moved(TxnId, Vec<SlotRange>),
    /// The delegate's script with this number has its turn at the key.
    Turn(Key, u64),
    /// A key that these clients [wait](crate::Wait) at has something for them.
    Ready(Vec<WaiterId>),
    /// For a node with subscribers.
    Polled(Box<crate::Polled>),
    /// No majority has answered the leader for longer than a failover takes, so it cannot confirm reads.
    NoMajority,
    /// The leader ignores this transaction's part, which a horizon covers. That horizon may never commit, and the leader may have been
    /// deposed, so this says nothing of the outcome.
    Released(TxnId),
    /// For the delegate's next [optimistic reads](crate::Request::OptimisticRead). Since level 4.
    Watermark(Watermark),
    /// Such a read has failed, for its keys may have been written since its watermark. Since level 4.
    Changed {
        /// The read.
        id: TxnId,
        /// The present one.
        watermark: Watermark,
        /// A key whose write is still under way, by its [index](skein_data::Part::key) in the part.
        being_written: Option<u32>,
    },
    /// As [`Polled`](Self::Polled), but the log may lack keyspace events after the poll's bookmark. Since level 5.
    PolledPastGap(Box<crate::Polled>),
}

/// A leader's warning that a request waits, or would wait, too long for one of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contention {
    /// The key's index in the part, as for [`Part::key`](skein_data::Part::key).
    pub at: u32,
    /// For how long a transaction in doubt has held the key. `None` if its queue moves, and is only too long.
    pub stalled_us: Option<u64>,
}
