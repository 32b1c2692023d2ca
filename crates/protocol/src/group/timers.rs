//! The timers for disks and leadership, named by purpose. All follow [`Timing::quorum_us`](crate::Timing).

use crate::context::Context;

/// A length of time, in thousandths of `quorum_us`. By default those are milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Timer(u64);

/// A promise, like an ack, waits for the save in progress and for the next.
pub(super) const SAVES_PER_PROMISE: u64 = 2;

/// A replica that has saved nothing for this long probes its disk.
pub(super) const DISK_PROBE: Timer = Timer(1_000);
/// A follower reports a save that has taken this long.
pub(super) const SLOW_SAVE: Timer = Timer(250);
/// Such a report, or what a search has found, counts for this long.
pub(super) const REPORT: Timer = Timer(500);
/// The time between two searches for silent replicas.
pub(super) const SEARCH: Timer = Timer(125);
/// A replica that has waited this long for its log or its store is unfit to lead.
pub(super) const UNFIT: Timer = Timer(1_000);
/// One that has waited this long tells the operator.
pub(super) const STALL: Timer = Timer(3_000);
/// How long an ack or a promise may take. A candidate that gave up sooner would only ask again, and wait as long.
pub(super) const ANSWER: Timer = Timer(2_000);
/// How long a process that stops looks for the keeper of its seal, while too few peers have answered for any start to succeed.
pub(super) const KEEPER: Timer = Timer(1_000);
/// The longest that a leader or a candidate waits for slow disks.
pub(super) const HUNG: Timer = Timer(10_000);
/// How long a leader's clock must be wrong. Clocks that are all being set do not jump at the same instant.
pub(super) const CLOCK_SKEW: Timer = Timer(1_000);
/// No cooldown ends or is overruled sooner. This limits the rate of elections on a link that flaps, and gives a
/// complainant that misses the new leader too the time to say so.
pub(super) const LEAST_COOLDOWN: Timer = Timer(3_000);
/// A leader that has served this long, not counting its long turns, gets no more time than usual from its followers.
pub(super) const SETTLING: Timer = Timer(10_000);

const _: () = {
    assert!(SLOW_SAVE.0 + REPORT.0 < UNFIT.0, "a slow disk must be known before it passes for a dead one");
    assert!(REPORT.0 >= 2 * SLOW_SAVE.0, "a report must bridge the start of the next save");
    assert!(REPORT.0 >= 4 * SEARCH.0, "a few searches may get lost");
    assert!(ANSWER.0 >= SAVES_PER_PROMISE * UNFIT.0, "a disk that is fit must have the time to answer");
    assert!(UNFIT.0 < STALL.0 && STALL.0 < HUNG.0, "the operator must hear of a disk before it is given up");
};

impl Timer {
    pub fn us(self, cx: &Context) -> u64 {
        cx.timing.quorum_us * self.0 / 1_000
    }
}

/// Times for how long something has been true without a break.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Streak(Option<u64>);

impl Streak {
    /// Records whether it is true now, and returns for how long it has been.
    pub fn update(&mut self, is_true: bool, cx: &Context) -> u64 {
        self.0 = is_true.then_some(self.0.unwrap_or(cx.now_us));
        self.us(cx)
    }

    pub fn us(self, cx: &Context) -> u64 {
        self.0.map_or(0, |since_us| cx.now_us - since_us)
    }
}
