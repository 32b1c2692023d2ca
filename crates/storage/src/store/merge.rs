//! Merges neighbouring runs into one, keeping only the newest record of each key.
//!
//! A merge saves its progress as it goes: the output so far joins the layout, and the inputs give up the keys
//! that it covers. So it needs little spare disk however large it is, and a restart wastes little of it.

use std::ops::Range;

use skein_data::Space;

use super::Store;
use super::catalog::Catalog;
use super::encoding::{self, ABSENT, Place};
use super::layout::Layout;
use super::run::{Run, RunWriter};
use super::table::{Cursor, fresh_number};
use crate::Error;

/// How many records pass between two looks at whether the store has stopped.
const RECORDS_PER_CHECK: usize = 1024;

pub(super) struct Merge {
    /// The id of the output.
    pub id: u64,
    /// The ids of the inputs and of the output.
    pub run_ids: Vec<u64>,
    space: Space,
    seed: u64,
    /// From the newest to the oldest.
    inputs: Vec<Run>,
    /// Whether no older run lies beneath the inputs, in which a dropped key could show through.
    reaches_bottom: bool,
    /// Records with an earlier deadline are dead.
    floor_ms: u64,
}

impl Merge {
    pub fn new(layout: &Layout, space: Space, chosen: Range<usize>) -> Self {
        let (id, runs) = (fresh_number(), layout.runs(space));
        Self {
            id,
            run_ids: runs[chosen.clone()].iter().map(|run| run.id).chain([id]).collect(),
            space,
            seed: layout.seed,
            reaches_bottom: chosen.end == runs.len(),
            inputs: runs[chosen].to_vec(),
            floor_ms: if space == Space::Token { layout.checkpoint.token_floor_ms } else { 0 },
        }
    }

    /// Runs to the end, unless the store stops or is replaced first.
    pub fn run(mut self, store: &Store) -> Result<(), Error> {
        let Store { catalog, shelf, .. } = store;
        let mut cursors = Cursors::new(std::mem::take(&mut self.inputs))?;
        let mut output = RunWriter::new(shelf, self.space, self.seed);
        for count in 0.. {
            let Some(at) = cursors.least() else { break };
            let row = &cursors.0[at];
            let dead = self.floor_ms > 0 && encoding::deadline_ms(row.value()) < self.floor_ms;
            let value = if dead { ABSENT } else { row.value() };
            let needed = value != ABSENT || !self.reaches_bottom;
            let finished_table = needed && output.add(row.place, row.name(), value)?;
            if finished_table && !self.commit(catalog, &output.run, Some(row.place))?
                || count % RECORDS_PER_CHECK == 0 && catalog.stopped()
            {
                return Ok(());
            }
            cursors.pass(at)?;
        }
        output.finish_table()?;
        self.commit(catalog, &output.run, None).map(drop)
    }

    /// Puts the output in the place of the inputs, for the keys `before` a place or else for all. Returns
    /// false if the inputs are gone, because a snapshot has been installed.
    fn commit(&self, catalog: &Catalog, output: &Run, before: Option<Place>) -> Result<bool, Error> {
        catalog.commit_edit(|layout| {
            let runs = layout.runs_mut(self.space);
            let Some(at) = runs.iter().position(|run| self.run_ids.contains(&run.id)) else { return false };
            for run in runs.iter_mut().filter(|run| self.run_ids.contains(&run.id)) {
                match before {
                    Some(place) if run.id != self.id => run.cut(place),
                    _ => run.tables.clear(),
                }
            }
            runs.insert(at, Run { id: self.id, ..output.clone() });
            runs.retain(|run| !run.tables.is_empty());
            true
        })
    }
}

/// A cursor for each input that has rows left, from the newest to the oldest. They are too few for a heap.
struct Cursors(Vec<Cursor>);

impl Cursors {
    fn new(runs: Vec<Run>) -> Result<Self, Error> {
        let mut cursors = Vec::new();
        for Run { tables, first, .. } in runs {
            let mut cursor = Cursor::new(tables);
            while cursor.advance()? {
                if cursor.place >= first {
                    cursors.push(cursor);
                    break;
                }
            }
        }
        Ok(Self(cursors))
    }

    /// The newest of those that stand at the least key.
    fn least(&self) -> Option<usize> {
        let place = self.0.iter().map(|cursor| cursor.place).min()?;
        (0..self.0.len()).filter(|&at| self.0[at].place == place).min_by_key(|&at| self.0[at].name())
    }

    /// Moves every cursor past the key at which the one that [`least`](Self::least) chose stands.
    fn pass(&mut self, least: usize) -> Result<(), Error> {
        for at in (least..self.0.len()).rev() {
            let (cursor, chosen) = (&self.0[at], &self.0[least]);
            let same_key = at == least || cursor.place == chosen.place && cursor.name() == chosen.name();
            if same_key && !self.0[at].advance()? {
                self.0.remove(at);
            }
        }
        Ok(())
    }
}
