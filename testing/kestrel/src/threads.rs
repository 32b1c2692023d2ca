//! Running work on several threads that share nothing.

use std::thread;
use std::time::Duration;

use futures_util::future::try_join_all;
use skein_client::{Client, ClusterMap};
use skein_data::ShardId;

use crate::Error;

/// Loading and auditing wait out a restart or a rebuild rather than fail.
pub(crate) const BULK_PATIENCE: Duration = Duration::from_secs(120);
const MAX_BULK_THREADS: usize = 8;

pub(crate) fn runtime() -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all();
    builder
}

pub(crate) fn block_on<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    runtime().build().map_err(Error::Runtime)?.block_on(work)
}

pub(crate) fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `work(0)` to `work(count - 1)`, each on a thread of its own.
pub(crate) fn on_threads<T: Send>(
    count: usize,
    work: impl Fn(usize) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().map(join).collect()
    })
}

pub(crate) fn join<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs `work` for all of `shards` at once, spread over a few threads.
pub(crate) fn on_shards<T: Send>(
    map: &ClusterMap,
    shards: &[ShardId],
    work: impl AsyncFn(&Client, ShardId) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let threads = cores().min(MAX_BULK_THREADS).min(shards.len());
    let results = on_threads(threads, |thread| {
        let client = Client::new(map.clone()).with_retry_timeout(BULK_PATIENCE);
        let mine = shards.iter().skip(thread).step_by(threads);
        block_on(try_join_all(mine.map(|&shard| work(&client, shard))))
    })?;
    Ok(results.into_iter().flatten().collect())
}

/// Cuts `items` into batches of at most `size`, as they are asked for.
pub(crate) fn batches<T>(mut items: impl Iterator<Item = T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    std::iter::from_fn(move || Some(items.by_ref().take(size).collect::<Vec<_>>()).filter(|b| !b.is_empty()))
}
