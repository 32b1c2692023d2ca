//! Reads a table a block at a time, in either direction, and around its damage.

use std::ops::Bound::{Excluded, Included};
use std::ops::{ControlFlow, Range, RangeBounds};

use skein_data::Section;

use super::Table;
use super::blocks::BlockList;
use crate::Error;
use crate::compression::Buffer;
use crate::store::encoding::{self, Bounds, SortKey, SortPrefix, may_meet};

/// Reading this much costs a seek less than one more read would.
const SEEK_BYTES: usize = if cfg!(test) { 3 << 10 } else { 24 << 10 };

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

    /// A few blocks, before which no key is at or after `from`. The first that is lies in them, or begins the next.
    pub(super) fn seek(
        &self,
        section: Section,
        list: &BlockList,
        from: SortPrefix,
    ) -> Result<Range<usize>, Error> {
        if from <= self.metadata.first.prefix {
            return Ok(0..1);
        }
        let is_narrow = |blocks| list.span(blocks).len() <= SEEK_BYTES;
        self.bisect(section, list.around(from), |block| block, |key| key.prefix < from, is_narrow)
    }

    /// Narrows `places` down toward the last whose block begins with a key that `is_early`, or else toward the first.
    fn bisect(
        &self,
        section: Section,
        mut places: Range<usize>,
        block_at: impl Fn(usize) -> usize,
        is_early: impl Fn(&SortKey) -> bool,
        is_narrow: impl Fn(Range<usize>) -> bool,
    ) -> Result<Range<usize>, Error> {
        while places.len() > 1 && !is_narrow(places.clone()) {
            let middle = places.start.midpoint(places.end);
            let is_early = is_early(&self.rows(section, block_at(middle))?[0].0);
            *if is_early { &mut places.start } else { &mut places.end } = middle;
        }
        Ok(places)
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
        let count = diagnosis.as_ref().map_or(self.blocks().len(), |diagnosis| diagnosis.intact.len());
        let block_at = |at: usize| diagnosis.as_ref().map_or(at, |diagnosis| diagnosis.intact[at]);
        let (is_too_early, is_too_late) =
            (|key: &_| !may_meet(start, Included(key)), |key: &_| !may_meet(Included(key), end));
        let is_early = |key: &_| match direction {
            Direction::Ascending => is_too_early(key),
            Direction::Descending => !is_too_late(key),
        };
        let places = match if direction == Direction::Ascending { start } else { end } {
            _ if !is_early(&self.metadata.first) => 0..1,
            Included(key) | Excluded(key) if diagnosis.is_none() => {
                self.list_in_memory().map_or(0..count, |list| list.around(key.prefix))
            }
            _ => 0..count,
        };
        let mut at = self.bisect(section, places, block_at, is_early, |_| false)?.start;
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
