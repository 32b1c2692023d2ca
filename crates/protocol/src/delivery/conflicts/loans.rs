//! The locks of scripts whose keys are [lent](crate::delivery::lending). They keep their places, and only their loans go ahead.

use skein_data::{Claim, View};

use super::{Conflicts, Lock, LockId, Owner};
use crate::context::Context;
use crate::delivery::overlay::{Layered, RowId};

/// One such lock.
pub(in crate::delivery) struct Passing<'a>(pub &'a mut Conflicts, pub LockId);

impl Passing<'_> {
    /// Keeps a new lock from counting toward the lengths of its queues, if it is just behind a writer that `is_alike`.
    pub fn expect_chain(&mut self, is_alike: impl Fn(Owner) -> bool) {
        let written = self.0.claims(self.1).iter().filter(|(_, claim)| *claim == Claim::Write);
        let rows = Vec::from_iter(written.map(|(row, _)| *row));
        if rows.iter().filter_map(|&row| self.writer_ahead(row, None)).any(is_alike) {
            self.0.locks[self.1].is_chained = true;
            rows.iter().for_each(|&row| self.0.queues[row].deciding += 1);
        }
    }

    /// The owner of the lock just ahead at a key, if that key has only writers up to this one, and at `most` so many ahead.
    pub fn writer_ahead(&self, row: RowId, most: Option<usize>) -> Option<Owner> {
        let Self(conflicts, id) = self;
        let (lock, queue) = (&conflicts.locks[*id], &conflicts.queues[row]);
        let mut others = queue.readers.up_to(lock.floor).chain(queue.counters.up_to(lock.floor));
        let writers = || queue.writers.up_to(lock.floor).filter(|other| other != id);
        let ahead = writers().next().filter(|_| most.is_none_or(|most| writers().nth(most).is_none()))?;
        (lock.claim(row) == Some(&Claim::Write) && others.next().is_none()).then(|| conflicts.owner(ahead))
    }

    /// Whether it would be granted at its floor without its claims on `rows`. If not, it is woken when that may have changed.
    pub fn waits_only_at(&mut self, rows: &[RowId], data: &Layered<impl View>, cx: &mut Context) -> bool {
        let Self(conflicts, id) = self;
        let Lock { owner, ref claims, floor, .. } = conflicts.locks[*id];
        let rest = claims.iter().filter(|(row, _)| !rows.contains(row)).cloned().collect();
        let blocker = conflicts.blocker_of(&Lock::new(owner, rest, floor), *id, floor, data, cx);
        if let Some(blocker) = blocker
            && conflicts.set_blocker(*id, Some(blocker)) != Some(blocker)
            && !conflicts.locks[blocker.lock].waiters.contains(id)
        {
            conflicts.locks[blocker.lock].waiters.push(*id);
        }
        blocker.is_none()
    }

    /// Has those that wait for it look again.
    pub fn wake_waiters(&mut self) {
        self.0.release_waiters(self.1);
    }
}
