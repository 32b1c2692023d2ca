//! Tracking and diagnosing corruption in a table.
//!
//! Any read that fails marks the table as damaged, for good: it will be replaced. A **diagnosis** then reads every block,
//! mends what the table's [parity](super::parity) can, and finds the **holes**, which are the ranges of keys that the other
//! unreadable blocks may have held. A read error may
//! pass, so a hole that has no patch is read again.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use skein_data::Section;
use skein_env::fs::File;
use skein_env::sync::Mutex;
use skein_env::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use super::Table;
use super::bulk::BulkReader;
use super::parity::Decoder;
use crate::Error;
use crate::files::{self, BURST_BYTES, Pages};
use crate::store::encoding::{Bounds, SortKey};
use crate::store::gaps::Gaps;

pub(super) struct Health {
    /// What was first found wrong.
    damage: OnceLock<String>,
    diagnosis: Mutex<Option<Arc<Diagnosis>>>,
    /// The blocks that the parity has given back, by number.
    mended: Mutex<BTreeMap<usize, Vec<u8>>>,
    /// When it was last written or verified. `None` if that was before the store was opened.
    verified_at: Mutex<Option<Instant>>,
}

pub(in crate::store) struct Diagnosis {
    /// The blocks that can be read, in order.
    pub intact: Vec<usize>,
    /// In order. There is none if the damage is mended, or is in the hash index or the list of blocks, or only on disk and not in the cache.
    pub holes: Vec<Hole>,
}

pub(in crate::store) struct Hole {
    pub bounds: Bounds,
    /// What stands in for it. For each key the first patch counts that has no gap there, and there is always one.
    pub patches: Mutex<Option<Arc<[Patch]>>>,
    blocks: Range<usize>,
    /// How often one of them has been read again.
    retries: AtomicUsize,
}

/// A range of keys as of one sequence number.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::store) struct Patch {
    pub sequence: u64,
    /// It has every key that was written after this, deleted ones too. `None` if it has all records instead.
    pub since: Option<u64>,
    pub rows: BTreeMap<SortKey, Vec<u8>>,
    pub gaps: Gaps,
    /// The id of the run that it was fetched for.
    #[serde(skip)]
    pub run: u64,
    /// It comes from this store and not from a peer.
    #[serde(skip)]
    pub is_local: bool,
}

impl Health {
    pub fn new() -> Self {
        Self {
            damage: OnceLock::new(),
            diagnosis: Mutex::default(),
            mended: Mutex::default(),
            verified_at: Some(Instant::now()).into(),
        }
    }
}

impl Table {
    /// Marks the table as damaged.
    pub(super) fn damaged(&self, what: String) -> Error {
        self.health.damage.get_or_init(|| what.clone());
        Error::Damaged { path: self.file.path.clone(), what }
    }

    /// What was first found wrong with it.
    pub fn damage(&self) -> Option<&str> {
        self.health.damage.get().map(String::as_str)
    }

    pub fn diagnosis(&self) -> Option<Arc<Diagnosis>> {
        self.health.diagnosis.lock().clone()
    }

    /// Finds the holes, unless that has been done and they are still there. Only those that are `unpatched` are checked.
    pub fn diagnose(&self, section: Section, unpatched: impl Fn(&Hole) -> bool) -> Arc<Diagnosis> {
        let (earlier, parity) = (self.diagnosis(), self.metadata.footer.parity());
        let handle = self.handle().ok();
        let mut decoder = (handle.as_deref().zip(parity.min()))
            .map(|(file, offset)| Decoder::new(file, self.bytes() as usize, offset));
        let has_healed = |hole: &Hole| unpatched(hole) && self.retry(section, hole, decoder.as_mut());
        if let Some(diagnosis) = earlier.clone().filter(|earlier| !earlier.holes.iter().any(has_healed)) {
            return diagnosis;
        }
        handle.iter().for_each(|file| file.read_ahead(self.metadata.bytes as usize, 0));
        let (mut intact, mut holes) = (Vec::new(), Vec::new());
        let (mut start, mut failed_from) = (Included(self.metadata.first.clone()), None);
        let hole = |bounds, blocks| {
            // By now the peers may be unable to send that patch again.
            let same = earlier.iter().flat_map(|earlier| &earlier.holes).find(|hole| hole.blocks == blocks);
            let patches = same.and_then(|hole| hole.patches.lock().clone()).into();
            Hole { bounds, patches, blocks, retries: 0.into() }
        };
        let has_list = self.list().is_ok();
        for block in self.blocks() {
            let Some(rows) = has_list.then(|| self.read_or_mend(section, block, decoder.as_mut())).flatten()
            else {
                failed_from.get_or_insert(block);
                continue;
            };
            let before = std::mem::replace(&mut start, Excluded(rows[rows.len() - 1].0.clone()));
            let bounds = (before, Excluded(rows[0].0.clone()));
            holes.extend(failed_from.take().map(|from| hole(bounds, from..block)));
            intact.push(block);
        }
        let bounds = (start, Included(self.metadata.last.clone()));
        holes.extend(failed_from.map(|from| hole(bounds, from..self.blocks().end)));
        self.health.diagnosis.lock().insert(Arc::new(Diagnosis { intact, holes })).clone()
    }

