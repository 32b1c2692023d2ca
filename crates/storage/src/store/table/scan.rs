//! Reads a table a block at a time, in either direction, and around its damage.

use std::ops::Bound::Included;
use std::ops::{ControlFlow, RangeBounds};

use skein_data::Section;

use super::Table;
use crate::Error;
use crate::compression::Buffer;
use crate::store::encoding::{self, Bounds, SortKey, may_meet};

/// A key and its encoded record.
pub(in crate::store) type OwnedRow = (SortKey, Vec<u8>);

/// The order in which a range is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the least key.
    Ascending,
    /// From the greatest.
    Descending,
}

impl Table {
    /// The rows of one block, of which there is at least one.
    pub fn rows(&self, section: Section, block: usize) -> Result<Vec<OwnedRow>, Error> {
        let (bytes, mut buffer) = (self.read_block(block)?, Buffer::new());
        let mut rows = self.unpack(self.checked(block, &bytes)?, &mut buffer)?;
        let rows = std::iter::from_fn(|| encoding::take_row(&mut rows));
        Ok(rows.map(|(name, value)| (SortKey::of(section, name), value.to_vec())).collect())
    }

    /// The block that lies this far through the table, from 0 to 1.
    pub fn block_at(&self, fraction: f64) -> usize {
        let last = self.ends.len() - 1;
        self.ends.partition_point(|&end| f64::from(end) <= fraction * f64::from(self.ends[last])).min(last)
    }

    /// The last block whose first key `is_early`, or else the first block.
    pub(super) fn last_block(
        &self,
        section: Section,
        is_early: impl Fn(&SortKey) -> bool,
    ) -> Result<usize, Error> {
        self.bisect(section, self.ends.len(), |block| block, is_early)
    }

    /// The same among `count` blocks. Tables have no index by key, which lookups would not use.
    fn bisect(
        &self,
        section: Section,
        count: usize,
        block_at: impl Fn(usize) -> usize,
        is_early: impl Fn(&SortKey) -> bool,
    ) -> Result<usize, Error> {
        let (mut low, mut high) = (0, if is_early(&self.metadata.first) { count } else { 0 });
        while high > low + 1 {
            let middle = low.midpoint(high);
            *if is_early(&self.rows(section, block_at(middle))?[0].0) { &mut low } else { &mut high } =
                middle;
        }
        Ok(low)
    }

    /// Calls `visit` with the rows within `bounds`. Damage that has been diagnosed matters only if it lies within them.
    pub fn scan(
        &self,
        section: Section,
        bounds: &Bounds,
        direction: Direction,
        visit: &mut impl FnMut(OwnedRow) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Error> {
        let (start, end) = (bounds.start_bound(), bounds.end_bound());
        let overlaps = |from, to| may_meet(start, to) && may_meet(from, end);
        if !overlaps(Included(&self.metadata.first), Included(&self.metadata.last)) {
            return Ok(ControlFlow::Continue(()));
        }
        let diagnosis = self.diagnosis();
        let mut holes = diagnosis.iter().flat_map(|diagnosis| &diagnosis.holes);
        if holes.any(|hole| overlaps(hole.bounds.start_bound(), hole.bounds.end_bound())) {
            return Err(self.damaged("the range is being repaired".into()));
        }
        let count = diagnosis.as_ref().map_or(self.ends.len(), |diagnosis| diagnosis.intact.len());
        let block_at = |at: usize| diagnosis.as_ref().map_or(at, |diagnosis| diagnosis.intact[at]);
        let (is_too_early, is_too_late) =
            (|key: &_| !may_meet(start, Included(key)), |key: &_| !may_meet(Included(key), end));
        let mut at = match direction {
            Direction::Ascending => self.bisect(section, count, block_at, is_too_early)?,
            Direction::Descending => self.bisect(section, count, block_at, |key| !is_too_late(key))?,
        };
        while at < count {
            let mut rows = self.rows(section, block_at(at))?;
            let is_last = match direction {
                Direction::Ascending => is_too_late(&rows[rows.len() - 1].0),
                Direction::Descending => is_too_early(&rows[0].0),
            };
            if direction == Direction::Descending {
                rows.reverse();
            }
            if rows.into_iter().filter(|(key, _)| bounds.contains(key)).try_for_each(&mut *visit).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            at = match direction {
                _ if is_last => count,
                Direction::Ascending => at + 1,
                Direction::Descending => at.checked_sub(1).unwrap_or(count),
            };
        }
        Ok(ControlFlow::Continue(()))
    }
}
