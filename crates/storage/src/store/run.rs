//! Sorted runs: sequences of tables whose key ranges do not overlap, and how they are written.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use skein_data::Section;

use super::burst::Burst;
use super::encoding::{self, Bounds, SortKey, SortPrefix};
use super::filter::Member;
use super::table::{Builder, Cursor, Direction, FileManager, OwnedRow, Table, fresh_number};
use crate::Error;

/// Where a table of small rows runs out of blocks.
const USUAL_TABLE_BYTES: u64 = 48 << 20;
/// Rows are handled in chunks of this many, so that their cache misses overlap.
pub(super) const ROWS_AT_ONCE: usize = 32;

/// Tables in order, with at most one record for each key.
#[derive(Clone)]
pub(super) struct Run {
    /// Identifies the run while the store is open.
    pub id: u64,
    /// Keys before this sort prefix have been compacted into another run, and no longer count here.
    pub first: SortPrefix,
    /// Its rows were written after the first of these [sequence numbers](super::repair), and up to the second.
    pub since: u64,
    pub until: u64,
    pub tables: Vec<Arc<Table>>,
    /// Its membership in a shared Bloom filter. Only flushed runs have one. A key must be added to the filter before it
    /// is added to the run.
    pub member: Option<Member>,
}

impl Run {
    pub fn new(tables: Vec<Arc<Table>>) -> Self {
        Self { id: fresh_number(), first: SortPrefix::default(), since: 0, until: 0, tables, member: None }
    }

    pub fn member(&self) -> Option<&Member> {
        self.member.as_ref()
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes()).sum()
    }

    pub fn is_damaged(&self) -> bool {
        self.tables.iter().any(|table| table.damage().is_some())
    }

    /// Calls `visit` with the rows within `bounds`, until it breaks.
    pub fn scan(
        &self,
        section: Section,
        bounds: &Bounds,
        direction: Direction,
        mut visit: impl FnMut(OwnedRow) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Error> {
        let mut visit =
            |row: OwnedRow| if row.0.prefix < self.first { ControlFlow::Continue(()) } else { visit(row) };
        let mut tables = self.tables.iter();
        while let Some(table) =
            if direction == Direction::Ascending { tables.next() } else { tables.next_back() }
        {
            if table.scan(section, bounds, direction, &mut visit)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Splits a range into the parts that can be [scanned](Self::scan), and those that lie in known holes.
    pub fn split_at_holes(&self, bounds: &Bounds) -> (Vec<Bounds>, Vec<Bounds>) {
        let diagnoses = Vec::from_iter(self.tables.iter().filter_map(|table| table.diagnosis()));
        let holes = diagnoses.iter().flat_map(|diagnosis| &diagnosis.holes);
        let holes = Vec::from_iter(holes.filter_map(|hole| encoding::overlap(&hole.bounds, bounds)));
        let beside = |bound: &Bound<SortKey>| match bound.clone() {
            Bound::Included(key) => Bound::Excluded(key),
            Bound::Excluded(key) => Bound::Included(key),
            Bound::Unbounded => unreachable!("a hole lies within its table"),
        };
        let starts = [bounds.0.clone()].into_iter().chain(holes.iter().map(|hole| beside(&hole.1)));
        let ends = holes.iter().map(|hole| beside(&hole.0)).chain([bounds.1.clone()]);
        let intact = starts.zip(ends).filter(|(start, end)| encoding::may_meet(start.as_ref(), end.as_ref()));
        (intact.collect(), holes)
    }

    /// Reads all its keys into its filter, if it has one that lacks them, for as long as `goes_on` says so.
    pub fn load_filter(&self, section: Section, seed: u64, goes_on: impl Fn() -> bool) -> Result<(), Error> {
        let Some(member) = self.member().filter(|member| !member.is_complete()) else { return Ok(()) };
        let mut hashes = Vec::new();
        for table in &self.tables {
            if !goes_on() {
                return Ok(());
            }
            let mut cursor = Cursor::at(vec![table.clone()], section, SortPrefix::default())?;
            while let Some(row) = &mut cursor {
                hashes.push(encoding::key_hash(row.name(), seed));
                if !row.advance()? {
                    cursor = None;
                }
            }
            for some in hashes.chunks(ROWS_AT_ONCE) {
                Burst::of(|burst| member.prefetch(some, burst));
                member.enter(some);
            }
            hashes.clear();
        }
        member.complete();
        Ok(())
    }

    /// Drops the keys before `prefix`, which a compaction has moved to another run.
    pub fn cut(&mut self, prefix: SortPrefix) {
        self.tables.retain(|table| table.metadata.last.prefix >= prefix);
        self.first = self.first.max(prefix);
    }
}

/// Writes a run, starting a new table whenever one is full.
pub(super) struct RunWriter {
    file_manager: Arc<FileManager>,
    seed: u64,
    expected_bytes: u64,
    builder: Option<Builder>,
    pub run: Run,
}

impl RunWriter {
    /// `seed` is that of the manifest which the run will join.
    pub fn new(file_manager: &Arc<FileManager>, seed: u64, expected_bytes: u64) -> Self {
        Self {
            file_manager: file_manager.clone(),
            seed,
            expected_bytes,
            builder: None,
            run: Run::new(Vec::new()),
        }
    }

    /// Adds a record, or [`TOMBSTONE`](encoding::TOMBSTONE) to hide an older one, in the order of sort prefixes and then of names. Returns
    /// whether that finished a table, and `run` now holds exactly what was added before `prefix`.
    pub fn add(&mut self, prefix: SortPrefix, name: &[u8], value: &[u8]) -> Result<bool, Error> {
        self.add_hashed(prefix, encoding::key_hash(name, self.seed), name, value)
    }

    /// The same, given the name's [key hash](encoding::key_hash).
    pub fn add_hashed(
        &mut self,
        prefix: SortPrefix,
        hash: u64,
        name: &[u8],
        value: &[u8],
    ) -> Result<bool, Error> {
        let full_at =
            self.builder.as_ref().filter(|builder| builder.is_full()).map(|builder| builder.last.prefix);
        if full_at.is_some() {
            self.finish_table()?;
        }
        let builder = match &mut self.builder {
            Some(builder) => builder,
            none => {
                let usual_bytes = Builder::table_bytes(self.expected_bytes).min(USUAL_TABLE_BYTES);
                let full_bytes = self.run.tables.last().map_or(usual_bytes, |table| table.bytes());
                let bytes = self.expected_bytes.saturating_sub(self.run.bytes()).min(full_bytes);
                none.insert(Builder::new(self.file_manager.file_for(bytes), self.expected_bytes)?)
            }
        };
        builder.add(prefix, hash, name, value)?;
        Ok(full_at.is_some_and(|last| last < prefix))
    }

    /// Makes all that was added part of `run`.
    pub fn finish_table(&mut self) -> Result<(), Error> {
        self.run.tables.extend(self.builder.take().map(Builder::finish).transpose()?);
        Ok(())
    }
}
