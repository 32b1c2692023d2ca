//! Making the [dates](super::dating) of several shards true at one instant.
//!
//! A part that [shows the time](skein_data::Part::shows_time) pins its transaction to the moment of its date. If several parts do,
//! each of their leaders **holds** its time once the transaction is locked everywhere, and says so. It logs the held time as the
//! date when it has heard the same from the others. So all holds include the moment at which the last of them began.
//!
//! The clock runs on, but no later time is shown: meanwhile no part that shows the time gets its turn, and no such read is
//! evaluated. One that had its turn before is dated with the held time, and may hold it too. So new requests cannot prolong a hold.
//! If one lasts too long, or holds others up while a shard is silent, its transaction is abandoned.
//!
//! A script that waits for the time that it expects has its hold begin then, or once the earlier ones have ended. Two such scripts
//! could wait for each other on two shards, so one waits only for another with a lower timestamp, and is otherwise abandoned.
//!
//! A hold is not logged. Its date commits only if no successor had served by the time it was logged.

use std::collections::BTreeSet;

use skein_data::{Part, View};

use super::{Env, LockId, Open, Scheduler};
use crate::context::Context;
use crate::{Mark, TxnId};

#[derive(Clone, Debug, Default)]
pub(super) struct Holds {
    /// Each transaction with the time that is held for it, or will be.
    times: BTreeSet<(u64, TxnId)>,
    /// The locks whose turn has come meanwhile.
    waiting: Vec<LockId>,
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    /// Shows no time after `at_ms` until the transaction `id` is dated or ends. None may have been shown yet.
    pub fn add(&mut self, id: TxnId, at_ms: u64) {
        self.times.insert((at_ms, id));
    }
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

    /// Ends the holds that are done or must be given up, and resumes what has waited. Returns whether any has ended.
    pub(super) fn end_holds(&mut self, store: &impl View, env: &mut Env) -> bool {
        let count = self.holds.times.len();
        while let Some(&(at_ms, id)) = self.holds.times.first() {
            if self.open.get(&id).is_some_and(Open::lacks_date) {
                if !self.must_give_up(id, at_ms, env) {
                    self.abandon_crossing(id, at_ms, env);
                    break;
                }
                // Its timestamp is final, and it has had no vote for that.
                self.abandon(id, Mark::AbandonedOverdue, env);
            }
            self.holds.times.pop_first();
        }
        let has_ended = self.holds.times.len() < count;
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
        let far_us = (self.open[&id].final_after_us * 3 / 2).min(env.cx.timing.refuse_us / 3);
        let patience_us = self.stall_timeout.us(env.cx).max(far_us);
        let is_in_the_way = !self.holds.waiting.is_empty() || !self.reads.held.is_empty();
        held_us > env.cx.timing.retry_us.max(2 * patience_us)
            || (is_in_the_way && self.open[&id].misses_a_shard(patience_us, env))
    }

    /// If the time is held for a script, abandons the scripts with lower timestamps whose time would otherwise have come.
    fn abandon_crossing(&mut self, id: TxnId, at_ms: u64, env: &mut Env) {
        let Open { ref part, timestamp, .. } = self.open[&id];
        if part.expected_time_ms().is_none() {
            return;
        }
        let now_ms = self.timekeeper.now_ms(env.cx);
        let crosses = |other: &Open| other.lacks_date() && other.timestamp < timestamp;
        let due = self.holds.times.iter().take_while(|(other_ms, _)| *other_ms <= now_ms);
        let crossing =
            due.filter(|(other_ms, other)| *other_ms > at_ms && self.open.get(other).is_some_and(crosses));
        for other in crossing.map(|&(_, other)| other).collect::<Vec<_>>() {
            self.abandon(other, Mark::AbandonedOverdue, env);
        }
    }
}
