//! What a blocked client waits for.

use serde::{Deserialize, Serialize};

use crate::{Blob, Key, StreamId, Value, ValueType};

/// Names a blocked client on its node.
pub type WaiterId = u64;

/// What a key must hold for a blocked command to succeed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Want {
    /// An element of a list.
    Element,
    /// A member of a sorted set.
    Member,
    /// An entry of a stream, with a greater id.
    EntryAfter(StreamId),
    /// An entry that is new to the consumer group with this name. The end of that group also ends the wait.
    NewTo(Blob),
}

/// A key, and what is wanted of it.
pub type AwaitedKey = (Key, Want);

/// What a value has for those who wait.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Offer {
    /// So many of these. Each can be taken once.
    ToTake(Want, u64),
    /// The entries of a stream up to this id. Everybody can read them.
    ToRead(StreamId),
}

impl Offer {
    /// `None` for a type that nobody waits for.
    pub fn of(value: &Value) -> Option<Self> {
        match (value, value.kind()) {
            (Value::Stream(stream), _) => Some(Self::ToRead(stream.state.counters.last_id)),
            (Value::Collection(list), ValueType::List) => Some(Self::ToTake(Want::Element, list.elements())),
            (Value::Collection(set), ValueType::SortedSet) => {
                Some(Self::ToTake(Want::Member, set.elements()))
            }
            _ => None,
        }
    }
}
