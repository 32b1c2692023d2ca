//! Outcomes are definite: each operation, taken alone, got one answer and kept it.

use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Answer, Ending, Operation};
use crate::scripts::ListScript;
use crate::workload::Intent;

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let violation = |operation: &Operation| {
        let answers: Vec<_> = operation.answers().collect();
        Some(Violation::new(
            flaw(operation, &answers)?,
            format!("operation {} got {answers:?}", operation.id),
        ))
    };
    operations.iter().filter_map(violation).collect()
}

fn flaw(operation: &Operation, answers: &[Answer]) -> Option<&'static str> {
    let impossible = |answer: &Answer| match answer {
        Answer::Declined(_) => !matches!(operation.intent, Intent::Book(_) | Intent::Hold { .. }),
        Answer::Unexpected(_) => true,
        answer => match &operation.intent {
            Intent::Script(script) => !can_answer(script, *answer),
            _ => matches!(answer, Answer::Raised(_)),
        },
    };
    let verdicts: Vec<_> = answers.iter().copied().filter(|answer| answer.is_verdict()).collect();
    // With nothing watched, only an `OUTCOME` that closed the token explains a null.
    let before_any_outcome = operation.exchanges.iter().take_while(|sent| sent.verb() != "OUTCOME").count();
    let watches = operation.intent.watches();
    if answers.iter().any(impossible) {
        Some("unexpected reply")
    } else if operation.ending() == Ending::Unknown && !operation.is_bare_script() {
        Some("unknown outcome")
    } else if verdicts.iter().any(|one| verdicts.iter().any(|other| !agree(*one, *other))) {
        Some("changed answer")
    } else if !watches && answers[..before_any_outcome].contains(&Answer::Conflict) {
        Some("conflict with nothing")
    } else {
        None
    }
}

/// A script ends as it was told to, and shows every list that it must have read.
fn can_answer(script: &ListScript, answer: Answer) -> bool {
    let is_whole = |values: &[Reply]| {
        let missing = values.iter().position(|value| *value == Reply::Null).filter(|_| script.only_reads());
        !script.raises && values.len() == missing.map_or(script.lists.len(), |at| at + 1)
    };
    match answer {
        Answer::Raised(seen) => script.raises && seen.split('|').count() == script.lists.len(),
        Answer::Values(values) => is_whole(values),
        Answer::Committed(Some(replies)) => matches!(replies, [_, Reply::Array(values)] if is_whole(values)),
        Answer::Committed(None) => !script.raises,
        _ => true,
    }
}

/// `OUTCOME` says less than `EXEC` does, but may not say otherwise.
fn agree(one: Answer, other: Answer) -> bool {
    match (one, other) {
        (Answer::Committed(Some(one)), Answer::Committed(Some(other))) => one == other,
        (Answer::Committed(_), Answer::Committed(_)) => true,
        (Answer::Committed(_), _) | (_, Answer::Committed(_)) => false,
        (Answer::Aborted, _) | (_, Answer::Aborted) => true,
        _ => one == other,
    }
}
