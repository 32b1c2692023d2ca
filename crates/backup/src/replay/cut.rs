//! Which of a chain's transactions a moment has.
//!
//! Timestamps need not follow the time: after a wall clock was ahead, they only count. So a cut by time ends on each shard by itself. It leaves
//! out whatever touches a shard after a transaction that it lacks has written there. Then it has all that its transactions have read, whatever the
//! clocks say.

use std::collections::BTreeSet;

use anyhow::Result;
use skein_data::{Change, ShardId, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::archive::{Chain, Parts, is_reading};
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

/// Where a replay ends.
#[derive(Clone, Copy)]
pub(crate) enum Cut {
    /// At this timestamp.
    At(Timestamp),
    /// At this timestamp, which is the chain's last, and with what can be kept of its [tail](crate::tail).
    Beyond(Timestamp),
    /// Before each shard's first transaction that came after this Unix time.
    Until(u64),
}

impl Cut {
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

    fn has(self, parts: &Parts) -> bool {
        match self {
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
}

impl Cutter {
    pub fn new(cut: Cut) -> Self {
        Self { cut, ended: BTreeSet::new(), last: Timestamp::default() }
    }

    pub fn takes(&mut self, parts: &Parts) -> bool {
        let Change { timestamp, .. } = parts[0].1;
        let is_independent = || {
            let shards = parts.iter().find_map(|(_, change)| change.shards());
            shards.is_some_and(|mut shards| shards.all(|shard| !self.ended.contains(&shard)))
        };
        let takes = self.cut.has(parts) && (self.ended.is_empty() || is_independent());
        match takes {
            _ if is_reading(parts) => {}
            false => self.ended.extend(parts.iter().map(|(shard, _)| shard)),
            true if self.ended.is_empty() => self.last = timestamp,
            true => self.take_after_gap(timestamp),
        }
        takes
    }

    pub fn take_after_gap(&mut self, timestamp: Timestamp) {
        let seed = self.last.counter ^ u64::from(timestamp.shard);
        self.last.counter = 1 << 63 | xxh3_64_with_seed(&timestamp.counter.to_le_bytes(), seed);
    }

    /// What it has taken, as [`Moment::last`](skein_data::Moment::last).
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
        assert_eq!([1_001, 1_002].map(|ms| Cut::Until(ms).has(&parts)), [false, true]);
    }

    #[test]
    fn a_cut_by_time_does_not_end_at_a_transaction_that_was_dated_after_an_outage() {
        let mut change = Change::default();
        (change.index, change.unix_ms, change.timestamp.counter) = (1, 6_000, 1_000_999);
        let parts = vec![(0, change)];
        assert_eq!([1_000, 1_002].map(|ms| Cut::Until(ms).has(&parts)), [false, true]);
    }

    /// Each transaction is its time, the shard that it writes, and all its shards if it names them.
    fn cut_at_50(transactions: &[(u64, ShardId, &[ShardId])]) -> (Vec<bool>, Timestamp) {
        let mut cutter = Cutter::new(Cut::Until(50));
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
