//! Scrubbing: periodically verifies every table on disk, to find corruption before a client does. It also adds the parity that a table lacks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_env::thread;
use skein_env::time::{Duration, Instant};

use super::encoding::SECTIONS;
use super::reader::Reader;
use super::run::RunWriter;
use super::table::Table;
use crate::{Error, files};

/// Each table is verified as often as reading the whole store at this rate allows: every nine hours at 33 GB. So the cost
/// is the same for any size, and a table that is soon compacted away is never read.
const MEAN_BYTES_PER_S: u64 = 1 << 20;
const LEAST_PERIOD: Duration = Duration::from_secs(20);

fn period(store_bytes: u64) -> Duration {
    LEAST_PERIOD.max(Duration::from_secs(store_bytes / MEAN_BYTES_PER_S))
}

impl Reader {
    /// The number of the table that was scrubbed last.
    pub fn scrub_position(&self) -> u64 {
        self.store.scrub_position.load(Relaxed)
    }

    /// Has the first pass go on from an earlier process's [position](Self::scrub_position). A pass can take longer than a process lives.
    pub fn resume_scrub(&self, position: u64) {
        self.store.scrub_position.store(position, Relaxed);
    }

    /// Verifies the table that has waited longest, if it is due, at no more than `bytes_per_s`. After a start all are due.
    /// Returns the table's size. What it finds shows in [`damage`](Self::damage).
    pub fn scrub(&self, bytes_per_s: u64) -> Option<u64> {
        let period = period(self.disk_bytes());
        let next = self.scrub_position().wrapping_add(1);
        let table = {
            let manifest = self.store.versions.manifest();
            manifest
                .tables()
                .filter(|table| table.damage().is_none())
                .min_by_key(|table| (table.verified_at(), table.file.number.wrapping_sub(next)))?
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
        self.resume_scrub(table.file.number);
        if !table.has_parity() && table.damage().is_none() {
            match self.add_parity(&table) {
                Ok(()) | Err(Error::Damaged { .. } | Error::DiskFull { .. }) => {}
                Err(error) => self.store.versions.fail(error),
            }
        }
        Some(table.bytes())
    }

    /// Replaces the table by one with the very same rows, so no horizon moves and no compaction has to start again. If the disk is
    /// short of room, that is left to a later pass.
    fn add_parity(&self, table: &Arc<Table>) -> Result<(), Error> {
        let (versions, file_manager) = (&self.store.versions, &self.store.file_manager);
        let has_room = |free_bytes| free_bytes > 4 * self.reclaim_bytes();
        if versions.is_reclaiming() || !files::free_bytes(file_manager.folder()).into_iter().all(has_room) {
            return Ok(());
        }
        let found = SECTIONS.into_iter().find_map(|section| {
            let manifest = versions.manifest();
            let run = manifest
                .runs(section)
                .iter()
                .find(|run| run.tables.iter().any(|it| Arc::ptr_eq(it, table)))?;
            Some((section, run.id, RunWriter::new(file_manager, manifest.seed, run.bytes())))
        });
        let Some((section, run, mut output)) = found else { return Ok(()) };
        for block in table.blocks() {
            for (key, value) in table.rows(section, block)? {
                output.add(key.prefix, &key.name, &value)?;
            }
        }
        output.finish_table()?;
        output.run.tables.iter().try_for_each(|table| table.verify(|_| ()))?;
        versions.commit_edit(|manifest| manifest.replace(section, run, table, output.run.tables)).map(drop)
    }
}

/// An open bug: `journal/bugs/damage-goes-unnoticed-for-hours.md`.
#[test]
#[should_panic(expected = "a table goes unread for over an hour")]
fn every_table_of_a_large_store_is_read_within_an_hour() {
    assert!(period(33_000_000_000).as_secs() <= 3_600, "a table goes unread for over an hour");
}
