//! How far the wall clocks of a shard's replicas are apart.
//!
//! No rule's safety depends on a wall clock. But Unix deadlines end by the time on which a majority [agrees](PeerClocks::agreed_us), and the leader's
//! clock judges `ONCE … SENT`. So a replica whose clock disagrees with its peers' should not lead, and the operator should hear of it.
//!
//! The answer to every [ping](crate::time::measurements) carries its sender's wall time. As in NTP, that is taken to belong to the
//! middle of the round trip. A leader pings all its followers, so it can tell who is the odd one out. A follower pings only
//! its leader. That is enough, because a leader that is the odd one out does not stay.

use smallvec::SmallVec;

use crate::{DRIFT, MAX_REPLICAS, Now, Replicas};

/// Clocks that are further apart than this disagree. NTP does a hundred times better.
pub const MAX_CLOCK_SKEW_US: u64 = 500_000;

/// A sample may be wrong by half of its round trip, so slower ones are dropped.
const MAX_ROUND_TRIP_US: u64 = MAX_CLOCK_SKEW_US / 2;

/// A peer's clock is forgotten this long after its last sample.
const SAMPLE_LIFETIME_US: u64 = 60_000_000;

/// What a replica knows of its peers' wall clocks.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerClocks {
    /// Each peer's wall time, and this replica's monotonic time at that moment. Counting on from there keeps a sample true
    /// when this replica's own wall clock is set.
    samples: [Option<Now>; MAX_REPLICAS],
    /// The same from any answer, however slow, as of when that came. So each is a lower bound.
    reached: [Option<Now>; MAX_REPLICAS],
    /// The replicas whose clocks disagree with those of a majority, as of the last sample.
    outliers: Replicas,
}

impl PeerClocks {
    /// Takes in the wall time in `peer`'s answer to a ping that was sent at the monotonic time `sent_us`.
    pub fn record(&mut self, peer: u8, wall_us: u64, sent_us: u64, now: Now, (me, majority): (u8, usize)) {
        let round_trip_us = now.monotonic_us - sent_us;
        if round_trip_us <= MAX_ROUND_TRIP_US {
            self.samples[usize::from(peer)] =
                Some(Now { monotonic_us: sent_us + round_trip_us / 2, wall_us });
        }
        let clocks = || self.offsets_us(now).chain([(me, 0)]);
        let has_majority = |offset_us: i64| {
            clocks().filter(|&(_, other_us)| other_us.abs_diff(offset_us) <= MAX_CLOCK_SKEW_US).count()
                >= majority
        };
        // If no majority agrees, nobody can be blamed.
        let is_decided = clocks().any(|(_, offset_us)| has_majority(offset_us));
        self.outliers = clocks()
            .filter(|&(_, offset_us)| is_decided && !has_majority(offset_us))
            .map(|(replica, _)| replica)
            .collect();
    }

    /// Notes that `peer`'s wall clock has reached `wall_us`.
    pub fn note_reached(&mut self, peer: u8, wall_us: u64, now: Now) {
        self.reached[usize::from(peer)] = Some(Now { wall_us, ..now });
    }

    /// What the peers' wall clocks have reached by now, as far as it knows.
    pub fn reached_us(&self, now: Now) -> impl Iterator<Item = u64> {
        self.reached.into_iter().flatten().filter_map(move |then| {
            let age_us = now.monotonic_us - then.monotonic_us;
            (age_us <= SAMPLE_LIFETIME_US).then(|| then.wall_us.saturating_add(age_us - age_us / DRIFT))
        })
    }

    /// The Unix time that was taken to be `unix_us`, corrected as far as a majority's clocks are all on one side of it. This replica's clock
    /// must be among those unless it is an outlier, so that the samples' noise does not move the time to and fro.
    pub fn agreed_us(&self, unix_us: u64, now: Now, (me, majority): (u8, usize)) -> u64 {
        let mut clocks = SmallVec::<[_; MAX_REPLICAS]>::from_iter(self.reached_us(now).chain([now.wall_us]));
        clocks.sort_unstable();
        let Some(minority) = clocks.len().checked_sub(majority) else { return unix_us };
        let (least_us, most_us) = (clocks[minority], clocks[majority - 1]);
        match self.is_outlier(me) {
            true => unix_us.max(least_us).min(most_us),
            false => unix_us.max(least_us.min(now.wall_us)).min(most_us.max(now.wall_us)),
        }
    }

    /// Whether a majority's clocks agree, and that of `replica` is not among them.
    pub fn is_outlier(&self, replica: u8) -> bool {
        self.outliers.contains(replica)
    }

    /// How far this replica's clock is ahead of the nearest majority's, or of as many peers' as it knows.
    pub fn own_skew_us(&self, now: Now, majority: usize) -> Option<i64> {
        let mut offsets_us: Vec<_> = self.offsets_us(now).map(|(_, offset_us)| offset_us).collect();
        offsets_us.sort_unstable_by_key(|offset_us| offset_us.unsigned_abs());
        offsets_us.into_iter().take(majority - 1).next_back()
    }

    /// How far this replica's clock is ahead of each peer's.
    fn offsets_us(&self, now: Now) -> impl Iterator<Item = (u8, i64)> {
        (0..).zip(self.samples).filter_map(move |(peer, sample)| {
            let age_us = now.monotonic_us - sample?.monotonic_us;
            let offset_us = now.wall_us.wrapping_sub(sample?.wall_us).wrapping_sub(age_us) as i64;
            (age_us <= SAMPLE_LIFETIME_US).then_some((peer, offset_us))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Now = Now { monotonic_us: 5_000_000, wall_us: 1_000_000_000 };

    /// The view of replica 0, whose peers' clocks are this many seconds ahead of its own.
    fn clocks(ahead_s: &[i64], majority: usize) -> PeerClocks {
        let mut clocks = PeerClocks::default();
        for (peer, ahead_s) in (1..).zip(ahead_s) {
            let wall_us = (NOW.wall_us - 1_000).saturating_add_signed(ahead_s * 1_000_000);
            clocks.record(peer, wall_us, NOW.monotonic_us - 2_000, NOW, (0, majority));
        }
        clocks
    }

    #[test]
    fn only_a_clock_that_disagrees_with_a_majority_is_blamed() {
        for (ahead_s, majority, outliers, own_skew_s) in [
            (&[0, 0][..], 2, &[][..], 0),
            (&[0, 9], 2, &[2], 0),
            (&[-9, -9], 2, &[0], 9),
            (&[9], 2, &[], -9),
            (&[9, -20], 2, &[], -9),
            (&[0, 9, 9, 9], 3, &[0, 1], -9),
        ] {
            let clocks = clocks(ahead_s, majority);
            assert_eq!(Vec::from_iter(clocks.outliers.iter()), outliers, "{ahead_s:?}");
            assert_eq!(clocks.own_skew_us(NOW, majority), Some(own_skew_s * 1_000_000), "{ahead_s:?}");
        }
    }

    #[test]
    fn slow_and_old_samples_do_not_count() {
        let mut slow = PeerClocks::default();
        slow.record(1, 0, 0, NOW, (0, 2));
        assert_eq!(slow.own_skew_us(NOW, 2), None);
        let later = Now { monotonic_us: NOW.monotonic_us + 2 * SAMPLE_LIFETIME_US, ..NOW };
        assert_eq!(clocks(&[9], 2).own_skew_us(later, 2), None);
    }
}
