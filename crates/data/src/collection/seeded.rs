//! How a new hash table gets its [seed](TableSeed). The step that may begin it brings one along, so whoever runs that step agrees.

use std::borrow::Cow;
use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::open::Result;
use super::{CollectionOp, Contents, GroupAction, HashOp, ListOp, SetOp, SortedSetOp, StreamOp};
use crate::executor::Executor;
use crate::layout::TableSeed;
use crate::{Blob, ExpiryOp, Key, Record};

/// An operation, and the seed for a table that it may begin. To send a seed takes level 5.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Seeded<T> {
    both: Box<(T, Option<TableSeed>)>,
}

/// On a collection.
pub type SeededOp = Seeded<CollectionOp>;

/// On the deadline of the hash's field with this name.
pub type SeededFieldOp = Seeded<(Blob, ExpiryOp)>;

impl<T> Seeded<T> {
    fn new(op: T, seed: Option<TableSeed>) -> Self {
        Self { both: Box::new((op, seed)) }
    }

    pub(crate) fn seed(&self) -> Option<TableSeed> {
        self.both.1
    }

    pub(crate) fn set_seed(&mut self, secret: Option<u64>) {
        self.both.1 = secret.map(Into::into);
    }
}

impl<T> From<T> for Seeded<T> {
    fn from(op: T) -> Self {
        Self::new(op, None)
    }
}

impl<T> Deref for Seeded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.both.0
    }
}

impl<T> DerefMut for Seeded<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.both.0
    }
}

/// It leaves out the secret.
impl<T: fmt::Debug> fmt::Debug for Seeded<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.both.0.fmt(f)
    }
}

impl CollectionOp {
    pub(crate) fn may_begin_table(&self) -> bool {
        match self {
            Self::Hash(_) | Self::Set(_) | Self::SortedSet(_) => self.writes() && !self.only_removes(),
            Self::Stream(StreamOp::Group(on)) => matches!(on.action, GroupAction::Create { .. }),
            Self::Stream(_) | Self::List(_) => false,
            Self::Store(contents) | Self::Copy(contents) => {
                !matches!(contents, Contents::List(_) | Contents::Stream(_))
            }
        }
    }
}

impl Record {
    /// If it has a hash table with fields, the seed of that.
    pub fn table_seed(&self) -> Option<Option<u64>> {
        let table = &self.value.collection()?.table;
        (table.fields > 0).then(|| table.spread.seed.map(Into::into))
    }
}

fn seed_of(record: Option<Record>) -> Option<Option<TableSeed>> {
    Some(record?.table_seed()?.map(Into::into))
}

/// The seed for a new table. One that replaces another within a transaction hashes as that did, or a scan that is under way would
/// miss the names which are in both.
pub(super) fn seed_for(
    executor: &mut Executor,
    key: &Key,
    offered: TableSeed,
    is_blind: bool,
) -> Result<Option<TableSeed>> {
    let former = match executor.seeds_before.get(key) {
        Some(&former) => former,
        None if executor.flushed.contains(key.database) => None,
        None if is_blind || executor.written.get(key).is_some() => seed_of(executor.read_view(key)?),
        None => None,
    };
    Ok(former.unwrap_or(Some(offered)))
}

/// For a run of several members of a batch. Each is a transaction of its own, and the next writes these keys.
pub(crate) fn begin_member<'s>(executor: &mut Executor, keys: impl Iterator<Item = &'s Key>) {
    for key in keys {
        if let Some(record) = executor.written.get(key) {
            executor.seeds_before.insert(key.clone(), seed_of(record.clone()));
        }
    }
}

