//! Which of a chain's transactions a moment has.
//!
//! Timestamps need not follow the time: after a wall clock was ahead, they only count. So a cut by time ends on each shard by itself. It leaves
//! out whatever touches a shard after a transaction that it lacks has written there. Then it has all that its transactions have read, whatever the
//! clocks say.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use skein_data::{Change, Moment, ShardId, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::archive::{Chain, Parts, RunId, is_reading};
use crate::place::Place;

/// A change's time can be this much before its leader's wall clock, since the leader ignores smaller shifts between its two clocks.
pub(super) const TIME_ERROR_MS: u64 = 2;

/// No timestamp is below the microseconds of a wall clock that has proposed it.
pub(super) fn proposed_ms(change: &Change) -> u64 {
    change.timestamp.counter / 1_000
}

/// When a transaction reached the first of its shards, at the latest.
pub(crate) fn time_of(parts: &[(ShardId, Change)]) -> u64 {
    let dated_ms = parts.iter().map(|(_, change)| change.unix_ms).min().unwrap_or(0);
    // One that has waited is dated afterwards.
    if is_reading(parts) { dated_ms } else { dated_ms.min(proposed_ms(&parts[0].1)) + TIME_ERROR_MS }
}

/// A moment that has a part of a [tail](crate::tail). The chain and the tail may both grow, and it is still found by its [name](Self::name).
#[derive(Clone, Copy)]
pub(crate) struct TailMoment {
    /// How many segments of tails its run had saved.
    pub segments: u32,
    /// How many of the chain's transactions it has from after the tail's beginning.
    pub overlap: u64,
}

impl TailMoment {
    const OVERLAP_BITS: u32 = 36;

    /// What stands for it as [`Moment::last`]. It is above all timestamps, and has a hash of the run for a shard.
    pub(super) fn name(self, run: RunId) -> Result<Timestamp> {
        let segments = u64::from(self.segments);
        ensure!(
            segments >> (63 - Self::OVERLAP_BITS) == 0 && self.overlap >> Self::OVERLAP_BITS == 0,
            "the backup's tail is too long"
        );
        Ok(Timestamp {
            counter: 1 << 63 | segments << Self::OVERLAP_BITS | self.overlap,
            shard: Self::tag(run),
        })
    }

    /// The moment of this run that has this name.
    fn named(Timestamp { counter, shard }: Timestamp, run: RunId) -> Option<Self> {
        let fields = counter.checked_sub(1 << 63).filter(|_| shard == Self::tag(run))?;
        let (segments, overlap) = (fields >> Self::OVERLAP_BITS, fields % (1 << Self::OVERLAP_BITS));
        Some(Self { segments: segments as u32, overlap })
    }

    fn tag(run: RunId) -> ShardId {
        xxh3_64_with_seed(&[], run.0) as ShardId
    }
}

/// Where a replay ends.
#[derive(Clone, Copy)]
pub(crate) enum Cut {
    /// At this timestamp.
    At(Timestamp),
    /// At this timestamp, which is the chain's last, and with what can be kept of its [tail](crate::tail).
    Beyond(Timestamp),
    /// Where an earlier one with a tail has ended.
    Again(TailMoment),
    /// Before each shard's first transaction that came after this Unix time.
    Until(u64),
}

impl Cut {
    /// The chain and the cut that give a moment again, however the backup has grown.
    pub fn find<'a>(chains: impl Iterator<Item = &'a Chain>, moment: Moment) -> Option<(&'a Chain, Self)> {
        let cut_in = |chain: &Chain| {
            let with_tail = TailMoment::named(moment.last, chain.run()).map(Self::Again);
            with_tail.or((chain.last >= moment.last).then_some(Self::At(moment.last)))
        };
        let on_base = chains.filter(|chain| chain.base().0 == moment.run);
        on_base.filter_map(|chain| Some((chain, cut_in(chain)?))).max_by_key(|(chain, _)| chain.last)
    }

    /// The cut, moved beyond all that the chain's base may have. Version 1 of the format, which alone has a head 0, has dated a chain's
    /// first moment without [`TIME_ERROR_MS`].
    pub(super) async fn beyond_base(self, place: &Place, chain: &Chain) -> Result<Self> {
        Ok(match self {
            Self::Until(ms) if place.has(&chain.base().head(0)).await? => {
                Self::Until(ms.max(chain.span.from_ms + TIME_ERROR_MS))
            }
            _ => self,
        })
    }

    /// `overlap` counts the transactions after the tail's beginning, up to this one.
    fn has(self, parts: &Parts, overlap: u64) -> bool {
        match self {
            Self::Again(moment) => is_reading(parts) || overlap <= moment.overlap,
            // A restore that is resumed names only its last transaction.
            Self::At(last) | Self::Beyond(last) => is_reading(parts) || parts[0].1.timestamp <= last,
            Self::Until(ms) => time_of(parts) <= ms,
        }
    }
}

