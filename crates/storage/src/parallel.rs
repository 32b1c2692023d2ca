//! Spreads work that mostly waits for the disk over several threads.

use std::sync::Arc;

use skein_env::sync::Mutex;
use skein_env::thread;

/// A disk serves about this many requests at once.
const MOST_THREADS: usize = 16;
const LEAST_ITEMS_PER_THREAD: usize = 4;

/// The result of `work` for each item, in order. If a thread cannot be started, the others do its share.
pub(crate) fn map<T: Send + 'static, R: Send + 'static>(
    items: Vec<T>,
    work: impl Fn(T) -> R + Send + Sync + 'static,
) -> Vec<R> {
    let threads = MOST_THREADS.min(items.len() / LEAST_ITEMS_PER_THREAD);
    let shared = Arc::new((Mutex::new(items.into_iter().enumerate()), work));
    let take_part = move || {
        let (queue, work) = &*shared;
        Vec::from_iter(std::iter::from_fn(|| queue.lock().next()).map(|(at, item)| (at, work(item))))
    };
    let spawn = |_| thread::Builder::new().name("store-open".into()).spawn(take_part.clone()).ok();
    let others = Vec::from_iter((1..threads).filter_map(spawn));
    let mut results = take_part();
    for thread in others {
        results.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
    }
    results.sort_by_key(|&(at, _)| at);
    results.into_iter().map(|(_, result)| result).collect()
}
