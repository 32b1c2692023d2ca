//! The tests that `REQUIRE`, `WATCH` and conditional writes make.

use serde::{Deserialize, Serialize};

use crate::record::{counter, string};
use crate::{Blob, Record, StepError, Watched};

/// A test of one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// The key exists.
    Exists,
    /// The key does not exist.
    Absent,
    /// The key exists and has this value.
    Equals(Blob),
    /// The key is missing or has another value.
    Differs(Blob),
    /// The key, or 0 if it is missing, is at least this.
    AtLeast(i64),
    /// The key, or 0 if it is missing, is at most this.
    AtMost(i64),
    /// Nothing has written the key since [`Op::Version`] saw this. Only for guards.
    Unchanged(Watched),
    /// The test holds for this field of a hash, as if the field were a key. Only for requirements.
    Field(Box<(Blob, Condition)>),
}

impl Condition {
    pub(crate) fn holds(&self, record: Option<&Record>) -> Result<bool, StepError> {
        Ok(match self {
            Self::Exists => record.is_some(),
            Self::Absent => record.is_none(),
            Self::Equals(value) => string(record)? == Some(value),
            Self::Differs(value) => string(record)? != Some(value),
            Self::AtLeast(bound) => counter(record)? >= *bound,
            Self::AtMost(bound) => counter(record)? <= *bound,
            Self::Unchanged(_) => unreachable!("the executor also looks for deletions"),
            Self::Field(_) => unreachable!("the executor looks up the field, and applies the inner test"),
        })
    }

    /// The size of the values that it carries.
    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::Equals(value) | Self::Differs(value) => value.len(),
            Self::Field(test) => test.0.len() + test.1.payload_bytes(),
            _ => 0,
        }
    }
}
