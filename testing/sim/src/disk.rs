//! A model of a node's disk.

use skein_data::{MapStore, Records, ShardState, SlotMap, Space, Write};
use skein_format::FolderId;
use skein_protocol::{Checkpoint, HardState, Position, Save, Stored};

use crate::volume::Volume;

/// A machine's durable state.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub(crate) log: Stored,
    /// The stamp of its last save. The real log has its own.
    pub(crate) stamp: skein_seal::Stamp,
    pub(crate) store: Option<(Checkpoint, StoreImage)>,
    /// Its id, if it has been formatted and no replica has started on it.
    pub(crate) folder: Option<FolderId>,
    /// What an interrupted start as a founder may already have put in the place of that id, if the node is no founder now.
    pub(crate) founding_state: Option<HardState>,
    /// In a storage run, the files of the real log and store. The other fields are then a model of those.
    pub(crate) volume: Option<Volume>,
}

/// A store's contents.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoreImage {
    pub data: Records,
    /// How many deliveries it reflects.
    pub deliveries: usize,
    /// What those say about slots. The checkers work that out, and do not take it from the log.
    pub shard_state: ShardState,
}

impl Disk {
    /// An empty disk that has been formatted.
    pub fn formatted(folder: FolderId) -> Self {
        Self { folder: Some(folder), ..Self::default() }
    }

    /// The size of the protocol's own state in the saved checkpoint.
    pub fn txn_table_bytes(&self) -> u64 {
        self.store.as_ref().map_or(0, |(checkpoint, _)| checkpoint.txn_table.len() as u64)
    }

    pub(crate) fn tail(&self) -> Position {
        self.position(self.log.base.index + self.log.blocks.len() as u64)
    }

    /// Whether the log holds this committed position, or has been trimmed past it.
    pub(crate) fn reaches(&self, position: Position) -> bool {
        position.index <= self.log.base.index
            || (position.index <= self.tail().index && self.position(position.index) == position)
    }

    pub(crate) fn position(&self, index: u64) -> Position {
        let base = self.log.base;
        let block = (index - base.index).checked_sub(1).map(|at| &self.log.blocks[at as usize]);
        block.map_or(base, |block| Position { ballot: block.ballot, index })
    }

    /// Applies a save, and asserts that it is consistent with the log.
    pub(crate) fn write(&mut self, save: &Save) {
        if save.reset {
            assert_eq!(save.base, save.after, "a reset leaves a gap in the log");
            self.log = Stored { base: save.base, ..Stored::default() };
        }
        let kept = self.log.base.index..=self.tail().index;
        assert!(kept.contains(&save.after.index), "a save does not join the log on the disk");
        assert_eq!(
            self.position(save.after.index),
            save.after,
            "a save follows another block than the disk has"
        );
        assert!(save.hard.promised >= self.log.hard.promised, "a save takes back a promise");
        assert!(save.hard.clock >= self.log.hard.clock, "a save turns the clock back");

        let log = &mut self.log;
        log.blocks.truncate((save.after.index - log.base.index) as usize);
        log.blocks.extend(save.blocks.iter().cloned());
        let ballots = std::iter::once(log.base.ballot).chain(log.blocks.iter().map(|block| block.ballot));
        assert!(ballots.is_sorted(), "a save lays a block after one of a later ballot");
        log.blocks.drain(..(save.base.index - log.base.index) as usize);
        (log.base, log.hard) = (save.base, save.hard);
    }
}

impl StoreImage {
    /// `map`, with what this store knows of shards and slots.
    pub fn add_to(&self, map: &SlotMap) -> SlotMap {
        map.with_roster(&self.shard_state.roster).with_all(&self.shard_state.moved)
    }

    /// Takes the writes of one delivery.
    pub fn write(&mut self, writes: Vec<Write>) {
        self.data.write(writes);
        self.deliveries += 1;
    }

    /// Drops the records of a dated space that the checkpoint says nobody will look at again, and returns whether there
    /// were any.
    pub fn drop_old(&mut self, space: Space, checkpoint: &Checkpoint) -> bool {
        let (before, floor) = (self.data.len(), Some(checkpoint.floor(space)));
        self.data.retain(|key, record| key.space != space || record.deadline_ms >= floor);
        self.data.len() < before
    }
}
