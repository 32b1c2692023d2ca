//! Whether a read that a request waits for hangs. A disk may hang on reads alone, even on those of one block, and such requests
//! never reach the log or the applier, whose waits the replica times itself.
//!
//! Each read is timed by itself, without the queue before it, so that load alone is no reason for an election.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Counts the reads that may wait for the disk, in two generations.
#[derive(Default)]
pub(crate) struct Reads {
    under_way: [AtomicUsize; 2],
    /// The one that new reads join.
    young: AtomicUsize,
}

/// A read that is under way.
pub(crate) struct Read<'a>(&'a AtomicUsize);

impl Drop for Read<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Reads {
    pub fn begin(&self) -> Read<'_> {
        let generation = &self.under_way[self.young.load(Relaxed)];
        generation.fetch_add(1, Relaxed);
        Read(generation)
    }

    /// Whether a read is under way that began before this last returned false. Only one thread may ask.
    pub fn are_stuck(&self) -> bool {
        let old = 1 - self.young.load(Relaxed);
        let are_stuck = self.under_way[old].load(Relaxed) > 0;
        if !are_stuck {
            self.young.store(old, Relaxed);
        }
        are_stuck
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_read_that_hangs_is_stuck_however_many_others_end() {
        let reads = Reads::default();
        let hung = reads.begin();
        assert!(!reads.are_stuck());
        for _ in 0..5 {
            drop(reads.begin());
            assert!(reads.are_stuck());
        }
        drop(hung);
        assert!(!reads.are_stuck());
    }

    #[test]
    fn a_disk_that_is_never_idle_is_not_stuck() {
        let reads = Reads::default();
        for _ in 0..5 {
            let _read = reads.begin();
            assert!(!reads.are_stuck());
        }
    }
}
