//! Reading a range of one ordered collection.

use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{ControlFlow, RangeBounds};

use skein_data::{Blob, Key, Record, Section, Space};

use super::encoding::{Bounds, SortKey, may_meet};
use super::reader::Reader;
use super::table::{Direction, OwnedRow};
use crate::Error;

/// How many names each run gives at a time: what is still wanted, but enough to pass deleted elements quickly.
const STEP: [usize; 2] = [16, 4096];

impl Reader {
    /// The first `most` [elements](Key::element) of the collection `owner` within `range`, with their records. Like
    /// [`get`](Self::get) it sees every write that has returned. It costs a search in each run, and then what it returns
    /// and the deleted elements among those.
    pub fn elements<'a>(
        &self,
        owner: &[u8],
        range: impl RangeBounds<&'a [u8]>,
        direction: Direction,
        most: usize,
    ) -> Result<Vec<(Blob, Record)>, Error> {
        let (mut bounds, mut found) = (bounds_in(owner, &range), Vec::new());
        while found.len() < most && may_meet(bounds.start_bound(), bounds.end_bound()) {
            let names =
                self.element_names(&bounds, direction, (most - found.len()).clamp(STEP[0], STEP[1]))?;
            let Some(last) = names.last() else { break };
            let rest = Excluded(SortKey::of(Space::Element.into(), last));
            *if direction == Direction::Ascending { &mut bounds.0 } else { &mut bounds.1 } = rest;
            for name in names {
                let key = Section::from(Space::Element).key(name);
                if found.len() < most {
                    found.extend(
                        self.get(&key)?.map(|record| (Key::in_element_name(&key.name).1.into(), record)),
                    );
                }
            }
        }
        Ok(found)
    }

    /// The first `most` names that have a row anywhere, be it a record or one that hides a record.
    fn element_names(&self, bounds: &Bounds, direction: Direction, most: usize) -> Result<Vec<Blob>, Error> {
        let [start, end] = [&bounds.0, &bounds.1].map(|bound| bound.as_ref().map(|key| &*key.name));
        // Read the memtable first: a flush publishes its runs before it drops its memtable.
        let mut names = BTreeSet::from_iter(self.store.memtable.elements((start, end), direction, most));
        for run in self.store.versions.manifest().runs(Space::Element.into()) {
            let mut taken = 0;
            _ = run.scan(Space::Element.into(), bounds, direction, |(key, _): OwnedRow| {
                names.insert(key.name);
                taken += 1;
                if taken < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
        Ok(match direction {
            Direction::Ascending => names.into_iter().take(most).collect(),
            Direction::Descending => names.into_iter().rev().take(most).collect(),
        })
    }
}

fn bounds_in<'a>(owner: &[u8], range: &impl RangeBounds<&'a [u8]>) -> Bounds {
    let key = |element: &&[u8]| SortKey::of(Space::Element.into(), &Key::element(owner, element).name);
    let first = key(&&[][..]);
    // The least name that does not begin as this collection's do. Their first byte is never 255.
    let mut after = first.name.to_vec();
    while after.pop_if(|byte| *byte == u8::MAX).is_some() {}
    after.last_mut().into_iter().for_each(|byte| *byte += 1);
    let after = SortKey { prefix: first.prefix, name: after.into() };
    let or = |bound: Bound<SortKey>, widest| if bound == Unbounded { widest } else { bound };
    (or(range.start_bound().map(key), Included(first)), or(range.end_bound().map(key), Excluded(after)))
}
