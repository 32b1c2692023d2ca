//! Snapshots of the names of all keys, which `KEYS` and `DBSIZE` [walk](super::walks) over.
//!
//! A transaction of all the walk's shards takes them. It is a [read of several shards](super::cross_shard_reads) whose lock
//! conflicts with every writer of the walk's slots. So on each shard the log before its delivery has exactly the writers with
//! lower timestamps, and the leader's host takes the snapshot there. Writers wait for the transaction, and not for the walk.
//!
//! Only that delivery makes a snapshot, and the walk needs one on every shard. So a leader may abandon the transaction at any
//! time, even an inherited one, and may drop a snapshot at any time. The walk then fails: its delegate starts it again, or refuses it.
//!
//! A key that is due at the snapshot's time is absent from it, though it has not been deleted. Only a transaction that is open at the
//! vote can come later with an earlier time, and so still find the key alive. If one of those uses the key, the walk fails.
//! The delivery would be too late to look for them, since one that only reads here may be delivered first. And a new leader
//! cannot know what was open at its predecessor's vote, so it takes no snapshot for a transaction that it has inherited.
//!
//! Another snapshot uses all keys of its slots. But until its own vote it can be given the later time, and then finds none of them alive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use skein_data::{Blob, KeySource, WalkResult, slot_of};

use super::{Env, Scheduler};
use crate::context::Context;
use crate::{Effect, Index, Mark, TxnId};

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
    /// Its transaction's time, or that of another snapshot which was voted on first.
    now_ms: u64,
    /// See [`Taken::earliest_ms`]. `None` until the vote.
    earliest_ms: Option<u64>,
    /// The keys that open transactions with earlier times had yet to look at.
    contested: BTreeSet<Blob>,
    /// The slots of the open snapshots with earlier times.
    contested_slots: Vec<RangeInclusive<u16>>,
}

impl KeySnapshot {
    fn is_contested(&self, name: &Blob) -> bool {
        self.contested.contains(name)
            || self.contested_slots.iter().any(|slots| slots.contains(&slot_of(name)))
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Taken {
    /// The block of the delivery.
    pub index: Index,
    /// The snapshot's time.
    pub now_ms: u64,
    /// No later transaction has an earlier time than this, so a key that was due by then is absent for all of them.
    pub earliest_ms: u64,
}

impl KeySnapshots {
    pub(super) fn get(&self, id: TxnId) -> Option<&KeySnapshot> {
        self.0.get(&id)
    }

    pub(super) fn is_full(&self) -> bool {
        self.0.len() >= MAX_SNAPSHOTS
    }

    pub(super) fn on_proposed(&mut self, id: TxnId, now_ms: u64, cx: &mut Context) {
        let snapshot = KeySnapshot {
            renewed_us: cx.now_us,
            taken: None,
            now_ms,
            earliest_ms: None,
            contested: BTreeSet::new(),
            contested_slots: Vec::new(),
        };
        self.0.insert(id, snapshot);
        self.tell_host(cx);
    }

    pub(super) fn on_dated(&mut self, id: TxnId, now_ms: u64) {
        self.0.entry(id).and_modify(|snapshot| snapshot.now_ms = now_ms);
    }

    /// Notes that the transaction `id` is delivered in the block `index`.
    pub(super) fn on_delivered(&mut self, id: TxnId, index: Index) {
        if let Some(KeySnapshot { taken, now_ms, earliest_ms, .. }) = self.0.get_mut(&id) {
            *taken = earliest_ms.map(|earliest_ms| Taken { index, now_ms: *now_ms, earliest_ms });
        }
    }

    pub(super) fn on_keep(&mut self, id: TxnId, keep: bool, cx: &mut Context) {
        if keep {
            self.0.entry(id).and_modify(|snapshot| snapshot.renewed_us = cx.now_us);
        } else if self.0.remove(&id).is_some() {
            self.tell_host(cx);
        }
    }

    /// Whether the due keys that the chunk `id` has found in a snapshot are absent for all later transactions.
    pub fn are_gone(&self, id: TxnId, walked: &WalkResult) -> bool {
        let KeySource::Snapshot(sequence) = walked.source else { return false };
        let snapshot = self.get(TxnId { sequence, ..id });
        snapshot.is_some_and(|snapshot| walked.due.iter().all(|name| !snapshot.is_contested(name)))
    }

    pub fn drop_all(&self, cx: &mut Context) {
        if !self.0.is_empty() {
            Self::default().tell_host(cx);
        }
    }

    fn tell_host(&self, cx: &mut Context) {
        cx.emit(Effect::KeepKeySnapshots(self.0.keys().copied().collect()));
    }
}

impl Scheduler {
    /// If the open transaction `id` takes a snapshot, notes at its first vote which others may yet find its due keys alive.
    pub(super) fn on_snapshot_voted(&mut self, id: TxnId, cx: &mut Context) {
        let snapshots = &mut self.key_snapshots.0;
        let Some(&KeySnapshot { now_ms, earliest_ms: None, .. }) = snapshots.get(&id) else { return };
        if self.open[&id].inherited {
            return;
        }
        cx.count_steps(self.open.len());
        let (mut earliest_ms, mut contested, mut contested_slots) = (now_ms, BTreeSet::new(), Vec::new());
        for (other, open) in self.open.iter().filter(|(_, open)| open.proposed.window.now_ms < now_ms) {
            match (open.part.takes_snapshot(), snapshots.get_mut(other)) {
                (None, _) => {
                    earliest_ms = earliest_ms.min(open.proposed.window.now_ms);
                    cx.count_steps(open.part.steps.len());
                    let looks = open.part.steps.iter().filter(|step| step.op.may_find_alive());
                    contested.extend(looks.map(|step| step.key.name.clone()));
                }
                (Some(_), Some(other)) if other.earliest_ms.is_none() => {
                    other.now_ms = other.now_ms.max(now_ms)
                }
                (Some(walk), Some(other)) if other.now_ms < now_ms => {
                    earliest_ms = earliest_ms.min(other.now_ms);
                    contested_slots.push(walk.slots());
                }
                (Some(_), _) => {}
            }
        }
        snapshots.entry(id).and_modify(|own| {
            (own.earliest_ms, own.contested, own.contested_slots) =
                (Some(earliest_ms), contested, contested_slots);
        });
    }

    /// Drops the snapshots that nobody will read, and abandons the transactions that would hold up all writers for long.
    pub(super) fn sweep_key_snapshots(&mut self, env: &mut Env) {
        let (now_us, timing) = (env.cx.now_us, &env.cx.timing);
        let (mut unwanted, mut in_the_way) = (Vec::new(), Vec::new());
        for (&id, snapshot) in &self.key_snapshots.0 {
            match self.open.get(&id) {
                Some(open) => {
                    let is_slow = now_us - open.opened_us > timing.failover_us();
                    let blocks = self.conflicts.waits_for_doubt(open.lock)
                        || (is_slow && self.conflicts.has_waiters(open.lock));
                    in_the_way.extend((blocks && open.may_be_abandoned()).then_some(id));
                }
                None => {
                    let has_lapsed = now_us - snapshot.renewed_us
                        > LEASE_INTERVALS * timing.forget_us.max(timing.refuse_us);
                    unwanted.extend((has_lapsed || snapshot.taken.is_none()).then_some(id));
                }
            }
        }
        in_the_way.into_iter().for_each(|id| self.abandon(id, Mark::AbandonedKeySnapshot, env));
        unwanted.into_iter().for_each(|id| self.key_snapshots.on_keep(id, false, env.cx));
    }
}
