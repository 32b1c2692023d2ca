//! Keys and records as bytes. This is a stored format.

use std::cmp::Ordering;
use std::ops::{Bound, Index, IndexMut};
use std::path::Path;

use serde::{Deserialize, Serialize};
use skein_data::{
    Blob, Collection, Database, Due, Key, Record, SLOTS, Section, ShardTime, Space, UNIX_DEADLINES_END_MS,
    Value, ValueType, Version, unix_deadline_ms,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Error;

/// The spaces that have records.
pub(super) const SPACES: [Space; 6] =
    [Space::Data, Space::Token, Space::Page, Space::Deadline, Space::Element, Space::Deletion];

/// Each section has its own runs. For each space has its own order, or its own way for records to die, and a flush drops a database's runs.
pub(super) const SECTIONS: [Section; SPACES.len() * Database::COUNT] = {
    let (mut all, mut at) = ([Space::Data.of(Database::ZERO); _], 0);
    while at < all.len() {
        all[at] = SPACES[at / Database::COUNT].of(Database::ALL[at % Database::COUNT]);
        at += 1;
    }
    all
};

/// Its place in [`SECTIONS`].
#[inline]
pub(super) fn index_of(section: Section) -> usize {
    section.space as usize * Database::COUNT + section.database.index()
}

/// One value for each section.
#[derive(Clone)]
pub(super) struct BySection<T>(pub [T; SECTIONS.len()]);

impl<T: Default> Default for BySection<T> {
    fn default() -> Self {
        Self(SECTIONS.map(|_| T::default()))
    }
}

impl<T> Index<Section> for BySection<T> {
    type Output = T;

    #[inline]
    fn index(&self, section: Section) -> &T {
        &self.0[index_of(section)]
    }
}

impl<T> IndexMut<Section> for BySection<T> {
    #[inline]
    fn index_mut(&mut self, section: Section) -> &mut T {
        &mut self.0[index_of(section)]
    }
}

/// The value of a deleted key, in memtables and in tables. No record's encoding is empty.
pub(super) const TOMBSTONE: &[u8] = &[];

/// This much of an encoded record is enough for its [`deadline_ms`] and its [`kind`].
pub(super) const HEADER_BYTES: usize = 64;

/// Tests keep so few bits of a name's hash that different keys often share a sort prefix.
const PREFIX_HASH_BITS: u32 = if cfg!(test) { 1 } else { 32 };

/// Where a key sorts: by its slot, so that a slot can be scanned or moved; then by its *family*, the part of
/// its name before any digit or tag, so that small busy records are not strewn among large idle ones and fit
/// in fewer cached pages; then by a hash of its name. Keys that share a sort prefix sort by name.
///
/// Sort prefixes compare in one instruction, and are the same on every replica, so one can serve as the cursor of a
/// scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SortPrefix(pub u64);

impl SortPrefix {
    pub const BITS_IN_SLOT: u32 = 48;
    /// Sorts after every key.
    pub const END: Self = Self((SLOTS as u64) << Self::BITS_IN_SLOT);
    /// What is left for a hash beside a time, which has room for the next five centuries.
    const BITS_IN_TIME: u32 = 18;

    /// A hash's pages lie close together, a collection's elements share a sort prefix, and the expiry index is in the order of time.
    pub fn of(section: Section, name: &[u8]) -> Self {
        let spread = |Self(prefix), bits: u32| Self(prefix >> bits << bits | xxh3_64(name) >> (64 - bits));
        let of_key = |name| Self::of_key(section.database, name);
        match section.space {
            Space::Page => spread(of_key(Collection::in_page_name(name).0), 16),
            Space::Deadline => spread(Self::at_time(Due::in_entry(name).0), Self::BITS_IN_TIME),
            Space::Element => of_key(Key::in_element_name(name).0),
            Space::Deletion => of_key(Key::in_deletion_name(name)),
            _ => of_key(name),
        }
    }

    /// The first sort prefix of this stored deadline in the expiry index. Unix times lie among the shard's times of three centuries from now.
    pub fn at_time(stored_ms: u64) -> Self {
        let time_ms =
            unix_deadline_ms(stored_ms).map_or(stored_ms, |unix_ms| UNIX_DEADLINES_END_MS + unix_ms);
        Self(time_ms.min((Self::END.0 >> Self::BITS_IN_TIME) - 1) << Self::BITS_IN_TIME)
    }

    fn of_key(database: Database, name: &[u8]) -> Self {
        let place = database.place_of(name);
        Self(place >> 32 << 32 | u64::from(place as u32 >> (32 - PREFIX_HASH_BITS)))
    }
}

/// A key of some section, as the store sorts it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SortKey {
    pub prefix: SortPrefix,
    pub name: Blob,
}

/// A range of one section's keys.
pub(super) type Bounds = (Bound<SortKey>, Bound<SortKey>);

impl SortKey {
    pub fn of(section: Section, name: &[u8]) -> Self {
        Self { prefix: SortPrefix::of(section, name), name: name.into() }
    }

    pub fn is_before(&self, prefix: SortPrefix, name: &[u8]) -> bool {
        self.prefix.cmp(&prefix).then_with(|| (*self.name).cmp(name)).is_lt()
    }
}

