//! Snapshots of the names of all keys, which `KEYS` and `DBSIZE` [walk](super::walks) over.
//!
//! A transaction of all the walk's shards takes them. It is a [read of several shards](super::cross_shard_reads) whose lock
//! conflicts with every writer of the walk's slots. So on each shard the log before its delivery has exactly the writers with
//! lower timestamps, and the leader's host takes the snapshot there. Writers wait for the transaction, and not for the walk.
//!
//! Only that delivery makes a snapshot, and the walk needs one on every shard. So a leader may abandon the transaction at any
//! time, even an inherited one, and may drop a snapshot at any time. The walk then fails: its delegate starts it again, or refuses it.
//!
//! The snapshots show the moment at which the last shard granted its lock. No leader knows its own time at that moment, but each knows
//! that it lies between its own grant and its [date](super::dating). So a key that was due at the grant is left out, though it has not
//! been deleted, and one that is alive at the date is listed. A key that ends between the two is reported as due, and fails the walk
//! if it matches its pattern. A snapshot of one shard needs only the grant. A new leader cannot know when its predecessor granted a lock,
//! so it takes no snapshot for a transaction that it has inherited.
//!
//! No later transaction finds a key alive that was left out. It would be dated while it holds its locks, and so after the grant.

use std::collections::BTreeMap;

use skein_data::{Ownership, ShardTime};

use super::{Open, OpenTxns, Queues};
use crate::context::Context;
use crate::{Effect, Index, TxnId};

/// Each has a copy of the names in the memtable, and keeps the store's files from being deleted.
const MAX_SNAPSHOTS: usize = 8;

/// A snapshot is dropped once its delegate has not renewed it for this many of its intervals.
const LEASE_INTERVALS: u64 = 5;

#[derive(Clone, Debug, Default)]
pub(crate) struct KeySnapshots(BTreeMap<TxnId, KeySnapshot>);

#[derive(Clone, Debug)]
pub(super) struct KeySnapshot {
    renewed_us: u64,
    /// `None` until its transaction is delivered.
    pub taken: Option<Taken>,
    /// The shard's time when it granted the lock.
    locked: Option<ShardTime>,
    /// The latest that the shard's time can have been when the last shard granted it. `None` until this leader has dated it.
    latest_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub(super) struct Taken {
    /// The block of the delivery.
    pub index: Index,
    /// A key that was due by this time is left out.
    pub earliest: ShardTime,
    /// A key that is alive at this time is listed.
    pub latest_ms: u64,
    /// It has only the slots that were served then. A flip is ordered before or after the transaction on both its shards.
    pub ownership: Ownership,
}

impl KeySnapshots {
    pub(super) fn get(&self, id: TxnId) -> Option<&KeySnapshot> {
        self.0.get(&id)
    }

    pub(super) fn is_full(&self) -> bool {
        self.0.len() >= MAX_SNAPSHOTS
    }

    pub(super) fn on_proposed(&mut self, id: TxnId, cx: &mut Context) {
        self.0.insert(id, KeySnapshot { renewed_us: cx.now_us, taken: None, locked: None, latest_ms: None });
        self.tell_host(cx);
    }

    pub(super) fn on_locked(&mut self, id: TxnId, time: ShardTime) {
        self.0.entry(id).and_modify(|snapshot| snapshot.locked = Some(time));
    }

    pub(super) fn on_dated(&mut self, id: TxnId, date_ms: u64, is_alone: bool) {
        if let Some(snapshot) = self.0.get_mut(&id) {
            snapshot.latest_ms =
                if is_alone { snapshot.locked.map(|time| time.now_ms) } else { Some(date_ms) };
        }
    }

    /// Notes that the transaction `id` is delivered in the block `index`.
    pub(super) fn on_delivered(&mut self, id: TxnId, index: Index, ownership: &Ownership) {
        if let Some(snapshot) = self.0.get_mut(&id)
            && let (Some(earliest), Some(latest_ms)) = (snapshot.locked, snapshot.latest_ms)
        {
            snapshot.taken = Some(Taken { index, earliest, latest_ms, ownership: ownership.clone() });
        }
    }

    pub(super) fn on_keep(&mut self, id: TxnId, keep: bool, cx: &mut Context) {
        if keep {
            self.0.entry(id).and_modify(|snapshot| snapshot.renewed_us = cx.now_us);
        } else if self.0.remove(&id).is_some() {
            self.tell_host(cx);
        }
    }

    pub fn drop_all(&self, cx: &mut Context) {
        if !self.0.is_empty() {
            Self::default().tell_host(cx);
        }
    }

    fn tell_host(&self, cx: &mut Context) {
        cx.emit(Effect::KeepKeySnapshots(self.0.keys().copied().collect()));
    }

    /// The transactions that should be abandoned, because they would hold up all writers for long.
    pub(super) fn in_the_way(&self, Queues { open, conflicts, .. }: Queues, cx: &Context) -> Vec<TxnId> {
        let is_in_the_way = |open: &Open| {
            let is_slow = cx.now_us - open.timers.opened_us > cx.timing.failover_us();
            let blocks =
                conflicts.waits_for_doubt(open.lock) || (is_slow && conflicts.has_waiters(open.lock));
            blocks && open.may_be_abandoned()
        };
        self.0.keys().copied().filter(|id| open.get(id).is_some_and(is_in_the_way)).collect()
    }

    /// Drops the snapshots that nobody will read.
    pub(super) fn drop_unwanted(&mut self, open: &OpenTxns, cx: &mut Context) {
        let lease_us = LEASE_INTERVALS * cx.timing.forget_us.max(cx.timing.refuse_us);
        let unwanted = self.0.iter().filter(|(id, snapshot)| {
            let has_lapsed = cx.now_us - snapshot.renewed_us > lease_us;
            !open.contains_key(id) && (has_lapsed || snapshot.taken.is_none())
        });
        Vec::from_iter(unwanted.map(|(&id, _)| id)).into_iter().for_each(|id| self.on_keep(id, false, cx));
    }
}
