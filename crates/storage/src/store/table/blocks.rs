//! A table's list of blocks. This is a stored format.
//!
//! ```text
//! list = where each block ends | fences
//! ```
//!
//! A **fence** is the first sort prefix of every 16th block, so a seek finds its place with one read. Up to release 0.3.0 tables had none,
//! and those programs skip them.
//!
//! The lists take a 200th of a store's size, so a long one is in memory only by [grant](super::budget).

use std::ops::Range;
use std::sync::Arc;

use super::{LookupError, ReadMode, Table, footer};
use crate::Error;
use crate::store::encoding::SortPrefix;

const BLOCKS_PER_FENCE: usize = if cfg!(test) { 2 } else { 16 };
/// A list of no more blocks takes about as much memory as the rest of its table, and is always kept.
const FEW_BLOCKS: u32 = if cfg!(test) { 2 } else { 64 };

#[derive(Default)]
pub(super) struct BlockList {
    pub ends: Vec<u32>,
    fences: Vec<SortPrefix>,
}

impl BlockList {
    /// Adds a block that begins with this sort prefix.
    pub fn push(&mut self, first: SortPrefix, end: u32) {
        if self.ends.len().is_multiple_of(BLOCKS_PER_FENCE) {
            self.fences.push(first);
        }
        self.ends.push(end);
    }

    pub fn encode(&self) -> Vec<u8> {
        let ends = self.ends.iter().flat_map(|end| end.to_le_bytes());
        ends.chain(self.fences.iter().flat_map(|fence| fence.0.to_le_bytes())).collect()
    }

    pub fn decode(bytes: &[u8], blocks: usize) -> Option<Self> {
        let (ends, fences) = bytes.split_at_checked(blocks * size_of::<u32>())?;
        Some(Self {
            ends: ends.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect(),
            fences: fences.as_chunks().0.iter().map(|&fence| SortPrefix(u64::from_le_bytes(fence))).collect(),
        })
    }

    /// Where these blocks lie in the file. There is at least one.
    pub fn span(&self, blocks: Range<usize>) -> Range<usize> {
        let start = blocks.start.checked_sub(1).map_or(0, |before| self.ends[before]);
        start as usize..self.ends[blocks.end - 1] as usize
    }

    /// Some blocks, outside which no key has this sort prefix. Those before have only lower ones, and those after only higher ones.
    pub fn around(&self, prefix: SortPrefix) -> Range<usize> {
        let lower = self.fences.partition_point(|&fence| fence < prefix);
        let higher = self.fences.partition_point(|&fence| fence <= prefix).max(1);
        let end = if higher < self.fences.len() { higher * BLOCKS_PER_FENCE } else { self.ends.len() };
        lower.saturating_sub(1) * BLOCKS_PER_FENCE..end
    }
}

impl Table {
    pub fn blocks(&self) -> Range<usize> {
        0..self.metadata.blocks as usize
    }

    /// The memory that a grant of its list takes.
    pub(super) fn list_bytes(&self) -> u64 {
        let (blocks, fences) = (self.blocks().len(), self.blocks().len().div_ceil(BLOCKS_PER_FENCE));
        let bytes = blocks * size_of::<u32>() + fences * size_of::<SortPrefix>();
        if self.metadata.blocks <= FEW_BLOCKS { 0 } else { bytes as u64 }
    }

    pub(super) fn list_in_memory(&self) -> Option<Arc<BlockList>> {
        self.kept_list.get().cloned().or_else(|| self.resident.load().list.clone())
    }

    /// Its list, from either footer if need be. A damaged table then keeps it.
    pub(super) fn list(&self) -> Result<Arc<BlockList>, Error> {
        let list = match self.list_in_memory() {
            Some(list) => list,
            None => footer::read_blocks(&self.handle, &self.file, &self.metadata)
                .map_err(|error| self.damaged(format!("its list of blocks cannot be read: {error}")))?
                .into(),
        };
        if self.damage().is_some() {
            self.kept_list.get_or_init(|| list.clone());
        }
        Ok(list)
    }

    /// Where a block lies. Without the list that is read unchecked, for a wrong place fails the block's own checksum.
    pub(super) fn span(&self, block: usize, mode: ReadMode) -> Result<Range<usize>, LookupError> {
        let resident = self.resident.load();
        if let Some(list) = resident.list.as_ref().or(self.kept_list.get()) {
            return Ok(list.span(block..block + 1));
        }
        if self.damage().is_some() {
            return Ok(self.list()?.span(block..block + 1));
        }
        let mut ends = [[0; size_of::<u32>()]; 2];
        let offset = self.bytes() + (block.saturating_sub(1) * size_of::<u32>()) as u64;
        self.read(ends[usize::from(block == 0)..].as_flattened_mut(), offset, mode)?;
        let [start, end] = ends.map(u32::from_le_bytes);
        if start >= end || end > self.blocks_end {
            return Err(self.damaged(format!("block {block} has no place in its list")).into());
        }
        Ok(start as usize..end as usize)
    }

    pub(super) fn span_after_waiting(&self, block: usize) -> Result<Range<usize>, Error> {
        LookupError::after_waiting(self.span(block, ReadMode::Wait))
    }

    /// The block that has the byte at `offset`, or else the last.
    pub fn block_at(&self, offset: usize) -> Result<usize, Error> {
        let (mut low, mut high) = (0, self.blocks().end - 1);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.span_after_waiting(middle)?.end <= offset {
                (middle + 1, high)
            } else {
                (low, middle)
            };
        }
        Ok(low)
    }
}
