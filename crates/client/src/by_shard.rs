//! A table that gains shards while other threads read it.

use std::sync::OnceLock;

use skein_data::ShardId;

const PAGE: usize = 256;

/// A value for every shard number. Memory is taken a page at a time, on first use.
#[derive(Debug)]
pub(crate) struct ByShard<T>([OnceLock<Box<[T]>>; (ShardId::MAX as usize + 1) / PAGE]);

impl<T> Default for ByShard<T> {
    fn default() -> Self {
        Self([const { OnceLock::new() }; _])
    }
}

impl<T: Default> ByShard<T> {
    pub fn get(&self, shard: ShardId) -> &T {
        let page =
            self.0[usize::from(shard) / PAGE].get_or_init(|| (0..PAGE).map(|_| T::default()).collect());
        &page[usize::from(shard) % PAGE]
    }
}
