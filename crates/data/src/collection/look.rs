//! Looks at a stream's consumer groups outside any transaction, and so without a limit on the cost.

use super::open::{OpenCollection, Result};
use super::stream::OpenStream;
use crate::executor::Executor;
use crate::{Budget, GroupContents, Key, Record, ShardTime, Stream, Timestamp, View};

/// Nothing is locked, and the key may be on its way to another shard. So a missing page is no sign of damage.
struct Unlocked<'a, V>(&'a V);

impl<V: View> View for Unlocked<'_, V> {
    const IS_PARTIAL: bool = true;

    fn get(&self, key: &Key) -> Option<Record> {
        self.0.try_get(key).flatten()
    }
}

impl Stream {
    /// How many entries are new to a group of the stream at `key`, up to `limit`. `None` if it has no such group, or a page is missing.
    pub fn undelivered(&self, key: &Key, view: &impl View, group: &[u8], limit: u64) -> Option<u64> {
        self.look(key, view, |stream| stream.undelivered(group, limit))?
    }

    /// All groups of the stream at `key`. `None` if a page is missing.
    pub fn groups(&self, key: &Key, view: &impl View) -> Option<Vec<GroupContents>> {
        self.look(key, view, |stream| stream.group_contents())
    }

    fn look<V: View, T>(
        &self,
        key: &Key,
        view: &V,
        read: impl FnOnce(&mut OpenStream<Unlocked<V>>) -> Result<T>,
    ) -> Option<T> {
        let budget = Budget { limit_bytes: u64::MAX, allowance_bytes: u64::MAX };
        let view = &Unlocked(view);
        let executor = &mut Executor::new(view, Timestamp::default(), ShardTime::default(), budget);
        let tree = &mut OpenCollection { executor, key, header: self.collection.clone(), changed: false };
        read(&mut OpenStream { tree, state: &mut self.state.clone() }).ok()
    }
}
