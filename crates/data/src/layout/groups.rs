//! The stored format of a stream's consumer groups.
//!
//! Groups and consumers are [fields](GroupField) of the stream's hash table. Each group also has a tree of its own, in the stream's
//! slots. That holds numbered **lists** of [`ListRow`]s in the order of their ids: one of all its pending entries, one of its
//! consumers, and one of each consumer's pending entries. An element of that tree is a **run** of consecutive rows of one list.

use serde::{Deserialize, Serialize};

use super::packed::{Input, Text};
use super::stream::StreamId;
use crate::{Blob, encode};

/// The list of all pending entries of a group.
pub(crate) const ALL_PENDING: u64 = 0;
/// The list of a group's consumers. The sequence number in a row's id is the number of that consumer's list.
pub(crate) const ROSTER: u64 = 1;

/// The name of a field, which is in postcard, as its value is.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum GroupField<'a> {
    /// The names of all groups, in order.
    Names,
    /// A [`GroupState`].
    Group(Text<'a>),
    /// The [`ConsumerState`] of a group's consumer.
    Consumer(Text<'a>, Text<'a>),
    /// The name of the group's consumer that has this list.
    Owner(Text<'a>, u64),
}

/// How far a group has read its stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupPosition {
    /// The entries after this one are new to it.
    pub last_id: StreamId,
    /// How many entries the stream has ever had up to there, if that is known.
    pub entries_read: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupState {
    pub position: GroupPosition,
    pub pending: u64,
    pub consumers: u64,
    /// The highest number that a list has had.
    pub last_list: u64,
    pub root_slot: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConsumerState {
    pub list: u64,
    pub pending: u64,
    /// A Unix time.
    pub seen_ms: u64,
}

/// An entry that a consumer has been given, and that nobody has acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingEntry {
    /// The stream may no longer have it.
    pub id: StreamId,
    /// The Unix time of its last delivery.
    pub delivered_ms: u64,
    /// How often it has been delivered.
    pub deliveries: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ListRow {
    pub entry: PendingEntry,
    /// The number of its consumer's list.
    pub owner: u64,
}

/// The beginning of a run, by which the tree is ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RunKey {
    pub list: u64,
    /// None of its rows has a higher id, and all rows of the list's later runs have.
    pub bound: StreamId,
}

impl RunKey {
    pub const BYTES: usize = 24;

    pub fn of(run: &[u8]) -> Option<Self> {
        let [list, ms, sequence] = run.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
        Some(Self { list, bound: StreamId { ms, sequence } })
    }

    /// The run with these rows. Each is five numbers, of which the id and the time are differences to the row before it.
    pub fn pack(self, rows: &[ListRow]) -> Blob {
        let mut run = [self.list, self.bound.ms, self.bound.sequence].map(u64::to_be_bytes).concat();
        let mut last = PendingEntry::default();
        for &ListRow { entry, owner } in rows {
            let ms = entry.id.ms.wrapping_sub(last.id.ms);
            let sequence = entry.id.sequence.wrapping_sub(if ms == 0 { last.id.sequence } else { 0 });
            let later_ms = entry.delivered_ms.wrapping_sub(last.delivered_ms) as i64;
            encode(&(ms, sequence, later_ms, entry.deliveries, owner), &mut run);
            last = entry;
        }
        run.into()
    }
}

impl ListRow {
    /// Undoes [`RunKey::pack`].
    pub fn unpack(run: &[u8]) -> Option<Vec<Self>> {
        let (mut input, mut last) = (Input(run.get(RunKey::BYTES..)?), PendingEntry::default());
        let mut rows = Vec::with_capacity(input.0.len() / 5);
        while !input.0.is_empty() {
            let (ms, sequence): (u64, u64) = (input.number()?, input.number()?);
            let sequence = sequence.wrapping_add(if ms == 0 { last.id.sequence } else { 0 });
            last = PendingEntry {
                id: StreamId { ms: last.id.ms.wrapping_add(ms), sequence },
                delivered_ms: last.delivered_ms.wrapping_add_signed(input.value()?),
                deliveries: input.number()?,
            };
            rows.push(Self { entry: last, owner: input.number()? });
        }
        Some(rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The golden files see these only as byte strings.
    #[test]
    fn runs_and_fields_keep_their_stored_format() {
        let row = |ms, sequence, delivered_ms| ListRow {
            entry: PendingEntry { id: StreamId { ms, sequence }, delivered_ms, deliveries: 7 },
            owner: 9,
        };
        let (key, rows) =
            (RunKey { list: 2, bound: StreamId::MAX }, [row(5, 3, 60), row(5, 4, 59), row(6, 1, 59)]);
        let run = key.pack(&rows);
        assert_eq!(run[..8], [0, 0, 0, 0, 0, 0, 0, 2]);
        assert_eq!(run[RunKey::BYTES..], [5, 3, 120, 7, 9, 0, 1, 1, 7, 9, 1, 1, 0, 7, 9]);
        assert_eq!((RunKey::of(&run), ListRow::unpack(&run)), (Some(key), Some(rows.to_vec())));

        let (group, position) =
            (Text(b"g"), GroupPosition { last_id: rows[0].entry.id, entries_read: Some(4) });
        let names = (
            GroupField::Names,
            GroupField::Group(group),
            GroupField::Consumer(group, Text(b"c")),
            GroupField::Owner(group, 2),
        );
        assert_eq!(postcard::to_stdvec(&names).unwrap(), b"\0\x01\x01g\x02\x01g\x01c\x03\x01g\x02");
        let states = (
            GroupState { position, pending: 6, consumers: 7, last_list: 8, root_slot: 9 },
            ConsumerState { list: 10, pending: 11, seen_ms: 12 },
        );
        assert_eq!(postcard::to_stdvec(&states).unwrap(), [5, 3, 1, 4, 6, 7, 8, 9, 10, 11, 12]);
    }
}
