//! Whether the reads that requests wait for make progress. A disk may hang on reads alone, and such requests never reach
//! the log or the applier, whose waits the replica times itself.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Counts the reads that may wait for the disk.
#[derive(Default)]
pub(crate) struct Reads {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl Reads {
    pub fn count<T>(&self, read: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, Relaxed);
        let found = read();
        self.ended.fetch_add(1, Relaxed);
        found
    }

    /// Whether some are under way, and none has ended since the last call with `ended`.
    pub fn are_stuck(&self, ended: &mut u64) -> bool {
        let before = std::mem::replace(ended, self.ended.load(Relaxed));
        before == *ended && self.begun.load(Relaxed) > *ended
    }
}
