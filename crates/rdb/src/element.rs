//! What a value is made of, and where it goes.

use std::{fmt, io};

use serde::{Deserialize, Serialize};
use skein_data::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use skein_data::{Blob, Score, ValueType};

/// A string, or one element of a collection. All elements of a value are of one variant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
        }
    }

    /// Its strings. Only a field has a second one.
    pub fn strings(&self) -> [&[u8]; 2] {
        match self {
            Self::String(only) | Self::Item(only) | Self::Member(only) | Self::Scored(only, _) => [only, &[]],
            Self::Field(name, value) => [name, value],
        }
    }

    /// The name that no other element of its value may have, if its type has that rule. Readers do not check it.
    pub fn unique_name(&self) -> Option<&Blob> {
        match self {
            Self::String(_) | Self::Item(_) => None,
            Self::Member(name) | Self::Scored(name, _) | Self::Field(name, _) => Some(name),
        }
    }
}

/// Something that Redis or Valkey can hold, and Skein cannot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unsupported {
    /// A stream.
    Stream,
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
            Self::Stream => write!(f, "a stream"),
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

    /// Skein cannot hold the value. Some of its elements may come before this, and after it.
    fn unsupported(&mut self, what: Unsupported) -> io::Result<()>;

    /// The reader is about to copy or decompress this many bytes.
    fn allocating(&mut self, _bytes: usize) -> io::Result<()> {
        Ok(())
    }
}
