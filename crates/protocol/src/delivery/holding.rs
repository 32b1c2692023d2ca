//! Making the [dates](super::dating) of several shards true at one instant.
//!
//! A part that [shows the time](skein_data::Part::shows_time) pins its transaction to the moment of its date. If several parts do,
//! each of their leaders **holds** its time once the transaction is locked everywhere, and says so. It logs the held time as the
//! date when it has heard the same from the others. So all holds include the moment at which the last of them began.
//!
//! That keeps the order. But holds begin as far apart as the leaders hear of the locks, and a client that knows two deadlines could tell.
//! So each leader also says, in the [common time](crate::common_clock), which time it wants and which it holds. Once it has heard
//! all, it moves its hold to the latest that is wanted, unless it is within a millisecond of that, and says so again. Nobody logs a date before
//! all hold such a time. No hold moves on from there, so the last ones overlap whatever the clocks say.
//!
//! The clock runs on, but no later time is shown: meanwhile no part that shows the time gets its turn, and no such read is
//! evaluated. One that had its turn before may hold the same time, or move on from it. So new requests cannot prolong a hold.
//! A hold that has moved begins when the earlier ones have ended, and all shards have them in the order of the common time.
//! If one lasts too long, or holds others up while a shard is silent, its transaction is abandoned.
//!
//! A script that waits for the time that it expects has its hold begin then, or once the earlier ones have ended. If its hold
//! must move, it is stale. Holds can wait for each other on two shards only if the common time jumps, or two scripts want the very same
//! instant. They are then given up.
//!
//! A hold is not logged. Its date commits only if no successor had served by the time it was logged.

use std::collections::BTreeSet;

use skein_data::{Part, Timestamp, View};

use super::{Env, LockId, Open, Scheduler};
use crate::context::Context;
use crate::{Dating, Evidence, Hold, Mark, TxnId};

/// A date may be this much before the time that is wanted. Shards count whole milliseconds, each from its own start.
pub(super) const TOLERANCE_MS: u64 = 1;

/// The most that a transaction waits to share a hold.
const MAX_ROUNDING_MS: u64 = 64;

/// No leader wants a time that is further ahead, unless it was named before the common time fell back. A hold then moves only to
/// the time that its own leader wants, and counts as being at the other.
const MAX_AHEAD_MS: u64 = MAX_ROUNDING_MS + 2 * TOLERANCE_MS;

/// The offset of the common time changes only by this much or more, so that noise does not reorder holds.
const OFFSET_STEP_US: u64 = 200;

#[derive(Clone, Debug, Default)]
pub(super) struct Holds {
    /// Each transaction with the time that is held for it, or will be.
    times: BTreeSet<(u64, TxnId)>,
    /// The locks whose turn has come meanwhile.
    waiting: Vec<LockId>,
    /// A hold has moved since those were last looked at.
    has_moved: bool,
    /// The common time less the shard's.
    offset_us: i64,
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    /// Shows no time after `at_ms` until the transaction `id` is dated or ends. None may have been shown yet.
    fn set(&mut self, id: TxnId, old_ms: Option<u64>, at_ms: u64) {
        if let Some(old_ms) = old_ms.filter(|&old_ms| old_ms != at_ms) {
            self.has_moved |= self.times.remove(&(old_ms, id));
        }
        self.times.insert((at_ms, id));
    }

    fn update_offset(&mut self, cx: &Context) {
        let offset_us = cx.common_time().time_us.wrapping_sub(cx.leaders_time().time_us) as i64;
        if offset_us.abs_diff(self.offset_us) >= OFFSET_STEP_US {
            self.offset_us = offset_us;
        }
    }

    fn common_us(&self, shard_ms: u64) -> u64 {
        (1_000 * shard_ms).saturating_add_signed(self.offset_us)
    }

    /// The shard's first millisecond that is not before `common_us`.
    fn shard_ms(&self, common_us: u64) -> u64 {
        common_us.saturating_sub_signed(self.offset_us).div_ceil(1_000)
    }
}

/// Holds of different times take a message delay each, one after the other. So one that must wait for another, which began
/// `behind_ms` ago, wants a round time, and shares its hold with those that come about then.
fn round_up(wanted_us: u64, behind_ms: u64) -> u64 {
    if behind_ms <= TOLERANCE_MS {
        return wanted_us;
    }
    wanted_us.next_multiple_of(1_000 * behind_ms.min(MAX_ROUNDING_MS).next_power_of_two())
}

impl Open {
    fn lacks_date(&self) -> bool {
        !self.proposed.is_dated && !self.is_ending && self.outcome.is_none()
    }
}

impl Scheduler {
    /// The latest time that may be shown. It never goes back.
    pub(super) fn shown_ms(&mut self, cx: &Context) -> u64 {
        let now_ms = self.time_ms(cx);
        self.holds.times.first().map_or(now_ms, |&(at_ms, _)| at_ms.min(now_ms))
    }

