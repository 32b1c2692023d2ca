//! A shard's verdict on its part, and how the verdicts of all shards combine into the client's answer.

use serde::{Deserialize, Serialize};

use crate::failure::ScriptFailure;
use crate::limits::MAX_OUTPUT_BYTES;
use crate::output::OUTPUT_BYTES;
use crate::record::Snapshot;
use crate::{Answer, Blob, Due, Guess, Output, Rejection, RetryReason, ShardId, StepError};

/// The result of certifying one shard's part.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The part can commit, with these outputs.
    Yes(Vec<(u32, Output)>),
    /// The part cannot commit.
    No(Rejection),
    /// The token decides the answer, whatever the other shards say. No step runs.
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
    /// The part belongs to a batch.
    Batch(Box<BatchVerdict>),
    /// The token is too old, whatever the other shards say, and has no record that tells so. No step runs. The answer is
    /// saved, because a copy that is ordered later may have been given lower floors.
    TokenTooOld,
    /// The shard no longer serves all the part's keys and tokens. No step runs, and no token is looked at.
    Moved,
    /// No shard's verdict. A decision is encoded with one of these behind its verdicts for each encoded part that its decider has
    /// replaced. It needs level 4.
    Revision(Box<(ShardId, Blob)>),
}

/// The result of certifying one shard's part of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchVerdict {
    /// The members that have run on this shard, in order.
    pub members: Vec<MemberVerdict>,
    /// The index of the first member that this shard has not run, if there is one.
    pub end: Option<u32>,
}

/// One shard's verdict on one member of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberVerdict {
    /// The member's index in the batch.
    pub index: u32,
    /// Its verdict, on the assumption that the earlier members with a yes from this shard commit.
    pub verdict: Verdict,
    /// The first later member that has read its writes on this shard.
    pub first_reader: Option<u32>,
}

impl Verdict {
    /// Regroups the shards' verdicts on a batch: for each member before the batch's end, the verdicts of its shards.
    pub fn by_member(verdicts: &[Self]) -> Vec<Vec<Self>> {
        let (mut members, mut end) = (Vec::new(), u32::MAX);
        for verdict in verdicts {
            // Some keys are due or have moved, which postpones the whole batch.
            let Self::Batch(batch) = verdict else { return Vec::new() };
            members.extend(&batch.members);
            end = end.min(batch.end.unwrap_or(u32::MAX));
        }
        members.sort_by_key(|member| member.index);
        let mut by_member = Vec::new();
        for shards in members.chunk_by(|one, next| one.index == next.index) {
            let verdicts: Vec<_> = shards.iter().map(|shard| shard.verdict.clone()).collect();
            let answer = Answer::of(&verdicts);
            if shards[0].index >= end || !answer.is_final() {
                break;
            }
            // A token that repeats a commit does not have it applied again.
            let is_applied = matches!(answer, Answer::Committed(_))
                && verdicts.iter().all(|verdict| matches!(verdict, Self::Yes(_)));
            if !is_applied {
                end = shards.iter().filter_map(|shard| shard.first_reader).fold(end, u32::min);
            }
            by_member.push(verdicts);
        }
        by_member
    }

    /// The records that it brings if its part, or a member of that, is stale.
    #[inline]
    pub fn staleness(&self) -> Option<&Snapshot> {
        match self {
            Self::Stale(snapshot) => Some(snapshot),
            Self::Batch(batch) => batch.members.last()?.verdict.staleness(),
            _ => None,
        }
    }

