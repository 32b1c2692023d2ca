//! The memtable's rows of one section, in key order.
//!
//! The memtable is a hash table, because keeping it sorted would slow every write. So scans keep a sorted copy of its names and
//! headers, and each adds only what has been written since the last. The copy is dropped when a flush ends.

use std::sync::Arc;

use skein_data::Section;

use super::encoding::SortPrefix;
use super::rows::Row;

/// A sort prefix, a name, and at least the header of a record.
pub(super) type SortedRow<'a> = (SortPrefix, &'a [u8], &'a [u8]);

/// How far each stripe of the memtable has been copied: its departures then, and the size of its written rows.
#[derive(Clone, Default)]
pub(super) struct Copied(pub Vec<(u64, usize)>);

/// It is cheap to clone.
#[derive(Clone, Default)]
pub(super) struct SortedRows {
    pub copied: Copied,
    /// The oldest first. Each is over twice as large as the next, so there are few, and a row is merged only a few times.
    batches: Vec<Arc<Batch>>,
}

#[derive(Default)]
struct Batch {
    buffer: Vec<u8>,
    /// Where the newest row of each key begins.
    order: Vec<(SortPrefix, usize)>,
}

impl SortedRows {
    /// Takes rows that are newer than all that it has. Of one key's rows, the newest must come last.
    pub fn add(&mut self, section: Section, buffer: Vec<u8>) {
        if buffer.is_empty() {
            return;
        }
        let (mut order, mut offset) = (Vec::new(), 0);
        for (row, bytes) in Row::all_in(&buffer) {
            order.push((SortPrefix::of(section, row.name), offset));
            offset += bytes.len();
        }
        order.sort_unstable();
        let mut new = Batch::sorted(buffer, order);
        while let Some(old) = self.batches.pop_if(|old| old.buffer.len() <= 2 * new.buffer.len()) {
            let moved = new.order.iter().map(|&(prefix, offset)| (prefix, old.buffer.len() + offset));
            let order = old.order.iter().copied().chain(moved).collect();
            new = Batch::sorted([&old.buffer[..], &new.buffer].concat(), order);
        }
        self.batches.push(Arc::new(new));
    }

    /// The newest row of each key, from a sort prefix on.
    pub fn from(&self, start: SortPrefix) -> impl Iterator<Item = SortedRow<'_>> {
        let mut rests = Vec::from_iter(self.batches.iter().rev().map(|batch| batch.from(start).peekable()));
        std::iter::from_fn(move || {
            let first = *rests.iter_mut().filter_map(|rest| rest.peek()).min_by_key(|row| (row.0, row.1))?;
            rests.iter_mut().for_each(|rest| _ = rest.next_if(|row| (row.0, row.1) == (first.0, first.1)));
            Some(first)
        })
    }
}

impl Batch {
    /// This is quick if `order` is nearly right, or is two right ones joined. Of one key's rows, the newest must come last in it.
    fn sorted(buffer: Vec<u8>, mut order: Vec<(SortPrefix, usize)>) -> Self {
        let name = |offset: usize| Row::first_in(&buffer[offset..]).name;
        order.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| name(a.1).cmp(name(b.1))));
        order.dedup_by(|new, old| {
            let is_same_key = new.0 == old.0 && name(new.1) == name(old.1);
            if is_same_key {
                *old = *new;
            }
            is_same_key
        });
        Self { buffer, order }
    }

    fn from(&self, start: SortPrefix) -> impl Iterator<Item = SortedRow<'_>> {
        let rest = &self.order[self.order.partition_point(|(prefix, _)| *prefix < start)..];
        rest.iter().map(|&(prefix, offset)| {
            let Row { name, value, .. } = Row::first_in(&self.buffer[offset..]);
            (prefix, name, value)
        })
    }
}
