//! What a table has in memory. That changes while it is read, as the [budget](super::budget) decides.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Table;
use super::blocks::BlockList;
use super::bulk::BulkReader;
use super::filter::{self, Filter, WORD_BYTES};
use super::hash_index::{BUCKET_BYTES, Bucket};
use crate::Error;

/// One lookup in this many is counted, since all readers share the count.
const SAMPLED: u64 = 16;

/// How much of a table is in memory. Each step up takes more, and spares lookups more reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::store) enum Residence {
    #[default]
    OnDisk,
    /// A lookup of a key that it lacks seldom reads anything.
    Filter,
    /// The list of blocks too.
    List,
    /// The hash index too. A lookup reads only the block that has its key.
    Index,
}

impl Residence {
    /// In order.
    pub const STEPS: [Self; 3] = [Self::Filter, Self::List, Self::Index];
}

#[derive(Default)]
pub(super) struct Resident {
    pub residence: Residence,
    pub filter: Filter,
    /// The hash index, or nothing.
    pub buckets: Box<[Bucket]>,
    pub list: Option<Arc<BlockList>>,
}

/// How much a table has been used of late. It has a cache line to itself, so that lookups find the rest of the table unchanged.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Demand {
    /// Lookups that have asked it.
    pub probes: AtomicU64,
    /// Reads of a block, by those or by scans.
    hits: AtomicU64,
}

impl Demand {
    pub fn count_hit(&self) {
        self.hits.fetch_add(1, Relaxed);
    }

    pub fn halve(&self) {
        [&self.probes, &self.hits]
            .iter()
            .for_each(|count| _ = count.fetch_sub(count.load(Relaxed) / 2, Relaxed));
    }
}

impl Table {
    /// Whether a lookup of this hash is among the sample that must call [`count_probe`](Self::count_probe).
    #[inline]
    pub fn counts_probe(hash: u64) -> bool {
        (hash >> 16).is_multiple_of(SAMPLED)
    }

    pub fn count_probe(&self) {
        self.demand.probes.fetch_add(SAMPLED, Relaxed);
    }

    pub(super) fn is_in_demand(&self) -> bool {
        self.demand.probes.load(Relaxed) + self.demand.hits.load(Relaxed) > 1
    }

    pub fn filter(&self) -> Filter {
        self.resident.load().filter.clone()
    }

    pub fn residence(&self) -> Residence {
        self.resident.load().residence
    }

    pub fn index_bytes(&self) -> u64 {
        u64::from(self.metadata.buckets) * BUCKET_BYTES as u64
    }

    /// The memory that it takes with this much in it.
    pub fn bytes_at(&self, residence: Residence) -> u64 {
        match residence {
            Residence::OnDisk => 0,
            Residence::Filter => u64::from(self.metadata.buckets) * WORD_BYTES as u64,
            Residence::List => self.bytes_at(Residence::Filter) + self.list_bytes(),
            Residence::Index => self.bytes_at(Residence::List) + self.index_bytes(),
        }
    }

    /// The reads that the step up to `residence` would have spared of late, and one more.
    pub(super) fn gain_at(&self, residence: Residence) -> u64 {
        let [probes, hits] = [&self.demand.probes, &self.demand.hits].map(|count| count.load(Relaxed));
        1 + match residence {
            Residence::OnDisk => 0,
            // A large table's filter comes before the index of a small one, until lookups show which they need.
            Residence::Filter => probes.max(hits) + 4 * SAMPLED,
            Residence::List => hits + SAMPLED,
            Residence::Index => hits + probes / 100,
        }
    }

    /// Loads or drops what it takes, if the budget has room. Returns whether that is done. A failure to read leaves the table
    /// marked as damaged. Only one thread may call it at a time.
    pub(super) fn settle_at(&self, residence: Residence) -> bool {
        self.settle(residence, false)
    }

    /// The same. A table that has just been written `is_cached`.
    pub(super) fn settle(&self, residence: Residence, is_cached: bool) -> bool {
        let (old, budget) = (self.resident.load_full(), &self.file.file_manager.budget);
        let (from, to) = (self.bytes_at(old.residence), self.bytes_at(residence));
        if old.residence == residence || !budget.try_change(from, to) {
            return old.residence == residence;
        }
        let new = self
            .load(residence, &old, if is_cached { 0 } else { to.saturating_sub(from) })
            .inspect_err(|_| budget.change(to, from));
        new.map(|new| self.resident.store(Arc::new(new))).is_ok()
    }

    fn load(&self, residence: Residence, old: &Resident, uncached_bytes: u64) -> Result<Resident, Error> {
        let mut new = Resident { residence, ..Resident::default() };
        let reader = &mut BulkReader::new(self, uncached_bytes);
        if residence == Residence::Index {
            new.buckets = self.read_buckets(reader)?;
        }
        match residence {
            Residence::OnDisk => {}
            _ if old.filter.is_loaded() => new.filter = old.filter.clone(),
            _ if self.has_stored_filter() => new.filter = self.read_filter(reader)?,
            Residence::Index => new.filter = Filter::of(&new.buckets),
            _ => new.filter = Filter::of(&self.read_buckets(reader)?),
        }
        if residence >= Residence::List {
            new.list = Some(self.list()?);
        }
        Ok(new)
    }

    /// Only a table that release 0.3.0 or an earlier one has written has none.
    pub(super) fn has_stored_filter(&self) -> bool {
        self.bytes()
            == self.bucket_offset(self.metadata.buckets) + filter::stored_bytes(self.metadata.buckets) as u64
    }

    fn read_filter(&self, reader: &mut BulkReader) -> Result<Filter, Error> {
        let bytes = reader
            .read(self.bucket_offset(self.metadata.buckets), filter::stored_bytes(self.metadata.buckets))?;
        filter::unseal(self.metadata.salt, bytes)
            .ok_or_else(|| self.damaged("its filter fails its checksum".into()))
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.file.file_manager.budget.change(self.bytes_at(self.residence()), 0);
    }
}
