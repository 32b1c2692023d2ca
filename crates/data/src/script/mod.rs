//! How a script becomes a transaction, and how shards validate that. Nothing here knows Lua.
//!
//! A script runs optimistically, on whatever its node knows or guesses of the data. A [`Recorder`] turns its commands into
//! steps, and follows each step whose result the script saw with an [`Op::Expect`](crate::Op::Expect). Certification runs
//! the steps again and compares. A script is a function of the results that it gets, so if all are the same, the run is the
//! one that it would have had at the transaction's place in the order. Where the guesses came from does not matter.
//!
//! If any result differs the run was **stale**. Nothing changes, not even the token, and the shard answers with a
//! [`Snapshot`] of the keys in question, on which the script runs again. That is also the only way in which a node reads
//! another shard's keys for a script.

mod recorder;
mod validate;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

pub use self::recorder::{Recorder, Source};
use crate::{Blob, Cost, Key, Output, Record, Rejection, Rights, ShardTime, Step, StepError, Transaction};

/// The longest string that an expectation holds in full.
const MAX_EXPECTED_BYTES: usize = 32;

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
    /// What its user may do.
    pub rights: Rights,
    /// It may not write, whatever its user may.
    pub is_read_only: bool,
    /// It shares its transaction with other requests of a pipeline, so the state before that is not the state before it.
    pub is_merged: bool,
    /// Its node has seen it write before. This only chooses the quicker way to run it.
    pub has_written: bool,
}

/// Runs a request's scripts on a source, at a Unix time in microseconds, with an allowance of work. A host gives this to its
/// replica, which so needs no interpreter of its own. It must depend on its arguments alone.
pub type RunScripts = fn(&Transaction, &dyn Source, u64, u64) -> Rerun;

/// What came of [`RunScripts`].
pub struct Rerun {
    /// `None` if the scripts need more than the allowance, or more than a leader can ever spare.
    pub steps: Option<Vec<Step>>,
    /// The work done, as a [cost](Cost).
    pub work_bytes: u64,
}

impl Eval {
    /// The [cost](Cost) that takes about as long as this many steps of the interpreter.
    pub const fn work_bytes(steps: u64) -> u64 {
        4 * steps
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.words.iter().chain(&self.source).map(|word| word.len()).sum::<usize>()
            + size_of_val(&self.words[..])
    }
}

/// The result that a script saw of one step. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expected {
    /// Matches nothing, and so asks for a snapshot of the key.
    Unknown,
    /// A small output.
    Output(Output),
    /// The 128-bit hash of a large one.
    Digest([u8; 16]),
    /// The step failed, and changed nothing.
    StepError(StepError),
    /// A time to live. That shrinks between the run and its certification, so the deadline is compared instead: the one
    /// before the transaction, from which the script's own steps lead to the rest.
    TimeToLive(Option<u64>),
}

impl Expected {
    fn of(result: &Result<Output, StepError>) -> Self {
        match result {
            Err(error) => Self::StepError(*error),
            Ok(Output::String(value)) if value.len() > MAX_EXPECTED_BYTES => {
                Self::Digest(xxh3_128(value).to_le_bytes())
            }
            Ok(Output::Fields { next, fields }) => {
                let mut hasher = Xxh3::new();
                hasher.update(&next.to_le_bytes());
                for word in fields.iter().flat_map(|(name, value)| [name, value]) {
                    hasher.update(&(word.len() as u32).to_le_bytes());
                    hasher.update(word);
                }
                Self::Digest(hasher.digest128().to_le_bytes())
            }
            Ok(small) => Self::Output(small.clone()),
        }
    }
}

/// Some of a shard's records, as they were at a stale transaction's place in the order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// The transaction's time on that shard.
    pub time: ShardTime,
    /// The pages of a hash come after its key.
    pub records: Vec<(Key, Option<Record>)>,
    /// A key that has not been dealt with in full, because of the shard's quota or the cost limit.
    pub truncated_at: Option<Key>,
}

impl Snapshot {
    /// About what it takes in a message or in memory.
    pub fn size_bytes(&self) -> usize {
        self.records.iter().map(|(key, record)| Self::bytes_of(key, record.as_ref())).sum()
    }

    fn bytes_of(key: &Key, record: Option<&Record>) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        Cost::of(key, record).bytes as usize + OVERHEAD_BYTES
    }
}

/// A script has undone its transaction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScriptFailure {
    /// The script's step.
    pub position: u32,
    /// What happened.
    pub cause: Cause,
}

/// Why a script has undone its transaction. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// It raised this error, or passed a limit.
    Error(Blob),
    /// One of its calls that are checked only at the commit was rejected. The position counts its calls.
    Rejected(Rejection),
    /// The node does not have it. No shard says this, so it is never saved under a token.
    NoSuchScript,
}
