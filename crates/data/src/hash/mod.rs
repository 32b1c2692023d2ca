//! Hashes, whose fields are read and written without the rest.
//!
//! A small hash lies whole in its key's record. A larger one has only its counts there, and its fields in pages
//! that are records of their own ([`table`]). Every change also writes the key's record, so the claim on the key covers the
//! pages, and `WATCH`, deadlines and `DEL` need know nothing of them.

mod page;
mod table;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::page::Page;
pub use self::table::Hash;
use self::table::OpenHash;
use crate::executor::{Executor, format_integer};
use crate::limits::MAX_OUTPUT_BYTES;
use crate::{Blob, Key, Output, Record, StepError, Value, View, parse_integer};

/// An operation on a hash. A missing key counts as an empty hash, and a hash that is emptied is deleted. This is a
/// stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HashOp {
    /// Outputs the field's value, or `Nil`.
    Get(Blob),
    /// Outputs 1 if the field exists, else 0.
    Exists(Blob),
    /// Outputs the number of fields.
    Length,
    /// Outputs all fields, in the order of their names.
    All,
    /// Outputs whole pages of fields, from a cursor on, until there are `count` or no more.
    Scan {
        /// 0, or one that an earlier scan gave.
        cursor: u32,
        /// A hint.
        count: u32,
    },
    /// Sets a field. Outputs 1 if it is new, else 0.
    Set(Blob, Blob),
    /// Sets a field if it is new. Outputs 1 if so, else 0.
    SetIfAbsent(Blob, Blob),
    /// Removes a field. Outputs 1 if it existed, else 0.
    Delete(Blob),
    /// Outputs the sum.
    Increment(Blob, i64),
}

/// A scan stops at the end of the field that takes it past this.
const SCAN_BYTES: usize = 256 << 10;

impl HashOp {
    pub(crate) fn writes(&self) -> bool {
        matches!(self, Self::Set(..) | Self::SetIfAbsent(..) | Self::Delete(_) | Self::Increment(..))
    }

    /// Shows `look` the keys of the other records that it is likely to read, if `record` is under `key`. This is for
    /// fetching them ahead of time, from a store that may be changing. If `look` gives up, so does this.
    pub fn prefetch(
        &self,
        key: &Key,
        record: &Record,
        look: &mut impl FnMut(&Key) -> Option<Option<Record>>,
    ) -> Option<()> {
        let Value::Hash(hash) = &record.value else { return Some(()) };
        match self {
            Self::Length => Some(()),
            Self::All if hash.bytes > MAX_OUTPUT_BYTES as u64 => Some(()),
            Self::All => hash.prefetch(key, 0, hash.fields, look),
            Self::Scan { cursor, count } => {
                let fitting = 1 + (SCAN_BYTES as u64).saturating_mul(hash.fields) / hash.bytes.max(1);
                hash.prefetch(key, *cursor, fitting.min((*count).into()), look)
            }
            Self::Get(name)
            | Self::Exists(name)
            | Self::Delete(name)
            | Self::Increment(name, _)
            | Self::Set(name, _)
            | Self::SetIfAbsent(name, _) => hash.prefetch(key, table::cursor_of(key, name), 0, look),
        }
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::Length | Self::All | Self::Scan { .. } => 0,
            Self::Get(name) | Self::Exists(name) | Self::Delete(name) | Self::Increment(name, _) => {
                name.len()
            }
            Self::Set(name, value) | Self::SetIfAbsent(name, value) => name.len() + value.len(),
        }
    }
}

impl<V: View> Executor<'_, V> {
    #[inline(never)]
    pub(crate) fn hash_step(&mut self, key: &Key, op: &HashOp) -> Result<Output, StepError> {
        let old = self.get(key)?;
        let hash = match old.as_ref().map(|old| &old.value) {
            Some(Value::Hash(hash)) => Hash::clone(hash),
            Some(_) => return Err(StepError::WrongType),
            None => Hash::default(),
        };
        let mut opened = OpenHash { executor: self, key, hash, changed: false };
        let output = opened.step(op)?;
        let OpenHash { hash, changed, .. } = opened;
        match old {
            _ if !changed => {}
            Some(old) if hash.fields == 0 => self.delete(key, &old),
            _ => self.overwrite(key, Value::Hash(Arc::new(hash)), old.and_then(|old| old.deadline_ms)),
        }
        Ok(output)
    }
}

impl<V: View> OpenHash<'_, '_, V> {
    fn step(&mut self, op: &HashOp) -> Result<Output, StepError> {
        let flag = |yes: bool| Output::Integer(yes.into());
        Ok(match op {
            HashOp::Get(name) => self.get(name)?.map_or(Output::Nil, Output::String),
            HashOp::Exists(name) => flag(self.get(name)?.is_some()),
            HashOp::Length => Output::Integer(self.hash.fields as i64),
            HashOp::All if self.hash.bytes > MAX_OUTPUT_BYTES as u64 => {
                return Err(StepError::OutputTooLarge);
            }
            HashOp::All => {
                self.executor.afford(self.hash.bytes)?;
                self.scan(0, usize::MAX, usize::MAX)?
            }
            HashOp::Scan { cursor, count } => self.scan(*cursor, *count as usize, SCAN_BYTES)?,
            HashOp::Set(name, value) => flag(!self.put(name, Some(value.clone()))?),
            HashOp::SetIfAbsent(name, value) => {
                flag(self.get(name)?.is_none() && !self.put(name, Some(value.clone()))?)
            }
            HashOp::Delete(name) => flag(self.put(name, None)?),
            HashOp::Increment(name, n) => {
                let old = self.get(name)?.map_or(Some(0), |value| parse_integer(&value));
                let sum =
                    old.ok_or(StepError::FieldNotAnInteger)?.checked_add(*n).ok_or(StepError::Overflow)?;
                self.put(name, Some(format_integer(sum)))?;
                Output::Integer(sum)
            }
        })
    }
}
