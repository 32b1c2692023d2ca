//! What one shard says of its part, and what all of them together say to the client.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_OUTPUT_BYTES;
use crate::{Blob, Version};

/// What a step found.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Output {
    /// The key does not exist.
    Nil,
    /// A count, a length or a sum.
    Integer(i64),
    /// A string.
    String(Blob),
    /// A key's version; `None` if it does not exist.
    Version(Option<Version>),
}

impl Output {
    pub(crate) fn payload_bytes(&self) -> usize {
        if let Self::String(value) = self { value.len() } else { 0 }
    }
}

/// Why a step could not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fault {
    /// The key holds another type of value.
    WrongType,
    /// The value does not spell a 64-bit integer.
    NotAnInteger,
    /// The sum does not fit in 64 bits.
    Overflow,
    /// The value would grow past [`MAX_VALUE_BYTES`](crate::limits::MAX_VALUE_BYTES).
    ValueTooLarge,
    /// The outputs would pass [`MAX_OUTPUT_BYTES`].
    OutputTooLarge,
}

/// Why a transaction changed nothing. Of several reasons the client is told the least, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Rejection {
    /// A guard was false, or the token had been closed.
    Conflict,
    /// A requirement was false.
    Declined {
        /// The requirement's step.
        position: u32,
    },
    /// A step could not run.
    Failed {
        /// The step.
        position: u32,
        /// What was wrong.
        fault: Fault,
    },
}

/// How a transaction ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// It took effect. The outputs are sorted by the position of their steps.
    Committed(Vec<(u32, Output)>),
    /// It changed nothing.
    Rejected(Rejection),
    /// Its token had been used for other commands.
    TokenMisused,
    /// Its token is too old for the shard to know whether it was used.
    TokenExpired,
}

/// One shard's judgement of its part.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The part can commit, with these outputs.
    Yes(Vec<(u32, Output)>),
    /// The part cannot commit.
    No(Rejection),
    /// The token settles the matter, whatever the other shards say: no step runs, and this is the answer.
    Overruled(Box<Answer>),
}

impl Answer {
    /// Combines the verdicts of all of a transaction's shards.
    pub fn of(verdicts: &[Verdict]) -> Self {
        let mut outputs = Vec::new();
        let mut rejection = None;
        for verdict in verdicts {
            match verdict {
                Verdict::Overruled(answer) => return (**answer).clone(),
                Verdict::No(reason) => {
                    rejection = Some(rejection.map_or(*reason, |least| (*reason).min(least)))
                }
                Verdict::Yes(found) => outputs.extend_from_slice(found),
            }
        }
        if let Some(rejection) = rejection {
            return Self::Rejected(rejection);
        }
        outputs.sort_by_key(|(position, _)| *position);
        let mut bytes = 0;
        for (position, output) in &outputs {
            bytes += output.payload_bytes();
            if bytes > MAX_OUTPUT_BYTES {
                return Self::Rejected(Rejection::Failed {
                    position: *position,
                    fault: Fault::OutputTooLarge,
                });
            }
        }
        Self::Committed(outputs)
    }
}
