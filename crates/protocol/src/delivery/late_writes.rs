//! Keeping a write without a token ahead of all that comes after its [deadline](skein_data::WriteDeadline).
//!
//! It is proposed by then or never, since its [`TimeLimit`] says so. But it may be open for much longer, and is then **overdue**. No timer
//! of the leader bounds that time, so these rules keep it from mattering:
//!
//! - It counts as voted on. So reads wait for it, and no script takes one of its keys.
//! - Its timestamp may still rise, by any amount if another shard's clock is fast, and put it behind whatever this leader proposes meanwhile.
//!   So parts that conflict with it are set aside at the throttle until its timestamp is final.
//! - If it is a script, it takes no further key, for later requests may have used that.
//! - It is abandoned if a proposal is still missing, or if reads cannot wait for it.
//!
//! The log has no limits. An inherited write may have been proposed just before its deadline, and so is overdue at once.

use skein_data::{Timestamp, View};
use skein_multicast::Phase;

use super::{Conflicts, Env, Open, OpenTxns, Queues, Scheduler, Throttle};
use crate::context::Context;
use crate::{Mark, PreparedPart, TimeLimit, TxnId};

#[derive(Clone, Debug, Default)]
pub(super) struct LateWrites {
    /// The overdue writes whose timestamps could still rise at the last review, in the order of their proposals.
    unplaced: Vec<(Timestamp, TxnId)>,
    /// The parts that have been set aside for those.
    waiting: Vec<TxnId>,
    /// Those are being served.
    pub is_resuming: bool,
    /// No other write is overdue before this time of the monotonic clock.
    next_due_us: u64,
}

/// How much of `limit` is left at this leader.
pub(super) fn left_us(limit: TimeLimit, cx: &Context) -> u64 {
    limit.left_us(|sent| {
        // At each change of leader, the shard's time may have lost a message delay.
        let elections = u64::from(cx.leaders_time().ballot.round.saturating_sub(sent.ballot.round));
        Some(cx.shard_clock.age_us(sent, cx.monotonic_us)? + elections * cx.round_trip_us())
    })
}

impl Open {
    /// Looking a sweep ahead spares a review for each millisecond.
    pub(super) fn is_overdue(&self, cx: &Context) -> bool {
        cx.monotonic_us + cx.timing.sweep_us >= self.timers.overdue_us
    }

    /// Only one shard has the token. In a batch, one member's token does nothing for the others.
    fn may_lack_token(&self) -> bool {
        self.part.token.is_none() && !self.part.is_cross_shard_read && self.part.control().is_none()
    }

    fn may_rise(&self) -> bool {
        matches!(self.progress.phase(), Phase::Proposed | Phase::Tentative(_))
            && self.others().next().is_some()
    }
}

impl LateWrites {
    #[inline]
    pub fn on_proposed(&mut self, open: &mut Open, cx: &Context) {
        if let Some(limit) = open.limit {
            open.timers.overdue_us = cx.monotonic_us + left_us(limit, cx);
            self.next_due_us = self.next_due_us.min(open.timers.overdue_us);
        }
    }

    pub fn on_inherited(&mut self, open: &mut Open) {
        if open.may_lack_token() {
            (open.timers.overdue_us, self.next_due_us) = (0, 0);
        }
    }

    /// Finds the overdue writes, and returns those that must be abandoned.
    #[cold]
    fn review(
        &mut self,
        all: &OpenTxns,
        conflicts: &mut Conflicts,
        clock: u64,
        cx: &mut Context,
    ) -> Vec<TxnId> {
        cx.count_steps(all.len());
        (self.unplaced, self.next_due_us) = (Vec::new(), u64::MAX);
        let mut to_abandon = Vec::new();
        for (&id, open) in all.iter().filter(|(_, open)| open.progress.is_undecided()) {
            if !open.is_overdue(cx) {
                self.next_due_us = self.next_due_us.min(open.timers.overdue_us);
                continue;
            }
            let is_ahead_of_reads = conflicts.keep_reads_behind(open.lock);
            if is_ahead_of_reads {
                // Its lock may yet move to a tentative timestamp.
                conflicts.mark_voted(open.lock, clock);
            }
            let lacks_proposal = matches!(open.progress.phase(), Phase::Proposed) && open.may_rise();
            if (lacks_proposal || !is_ahead_of_reads) && open.may_be_abandoned() {
                to_abandon.push(id);
            } else if open.may_rise() {
                self.unplaced.push((open.proposed.timestamp, id));
            }
        }
        self.unplaced.sort_unstable();
        to_abandon
    }

    /// Whether an overdue write could end up behind a part that has just arrived.
    #[inline]
    pub fn could_be_passed_by(
        &self,
        (id, part): (TxnId, &PreparedPart),
        Queues { conflicts, overlay, .. }: Queues,
        store: &impl View,
        cx: &mut Context,
    ) -> bool {
        let Some(&(floor, _)) = self.unplaced.last() else { return false };
        let claims = part.claims_by(|key| overlay.find(key).filter(|&row| conflicts.is_claimed(row)));
        !conflicts.would_pass((id, part), claims, floor, false, &overlay.over(store), cx)
    }

    /// Keeps such a part, which the throttle has just queued, out of that queue.
    pub fn set_aside(&mut self, id: TxnId, throttle: &mut Throttle, cx: &Context) {
        if throttle.holds(id) && throttle.set_aside(id, cx) {
            self.waiting.push(id);
        }
    }

    /// The parts that may no longer have to wait.
    #[inline]
    pub fn take_ready(&mut self, all: &OpenTxns) -> Vec<TxnId> {
        let mut has_changed = self.unplaced.is_empty();
        while self.unplaced.pop_if(|(_, late)| !all.get(late).is_some_and(Open::may_rise)).is_some() {
            has_changed = true;
        }
        if has_changed { std::mem::take(&mut self.waiting) } else { Vec::new() }
    }
}

impl Scheduler {
    /// This must precede every request.
    #[inline]
    pub(super) fn review_late_writes(&mut self, env: &mut Env) {
        if env.cx.monotonic_us >= self.late_writes.next_due_us {
            let clock = self.leader.clock();
            let to_abandon = self.late_writes.review(&self.open, &mut self.conflicts, clock, env.cx);
            self.abandon_all(to_abandon, Mark::AbandonedOverdue, env);
        }
    }
}

/// Goes on with the parts that have waited for overdue writes. Returns whether there were any.
#[inline]
pub(super) fn resume_waiting(scheduler: &mut Scheduler, store: &impl View, env: &mut Env) -> bool {
    let ready = scheduler.late_writes.take_ready(&scheduler.open);
    env.cx.count_steps(ready.len());
    for &id in &ready {
        if let Some(request) = scheduler.throttle.take_back(id) {
            scheduler.late_writes.is_resuming = true;
            scheduler.resume(id, request, store, env);
            scheduler.late_writes.is_resuming = false;
        }
    }
    !ready.is_empty()
}
