//! Garbage collection of ended transactions, without relying on any clock.
//!
//! A shard remembers a transaction's outcome until nobody can ask for it any more:
//!
//! - **The delegate** periodically reports what it is done with, as a [`Horizon`]. The horizon is logged, and from then
//!   on a part behind it is ignored, so a late duplicate cannot run twice. A delegate that was paused for an hour has
//!   not moved its horizon, and still gets its answer. Each origin of the delegate's shard has a horizon of its own.
//! - **The other destinations** are asked whether they have committed the end. Until then they may query its status.
//!
//! Both lists name only what is outstanding, so a shard that is down does not keep other transactions from being
//! forgotten.

use std::collections::BTreeMap;

use skein_data::{Map, ShardId};

use super::timekeeping::Timekeeper;
use super::{Entry, Env, TxnTable};
use crate::context::Context;
use crate::{Destinations, Horizon, Issuer, NodeId, Notice, Request, TxnId};

/// How far the logged time may lag on an idle shard whose keys have no expiry times. With any, every sweep logs the
/// time, because the shard's clock resumes from there if all replicas restart together.
const LOG_TIME_MS: u64 = 30_000;

#[derive(Clone, Debug)]
pub(super) struct Forgetting {
    /// The latest horizon that each delegate has sent to this leader.
    horizons: BTreeMap<Issuer, Horizon>,
    /// The delegates whose latest horizon is not logged yet.
    unlogged: Vec<Issuer>,
    /// The other destinations that have confirmed each transaction's end.
    confirmed: Map<TxnId, Destinations>,
    /// The transactions that have ended since the last sweep, each by its [weight](crate::Decision::weight).
    pub ends: u64,
    due_us: u64,
    /// Whether the expiry index had entries when it was last searched.
    pub has_deadlines: bool,
}

impl Forgetting {
    pub fn new(cx: &Context) -> Self {
        Self {
            horizons: BTreeMap::new(),
            unlogged: Vec::new(),
            confirmed: Map::default(),
            ends: 0,
            due_us: cx.now_us + cx.timing.forget_us,
            has_deadlines: false,
        }
    }

    /// Whether the transaction's delegate is done with it, even if that is not logged yet.
    pub fn is_released(&self, id: TxnId, txn_table: &TxnTable) -> bool {
        self.horizons.get(&id.issuer()).is_some_and(|horizon| horizon.covers(id)) || txn_table.is_released(id)
    }

    pub fn on_release(&mut self, horizon: Horizon) {
        let issuer = horizon.next.issuer();
        let old = self.horizons.get(&issuer);
        let horizon = old.map(|old| old.union(&horizon)).unwrap_or(horizon);
        if old != Some(&horizon) {
            self.horizons.insert(issuer, horizon);
            if !self.unlogged.contains(&issuer) {
                self.unlogged.push(issuer);
            }
        }
    }

    pub fn on_ended(&mut self, from: ShardId, ids: Vec<TxnId>) {
        for id in ids {
            self.confirmed.entry(id).or_default().push(from);
        }
    }

    /// Whether this shard may still have to ask `shard` about a transaction. A confirmation counts before it is logged, which waits for
    /// those of all destinations. A later leader takes the shard's removal for it.
    pub fn needs(&self, shard: ShardId, txn_table: &TxnTable) -> bool {
        let has_confirmed = |id| self.confirmed.get(&id).is_some_and(|done| done.contains(&shard));
        has_open_with(shard, txn_table)
            || txn_table
                .ended
                .iter()
                .any(|(id, ended)| ended.others().any(|it| it == shard) && !has_confirmed(id))
    }

    /// Brings the next sweep forward, because other work waits for it.
    pub fn hurry(&mut self, cx: &Context) {
        self.due_us = self.due_us.min(cx.now_us + cx.timing.patience_us);
    }

