//! Saving each shard's changes by themselves, while one shard holds up their merging.
//!
//! A chain cannot pass a shard that is down, nor a transaction that is in doubt. So a run whose chain stands still also saves a **tail**: all that
//! each shard has delivered beyond the chain. It ends once the chain has caught up. A restore [sifts](crate::replay) what is still beyond it.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use skein_client::feed::{FeedError, Reader, ReaderAhead};
use skein_data::{ShardId, Timestamp};

use crate::archive::{Chain, Parts, RunId};
use crate::place::Place;

/// No more is read until so much has been saved.
const MAX_UNSAVED_CHANGES: usize = 200_000;

/// One object of a tail. A run numbers those of all its tails consecutively, and writes one at a time. This is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TailSegment {
    /// The number of its tail's first.
    pub first: u32,
    /// Its tail has only what comes after this.
    pub since: Timestamp,
    /// The greatest timestamp in it and those before.
    pub highest: Timestamp,
    /// Up to which Unix time each shard has been read.
    pub read_ms: Vec<(ShardId, u64)>,
    /// Changes and receipts of any transactions.
    pub changes: Parts,
}

/// Writes a run's tails.
#[derive(Default)]
pub(crate) struct Tails {
    /// How many segments they have.
    count: u32,
    open: Option<(ReaderAhead, TailSegment)>,
}

impl Tails {
    /// Begins one at the reader's cursor, which is at `since`, unless one is open.
    pub fn open(&mut self, reader: &Reader, since: Timestamp) {
        if self.open.is_none() {
            self.open =
                reader.ahead().map(|it| (it, TailSegment { first: self.count, since, ..Default::default() }));
        }
    }

    /// Ends it if a chain that reaches `last` has all that it has saved.
    pub fn close_by(&mut self, last: Timestamp) {
        self.open.take_if(|(_, segment)| segment.highest <= last);
    }

    /// Reads until that fails. Nothing is lost if the call is dropped.
    pub async fn read(&mut self) -> FeedError {
        while let Some((reader, segment)) = &mut self.open
            && segment.changes.len() < MAX_UNSAVED_CHANGES
        {
            match reader.next().await {
                Ok(changes) => segment.changes.extend(changes),
                Err(error) => return error,
            }
        }
        std::future::pending().await
    }

    /// Saves what has been read. That must succeed before the next call.
    pub fn save(&mut self, place: &Place, run: RunId) -> impl Future<Output = Result<()>> + use<> {
        let (place, name) = (place.clone(), run.tail(self.count));
        let unsaved = self.open.as_mut().filter(|(_, segment)| !segment.changes.is_empty());
        let segment = unsaved.map(|(reader, next)| {
            let changes = std::mem::take(&mut next.changes);
            next.highest = changes.iter().map(|(_, it)| it.timestamp).fold(next.highest, Ord::max);
            let read_ms = reader.times().iter().map(|(&shard, time)| (shard, time.unix_ms())).collect();
            TailSegment { changes, read_ms, ..*next }
        });
        self.count += u32::from(segment.is_some());
        async move { if let Some(segment) = segment { place.put(&name, &segment).await } else { Ok(()) } }
    }
}

/// A tail, as far as it was saved at some time.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Tail {
    pub run: RunId,
    pub segments: Range<u32>,
    /// It has only what comes after this.
    pub since: Timestamp,
}

impl Tail {
    /// The one whose last segment is the one before `end`.
    pub async fn ending(place: &Place, run: RunId, end: u32) -> Result<Self> {
        let TailSegment { first, since, .. } = place.get(&run.tail(end.saturating_sub(1))).await?;
        Ok(Self { run, segments: first..end, since })
    }
}

/// The tail that reaches beyond a chain, if any. That of an earlier run may be of another history.
pub(crate) async fn beyond(place: &Place, chain: &Chain) -> Result<Option<Tail>> {
    let run = chain.run();
    let mut end = count_segments(place, run).await?;
    // The run may have gone on since the chain was read. A later tail would leave a gap.
    while end > 0 {
        let TailSegment { first, since, highest, .. } = place.get(&run.tail(end - 1)).await?;
        if since <= chain.last {
            return Ok((highest > chain.last).then_some(Tail { run, segments: first..end, since }));
        }
        end = first;
    }
    Ok(None)
}

/// A listing is only a hint, so it also looks beyond that, in growing steps.
async fn count_segments(place: &Place, run: RunId) -> Result<u32> {
    let listed = place.children(&run.tails()).await?.iter().filter_map(|name| name.parse::<u32>().ok()).max();
    let (mut count, mut step) = (listed.map_or(0, |last| last + 1), 1);
    while step > 0 {
        match place.has(&run.tail(count + step - 1)).await? {
            true => (count, step) = (count + step, 2 * step),
            false => step /= 2,
        }
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_tail_that_follows_on_a_chain_is_found_without_a_whole_listing() -> Result<()> {
        let (place, run) = (Place::in_memory().listing_only(2), RunId(1));
        let at = |counter| Timestamp { counter, shard: 0 };
        let chain = |last| Chain { links: vec![(run, 0)], last: at(last), ..Chain::default() };
        assert!(beyond(&place, &chain(0)).await?.is_none());
        for number in 0..40 {
            let (first, highest) = (number / 25 * 25, at(u64::from(number) + 1));
            let since = at(first.into());
            place
                .put(&run.tail(number), &TailSegment { first, since, highest, ..Default::default() })
                .await?;
            let expected = Some(Tail { run, segments: first..number + 1, since });
            assert_eq!(beyond(&place, &chain(number.into())).await?, expected);
            assert!(beyond(&place, &chain(highest.counter)).await?.is_none());
        }
        // The run has gone on since this head was read.
        assert_eq!(beyond(&place, &chain(24)).await?, Some(Tail { run, segments: 0..25, since: at(0) }));
        Ok(())
    }
}
