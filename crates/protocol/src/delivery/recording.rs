//! Ticks, and the stretches of the log for which a host records changes.
//!
//! A shard records only while somebody reads. A reader's **tick** says in the log until when, so all replicas start and stop together.
//! It also raises the shard's clock, so that the [resolved timestamp](Stretch::resolved) of an idle shard keeps up with the others.

use std::cmp::Reverse;
use std::sync::Arc;

use skein_data::{Level, Ownership, ShardState};

use super::{Entry, Env, Scheduler, TxnTable};
use crate::context::Context;
use crate::{Stretch, Tick, TxnId};

/// No tick raises a clock beyond this, which leaves room for every timestamp that will ever be proposed.
const MAX_TICK: u64 = 1 << 62;

impl Scheduler {
    pub(super) fn log_tick(&mut self, Tick { at_least, keep_ms, nonce }: Tick, env: &mut Env) {
        let clock = self.leader.next_timestamp(env.cx.wall_us.max(at_least.min(MAX_TICK))).counter;
        let window = self.timekeeper.window(env.cx);
        env.log(Entry::Tick {
            clock,
            window,
            records_until_ms: window.now_ms.saturating_add(keep_ms),
            nonce,
        });
        env.group.hurry();
    }
}

/// Cuts what the transaction table absorbs into [`Stretch`]es.
#[derive(Clone, Debug)]
pub(super) struct Recording {
    /// The last one. While nothing is recorded, only its end counts.
    last: Stretch,
    pub is_on: bool,
    /// The state by which `last` says whether the shard has slots.
    slots: Option<Arc<ShardState>>,
    /// The transactions that were open at the last search, with the counters of their proposals. The earliest comes last.
    oldest: Vec<(u64, TxnId)>,
}

impl Recording {
    pub fn new(table: &TxnTable) -> Self {
        Self {
            last: Stretch { to: table.edge(), ..Stretch::default() },
            is_on: table.records(),
            slots: None,
            oldest: Vec::new(),
        }
    }

    /// The same as [`TxnTable::resolved`], but no transaction is in more than one search. Later proposals have larger counters.
    fn resolved(&mut self, table: &TxnTable, cx: &mut Context) -> u64 {
        while self.oldest.pop_if(|(_, id)| !table.open.contains_key(id)).is_some() {}
        if let Some((counter, _)) = self.oldest.last() {
            return counter - 1;
        }
        cx.count_steps(table.open.len());
        self.oldest.extend(table.open.iter().map(|(&id, proposed)| (proposed.timestamp.counter, id)));
        self.oldest.sort_unstable_by_key(|&open| Reverse(open));
        table.resolved()
    }

    /// The stretch since the last one, if the shard records. Without deliveries or other news there is none, unless one `is_needed`.
    #[inline]
    pub fn cut(
        &mut self,
        table: &TxnTable,
        deliveries: usize,
        is_needed: bool,
        cx: &mut Context,
    ) -> Option<Box<Stretch>> {
        self.is_on = table.records();
        if !self.is_on || table.position.index == self.last.to.index {
            self.last.to = table.edge();
            return None;
        }
        let mut next = Stretch { from: self.last.to, to: table.edge(), nonce: table.nonce, ..self.last };
        (next.resolved, next.ballot) = (self.resolved(table, cx), table.position.ballot);
        if deliveries == 0
            && !is_needed
            && (next.resolved, next.nonce) == (self.last.resolved, self.last.nonce)
        {
            return None;
        }
        let state = &table.shard_state;
        if !self.slots.as_ref().is_some_and(|known| Arc::ptr_eq(known, state)) {
            next.has_slots = Ownership::new(cx.me.shard, &cx.founding_slots, ShardState::clone(state))
                .map()
                .slots(cx.me.shard)
                .next()
                .is_some();
            self.slots = Some(state.clone());
        }
        (next.origin, next.now_ms, next.unix_ms) =
            (cx.origin(), table.window.now_ms, table.window.time().unix_ms());
        next.token_floor_ms = table.window.floor_ms.max(state.token_floor_ms);
        (next.has_receipts, next.notes_reads) = (true, cx.settings.level >= Level::FIXES);
        self.last = next;
        Some(Box::new(next))
    }
}
