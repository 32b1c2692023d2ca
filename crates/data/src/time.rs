//! A shard's time, and the deadlines of its keys.
//!
//! A record's **stored deadline** is a time of its shard, or else a Unix time with the top bit set. The shard's time can stand still in
//! an outage, and Unix time does not. Stored deadlines can only be tested for equality, and [`ShardTime::of_stored`] says when one is due.

use serde::{Deserialize, Serialize};

use crate::{Blob, Database, Key, Level, Space};

/// Marks a stored deadline as a Unix time. It needs level 5.
const UNIX: u64 = 1 << 63;
/// The same in an [`EncodedDue`].
const ENCODED_UNIX: u64 = 1 << 59;

/// No Unix time from this one on, in the year 2248, is stored as such.
pub const UNIX_DEADLINES_END_MS: u64 = 1 << 43;

/// The Unix time that a stored deadline stands for, if it is one.
#[inline]
pub fn unix_deadline_ms(stored_ms: u64) -> Option<u64> {
    (stored_ms & !(UNIX_DEADLINES_END_MS - 1) == UNIX).then_some(stored_ms & !UNIX)
}

/// A stored deadline on a shard whose time is ahead by `by_ms`.
pub fn shifted_deadline_ms(stored_ms: u64, by_ms: i64) -> u64 {
    match unix_deadline_ms(stored_ms) {
        Some(_) => stored_ms,
        None => stored_ms.saturating_add_signed(by_ms).min(END_OF_TIME_MS),
    }
}

/// No deadline is later.
pub(crate) const END_OF_TIME_MS: u64 = i64::MAX as u64;

/// A shard's time, as one transaction sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardTime {
    /// In milliseconds.
    pub now_ms: u64,
    /// The offset from Unix time to the shard's time. From level 5 on it moves only as far as a majority's wall clocks agree.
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
    /// A time that is the Unix time too.
    pub fn at(now_ms: u64) -> Self {
        Self { now_ms, offset_ms: 0 }
    }

    /// The shard's time at which a stored deadline is due.
    #[inline]
    pub fn of_stored(self, stored_ms: u64) -> u64 {
        unix_deadline_ms(stored_ms).map_or(stored_ms, |unix_ms| unix_ms.saturating_add_signed(self.offset_ms))
    }

    /// Whether a stored deadline is due.
    #[inline]
    pub fn has_passed(self, stored_ms: u64) -> bool {
        self.of_stored(stored_ms) <= self.now_ms
    }

    /// How a key's deadline is stored if it is given now.
    pub fn to_stored(self, deadline: Deadline) -> u64 {
        let time_ms = match deadline {
            Deadline::Until(unix_ms @ ..UNIX_DEADLINES_END_MS) => return UNIX | unix_ms,
            Deadline::In(lifetime_ms) => self.now_ms.saturating_add(lifetime_ms),
            Deadline::At(unix_ms) | Deadline::Until(unix_ms) => unix_ms.saturating_add_signed(self.offset_ms),
        };
        time_ms.min(END_OF_TIME_MS)
    }

    /// The Unix time, in milliseconds.
    pub fn unix_ms(self) -> u64 {
        self.now_ms.saturating_add_signed(self.offset_ms.saturating_neg())
    }
}

/// When a key expires. This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deadline {
    /// This many milliseconds after the transaction's time.
    In(u64),
    /// After as long as it is from the transaction's time to this Unix time, in milliseconds.
    At(u64),
    /// At this Unix time, which is stored as such. If it has passed, a [`Set`](crate::ExpiryOp::Set) leaves a missing key untouched, which with `At`
    /// counts as deleted. It is not for fields, and needs level 5.
    Until(u64),
}

impl Deadline {
    /// The form that a key's deadline has at this level.
    pub fn of_key(self, level: Level) -> Self {
        match self {
            Self::At(unix_ms) if level >= Level::FIXES => Self::Until(unix_ms),
            other => other,
        }
    }
}

/// A key and a deadline that was set on it. A key is *due* once its deadline has passed and until it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedDue", into = "EncodedDue")]
pub struct Due {
    /// As it is stored.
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
        let deadline_ms = unix_deadline_ms(deadline_ms).map_or(deadline_ms, |unix_ms| ENCODED_UNIX | unix_ms);
        Self { deadline_ms: key.database.pack(deadline_ms), name: key.name }
    }
}

impl From<EncodedDue> for Due {
    fn from(EncodedDue { deadline_ms, name }: EncodedDue) -> Self {
        let (database, deadline_ms) = Database::unpack(deadline_ms);
        let deadline_ms = deadline_ms ^ if deadline_ms & ENCODED_UNIX == 0 { 0 } else { ENCODED_UNIX | UNIX };
        Self { deadline_ms, key: database.key(name) }
    }
}

impl Due {
    /// Its entry in the expiry index. The entries' names sort by stored deadline.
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
