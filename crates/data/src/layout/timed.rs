//! The header of a hash in which some fields have deadlines. See `journal/field-lifetimes.md`.
//!
//! Its record's deadline is the next time at which anything in it is due. So it is indexed and expired like any key with a lifetime.
//! All its other times are on a scale of its own, which only that deadline ties to the shard's. A move or a restore that shifts the one shifts all.

use serde::{Deserialize, Serialize};

use super::Collection;

/// What such a hash keeps under its own key. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimedHash {
    /// How long after its record's deadline nothing is left of it, if ever. It comes first, so that a store need not decode the rest.
    pub(crate) ends_after_ms: Option<u64>,
    pub(crate) times: HashTimes,
    /// Its table is that of any hash. Its tree holds the deadlines.
    pub(crate) collection: Collection,
}

/// On the hash's scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct HashTimes {
    /// The deadline of the key itself.
    pub own: Option<i64>,
    /// The first deadline of a field.
    pub fields_due: i64,
    /// The last deadline, if every field has one.
    pub fields_end: Option<i64>,
}

/// What must be added to a time of the shard, to put it on a hash's scale.
#[derive(Clone, Copy, Default)]
pub(crate) struct Scale(i64);

impl Scale {
    pub fn to_hash(self, shard_ms: u64) -> i64 {
        i64::try_from(shard_ms).unwrap_or(i64::MAX).saturating_add(self.0)
    }

    pub fn to_shard(self, time: i64) -> u64 {
        time.saturating_sub(self.0).max(0) as u64
    }
}

impl HashTimes {
    pub fn due(self) -> i64 {
        self.fields_due.min(self.own.unwrap_or(i64::MAX))
    }
}

impl TimedHash {
    pub(crate) fn scale(&self, record_deadline_ms: Option<u64>) -> Scale {
        Scale(self.times.due().saturating_sub(record_deadline_ms.unwrap_or(0) as i64))
    }
}
