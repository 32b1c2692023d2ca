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
            Ok(output @ (Output::Fields { .. } | Output::Array(_))) => {
                let mut hasher = Xxh3::new();
                digest(output, &mut hasher);
                Self::Digest(hasher.digest128().to_le_bytes())
            }
            Ok(small) => Self::Output(small.clone()),
        }
    }
}

/// Feeds an output to `hasher`, so that no two outputs of one operation give the same bytes. This is a stored format.
fn digest(output: &Output, hasher: &mut Xxh3) {
    let mut put = |tag: u8, number: u64, bytes: &[u8]| {
        hasher.update(&[tag]);
        hasher.update(&number.to_le_bytes());
        hasher.update(bytes);
    };
    match output {
        Output::Nil => put(0, 0, &[]),
        Output::Integer(number) => put(1, *number as u64, &[]),
        Output::Score(score) => put(2, score.get().to_bits(), &[]),
        Output::String(value) => put(3, value.len() as u64, value),
        Output::Fields { next, fields } => {
            put(4, (*next).into(), &[]);
            fields
                .iter()
                .flat_map(|(name, value)| [name, value])
                .for_each(|word| put(3, word.len() as u64, word));
        }
        Output::Array(items) => {
            put(5, items.len() as u64, &[]);
            items.iter().for_each(|item| digest(item, hasher));
        }
        Output::Version(_) | Output::Type(_) | Output::Walked(_) => {
            unreachable!("no array holds such an output")
        }
    }
}
