//! The part of a shard's log that a replica still keeps, in memory.

use std::collections::VecDeque;

use crate::{Block, History, Index, Position};

/// What a block costs besides its payload, so that a run of tiny blocks is bounded too.
const BLOCK_OVERHEAD_BYTES: u64 = 96;

#[derive(Clone, Debug, Default)]
pub(crate) struct Log {
    base: Position,
    base_offset: u64,
    /// Each block, with the running total of bytes at its end.
    blocks: VecDeque<(Block, u64)>,
    /// From the very first block to the tail.
    history: History,
}

/// What [`Log::splice`] did.
pub(super) struct Spliced {
    /// The log now matches the sender's up to here.
    pub matched: Index,
    /// The log was cut back to this length first.
    pub cut_to: Option<Index>,
}

impl Log {
    /// A log that knows nothing before `base` until it has [adopted](Self::adopt) a checkpoint.
    pub(super) fn starting_at(base: Position) -> Self {
        Self { base, ..Self::default() }
    }

    /// Makes it go on from a checkpoint's history. Returns false if it had to drop all its blocks for that.
    pub(super) fn adopt(&mut self, history: &History) -> bool {
        let is_held = self.holds(history.end());
        if !is_held {
            *self = Self::starting_at(history.end());
        }
        self.history = history.clone();
        for index in history.end().index + 1..=self.tail().index {
            self.history.push(self.position(index));
        }
        is_held
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// The position just before the first block kept.
    pub fn base(&self) -> Position {
        self.base
    }

    pub fn tail(&self) -> Position {
        self.position(self.base.index + self.blocks.len() as u64)
    }

    /// The position of `index`, which must lie between the base and the tail.
    pub fn position(&self, index: Index) -> Position {
        if index == self.base.index {
            self.base
        } else {
            Position { ballot: self.block(index).ballot, index }
        }
    }

    pub fn holds(&self, position: Position) -> bool {
        (self.base.index..=self.tail().index).contains(&position.index)
            && self.position(position.index) == position
    }

    pub fn block(&self, index: Index) -> &Block {
        &self.blocks[(index - self.base.index - 1) as usize].0
    }

    /// The blocks after `index`: at least one if there is any, and no more once `limit_bytes` is reached.
    pub fn blocks_after(&self, index: Index, limit_bytes: u64) -> Vec<Block> {
        let within = |next: &Index| self.bytes_between(index, next - 1) < limit_bytes;
        (index + 1..=self.tail().index).take_while(within).map(|next| self.block(next).clone()).collect()
    }

    /// The size of the kept blocks after `from`, up to and including `to`.
    pub fn bytes_between(&self, from: Index, to: Index) -> u64 {
        self.offset(to).saturating_sub(self.offset(from))
    }

    /// The size of the kept blocks after `index`.
    pub fn bytes_after(&self, index: Index) -> u64 {
        self.bytes_between(index, self.tail().index)
    }

    fn offset(&self, index: Index) -> u64 {
        index.checked_sub(self.base.index + 1).map_or(self.base_offset, |at| self.blocks[at as usize].1)
    }

    pub fn push(&mut self, block: Block) {
        let offset = self.offset(self.tail().index) + block.payload.len() as u64 + BLOCK_OVERHEAD_BYTES;
        self.blocks.push_back((block, offset));
        self.history.push(self.tail());
    }

    /// Lays a more recent log's `blocks` after `after`, dropping whatever contradicts them. Does nothing if
    /// this log does not have `after`, or if they contradict a block up to `commit`.
    pub(super) fn splice(&mut self, after: Position, blocks: Vec<Block>, commit: Index) -> Option<Spliced> {
        if !self.history.holds(after) {
            return None;
        }
        let mut spliced = Spliced { matched: after.index + blocks.len() as u64, cut_to: None };
        for (index, block) in (after.index + 1..).zip(blocks) {
            if self.history.holds(Position { ballot: block.ballot, index }) {
                continue;
            }
            if index <= commit {
                return None;
            }
            if index <= self.tail().index {
                self.blocks.truncate((index - self.base.index - 1) as usize);
                self.history = self.history.up_to(index - 1);
                spliced.cut_to = Some(index - 1);
            }
            self.push(block);
        }
        Some(spliced)
    }

    /// Drops the first block.
    pub(super) fn trim_one(&mut self) {
        if let Some((block, offset)) = self.blocks.pop_front() {
            self.base = Position { ballot: block.ballot, index: self.base.index + 1 };
            self.base_offset = offset;
        }
    }
}
