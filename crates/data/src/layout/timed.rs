//! The header of a hash in which some fields have deadlines. See `journal/field-lifetimes.md`.
//!
//! Its record's deadline is the next time at which anything in it is due. So it is indexed, postponed and dated like any key with a lifetime.
//! All its other times are on a scale of its own, which only that deadline ties to the shard's. A move or a restore that shifts the one shifts all.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Collection;
use crate::executor::END_OF_TIME_MS;
use crate::{Record, Value};

/// What such a hash keeps under its own key. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimedHash {
    /// How long after its record's deadline nothing is left of it, if ever. It comes first, so that a store need not decode the rest.
    ends_after_ms: Option<u64>,
    pub(crate) times: HashTimes,
    /// Its table is that of any hash. Its tree holds the deadlines.
    pub(crate) collection: Collection,
}

/// On the hash's scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct HashTimes {
    /// The deadline of the key itself.
    pub own: Option<i64>,
    /// When fields are next removed.
    pub fields_due: i64,
    /// The last deadline, if every field has one.
    pub fields_end: Option<i64>,
    /// No field is removed before this, because several are to go together then.
    pub not_before: i64,
}

/// What must be added to a time of the shard, to put it on a hash's scale.
#[derive(Clone, Copy, Default)]
pub(crate) struct Scale(i64);

impl Scale {
    pub fn to_hash(self, shard_ms: u64) -> i64 {
        (shard_ms.min(END_OF_TIME_MS) as i64).saturating_add(self.0)
    }

    pub fn to_shard(self, time: i64) -> u64 {
        time.saturating_sub(self.0).max(0) as u64
    }
}

impl HashTimes {
    fn due(self) -> i64 {
        self.fields_due.min(self.own.unwrap_or(i64::MAX))
    }
}

impl TimedHash {
    /// The value and the deadline of its record.
    pub(crate) fn seal(collection: Collection, times: HashTimes, scale: Scale) -> (Value, Option<u64>) {
        let end = times.own.into_iter().chain(times.fields_end).min();
        let ends_after_ms = end.map(|end| end.saturating_sub(times.due()).max(0) as u64);
        (
            Value::TimedHash(Arc::new(Self { ends_after_ms, times, collection })),
            Some(scale.to_shard(times.due())),
        )
    }

    pub(crate) fn scale(&self, record_deadline_ms: Option<u64>) -> Scale {
        Scale(self.times.due().saturating_sub(record_deadline_ms.unwrap_or(0) as i64))
    }
}

impl Value {
    /// The value and the deadline of a record that had `record_deadline_ms`, once its key's own deadline is `own_ms`.
    pub(crate) fn with_own_deadline(
        self,
        record_deadline_ms: Option<u64>,
        own_ms: Option<u64>,
    ) -> (Self, Option<u64>) {
        let Self::TimedHash(hash) = self else { return (self, own_ms) };
        let scale = hash.scale(record_deadline_ms);
        let times = HashTimes { own: own_ms.map(|ms| scale.to_hash(ms)), ..hash.times };
        TimedHash::seal(hash.collection.clone(), times, scale)
    }
}

impl Record {
    /// The deadline that `TTL` tells of. Those of a hash's fields do not count.
    #[inline]
    pub fn own_deadline_ms(&self) -> Option<u64> {
        match &self.value {
            Value::TimedHash(hash) => hash.times.own.map(|own| hash.scale(self.deadline_ms).to_shard(own)),
            _ => self.deadline_ms,
        }
    }

    /// When nothing is left of the key, if ever.
    #[inline]
    pub fn end_ms(&self) -> Option<u64> {
        match &self.value {
            Value::TimedHash(hash) => Some(self.deadline_ms?.saturating_add(hash.ends_after_ms?)),
            _ => self.deadline_ms,
        }
    }
}
