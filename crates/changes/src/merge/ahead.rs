//! Going on with each shard by itself, while one of them holds a merge up.

use skein_data::{Change, ShardId};

use super::{Merge, Shard};
use crate::Cursor;

impl Merge {
    /// A copy that is to be [drained](Self::drain) in place of being popped. There is none before it has checked the shards' origins.
    pub fn ahead(&self) -> Option<Self> {
        let mut ahead = Self { room_bytes: usize::MAX, ..self.is_verified.then_some(self)?.clone() };
        // What did not fit is read again at once, since the ceiling may never be resolved.
        for shard in ahead.shards.values_mut().filter(|shard| shard.ceiling != u64::MAX) {
            shard.pending.split_off(&Cursor::end_of(shard.want.above));
            (shard.want.after, shard.ceiling) = (0, u64::MAX);
        }
        Some(ahead)
    }

    /// Takes out all the changes and receipts that it holds, whether or not their transactions are whole.
    ///
    /// Whatever conflicts with one of them on its shard, and has an earlier timestamp, is among them, has been drained, or is behind the cursor.
    /// Only a receipt can come twice. The target of a flip among them is read from then on.
    pub fn drain(&mut self) -> impl Iterator<Item = (ShardId, Change)> {
        let changes = self.shards.values().flat_map(|shard| shard.pending.values());
        let mut flips = Vec::from_iter(changes.filter_map(|(it, _)| Some((it.timestamp, it.flip?.to))));
        flips.sort_unstable();
        for (timestamp, target) in flips {
            self.shards.entry(target).or_insert_with(|| Shard::new(timestamp.counter - 1, timestamp));
        }
        self.shards.iter_mut().flat_map(|(&id, shard)| {
            shard.pending_bytes = 0;
            std::mem::take(&mut shard.pending).into_values().map(move |(change, _)| (id, change))
        })
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Handover, Timestamp};
    use skein_format::{Edge, Stretch};

    use super::*;
    use crate::Frame;

    /// Blocks with one change each, behind a transaction that is in doubt.
    fn frame(last: u64) -> Frame {
        let change = |index| {
            let mut change = Change::default();
            (change.index, change.timestamp) = (index, Timestamp { counter: 10 + index, shard: 0 });
            (change, 1)
        };
        let to = Edge { index: last, highest: 10 + last };
        let stretch = Stretch { to, resolved: 5, has_slots: true, ..Stretch::default() };
        Frame { stretch, changes: (1..=last).map(change).collect() }
    }

    #[test]
    fn the_target_of_a_flip_is_read_from_that_on() {
        let mut merge = Merge::new(Cursor::new(1, &[(0, Default::default())], 0));
        let mut frame = frame(2);
        frame.changes[1].0.flip = Some(Handover { first: 0, last: 9, from: 0, to: 3 });
        merge.add(0, frame).unwrap();
        assert_eq!(merge.pop(), Ok(None));
        let mut ahead = merge.ahead().unwrap();
        assert_eq!(ahead.drain().count(), 2);
        assert_eq!(Vec::from_iter(ahead.wants().map(|(shard, want)| (shard, want.above))), [(0, 5), (3, 11)]);
    }

    #[test]
    fn each_change_is_drained_once_whether_or_not_the_merge_had_room_for_it() {
        for room_bytes in [4, 100] {
            let mut merge = Merge::with_room(Cursor::new(1, &[(0, Default::default())], 0), room_bytes);
            assert!(merge.ahead().is_none());
            merge.add(0, frame(8)).unwrap();
            assert_eq!(merge.pop(), Ok(None));
            let mut ahead = merge.ahead().unwrap();
            let mut drained = Vec::from_iter(ahead.drain());
            for last in [9, 20] {
                ahead.add(0, frame(last)).unwrap();
                drained.extend(ahead.drain());
            }
            assert!(drained.iter().map(|(_, change)| change.index).eq(1..=20));
        }
    }
}
