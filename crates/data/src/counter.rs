//! Adding to a counter.

use crate::executor::added;
use crate::{Applied, Key, Op, Part, Record, Timestamp};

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
