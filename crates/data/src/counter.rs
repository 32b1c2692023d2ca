//! Adding to a counter.

use crate::executor::format_integer;
use crate::record::counter;
use crate::{Applied, Key, Op, Part, Record, StepError, Timestamp, Value, Version};

/// The record that an add of `n` leaves. Adds give the same record in any order.
#[inline]
pub(crate) fn added(old: Option<&Record>, n: i64, timestamp: Timestamp) -> Result<Record, StepError> {
    let sum = counter(old)?.checked_add(n).ok_or(StepError::Overflow)?;
    let (before, deadline_ms) = old.map(|old| (old.version, old.deadline_ms)).unwrap_or_default();
    let version = Version { latest: before.latest.max(timestamp), adds: before.adds + 1 };
    Ok(Record { value: Value::String(format_integer(sum)), version, deadline_ms })
}

impl Applied {
    /// Works out again what `part` writes to a key that it [only counts with](crate::Claim::Count), now that the key has this record.
    /// Returns `None`, and must then be discarded, if an add fails.
    pub fn redo_adds(
        &mut self,
        part: &Part,
        key: &Key,
        record: Option<&Record>,
        timestamp: Timestamp,
    ) -> Option<()> {
        let Some((_, written)) = self.writes.iter_mut().find(|(other, _)| other == key) else {
            return Some(());
        };
        *written = None;
        for step in &part.steps {
            if let Op::Add(n) = step.op
                && step.key == *key
            {
                *written = Some(added(written.as_ref().or(record), n, timestamp).ok()?);
            }
        }
        written.as_ref().map(drop)
    }
}
