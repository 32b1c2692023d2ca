//! Runs: sequences of tables that do not overlap, and how they are written.

use std::sync::Arc;

use skein_data::Space;

use super::encoding::{self, ABSENT, Place};
use super::table::{Builder, Shelf, Table, fresh_number};
use crate::Error;

/// Where a table of small rows runs out of blocks.
const USUAL_TABLE_BYTES: u64 = 48 << 20;

/// Tables in order, with at most one record for each key. All keys of one place are in one table.
#[derive(Clone)]
pub(super) struct Run {
    /// Identifies the run while the store is open.
    pub id: u64,
    /// Keys before this place have been merged into another run, and no longer count here.
    pub first: Place,
    pub tables: Vec<Arc<Table>>,
}

impl Run {
    pub fn new(tables: Vec<Arc<Table>>) -> Self {
        Self { id: fresh_number(), first: Place::default(), tables }
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes()).sum()
    }

    /// The only table that can hold a key of this place.
    pub fn table_for(&self, place: Place) -> Option<&Table> {
        let at = self.tables.partition_point(|table| table.facts.last < place);
        self.tables.get(at).filter(|_| place >= self.first).map(|table| &**table)
    }

    /// Gives up the keys before `place`.
    pub fn cut(&mut self, place: Place) {
        self.tables.retain(|table| table.facts.last >= place);
        self.first = self.first.max(place);
    }
}

/// Writes a run, starting a new table whenever one is full.
pub(super) struct RunWriter {
    shelf: Arc<Shelf>,
    space: Space,
    seed: u64,
    expected_bytes: u64,
    builder: Option<Builder>,
    pub run: Run,
}

impl RunWriter {
    /// `seed` is that of the layout which the run will join.
    pub fn new(shelf: &Arc<Shelf>, space: Space, seed: u64, expected_bytes: u64) -> Self {
        Self { shelf: shelf.clone(), space, seed, expected_bytes, builder: None, run: Run::new(Vec::new()) }
    }

    /// Adds a record, or [`ABSENT`] to hide an older one, in the order of places and then of names. Returns
    /// whether that finished a table, so that `run` now holds all that was added before `place`.
    pub fn add(&mut self, place: Place, name: &[u8], value: &[u8]) -> Result<bool, Error> {
        let full = self.builder.as_ref().is_some_and(|builder| builder.is_full() && builder.last < place);
        if full {
            self.finish_table()?;
        }
        let builder = match &mut self.builder {
            Some(builder) => builder,
            none => {
                let full_bytes = self.run.tables.last().map_or(USUAL_TABLE_BYTES, |table| table.bytes());
                let bytes = self.expected_bytes.saturating_sub(self.run.bytes()).min(full_bytes);
                none.insert(Builder::new(self.shelf.file_for(bytes))?)
            }
        };
        builder.add(place, encoding::locator_hash(name, self.seed), name, value)?;
        if self.space == Space::Token {
            builder.dies_at(if value == ABSENT { 0 } else { encoding::deadline_ms(value) });
        }
        Ok(full)
    }

    /// Makes all that was added part of `run`.
    pub fn finish_table(&mut self) -> Result<(), Error> {
        self.run.tables.extend(self.builder.take().map(Builder::finish).transpose()?);
        Ok(())
    }
}
