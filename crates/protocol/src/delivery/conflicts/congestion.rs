//! Tracks the keys at which a new transaction should not wait: those locked by a transaction in doubt, and those that
//! are congested. [`flow`](crate::delivery::flow) acts on this.

use skein_data::{Claim, View};

use super::escrow::{Escrow, EscrowTotals};
use super::{Conflicts, Lock, LockId, MAX_SUMMED_COUNTERS, Owner};
use crate::context::Context;
use crate::delivery::overlay::{Overlay, RowId};

/// A key may queue as many writers as it has delivered in this many `patience_us`.
const DELIVERY_PERIOD: u64 = 2;

impl Conflicts {
    /// Counts a transaction's delivery at the keys that it writes, if others are queued there.
    pub fn note_delivered(&mut self, id: LockId, cx: &Context) {
        let lock = &self.locks[id];
        for (row, claim) in lock.claims.iter().filter(|_| lock.is_cross_shard) {
            let queue = &mut self.queues[*row];
            if *claim == Claim::Write && queue.list(claim).cross_shard > 1 {
                queue.delivered.add(cx.now_us, DELIVERY_PERIOD * cx.timing.patience_us);
            }
        }
    }

    /// Marks a new lock as that of a transaction of several shards.
    pub fn note_cross_shard(&mut self, id: LockId) {
        self.locks[id].is_cross_shard = true;
        for (row, claim) in &self.locks[id].claims {
            let queue = &mut self.queues[*row];
            queue.list(claim).cross_shard += 1;
            if queue.is_too_long(1, 0, EscrowTotals::has_thresholds) {
                self.congested.entry(*row).or_default();
            }
        }
    }

    /// Marks a transaction as in doubt: it has made no progress since `since_us`, and cannot be abandoned.
    pub fn doubt(&mut self, id: LockId, since_us: u64) {
        let lock = &mut self.locks[id];
        if lock.in_doubt_since_us.replace(since_us).is_none() {
            lock.claims.iter().for_each(|(row, _)| self.in_doubt.entry(*row).or_default().push(id));
        }
    }

    /// If `claim` would wait for a transaction in doubt, when that last made progress.
    pub fn in_doubt_since_us(
        &self,
        row: RowId,
        claim: &Claim,
        overlay: &Overlay,
        store: &impl View,
    ) -> Option<u64> {
        let escrow = || {
            let Claim::Count(own) = claim else { return None };
            let mut escrow = Escrow::new(overlay.record(row, store)?);
            escrow.admit(own).then_some(escrow)
        };
        let (locks, queue) = (self.in_doubt.get(&row)?, &self.queues[row]);
        // A stall leaves hundreds in doubt at a key that all read or add to.
        let passes_all = queue.writers.is_empty()
            && match (claim, &queue.totals) {
                (Claim::Read, _) => queue.counters.is_empty(),
                (Claim::Count(own), Some(totals)) if queue.readers.is_empty() => {
                    overlay.record(row, store).is_some_and(|record| totals.is_clear_with(Some(own), record))
                }
                _ => false,
            };
        if passes_all {
            return None;
        }
        let mut escrow = escrow();
        let mut locks = locks.iter().take(MAX_SUMMED_COUNTERS).map(|&id| &self.locks[id]);
        let blocks = |lock: &&Lock| match (lock.claim(row), &mut escrow) {
            (Some(Claim::Read), _) => *claim != Claim::Read,
            (Some(Claim::Count(bounds)), Some(escrow)) => !escrow.admit(bounds),
            _ => true,
        };
        locks.find(blocks)?.in_doubt_since_us
    }

    /// Every lock that waits at a key, unless no transaction is in doubt.
    pub fn waiters_if_any_in_doubt(&self, cx: &mut Context) -> Vec<LockId> {
        let locks =
            self.locks.iter().take_while(|_| !self.in_doubt.is_empty()).inspect(|_| cx.count_steps(1));
        locks.filter_map(|(id, lock)| lock.blocker?.row.map(|_| id)).collect()
    }

    /// The locks that wait for this one, and all at its keys. Some may come twice.
    pub fn neighbours(&self, id: LockId) -> impl Iterator<Item = LockId> {
        let queues = self.claims(id).iter().map(|(row, _)| &self.queues[*row]);
        let lists = queues.flat_map(|queue| [&queue.readers, &queue.counters, &queue.writers]);
        lists
            .flat_map(|list| list.locks())
            .chain(self.locks[id].waiters.iter().copied().filter(|&it| self.locks.contains(it)))
    }

    /// The key at which a lock waits for a transaction. Waiting for reads does not count, as all resume together.
    pub fn queued_at(&self, id: LockId) -> Option<RowId> {
        self.locks[id].blocker.filter(|blocker| self.owner(blocker.lock) != Owner::Reads)?.row
    }

    /// Replaces the recorded long waits with `waits`.
    pub fn set_slow(&mut self, waits: Vec<(RowId, u64)>) {
        self.congested.retain(|&row, longest_us| {
            *longest_us = 0;
            self.queues[row].is_too_long(1, 0, EscrowTotals::has_thresholds)
        });
        for (row, waited_us) in waits {
            let longest_us = self.congested.entry(row).or_default();
            *longest_us = waited_us.max(*longest_us);
        }
    }

    /// The longest wait at the key as of the last sweep, if it was too long.
    pub fn slow_us(&self, row: RowId) -> Option<u64> {
        self.congested.get(&row).copied().filter(|&waited_us| waited_us > 0 && self.queues[row].waiting > 0)
    }

    /// Whether the key's queue is over `times` its limit.
    pub fn is_full(
        &self,
        row: RowId,
        times: u32,
        overlay: &Overlay,
        store: &impl View,
        cx: &Context,
    ) -> bool {
        let near_a_bound =
            |totals: &EscrowTotals| !overlay.record(row, store).is_some_and(|record| totals.is_clear(record));
        let delivered = || self.queues[row].delivered.get(cx.now_us, DELIVERY_PERIOD * cx.timing.patience_us);
        self.congested.contains_key(&row) && self.queues[row].is_too_long(times, delivered(), near_a_bound)
    }

    /// Whether any key is congested, or is claimed by a transaction in doubt.
    pub fn has_backpressure(&self) -> bool {
        !self.in_doubt.is_empty() || !self.congested.is_empty()
    }

    pub fn is_obstructed(&self, row: RowId) -> bool {
        self.in_doubt.contains_key(&row) || self.congested.contains_key(&row)
    }
}
