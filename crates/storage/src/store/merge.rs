//! Merges neighbouring runs into one, keeping only the newest record of each key.
//!
//! A merge saves its progress as it goes: the output so far joins the layout, and the inputs give up the keys
//! that it covers. So it needs little spare disk however large it is, and a restart wastes little of it.

use std::ops::Range;

use lsm_tree::merge::Merger;
use lsm_tree::{InternalValue, Slice};
use skein_data::Space;

use super::Store;
use super::catalog::Catalog;
use super::encoding::{self, ABSENT};
use super::layout::Layout;
use super::run::{Run, RunWriter};
use super::table::fresh_number;
use crate::error::{At, Error};

/// How many records pass between two looks at whether the store has stopped.
const RECORDS_PER_CHECK: usize = 1024;

pub(super) struct Merge {
    /// The id of the output.
    id: u64,
    space: Space,
    /// From the newest to the oldest.
    inputs: Vec<Run>,
    /// Whether no older run lies beneath the inputs, in which a dropped key could show through.
    reaches_bottom: bool,
    /// Records with an earlier deadline are dead.
    floor_ms: u64,
}

impl Merge {
    pub fn new(layout: &Layout, space: Space, chosen: Range<usize>) -> Self {
        Self {
            id: fresh_number(),
            space,
            reaches_bottom: chosen.end == layout.runs(space).len(),
            inputs: layout.runs(space)[chosen].to_vec(),
            floor_ms: if space == Space::Token { layout.checkpoint.token_floor_ms } else { 0 },
        }
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// The ids of the inputs and of the output.
    pub fn run_ids(&self) -> Vec<u64> {
        self.inputs.iter().map(|run| run.id).chain([self.id()]).collect()
    }

    /// Runs to the end, unless the store stops or is replaced first.
    pub fn run(mut self, store: &Store) -> Result<(), Error> {
        let (ids, Store { catalog, shelf, .. }) = (self.run_ids(), store);
        let mut output = RunWriter::new(shelf, self.space);
        // The scans own the inputs from here on, and let go of each table once they are past it.
        let scans = self.inputs.drain(..).rev().zip(0..).map(|(run, rank)| scan(run, rank)).collect();
        let mut last_key = Slice::empty();
        for (count, item) in Merger::new(scans).enumerate() {
            if count % RECORDS_PER_CHECK == 0 && catalog.stopped() {
                return Ok(());
            }
            let InternalValue { key, mut value } = item.at(shelf.folder())?;
            if key.user_key == last_key {
                continue;
            }
            last_key = key.user_key.clone();
            if self.floor_ms > 0 && encoding::deadline_ms(&value) < self.floor_ms {
                value = ABSENT.into();
            }
            if value == ABSENT && self.reaches_bottom {
                continue;
            }
            if output.add(key.user_key, value)?
                && !self.commit(catalog, &ids, &output.run, Some(&last_key))?
            {
                return Ok(());
            }
        }
        output.finish_table()?;
        self.commit(catalog, &ids, &output.run, None).map(drop)
    }

    /// Puts the output in the place of the inputs, for the keys `up_to` one or else for all. Returns false if
    /// the inputs are gone, because a snapshot has been installed.
    fn commit(
        &self,
        catalog: &Catalog,
        ids: &[u64],
        output: &Run,
        up_to: Option<&Slice>,
    ) -> Result<bool, Error> {
        catalog.commit_edit(|layout| {
            let runs = layout.runs_mut(self.space);
            let Some(at) = runs.iter().position(|run| ids.contains(&run.id)) else { return false };
            for run in runs.iter_mut().filter(|run| ids.contains(&run.id)) {
                match up_to {
                    Some(key) if run.id != self.id() => run.cut(key),
                    _ => run.tables.clear(),
                }
            }
            runs.insert(at, Run { id: self.id, ..output.clone() });
            runs.retain(|run| !run.tables.is_empty());
            true
        })
    }
}

/// A run's records in order. Of two with the same key, the merger yields the one of higher `rank` first.
fn scan(run: Run, rank: u64) -> impl Iterator<Item = lsm_tree::Result<InternalValue>> {
    let Run { tables, merged_up_to, .. } = run;
    let items = tables.into_iter().flat_map(move |table| {
        let (scanner, error) = match table.scan(rank) {
            Ok(scanner) => (Some(scanner), None),
            Err(error) => (None, Some(Err(error))),
        };
        scanner.into_iter().flatten().chain(error)
    });
    items.skip_while(move |item| item.as_ref().is_ok_and(|item| item.key.user_key <= merged_up_to))
}
