//! What a value is made of, and where it goes.

use std::{fmt, io};

use serde::{Deserialize, Serialize};
use skein_data::limits::{MAX_KEY_BYTES, MAX_STEPS, MAX_STREAM_ENTRY_BYTES, MAX_VALUE_BYTES};
use skein_data::{Blob, Score, StreamCounters, StreamId, StreamOp, ValueType};

/// The most fields of a stream's entry: as many as fit in the words of one request.
pub(crate) const MAX_ENTRY_FIELDS: usize = (3 * MAX_STEPS - 2) / 2;

/// A string, or one element of a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Element {
    /// A whole string.
    String(Blob),
    /// The next element of a list.
    Item(Blob),
    /// A member of a set.
    Member(Blob),
    /// A member of a sorted set.
    Scored(Blob, Score),
    /// The name and the value of a hash's field.
    Field(Blob, Blob),
    /// The next entry of a stream, with its names and values, alternating.
    Entry(StreamId, Vec<Blob>),
    /// The last element of every stream, and the only one of an empty stream.
    Counters(StreamCounters),
}

impl Element {
    /// The type of the value that it belongs to.
    pub fn value_type(&self) -> ValueType {
        match self {
            Self::String(_) => ValueType::String,
            Self::Item(_) => ValueType::List,
            Self::Member(_) => ValueType::Set,
            Self::Scored(..) => ValueType::SortedSet,
            Self::Field(..) => ValueType::Hash,
            Self::Entry(..) | Self::Counters(_) => ValueType::Stream,
        }
    }

    /// Its strings.
    pub fn strings(&self) -> impl Iterator<Item = &Blob> {
        let (first, others) = match self {
            Self::String(only) | Self::Item(only) | Self::Member(only) | Self::Scored(only, _) => {
                (Some(only), &[][..])
            }
            Self::Field(name, value) => (Some(name), std::slice::from_ref(value)),
            Self::Entry(_, words) => (None, &words[..]),
            Self::Counters(_) => (None, &[][..]),
        };
        first.into_iter().chain(others)
    }

    /// The size of its strings.
    pub fn size_bytes(&self) -> usize {
        self.strings().map(|string| string.len()).sum()
    }

    /// Whether it is within Skein's limits.
    pub fn fits(&self) -> bool {
        let is_huge = |words: &[Blob]| {
            words.len() > 2 * MAX_ENTRY_FIELDS || StreamOp::entry_bytes(words) > MAX_STREAM_ENTRY_BYTES
        };
        self.strings().all(|string| string.len() <= MAX_VALUE_BYTES)
            && !matches!(self, Self::Entry(_, words) if is_huge(words))
    }

    /// The name that no other element of its value may have, if its type has that rule. Readers do not check it.
    pub fn unique_name(&self) -> Option<&Blob> {
        match self {
            Self::String(_) | Self::Item(_) | Self::Entry(..) | Self::Counters(_) => None,
            Self::Member(name) | Self::Scored(name, _) | Self::Field(name, _) => Some(name),
        }
    }
}

/// Checks that the elements of a stream fit together. Readers do not.
#[derive(Default)]
pub struct StreamCheck {
    last_id: StreamId,
    entries: u64,
}

impl StreamCheck {
    /// Whether this may be the next element. Those of other types always may.
    pub fn admits(&mut self, element: &Element) -> bool {
        match element {
            Element::Entry(id, words) => {
                self.entries += 1;
                *id > std::mem::replace(&mut self.last_id, *id)
                    && !words.is_empty()
                    && words.len().is_multiple_of(2)
            }
            Element::Counters(counters) => {
                counters.last_id >= self.last_id.max(counters.max_deleted_id)
                    && (self.entries..=i64::MAX as u64).contains(&counters.entries_added)
            }
            _ => true,
        }
    }
}

/// Something that Redis or Valkey can hold, and Skein cannot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unsupported {
    /// The consumer groups of a stream. Skein can hold the rest of it.
    ConsumerGroups,
    /// A value of a module's type, or other data of a module. It has the type's name.
    Module(String),
    /// A value of another built-in type, with that type's name.
    OtherType(String),
    /// A hash or a set in which a field or a member has a lifetime of its own.
    FieldLifetimes,
    /// A library of functions, with its first line.
    Functions(String),
    /// A key over Skein's limit.
    KeyTooLarge,
    /// A string or an element over Skein's limit.
    ValueTooLarge,
}

impl fmt::Display for Unsupported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::ConsumerGroups => write!(f, "consumer groups"),
            Self::Module(name) => write!(f, "data of a module ({})", name.escape_debug()),
            Self::OtherType(name) => write!(f, "a value of the type {}", name.escape_debug()),
            Self::FieldLifetimes => write!(f, "hash fields or set members with lifetimes of their own"),
            Self::Functions(name) => write!(f, "a library of functions ({})", name.escape_debug()),
            Self::KeyTooLarge => write!(f, "a key over the limit of {MAX_KEY_BYTES} bytes"),
            Self::ValueTooLarge => {
                write!(f, "a value or an element over the limit of {MAX_VALUE_BYTES} bytes")
            }
        }
    }
}

/// Takes a value as it is read. An error from any method ends the reading.
pub trait ValueSink {
    /// Takes the next element.
    fn element(&mut self, element: Element) -> io::Result<()>;

    /// Skein cannot hold the value, or a part of it. Some of its elements may come before this, and after it.
    fn unsupported(&mut self, what: Unsupported) -> io::Result<()>;

    /// The reader is about to copy or decompress this many bytes.
    fn allocating(&mut self, _bytes: usize) -> io::Result<()> {
        Ok(())
    }
}
