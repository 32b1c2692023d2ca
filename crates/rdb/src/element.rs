//! What a value is made of, and where it goes.

use std::collections::BTreeSet;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use skein_data::limits::{MAX_KEY_BYTES, MAX_STEPS, MAX_STREAM_ENTRY_BYTES, MAX_VALUE_BYTES};
use skein_data::{
    Blob, ConsumerContents, GroupContents, GroupPosition, PendingEntry, Score, StreamCounters, StreamId,
    StreamOp, ValueType,
};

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
    /// A part of the stream's consumer group with this name. The groups come one by one, between the entries and the counters.
    Group(Blob, Box<GroupPart>),
    /// A [field](Self::Field) that ends at this Unix time, in milliseconds.
    TimedField(Blob, Blob, i64),
}

/// A part of a consumer group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupPart {
    /// The first.
    Position(GroupPosition),
    /// A consumer.
    Consumer {
        /// Its name.
        name: Blob,
        /// The Unix time at which it was last seen.
        seen_ms: u64,
    },
    /// A pending entry of the consumer with this name, which is the last one so far. Its ids ascend.
    Pending(Blob, PendingEntry),
}

impl GroupPart {
    /// Adds it to the groups so far, once a [`StreamCheck`] has admitted it. `name` is its group's.
    pub fn add_to(self, name: Blob, groups: &mut Vec<GroupContents>) -> Option<()> {
        match self {
            Self::Position(position) => groups.push(GroupContents { name, position, consumers: Vec::new() }),
            Self::Consumer { name, seen_ms } => {
                groups.last_mut()?.consumers.push(ConsumerContents { name, seen_ms, pending: Vec::new() });
            }
            Self::Pending(consumer, entry) => {
                groups
                    .last_mut()?
                    .consumers
                    .last_mut()
                    .filter(|last| last.name == consumer)?
                    .pending
                    .push(entry);
            }
        }
        Some(())
    }

    /// The same without its time, which a server tells only as an age.
    pub fn timeless(&self) -> Self {
        match self.clone() {
            Self::Consumer { name, .. } => Self::Consumer { name, seen_ms: 0 },
            Self::Pending(consumer, entry) => {
                Self::Pending(consumer, PendingEntry { delivered_ms: 0, ..entry })
            }
            position => position,
        }
    }
}

impl Element {
    /// A hash's field, which may have a deadline.
    pub fn of_field(name: Blob, value: Blob, deadline_ms: Option<i64>) -> Self {
        match deadline_ms {
            Some(deadline_ms) => Self::TimedField(name, value, deadline_ms),
            None => Self::Field(name, value),
        }
    }

    /// A stream's last element. `XADD` can count beyond what `XSETID` takes, in Redis too, so the count stops there.
    pub fn of_counters(counters: StreamCounters) -> Self {
        Self::Counters(StreamCounters {
            entries_added: counters.entries_added.min(i64::MAX as u64),
            ..counters
        })
    }

    /// The elements of a consumer group.
    pub fn of_group(
        GroupContents { name, position, consumers }: GroupContents,
    ) -> impl Iterator<Item = Self> {
        let parts = consumers.into_iter().flat_map(|ConsumerContents { name, seen_ms, pending }| {
            let consumer = GroupPart::Consumer { name: name.clone(), seen_ms };
            [consumer]
                .into_iter()
                .chain(pending.into_iter().map(move |entry| GroupPart::Pending(name.clone(), entry)))
        });
        [GroupPart::Position(position)]
            .into_iter()
            .chain(parts)
            .map(move |part| Self::Group(name.clone(), part.into()))
    }

    /// The type of the value that it belongs to.
    pub fn value_type(&self) -> ValueType {
        match self {
            Self::String(_) => ValueType::String,
            Self::Item(_) => ValueType::List,
            Self::Member(_) => ValueType::Set,
            Self::Scored(..) => ValueType::SortedSet,
            Self::Field(..) | Self::TimedField(..) => ValueType::Hash,
            Self::Entry(..) | Self::Group(..) | Self::Counters(_) => ValueType::Stream,
        }
    }

