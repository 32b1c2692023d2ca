//! The time up to which a cursor has every acknowledged write.
//!
//! The shards' latest times do not tell that, for they go on while a transaction in doubt holds the cursor back. So a stretch's time counts only
//! once the cursor has passed all that was delivered or proposed by then.

use std::collections::{BTreeMap, VecDeque};

use skein_changes::{Cursor, Stretch};
use skein_data::ShardId;

#[derive(Debug, Default)]
pub(super) struct Dating(BTreeMap<ShardId, Shard>);

#[derive(Debug, Default)]
struct Shard {
    /// Where its last stretch ends.
    index: u64,
    /// The counter that the cursor must pass for each Unix time. Both rise.
    ahead: VecDeque<(u64, u64)>,
    passed_ms: u64,
}

impl Dating {
    /// Takes in a shard's stretch. No change up to it has a larger counter than `delivered`.
    pub fn add(&mut self, id: ShardId, stretch: Stretch, delivered: u64) {
        let shard = self.0.entry(id).or_default();
        if stretch.to.index <= shard.index {
            return;
        }
        shard.index = stretch.to.index;
        let has_open = stretch.resolved < stretch.to.highest;
        let counter = if has_open { stretch.to.highest } else { delivered.min(stretch.to.highest) };
        shard.ahead.truncate(shard.ahead.partition_point(|&(earlier, _)| earlier < counter));
        shard.ahead.push_back((counter, stretch.unix_ms));
    }

    /// The cursor's Unix time, or 0 if that is not known yet.
    pub fn advance(&mut self, cursor: &Cursor) -> u64 {
        let passed_ms = |id| {
            let shard = self.0.entry(id).or_default();
            while let Some((_, unix_ms)) =
                shard.ahead.pop_front_if(|(counter, _)| Cursor::end_of(*counter) <= cursor.timestamp())
            {
                shard.passed_ms = unix_ms;
            }
            shard.passed_ms
        };
        cursor.shards().map(passed_ms).min().unwrap_or(0)
    }
}
