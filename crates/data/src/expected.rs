//! What a script saw when it ran, which certification checks again.

use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::{Deadline, Output, StepError};

/// The longest string that an expectation holds in full.
const MAX_EXPECTED_BYTES: usize = 32;

/// The result that a script saw of one step. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expected {
    /// Matches nothing, and so asks for a snapshot of the key.
    Unknown,
    /// A small output.
    Output(Output),
    /// The SHA-256 of a large one. Clients choose the values, so the hash must resist collisions.
    Digest([u8; 32]),
    /// The step failed, and changed nothing.
    StepError(StepError),
    /// A deadline, or a time to live that is only copied to another key. The deadline is compared in the shard's time. This is
    /// the one from before the transaction, which no step has replaced.
    StoredDeadline(Option<u64>),
    /// A time to live that follows from an earlier step of the transaction, which gave the key this deadline.
    GivenDeadline(Deadline),
    /// A time to live that was shown to a script. It is right only if the transaction gets that very time.
    Left {
        /// The shard's time.
        at_ms: u64,
        /// What is left then.
        left_ms: u64,
    },
    /// Any output. The script has ignored it, and so depends only on the step's not failing.
    Success,
}

impl Expected {
    /// What matches this result.
    pub fn of(result: &Result<Output, StepError>) -> Self {
        match result {
            Err(error) => Self::StepError(*error),
            Ok(output @ Output::String(value)) if value.len() > MAX_EXPECTED_BYTES => Self::digest_of(output),
            Ok(output @ (Output::Fields { .. } | Output::Array(_))) => Self::digest_of(output),
            Ok(small) => Self::Output(small.clone()),
        }
    }

    fn digest_of(output: &Output) -> Self {
        let mut hasher = Context::new(&SHA256);
        digest(output, &mut hasher);
        Self::Digest(hasher.finish().as_ref().try_into().expect("a SHA-256 has 32 bytes"))
    }
}

/// Feeds an output to `hasher`, so that no two outputs of one operation give the same bytes. This is a stored format.
fn digest(output: &Output, hasher: &mut Context) {
    let mut put = |tag: u8, number: u64, bytes: &[u8]| {
        let mut head = [tag; 9];
        head[1..].copy_from_slice(&number.to_le_bytes());
        hasher.update(&head);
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
            let mut bytes = Vec::new();
            crate::encode(output, &mut bytes);
            put(6, bytes.len() as u64, &bytes)
        }
    }
}
