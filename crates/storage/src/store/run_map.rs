//! What a lookup needs of a run, in two arrays.
//!
//! A key that is absent is looked for in a dozen runs, and after a start in over a hundred. Finding its table by the tables themselves
//! takes a cache miss for each step. Here it touches no table unless that table's filter lets it pass.
//!
//! A map has the filters that were in memory when it was made. Filters never change, so an old map is only slower.

use super::burst::Burst;
use super::encoding::SortPrefix;
use super::run::Run;
use super::table::{Filter, Table};

pub(super) struct RunMap {
    first: SortPrefix,
    /// For each table, its last sort prefix and its filter.
    lasts: Box<[SortPrefix]>,
    filters: Box<[Filter]>,
}

/// The only table of a run that can hold some key.
pub(super) struct Place<'a> {
    run: &'a Run,
    at: usize,
    /// A shared filter has let the key pass, so it is very likely here.
    is_likely: bool,
    /// `None` then, or if it is not in memory.
    filter: Option<&'a Filter>,
}

impl RunMap {
    pub fn of(run: &Run) -> Self {
        Self {
            first: run.first,
            lasts: run.tables.iter().map(|table| table.metadata.last.prefix).collect(),
            filters: run.tables.iter().map(|table| table.filter()).collect(),
        }
    }

    #[inline]
    pub fn place<'a>(
        &'a self,
        run: &'a Run,
        prefix: SortPrefix,
        name: &[u8],
        is_likely: bool,
    ) -> Option<Place<'a>> {
        let mut at = self.lasts.partition_point(|&last| last < prefix);
        if *self.lasts.get(at)? == prefix {
            at += run.tables[at..].partition_point(|table| table.metadata.last.is_before(prefix, name));
        }
        let filter = Some(self.filters.get(at)?).filter(|filter| !is_likely && filter.is_loaded());
        (prefix >= self.first).then_some(Place { run, at, is_likely, filter })
    }
}

impl<'a> Place<'a> {
    pub fn is_likely(&self) -> bool {
        self.is_likely
    }

    pub fn table(&self) -> &'a Table {
        &self.run.tables[self.at]
    }

    /// Prefetches the first cache line that a lookup there needs.
    #[inline]
    pub fn prefetch(&self, hash: u64, burst: &mut Burst) {
        match self.filter {
            Some(filter) => filter.prefetch(hash, burst),
            None => self.table().prefetch(hash, burst),
        }
    }

    /// The table, unless its filter rules the key out.
    #[inline]
    pub fn probe(&self, hash: u64) -> Option<&'a Table> {
        if Table::counts_probe(hash) {
            self.table().count_probe();
        }
        self.filter.is_none_or(|filter| filter.passes(hash)).then(|| self.table())
    }
}
