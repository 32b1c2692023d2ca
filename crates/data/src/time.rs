//! A shard's time, and the deadlines of its keys.

use serde::{Deserialize, Serialize};

use crate::{Blob, Key, Space};

/// A shard's time, as one transaction sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardTime {
    /// In milliseconds.
    pub now_ms: u64,
    /// The offset from Unix time to the shard's time, according to the leader's wall clock.
    pub offset_ms: i64,
}

/// How closely a step shows its shard's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Precision {
    /// Only a bound on it.
    Bound,
    /// To a second, as `TTL` does.
    Seconds,
    /// Exactly, as `PTTL` does.
    Millis,
}

impl ShardTime {
    /// The Unix time by the leader's wall clock, in milliseconds.
    pub fn unix_ms(self) -> u64 {
        self.now_ms.saturating_add_signed(self.offset_ms.saturating_neg())
    }
}

/// When a key expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deadline {
    /// This many milliseconds after the transaction's time.
    In(u64),
    /// At this Unix time, in milliseconds.
    At(u64),
}

/// A key and a deadline that was set on it. A key is *due* once its deadline has passed and until it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Due {
    /// In the shard's time.
    pub deadline_ms: u64,
    /// The key's name.
    pub name: Blob,
}

impl Due {
    /// Its entry in the expiry index. The entries' names sort by deadline.
    pub fn entry(&self) -> Key {
        Key {
            space: Space::Deadline,
            name: [&self.deadline_ms.to_be_bytes()[..], &self.name].concat().into(),
        }
    }

    /// The deadline and the key's name in the name of an entry.
    pub fn in_entry(name: &[u8]) -> (u64, &[u8]) {
        let (deadline_ms, name) = name.split_first_chunk().expect("an entry begins with its deadline");
        (u64::from_be_bytes(*deadline_ms), name)
    }
}