    /// Its strings.
    pub fn strings(&self) -> impl Iterator<Item = &Blob> {
        let (first, others) = match self {
            Self::String(only) | Self::Item(only) | Self::Member(only) | Self::Scored(only, _) => {
                (Some(only), &[][..])
            }
            Self::Field(name, value) | Self::TimedField(name, value, _) => {
                (Some(name), std::slice::from_ref(value))
            }
            Self::Entry(_, words) => (None, &words[..]),
            Self::Counters(_) => (None, &[][..]),
            Self::Group(group, part) => match &**part {
                GroupPart::Position(_) => (Some(group), &[][..]),
                GroupPart::Consumer { name, .. } | GroupPart::Pending(name, _) => {
                    (Some(group), std::slice::from_ref(name))
                }
            },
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
        let max_bytes = if matches!(self, Self::Group(..)) { MAX_KEY_BYTES } else { MAX_VALUE_BYTES };
        self.strings().all(|string| string.len() <= max_bytes)
            && !matches!(self, Self::Entry(_, words) if is_huge(words))
    }

    /// The name that no other element of its value may have, if its type has that rule. Readers do not check it.
    pub fn unique_name(&self) -> Option<&Blob> {
        match self {
            Self::String(_) | Self::Item(_) | Self::Entry(..) | Self::Counters(_) | Self::Group(..) => None,
            Self::Member(name)
            | Self::Scored(name, _)
            | Self::Field(name, _)
            | Self::TimedField(name, ..) => Some(name),
        }
    }
}

/// Checks that the elements of a stream fit together. Readers do not.
#[derive(Default)]
pub struct StreamCheck {
    last_id: StreamId,
    entries: u64,
    groups: BTreeSet<Blob>,
    /// Of the last group.
    consumers: BTreeSet<Blob>,
    pending: BTreeSet<StreamId>,
    /// The last consumer, and its last id.
    owner: Option<(Blob, Option<StreamId>)>,
    ignores_repeats: bool,
}

impl StreamCheck {
    /// One that leaves it to its caller to find a consumer or a pending id that a group has twice, and so need not remember them.
    pub fn ignoring_repeats() -> Self {
        Self { ignores_repeats: true, ..Self::default() }
    }

    /// Whether this may be the next element. Those of other types always may.
    pub fn admits(&mut self, element: &Element) -> bool {
        match element {
            Element::Entry(id, words) => {
                self.entries += 1;
                self.groups.is_empty()
                    && *id > std::mem::replace(&mut self.last_id, *id)
                    && !words.is_empty()
                    && words.len().is_multiple_of(2)
            }
            Element::Counters(counters) => {
                counters.last_id >= self.last_id.max(counters.max_deleted_id)
                    && (self.entries..=i64::MAX as u64).contains(&counters.entries_added)
            }
            Element::Group(group, part) => self.admits_in_group(group, part),
            _ => true,
        }
    }

    fn admits_in_group(&mut self, group: &Blob, part: &GroupPart) -> bool {
        let fits = |number| i64::try_from(number).is_ok();
        match part {
            GroupPart::Position(position) => {
                (self.consumers, self.pending, self.owner) = Default::default();
                self.groups.insert(group.clone()) && position.entries_read.is_none_or(fits)
            }
            GroupPart::Consumer { name, seen_ms } => {
                self.owner = Some((name.clone(), None));
                (self.ignores_repeats || self.consumers.insert(name.clone())) && fits(*seen_ms)
            }
            GroupPart::Pending(name, PendingEntry { id, delivered_ms, deliveries }) => {
                let is_next =
                    |(owner, last): &mut (Blob, Option<_>)| owner == name && Some(*id) > last.replace(*id);
                self.owner.as_mut().is_some_and(is_next)
                    && (self.ignores_repeats || self.pending.insert(*id))
                    && fits(*delivered_ms.max(deliveries))
            }
        }
    }
}

/// Something that Redis or Valkey can hold, and Skein cannot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unsupported {
    /// A value of a module's type, or other data of a module. It has the type's name.
    Module(String),
    /// A value of another built-in type, with that type's name.
    OtherType(String),
    /// A set in which a member has a lifetime of its own.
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
            Self::Module(name) => write!(f, "data of a module ({})", name.escape_debug()),
            Self::OtherType(name) => write!(f, "a value of the type {}", name.escape_debug()),
            Self::FieldLifetimes => write!(f, "set members with lifetimes of their own"),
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
