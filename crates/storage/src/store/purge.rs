//! Getting space back on a full disk, by rewriting one table at a time without its dead rows.
//!
//! A compaction would do that too, but it frees no input before it has got to that table's end, so it may need room for a table
//! of each run. A purge needs room only for what is alive in one table.

use std::sync::Arc;

use skein_data::Section;

use super::compaction::Compaction;
use super::encoding::{SortPrefix, TOMBSTONE};
use super::manifest::Manifest;
use super::merging_cursor::MergingCursor;
use super::run::{Run, RunWriter};
use super::shared::Store;
use super::table::Table;
use crate::Error;

/// A table is rewritten if at least one part in this many is dead.
const DEAD_SHARE: u64 = 64;

/// The table to purge and its position in the manifest.
pub(super) struct Purge<'a> {
    manifest: &'a Manifest,
    section: Section,
    run_at: usize,
    table: &'a Arc<Table>,
}

impl<'a> Purge<'a> {
    /// `None` if the manifest no longer has this table.
    pub fn new(manifest: &'a Manifest, section: Section, number: u64) -> Option<Self> {
        manifest.runs(section).iter().enumerate().find_map(|(run_at, run)| {
            let table = run.tables.iter().find(|table| table.file.number == number)?;
            Some(Self { manifest, section, run_at, table })
        })
    }

    pub fn run(&self) -> &Run {
        &self.manifest.runs(self.section)[self.run_at]
    }

    /// Returns false if the table is worth rewriting, but what is alive in it takes more than `room_bytes`.
    pub fn carry_out(&self, store: &Store, room_bytes: u64) -> Result<bool, Error> {
        let mut live_bytes = 0;
        let all_bytes = self.visit_live(store, |_, name, value| {
            live_bytes += (name.len() + value.len()) as u64;
            Ok(())
        })?;
        if all_bytes - live_bytes < all_bytes.div_ceil(DEAD_SHARE) {
            return Ok(true);
        }
        let new_bytes = self.table.bytes() * live_bytes / all_bytes.max(1);
        if new_bytes > room_bytes {
            return Ok(false);
        }
        let mut output = RunWriter::new(&store.file_manager, self.manifest.seed, new_bytes);
        self.visit_live(store, |prefix, name, value| output.add(prefix, name, value).map(drop))?;
        output.finish_table()?;
        store.versions.commit_edit(|manifest| {
            manifest.forget_deletes(self.section, manifest.sequence);
            manifest.repairs == self.manifest.repairs
                && manifest.replace(self.section, self.run().id, self.table, output.run.tables)
        })?;
        Ok(true)
    }

    /// Calls `visit` with the rows that must stay, and returns the size of all rows.
    fn visit_live(
        &self,
        store: &Store,
        mut visit: impl FnMut(SortPrefix, &[u8], &[u8]) -> Result<(), Error>,
    ) -> Result<u64, Error> {
        let mut rules = Compaction::new(self.manifest, self.section, self.run_at..self.run_at + 1);
        let mut cursor = MergingCursor::new(
            vec![Run::new(vec![self.table.clone()])],
            self.section,
            SortPrefix::default(),
        )?;
        let (newer, older) = (..self.run_at, self.run_at + 1..);
        let mut all_bytes = 0;
        while let Some(row) = cursor.row() {
            let (prefix, name) = (row.prefix, row.name());
            all_bytes += (name.len() + row.value().len()) as u64;
            if prefix >= self.run().first && self.manifest.value_bytes(self.section, newer, name)?.is_none() {
                let value = if rules.is_dead(name, row.value(), store)? { TOMBSTONE } else { row.value() };
                if value != TOMBSTONE
                    || self.manifest.value_bytes(self.section, older.clone(), name)?.is_some()
                {
                    visit(prefix, name, value)?;
                }
            }
            cursor.advance()?;
        }
        Ok(all_bytes)
    }
}
