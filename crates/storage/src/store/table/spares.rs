//! Recycling of obsolete table files: most are kept for a while as *spares*, and new tables overwrite them.
//!
//! Compactions free about as much as they write. Giving those blocks back and asking for others makes work for every
//! layer below, and under a virtual disk that work can hold up the log for a tenth of a second.
//!
//! A spare keeps its name, and is one only in memory. After a crash it is an orphan like any other, and is removed.

use std::path::PathBuf;
use std::sync::Arc;

use skein_env::fs;
use skein_env::mpsc::{Receiver, RecvTimeoutError};
use skein_env::sync::Mutex;
use skein_env::time::{Duration, Instant};

use crate::files;
use crate::folder::OwnFolder;

/// With the log, this is what a node's disk holds besides its data.
const MAX_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 128 << 20 };
const MAX_FILES: usize = 64;
/// A store that is no longer written to gives its spares back.
const MAX_AGE: Duration = Duration::from_secs(30);
/// On a disk with less room than this there are none, for the log or a snapshot may need it.
const MIN_FREE_BYTES: u64 = 16 * MAX_BYTES;
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// A file that nothing refers to.
pub(super) struct ObsoleteFile {
    pub number: u64,
    pub reusable: bool,
}

struct Spare {
    number: u64,
    bytes: u64,
    since: Instant,
}

pub(super) struct Spares {
    folder: Arc<OwnFolder>,
    /// Oldest first. Never held while the disk is waited for.
    kept: Mutex<Vec<Spare>>,
}

impl Spares {
    pub fn new(folder: Arc<OwnFolder>) -> Self {
        Self { folder, kept: Mutex::default() }
    }

    pub fn path(&self, number: u64) -> PathBuf {
        files::numbered(self.folder.path(), number, "table")
    }

    /// Hands over the spare that is nearest to this size, unless most of it would have to be cut off.
    pub fn take(&self, bytes: u64) -> Option<u64> {
        let mut kept = self.kept.lock();
        let fitting = kept.iter().enumerate().filter(|(_, spare)| spare.bytes / 2 <= bytes);
        let (at, _) = fitting.min_by_key(|(_, spare)| spare.bytes.abs_diff(bytes))?;
        Some(kept.remove(at).number)
    }

    /// The size of a file that has no other name. A second link is somebody's backup.
    pub fn bytes_if_unshared(&self, number: u64) -> Option<u64> {
        let metadata = fs::metadata(self.path(number)).ok()?;
        (metadata.nlink() == 1).then_some(metadata.len())
    }

    /// Keeps or removes the files that arrive, until no more can. Then removes the spares.
    pub fn run(&self, arrivals: &Receiver<ObsoleteFile>) {
        loop {
            let timeout = if self.kept.lock().is_empty() { Duration::MAX } else { CHECK_EVERY };
            match arrivals.recv_timeout(timeout) {
                Ok(dead) => self.receive(&dead),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.trim(0, Instant::now()),
            }
            self.trim(files::free_bytes(self.folder.path()).unwrap_or(0), Instant::now());
        }
    }

    fn receive(&self, &ObsoleteFile { number, reusable }: &ObsoleteFile) {
        match self.bytes_if_unshared(number).filter(|&bytes| reusable && bytes <= MAX_BYTES) {
            Some(bytes) => self.kept.lock().push(Spare { number, bytes, since: Instant::now() }),
            None => self.folder.remove(&self.path(number)),
        }
    }

    /// Removes the oldest spares until the rest are within bounds.
    fn trim(&self, free_bytes: u64, now: Instant) {
        let take_surplus = || {
            let mut kept = self.kept.lock();
            let is_surplus = now.duration_since(kept.first()?.since) >= MAX_AGE
                || free_bytes < MIN_FREE_BYTES
                || kept.len() > MAX_FILES
                || kept.iter().map(|spare| spare.bytes).sum::<u64>() > MAX_BYTES;
            is_surplus.then(|| kept.remove(0).number)
        };
        std::iter::from_fn(take_surplus).for_each(|number| self.folder.remove(&self.path(number)));
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    /// Spares of these sizes, numbered from 0.
    fn spares(sizes: &[u64]) -> (Spares, TempDir) {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("index"), "").unwrap();
        let spares = Spares::new(OwnFolder::open(folder.path(), "index").unwrap());
        for (number, &bytes) in (0..).zip(sizes) {
            fs::write(spares.path(number), vec![1; bytes as usize]).unwrap();
            spares.receive(&ObsoleteFile { number, reusable: true });
        }
        (spares, folder)
    }

    fn left(sizes: &[u64], free_bytes: u64, after: Duration) -> Vec<u64> {
        let (spares, folder) = spares(sizes);
        spares.trim(free_bytes, Instant::now() + after);
        let mut numbers = files::numbers(folder.path()).unwrap();
        numbers.sort_unstable();
        numbers
    }

    #[test]
    fn the_nearest_size_is_taken_and_only_once() {
        let (spares, _folder) = spares(&[100, 900, 1_200, 5_000]);
        assert_eq!([(); 4].map(|()| spares.take(1_000)), [Some(1), Some(2), Some(0), None]);
    }

    #[test]
    fn spares_are_bounded_in_bytes_number_and_age() {
        assert_eq!(left(&[MAX_BYTES / 2; 3], u64::MAX, Duration::ZERO), [1, 2]);
        assert_eq!(left(&[1, MAX_BYTES + 1], u64::MAX, Duration::ZERO), [0]);
        assert_eq!(left(&[1; MAX_FILES + 9], u64::MAX, Duration::ZERO).len(), MAX_FILES);
        assert_eq!(left(&[1; 3], u64::MAX, MAX_AGE), [0; 0]);
    }

    #[test]
    fn a_disk_that_is_nearly_full_gets_all_its_room_back() {
        assert_eq!(left(&[1; 3], MIN_FREE_BYTES, Duration::ZERO), [0, 1, 2]);
        assert_eq!(left(&[1; 3], MIN_FREE_BYTES - 1, Duration::ZERO), [0; 0]);
    }
}
