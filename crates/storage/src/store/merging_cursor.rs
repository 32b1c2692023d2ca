//! A merging iterator over several runs.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use skein_data::Section;

use super::encoding::SortPrefix;
use super::run::Run;
use super::table::Cursor;
use crate::Error;

/// Visits each key in order, and yields its newest row.
pub(super) struct MergingCursor {
    least: Option<Source>,
    /// The other runs that have rows left.
    others: BinaryHeap<Reverse<Source>>,
}

/// A cursor in one run. These sort by their keys, and then from the newest to the oldest.
struct Source {
    /// The cursor's, kept here because it settles nearly every comparison.
    prefix: SortPrefix,
    age: usize,
    cursor: Box<Cursor>,
}

impl MergingCursor {
    /// Seeks to the first key at or after `from`. The runs go from the newest to the oldest.
    pub fn new(runs: Vec<Run>, section: Section, from: SortPrefix) -> Result<Self, Error> {
        let mut others = BinaryHeap::new();
        for (age, Run { tables, first, .. }) in runs.into_iter().enumerate() {
            let cursor = Cursor::at(tables, section, first.max(from))?;
            others.extend(
                cursor.map(|cursor| Reverse(Source { prefix: cursor.prefix, age, cursor: cursor.into() })),
            );
        }
        Ok(Self { least: others.pop().map(|Reverse(source)| source), others })
    }

    /// `None` after the last key.
    pub fn row(&self) -> Option<&Cursor> {
        self.least.as_ref().map(|source| &*source.cursor)
    }

    /// Moves on to the next key.
    pub fn advance(&mut self) -> Result<(), Error> {
        let Some(least) = &mut self.least else { return Ok(()) };
        while let Some(mut older) = self.others.peek_mut().filter(|other| other.0.compare_keys(least).is_eq())
        {
            if !older.0.advance()? {
                PeekMut::pop(older);
            }
        }
        if !least.advance()? {
            self.least = self.others.pop().map(|Reverse(source)| source);
        } else if let Some(mut other) = self.others.peek_mut().filter(|other| other.0 < *least) {
            std::mem::swap(&mut other.0, least);
        }
        Ok(())
    }
}

impl Source {
    fn advance(&mut self) -> Result<bool, Error> {
        self.cursor.advance().inspect(|_| self.prefix = self.cursor.prefix)
    }

    fn compare_keys(&self, other: &Self) -> Ordering {
        self.prefix.cmp(&other.prefix).then_with(|| self.cursor.name().cmp(other.cursor.name()))
    }
}

impl Ord for Source {
    fn cmp(&self, other: &Self) -> Ordering {
        self.compare_keys(other).then(self.age.cmp(&other.age))
    }
}

impl PartialOrd for Source {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Source {}
