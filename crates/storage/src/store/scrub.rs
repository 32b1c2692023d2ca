//! Scrubbing: periodically verifies every table on disk, to find corruption before a client does.

use skein_env::thread;
use skein_env::time::{Duration, Instant};

use super::reader::Reader;

/// Each table is verified as often as reading the whole store at this rate allows: every nine hours at 33 GB. So the cost
/// is the same for any size, and a table that is soon compacted away is never read.
const MEAN_BYTES_PER_S: u64 = 1 << 20;
const LEAST_PERIOD: Duration = Duration::from_secs(20);

impl Reader {
    /// Verifies the table that has waited longest, if it is due, at no more than `bytes_per_s`. After a start all are due.
    /// Returns the table's size. What it finds shows in [`damage`](Self::damage).
    pub fn scrub(&self, bytes_per_s: u64) -> Option<u64> {
        let period = LEAST_PERIOD.max(Duration::from_secs(self.disk_bytes() / MEAN_BYTES_PER_S));
        let table = {
            let manifest = self.store.versions.manifest();
            manifest
                .tables()
                .filter(|table| table.damage().is_none())
                .min_by_key(|table| table.verified_at())?
                .clone()
        };
        if table.verified_at().is_some_and(|at| at.elapsed() < period) {
            return None;
        }
        let mut read_at = Instant::now();
        drop(table.verify(|bytes| {
            let time = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
            thread::sleep(time.saturating_sub(read_at.elapsed()));
            read_at = Instant::now();
        }));
        Some(table.bytes())
    }
}
