//! One piece's rows, with the changes that it lacks.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use skein_data::{Cost, Databases, Key, Record, Row, Rows, Section, Space, Timestamp, Version, Write};

use super::Replay;
use super::sorter::shift_deadline;
use crate::archive::{Piece, RunId};
use crate::big_map::BigMap;

/// About how much is returned at a time.
const BATCH_BYTES: u64 = 256 << 10;

/// Every key gets this version, which no later write can repeat. No `WATCH` outlasts a restore.
const VERSION: Version = Version { latest: Timestamp { counter: 1, shard: 0 }, adds: 0 };

/// A row, and its slot.
pub(crate) type SlotRow = (u16, Key, Record);

/// They come slot by slot, and in each slot keys come first. Deadlines are Unix times.
pub(crate) struct PieceRows {
    replay: Arc<Replay>,
    piece: Piece,
    objects: BoxStream<'static, Result<Vec<Write>>>,
    base: Peekable<std::vec::IntoIter<Write>>,
    /// The slot after the one that is being read.
    next_slot: u16,
    changes: Changes,
}

/// What all of a slot's changes add up to.
#[derive(Default)]
struct Changes {
    flushed: Databases,
    rows: BTreeMap<Section, BigMap<Row>>,
}

impl Changes {
    fn of(&mut self, key: &Key) -> &mut BigMap<Row> {
        self.rows.entry(key.section()).or_default()
    }

    fn add(&mut self, key: Key, row: Row) -> Result<()> {
        if key.space == Space::All {
            self.flushed.insert(key.database);
            self.rows.retain(|section, _| section.database != key.database || !section.space.is_flushed());
            return Ok(());
        }
        let sum = match (self.of(&key).remove(&key)?, row) {
            (Some(Row::Add(earlier)), Row::Add(by)) => Row::Add(earlier.wrapping_add(by)),
            (Some(Row::Write(old)), row) => Row::Write(row.after(old.as_ref(), VERSION.latest)),
            (_, row) => row,
        };
        self.of(&key).insert(key, sum)
    }

    /// What becomes of a row of the base. That uses its change up.
    fn apply(&mut self, key: &Key, record: Option<Record>) -> Result<Option<Record>> {
        if key.space == Space::Deletion || self.flushed.empties(key.section()) {
            return Ok(None);
        }
        Ok(match self.of(key).remove(key)? {
            Some(row) => row.after(record.as_ref(), VERSION.latest),
            None => record,
        })
    }

    /// The change of a row that the base cannot have any more, given the section of its `next` row in the slot.
    fn pop_before(&mut self, next: Option<Section>) -> Result<Option<(Key, Row)>> {
        let passed = self.rows.iter_mut().take_while(|(section, _)| next.is_none_or(|next| **section < next));
        let mut maps = passed.map(|(_, map)| map);
        maps.find_map(|map| map.pop().transpose()).transpose()
    }
}

#[derive(Default)]
struct Batch {
    rows: Vec<SlotRow>,
    bytes: u64,
}

impl Batch {
    fn push(&mut self, slot: u16, key: Key, record: Option<Record>) {
        let Some(mut record) = record else { return };
        if key.space == Space::Data {
            record.version = VERSION;
        }
        self.bytes += Cost::of(&key, Some(&record)).total_bytes();
        self.rows.push((slot, key, record));
    }
}

impl PieceRows {
    pub fn new(replay: Arc<Replay>, piece: Piece) -> Self {
        let place = replay.place.clone();
        let objects = stream::iter(piece.names(RunId(replay.moment.run))).map(move |name| {
            let place = place.clone();
            async { tokio::spawn(async move { Ok(place.get::<Rows>(&name).await?.unpack()) }).await? }
        });
        let (objects, base) = (objects.buffered(2).fuse().boxed(), Vec::new().into_iter().peekable());
        Self { replay, piece, objects, base, next_slot: piece.first, changes: Changes::default() }
    }

    /// The next rows, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Vec<SlotRow>>> {
        let mut batch = Batch::default();
        while batch.bytes < BATCH_BYTES {
            if self.base.peek().is_none()
                && let Some(rows) = self.objects.try_next().await?
            {
                self.base = rows.into_iter().peekable();
            }
            let slot = self.next_slot.wrapping_sub(1);
            let next = self
                .base
                .peek()
                .filter(|(key, _)| key.moves_with() == Some(slot))
                .map(|(key, _)| key.section());
            if let Some((key, row)) = self.changes.pop_before(next)? {
                batch.push(slot, key, row.after(None, VERSION.latest));
                continue;
            } else if let Some((key, record)) = self.base.next_if(|_| next.is_some()) {
                let record = self.changes.apply(&key, record)?;
                batch.push(slot, key, record);
                continue;
            }
            if self.next_slot > self.piece.last {
                ensure!(self.base.peek().is_none(), "the backup has rows out of order, up to slot {slot}");
                break;
            }
            self.changes = Changes::default();
            self.replay.sorter.spill.read(self.next_slot, |key, row| self.changes.add(key, row))?;
            self.next_slot += 1;
        }
        for (slot, key, record) in &mut batch.rows {
            shift_deadline(key, record, self.replay.sorter.to_unix_ms(*slot));
        }
        Ok(Some(batch.rows).filter(|rows| !rows.is_empty()))
    }
}
