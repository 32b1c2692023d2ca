//! The answer to a run, as the answer to its request.

use skein_data::limits::MAX_STEPS;
use skein_data::script::{Cause, ScriptFailure};
use skein_data::{Answer, Rejection, Transaction};

use super::position::{PROCEDURE_CALL, split_position};

pub(super) fn failure(position: u32, cause: Cause) -> Answer {
    Answer::ScriptFailed(Box::new(ScriptFailure { position, cause }))
}

/// What `program` gets if an attempt of it has this final answer.
pub(super) fn answer_to(program: &Transaction, answer: Answer) -> Answer {
    match answer {
        _ if program.is_batch() => answers_to_members(program, answer),
        _ if is_of_plain_steps(&answer, program) => answer,
        _ => in_programs_terms(answer),
    }
}

fn answers_to_members(batch: &Transaction, answer: Answer) -> Answer {
    let own = |(member, answer): (Transaction, _)| match member.scripts().next() {
        Some(_) => answer_to(&member, answer),
        None => answer,
    };
    match answer {
        Answer::Batch(answers) => Answer::Batch(batch.members().zip(answers).map(own).collect()),
        Answer::Partial(mut partial) => {
            partial.whole = answers_to_members(batch, partial.whole);
            Answer::Partial(partial)
        }
        // An operator has skipped a fetch, which is no member's answer.
        _ => Answer::Batch(Box::default()),
    }
}

/// Whether a token has saved `answer` while `MSETNX` was no procedure, as in version 0.1.0. Its positions are then the request's own.
/// In a run, only the calls of a Lua script have positions like those.
fn is_of_plain_steps(answer: &Answer, program: &Transaction) -> bool {
    let is_plain = |position: u32| (1..MAX_STEPS as u32).contains(&position);
    program.scripts().all(|eval| eval.is_procedure)
        && program.scripts().any(|eval| eval.source.as_deref() == Some(b"msetnx"))
        && match *answer {
            Answer::Committed(ref outputs) => outputs.iter().any(|&(position, _)| is_plain(position)),
            Answer::Rejected(Rejection::Declined { position } | Rejection::Failed { position, .. }) => {
                is_plain(position)
            }
            _ => false,
        }
}

/// Turns the positions of a run's steps into those of the request's own.
pub(crate) fn in_programs_terms(mut answer: Answer) -> Answer {
    match &mut answer {
        Answer::Committed(outputs) => outputs.retain_mut(|(position, _)| {
            let call;
            (*position, call) = split_position(*position);
            call.is_none()
        }),
        Answer::Partial(partial) => {
            partial.withdrawn.iter_mut().for_each(|position| *position = split_position(*position).0);
            partial.whole = in_programs_terms(partial.whole.clone());
        }
        Answer::ScriptFailed(failure) => failure.position = split_position(failure.position).0,
        Answer::Rejected(rejection) => {
            if let Rejection::Declined { position } | Rejection::Failed { position, .. } = rejection {
                let (step, call) = split_position(*position);
                let call = call.filter(|&call| call != PROCEDURE_CALL);
                *position = call.unwrap_or(step);
                if call.is_some() {
                    return failure(step, Cause::Rejected(*rejection));
                }
            }
        }
        _ => {}
    }
    answer
}

pub(crate) fn is_decline(answer: &Answer) -> bool {
    match answer {
        Answer::ScriptFailed(failure) => {
            matches!(failure.cause, Cause::Rejected(Rejection::Declined { .. }) | Cause::Declined(_))
        }
        _ => matches!(answer, Answer::Rejected(Rejection::Declined { .. })),
    }
}
