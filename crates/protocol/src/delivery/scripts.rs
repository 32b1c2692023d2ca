//! Scripts of one shard take turns at its leader.
//!
//! Optimistic runs on a hot key would all read the same value, and all but one would be stale. So the part of such a script
//! brings the script along, and if the part is stale the leader runs the script again on its own data. Only the resulting
//! steps are logged, and they are certified like any others.
//!
//! The leader does that when the part arrives. Mostly nothing is in its way, and it is delivered at once. Otherwise it is
//! proposed and waits, and may be stale again when its turn comes. It is then **amended**: the log gets its new steps and
//! its delivery together.
//!
//! Such a transaction never gets a vote, because its steps may still change. Its outcome is told only once a majority holds the
//! delivery, and until then it keeps its keys. Otherwise a transaction whose proposal is committed already could be
//! decided on a write that is then lost. Other scripts may pass it, as their own deliveries lie behind its own in the log.

use std::cell::Cell;
use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::script::{Rerun, Source};
use skein_data::{Applied, Claim, Key, Record, ShardId, ShardTime, SlotMap, Transaction, Verdict, View};
use skein_data::{Stamp, TokenWindow};

use super::overlay::{Layered, RowId};
use super::{Entry, Env, Open, Scheduler};
use crate::{Mark, Share, TxnId};

/// What came of making sure that a script's part is not stale.
pub(super) enum Refreshed {
    /// This part is, and this is what it does.
    Fresh(Arc<Share>, Applied),
    /// The script needs another shard, the disk, or more time than a leader has. Its delegate must run it again.
    Stale(Applied),
    /// It needs more than the throttle allows just now.
    Throttled,
}

/// The leader's data, as far as that is in memory.
struct Cached<'a, V> {
    view: Layered<'a, V>,
    slots: SlotMap,
    shard: ShardId,
    time: ShardTime,
    has_missed: Cell<bool>,
}

impl<V: View> Source for Cached<'_, V> {
    fn lookup(&self, key: &Key) -> Option<Option<Record>> {
        let found =
            (self.slots.shard_of(key.owner()) == self.shard).then(|| self.view.get_if_cached(key)).flatten();
        self.has_missed.update(|so_far| so_far || found.is_none());
        found
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        Some(self.time)
    }
}

impl Scheduler {
    /// Runs a script's part, and if that is stale, the script.
    pub(super) fn refresh(
        &mut self,
        part: &Arc<Share>,
        program: &Transaction,
        (window, stamp): (TokenWindow, Stamp),
        store: &impl View,
        env: &mut Env,
    ) -> Refreshed {
        let allowance = self.allowance(env);
        let Some(old) = self.run_alone(part, window, stamp, allowance, store, env) else {
            return Refreshed::Throttled;
        };
        let (Verdict::Stale(_), Some(run_scripts)) = (&old.verdict, env.cx.settings.run_scripts) else {
            return Refreshed::Fresh(part.clone(), old);
        };
        let (slots, shard) = (env.cx.settings.slots, env.cx.me.shard);
        let view = self.overlay.over(store);
        let source = Cached { view, slots, shard, time: window.time(), has_missed: false.into() };
        let Rerun { steps, work_bytes } = run_scripts(program, &source, env.cx.wall_us, allowance);
        let is_over_budget = steps.is_none();
        let parts = steps.map(|steps| Transaction { steps, token: part.token.clone() }.cut(&slots));
        let fresh =
            parts.and_then(|mut parts| parts.pop().filter(|_| parts.is_empty())).filter(|(owner, part)| {
                // Nobody has fetched the keys that the earlier run did not use, and the leader must not wait for its disk.
                *owner == shard
                    && !part.flushes()
                    && part.lookups().all(|(_, key)| source.lookup(key).is_some())
            });
        let fresh =
            fresh.filter(|_| !source.has_missed.get()).map(|(_, fresh)| Arc::new(part.with_steps_of(fresh)));
        self.throttle.charge(old.cost.total_bytes() + work_bytes, env.cx);
        match fresh {
            None if is_over_budget && allowance < u64::MAX => Refreshed::Throttled,
            None => Refreshed::Stale(old),
            Some(fresh) => {
                env.cx.mark(Mark::ScriptRanAtLeader);
                let applied = self.run_alone(&fresh, window, stamp, allowance, store, env);
                applied.map_or(Refreshed::Throttled, |applied| Refreshed::Fresh(fresh, applied))
            }
        }
    }

    /// Delivers a script whose turn has come.
    pub(super) fn run_in_turn(&mut self, id: TxnId, store: &impl View, env: &mut Env) {
        if self.throttle.holds(id) {
            return;
        }
        let Open { proposed, part, program, .. } = &self.open[&id];
        let (part, program) = (part.clone(), program.clone().expect("only a script is run in its turn"));
        let window = TokenWindow { token_clock_ms: self.timekeeper.token_clock_ms(), ..proposed.window };
        let (stamp, token_delay_ms) =
            (proposed.stamp, window.token_clock_ms - proposed.window.token_clock_ms);
        let ran = match self.refresh(&part, &program, (window, stamp), store, env) {
            Refreshed::Fresh(fresh, applied) if Arc::ptr_eq(&fresh, &part) => Some(applied),
            Refreshed::Fresh(fresh, applied)
                if self.has_claimed(id, &fresh) || planted(Bug::AmendmentExceedsClaims) =>
            {
                env.cx.mark(Mark::ScriptAmended);
                env.log(Entry::Amend(id, fresh.packed().clone()));
                Some(applied)
            }
            Refreshed::Fresh(..) => self.run_alone(&part, window, stamp, self.allowance(env), store, env),
            Refreshed::Stale(applied) => Some(applied),
            Refreshed::Throttled => None,
        };
        let Some(applied) = ran else { return self.throttle.defer(id, None, false, env.cx) };
        self.deliver_alone(id, &part, stamp, applied, token_delay_ms, env);
        if planted(Bug::DeliveredScriptFreesKeys) {
            return drop(self.close(id));
        }
        let open = self.open.get_mut(&id).expect("it is open until a majority holds its delivery");
        open.is_ending = true;
        open.place = self.conflicts.keep_for_delivered_script(open.place, &mut self.overlay);
    }

    /// Whether a transaction's place covers all that `part` does, so that it has waited for all whom that must wait for.
    fn has_claimed(&self, id: TxnId, part: &Share) -> bool {
        let held = self.conflicts.claims(self.open[&id].place);
        let covers = |row: RowId, needed: &Claim| {
            let claim = held.binary_search_by_key(&row, |(row, _)| *row).map(|at| &held[at].1);
            claim.is_ok_and(|claim| *claim == Claim::Write || claim == needed)
        };
        part.claims()
            .iter()
            .all(|(key, needed)| self.overlay.find(key).is_some_and(|row| covers(row, needed)))
    }
}
