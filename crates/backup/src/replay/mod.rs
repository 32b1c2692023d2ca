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
use skein_data::{Moment, SLOTS, Timestamp};

pub(crate) use self::cut::{Cut, time_of};
use self::cut::{Cutter, TailMoment};
pub(crate) use self::fills::{Fills, Owners};
pub(crate) use self::rows::PieceRows;
use self::sieve::{Sieve, Tally};
use self::sorter::Sorter;
use crate::archive::{Chain, Parts, Piece, is_reading};
use crate::place::Place;
use crate::progress::Progress;
use crate::tail::{self, Tail, TailSegment};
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
        let advise = |error| anyhow!("{error:#}; {}", advice(chain));
        let tail = match cut {
            Cut::At(_) | Cut::Until(_) => None,
            Cut::Beyond(_) => tail::beyond(place, chain).await.map_err(advise)?,
            Cut::Again(moment) => Some(Tail::ending(place, chain.run(), moment.segments).await?),
        };
        let (mut sorter, mut cutter) =
            (Sorter::new(&pieces)?, Cutter::new(cut, tail.as_ref().map(|it| it.since)));
        let segments = stream::iter(chain.segments()).map(async |name| place.get_all::<Parts>(&name).await);
        let mut segments = segments.buffered(SEGMENTS_AHEAD);
        // Segments beyond the cut are read too, since other moments of the chain need them.
        while let Some(segment) = segments.try_next().await? {
            for parts in segment.iter().filter(|parts| cutter.takes(parts)) {
                if is_reading(parts) { sorter.add_reading(parts) } else { sorter.add(parts)? }
            }
        }
        let (mut last, mut moment_ms) =
            (cutter.last(), if let Cut::Until(ms) = cut { ms } else { chain.span.to_ms });
        if let Some(tail) = tail {
            let keep = |parts: &Parts| sorter.add(parts);
            let tally = sift_tail(place, chain, (&tail, last.max(tail.since)), progress, keep)
                .await
                .map_err(advise)?;
            if tally.kept > 0 {
                let moment = TailMoment { segments: tail.segments.end, overlap: cutter.overlap };
                (last, moment_ms) = (moment.name(tail.run).map_err(advise)?, moment_ms.max(tally.kept_ms));
            }
        }
        Ok(Arc::new(Self {
            moment: Moment { run: chain.base().0, last },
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

fn advice(chain: &Chain) -> String {
    format!("--until {} restores the last moment of all shards", chain.span.to_ms)
}

/// Passes on what can be kept of a chain's tail, `after` the last transaction that is taken from the chain, and tells the user.
async fn sift_tail(
    place: &Place,
    chain: &Chain,
    (tail, after): (&Tail, Timestamp),
    progress: &Progress,
    keep: impl FnMut(&Parts) -> Result<()>,
) -> Result<Tally> {
    let (mut sieve, mut read_ms) = (Sieve::new(after, sieve::WINDOW, keep), Vec::new());
    let get = async |number| place.get::<TailSegment>(&tail.run.tail(number)).await;
    let mut segments = stream::iter(tail.segments.clone()).map(get).buffered(SEGMENTS_AHEAD);
    while let Some(segment) = segments.try_next().await? {
        read_ms = segment.read_ms;
        sieve.add(segment.changes)?;
    }
    let tally = sieve.finish()?;
    if let Some(report) = tally.report(chain.span.to_ms, &read_ms) {
        progress.say(&format!("{report}\n  {}, without any of these.", advice(chain)));
    }
    Ok(tally)
}
