//! Forgetting ended transactions and old tokens, without trusting any clock.
//!
//! A shard remembers how a transaction ended for two kinds of asker, and forgets when both are done:
//!
//! - **The delegate** says from time to time what it is done with, as a [`Horizon`]. The horizon is logged, and
//!   from then on a part behind it is ignored, so a late duplicate cannot run twice. A delegate that was paused
//!   for an hour has not moved its horizon, and still gets its answer.
//! - **The other destinations** are asked whether their majority holds the end. Until then they might chase it.
//!
//! Both lists name only what is outstanding, so one shard that is down does not keep the rest from being forgotten.
//!
//! Tokens are kept, and keys expire, by the **shard's time**, which is in the log. It follows the leader's wall clock,
//! but never runs much faster or slower than real time. A clock that jumps ahead thus ends nothing early, and one
//! that jumps back keeps nothing alive.

use std::collections::BTreeMap;

use skein_data::planted::{Bug, planted};
use skein_data::{Map, ShardId, TokenWindow};

use super::{Entry, Env, Ledger};
use crate::context::Context;
use crate::{Destinations, Horizon, Message, NodeId, Request, TxnId};

/// The shard's time may gain or lose one part in this many on real time, to meet the wall clock. Tokens are kept
/// longer by as much.
const SLEW: u64 = 16;

/// How far the logged time may lag on an idle shard.
const LOG_TIME_MS: u64 = 30_000;

#[derive(Clone, Debug)]
pub(super) struct Forgetting {
    /// The latest horizon that each delegate has sent to this leader.
    horizons: BTreeMap<NodeId, Horizon>,
    /// The delegates whose latest horizon is not logged yet.
    unlogged: Vec<NodeId>,
    /// The other destinations that have confirmed each transaction's end.
    confirmed: Map<TxnId, Destinations>,
    /// The transactions that have ended since the last sweep, each by its [weight](crate::Decision::weight).
    pub ends: u64,
    due_us: u64,
    time_us: u64,
    floor_ms: u64,
    /// When `time_us` was last moved on.
    read_us: u64,
}

impl Forgetting {
    /// Takes up the time from the log's last `window`. It has moved on at least since this replica saw that.
    pub fn new(window: TokenWindow, seen_us: Option<u64>, cx: &Context) -> Self {
        Self {
            horizons: BTreeMap::new(),
            unlogged: Vec::new(),
            confirmed: Map::default(),
            ends: 0,
            due_us: cx.now_us + cx.settings.timing.forget_us,
            time_us: if window.now_ms == 0 { cx.wall_us } else { window.now_ms * 1_000 },
            floor_ms: window.floor_ms,
            read_us: seen_us.filter(|_| window.now_ms > 0).unwrap_or(cx.now_us),
        }
    }

    /// The shard's time, for the next entry.
    pub fn window(&mut self, cx: &Context) -> TokenWindow {
        let elapsed_us = cx.now_us - std::mem::replace(&mut self.read_us, cx.now_us);
        let (steady_us, slew_us) = (self.time_us + elapsed_us, elapsed_us / SLEW);
        self.time_us = cx.wall_us.clamp(steady_us - slew_us, steady_us + slew_us);
        if planted(Bug::TimeFollowsJumps) {
            self.time_us = self.time_us.max(cx.wall_us);
        }
        let (now_ms, keep_ms) = (self.time_us / 1_000, cx.settings.keep_tokens_ms);
        self.floor_ms = self.floor_ms.max(now_ms.saturating_sub(keep_ms + keep_ms / SLEW + 1));
        TokenWindow { now_ms, floor_ms: self.floor_ms }
    }

    /// Whether the transaction's delegate is done with it, be that logged yet or not.
    pub fn is_released(&self, id: TxnId, ledger: &Ledger) -> bool {
        self.horizons.get(&id.delegate).is_some_and(|horizon| horizon.covers(id)) || ledger.is_released(id)
    }

    pub fn on_release(&mut self, horizon: Horizon) {
        let delegate = horizon.next.delegate;
        if self.horizons.get(&delegate).is_none_or(|old| horizon.is_after(old)) {
            self.horizons.insert(delegate, horizon);
            if !self.unlogged.contains(&delegate) {
                self.unlogged.push(delegate);
            }
        }
    }

    pub fn on_ended(&mut self, from: ShardId, ids: Vec<TxnId>) {
        for id in ids {
            self.confirmed.entry(id).or_default().push(from);
        }
    }

    pub fn sweep(&mut self, env: &mut Env) {
        let due = env.cx.now_us >= self.due_us || self.ends >= env.cx.settings.limits.forget_batch;
        if !due || env.group.is_swamped(env.cx) {
            return;
        }
        (self.due_us, self.ends) = (env.cx.now_us + env.cx.settings.timing.forget_us, 0);

        let mut confirmed = std::mem::take(&mut self.confirmed);
        let mut ended_everywhere = Vec::new();
        let mut questions = BTreeMap::<ShardId, Vec<TxnId>>::new();
        for &(id, ref ended) in env.ledger.ended.iter().filter(|(_, ended)| !ended.others.is_empty()) {
            let done = confirmed.remove(&id).unwrap_or_default();
            let missing: Destinations =
                ended.others.iter().copied().filter(|shard| !done.contains(shard)).collect();
            missing.iter().for_each(|&shard| questions.entry(shard).or_default().push(id));
            if missing.is_empty() {
                ended_everywhere.push(id);
            } else if !done.is_empty() {
                self.confirmed.insert(id, done);
            }
        }
        for (shard, ids) in questions {
            if env.directory.doubted_us(shard, env.cx).is_none() {
                env.directory.ask(shard, Request::AskEnded(ids), env.cx);
            }
        }

        self.remind_delegates(env);
        let horizons: Vec<_> =
            self.unlogged.drain(..).map(|delegate| self.horizons[&delegate].clone()).collect();
        let window = self.window(env.cx);
        let idle = window.now_ms >= env.ledger.window.now_ms + LOG_TIME_MS;
        if idle || !horizons.is_empty() || !ended_everywhere.is_empty() {
            env.log(Entry::Forget { horizons, ended_everywhere, window });
        }
    }

    /// A delegate's last word may have been lost, or it may have restarted, and have no more dealings here.
    fn remind_delegates(&self, env: &mut Env) {
        for (delegate, mut ids) in env.ledger.ended.by_delegate() {
            if !self.unlogged.contains(&delegate) && ids.any(|id| !self.is_released(id, env.ledger)) {
                env.cx.send(delegate, Message::AskRelease);
            }
        }
    }
}

/// Answers another destination's question about decided transactions. Each was proposed here, before any horizon
/// that covers it; so if it is covered and not open, it has ended and been forgotten.
pub(super) fn answer_ended(to: NodeId, mut ids: Vec<TxnId>, env: &mut Env) {
    let ledger = env.ledger;
    ids.retain(|id| {
        ledger.ended.get(*id).is_some() || (ledger.is_released(*id) && !ledger.open.contains_key(id))
    });
    env.cx.send(to, Request::Ended(ids));
}
