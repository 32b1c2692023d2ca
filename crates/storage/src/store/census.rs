//! Counts that tell what a lookup costs.

use std::sync::atomic::Ordering::Relaxed;

use skein_data::Space;

use super::encoding::SECTIONS;
use super::reader::Reader;
use super::table::Residence;

/// The shape of a store's tables.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    /// Rows of keys. A key's former versions count until they are compacted away.
    pub keys: u64,
    /// The runs that those are in.
    pub runs: u64,
    /// Those of the runs that share no filter, so that a lookup asks each.
    pub unfiltered_runs: u64,
    /// The size of all hash indexes that are not in memory.
    pub index_bytes_on_disk: u64,
    /// The size of the filters of the tables that have neither in memory.
    pub filter_bytes_on_disk: u64,
    /// The memory that filters, hash indexes and lists of blocks take.
    pub memory_bytes: u64,
    /// How often a table's file has been read since the store was opened, for whatever purpose.
    pub read_calls: u64,
}

impl Reader {
    /// It looks only at memory.
    pub fn census(&self) -> Census {
        let manifest = self.store.versions.manifest();
        let of_keys = SECTIONS.into_iter().filter(|section| section.space == Space::Data);
        let runs = of_keys.flat_map(|section| manifest.runs(section));
        let lacking = |residence| manifest.tables().filter(move |table| table.residence() < residence);
        Census {
            keys: runs.clone().flat_map(|run| &run.tables).map(|table| u64::from(table.metadata.rows)).sum(),
            runs: runs.clone().count() as u64,
            unfiltered_runs: runs.filter(|run| run.member().is_none()).count() as u64,
            index_bytes_on_disk: lacking(Residence::Index).map(|table| table.index_bytes()).sum(),
            filter_bytes_on_disk: lacking(Residence::Filter)
                .map(|table| table.bytes_at(Residence::Filter))
                .sum(),
            memory_bytes: self.store.file_manager.budget.used_bytes(),
            read_calls: self.store.file_manager.read_calls.load(Relaxed),
        }
    }
}
