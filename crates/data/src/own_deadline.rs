//! A key's own deadline, which is not its record's if fields of a hash end sooner.

use std::sync::Arc;

use crate::layout::{HashTimes, Scale, TimedHash};
use crate::{Collection, Record, ShardTime, Value};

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
}

impl Value {
    /// The value and the deadline of a record that had `record_deadline_ms`, once its key's own deadline is `own_ms`. All three are as stored.
    pub(crate) fn with_own_deadline(
        self,
        record_deadline_ms: Option<u64>,
        own_ms: Option<u64>,
        time: ShardTime,
    ) -> (Self, Option<u64>) {
        let Self::TimedHash(hash) = self else { return (self, own_ms) };
        let scale = hash.scale(record_deadline_ms);
        let times = HashTimes { own: own_ms.map(|ms| scale.to_hash(time.of_stored(ms))), ..hash.times };
        TimedHash::seal(hash.collection.clone(), times, scale)
    }
}

impl Record {
    /// The deadline that `TTL` tells of, in the shard's time. Those of a hash's fields do not count.
    #[inline]
    pub fn own_deadline_ms(&self, time: ShardTime) -> Option<u64> {
        self.stored_own_deadline_ms().map(|stored_ms| time.of_stored(stored_ms))
    }

    /// The same as it is stored.
    #[inline]
    pub(crate) fn stored_own_deadline_ms(&self) -> Option<u64> {
        match &self.value {
            Value::TimedHash(hash) => hash.times.own.map(|own| hash.scale(self.deadline_ms).to_shard(own)),
            _ => self.deadline_ms,
        }
    }

    /// When nothing is left of the key, if ever, in the shard's time.
    #[inline]
    pub fn end_ms(&self, time: ShardTime) -> Option<u64> {
        match &self.value {
            Value::TimedHash(hash) => Some(self.deadline_ms?.saturating_add(hash.ends_after_ms?)),
            _ => self.deadline_ms.map(|stored_ms| time.of_stored(stored_ms)),
        }
    }
}
