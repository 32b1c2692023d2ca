//! Runs: sorted sequences of tables, and how they are written.

use std::fs::File;
use std::sync::Arc;

use lsm_tree::config::BloomConstructionPolicy;
use lsm_tree::{InternalValue, Slice, ValueType};
use skein_data::Space;

use super::encoding::{self, ABSENT};
use super::table::{Facts, Shelf, Table, TableFile, fresh_number};
use crate::error::{At, Error};
use crate::files::BURST_BYTES;

/// Tests use tiny tables, so that runs of many are common.
pub(super) const TABLE_BYTES: usize = if cfg!(test) { 4 << 10 } else { 64 << 20 };
const BLOCK_BYTES: u32 = 4 << 10;
const FILTER_BITS_PER_KEY: f32 = 12.0;

/// Tables in the order of their keys, with at most one record for each key.
#[derive(Clone)]
pub(super) struct Run {
    /// Identifies the run while the store is open.
    pub id: u64,
    /// Keys up to this one have been merged into another run, and no longer count here. No key is empty.
    pub merged_up_to: Slice,
    pub tables: Vec<Arc<Table>>,
}

impl Run {
    pub fn new(tables: Vec<Arc<Table>>) -> Self {
        Self { id: fresh_number(), merged_up_to: Slice::empty(), tables }
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes()).sum()
    }

    /// The only table that can hold `key`.
    pub fn table_for(&self, key: &[u8]) -> Option<&Table> {
        let at = self.tables.partition_point(|table| table.last_key() < key);
        self.tables.get(at).filter(|_| *key > *self.merged_up_to).map(|table| &**table)
    }

    /// Gives up the keys up to and including `key`.
    pub fn cut(&mut self, key: &Slice) {
        self.tables.retain(|table| *table.last_key() > **key);
        self.merged_up_to = key.clone().max(self.merged_up_to.clone());
    }
}

/// Writes a run, starting a new table whenever one is full.
pub(super) struct RunWriter {
    shelf: Arc<Shelf>,
    space: Space,
    draft: Option<Draft>,
    pub run: Run,
}

struct Draft {
    writer: lsm_tree::table::Writer,
    /// A second handle on the file, with which to sync it as it grows.
    handle: File,
    file: TableFile,
    bytes: usize,
    synced_bytes: usize,
    deadlines_ms: Vec<u64>,
}

impl RunWriter {
    pub fn new(shelf: &Arc<Shelf>, space: Space) -> Self {
        Self { shelf: shelf.clone(), space, draft: None, run: Run::new(Vec::new()) }
    }

    /// Adds a record, or [`ABSENT`] to hide an older one. Keys must rise. Returns whether that finished a
    /// table, so that `run` holds all that was added.
    pub fn add(&mut self, key: Slice, value: Slice) -> Result<bool, Error> {
        let draft = match &mut self.draft {
            Some(draft) => draft,
            none => none.insert(Draft::new(&self.shelf)?),
        };
        draft.bytes += key.len() + value.len();
        if self.space == Space::Token {
            draft.deadlines_ms.push(if value == ABSENT { 0 } else { encoding::deadline_ms(&value) });
        }
        draft
            .writer
            .write(InternalValue::from_components(key, value, 0, ValueType::Value))
            .at(&draft.file.path)?;
        if draft.bytes >= draft.synced_bytes + BURST_BYTES {
            draft.handle.sync_data().at(&draft.file.path)?;
            draft.synced_bytes = draft.bytes;
        }
        let full = draft.bytes >= TABLE_BYTES;
        if full {
            self.finish_table()?;
        }
        Ok(full)
    }

    /// Makes all that was added durable, and part of `run`.
    pub fn finish_table(&mut self) -> Result<(), Error> {
        let Some(Draft { writer, handle, file, mut deadlines_ms, .. }) = self.draft.take() else {
            return Ok(());
        };
        let (_, checksum) = writer.finish().at(&file.path)?.expect("a draft is never empty");
        let half_dead_ms = match deadlines_ms.len() {
            0 => u64::MAX,
            count => *deadlines_ms.select_nth_unstable(count / 2).1,
        };
        let bytes = handle.metadata().at(&file.path)?.len();
        self.run
            .tables
            .push(Table::open(file, Facts { bytes, checksum: checksum.into_u128(), half_dead_ms })?);
        Ok(())
    }
}

impl Draft {
    fn new(shelf: &Arc<Shelf>) -> Result<Self, Error> {
        let file = shelf.new_file();
        let mut writer = lsm_tree::table::Writer::new(file.path.clone(), file.number, 0)
            .at(&file.path)?
            .use_data_block_size(BLOCK_BYTES)
            .use_bloom_policy(BloomConstructionPolicy::BitsPerKey(FILTER_BITS_PER_KEY))
            .use_partitioned_index();
        if !shelf.has_room_for_filters() {
            writer = writer.use_partitioned_filter();
        }
        let handle = File::open(&file.path).at(&file.path)?;
        Ok(Self { writer, handle, file, bytes: 0, synced_bytes: 0, deadlines_ms: Vec::new() })
    }
}
