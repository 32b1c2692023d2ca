//! What delegates and other shards ask of a leader.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{Blob, Database, Key, MapChanges, WaiterId, Want};

use crate::{Destinations, OriginTag, PreparedPart, Tick, TimeLimit, TxnId};

/// What a shard's leader is asked to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// From the delegate: order, certify and apply this part; or say again how far it has got.
    Part {
        /// The transaction.
        id: TxnId,
        /// All its shards.
        destinations: Destinations,
        /// The receiver's part.
        part: Arc<PreparedPart>,
        /// The history of the receiver's shard that may propose it; see `group/origin.rs`. `None` allows any.
        origin: Option<OriginTag>,
        /// Only a write without a token has one.
        limit: Option<TimeLimit>,
    },
    /// From the delegate: evaluate a part that writes nothing.
    Read(TxnId, Arc<PreparedPart>),
    /// From the delegate: go on keeping the snapshot of keys that this transaction took, or else drop it.
    KeepKeys(TxnId, bool),
    /// From another destination: say how far this transaction has got, or refuse it.
    QueryStatus(TxnId),
    /// An answer to `QueryStatus`: the sender has no record of the transaction, and will never propose it.
    TooOld(TxnId),
    /// An answer to `QueryStatus`: the sender lacks its part, but a large message is arriving from the delegate.
    Arriving(TxnId),
    /// From a delegate: it will not ask about these transactions again.
    Release(Horizon),
    /// From another destination: which of these transactions has your majority seen end?
    AskEnded(Vec<TxnId>),
    /// The answer to `AskEnded`.
    Ended(Vec<TxnId>),
    /// From a delegate: about the turn at this key of its script with this number.
    Turn(Key, u64, TurnStep),
    /// From a delegate: about its blocked clients. An empty one gets an empty [`Ready`](crate::Notice::Ready).
    Await(Vec<Wait>),
    /// From a replica of the same shard, whose changes somebody reads.
    Tick(Tick),
    /// From a node with subscribers.
    Poll(Box<crate::Poll>),
    /// The same for new subscribers, with the first and last slot of each range that they hear, in order.
    Check(Box<(crate::Poll, Vec<[u16; 2]>)>),
    /// From the other end of a move: your shard has refused this flip, so which moves do you know of?
    AskMoves(TxnId),
    /// The answer to `AskMoves`.
    Moves(TxnId, Box<MapChanges>),
    /// From the delegate: evaluate this part of a read of several shards, unless its keys have been written since. Since level 4.
    OptimisticRead(TxnId, Arc<PreparedPart>, Watermark),
}

/// A point in one leader's deliveries. The default is no leader's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermark {
    /// Stands for that leadership.
    pub term: u64,
    /// How many it had made.
    pub deliveries: u64,
    /// The shard's time then.
    pub time_ms: u64,
}

/// A blocked client waits at a key, or does so no longer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedWait", into = "EncodedWait")]
pub struct Wait {
    /// The client.
    pub waiter: WaiterId,
    /// The key.
    pub key: Key,
    /// `None` ends the wait.
    pub want: Option<Want>,
}

/// A waiter's number leaves room for the database.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Wait")]
struct EncodedWait {
    waiter: WaiterId,
    key: Blob,
    want: Option<Want>,
}

impl From<Wait> for EncodedWait {
    fn from(Wait { waiter, key, want }: Wait) -> Self {
        Self { waiter: key.database.pack(waiter), key: key.name, want }
    }
}

impl From<EncodedWait> for Wait {
    fn from(EncodedWait { waiter, key, want }: EncodedWait) -> Self {
        let (database, waiter) = Database::unpack(waiter);
        Self { waiter, key: database.key(key), want }
    }
}

/// What a delegate says about a script's [turn](skein_data::script::Turn).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TurnStep {
    /// It waits for the turn.
    Ask {
        /// Its age.
        waited_us: u32,
        /// How long one of its runs takes.
        running_us: u32,
    },
    /// It is using the turn.
    Keep,
    /// It needs the turn no longer.
    End,
}

impl Request {
    /// The part that it carries, if any.
    #[inline]
    pub fn part(&self) -> Option<&Arc<PreparedPart>> {
        match self {
            Self::Part { part, .. } | Self::Read(_, part) | Self::OptimisticRead(_, part, _) => Some(part),
            _ => None,
        }
    }

    /// Whether it carries a [sparse](PreparedPart::is_sparse) part.
    pub fn is_sparse(&self) -> bool {
        self.part().is_some_and(|part| part.is_sparse())
    }
}

/// The transactions that a delegate is done with: all before `next`, but for the few that it still awaits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Horizon {
    /// The id that the delegate will use next.
    pub next: TxnId,
    /// The sequence numbers that it still awaits in the same incarnation, in ascending order.
    pub awaited: Vec<u64>,
}

impl Horizon {
    /// Whether the delegate is done with `id`, which must have the same issuer.
    #[inline]
    pub fn covers(&self, id: TxnId) -> bool {
        let is_awaited = || {
            // Nearly all that it covers are older than all that it awaits.
            id.incarnation == self.next.incarnation
                && self.awaited.first().is_some_and(|&first| first <= id.sequence)
                && self.awaited.binary_search(&id.sequence).is_ok()
        };
        id < self.next && !is_awaited()
    }

    /// The horizon that covers what either does. A lower one can still add to a higher one, if a later process sends it for
    /// what a former one awaited.
    pub fn union(&self, other: &Self) -> Self {
        let (low, high) = if self.next < other.next { (self, other) } else { (other, self) };
        let mut awaited = high.awaited.clone();
        awaited.retain(|&sequence| !low.covers(TxnId { sequence, ..high.next }));
        Self { next: high.next, awaited }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    #[test]
    fn a_lower_horizon_releases_what_a_higher_one_awaits() {
        let delegate = NodeId { shard: 0, replica: 0 };
        let id = |sequence| TxnId { delegate, origin: OriginTag::default(), incarnation: 1, sequence };
        let (high, low) =
            (Horizon { next: id(9), awaited: vec![5, 7] }, Horizon { next: id(6), awaited: vec![] });
        assert_eq!(
            [high.union(&low), low.union(&high)],
            [(); 2].map(|()| Horizon { next: id(9), awaited: vec![7] })
        );
    }
}
