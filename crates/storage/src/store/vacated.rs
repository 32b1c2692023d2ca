//! Freeing the tables of slots whose rows have all been deleted, as after a move.
//!
//! Runs are sorted by slot, so such garbage fills whole tables. [Purging](super::purge) those writes next to nothing, whereas a
//! compaction would write four live bytes for each that it frees.

use std::ops::Range;

use skein_data::Section;
use skein_env::time::Instant;

use super::encoding::SortPrefix;
use super::purge::Purge;
use super::shared::Store;
use super::table::Table;
use crate::{Error, files};

/// So many deleted samples in a row are no chance, unless nearly everything is deleted.
const LEAST_SAMPLES: usize = if cfg!(test) { 12 } else { 16 };

/// Finds the stretches of a section in which no sample is alive.
#[derive(Default)]
pub(super) struct Survey {
    /// Each with whether it is alive. The others are deleted.
    samples: Vec<(SortPrefix, bool)>,
}

/// Stretches of sort prefixes.
pub(super) struct Vacated(Vec<Range<SortPrefix>>);

impl Survey {
    pub fn add(&mut self, prefix: SortPrefix, is_alive: bool) {
        self.samples.push((prefix, is_alive));
    }

    pub fn finish(mut self) -> Vacated {
        self.samples.sort_unstable();
        let (mut stretches, mut start, mut deleted) = (Vec::new(), SortPrefix::default(), 0);
        for (prefix, is_alive) in self.samples.into_iter().chain([(SortPrefix::END, true)]) {
            if is_alive {
                stretches.extend((deleted >= LEAST_SAMPLES).then_some(start..prefix));
                (start, deleted) = (SortPrefix(prefix.0.saturating_add(1)), 0);
            } else {
                deleted += 1;
            }
        }
        Vacated(stretches)
    }
}

impl Vacated {
    pub fn covers(&self, table: &Table) -> bool {
        let (first, last) = (table.metadata.first.prefix, table.metadata.last.prefix);
        self.0.iter().any(|stretch| stretch.start <= first && last < stretch.end)
    }
}

/// Purges the tables with these numbers, in this order, and rests for as long as it works.
pub(super) fn purge(
    store: &Store,
    section: Section,
    numbers: impl Iterator<Item = u64>,
) -> Result<(), Error> {
    for number in numbers.take_while(|_| !store.versions.stopped()) {
        let began = Instant::now();
        if let Some(purge) = Purge::new(&store.versions.manifest(), section, number) {
            purge.carry_out(store, files::free_bytes(store.file_manager.folder()).unwrap_or(u64::MAX) / 2)?;
        }
        store.versions.pause(began.elapsed());
    }
    Ok(())
}
