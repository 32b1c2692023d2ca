//! The keys of the transactions that have ended while a script was waiting for its turn.
//!
//! Such a script may [take](Conflicts::may_take) keys for which it has not waited. It must not take one that a later timestamp has used,
//! or timestamps would no longer be a serial order, on which the feed and backups rest. Keys are known by their hashes: a collision only
//! makes a script run again.

use skein_data::{Key, Map, Timestamp};

use super::{Conflicts, LockId};
use crate::delivery::overlay::Overlay;

#[derive(Clone, Debug, Default)]
pub(super) struct Overtaken {
    /// A script may be waiting.
    pub is_needed: bool,
    /// The latest timestamp at each hash.
    latest: Map<u32, Timestamp>,
    /// How many more may be noted before those that no script can follow are dropped.
    credit: usize,
}

impl Conflicts {
    /// Notes that a transaction with keys of these hashes may have taken effect.
    #[inline]
    pub fn note_used(&mut self, hashes: impl Iterator<Item = u32>, timestamp: Timestamp) {
        let Overtaken { is_needed, latest, credit } = &mut self.overtaken;
        if !*is_needed {
            return;
        }
        for hash in hashes {
            latest.entry(hash).and_modify(|old| *old = timestamp.max(*old)).or_insert(timestamp);
            *credit = credit.saturating_sub(1);
        }
        if *credit == 0 {
            let earliest =
                self.locks.iter().filter(|(_, lock)| lock.is_script).map(|(_, lock)| lock.floor).min();
            latest.retain(|_, used| earliest.is_some_and(|earliest| earliest < *used));
            (*is_needed, *credit) = (earliest.is_some(), 256 + self.locks.capacity() + latest.len());
            latest.shrink_to(4 * *credit);
        }
    }

    /// Whether a transaction that is ordered after this script may have used the key already.
    pub fn is_overtaken(&self, id: LockId, key: &Key, overlay: &Overlay) -> bool {
        self.overtaken.latest.get(&overlay.hash(key)).is_some_and(|&used| used > self.locks[id].floor)
    }
}
