//! The answer to a run, as the answer to its request.

use skein_data::limits::MAX_STEPS;
use skein_data::script::{Cause, ScriptFailure};
use skein_data::{Answer, Rejection, Transaction};

use super::position::{PROCEDURE_CALL, split_position};

pub(super) fn failure(position: u32, cause: Cause) -> Answer {
    Answer::ScriptFailed(Box::new(ScriptFailure { position, cause }))
}

/// Whether a token has saved `answer` while `MSETNX` was no procedure, as in version 0.1.0. Its positions are then the request's own.
/// In a run, only the calls of a Lua script have positions like those.
pub(super) fn is_of_plain_steps(answer: &Answer, program: &Transaction) -> bool {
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
pub(super) fn in_programs_terms(mut answer: Answer) -> Answer {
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
