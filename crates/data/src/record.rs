//! What is stored under a key.
//!
//! [`Answer`] is defined here too, because the types are mutually recursive: a token's record stores an answer, and an answer
//! can carry records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::failure::ScriptFailure;
use crate::{
    Blob, Collection, Key, Node, Output, Page, Rejection, RetryReason, ShardTime, StepError, Stream,
    TimedHash, ValueType, Version,
};

/// A value with its type. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// A Redis string, which may spell an integer.
    String(Blob),
    /// The saved answer of a `ONCE` token.
    Token(Box<TokenRecord>),
    /// The header of a hash, a set, a sorted set or a list.
    Collection(Arc<Collection>),
    /// Some fields of a large hash table.
    Page(Arc<Page>),
    /// The name and the value of a hash table's large field.
    LargeField(Box<(Blob, Blob)>),
    /// A collection's slot that is not in use, and the next one in its free list.
    FreeSlot(Option<u32>),
    /// A node of a large list, sorted set or stream.
    Node(Arc<Node>),
    /// The header of a stream.
    Stream(Arc<Stream>),
    /// The header of a hash in which some fields have deadlines. It needs level 4.
    TimedHash(Arc<TimedHash>),
}

impl Value {
    /// The type of an ordinary key's value.
    pub fn kind(&self) -> ValueType {
        self.collection().map_or(ValueType::String, |collection| collection.value_type)
    }

    /// The header that says which pages the key has, unless its type has none.
    pub fn collection(&self) -> Option<&Collection> {
        match self {
            Self::Collection(collection) => Some(collection),
            Self::Stream(stream) => Some(&stream.collection),
            Self::TimedHash(hash) => Some(&hash.collection),
            _ => None,
        }
    }

    /// An auxiliary record, such as a page. The version and the deadline of its owning key apply to it.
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
    /// The [stored deadline](ShardTime::of_stored) at which the key, or [some of its fields](TimedHash), are due to be expired. For a token, its date:
    /// once a [`TokenWindow`](crate::TokenWindow) has left this behind, the store may drop it. For a deletion record, its
    /// [period](crate::TokenWindow::period).
    pub deadline_ms: Option<u64>,
}

/// What is stored under a token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenRecord {
    /// The commands that it was used for; `None` if it was closed unused. With [`Answer::TokenExpired`], the latest `SENT`
    /// that gets this answer.
    pub fingerprint: Option<u128>,
    /// The answer that every resend gets.
    pub answer: Answer,
}

/// How a transaction ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// It took effect. The outputs are sorted by the position of their steps.
    Committed(Vec<(u32, Output)>),
    /// It changed nothing.
    Rejected(Rejection),
    /// Its token had been used for other commands.
    TokenMisused,
    /// Its token is too old for the shard to know whether it was used.
    TokenExpired,
    /// It changed nothing, not even its token. The delegate deals with the reason and retries. No client sees this.
    Postponed(Box<RetryReason>),
    /// Its token is new, and its `SENT` is far in the future. The token is not saved.
    SentInFuture,
    /// It changed nothing, because one of its scripts failed.
    ScriptFailed(Box<ScriptFailure>),
    /// It changed nothing, not even its token. Its scripts are to run again, on these records; no client sees this.
    Stale(Box<[Snapshot]>),
    /// The answers of the first members of a batch. The others have changed nothing, not even their tokens.
    Batch(Box<[Answer]>),
    /// An answer that a token has saved, after the layout that came with the token. Only `OUTCOME` gets this.
    WithLayout(Box<(Blob, Answer)>),
    /// Some of a pipeline's units have taken effect, and the others never will. Only a delegate says this, to its own sessions.
    #[serde(skip)]
    Partial(Box<PartialAnswer>),
}

impl Answer {
    /// The answer itself, if it has a [layout](Self::WithLayout).
    pub fn without_layout(self) -> Self {
        if let Self::WithLayout(saved) = self { saved.1 } else { self }
    }
}

/// The answer to a [loose](crate::Sharing::is_loose) transaction of which some units were withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PartialAnswer {
    /// What it would have been otherwise. That holds for each unit without a withdrawn step.
    pub whole: Answer,
    /// The positions of the withdrawn steps, or in a batch the indexes of their members. They are sorted.
    pub withdrawn: Vec<u32>,
}

/// Some of a shard's records, as they were at a stale transaction's place in the order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// The transaction's time on that shard.
    pub time: ShardTime,
    /// The pages of a collection come after its key.
    pub records: Vec<(Key, Option<Record>)>,
    /// The first key whose records are incomplete, because of the shard's output quota or the cost limit.
    pub truncated_at: Option<Key>,
    /// The run was wrong only about the time.
    pub is_mistimed: bool,
}

impl Collection {
    /// Whether this page or slot is still in use. `find` looks up the key that it was written for.
    pub fn needs_page<E>(
        page: &Key,
        find: impl FnOnce(&Key) -> Result<Option<Record>, E>,
    ) -> Result<bool, E> {
        let (_, number) = Self::in_page_name(&page.name);
        let value = find(&page.to_data())?.map(|record| record.value);
        Ok(value.as_ref().and_then(Value::collection).is_some_and(|collection| collection.has_page(number)))
    }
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
    let magnitude = |digits: &[u8]| {
        digits.iter().try_fold(0_u64, |sum, &digit| {
            sum.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?.into())
        })
    };
    match text {
        b"0" => Some(0),
        [b'1'..=b'9', ..] => magnitude(text)?.try_into().ok(),
        [b'-', digits @ ..] if matches!(digits, [b'1'..=b'9', ..]) => {
            0_i64.checked_sub_unsigned(magnitude(digits)?)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_is_read_only_in_the_form_in_which_it_is_written() {
        let edges =
            [0, i64::MAX.into(), i64::MIN.into(), u64::MAX.into(), -i128::from(u64::MAX), i128::MAX / 2];
        for number in edges.into_iter().flat_map(|edge| edge - 11..edge + 11) {
            assert_eq!(parse_integer(number.to_string().as_bytes()), number.try_into().ok());
        }
        for text in ["", "-", "-0", "00", "01", "-01", "+1", " 1", "1 ", "1a", "--1", "1-", "1.0", "1\u{b2}"]
        {
            assert_eq!(parse_integer(text.as_bytes()), None, "{text}");
        }
    }
}
