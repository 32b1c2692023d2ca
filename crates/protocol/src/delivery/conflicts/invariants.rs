//! Recounting what the lock table keeps incrementally. That is too slow for a release build, so the simulator does it.

use skein_data::{Claim, Map};

use super::{Conflicts, LockId, Owner};

/// A table with more claims is not recounted, so that tests of load keep their speed.
const MAX_CLAIMS: usize = 256;

impl Conflicts {
    /// Panics unless the table has exactly these locks, and agrees with itself.
    pub fn assert_consistent(&self, locks: impl Iterator<Item = (LockId, Owner)>) {
        if self.locks.len() > MAX_CLAIMS
            || self.locks.iter().map(|(_, lock)| lock.claims.len()).sum::<usize>() > MAX_CLAIMS
        {
            return;
        }
        let owned = locks.inspect(|&(lock, owner)| assert_eq!(self.owner(lock), owner)).count();
        assert_eq!(owned, self.locks.len(), "a lock has no owner, and would never be released");
        let mut counts = Map::<_, [u32; 5]>::default();
        for (id, lock) in &self.locks {
            let will_be_woken =
                lock.blocker.is_none_or(|blocker| self.locks[blocker.lock].waiters.contains(&id));
            assert!(will_be_woken, "{:?} waits for a lock that would not wake it", lock.owner);
            for (row, claim) in &lock.claims {
                let is_voted_writer = lock.voted_up_to.is_some() && *claim != Claim::Read;
                let waits = lock.blocker.is_some_and(|blocker| blocker.row == Some(*row));
                let facts = [true, lock.is_cross_shard, is_voted_writer, lock.owner == Owner::Reads, waits];
                counts
                    .entry(*row)
                    .or_default()
                    .iter_mut()
                    .zip(facts)
                    .for_each(|(count, is)| *count += u32::from(is));
            }
        }
        for (row, counted) in counts {
            let key = &self.queues[row];
            let lists = [&key.readers, &key.counters, &key.writers];
            let listed = lists.iter().flat_map(|list| list.locks()).count() as u32;
            let cross_shard = lists.iter().map(|list| list.cross_shard).sum();
            assert_eq!(
                [listed, cross_shard, key.voted_writers, key.waiting_reads, key.waiting],
                counted,
                "a key's counts are wrong"
            );
        }
    }
}
