//! What one shard says of its part, and what all of them together say to the client.

use serde::{Deserialize, Serialize};

use crate::limits::{FIELD_OVERHEAD_BYTES, MAX_OUTPUT_BYTES};
use crate::script::{Cause, ScriptFailure, Snapshot};
use crate::{Blob, Due, Fields, Guess, ValueType, Version, WalkResult};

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
    /// The type of a key's value.
    Type(ValueType),
    /// Some or all of a hash.
    Fields {
        /// The cursor from which to go on, or 0 at the end.
        next: u32,
        /// The fields.
        fields: Fields,
    },
    /// What a walk has found.
    Walked(Box<WalkResult>),
}

/// About what an output takes besides its strings.
const OUTPUT_BYTES: usize = 8;

impl Output {
    pub(crate) fn size_bytes_of(outputs: &[(u32, Self)]) -> usize {
        let size_bytes = |output: &Self| match output {
            Self::Walked(walked) => walked.keys.iter().map(|(name, _)| OUTPUT_BYTES + name.len()).sum(),
            other => other.payload_bytes(),
        };
        outputs.iter().map(|(_, output)| OUTPUT_BYTES + size_bytes(output)).sum()
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::String(value) => value.len(),
            Self::Fields { fields, .. } => {
                fields.iter().map(|(name, value)| name.len() + value.len() + FIELD_OVERHEAD_BYTES).sum()
            }
            _ => 0,
        }
    }
}

/// Why a step could not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StepError {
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
    /// The field does not spell a 64-bit integer.
    FieldNotAnInteger,
    /// The part would cost more than [`MAX_COST_BYTES`](crate::limits::MAX_COST_BYTES).
    TooExpensive,
    /// A hash has too many fields whose names were chosen to hash alike.
    FieldsCollide,
    /// A script's node does not have a page of a hash. No shard says this.
    PageUnknown,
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
        error: StepError,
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
    /// It changed nothing, not even its token. The delegate removes the retry reason and tries again; no client sees this.
    Postponed(Box<RetryReason>),
    /// Its token is not known, and has a `SENT` far in the future. The token is not saved.
    SentInFuture,
    /// It changed nothing, because one of its scripts failed.
    ScriptFailed(Box<ScriptFailure>),
    /// It changed nothing, not even its token. Its scripts are to run again, on these records; no client sees this.
    Stale(Box<[Snapshot]>),
}

/// Why an attempt could not be judged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RetryReason {
    /// These keys must be expired first.
    Due(Vec<Due>),
    /// The outputs fit the limit, but not the parts' quotas. These, one for each part, would do.
    OutputQuotas(Vec<u32>),
    /// Some guesses were wrong, and these are better. They are sorted, and no two are for one command.
    Guesses(Vec<Guess>),
}

/// One shard's judgement of its part.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The part can commit, with these outputs.
    Yes(Vec<(u32, Output)>),
    /// The part cannot commit.
    No(Rejection),
    /// The token settles the matter, whatever the other shards say: no step runs, and this is the answer.
    DecidedByToken(Box<Answer>),
    /// The part has met keys that are past their deadlines.
    Due(Box<[Due]>),
    /// The part could commit, but its outputs are left out, mostly because they pass its quota. These are their positions
    /// and sizes.
    SizesOnly(Box<[(u32, u32)]>),
    /// The part has found guesses to be wrong, and these are better.
    WrongGuess(Box<[Guess]>),
    /// A script saw other results than the steps have now.
    Stale(Box<Snapshot>),
    /// The part could commit, but a script has raised an error.
    ScriptFailed(Box<ScriptFailure>),
}

impl Verdict {
    /// The verdict that tells only how large these outputs are.
    pub fn sizes_of(outputs: &[(u32, Output)]) -> Self {
        Self::SizesOnly(
            outputs.iter().map(|(position, output)| (*position, output.payload_bytes() as u32)).collect(),
        )
    }

