//! A table's list of blocks. This is a stored format.
//!
//! ```text
//! list = where each block ends | fences
//! ```
//!
//! A **fence** is the first sort prefix of every 16th block, so a seek finds its place with one read. Up to release 0.3.0 tables had none,
//! and those programs skip them.

use std::ops::Range;

use crate::store::encoding::SortPrefix;

const BLOCKS_PER_FENCE: usize = if cfg!(test) { 2 } else { 16 };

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

    /// The memory that a list of this many blocks takes.
    pub fn bytes_for(blocks: usize) -> usize {
        blocks * size_of::<u32>() + blocks.div_ceil(BLOCKS_PER_FENCE) * size_of::<SortPrefix>()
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