    /// Whether the steps of a transaction with these verdicts take effect. They do not if its token repeats a commit.
    pub fn are_applied(verdicts: &[Self]) -> bool {
        verdicts.iter().all(|verdict| matches!(verdict, Self::Yes(_)))
            && matches!(Answer::of(verdicts), Answer::Committed(_))
    }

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
            Self::Due(keys) => keys.iter().map(|due| OUTPUT_BYTES + due.key.name.len()).sum(),
            Self::SizesOnly(sizes) => OUTPUT_BYTES * sizes.len(),
            Self::WrongGuess(guesses) => OUTPUT_BYTES * guesses.len(),
            Self::Batch(batch) => batch.members.iter().map(|it| OUTPUT_BYTES + it.verdict.size_bytes()).sum(),
            Self::No(_) | Self::TokenTooOld | Self::Moved | Self::Revision(_) => 0,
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

impl Answer {
    /// About what it takes in a reply, or under a token.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Committed(outputs) => Output::size_bytes_of(outputs),
            Self::ScriptFailed(failure) => failure.size_bytes(),
            Self::Batch(answers) => answers.iter().map(|answer| OUTPUT_BYTES + answer.size_bytes()).sum(),
            Self::Partial(partial) => partial.whole.size_bytes(),
            Self::WithLayout(saved) => saved.0.len() + saved.1.size_bytes(),
            Self::Stale(snapshots) => snapshots.iter().map(Snapshot::size_bytes).sum(),
            _ => 0,
        }
    }

    /// Whether it ends the request, and so is saved under its token.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Postponed(_) | Self::Stale(_))
    }

    /// Combines the verdicts of all of a transaction's shards.
    #[inline]
    pub fn of(verdicts: &[Verdict]) -> Self {
        match verdicts.iter().all(|verdict| matches!(verdict, Verdict::Yes(outputs) if outputs.is_empty())) {
            true => Self::Committed(Vec::new()),
            false => Self::combine(verdicts),
        }
    }

    /// A decline has the same rank with a name as without.
    fn of_rejection(least: Rejection, verdicts: &[Verdict]) -> Self {
        let named = verdicts.iter().find_map(|verdict| match verdict {
            Verdict::ScriptFailed(failed) if failed.named_decline() == Some(least) => Some(failed.clone()),
            _ => None,
        });
        named.map_or(Self::Rejected(least), Self::ScriptFailed)
    }

    /// A batch whose first member is stale is stale as a whole. The records for a later member may show writes that were never made.
    fn of_batch(verdicts: &[Verdict]) -> Self {
        let answers: Box<[_]> = Verdict::by_member(verdicts).iter().map(|shards| Self::of(shards)).collect();
        let of_first = |verdict: &Verdict| match verdict {
            Verdict::Batch(batch) => {
                batch.members.first().filter(|it| it.index == 0)?.verdict.staleness().cloned()
            }
            _ => None,
        };
        let snapshots: Box<[_]> =
            verdicts.iter().filter(|_| answers.is_empty()).filter_map(of_first).collect();
        if snapshots.is_empty() { Self::Batch(answers) } else { Self::Stale(snapshots) }
    }

    fn combine(verdicts: &[Verdict]) -> Self {
        let (mut outputs, mut due, mut has_sizes_only) = (Vec::new(), Vec::new(), false);
        let (mut rejection, mut guesses) = (None, Vec::new());
        let (mut snapshots, mut failure, mut is_batch) = (Vec::new(), None, false);
        for verdict in verdicts {
            match verdict {
                Verdict::DecidedByToken(answer) => return (**answer).clone(),
                Verdict::TokenTooOld => return Self::TokenExpired,
                Verdict::No(reason) => {
                    rejection = Some(rejection.map_or(*reason, |least| (*reason).min(least)))
                }
                Verdict::Yes(found) => outputs.extend_from_slice(found),
                Verdict::Due(keys) => due.extend_from_slice(keys),
                Verdict::SizesOnly(_) => has_sizes_only = true,
                Verdict::WrongGuess(better) => guesses.extend_from_slice(better),
                Verdict::Stale(snapshot) => snapshots.push((**snapshot).clone()),
                Verdict::ScriptFailed(failed) if let Some(reason) = failed.named_decline() => {
                    rejection = Some(rejection.map_or(reason, |least| reason.min(least)))
                }
                Verdict::ScriptFailed(failed) => failure = Some(failed.clone()),
                Verdict::Batch(_) => is_batch = true,
                Verdict::Moved | Verdict::Revision(_) => {}
            }
        }
        if verdicts.contains(&Verdict::Moved) {
            return Self::Postponed(Box::new(RetryReason::Moved));
        }
        // Expiry comes first: a part that met a due key might have a rejection that outranks those of the other parts.
        if !due.is_empty() {
            return Self::Postponed(Box::new(RetryReason::Due(due)));
        }
        if is_batch {
            return Self::of_batch(verdicts);
        }
        if !guesses.is_empty() {
            return Self::Postponed(Box::new(RetryReason::Guesses(guesses)));
        }
        // Staleness outranks any failure, because the script might not have failed on fresh data.
        if !snapshots.is_empty() {
            return Self::Stale(snapshots.into());
        }
        if let Some(refusal) =
            rejection.map(|least| Self::of_rejection(least, verdicts)).or(failure.map(Self::ScriptFailed))
        {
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

/// As [`Answer::of`] for a transaction of one shard, without copying its outputs.
impl From<Verdict> for Answer {
    fn from(verdict: Verdict) -> Self {
        let fits = verdict.output_bytes() <= MAX_OUTPUT_BYTES;
        match verdict {
            Verdict::Yes(outputs) if fits && outputs.is_sorted_by_key(|(position, _)| *position) => {
                Self::Committed(outputs)
            }
            other => Self::of(&[other]),
        }
    }
}

/// The rejection that names the step at which the outputs exceed the limit.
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
