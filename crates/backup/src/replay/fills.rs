//! One piece's rows, as the requests that store them in a new cluster.

use std::sync::Arc;

use anyhow::{Result, ensure};
use skein_data::{Control, Rows, RowsBuilder, SLOTS, ShardId};

use super::Replay;
use super::rows::{PieceRows, SlotRow};
use crate::archive::Piece;

/// For each slot, its owner and the last slot of its range. Clones are cheap.
#[derive(Clone)]
pub(crate) struct Owners(Arc<[(ShardId, u16)]>);

impl Owners {
    /// Fails unless the ranges have every slot once.
    pub fn new(ranges: impl IntoIterator<Item = ([u16; 2], ShardId)>) -> Result<Self> {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort();
        let slots = ranges.iter().flat_map(|&([first, last], _)| first..=last);
        ensure!(slots.eq(0..SLOTS), "the owners of some slots are not known");
        let each = |([first, last], shard): ([u16; 2], ShardId)| (first..=last).map(move |_| (shard, last));
        Ok(Self(ranges.into_iter().flat_map(each).collect()))
    }

    pub fn of(&self, slot: u16) -> ShardId {
        self.0[usize::from(slot)].0
    }

    pub fn end_of_range(&self, slot: u16) -> u16 {
        self.0[usize::from(slot)].1
    }
}

/// Each is one that a node accepts. Keys come no later than their pages.
pub(crate) struct Fills {
    replay: Arc<Replay>,
    owners: Owners,
    rows: PieceRows,
    batch: std::iter::Peekable<std::vec::IntoIter<SlotRow>>,
}

impl Fills {
    pub fn new(replay: Arc<Replay>, piece: Piece, owners: Owners) -> Self {
        let batch = Vec::new().into_iter().peekable();
        Self { owners, rows: PieceRows::new(replay.clone(), piece), replay, batch }
    }

    /// The next fill and the size of its rows, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<(Control, u64)>> {
        let Some(first) = self.next_slot().await? else { return Ok(None) };
        let (mut rows, last) = (RowsBuilder::default(), self.owners.end_of_range(first));
        while rows.bytes() < Rows::FILL_BYTES && self.next_slot().await?.is_some_and(|slot| slot <= last) {
            let (_, key, record) = self.batch.next().expect("it has a slot");
            self.replay.clock_leads.note(&key, &record);
            rows.push(&key, Some(&record));
        }
        let bytes = rows.bytes() as u64;
        let fill = Control::fill(self.owners.of(first), first..=last, self.replay.moment, rows.finish());
        ensure!(
            fill.is_sound_restore(),
            "the backup has a row that no cluster takes, in slot {first} or later"
        );
        Ok(Some((fill, bytes)))
    }

    async fn next_slot(&mut self) -> Result<Option<u16>> {
        if self.batch.peek().is_none() {
            self.batch = self.rows.next().await?.unwrap_or_default().into_iter().peekable();
        }
        Ok(self.batch.peek().map(|&(slot, ..)| slot))
    }
}
