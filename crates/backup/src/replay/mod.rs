//! Working out the rows of one moment from a chain.
//!
//! First the changes are sorted by slot, leaving out those that the slot's piece has already. Then each piece is read, and gets the rest.

mod fills;
mod rows;
mod spill;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use skein_data::{Change, Key, Moment, Record, Row, SLOTS, ShardId, Space, Timestamp};
use skein_format::PieceSource;

pub(crate) use self::fills::{Fills, Owners};
pub(crate) use self::rows::PieceRows;
use self::spill::Spill;
use crate::archive::{Chain, Parts, Piece};
use crate::place::Place;
use crate::progress::Progress;

/// How many segments are fetched and decoded ahead.
const SEGMENTS_AHEAD: usize = 8;

/// How many pieces are checked at once.
const CHECKERS: usize = 8;

/// When a transaction reached the first of its shards.
pub(crate) fn time_of(parts: &[(ShardId, Change)]) -> u64 {
    parts.iter().map(|(_, change)| change.unix_ms).min().unwrap_or(0)
}

/// Where a replay ends: at this timestamp, or before the first transaction that came after this Unix time.
#[derive(Clone, Copy)]
pub(crate) struct Cut {
    pub last: Timestamp,
    pub until_ms: Option<u64>,
}

impl Cut {
    /// A chain's latest moment.
    pub fn end_of(chain: &Chain) -> Self {
        Self { last: chain.last, until_ms: None }
    }
}

/// A chain whose changes have been sorted.
pub(crate) struct Replay {
    pub moment: Moment,
    pub pieces: Vec<Piece>,
    place: Place,
    spill: Spill,
}

impl Replay {
    /// Does all that a restore does, but for sending the fills. A moment is **restorable** if this succeeds, and no command has another test.
    pub async fn checked(place: &Place, chain: &Chain, cut: Cut, progress: &Progress) -> Result<Arc<Self>> {
        let replay = Self::new(place, chain, cut, progress).await?;
        let (owners, progress) = (Owners::new([([0, SLOTS - 1], 0)])?, progress.begin("Checking the backup"));
        let checks = stream::iter(replay.pieces.clone()).map(|piece| {
            let (mut fills, progress) = (Fills::new(replay.clone(), piece, owners.clone()), progress.clone());
            tokio::spawn(async move {
                while let Some((_, bytes)) = fills.next().await? {
                    progress.advance(bytes).await;
                }
                anyhow::Ok(())
            })
        });
        checks.buffer_unordered(CHECKERS).map(|checked| checked?).try_collect::<()>().await?;
        Ok(replay)
    }

    pub async fn new(place: &Place, chain: &Chain, cut: Cut, progress: &Progress) -> Result<Arc<Self>> {
        progress.say("Sorting the changes");
        let pieces = chain.pieces(place).await?;
        let (mut sorter, mut last) = (Sorter::new(&pieces)?, Timestamp::default());
        let segments = stream::iter(chain.segments()).map(async |name| place.get_all::<Parts>(&name).await);
        let mut segments = segments.buffered(SEGMENTS_AHEAD);
        'segments: while let Some(segment) = segments.try_next().await? {
            for parts in segment {
                let timestamp = parts[0].1.timestamp;
                if timestamp > cut.last || cut.until_ms.is_some_and(|until_ms| time_of(&parts) > until_ms) {
                    break 'segments;
                }
                parts.iter().try_for_each(|(shard, change)| sorter.add(*shard, change))?;
                last = timestamp;
            }
        }
        Ok(Arc::new(Self {
            moment: Moment { run: chain.base().0, last },
            pieces,
            place: place.clone(),
            spill: sorter.spill,
        }))
    }

    /// A token that was sent before this may have been forgotten.
    pub fn token_floor_ms(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.source.token_floor_ms).max().unwrap_or(0)
    }
}

struct Sorter {
    /// For each slot, where its piece is from, and who owns it as of the last change or of the piece, whichever is later.
    slots: Vec<(PieceSource, ShardId)>,
    spill: Spill,
}

fn lacks(piece: &PieceSource, shard: ShardId, change: &Change) -> bool {
    change.timestamp > piece.epoch && (shard != piece.shard || change.index > piece.index)
}

impl Sorter {
    fn new(pieces: &[Piece]) -> Result<Self> {
        let sources = pieces.iter().flat_map(|piece| (piece.first..=piece.last).map(|_| piece.source));
        Ok(Self { slots: sources.map(|source| (source, source.shard)).collect(), spill: Spill::new()? })
    }

    fn add(&mut self, shard: ShardId, change: &Change) -> Result<()> {
        for slot in change.flip.iter().flat_map(|flip| flip.slots()) {
            let (piece, owner) = &mut self.slots[usize::from(slot)];
            *owner = change.flip.filter(|_| change.timestamp > piece.epoch).map_or(*owner, |flip| flip.to);
        }
        if change.flushes {
            for (slot, (piece, owner)) in (0..).zip(&self.slots) {
                if *owner == shard && lacks(piece, shard, change) {
                    self.spill.push(slot, &Key::all(), &Row::Write(None))?;
                }
            }
        }
        for (key, mut row) in change.rows() {
            let is_lacking = |slot: &u16| lacks(&self.slots[usize::from(*slot)].0, shard, change);
            let Some(slot) = key.moves_with().filter(is_lacking) else { continue };
            if let Row::Write(Some(record)) = &mut row {
                to_unix_time(&key, record, change.offset_ms);
            }
            self.spill.push(slot, &key, &row)?;
        }
        Ok(())
    }
}

/// A token's date is no shard's time, and stays.
fn to_unix_time(key: &Key, record: &mut Record, offset_ms: i64) {
    if key.space == Space::Data {
        record.deadline_ms = record.deadline_ms.map(|ms| ms.saturating_add_signed(-offset_ms));
    }
}
