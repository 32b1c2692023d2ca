//! The locks of [scripts](crate::delivery::scripts) that are delivered without a vote. Each keeps its keys until its delivery has
//! committed, and only others of the same kind pass it.

use skein_data::{Claim, Timestamp, View};

use super::{Conflicts, Lock, LockId, Owner};
use crate::context::Context;
use crate::delivery::overlay::{Layered, Overlay, RowId};

impl Conflicts {
    /// Says whether a lock is a script's, which lets it pass delivered scripts.
    pub fn set_script(&mut self, id: LockId, is_script: bool) {
        self.overtaken.is_needed |= is_script;
        let lock = &mut self.locks[id];
        if std::mem::replace(&mut lock.is_script, is_script) != is_script && lock.is_cross_shard {
            for (row, _) in lock.claims.iter().filter(|(_, claim)| *claim == Claim::Write) {
                let deciding = &mut self.queues[*row].deciding;
                *deciding = if is_script { *deciding + 1 } else { *deciding - 1 };
            }
        }
    }

    /// Whether a script that has its turn at `timestamp` would have to wait if its lock were an ordinary one.
    pub fn follows_delivered(
        &mut self,
        id: LockId,
        timestamp: Timestamp,
        data: &Layered<impl View>,
        cx: &mut Context,
    ) -> bool {
        self.locks[id].is_script = false;
        let would_wait =
            self.delivered_scripts > 0 && self.blocker_of(&self.locks[id], id, timestamp, data, cx).is_some();
        self.locks[id].is_script = true;
        would_wait
    }

    /// The owner of the lock that this one waits for, if that is delivered already.
    pub fn delivered_blocker(&self, id: LockId) -> Option<Owner> {
        let blocker = &self.locks[self.waits_for(id)?];
        blocker.is_delivered.then_some(blocker.owner)
    }

    /// Whether an ordinary lock would be granted if it were a script's. If not, it is woken when that may have changed.
    pub fn may_pass_as_script(&mut self, id: LockId, data: &Layered<impl View>, cx: &mut Context) -> bool {
        self.locks[id].is_script = true;
        let passes = self.may_pass(id, self.locks[id].floor, data, cx);
        self.locks[id].is_script = false;
        passes
    }

    /// Whether a key that the lock writes has another writer of several shards, or a delivered one.
    pub fn has_rival(&self, id: LockId, row: RowId) -> bool {
        let writers = &self.queues[row].writers;
        writers.cross_shard > 1
            || writers.locks().next().is_some_and(|first| first != id && self.locks[first].is_delivered)
    }

    /// Whether a script that is about to be delivered may write a key for which it has not waited. Nothing may be ahead of it there,
    /// and nothing behind it may have had a vote or been delivered, which would not have seen the write.
    pub fn may_take(&self, id: LockId, row: Option<RowId>, cx: &mut Context) -> bool {
        let lists =
            row.and_then(|row| self.queues.get(row)).map(|it| [&it.readers, &it.counters, &it.writers]);
        let others = lists.into_iter().flatten().flat_map(|list| list.locks()).filter(|&other| other != id);
        let yields = |other: &Lock| {
            let is_later = other.floor > self.locks[id].floor;
            if other.is_delivered { !is_later } else { is_later && other.voted_up_to.is_none() }
        };
        self.flushes.is_empty()
            && !self.has_slot_lock()
            && others.inspect(|_| cx.count_steps(1)).all(|other| yields(&self.locks[other]))
    }

    /// Replaces a script's lock with one that also writes `rows`.
    pub fn widen(&mut self, id: LockId, rows: Vec<RowId>, overlay: &mut Overlay) -> LockId {
        let mut claims: Vec<_> = rows.into_iter().map(|row| (row, Claim::Write)).collect();
        claims.extend_from_slice(self.claims(id));
        // The sort is stable, so the new claim on a row stays.
        claims.sort_by_key(|(row, _)| *row);
        claims.dedup_by_key(|(row, _)| *row);
        self.replace(id, claims, overlay)
    }

    /// Replaces the lock of a transaction that has voted with one that has only `claims`.
    pub fn narrow(&mut self, id: LockId, claims: Vec<(RowId, Claim)>, overlay: &mut Overlay) -> LockId {
        if self.claims(id) == claims {
            return id;
        }
        let voted_up_to = self.locks[id].voted_up_to.expect("it has voted");
        let narrow = self.replace(id, claims, overlay);
        self.note_cross_shard(narrow);
        self.mark_voted(narrow, voted_up_to);
        narrow
    }

    /// Replaces a delivered script's lock with one that only other scripts may pass. Adds may not, because the value
    /// that their escrow check would use already includes the script's add.
    pub fn keep_for_delivered_script(&mut self, id: LockId, overlay: &mut Overlay) -> LockId {
        let exclusive = |claim: &Claim| match claim {
            Claim::Count(_) => Claim::Write,
            other => other.clone(),
        };
        let claims = self.claims(id).iter().map(|(row, claim)| (*row, exclusive(claim))).collect();
        let kept = self.replace(id, claims, overlay);
        self.locks[kept].is_delivered = true;
        self.delivered_scripts += 1;
        kept
    }

    fn replace(&mut self, id: LockId, claims: Vec<(RowId, Claim)>, overlay: &mut Overlay) -> LockId {
        let Lock { owner, floor, is_sparse, flushes, .. } = self.locks[id];
        let new = self.enter(owner, claims, floor, is_sparse, overlay);
        if flushes {
            self.claim_everything(new);
        }
        self.leave(id, overlay);
        new
    }
}
