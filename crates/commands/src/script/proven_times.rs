//! Which lifetimes a script that only reads may count from the times in a stale answer.
//!
//! A shard vouches only for what the attempt asked it. Otherwise the time that it reports can be a little before or after the
//! moment that the answer shows.

use std::collections::BTreeSet;

use skein_data::{Blob, Key, Op, Precision, ShardId, SlotMap, Step, Value};

use super::read_cache::ReadCache;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ProvenTimes {
    /// The shard whose time is exact.
    exact: Option<ShardId>,
    /// The keys and the fields whose `TTL`s are right.
    ttls: BTreeSet<(Key, Option<Blob>)>,
    /// The fields that are rightly found there or gone. A key without a name stands for all of its hash.
    fields: BTreeSet<(Key, Option<Blob>)>,
}

fn subject(step: &Step) -> (Key, Option<Blob>) {
    (step.key.clone(), if let Op::FieldExpiry(on) = &step.op { Some(on.0.clone()) } else { None })
}

impl ProvenTimes {
    /// For the answer to an attempt with these steps. It `is_read` if it cannot write.
    pub fn new(steps: &[Step], is_read: bool, slots: &SlotMap) -> Self {
        let showing = |precision| steps.iter().filter(move |step| step.shows_time() == Some(precision));
        let shard = |step: &Step| slots.shard_of(&step.key);
        let is_alone = |first: &ShardId| is_read && steps.iter().all(|step| shard(step) == *first);
        // A write could hide a field from later steps.
        let reads = if steps.iter().any(|step| step.op.writes()) { &[] } else { steps };
        Self {
            fields: reads
                .iter()
                .filter_map(|it| Some((it.key.clone(), it.op.on_fields()?.cloned())))
                .collect(),
            exact: showing(Precision::Millis).next().map(shard).or(steps.first().map(shard).filter(is_alone)),
            ttls: showing(Precision::Seconds).map(subject).collect(),
        }
    }

    /// Whether these steps rightly find fields with deadlines there or gone. An answer that was cut short may not have come to any.
    pub fn covers_fields(&self, steps: &[Step], cache: &ReadCache) -> bool {
        steps.iter().all(|Step { key, op, .. }| {
            let Some(name) = op.on_fields() else { return true };
            let record = cache.records(key).and_then(|records| records.record.as_ref());
            let is_proven = |name: Option<&Blob>| self.fields.contains(&(key.clone(), name.cloned()));
            !record.is_some_and(|record| matches!(record.value, Value::TimedHash(_)))
                || (!cache.is_truncated && (is_proven(None) || is_proven(name)))
        })
    }

    /// Whether this `TTL` or `PTTL` is right.
    pub fn covers(&self, step: &Step, slots: &SlotMap) -> bool {
        self.exact == Some(slots.shard_of(&step.key))
            || (step.shows_time() == Some(Precision::Seconds) && self.ttls.contains(&subject(step)))
    }
}
