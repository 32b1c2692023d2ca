//! The locks with one kind of claim on one key, sorted by floor.
//!
//! Nearly every list is short. A hot key's can hold many thousands, which are released in any order.

use std::collections::BTreeSet;

use skein_data::Timestamp;
use smallvec::SmallVec;

use super::LockId;

/// A list that grows longer than this becomes a tree, until it is empty again.
const MAX_FEW: usize = 64;

/// A vector while it is short, and a tree otherwise.
#[derive(Clone, Debug, Default)]
pub(super) struct LockList {
    few: SmallVec<[(Timestamp, LockId); 1]>,
    #[expect(clippy::box_collection, reason = "every key in the overlay has three lines")]
    many: Option<Box<BTreeSet<(Timestamp, LockId)>>>,
    /// How many of the locks belong to transactions of several shards.
    pub cross_shard: u32,
}

impl LockList {
    pub fn len(&self) -> usize {
        self.many.as_ref().map_or(self.few.len(), |many| many.len())
    }

    pub fn is_empty(&self) -> bool {
        self.few.is_empty() && self.many.is_none()
    }

    #[inline]
    pub fn insert(&mut self, entry: (Timestamp, LockId)) {
        if self.few.len() == MAX_FEW {
            self.many = Some(Box::new(std::mem::take(&mut self.few).into_iter().collect()));
        }
        match &mut self.many {
            Some(many) => _ = many.insert(entry),
            None => self.few.insert(self.few.partition_point(|other| *other < entry), entry),
        }
    }

    #[inline]
    pub fn remove(&mut self, entry: (Timestamp, LockId)) {
        let is_spent = match &mut self.many {
            Some(many) => {
                assert!(many.remove(&entry), "a lock is in its lists");
                many.is_empty()
            }
            None => {
                self.few.remove(self.few.binary_search(&entry).expect("a lock is in its lists"));
                self.few.is_empty() && self.few.spilled()
            }
        };
        if is_spent {
            (self.few, self.many) = Default::default();
        }
    }

    /// All locks, the earliest first.
    pub fn locks(&self) -> impl Iterator<Item = LockId> {
        self.few.iter().chain(self.many.iter().flat_map(|many| many.iter())).map(|(_, lock)| *lock)
    }

    /// The locks whose floors are at or below `timestamp`, the latest first.
    pub fn up_to(&self, timestamp: Timestamp) -> impl Iterator<Item = LockId> {
        let few = self.few[..self.few.partition_point(|(floor, _)| *floor <= timestamp)].iter().rev();
        let many = self.many.iter().flat_map(move |many| many.range(..=(timestamp, LockId::MAX)).rev());
        few.chain(many).map(|(_, lock)| *lock)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_keeps_its_order_at_any_length() {
        let entry = |lock: LockId| (Timestamp { counter: lock as u64 / 2, shard: 0 }, lock);
        for length in [3, MAX_FEW, MAX_FEW + 1, 3 * MAX_FEW] {
            let mut list = LockList::default();
            let shuffled = || (0..length).map(|at| at * 7 % length);
            shuffled().for_each(|lock| list.insert(entry(lock)));
            assert!(list.locks().eq(0..length) && list.up_to(entry(0).0).eq([1, 0]));
            shuffled().for_each(|lock| list.remove(entry(lock)));
            assert!(list.is_empty());
        }
    }
}
