//! Getting space back on a full disk, by rewriting one table at a time without its dead rows.
//!
//! A merge would do that too, but it frees no input before it has got to that table's end, so it may need room for a table
//! of each run. A purge needs room only for what is alive in one table.

use std::sync::Arc;

use skein_data::Space;

use super::Store;
use super::cursors::Cursors;
use super::encoding::{ABSENT, Place};
use super::layout::Layout;
use super::merge::Merge;
use super::run::{Run, RunWriter};
use super::table::Table;
use crate::Error;

/// A table is rewritten if at least one part in this many is dead.
const DEAD_SHARE: u64 = 64;

/// One table, and where it lies.
pub(super) struct Purge<'a> {
    layout: &'a Layout,
    space: Space,
    run_at: usize,
    table: &'a Arc<Table>,
}

impl<'a> Purge<'a> {
    /// `None` if the layout no longer has this table.
    pub fn new(layout: &'a Layout, space: Space, number: u64) -> Option<Self> {
        layout.runs(space).iter().enumerate().find_map(|(run_at, run)| {
            let table = run.tables.iter().find(|table| table.file.number == number)?;
            Some(Self { layout, space, run_at, table })
        })
    }

    pub fn run(&self) -> &Run {
        &self.layout.runs(self.space)[self.run_at]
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
        let mut output = RunWriter::new(&store.shelf, self.layout.seed, new_bytes);
        self.visit_live(store, |place, name, value| output.add(place, name, value).map(drop))?;
        output.finish_table()?;
        store.catalog.commit_edit(|layout| {
            layout.forget_deletes(self.space, layout.sequence);
            layout.repairs == self.layout.repairs
                && layout.replace(self.space, self.run().id, self.table, output.run.tables)
        })?;
        Ok(true)
    }

    /// Shows `visit` the rows that must stay, and returns the size of all rows.
    fn visit_live(
        &self,
        store: &Store,
        mut visit: impl FnMut(Place, &[u8], &[u8]) -> Result<(), Error>,
    ) -> Result<u64, Error> {
        let mut rules = Merge::new(self.layout, self.space, self.run_at..self.run_at + 1);
        let mut cursors =
            Cursors::new(vec![Run::new(vec![self.table.clone()])], self.space, Place::default())?;
        let (newer, older) = (..self.run_at, self.run_at + 1..);
        let mut all_bytes = 0;
        while let Some(row) = cursors.row() {
            let (place, name) = (row.place, row.name());
            all_bytes += (name.len() + row.value().len()) as u64;
            if place >= self.run().first && self.layout.value_bytes(self.space, newer, place, name)?.is_none()
            {
                let value = if rules.is_dead(name, row.value(), store)? { ABSENT } else { row.value() };
                if value != ABSENT
                    || self.layout.value_bytes(self.space, older.clone(), place, name)?.is_some()
                {
                    visit(place, name, value)?;
                }
            }
            cursors.advance()?;
        }
        Ok(all_bytes)
    }
}
