//! The failure detector: how long a follower waits for a silent leader.
//!
//! Heartbeats come from the leader's event loop, so they stop during any long turn, and one expensive transaction can take
//! longer than a failover. Silence alone thus cannot be acted on soon. But a busy leader's *process* still answers, on
//! another thread and another connection, and one that is dead, paused or cut off does not. So there are two steps:
//!
//! 1. After `suspicion_us` of silence, the follower has its host [check](Effect::CheckAlive) the leader's process.
//! 2. If that answers, the leader gets twice `election_us` in all. If it does not answer in time, the follower holds a pre-vote.
//!
//! CPU steal stops the whole process, which then answers late. So the timeout of a check grows with the lateness of
//! recent answers, until the total wait is `election_us`. A noisy machine thus gets a slower failover instead of more
//! elections. A replica that has just started assumes that its machine is noisy.
//!
//! A new leader's first turns can be long for a reason that its successor would have too: it takes over all open transactions.
//! So a replica that replaces a busy leader asks its followers for four times as long, until it has served for a while. They
//! keep checking its process meanwhile, and no answer buys more than twice `election_us`. A leader that has stepped down
//! is not busy, though its process answers. Its pre-vote says so, and ends the checks.
//!
//! A leader asks for the same before it runs a [large script](skein_data::Tariff::Large), whose turns can be long on a slow machine.

use super::timers::SETTLING;
use crate::context::Context;
use crate::{Effect, Mark, NodeId};

/// A check opens a connection, which may be encrypted.
const ROUND_TRIPS_PER_CHECK: u64 = 3;

/// The next stall may be this many times as long as the longest of late.
const MARGIN: u64 = 3;

/// A replica trusts its measurements once it has run for `noise_half_life_us` divided by this.
const START_UP_PARTS: u64 = 12;

/// The longest wait for a busy leader is 77 s, after this many in a row have been replaced.
const MAX_BUSY_LEADERS: u8 = 4;

/// What the detector remembers from one leader to the next.
#[derive(Clone, Debug, Default)]
pub(crate) struct Detector {
    /// When this replica last led, or followed a leader that heard it. `None` once it has stepped down for lack of a quorum.
    pub(super) had_leader_us: Option<u64>,
    /// How many leaders whose processes answered have been replaced in a row. The leader tells its followers.
    pub(super) busy_leaders: u8,
    /// When this replica, as leader, last waited for its store to apply the inherited log, or got a large script.
    taking_over_us: u64,
    /// How late the answers to checks have been, and when that was measured.
    lateness_us: u64,
    since_us: u64,
}

/// When a follower last heard its leader, and whether it has checked the leader's process since.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeaderWatch {
    leader: NodeId,
    /// When the next heartbeat should come.
    due_us: u64,
    /// That is after the long interval of an [idle](super::idle) leader.
    is_idle: bool,
    /// When it checked the leader's process, on the host's monotonic clock.
    checked_us: Option<u64>,
    /// The leader's process has answered since the last heartbeat.
    pub is_busy: bool,
    /// When to check that process again.
    recheck_us: u64,
}

impl Detector {
    pub fn new() -> Self {
        Self { had_leader_us: Some(0), ..Self::default() }
    }

