//! Which writers the [reads](crate::delivery::reads) of one shard must wait for.
//!
//! From this shard's vote until its delivery, a writer may commit without another message from this leader. An
//! inherited transaction counts as voted, because an earlier leader may have voted on it.

use skein_data::Claim;

use super::{Conflicts, Lock, LockId, Owner};
use crate::context::Context;
use crate::delivery::overlay::RowId;

impl Lock {
    fn written_rows(&self) -> impl Iterator<Item = RowId> {
        self.claims.iter().filter(|(_, claim)| *claim != Claim::Read).map(|(row, _)| *row)
    }
}

impl Conflicts {
    /// Notes that a vote may be out for a timestamp up to `clock`.
    pub fn mark_voted(&mut self, id: LockId, clock: u64) {
        let lock = &mut self.locks[id];
        if lock.voted_up_to.is_none() {
            lock.written_rows().for_each(|row| self.queues[row].voted_writers += 1);
        }
        lock.voted_up_to = lock.voted_up_to.max(Some(clock));
    }

    /// Makes reads wait for a transaction as if it had voted. Returns false, having done nothing, if it is a flush, or if reads
    /// wait at its keys already, for later ones would join those.
    pub fn keep_reads_behind(&mut self, id: LockId) -> bool {
        let lock = &self.locks[id];
        let is_unread = || lock.written_rows().all(|row| self.queues[row].waiting_reads == 0);
        if lock.voted_up_to.is_none() && !lock.flushes && is_unread() {
            self.mark_voted(id, lock.floor.counter);
        }
        self.has_voted(id)
    }

    /// Undoes `mark_voted`. When a key's last voted writer leaves, its reads are woken first, before another writer can
    /// vote.
    pub(super) fn clear_voted(&mut self, id: LockId) {
        let lock = &self.locks[id];
        for row in lock.written_rows().filter(|_| lock.voted_up_to.is_some()) {
            let queue = &mut self.queues[row];
            queue.voted_writers -= 1;
            if queue.voted_writers == 0 {
                let reads = queue.readers.locks().filter(|&other| self.locks[other].owner == Owner::Reads);
                reads.take(queue.waiting_reads as usize).for_each(|reads| self.woken.push_front(reads));
            }
        }
    }

    pub fn has_voted(&self, id: LockId) -> bool {
        self.locks[id].voted_up_to.is_some()
    }

    /// Whether a read of the key with this row waits.
    #[inline]
    pub fn delays_reads(&self, row: Option<RowId>) -> bool {
        let has_writer = |row: RowId| {
            self.queues.get(row).is_some_and(|queue| queue.voted_writers > 0)
                || self.imminent_writer(row).is_some()
        };
        row.is_some_and(has_writer)
            || (!self.flushes.is_empty() && self.flushes.locks().any(|flush| self.has_voted(flush)))
    }

    /// The floor of the key's next writer, if that involves no other shard, and waits for nothing but readers of the key, of which
    /// some are transactions. Such a key is being read and then checked, and a check of the present value would fail.
    fn imminent_writer(&self, row: RowId) -> Option<u64> {
        let queue = self.queues.get(row)?;
        let writer = &self.locks[queue.writers.locks().next()?];
        let is_next = match writer.blocker {
            Some(blocker) => {
                blocker.row == Some(row) && self.locks[blocker.lock].claim(row) == Some(&Claim::Read)
            }
            // One reader has left and it has yet to find the next, or it votes late.
            None => !writer.is_script && !writer.is_delivered,
        };
        let is_checked = queue.readers.len() > queue.waiting_reads as usize;
        (is_next && is_checked && !writer.is_cross_shard).then_some(writer.floor.counter)
    }

    /// The highest timestamp counter among the votes and floors of the writers that delay reads of these keys.
    pub fn highest_delaying(&self, rows: impl Iterator<Item = RowId> + Clone) -> Option<u64> {
        let imminent = rows.clone().filter_map(|row| self.imminent_writer(row));
        let queues = rows.filter_map(|row| self.queues.get(row));
        let writers = queues.flat_map(|queue| queue.counters.locks().chain(queue.writers.locks()));
        let locks = writers.chain(self.flushes.locks()).map(|id| &self.locks[id]);
        locks.filter_map(|lock| Some(lock.voted_up_to?.max(lock.floor.counter))).chain(imminent).max()
    }

    /// Notes a read of a key. If it must wait, the key's writers vote late for as long as reads keep coming.
    pub fn note_read(&mut self, row: RowId, cx: &Context) {
        if let Some(queue) = self.queues.get_mut(row)
            && (queue.voted_writers > 0 || cx.now_us < queue.late_votes_until_us)
        {
            queue.late_votes_until_us = cx.now_us + cx.timing.failover_us();
        }
    }

    /// Whether it votes late for a counter. Adds mostly pass each other, so a later vote does not lengthen a queue there.
    pub fn adds_to_read_counter(&self, id: LockId, now_us: u64) -> bool {
        self.claims(id).iter().any(|(row, claim)| {
            matches!(claim, Claim::Count(_)) && now_us < self.queues[*row].late_votes_until_us
        })
    }

    pub fn votes_late(&self, id: LockId, now_us: u64) -> bool {
        self.locks[id].written_rows().any(|row| now_us < self.queues[row].late_votes_until_us)
    }
}
