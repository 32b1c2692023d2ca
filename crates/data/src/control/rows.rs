//! Rows on their way from one store to another.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_COST_BYTES;
use crate::{Acl, Blob, Cost, Key, Record, Space};

/// Writes, encoded. Only the thread that reads them from a store, and those that write them to one, look inside.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rows {
    count: u32,
    /// Whether any is a key with a deadline.
    pub has_deadlines: bool,
    packed: Blob,
}

impl Rows {
    /// A fill ends with the row that takes it to this size. Three times as much was no faster: see `journal/resizing-stalls.md`.
    pub const FILL_BYTES: usize = 512 << 10;
    /// So no fill is larger than this, for no row is larger than all that a transaction may cost.
    pub const MAX_FILL_BYTES: usize = Self::FILL_BYTES + MAX_COST_BYTES as usize;

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// What writing them costs.
    pub fn cost(&self) -> Cost {
        Cost { records: self.count.into(), bytes: self.packed.len() as u64 }
    }

    /// The writes.
    pub fn unpack(&self) -> Vec<(Key, Option<Record>)> {
        let mut rest = &self.packed[..];
        let next = |_| {
            let write;
            (write, rest) = postcard::take_from_bytes(rest).expect("a checksummed block holds whole rows");
            write
        };
        (0..self.count).map(next).collect()
    }

    /// Those that a user may read.
    #[must_use]
    pub fn shown_by(self, acl: Option<&Acl>) -> Self {
        let Some(acl) = acl else { return self };
        let mut shown = RowsBuilder::default();
        for (key, record) in self.unpack().iter().filter(|(key, _)| acl.shows_row(key)) {
            shown.push(key, record.as_ref());
        }
        shown.finish()
    }

    /// Whether they fit a fill, can be unpacked, and are all keys, tokens and pages of these slots.
    pub(super) fn are_records_of(&self, slots: RangeInclusive<u16>) -> bool {
        let check = |rest, _| {
            let ((key, record), rest) = postcard::take_from_bytes::<(Key, Option<Record>)>(rest).ok()?;
            let is_named = match key.space {
                Space::Data | Space::Token => true,
                Space::Page => key.name.len() >= size_of::<u32>(),
                _ => false,
            };
            (is_named && record.is_some() && slots.contains(&key.moves_with()?)).then_some(rest)
        };
        self.packed.len() <= Self::MAX_FILL_BYTES
            && (0..self.count).try_fold(&self.packed[..], check).is_some_and(<[u8]>::is_empty)
    }
}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows", self.count)
    }
}

/// Collects [`Rows`].
#[derive(Default)]
pub struct RowsBuilder {
    rows: Rows,
    packed: Vec<u8>,
}

impl RowsBuilder {
    /// Adds a write.
    pub fn push(&mut self, key: &Key, record: Option<&Record>) {
        postcard::to_io(&(key, record), &mut self.packed).expect("a row can be encoded");
        self.rows.count += 1;
        self.rows.has_deadlines |=
            key.space == Space::Data && record.is_some_and(|it| it.deadline_ms.is_some());
    }

    /// The size so far.
    pub fn bytes(&self) -> usize {
        self.packed.len()
    }

    /// The rows.
    pub fn finish(self) -> Rows {
        Rows { packed: self.packed.into(), ..self.rows }
    }
}

/// A request for the next rows of some slots, from a store's last durable checkpoint.
///
/// They come slot by slot, and in each slot keys come before their pages. The expiry index, the record of the last flush, and what the
/// checkpoint counts as forgotten are left out.
#[derive(Clone, Debug)]
pub struct Export {
    /// The slots.
    pub slots: RangeInclusive<u16>,
    /// The last row of the previous answer.
    pub after: Option<Key>,
    /// The answer ends with the row that takes it to this size.
    pub enough_bytes: usize,
    /// If not, the rows are deletions.
    pub has_records: bool,
}

/// The answer to an [`Export`].
#[derive(Clone, Debug)]
pub struct Exported {
    /// The rows.
    pub rows: Rows,
    /// The last of them, unless no more follow.
    pub last: Option<Key>,
    /// The deletion record of the last flush, which belongs to no slot.
    pub last_flush: Option<Record>,
}

impl Export {
    /// The answer, given a store's rows from [`after`](Self::after) on. Each has its record only if that is wanted.
    pub fn collect<E>(
        &self,
        rows: impl Iterator<Item = Result<(Key, Option<Record>), E>>,
        last_flush: Option<Record>,
    ) -> Result<Exported, E> {
        let mut builder = RowsBuilder::default();
        for row in rows {
            let (key, record) = row?;
            builder.push(&key, record.as_ref());
            if builder.bytes() >= self.enough_bytes {
                return Ok(Exported { rows: builder.finish(), last: Some(key), last_flush });
            }
        }
        Ok(Exported { rows: builder.finish(), last: None, last_flush })
    }
}
