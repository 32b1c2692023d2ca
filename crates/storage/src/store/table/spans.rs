//! Finds where a table's blocks lie, with or without their list in memory.
//!
//! The lists take a 200th of a store's size, so a long one is in memory only by [grant](super::budget).

use std::ops::Range;
use std::sync::Arc;

use super::blocks::BlockList;
use super::{LookupError, ReadMode, Table, footer};
use crate::Error;

/// A list of no more blocks takes about as much memory as the rest of its table, and is always kept.
const FEW_BLOCKS: u32 = if cfg!(test) { 2 } else { 64 };

impl Table {
    pub fn blocks(&self) -> Range<usize> {
        0..self.metadata.blocks as usize
    }

    /// The memory that a grant of its list takes.
    pub(super) fn list_bytes(&self) -> u64 {
        if self.metadata.blocks <= FEW_BLOCKS { 0 } else { BlockList::bytes_for(self.blocks().len()) as u64 }
    }

    pub(super) fn list_in_memory(&self) -> Option<Arc<BlockList>> {
        self.kept_list.get().cloned().or_else(|| self.resident.load().list.clone())
    }

    /// Its list, from either footer if need be. A damaged table then keeps it.
    pub(super) fn list(&self) -> Result<Arc<BlockList>, Error> {
        let list = match self.list_in_memory() {
            Some(list) => list,
            None => footer::read_blocks(&*self.handle()?, &self.file, &self.metadata)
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
