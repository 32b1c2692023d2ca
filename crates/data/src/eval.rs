//! A call of a script, as the client sent it.

use serde::{Deserialize, Serialize};

use crate::layout::TableSeed;
use crate::{Blob, Level, Permissions, Rights};

/// A call of a script. It stands among a client's steps until it has been run, and is never logged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Eval {
    /// The SHA-1 of the source.
    pub sha1: [u8; 20],
    /// `None` if the client named a script that its node does not have.
    pub source: Option<Blob>,
    /// `KEYS`, followed by `ARGV`.
    pub words: Vec<Blob>,
    /// How many of the words are keys.
    pub keys: usize,
    /// A secret that seeds its random numbers, picks and tables. It is drawn once for the request, so every run on every node draws the same.
    pub seed: u64,
    /// What its user may do.
    pub rights: Permissions,
    /// It may not write, whatever its user may.
    pub is_read_only: bool,
    /// It was merged with other requests of a pipeline.
    pub is_merged: bool,
    /// Its node has seen it write before. This only chooses the quicker way to run it.
    pub has_written: bool,
    /// It is a *procedure*: a built-in command whose writes depend on what it reads of other keys, such as `SMOVE`. It runs
    /// like a script. `source` is the command's name, and `words` are its arguments.
    pub is_procedure: bool,
    /// The level that was active at its client's node. Every run goes by this one, on whatever node.
    pub level: Level,
}

impl Eval {
    /// A call of the procedure `command`. Its user's role has been checked.
    pub fn procedure(command: &str, words: Vec<Blob>, writes: bool) -> Self {
        Self {
            sha1: [0; 20],
            source: Some(command.into()),
            words,
            keys: 0,
            seed: 0,
            rights: Rights::ReadWrite.into(),
            is_read_only: !writes,
            is_merged: false,
            has_written: true,
            is_procedure: true,
            level: Level::OLDEST,
        }
    }

    /// The seed of the hash tables that it begins.
    pub fn table_seed(&self) -> Option<u64> {
        (self.level >= Level::FIXES).then(|| TableSeed::from(self.seed).hash(b"tables"))
    }

    /// The seed of its random numbers and picks. A client can work that out from those, and must not get the other from it.
    pub fn public_seed(&self) -> u64 {
        if self.level >= Level::FIXES { TableSeed::from(self.seed).hash(b"picks") } else { self.seed }
    }

    /// Whether it may have as many steps as a shard can afford, and not just as many as a block.
    pub fn is_bound_by_cost(&self) -> bool {
        !self.is_procedure && !self.is_merged
    }

    /// Whether it may be a [large](crate::Tariff::Large) script.
    pub fn may_be_large(&self) -> bool {
        self.is_bound_by_cost() && self.level >= Level::FIXES
    }

    /// The [cost](crate::Cost) that takes about as long as this many steps of the interpreter.
    pub const fn work_bytes(steps: u64) -> u64 {
        4 * steps
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.words.iter().chain(&self.source).map(|word| word.len()).sum::<usize>()
            + self.rights.acl.as_ref().map_or(0, |acl| acl.size_bytes())
            + size_of_val(&self.words[..])
    }
}
