//! The writes to slots that are being copied to another shard.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use skein_data::{Cost, Key, Record, Rows, RowsBuilder, Write};

use crate::Index;

/// The last record of each row that has been written since a move began, and has not been sent on.
#[derive(Clone, Debug)]
pub(crate) struct Changes {
    slots: RangeInclusive<u16>,
    /// The block in which the move began. Earlier writes are in any checkpoint from there on.
    pub since: Index,
    /// A deposed leader's deliveries can differ from its successor's, so these are not sent yet.
    uncommitted: VecDeque<(Index, Write)>,
    /// Keys sort before pages, and so are sent first. A store would drop a page that its key does not need.
    committed: BTreeMap<Key, Option<Record>>,
    /// The cost of the committed ones.
    pub bytes: u64,
}

fn bytes_of(key: &Key, record: &Option<Record>) -> u64 {
    Cost::of(key, record.as_ref()).total_bytes()
}

impl Changes {
    pub(super) fn new(slots: RangeInclusive<u16>, since: Index) -> Self {
        Self { slots, since, uncommitted: VecDeque::new(), committed: BTreeMap::new(), bytes: 0 }
    }

    fn covers(slots: &RangeInclusive<u16>, key: &Key) -> bool {
        key.moves_with().is_some_and(|slot| slots.contains(&slot))
    }

    /// Takes in the writes of a delivery in the block `index`.
    pub(super) fn add(&mut self, index: Index, writes: &[Write]) {
        let covered = writes.iter().filter(|(key, _)| Self::covers(&self.slots, key));
        self.uncommitted.extend(covered.map(|write| (index, write.clone())));
    }

    pub fn on_committed(&mut self, commit: Index) {
        while let Some((_, (key, record))) = self.uncommitted.pop_front_if(|(index, _)| *index <= commit) {
            self.bytes += bytes_of(&key, &record);
            self.bytes -= self.committed.insert(key.clone(), record).map_or(0, |old| bytes_of(&key, &old));
        }
    }

    /// Forgets the slots after `last`.
    pub fn end_at(&mut self, last: u16) {
        self.slots = *self.slots.start()..=last;
        self.uncommitted.retain(|(_, (key, _))| Self::covers(&self.slots, key));
        self.committed.retain(|key, _| Self::covers(&self.slots, key));
        self.bytes = self.committed.iter().map(|(key, record)| bytes_of(key, record)).sum();
    }

    /// Takes out committed changes until they have `enough_bytes`.
    pub fn take(&mut self, enough_bytes: usize) -> Rows {
        let mut rows = RowsBuilder::default();
        while rows.bytes() < enough_bytes
            && let Some((key, record)) = self.committed.pop_first()
        {
            self.bytes -= bytes_of(&key, &record);
            rows.push(&key, record.as_ref());
        }
        rows.finish()
    }
}
