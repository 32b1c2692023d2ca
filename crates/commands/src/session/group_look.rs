//! How a blocked `XREADGROUP` finds out with a read whether anything is new to its group.

use skein_data::{
    Answer, Blob, GroupAction, GroupsQuery, Level, Op, Output, Rejection, Step, StepError, StreamId, StreamOp,
};

use crate::error::Error;

/// The reads that stand for the steps of `take`, and fail where those would.
pub(super) fn reads<'a>(take: &'a [Step], group: &Blob, level: Level) -> Vec<(&'a Blob, Op)> {
    let has_peek = level >= Level::THIRD;
    let first = take.iter().map(|Step { key, op, .. }| {
        let action = if has_peek && op.writes() { GroupAction::Peek } else { GroupAction::Check };
        (&key.name, StreamOp::on_group(group.clone(), action).into())
    });
    let ends = take.iter().filter(|step| !has_peek && step.op.writes()).flat_map(|step| {
        [StreamOp::Groups(GroupsQuery::Figures), StreamOp::at_end(true, 1)]
            .map(|op| (&step.key.name, op.into()))
    });
    first.chain(ends).collect()
}

/// What [`GroupAction::Peek`] would have answered, given the answer to the [`reads`] of a level that lacks it. `None` for an error that stands.
pub(super) fn as_peeked(answer: &Result<Answer, Error>, checks: usize, group: &Blob) -> Option<Answer> {
    let is_new = match answer {
        Ok(Answer::Committed(outputs)) => outputs[checks..].chunks(2).any(|pair| {
            let id = |word: &Output| StreamId::parse(word.string()?, 0);
            let own = pair[0].1.items().iter().map(Output::items).find(|row| row[0].string() == Some(group));
            pair[1].1.items().first().and_then(|last| id(&last.items()[0])) > own.and_then(|row| id(&row[3]))
        }),
        // The command itself reads less, and may succeed.
        Ok(Answer::Rejected(Rejection::Failed {
            error: StepError::TooExpensive | StepError::OutputTooLarge,
            ..
        })) => true,
        _ => return None,
    };
    Some(Answer::Committed(vec![(0, Output::flag(is_new))]))
}
