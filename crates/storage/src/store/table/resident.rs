//! What a table has in memory. That changes while it is read, as the [budget](super::budget) decides.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Table;
use super::hash_index::{BUCKET_BYTES, Bucket};
use crate::Error;

/// One lookup in this many is counted, since all readers share the count.
const SAMPLED: u64 = 16;

/// How much of a table is in memory. Each step up takes more, and spares lookups more reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::store) enum Residence {
    #[default]
    OnDisk,
    /// A lookup reads only the block that has its key.
    Index,
}

impl Residence {
    /// In order.
    pub const STEPS: [Self; 1] = [Self::Index];
}

#[derive(Default)]
pub(super) struct Resident {
    pub residence: Residence,
    /// The hash index, or nothing.
    pub buckets: Box<[Bucket]>,
}

/// How much a table has been used of late. It has a cache line to itself, so that lookups find the rest of the table unchanged.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Demand {
    /// Lookups that have asked it.
    pub probes: AtomicU64,
}

impl Demand {
    #[inline]
    pub fn count_probe(&self, hash: u64) {
        if (hash >> 16).is_multiple_of(SAMPLED) {
            self.probes.fetch_add(SAMPLED, Relaxed);
        }
    }

    pub fn halve(&self) {
        self.probes.fetch_sub(self.probes.load(Relaxed) / 2, Relaxed);
    }
}

impl Table {
    pub fn residence(&self) -> Residence {
        self.resident.load().residence
    }

    /// The memory that it takes with this much in it.
    pub fn bytes_at(&self, residence: Residence) -> u64 {
        match residence {
            Residence::OnDisk => 0,
            Residence::Index => u64::from(self.metadata.buckets) * BUCKET_BYTES as u64,
        }
    }

    /// The reads that the step up to `residence` would have spared of late, and one more.
    pub(super) fn gain_at(&self, _: Residence) -> u64 {
        self.demand.probes.load(Relaxed) + 1
    }

    /// Loads or drops what it takes, if the budget has room. Returns whether that is done. A failure to read leaves the table
    /// marked as damaged. Only one thread may call it at a time.
    pub(super) fn settle_at(&self, residence: Residence) -> bool {
        let (old, budget) = (self.resident.load_full(), &self.file.file_manager.budget);
        let (from, to) = (self.bytes_at(old.residence), self.bytes_at(residence));
        if old.residence == residence || !budget.try_change(from, to) {
            return old.residence == residence;
        }
        let new = self.load(residence).inspect_err(|_| budget.change(to, from));
        new.map(|new| self.resident.store(Arc::new(new))).is_ok()
    }

    fn load(&self, residence: Residence) -> Result<Resident, Error> {
        let buckets = if residence == Residence::Index { self.read_buckets()? } else { Box::default() };
        Ok(Resident { residence, buckets })
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.file.file_manager.budget.change(self.bytes_at(self.residence()), 0);
    }
}