    /// About what it takes in a message or in the log.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Yes(outputs) => Output::size_bytes_of(outputs),
            Self::DecidedByToken(answer) => answer.size_bytes(),
            Self::Stale(snapshot) => snapshot.size_bytes(),
            Self::ScriptFailed(failure) => failure.size_bytes(),
            Self::Due(keys) => keys.iter().map(|due| OUTPUT_BYTES + due.name.len()).sum(),
            Self::SizesOnly(sizes) => OUTPUT_BYTES * sizes.len(),
            Self::WrongGuess(guesses) => OUTPUT_BYTES * guesses.len(),
            Self::No(_) => 0,
        }
    }

    /// The position and the size of each output, whether it is shown or not.
    fn sizes(&self) -> impl Iterator<Item = (u32, usize)> {
        let (shown, withheld) = match self {
            Self::Yes(outputs) => (&outputs[..], &[][..]),
            Self::SizesOnly(sizes) => (&[][..], &sizes[..]),
            _ => Default::default(),
        };
        let shown = shown.iter().map(|(position, output)| (*position, output.payload_bytes()));
        shown.chain(withheld.iter().map(|&(position, bytes)| (position, bytes as usize)))
    }

    /// The size of the values that the part outputs, whether they are shown or not.
    pub fn output_bytes(&self) -> usize {
        self.sizes().map(|(_, bytes)| bytes).sum()
    }
}

impl ScriptFailure {
    fn size_bytes(&self) -> usize {
        if let Cause::Error(text) = &self.cause { text.len() } else { 0 }
    }
}

impl Answer {
    /// About what it takes in a reply, or under a token.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Committed(outputs) => Output::size_bytes_of(outputs),
            Self::ScriptFailed(failure) => failure.size_bytes(),
            Self::Stale(snapshots) => snapshots.iter().map(Snapshot::size_bytes).sum(),
            _ => 0,
        }
    }

    /// Whether it ends the request, and so is saved under its token.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Postponed(_) | Self::Stale(_))
    }

    /// Combines the verdicts of all of a transaction's shards.
    pub fn of(verdicts: &[Verdict]) -> Self {
        let (mut outputs, mut due, mut has_sizes_only) = (Vec::new(), Vec::new(), false);
        let (mut rejection, mut guesses) = (None, Vec::new());
        let (mut snapshots, mut failure) = (Vec::new(), None);
        for verdict in verdicts {
            match verdict {
                Verdict::DecidedByToken(answer) => return (**answer).clone(),
                Verdict::No(reason) => {
                    rejection = Some(rejection.map_or(*reason, |least| (*reason).min(least)))
                }
                Verdict::Yes(found) => outputs.extend_from_slice(found),
                Verdict::Due(keys) => due.extend_from_slice(keys),
                Verdict::SizesOnly(_) => has_sizes_only = true,
                Verdict::WrongGuess(better) => guesses.extend_from_slice(better),
                Verdict::Stale(snapshot) => snapshots.push((**snapshot).clone()),
                Verdict::ScriptFailed(failed) => failure = Some(failed.clone()),
            }
        }
        // A part without a verdict might have had a lesser rejection than the others have.
        if !due.is_empty() {
            return Self::Postponed(Box::new(RetryReason::Due(due)));
        }
        if !guesses.is_empty() {
            guesses.sort_unstable();
            guesses.dedup_by_key(|guess| guess.command);
            return Self::Postponed(Box::new(RetryReason::Guesses(guesses)));
        }
        // Whatever else a stale run did or failed to do, it might not have on fresh data.
        if !snapshots.is_empty() {
            return Self::Stale(snapshots.into());
        }
        if let Some(refusal) = rejection.map(Self::Rejected).or(failure.map(Self::ScriptFailed)) {
            return refusal;
        }
        let Some(spare_bytes) =
            MAX_OUTPUT_BYTES.checked_sub(verdicts.iter().map(Verdict::output_bytes).sum())
        else {
            return Self::Rejected(too_large(verdicts));
        };
        if has_sizes_only {
            let quota = |verdict: &Verdict| (verdict.output_bytes() + spare_bytes / verdicts.len()) as u32;
            return Self::Postponed(Box::new(RetryReason::OutputQuotas(
                verdicts.iter().map(quota).collect(),
            )));
        }
        outputs.sort_by_key(|(position, _)| *position);
        Self::Committed(outputs)
    }
}

/// Blames the step with which the outputs pass the limit.
fn too_large(verdicts: &[Verdict]) -> Rejection {
    let mut sizes: Vec<_> = verdicts.iter().flat_map(Verdict::sizes).collect();
    sizes.sort_unstable();
    let mut total_bytes = 0;
    let last = sizes.into_iter().find(|(_, bytes)| {
        total_bytes += bytes;
        total_bytes > MAX_OUTPUT_BYTES
    });
    Rejection::Failed {
        position: last.expect("the outputs pass the limit").0,
        error: StepError::OutputTooLarge,
    }
}
