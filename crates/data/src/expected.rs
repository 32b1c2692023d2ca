//! What a script saw when it ran, which certification checks again.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::{Output, StepError};

/// The longest string that an expectation holds in full.
const MAX_EXPECTED_BYTES: usize = 32;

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
    pub(crate) fn of(result: &Result<Output, StepError>) -> Self {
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
