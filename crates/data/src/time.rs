//! A shard's time, and the deadlines of its keys.

use serde::{Deserialize, Serialize};

use crate::{Blob, Database, Key, Space};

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

/// When a key expires. This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deadline {
    /// This many milliseconds after the transaction's time.
    In(u64),
    /// At this Unix time, in milliseconds.
    At(u64),
    /// The same for a key's [`Set`](crate::ExpiryOp::Set), which then leaves a missing key untouched if that time has passed. With `At` it
    /// counts as deleted. It needs level 5.
    Until(u64),
}

/// A key and a deadline that was set on it. A key is *due* once its deadline has passed and until it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedDue", into = "EncodedDue")]
pub struct Due {
    /// In the shard's time.
    pub deadline_ms: u64,
    /// The key.
    pub key: Key,
}

/// Only deadlines that have passed are written, and those leave room for the database.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Due")]
struct EncodedDue {
    deadline_ms: u64,
    name: Blob,
}

impl From<Due> for EncodedDue {
    fn from(Due { deadline_ms, key }: Due) -> Self {
        Self { deadline_ms: key.database.pack(deadline_ms), name: key.name }
    }
}

impl From<EncodedDue> for Due {
    fn from(EncodedDue { deadline_ms, name }: EncodedDue) -> Self {
        let (database, deadline_ms) = Database::unpack(deadline_ms);
        Self { deadline_ms, key: database.key(name) }
    }
}

impl Due {
    /// Its entry in the expiry index. The entries' names sort by deadline.
    pub fn entry(&self) -> Key {
        Space::Deadline
            .of(self.key.database)
            .key([&self.deadline_ms.to_be_bytes()[..], &self.key.name].concat())
    }

    /// What the entry with this name stands for.
    pub fn of_entry(database: Database, name: &[u8]) -> Self {
        let (deadline_ms, name) = Self::in_entry(name);
        Self { deadline_ms, key: database.key(name) }
    }

    /// The deadline and the key's name in the name of an entry.
    pub fn in_entry(name: &[u8]) -> (u64, &[u8]) {
        let (deadline_ms, name) = name.split_first_chunk().expect("an entry begins with its deadline");
        (u64::from_be_bytes(*deadline_ms), name)
    }
}
