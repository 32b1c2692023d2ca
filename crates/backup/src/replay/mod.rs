//! Working out the rows of one moment from a chain.
//!
//! First the changes are sorted by slot, leaving out those that the slot's piece has already. Then each piece is read, and gets the rest.

mod cut;
mod fills;
mod rows;
mod sieve;
#[cfg(test)]
mod sieve_tests;
mod sorter;
mod spill;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use skein_data::{Moment, SLOTS};

use self::cut::Cutter;
pub(crate) use self::cut::{Cut, time_of};
pub(crate) use self::fills::{Fills, Owners};
pub(crate) use self::rows::PieceRows;
use self::sieve::Sieve;
use self::sorter::Sorter;
use crate::archive::{Chain, Parts, Piece, is_reading};
use crate::place::Place;
use crate::progress::Progress;
use crate::tail::{self, TailSegment};
use crate::tokens::ClockLeads;

/// How many segments are fetched and decoded ahead.
const SEGMENTS_AHEAD: usize = 8;

/// How many pieces are checked at once.
const CHECKERS: usize = 8;

/// A chain whose changes have been sorted.
pub(crate) struct Replay {
    pub moment: Moment,
    pub pieces: Vec<Piece>,
    /// Complete once it has been [checked](Self::checked).
    pub clock_leads: ClockLeads,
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
        let (pieces, cut) = (chain.pieces(place).await?, cut.beyond_base(place, chain).await?);
        let (mut sorter, mut cutter) = (Sorter::new(&pieces)?, Cutter::new(cut));
        let segments = stream::iter(chain.segments()).map(async |name| place.get_all::<Parts>(&name).await);
        let mut segments = segments.buffered(SEGMENTS_AHEAD);
        // Segments beyond the cut are read too, since other moments of the chain need them.
        while let Some(segment) = segments.try_next().await? {
            for parts in segment.iter().filter(|parts| cutter.takes(parts)) {
                if is_reading(parts) { sorter.add_reading(parts) } else { sorter.add(parts)? }
            }
        }
        let moment_ms = match cut {
            Cut::At(_) => chain.span.to_ms,
            Cut::Until(ms) => ms,
            Cut::Beyond(_) => {
                let keep = |parts: &Parts| {
                    cutter.take_after_gap(parts[0].1.timestamp);
                    sorter.add(parts)
                };
                sift_tail(place, chain, progress, keep).await?
            }
        };
        Ok(Arc::new(Self {
            moment: Moment { run: chain.base().0, last: cutter.last() },
            pieces,
            clock_leads: ClockLeads::at(moment_ms),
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

/// Passes on what can be kept of a chain's tail, and tells the user. Returns the latest time in that or the chain.
async fn sift_tail(
    place: &Place,
    chain: &Chain,
    progress: &Progress,
    keep: impl FnMut(&Parts) -> Result<()>,
) -> Result<u64> {
    let (mut sieve, mut read_ms) = (Sieve::new(chain.last, sieve::WINDOW, keep), Vec::new());
    let advice = format!("--until {} restores the last moment of all shards", chain.span.to_ms);
    let advise = |error| anyhow!("{error:#}; {advice}");
    let names = stream::iter(tail::beyond(place, chain).await.map_err(advise)?);
    let mut segments = names.map(async |name| place.get::<TailSegment>(&name).await).buffered(SEGMENTS_AHEAD);
    while let Some(segment) = segments.try_next().await.map_err(advise)? {
        read_ms = segment.read_ms;
        sieve.add(segment.changes)?;
    }
    let tally = sieve.finish()?;
    if let Some(report) = tally.report(chain.span.to_ms, &read_ms) {
        progress.say(&format!("{report}\n  {advice}, without any of these."));
    }
    Ok(tally.kept_ms.max(chain.span.to_ms))
}