    /// Begins or moves the hold for a transaction that shows the time of several shards. Returns its date once all hold one instant.
    pub(super) fn hold(
        &mut self,
        id: TxnId,
        timestamp: Timestamp,
        wanted_ms: u64,
        others: Dating,
        env: &mut Env,
    ) -> Option<u64> {
        self.holds.update_offset(env.cx);
        let Open { dating, awaited_ms, held_ms, .. } = self.open[&id];
        let shown_ms = self.shown_ms(env.cx);
        let behind_ms = if awaited_ms.is_some() { 0 } else { wanted_ms.saturating_sub(shown_ms) };
        let wanted_us = round_up(self.holds.common_us(wanted_ms), behind_ms);
        let mut own = dating.hold().unwrap_or(Hold { wanted_us, held_us: None });
        // A shard that has voted has seen all at their last holds, so what it wanted no longer matters.
        let all = Dating::Held(own).and(others).hold();
        let from_us = all.map_or(0, |all| all.wanted_us.saturating_sub(1_000 * TOLERANCE_MS));
        let mut at_ms = held_ms.or(awaited_ms).unwrap_or(shown_ms);
        if own.held_us < Some(from_us) {
            if all.is_some() {
                let from_ms = self.holds.shard_ms(from_us);
                let is_near = from_ms <= self.time_ms(env.cx) + MAX_AHEAD_MS;
                at_ms = at_ms.max(if is_near { from_ms } else { wanted_ms.saturating_sub(TOLERANCE_MS) });
            }
            self.holds.set(id, held_ms, at_ms);
            if self.has_come(id, at_ms, env.cx) {
                env.cx.mark(Mark::TimeHeld);
                own.held_us = Some(self.holds.common_us(at_ms).max(from_us));
            }
        }
        let open = self.open.get_mut(&id).expect("it was just seen");
        (open.held_ms, open.dating) = (Some(at_ms), Dating::Held(own));
        if open.dating != dating {
            let audience = env.audience(id, &open.proposed.destinations);
            env.publish(
                &audience,
                Evidence::Locked(id, self.ballot, timestamp, open.dating, env.cx.common_time()),
            );
        }
        let all = Dating::Held(own).and(others).hold()?;
        open.awaits_move |= others.hold().is_some_and(|others| others.held_us < Some(from_us));
        (all.held_us >= Some(from_us) && self.has_come(id, at_ms, env.cx)).then_some(at_ms)
    }

    /// Whether the clock has passed a time that is held.
    pub(super) fn is_holding(&self, cx: &Context) -> bool {
        self.holds.times.first().is_some_and(|&(at_ms, _)| at_ms < self.timekeeper.now_ms(cx))
    }

    /// Whether `part` must wait for the end of a hold.
    pub(super) fn is_held_up(&self, part: &Part, cx: &Context) -> bool {
        self.is_holding(cx) && part.shows_time()
    }

    pub(super) fn wait_for_hold(&mut self, lock: LockId, env: &mut Env) {
        env.cx.mark(Mark::Waited);
        self.holds.waiting.push(lock);
    }

    /// Ends the holds that are done or must be given up, and resumes what has waited. Returns whether any has ended or moved.
    pub(super) fn end_holds(&mut self, store: &impl View, env: &mut Env) -> bool {
        let count = self.holds.times.len();
        while let Some(&(at_ms, id)) = self.holds.times.first() {
            if self.open.get(&id).is_some_and(Open::lacks_date) {
                if !self.must_give_up(id, at_ms, env) {
                    break;
                }
                // Its timestamp is final, and it has had no vote for that.
                self.abandon(id, Mark::AbandonedOverdue, env);
            }
            self.holds.times.pop_first();
        }
        let has_ended = std::mem::take(&mut self.holds.has_moved) || self.holds.times.len() < count;
        if has_ended {
            self.wake_dated(env);
            if !self.is_holding(env.cx) {
                self.holds.waiting.drain(..).for_each(|lock| self.conflicts.wake_if_there(lock));
                self.resume_held_reads(store, env);
            }
        }
        has_ended
    }

    fn must_give_up(&self, id: TxnId, at_ms: u64, env: &Env) -> bool {
        let held_us = 1_000 * self.timekeeper.now_ms(env.cx).saturating_sub(at_ms);
        // The usual timeout follows the nearest nodes and the average transaction, but this one's shards may be far away.
        // The leader that hears of the locks last waits a round trip for the others to move, though its timestamp was final first.
        let open = &self.open[&id];
        let distance_us = open.final_after_us + if open.awaits_move { open.everywhere_after_us } else { 0 };
        let far_us = (distance_us * 3 / 2).min(env.cx.timing.refuse_us / 3);
        let patience_us = self.stall_timeout.us(env.cx).max(far_us);
        let is_in_the_way = !self.holds.waiting.is_empty() || !self.reads.held.is_empty();
        held_us > env.cx.timing.retry_us.max(2 * patience_us)
            || (is_in_the_way && open.misses_a_shard(patience_us, env))
    }
}