/// This is a stored format: add variants only at the end.
#[derive(Serialize, Deserialize)]
#[serde(rename = "CollectionOp")]
enum Encoded<'a> {
    Hash(Cow<'a, HashOp>),
    Set(Cow<'a, SetOp>),
    SortedSet(Cow<'a, SortedSetOp>),
    List(Cow<'a, ListOp>),
    Store(Cow<'a, Contents>),
    Stream(Cow<'a, StreamOp>),
    Copy(Cow<'a, Contents>),
    SeededHash(TableSeed, Cow<'a, HashOp>),
    SeededSet(TableSeed, Cow<'a, SetOp>),
    SeededSortedSet(TableSeed, Cow<'a, SortedSetOp>),
    SeededStore(TableSeed, Cow<'a, Contents>),
    SeededStream(TableSeed, Cow<'a, StreamOp>),
    SeededCopy(TableSeed, Cow<'a, Contents>),
}

impl Serialize for SeededOp {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        use Cow::Borrowed;
        let encoded = match (&**self, self.seed()) {
            (CollectionOp::Hash(op), None) => Encoded::Hash(Borrowed(op)),
            (CollectionOp::Set(op), None) => Encoded::Set(Borrowed(op)),
            (CollectionOp::SortedSet(op), None) => Encoded::SortedSet(Borrowed(op)),
            (CollectionOp::List(op), _) => Encoded::List(Borrowed(op)),
            (CollectionOp::Store(all), None) => Encoded::Store(Borrowed(all)),
            (CollectionOp::Stream(op), None) => Encoded::Stream(Borrowed(op)),
            (CollectionOp::Copy(all), None) => Encoded::Copy(Borrowed(all)),
            (CollectionOp::Hash(op), Some(seed)) => Encoded::SeededHash(seed, Borrowed(op)),
            (CollectionOp::Set(op), Some(seed)) => Encoded::SeededSet(seed, Borrowed(op)),
            (CollectionOp::SortedSet(op), Some(seed)) => Encoded::SeededSortedSet(seed, Borrowed(op)),
            (CollectionOp::Store(all), Some(seed)) => Encoded::SeededStore(seed, Borrowed(all)),
            (CollectionOp::Stream(op), Some(seed)) => Encoded::SeededStream(seed, Borrowed(op)),
            (CollectionOp::Copy(all), Some(seed)) => Encoded::SeededCopy(seed, Borrowed(all)),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SeededOp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let (op, seed) = match Encoded::deserialize(deserializer)? {
            Encoded::Hash(op) => (CollectionOp::Hash(op.into_owned()), None),
            Encoded::Set(op) => (CollectionOp::Set(op.into_owned()), None),
            Encoded::SortedSet(op) => (CollectionOp::SortedSet(op.into_owned()), None),
            Encoded::List(op) => (CollectionOp::List(op.into_owned()), None),
            Encoded::Store(all) => (CollectionOp::Store(all.into_owned()), None),
            Encoded::Stream(op) => (CollectionOp::Stream(op.into_owned()), None),
            Encoded::Copy(all) => (CollectionOp::Copy(all.into_owned()), None),
            Encoded::SeededHash(seed, op) => (CollectionOp::Hash(op.into_owned()), Some(seed)),
            Encoded::SeededSet(seed, op) => (CollectionOp::Set(op.into_owned()), Some(seed)),
            Encoded::SeededSortedSet(seed, op) => (CollectionOp::SortedSet(op.into_owned()), Some(seed)),
            Encoded::SeededStore(seed, all) => (CollectionOp::Store(all.into_owned()), Some(seed)),
            Encoded::SeededStream(seed, op) => (CollectionOp::Stream(op.into_owned()), Some(seed)),
            Encoded::SeededCopy(seed, all) => (CollectionOp::Copy(all.into_owned()), Some(seed)),
        };
        Ok(Self::new(op, seed))
    }
}

impl Serialize for SeededFieldOp {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        match self.seed() {
            None => (**self).serialize(serializer),
            Some(seed) => (&self.0, ExpiryOp::Seeded(seed, self.1.clone().into())).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for SeededFieldOp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        Ok(match Deserialize::deserialize(deserializer)? {
            (name, ExpiryOp::Seeded(seed, op)) => Self::new((name, *op), Some(seed)),
            unseeded => unseeded.into(),
        })
    }
}
