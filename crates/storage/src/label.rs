//! File labels, which say to which cluster, shard and node a file belongs.
//!
//! A checksum shows that a file is as it was written, and not that it was written here. So every file that a node
//! trusts carries a [`Label`], under its checksum.
//!
//! | File | Is accepted if |
//! | --- | --- |
//! | The log's list of segments | it names this cluster, shard and node |
//! | A segment | it names the same copy as that list, and its own number |
//! | The store's manifest | it names the same copy as the log, and [the same history](Label::check_store) |
//! | A table | it has the random salt that the manifest lists for it. It may have been written by a peer |
//! | A snapshot | it names this cluster and shard, and the origin that the log has saved |
//! | A note | it names this cluster, shard and node |
//!
//! The log's own origin is in each of its frames, and the protocol compares that with the peers'.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::ShardId;
use skein_env::sync::Mutex;
use skein_format::{Origin, Position, Stored};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;

/// The version of everything in the folder, and of snapshots. It must rise if the last release could not read all that this one writes,
/// for that would take it for damage.
pub(crate) const FORMAT: u32 = 11;

/// Folders from this version on are read as they are.
pub(crate) const OLDEST_FORMAT: u32 = 10;

/// One in so many numbers passes for a table of a given copy.
const SIGNATURES: u64 = 1_000_000;
/// No store gets this far, and no file's name can make a table's number overflow.
const SERIALS: u64 = 1 << 40;

/// The node that a folder belongs to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub cluster: String,
    pub shard: ShardId,
    pub node: String,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of shard {} in cluster {}", self.node, self.shard, self.cluster)
    }
}

/// The identity of the node and the copy of its data that wrote a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub owner: Owner,
    /// Drawn at random when an empty log and store are made, which ties the two together.
    copy: u64,
    /// The origin that the log had saved when the file was written.
    pub origin: Option<Origin>,
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, copy {:016x}, ", self.owner, self.copy)?;
        match self.origin {
            Some(origin) => write!(f, "origin {origin:016x}"),
            None => f.write_str("no origin"),
        }
    }
}

impl Label {
    /// The label of a new log and store.
    pub fn new(owner: Owner) -> Self {
        Self { owner, copy: skein_env::random_u64(), origin: None }
    }

    /// The error for a file at `path` that has this label, where `expected` was wanted.
    pub fn foreign(&self, path: &Path, expected: impl fmt::Display) -> Error {
        Error::Foreign { path: path.to_owned(), what: format!("it was written by {self}, not by {expected}") }
    }

    pub fn check_owner(&self, path: &Path, owner: &Owner) -> Result<(), Error> {
        if self.owner == *owner { Ok(()) } else { Err(self.foreign(path, owner)) }
    }

    pub fn check_copy(&self, path: &Path, own: &Self) -> Result<(), Error> {
        if self.is_same_copy(own) { Ok(()) } else { Err(self.foreign(path, own)) }
    }

    pub fn is_same_copy(&self, other: &Self) -> bool {
        (&self.owner, self.copy) == (&other.owner, other.copy)
    }

    /// The number of this copy's table with that serial number. Its last digits depend on the copy, so the name of a file shows who has
    /// made it, even if that is unfinished or a peer's by its label.
    pub fn table_number(&self, serial: u64) -> u64 {
        serial * SIGNATURES + xxh3_64_with_seed(&serial.to_le_bytes(), self.copy) % SIGNATURES
    }

    /// The serial number in a [table's](Self::table_number).
    pub fn serial_of(number: u64) -> u64 {
        number / SIGNATURES % SERIALS
    }

    pub fn has_numbered(&self, table: u64) -> bool {
        self.table_number(Self::serial_of(table)) == table
    }

    pub fn with_origin(&self, origin: Option<Origin>) -> Self {
        Self { origin, ..self.clone() }
    }

    /// Fails unless a store with this label, at `checkpoint`, goes with the log that has the label `own`.
    ///
    /// An unsafe recovery gives the log a new origin, and the store takes that on only with its next save. Until then
    /// the log either still names the former origin, or contains the checkpoint.
    pub fn check_store(
        &self,
        path: &Path,
        checkpoint: Position,
        own: &Self,
        log: &Stored,
    ) -> Result<(), Error> {
        self.check_copy(path, own)?;
        let ballot = match checkpoint.index.checked_sub(log.base.index) {
            Some(0) => Some(log.base.ballot),
            Some(ahead) => log.blocks.get(ahead as usize - 1).map(|block| block.ballot),
            None => None,
        };
        let is_former = self.origin.is_some() && self.origin == log.hard.former_origin;
        if self.origin == own.origin || is_former || ballot == Some(checkpoint.ballot) {
            Ok(())
        } else {
            Err(self.foreign(path, own))
        }
    }

    /// Whether both are of replicas of one shard, in the same history.
    pub fn is_peer_of(&self, other: &Self) -> bool {
        (&self.owner.cluster, self.owner.shard, self.origin)
            == (&other.owner.cluster, other.owner.shard, other.origin)
    }
}

/// The label that an open log and its store put on what they write. The log keeps its origin up to date.
#[derive(Clone, Debug, Default)]
pub(crate) struct OwnLabel(Arc<Mutex<Label>>);

impl OwnLabel {
    pub fn new(label: Label) -> Self {
        Self(Arc::new(Mutex::new(label)))
    }

    pub fn get(&self) -> Label {
        self.0.lock().clone()
    }

    pub fn set_origin(&self, origin: Option<Origin>) {
        self.0.lock().origin = origin;
    }
}
