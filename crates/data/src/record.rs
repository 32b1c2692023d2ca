//! What is stored under a key.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cost::MAX_INTEGER_BYTES;
use crate::{Blob, Hash, Page, ShardId, StepError, TokenRecord};

/// A place in the one agreed order. The shard makes timestamps from different shards distinct.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    /// The proposing shard's clock.
    pub counter: u64,
    /// The proposing shard.
    pub shard: ShardId,
}

impl fmt::Debug for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.counter, self.shard)
    }
}

/// What `WATCH` compares. It changes with every write.
///
/// Adds are counted, not named, because they commute: a new leader may deliver them in another order and
/// must still arrive at the same version. Overwrites are named, so that they need not read the old record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// The final timestamp of the last transaction that did anything but add to the key.
    pub overwritten: Timestamp,
    /// The adds since then.
    pub adds: u64,
    /// Their sum, wrapping. A key that is deleted and then made anew by adds has no overwrite to name it, and
    /// can reach its old count again; with the sum, an equal version still means an equal value.
    pub added: i64,
}

/// A value with its type. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// A Redis string, which may spell an integer.
    String(Blob),
    /// What a token stands for.
    Token(Box<TokenRecord>),
    /// A Redis hash.
    Hash(Arc<Hash>),
    /// Some fields of a large hash.
    Page(Arc<Page>),
    /// The name and the value of a hash's large field.
    LargeField(Box<(Blob, Blob)>),
    /// An overflow record of a hash that is not in use, and the next such.
    FreeSlot(Option<u32>),
}

/// The types of value that clients know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueType {
    /// A string.
    String,
    /// A hash.
    Hash,
}

impl Value {
    /// The type of an ordinary key's value.
    pub fn kind(&self) -> ValueType {
        if matches!(self, Self::Hash(_)) { ValueType::Hash } else { ValueType::String }
    }

    /// A record that serves another, whose version and deadline count for both.
    pub(crate) fn unversioned(self) -> Record {
        Record { value: self, version: Version::default(), deadline_ms: None }
    }
}

/// Everything stored under one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// The value.
    pub value: Value,
    /// The version that `WATCH` sees.
    pub version: Version,
    /// The shard's time at which the key is due to be expired. For a token, its date:
    /// once a [`TokenWindow`](crate::TokenWindow) has left this behind, the store may drop it.
    pub deadline_ms: Option<u64>,
}

impl Record {
    /// The value, if it is a string.
    pub fn string(&self) -> Option<&Blob> {
        match &self.value {
            Value::String(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// The value, if it is a string that spells an integer.
    pub fn integer(&self) -> Option<i64> {
        parse_integer(self.string()?)
    }
}

/// A key's value as a string.
pub(crate) fn string(record: Option<&Record>) -> Result<Option<&Blob>, StepError> {
    record.map(|record| record.string().ok_or(StepError::WrongType)).transpose()
}

/// A key's value as a counter.
pub(crate) fn counter(record: Option<&Record>) -> Result<i64, StepError> {
    string(record)?.map_or(Ok(0), |text| parse_integer(text).ok_or(StepError::NotAnInteger))
}

/// Reads an integer as strictly as Redis does: no `+`, no leading zeros, no spaces.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        b"0" => Some(0),
        _ if text.len() > MAX_INTEGER_BYTES => None,
        [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => std::str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}