    pub fn sweep(&mut self, timekeeper: &mut Timekeeper, env: &mut Env) {
        let due = env.cx.now_us >= self.due_us || self.ends >= env.cx.settings.limits.forget_batch;
        if !due || env.group.is_log_full(env.cx) {
            return;
        }
        (self.due_us, self.ends) = (env.cx.now_us + env.cx.timing.forget_us, 0);

        env.cx.count_steps(env.txn_table.ended.len());
        let mut confirmed = std::mem::take(&mut self.confirmed);
        let (mut ended_everywhere, roster) = (Vec::new(), &env.txn_table.shard_state.roster);
        let mut questions = BTreeMap::<ShardId, Vec<TxnId>>::new();
        for (id, ended) in env.txn_table.ended.iter().filter(|(_, ended)| !ended.is_ended_everywhere()) {
            let done = confirmed.remove(&id).unwrap_or_default();
            let mut is_confirmed = true;
            for missing in ended.others().filter(|&shard| !done.contains(&shard) && !roster.is_removed(shard))
            {
                questions.entry(missing).or_default().push(id);
                is_confirmed = false;
            }
            if is_confirmed {
                ended_everywhere.push(id);
            } else if !done.is_empty() {
                self.confirmed.insert(id, done);
            }
        }
        for (shard, ids) in questions {
            if env.directory.suspected_us(shard, env.cx).is_none() {
                env.directory.ask(shard, Request::AskEnded(ids), env.cx);
            }
        }

        self.remind_delegates(env);
        let horizons: Vec<_> = self.unlogged.drain(..).map(|issuer| self.horizons[&issuer].clone()).collect();
        env.cx.count_steps(env.txn_table.open.len());
        timekeeper.advance_period(env.txn_table.oldest_period());
        let window = timekeeper.window(env.cx);
        // A replica truncates its log only with its next save, so a full disk needs an entry soon.
        let needs_save = env.group.must_stop_growth(env.cx);
        let idle =
            self.has_deadlines || needs_save || window.now_ms >= env.txn_table.window.now_ms + LOG_TIME_MS;
        if idle || !horizons.is_empty() || !ended_everywhere.is_empty() {
            env.log(Entry::Forget { horizons, ended_everywhere, window });
        }
    }

    /// Asks delegates for their horizons. The last one may have been lost, or the delegate may have restarted.
    fn remind_delegates(&self, env: &mut Env) {
        let mut settled = None;
        for (id, _) in env.txn_table.ended.iter().rev() {
            if settled == Some(id.issuer()) {
                continue;
            }
            if self.unlogged.contains(&id.issuer()) {
                settled = Some(id.issuer());
            } else if !self.is_released(id, env.txn_table) {
                settled = Some(id.issuer());
                env.cx.send(id.delegate, Notice::AskRelease(id));
            }
        }
    }
}

pub(super) fn has_open_with(shard: ShardId, txn_table: &TxnTable) -> bool {
    txn_table.open.values().any(|proposed| proposed.destinations.contains(&shard))
}

/// Answers another destination's question about decided transactions. Each was proposed here, before any horizon
/// that covers it; so if it is covered and not open, it has ended and been forgotten.
///
/// A shard that is leaving proposes no more. Once that is committed, even a deposed leader knows all that can still be open.
pub(super) fn answer_ended(to: NodeId, mut ids: Vec<TxnId>, env: &mut Env) {
    env.cx.count_steps(ids.len());
    let txn_table = env.txn_table;
    let is_closed = txn_table.shard_state.roster.is_closed(env.cx.me.shard);
    ask_for_lost_horizons(&ids, env);
    ids.retain(|id| {
        txn_table.ended.get(*id).is_some()
            || ((is_closed || txn_table.is_released(*id)) && !txn_table.open.contains_key(id))
    });
    env.cx.send(to, Request::Ended(ids));
}

/// A shard that has lost a transaction with its disks can confirm the end only by a horizon, which nobody sends unasked.
fn ask_for_lost_horizons(ids: &[TxnId], env: &mut Env) {
    let table = env.txn_table;
    let is_lost = |id: &&TxnId| {
        !table.is_released(**id) && table.ended.get(**id).is_none() && !table.open.contains_key(id)
    };
    let latest = BTreeMap::from_iter(ids.iter().filter(is_lost).map(|&id| (id.issuer(), id)));
    latest.into_values().for_each(|id| env.cx.send(id.delegate, Notice::AskRelease(id)));
}
