//! The layout: which tables make up the store, and which checkpoint they stand for.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::Slice;
use serde::{Deserialize, Serialize};
use skein_data::{Key, Space};
use skein_protocol::Checkpoint;

use super::encoding::Probe;
use super::run::Run;
use super::table::{Facts, Shelf, Table};
use crate::{Error, files};

const FILE: &str = "layout";

/// Each space has its own runs, because tokens die in the order of their birth and data does not.
pub(super) const SPACES: [Space; 2] = [Space::Data, Space::Token];

/// The store as of one checkpoint.
#[derive(Clone, Default)]
pub(super) struct Layout {
    pub checkpoint: Checkpoint,
    /// For each space, its runs from the newest to the oldest.
    runs: [Vec<Run>; SPACES.len()],
}

/// A layout as it is saved, and sent at the head of a snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct Listing {
    checkpoint: Checkpoint,
    runs: [Vec<ListedRun>; SPACES.len()],
}

#[derive(Serialize, Deserialize)]
struct ListedRun {
    merged_up_to: Vec<u8>,
    tables: Vec<(u64, Facts)>,
}

impl Layout {
    /// Reads the saved layout, opens its tables, and removes all others.
    pub fn load(shelf: &Arc<Shelf>) -> Result<Self, Error> {
        let listing: Listing = files::read_sealed(&shelf.folder().join(FILE))?;
        // The layout that we read may be newer than the one that a power cut would leave.
        files::sync_folder(shelf.folder())?;
        let layout =
            Self::from_listing(listing, |number, facts| Table::open(shelf.listed_file(number), facts))?;
        let listed: HashSet<_> = layout.tables().map(|table| table.file.number).collect();
        files::remove_strays(shelf.folder(), |number| listed.contains(&number))?;
        Ok(layout)
    }

    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        files::replace(folder, FILE, &files::seal(&self.listing()))
    }

    pub fn listing(&self) -> Listing {
        let list = |run: &Run| ListedRun {
            merged_up_to: run.merged_up_to.to_vec(),
            tables: run.tables.iter().map(|table| (table.file.number, table.facts)).collect(),
        };
        let runs = self.runs.each_ref().map(|runs| runs.iter().map(list).collect());
        Listing { checkpoint: self.checkpoint.clone(), runs }
    }

    /// Gets each listed table from `open`, in the order of [`tables`](Self::tables).
    pub fn from_listing(
        listing: Listing,
        mut open: impl FnMut(u64, Facts) -> Result<Arc<Table>, Error>,
    ) -> Result<Self, Error> {
        let mut layout = Self { checkpoint: listing.checkpoint, ..Self::default() };
        for (runs, listed) in layout.runs.iter_mut().zip(listing.runs) {
            for ListedRun { merged_up_to, tables } in listed {
                let tables = tables.into_iter().map(|(number, facts)| open(number, facts));
                let run = Run::new(tables.collect::<Result<_, _>>()?);
                runs.push(Run { merged_up_to: merged_up_to.into(), ..run });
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

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().flatten().flat_map(|run| &run.tables)
    }

    /// The newest thing that any run says about `key`.
    pub fn get(&self, key: &Key) -> Result<Option<Slice>, Error> {
        let probe = Probe::new(key);
        self.candidates(key.space, &probe).find_map(|table| table.get(&probe).transpose()).transpose()
    }

    /// Whether memory alone shows that no run has `key`.
    pub fn surely_lacks(&self, key: &Key) -> bool {
        let probe = Probe::new(key);
        self.candidates(key.space, &probe).all(|table| table.surely_lacks(&probe))
    }

    fn candidates(&self, space: Space, probe: &Probe) -> impl Iterator<Item = &Table> {
        self.runs(space).iter().filter_map(|run| run.table_for(&probe.key))
    }
}