/// Is shown a chain's transactions and readings, in order.
pub(super) struct Cutter {
    cut: Cut,
    /// The shards of which it lacks a change.
    ended: BTreeSet<ShardId>,
    last: Timestamp,
    /// Where the tail begins, if there is one, and how many later transactions it has taken.
    tail_since: Option<Timestamp>,
    pub overlap: u64,
}

impl Cutter {
    pub fn new(cut: Cut, tail_since: Option<Timestamp>) -> Self {
        Self { cut, ended: BTreeSet::new(), last: Timestamp::default(), tail_since, overlap: 0 }
    }

    pub fn takes(&mut self, parts: &Parts) -> bool {
        let Change { timestamp, .. } = parts[0].1;
        let is_independent = || {
            let shards = parts.iter().find_map(|(_, change)| change.shards());
            shards.is_some_and(|mut shards| shards.all(|shard| !self.ended.contains(&shard)))
        };
        let overlap = self.overlap + u64::from(self.tail_since.is_some_and(|since| timestamp > since));
        let takes = self.cut.has(parts, overlap) && (self.ended.is_empty() || is_independent());
        match takes {
            _ if is_reading(parts) => {}
            false => self.ended.extend(parts.iter().map(|(shard, _)| shard)),
            true if self.ended.is_empty() => (self.last, self.overlap) = (timestamp, overlap),
            true => self.take_after_gap(timestamp),
        }
        takes
    }

    fn take_after_gap(&mut self, timestamp: Timestamp) {
        let seed = self.last.counter ^ u64::from(timestamp.shard);
        self.last.counter = 1 << 63 | xxh3_64_with_seed(&timestamp.counter.to_le_bytes(), seed);
    }

    /// What it has taken, as [`Moment::last`].
    pub fn last(&self) -> Timestamp {
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_by_time_has_no_transaction_that_may_have_been_sent_later() {
        let mut change = Change::default();
        (change.index, change.unix_ms, change.timestamp.counter) = (1, 1_000, 5_000_000);
        let parts = vec![(0, change)];
        assert_eq!([1_001, 1_002].map(|ms| Cut::Until(ms).has(&parts, 0)), [false, true]);
    }

    #[test]
    fn a_cut_by_time_does_not_end_at_a_transaction_that_was_dated_after_an_outage() {
        let mut change = Change::default();
        (change.index, change.unix_ms, change.timestamp.counter) = (1, 6_000, 1_000_999);
        let parts = vec![(0, change)];
        assert_eq!([1_000, 1_002].map(|ms| Cut::Until(ms).has(&parts, 0)), [false, true]);
    }

    /// Each transaction is its time, the shard that it writes, and all its shards if it names them.
    fn cut_at_50(transactions: &[(u64, ShardId, &[ShardId])]) -> (Vec<bool>, Timestamp) {
        let mut cutter = Cutter::new(Cut::Until(50), None);
        let takes = transactions.iter().zip(9_000_000..).map(|(&(unix_ms, written, shards), counter)| {
            let mut change = Change::default();
            (change.index, change.unix_ms, change.timestamp.counter) = (1, unix_ms, counter);
            if !shards.is_empty() {
                change.name_shards(shards);
            }
            cutter.takes(&vec![(written, change)])
        });
        (takes.collect(), cutter.last())
    }

    #[test]
    fn a_cut_by_time_has_nothing_that_may_have_read_what_it_lacks() {
        let (late, independent) = ((60, 0, &[0][..]), (10, 1, &[1][..]));
        let (reader, its_follower, unknown) = ((10, 2, &[0, 2][..]), (10, 2, &[2][..]), (10, 3, &[][..]));
        let (taken, _) = cut_at_50(&[unknown, late, independent, reader, its_follower, unknown, independent]);
        assert_eq!(taken, [true, false, true, false, false, false, true]);
    }

    #[test]
    fn cuts_that_differ_are_different_moments_and_none_with_a_gap_passes_for_a_timestamp() {
        let all = [(10, 1, &[1][..]), (60, 0, &[0]), (20, 1, &[1]), (30, 1, &[1])];
        let [prefix, one, two] = [2, 3, 4].map(|count| cut_at_50(&all[..count]).1);
        assert!(prefix.counter == 9_000_000 && one != two && one.min(two).counter >= 1 << 63);
    }
}
