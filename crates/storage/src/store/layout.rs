//! The layout: which tables make up the store, and which checkpoint they stand for.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{Key, Record, Space};
use skein_protocol::Checkpoint;
use smallvec::SmallVec;

use super::encoding::{self, ABSENT, Place};
use super::run::Run;
use super::table::{Facts, Patience, Shelf, Table, Unanswered};
use crate::{Error, files};

const FILE: &str = "layout";

/// Each space has its own runs, because each has its own order, or its own way for records to die.
pub(super) const SPACES: [Space; 5] =
    [Space::Data, Space::Token, Space::Page, Space::Deadline, Space::Element];

/// The store as of one checkpoint.
#[derive(Clone, Default)]
pub(super) struct Layout {
    pub checkpoint: Checkpoint,
    /// The [sequence number](super::repair) of the last write that it holds.
    pub sequence: u64,
    /// For each space, the sequence number up to which rows have been dropped without a trace, or replaced by a repair.
    horizons: [u64; SPACES.len()],
    /// Counts the repairs since it was opened. A repair may put keys in a run that had none of them, and other work may come
    /// to rely on those. So a merge or a purge that began before one must not take effect after it.
    pub repairs: u64,
    /// Of the locator hash in all its tables.
    pub seed: u64,
    /// For each space, its runs from the newest to the oldest.
    runs: [Vec<Run>; SPACES.len()],
}

/// A layout as it is saved, and sent at the head of a snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct Listing {
    checkpoint: Checkpoint,
    sequence: u64,
    horizons: [u64; SPACES.len()],
    seed: u64,
    runs: [Vec<ListedRun>; SPACES.len()],
}

#[derive(Serialize, Deserialize)]
struct ListedRun {
    first: Place,
    since: u64,
    until: u64,
    tables: Vec<(u64, Facts)>,
}

impl Layout {
    pub fn empty() -> Self {
        Self { seed: RandomState::new().hash_one(()), ..Self::default() }
    }

    /// Reads the saved layout, opens its tables, and has all others removed. Nothing is removed from a damaged store.
    pub fn load(shelf: &Arc<Shelf>, log_base: u64) -> Result<Self, Error> {
        let listing: Listing = files::read_sealed(&shelf.folder().join(FILE))?;
        let saved = listing.checkpoint.position.index;
        if log_base > saved {
            let what = format!("it ends at block {saved}, but the log begins after block {log_base}");
            return Err(Error::corrupt(shelf.folder(), what));
        }
        // The layout that we read may be newer than the one that a power cut would leave.
        files::sync_folder(shelf.folder())?;
        let layout =
            Self::from_listing(listing, |number, facts| Table::open(shelf.listed_file(number), facts))?;
        layout.tables().for_each(|table| table.set_verified_at(None));
        let listed: HashSet<_> = layout.tables().map(|table| table.file.number).collect();
        for stray in files::numbers(shelf.folder())?.into_iter().filter(|number| !listed.contains(number)) {
            shelf.listed_file(stray).set_listed(false);
        }
        Ok(layout)
    }

    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        // The tables' names must be durable before anything lists them.
        files::sync_folder(folder)?;
        files::replace(folder, FILE, &files::seal(&self.listing()))
    }

    pub fn listing(&self) -> Listing {
        let list = |run: &Run| ListedRun {
            first: run.first,
            since: run.since,
            until: run.until,
            tables: run.tables.iter().map(|table| (table.file.number, table.facts.clone())).collect(),
        };
        let runs = self.runs.each_ref().map(|runs| runs.iter().map(list).collect());
        let Self { sequence, horizons, seed, .. } = *self;
        Listing { checkpoint: self.checkpoint.clone(), sequence, horizons, seed, runs }
    }

    /// Gets each listed table from `open`, in the order of [`tables`](Self::tables).
    pub fn from_listing(
        listing: Listing,
        mut open: impl FnMut(u64, Facts) -> Result<Arc<Table>, Error>,
    ) -> Result<Self, Error> {
        let Listing { checkpoint, sequence, horizons, seed, runs } = listing;
        let mut layout = Self { checkpoint, sequence, horizons, seed, ..Self::default() };
        for (runs, listed) in layout.runs.iter_mut().zip(runs) {
            for ListedRun { first, since, until, tables } in listed {
                let tables = tables.into_iter().map(|(number, facts)| open(number, facts));
                let run = Run::new(tables.collect::<Result<_, _>>()?);
                runs.push(Run { first, since, until, ..run });
            }
        }
        Ok(layout)
    }

    pub fn runs(&self, space: Space) -> &[Run] {
        &self.runs[space as usize]
    }

    pub fn runs_mut(&mut self, space: Space) -> &mut Vec<Run> {
        &mut self.runs[space as usize]
    }

    pub fn horizon(&self, space: Space) -> u64 {
        self.horizons[space as usize]
    }

    pub fn raise_horizon(&mut self, space: Space, sequence: u64) {
        self.horizons[space as usize] = self.horizon(space).max(sequence);
    }

    /// Puts `tables` in the place of one table of the run `id`, and returns whether that was still there.
    pub fn replace(&mut self, space: Space, id: u64, old: &Arc<Table>, tables: Vec<Arc<Table>>) -> bool {
        let runs = self.runs_mut(space);
        // A snapshot may have been installed meanwhile, and may have kept this very table under other runs.
        let Some(run) = runs.iter_mut().find(|run| run.id == id) else { return false };
        let Some(at) = run.tables.iter().position(|table| Arc::ptr_eq(table, old)) else { return false };
        run.tables.splice(at..=at, tables);
        runs.retain(|run| !run.tables.is_empty());
        true
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().flatten().flat_map(|run| &run.tables)
    }

    /// The record that was under `key` at the checkpoint.
    pub fn record(&self, key: &Key, folder: &Path) -> Result<Option<Record>, Error> {
        Unanswered::after_waiting(
            self.get(key, self.sequence, Patience::Wait, |value| encoding::decode_record(value, folder)),
        )?
    }

    /// Has the processor start on the lines at which a lookup of `key` begins.
    pub fn prefetch(&self, key: &Key) {
        let hash = encoding::locator_hash(&key.name, self.seed);
        self.tables_for(key).for_each(|table| table.prefetch(hash));
    }

    /// The tables that may hold `key`, from the newest to the oldest.
    fn tables_for(&self, key: &Key) -> impl Iterator<Item = &Table> {
        let place = Place::of(key.space, &key.name);
        self.runs(key.space).iter().filter_map(move |run| run.table_for(place, &key.name))
    }

    /// Shows `read` the newest thing that any run says about `key`. The caller has seen no write of it up to `sequence`
    /// that the layout lacks.
    pub fn get<T>(
        &self,
        key: &Key,
        sequence: u64,
        patience: Patience,
        mut read: impl FnMut(&[u8]) -> T,
    ) -> Result<T, Unanswered> {
        let hash = encoding::locator_hash(&key.name, self.seed);
        // The processor waits for all these cache misses at once.
        let tables: SmallVec<[_; 32]> = self.tables_for(key).inspect(|table| table.prefetch(hash)).collect();
        for table in tables {
            match table.get(&key.name, hash, patience, &mut read) {
                Ok(None) => {}
                Ok(Some(found)) => return Ok(found),
                Err(Unanswered::Failed(error @ Error::Damaged { .. })) => {
                    if let Some(value) = self.get_despite(error, table, key, sequence)? {
                        return patience.allows(value.len()).map(|()| read(&value));
                    }
                }
                Err(unanswered) => return Err(unanswered),
            }
        }
        Ok(read(ABSENT))
    }
}