/// Whether some key may lie both after `start` and before `end`.
pub(super) fn may_meet(start: Bound<&SortKey>, end: Bound<&SortKey>) -> bool {
    match (start, end) {
        (Bound::Unbounded, _) | (_, Bound::Unbounded) => true,
        (Bound::Included(start), Bound::Included(end)) => start <= end,
        (Bound::Included(start) | Bound::Excluded(start), Bound::Included(end) | Bound::Excluded(end)) => {
            start < end
        }
    }
}

/// The keys that are in both ranges, if there may be any.
pub(super) fn overlap(a: &Bounds, b: &Bounds) -> Option<Bounds> {
    let tighter = |a: &Bound<SortKey>, b: &Bound<SortKey>, inward: Ordering| match (a, b) {
        (Bound::Unbounded, bound) | (bound, Bound::Unbounded) => bound.clone(),
        (Bound::Included(x) | Bound::Excluded(x), Bound::Included(y) | Bound::Excluded(y)) => {
            let is_first = if x == y { matches!(a, Bound::Excluded(_)) } else { x.cmp(y) == inward };
            if is_first { a.clone() } else { b.clone() }
        }
    };
    let (start, end) = (tighter(&a.0, &b.0, Ordering::Greater), tighter(&a.1, &b.1, Ordering::Less));
    may_meet(start.as_ref(), end.as_ref()).then_some((start, end))
}

/// The hash by which a table finds a key. It is seeded at random, because clients choose the keys.
pub(super) fn key_hash(name: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(name, seed)
}

/// Appends a row to a block: the two lengths, the name and the value.
pub(super) fn put_row(name: &[u8], value: &[u8], block: &mut Vec<u8>) {
    match (name.len(), value.len()) {
        (name @ ..0x80, value @ ..0x80) => block.extend_from_slice(&[name as u8, value as u8]),
        lengths => skein_data::encode(&lengths, block),
    }
    block.extend_from_slice(name);
    block.extend_from_slice(value);
}

/// Takes the first row's name and value off `rows`.
pub(super) fn take_row<'a>(rows: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let ((name_bytes, value_bytes), rest) = match **rows {
        [name @ ..0x80, value @ ..0x80, ..] => ((name.into(), value.into()), &rows[2..]),
        _ => postcard::take_from_bytes::<(usize, usize)>(rows).ok()?,
    };
    let (name, rest) = rest.split_at_checked(name_bytes)?;
    let (value, rest) = rest.split_at_checked(value_bytes)?;
    *rows = rest;
    Some((name, value))
}

/// Appends a record to `bytes`. The deadline comes first, so that a compaction need decode nothing else.
pub(super) fn encode_record(record: &Record, bytes: &mut Vec<u8>) {
    encode_header((record.deadline_ms, record.version), bytes);
    record.value.encode(bytes);
}

/// Appends what comes before a record's value.
#[inline]
pub(super) fn encode_header(header: (Option<u64>, Version), bytes: &mut Vec<u8>) {
    skein_data::encode(&header, bytes);
}

pub(super) fn decode_record(bytes: &[u8], folder: &Path) -> Result<Option<Record>, Error> {
    if bytes == TOMBSTONE {
        return Ok(None);
    }
    let corrupt = || Error::corrupt(folder, "a record cannot be decoded");
    let ((deadline_ms, version), value) = postcard::take_from_bytes(bytes).map_err(|_| corrupt())?;
    Ok(Some(Record { value: Value::decode(value).ok_or_else(corrupt)?, version, deadline_ms }))
}

/// The type of an ordinary key's encoded record.
pub(super) fn kind(bytes: &[u8], folder: &Path) -> Result<ValueType, Error> {
    match postcard::from_bytes::<(Option<u64>, Version, Tag)>(bytes) {
        Ok((.., Tag::String)) => Ok(ValueType::String),
        Ok((.., Tag::Collection(value_type))) => Ok(value_type),
        Ok((.., Tag::Stream)) => Ok(ValueType::Stream),
        Ok((.., Tag::TimedHash { .. })) => Ok(ValueType::Hash),
        _ => Err(Error::corrupt(folder, "a record cannot be decoded")),
    }
}

/// The variants of [`skein_data::Value`], with only the start of their contents.
#[derive(Deserialize)]
enum Tag {
    String,
    Token,
    Collection(ValueType),
    Page,
    LargeField,
    FreeSlot,
    Node,
    Stream,
    TimedHash { ends_after_ms: Option<u64> },
}

/// An encoded key's [end](Record::end_ms), or the end of time if it has none.
pub(super) fn end_ms(bytes: &[u8], time: ShardTime) -> u64 {
    let deadline_ms = deadline_ms(bytes);
    match (deadline_ms < u64::MAX).then(|| postcard::from_bytes::<(Option<u64>, Version, Tag)>(bytes)) {
        Some(Ok((.., Tag::TimedHash { ends_after_ms }))) => {
            deadline_ms.saturating_add(ends_after_ms.unwrap_or(u64::MAX))
        }
        _ => time.of_stored(deadline_ms),
    }
}

/// An encoded record's deadline, or the end of time if it has none.
pub(super) fn deadline_ms(bytes: &[u8]) -> u64 {
    postcard::from_bytes::<Option<u64>>(bytes).ok().flatten().unwrap_or(u64::MAX)
}
