//! A call of a script, as the client sent it.

use serde::{Deserialize, Serialize};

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
    /// Seeds its random numbers and picks. It is drawn once for the request, so every run on every node draws the same.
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

    /// Whether it may have as many steps as a shard can afford, and not just as many as a block.
    pub fn is_bound_by_cost(&self) -> bool {
        !self.is_procedure && !self.is_merged
    }

    /// The [cost](crate::Cost) that takes about as long as this many steps of the interpreter.
    pub const fn work_bytes(steps: u64) -> u64 {
        4 * steps
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let patterns = self.rights.acl.iter().flat_map(|acl| [&acl.keys, &acl.read_keys, &acl.channels]);
        let pattern_bytes = patterns.flat_map(|patterns| patterns.iter()).map(|it| it.len()).sum::<usize>();
        self.words.iter().chain(&self.source).map(|word| word.len()).sum::<usize>()
            + pattern_bytes
            + size_of_val(&self.words[..])
    }
}