    /// Whether the replica has been without a leader that hears it for far longer than a failover takes.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.had_leader_us.is_none_or(|had_us| cx.now_us - had_us > cx.timing.quorum_us)
    }

    /// The silence that a leader is allowed while its process answers.
    fn wait_us(&self, cx: &Context) -> u64 {
        2 * cx.timing.election_us * 4u64.pow(self.busy_leaders.min(MAX_BUSY_LEADERS).into())
    }

    /// This follower campaigns.
    pub(super) fn on_giving_up(&mut self, watch: Option<LeaderWatch>) {
        let is_busy = watch.is_some_and(|watch| watch.is_busy);
        self.busy_leaders = self.busy_leaders.saturating_add(is_busy.into()).min(MAX_BUSY_LEADERS);
    }

    pub fn on_leading(&mut self, is_taking_over: bool, cx: &Context) {
        if is_taking_over {
            self.taking_over_us = cx.now_us;
        } else if cx.now_us - self.taking_over_us > SETTLING.us(cx) {
            self.busy_leaders = 0;
        }
    }

    /// Has a leader ask for more time from its next heartbeat on. Returns false if it has been asking already.
    pub fn expect_long_turns(&mut self, cx: &Context) -> bool {
        let is_new = self.busy_leaders == 0;
        (self.taking_over_us, self.busy_leaders) = (cx.now_us, self.busy_leaders.max(1));
        is_new
    }

    fn lateness_us(&self, cx: &Context) -> u64 {
        self.lateness_us >> ((cx.now_us - self.since_us) / cx.timing.noise_half_life_us).min(63)
    }

    pub fn on_answer(&mut self, took_us: u64, cx: &Context) {
        let lateness_us = took_us.saturating_sub(ROUND_TRIPS_PER_CHECK * cx.round_trip_us());
        // An answer that is later than any timeout shows an outage, and not noise.
        let is_outage = took_us > 2 * cx.timing.election_us;
        if lateness_us >= self.lateness_us(cx) && !is_outage {
            (self.lateness_us, self.since_us) = (lateness_us, cx.now_us);
        }
    }

    /// How long the answer to a check may take.
    pub fn answer_us(&self, cx: &Context) -> u64 {
        let timing = &cx.timing;
        let longest_us = timing.election_us.saturating_sub(timing.suspicion_us);
        if cx.now_us < timing.noise_half_life_us / START_UP_PARTS {
            return longest_us;
        }
        let usual_us = timing.check_us + ROUND_TRIPS_PER_CHECK * cx.round_trip_us();
        (usual_us + MARGIN * self.lateness_us(cx)).min(longest_us)
    }

    /// The silence after which it would now give up on a leader whose process does not answer.
    pub fn election_timeout_us(&self, cx: &Context) -> u64 {
        cx.timing.suspicion_us + self.answer_us(cx)
    }
}

impl LeaderWatch {
    pub fn new(leader: NodeId, is_idle: bool, cx: &Context) -> Self {
        let interval_us = if is_idle { cx.timing.idle_heartbeat_us } else { cx.timing.heartbeat_us };
        let due_us = cx.now_us + interval_us;
        Self { leader, due_us, is_idle, checked_us: None, is_busy: false, recheck_us: u64::MAX }
    }

    /// The watch after a request for a heartbeat, if one is needed.
    pub fn woken(self, cx: &Context) -> Option<Self> {
        let due_us = self.due_us.min(cx.now_us + cx.round_trip_us());
        (self.is_idle && self.checked_us.is_none()).then_some(Self { due_us, is_idle: false, ..self })
    }

    /// When a timeout ends. Timeouts are given from the last heartbeat of a leader that is not idle.
    fn end_us(&self, timeout_us: u64, cx: &Context) -> u64 {
        self.due_us + timeout_us.saturating_sub(cx.timing.heartbeat_us)
    }

    pub fn left_us(&self, timeout_us: u64, cx: &Context) -> u64 {
        self.end_us(timeout_us, cx).saturating_sub(cx.now_us)
    }

    pub fn check_due_us(&self, cx: &Context) -> u64 {
        if self.checked_us.is_none() { self.end_us(cx.timing.suspicion_us, cx) } else { self.recheck_us }
    }

    /// Checks the leader's process, if that is due. Returns the time left until a pre-vote, if that has changed.
    pub fn check(&mut self, detector: &Detector, cx: &mut Context) -> Option<u64> {
        if cx.now_us < self.check_due_us(cx) {
            return None;
        }
        (self.checked_us, self.recheck_us) = (Some(cx.monotonic_us), u64::MAX);
        cx.mark(Mark::LeaderChecked);
        cx.emit(Effect::CheckAlive { peer: self.leader, asked_us: cx.monotonic_us });
        // The timeout runs from now, not from the last heartbeat: whatever delayed this replica may have stopped the leader too.
        (!self.is_busy).then(|| detector.answer_us(cx))
    }

    /// A process has answered the check that began at `asked_us`. Returns the same as [`Self::check`].
    pub fn on_alive(&mut self, asked_us: u64, detector: &Detector, cx: &mut Context) -> Option<u64> {
        self.checked_us.filter(|&checked_us| checked_us == asked_us)?;
        let left_us = self.end_us(detector.wait_us(cx), cx).checked_sub(cx.now_us)?;
        cx.mark(Mark::LeaderWasAlive);
        let wait_us = left_us.min(2 * cx.timing.election_us);
        self.is_busy = true;
        if wait_us < left_us {
            self.recheck_us = cx.now_us + cx.timing.election_us / 2;
        }
        Some(wait_us)
    }
}
