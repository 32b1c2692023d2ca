//! Keeping a write without a token from landing long after its proposal.
//!
//! Its [time limit](crate::TimeLimit) is checked when it is proposed, and timers abandon it if it then waits too long. That leaves two ways.
//!
//! - Its timestamp may still rise, by any amount if another shard's clock is fast, and put it behind whatever this leader proposes meanwhile.
//!   So once it is **overdue**, parts that conflict with it are rejected until its timestamp is final. Their delegates try again.
//! - Timers leave out the pauses of the process. So a write that has become overdue in a pause is abandoned, if it still can be.
//!
//! An inherited write is overdue at once if the shard's time may have stood still since its proposal.

use skein_data::{Timestamp, View};
use skein_multicast::Phase;

use super::flow::Objection;
use super::overlay::Overlay;
use super::{Conflicts, Env, Open, OpenTxns, Scheduler};
use crate::context::Context;
use crate::{Mark, PreparedPart, TxnId};

#[derive(Clone, Debug, Default)]
pub(super) struct LateWrites {
    /// The latest proposal of an overdue write whose timestamp may rise.
    last_unplaced: Option<Timestamp>,
    /// That stays right until this time of the monotonic clock.
    valid_until_us: u64,
}

/// Whether it may be a write without a token. The log has no limits, and only one shard has the token.
/// In a batch, one member's token does nothing for the others.
fn may_have_limit(open: &Open) -> bool {
    let may_lack_token =
        || open.part.token.is_none() && !open.part.is_cross_shard_read && open.part.control().is_none();
    if open.progress.is_inherited() { may_lack_token() } else { open.limit.is_some() }
}

impl LateWrites {
    /// Finds the overdue writes, and returns those that must be abandoned.
    #[cold]
    fn review(&mut self, all: &OpenTxns, cx: &mut Context) -> Vec<TxnId> {
        cx.count_steps(all.len());
        let (timing, mut paused) = (&cx.timing, Vec::new());
        let (mut last_unplaced, mut valid_us) = (None, timing.refuse_us);
        for (&id, open) in all.iter().filter(|(_, open)| open.progress.is_undecided() && may_have_limit(open))
        {
            let logged_us = open.proposed.window.now_ms * 1_000;
            let age_us = match open.progress.is_inherited() {
                true => cx.shard_clock.age_of_logged_us(logged_us, cx.monotonic_us).unwrap_or(u64::MAX),
                false => cx.leaders_time().time_us.saturating_sub(logged_us),
            };
            // Looking a sweep ahead spares a review for each millisecond.
            let left_us = timing.refuse_us.saturating_sub(age_us);
            valid_us = valid_us.min(left_us.max(timing.sweep_us));
            if left_us > timing.sweep_us {
                continue;
            }
            let uncounted_us = age_us.saturating_sub(cx.now_us - open.timers.opened_us);
            let may_rise = match open.progress.phase() {
                // This leader's own is abandoned as soon as it is in the way.
                Phase::Proposed => open.progress.is_inherited(),
                phase => matches!(phase, Phase::Tentative(_)),
            };
            if open.limit.is_some() && uncounted_us > timing.failover_us() && open.may_be_abandoned() {
                paused.push(id);
            } else if may_rise && open.others().next().is_some() {
                last_unplaced = last_unplaced.max(Some(open.proposed.timestamp));
            }
        }
        *self = Self { last_unplaced, valid_until_us: cx.monotonic_us + valid_us };
        paused
    }

    /// Objects to a part that has just arrived, if an overdue write could end up behind it.
    #[inline]
    pub fn screen(
        &self,
        (id, part): (TxnId, &PreparedPart),
        (conflicts, overlay): (&Conflicts, &Overlay),
        store: &impl View,
        cx: &mut Context,
    ) -> Result<(), Objection> {
        let Some(floor) = self.last_unplaced else { return Ok(()) };
        let claims = part.claims_by(|key| overlay.find(key).filter(|&row| conflicts.is_claimed(row)));
        let passes = conflicts.would_pass((id, part), claims, floor, false, &overlay.over(store), cx);
        if passes { Ok(()) } else { Err(Mark::AbandonedBehindDoubt.into()) }
    }
}

impl Scheduler {
    /// This must precede every request.
    #[inline]
    pub(super) fn review_late_writes(&mut self, env: &mut Env) {
        if env.cx.monotonic_us >= self.late_writes.valid_until_us {
            let paused = self.late_writes.review(&self.open, env.cx);
            self.abandon_all(paused, Mark::AbandonedOverdue, env);
        }
    }
}
