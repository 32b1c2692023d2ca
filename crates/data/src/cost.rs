//! What running a part costs: the records that it reads and writes, whatever its own size.
//!
//! Only a vote compares a cost with the limit. A logged verdict is [replayed](crate::replay) without one.
//!
//! Votes are not logged, and a new leader must repeat its predecessor's. Commuting adds may create a counter or change its
//! digits in between. So a value no longer than an integer costs the same as no value, and whatever charges for a record, or
//! decides not to, must look only at its [`Cost`]. For the same reason a change to the meter changes the wire and disk formats.

use std::ops::{Add, AddAssign};

use crate::limits::{MAX_COST_BYTES, MAX_INTEGER_BYTES, RECORD_COST_BYTES};
use crate::record::Snapshot;
use crate::{Key, Record, Value};

/// What one run of a part may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// Beyond this the verdict is that the part is too expensive.
    pub limit_bytes: u64,
    /// Beyond this, if it is the smaller, the run gives up without a verdict.
    pub allowance_bytes: u64,
}

impl Budget {
    /// The usual limit. A run with this budget never gives up.
    pub const FULL: Self = Self { limit_bytes: MAX_COST_BYTES, allowance_bytes: u64::MAX };
}

/// Some records that were read or written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// How many.
    pub records: u64,
    /// The size of their keys and values.
    pub bytes: u64,
}

impl Cost {
    /// Of reading or writing one record.
    #[inline]
    pub fn of(key: &Key, record: Option<&Record>) -> Self {
        Self { records: 1, bytes: (key.name.len() + record.map_or(0, Record::size_bytes)) as u64 }
    }

    /// As one number, which is what [`MAX_COST_BYTES`] limits.
    #[inline]
    pub fn total_bytes(self) -> u64 {
        self.bytes + self.records * RECORD_COST_BYTES
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { records: self.records + other.records, bytes: self.bytes + other.bytes }
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Record {
    /// About the size of its value.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        match &self.value {
            Value::String(value) => value.len().saturating_sub(MAX_INTEGER_BYTES),
            Value::Token(token) => token.answer.size_bytes(),
            Value::Collection(collection) => collection.inline_bytes(),
            Value::TimedHash(hash) => hash.collection.inline_bytes(),
            Value::Stream(stream) => stream.collection.inline_bytes() + stream.state.tail.bytes(),
            Value::Node(node) => node.size_bytes(),
            Value::Page(page) => page.size_bytes(),
            Value::LargeField(field) => field.0.len() + field.1.len(),
            Value::FreeSlot(_) => 0,
        }
    }
}

impl Snapshot {
    /// About what it takes in a message or in memory.
    pub fn size_bytes(&self) -> usize {
        self.records.iter().map(|(key, record)| Self::bytes_of(key, record.as_ref())).sum()
    }

    pub(crate) fn bytes_of(key: &Key, record: Option<&Record>) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        Cost::of(key, record).bytes as usize + OVERHEAD_BYTES
    }
}
