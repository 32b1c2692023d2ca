//! Working out the rows of one moment from a chain.
//!
//! First the changes are sorted by slot, leaving out those that the slot's piece has already. Then each piece is read, and gets the rest.

mod fills;
mod rows;
mod sorter;
mod spill;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use skein_data::{Change, Moment, SLOTS, ShardId, Timestamp};

pub(crate) use self::fills::{Fills, Owners};
pub(crate) use self::rows::PieceRows;
use self::sorter::Sorter;
use crate::archive::{Chain, Parts, Piece, is_reading};
use crate::place::Place;
use crate::progress::Progress;

/// How many segments are fetched and decoded ahead.
const SEGMENTS_AHEAD: usize = 8;

/// How many pieces are checked at once.
const CHECKERS: usize = 8;

/// A change's time can be this much before its leader's wall clock, since the leader ignores smaller shifts between its two clocks.
const TIME_ERROR_MS: u64 = 2;

/// When a transaction reached the first of its shards, at the latest.
pub(crate) fn time_of(parts: &[(ShardId, Change)]) -> u64 {
    let dated_ms = parts.iter().map(|(_, change)| change.unix_ms).min().unwrap_or(0);
    // One that has waited is dated afterwards. But no timestamp is below the microseconds of a wall clock that has proposed it.
    let proposed_ms = parts[0].1.timestamp.counter / 1_000;
    if is_reading(parts) { dated_ms } else { dated_ms.min(proposed_ms) + TIME_ERROR_MS }
}

/// Where a replay ends.
#[derive(Clone, Copy)]
pub(crate) enum Cut {
    /// At this timestamp.
    At(Timestamp),
    /// Before the first transaction that came after this Unix time.
    Until(u64),
}

impl Cut {
    fn has(self, parts: &Parts) -> bool {
        match self {
            // A restore that is resumed names only its last transaction.
            Self::At(last) => is_reading(parts) || parts[0].1.timestamp <= last,
            Self::Until(ms) => time_of(parts) <= ms,
        }
    }
}

/// A chain whose changes have been sorted.
pub(crate) struct Replay {
    pub moment: Moment,
    pub pieces: Vec<Piece>,
    place: Place,
    sorter: Sorter,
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
        // Segments beyond the cut are read too, since other moments of the chain need them.
        let mut is_before_cut = true;
        while let Some(segment) = segments.try_next().await? {
            for parts in segment {
                match (is_before_cut && cut.has(&parts), is_reading(&parts)) {
                    (true, false) => {
                        sorter.add(&parts)?;
                        last = parts[0].1.timestamp;
                    }
                    (true, true) => sorter.add_reading(&parts),
                    (false, false) => is_before_cut = false,
                    (false, true) => {}
                }
            }
        }
        Ok(Arc::new(Self {
            moment: Moment { run: chain.base().0, last },
            pieces,
            place: place.clone(),
            sorter,
        }))
    }

    /// Whether the deadline of a row of this slot had passed at the cut.
    pub fn has_passed(&self, slot: u16, deadline_ms: u64) -> bool {
        self.sorter.has_passed(slot, deadline_ms)
    }

    /// A token that was sent before this may have been forgotten.
    pub fn token_floor_ms(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.source.token_floor_ms).max().unwrap_or(0)
    }
}