    /// Whether the next of the hole's blocks is sound after all. A disk may take seconds to fail a read, so they take turns,
    /// and the parity, which needs all of them read, is tried ever more seldom.
    fn retry(&self, section: Section, hole: &Hole, decoder: Option<&mut Decoder<File>>) -> bool {
        let retries = hole.retries.fetch_add(1, Relaxed);
        let block = hole.blocks.start + retries % hole.blocks.len();
        self.read_or_mend(section, block, decoder.filter(|_| retries.is_power_of_two())).is_some()
    }

    fn read_or_mend(
        &self,
        section: Section,
        block: usize,
        decoder: Option<&mut Decoder<File>>,
    ) -> Option<Vec<(SortKey, Vec<u8>)>> {
        self.rows(section, block).ok().or_else(|| {
            let bytes = decoder?.read(self.span_after_waiting(block).ok()?);
            self.checked(block, &bytes).ok()?;
            self.health.mended.lock().insert(block, bytes);
            self.rows(section, block).ok()
        })
    }

    /// A block's bytes, from the disk unless it has been mended.
    pub(super) fn read_block(&self, block: usize) -> Result<Vec<u8>, Error> {
        if let Some(mended) = self.damage().and_then(|_| self.health.mended.lock().get(&block).cloned()) {
            return Ok(mended);
        }
        self.demand.count_hit();
        let span = self.span_after_waiting(block)?;
        let mut bytes = vec![0; span.len()];
        self.read_at(&mut bytes, span.start as u64).map(|()| bytes)
    }

    /// Discards the diagnosis, because a block that it found intact has failed since.
    pub fn forget_diagnosis(&self) {
        *self.health.diagnosis.lock() = None;
    }

    pub fn verified_at(&self) -> Option<Instant> {
        *self.health.verified_at.lock()
    }

    pub fn set_verified_at(&self, at: Option<Instant>) {
        *self.health.verified_at.lock() = at;
    }

    /// Reads the whole file from the disk, past the page cache, and checks it. `pause` is told of each chunk's size.
    pub fn verify(&self, mut pause: impl FnMut(usize)) -> Result<(), Error> {
        let file = files::open_for_direct_reads(&self.file.path);
        let (mut pages, mut hasher) = (Pages::default(), Xxh3Default::new());
        let mut hash = |file: &File| {
            for offset in (0..self.metadata.bytes).step_by(BURST_BYTES) {
                let bytes = (self.metadata.bytes - offset).min(BURST_BYTES as u64) as usize;
                hasher.update(files::read_pages(file, &mut pages, bytes, offset)?);
                pause(bytes);
            }
            std::io::Result::Ok(hasher.digest128())
        };
        let checksum = match &file {
            Ok(file) => hash(file),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                return Err(self.damaged("it is missing".into()));
            }
            // The file system has no direct reads, or the process is out of descriptors.
            Err(_) => hash(&*self.handle()?),
        };
        if checksum.map_err(|error| self.damaged(error.to_string()))? != self.metadata.checksum {
            return Err(self.damaged("its checksum is wrong".into()));
        }
        self.set_verified_at(Some(Instant::now()));
        Ok(())
    }

    /// Calls `visit` with the file, a chunk at a time, and then checks it.
    pub fn read_file(&self, mut visit: impl FnMut(&[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let (mut reader, mut hasher) = (BulkReader::new(self, self.metadata.bytes), Xxh3Default::new());
        for offset in (0..self.metadata.bytes).step_by(BURST_BYTES) {
            let chunk =
                reader.read(offset, (self.metadata.bytes - offset).min(BURST_BYTES as u64) as usize)?;
            hasher.update(chunk);
            visit(chunk)?;
        }
        if hasher.digest128() == self.metadata.checksum {
            Ok(())
        } else {
            Err(self.damaged("its checksum is wrong".into()))
        }
    }
}
