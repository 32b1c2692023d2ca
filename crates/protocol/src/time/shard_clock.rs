//! The **shard's time**, by which keys expire and tokens are kept.
//!
//! It counts elapsed time on the monotonic clocks of the shard's replicas, so no wall clock can move it. The leader's
//! count is the one that goes into the log. The others keep an estimate of it, from which one of them will go on:
//!
//! - Every message between replicas carries its sender's [`TimeReading`], and so does every logged time. A reading takes time
//!   to arrive, so it is never ahead, and a replica keeps the latest that it can infer.
//! - A reading under a higher ballot replaces one under a lower, even if it is earlier. That leader may have started
//!   from an estimate that lagged, and the deadlines that it has set count from there.
//! - A replica takes a peer's reading only if its own log has a block of that leader. Any other may be the count of a history
//!   that the shard has abandoned.
//! - A machine's [suspension](crate::Replica::handle_suspended) does not count, since only a wall clock has measured it.
//!
//! So the time never runs ahead of real time, and falls behind only by a message delay at each failover, and by the time
//! for which no replica was running, unless a host or [another shard](super::bridge) can [tell how long](crate::Replica::resume_time) that was.

use crate::{Ballot, DRIFT, TimeReading};

/// A new leader whose count is further behind than this has started from more than a delayed message.
const FAILOVER_LAG_US: u64 = 100_000;

/// One replica's knowledge of the shard's time. Every `now_us` here is on the host's monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ShardClock {
    /// A reading, and when it was taken.
    base: Option<(TimeReading, u64)>,
    leads: bool,
    /// A reading of the first leader that it has seen alive, and since which the count has lost no more than failovers cost.
    steady_since: Option<TimeReading>,
    /// The ballot of its count when its machine was last suspended.
    suspended_in: Option<Ballot>,
    /// The sum of those suspensions.
    pub skipped_us: u64,
}

impl ShardClock {
    /// `None` if the shard has never had a leader, as far as this replica knows.
    pub fn read(&self, now_us: u64) -> Option<TimeReading> {
        let (reading, at_us) = self.base?;
        let elapsed_us = now_us.saturating_sub(at_us);
        let drift_us = if self.leads { 0 } else { elapsed_us / DRIFT };
        Some(TimeReading { time_us: reading.time_us + elapsed_us - drift_us, ..reading })
    }

    pub fn hear(&mut self, reading: Option<TimeReading>, now_us: u64) {
        let own = self.read(now_us);
        if !self.leads && reading > own {
            if reading.zip(own).is_some_and(|(new, own)| new.time_us + FAILOVER_LAG_US < own.time_us) {
                self.steady_since = None;
            }
            self.base = reading.map(|reading| (reading, now_us));
        }
    }

    /// Takes note of the leader that this replica follows. Any other reading may be from the log, and long out of date.
    pub fn follow(&mut self, ballot: Option<Ballot>) {
        let ballot = ballot.filter(|_| ballot > self.suspended_in);
        let heard = self.base.map(|(reading, _)| reading).filter(|reading| Some(reading.ballot) == ballot);
        self.steady_since = self.steady_since.or(heard);
    }

    /// Whether it has seen a leader alive since it last started or slept. If not, the time may have stood still.
    pub fn is_steady(&self) -> bool {
        self.steady_since.is_some()
    }

    /// Leaves out `slept_us`, by which the monotonic clock has jumped.
    pub fn skip(&mut self, slept_us: u64) {
        self.base.iter_mut().for_each(|(_, at_us)| *at_us += slept_us);
        self.suspended_in = self.base.map(|(reading, _)| reading.ballot);
        self.skipped_us += slept_us;
        self.steady_since = None;
    }

    /// About how long ago `reading` was the shard's time, unless that may have stood still since.
    pub fn age_us(&self, reading: TimeReading, now_us: u64) -> Option<u64> {
        let own = self.read(now_us)?;
        (self.steady_since?.ballot..=own.ballot)
            .contains(&reading.ballot)
            .then(|| own.time_us.abs_diff(reading.time_us))
    }

    /// Continues the count as the leader of `ballot`, from no earlier than `logged_us`. A shard's first leader starts
    /// at the Unix time, only to make the numbers easier to read.
    pub fn lead(&mut self, ballot: Ballot, logged_us: u64, now_us: u64, wall_us: u64) {
        let time_us = self.read(now_us).map_or(wall_us, |reading| reading.time_us).max(logged_us);
        let reading = TimeReading { ballot, time_us };
        let (base, steady_since) = (Some((reading, now_us)), self.steady_since.or(Some(reading)));
        *self = Self { base, leads: true, steady_since, ..*self };
    }

    pub fn step_down(&mut self, now_us: u64) {
        *self = Self { base: self.read(now_us).map(|reading| (reading, now_us)), leads: false, ..*self };
    }
}
