//! History is strictly serializable: the operations on lists, put into Elle's format for `adya` to judge.

use std::collections::HashSet;
use std::time::Duration;

use serde_json::{Value, json};
use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Answer, Ending, Operation};
use crate::workload::{Intent, Step};

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let history = match adya::History::from_json(&elle_history(operations)) {
        Ok(history) => history,
        Err(error) => return vec![Violation::new("unreadable history", error.to_string())],
    };
    let models = vec!["strict-serializable".to_owned()];
    let options = adya::Opts { models, timeout: Duration::from_secs(10), ..adya::Opts::default() };
    let report = adya::check(&history, adya::Workload::ListAppend, &options);
    let anomalies = report.anomalies.values().flatten();
    let mut violations: Vec<_> =
        anomalies.map(|found| Violation::new(&found.kind, found.explanation.clone())).collect();
    if report.valid != adya::Valid::True && violations.is_empty() {
        violations
            .push(Violation::new("undecided", "the checker could not vouch for the history".to_owned()));
    }
    violations.extend(garbage(operations));
    violations
}

/// Reads of elements that nobody appended to that list. `adya` lets these pass.
fn garbage(operations: &[Operation]) -> Vec<Violation> {
    let all_steps = || {
        let of = |operation| steps(operation).into_iter().flatten().map(move |step| (operation, step));
        operations.iter().flat_map(of)
    };
    let appended = |(_, (step, _))| match step {
        Step::Append { list, element } => Some((list, Some(element))),
        Step::Read { .. } => None,
    };
    let appended: HashSet<_> = all_steps().filter_map(appended).collect();
    let violation = |(operation, (step, found)): (&Operation, (Step, Option<Reply>))| {
        let (Step::Read { list }, Some(found)) = (step, found) else { return None };
        let stray =
            elements(&found).into_iter().find(|element| !appended.contains(&(list, element.as_u64())))?;
        Some(Violation::new("garbage", format!("operation {} found {stray} in list {list}", operation.id)))
    };
    all_steps().filter_map(violation).collect()
}

/// One JSON object to a line, in order of time. `operation` leads back to the record.
pub fn elle_history(operations: &[Operation]) -> String {
    let mut events = Vec::new();
    for operation in operations {
        let Some(steps) = steps(operation) else { continue };
        let asked: Vec<_> = steps.iter().map(|(step, _)| micro_operation(*step, None)).collect();
        // Of a commit that only `OUTCOME` told of, the appends are known and the reads are not.
        let known =
            steps.iter().filter(|(step, found)| found.is_some() || matches!(step, Step::Append { .. }));
        // A script's error is held to the same as any read.
        let ending = if raised(operation).is_some() { Ending::Done } else { operation.ending() };
        let (kind, value) = match ending {
            Ending::Done => {
                ("ok", known.map(|(step, found)| micro_operation(*step, found.as_ref())).collect())
            }
            Ending::Rejected | Ending::Dropped => ("fail", asked.clone()),
            Ending::Unknown => ("info", asked.clone()),
        };
        events.push((operation.began_us(), operation, "invoke", asked));
        events.push((operation.ended_us(), operation, kind, value));
    }
    events.sort_by_key(|(time_us, ..)| *time_us);
    let line = |(index, (time_us, operation, kind, value)): (usize, (u64, &Operation, &str, Vec<Value>))| {
        let (time_ns, Operation { id, client, .. }) = (time_us * 1000, operation);
        let event = json!({
            "index": index, "time": time_ns, "process": client, "type": kind, "f": "txn", "value": value,
            "operation": id,
        });
        format!("{event}\n")
    };
    events.into_iter().enumerate().map(line).collect()
}

/// An operation's steps on lists, each with its reply if the client saw one.
fn steps(operation: &Operation) -> Option<Vec<(Step, Option<Reply>)>> {
    let reads = |lists: &[u64]| lists.iter().map(|&list| Step::Read { list }).collect::<Vec<_>>();
    let in_error = raised(operation);
    let (steps, replies) = match &operation.intent {
        Intent::Read { lists } => (reads(lists), operation.values()),
        Intent::Transact { steps } => (steps.clone(), operation.results()),
        // `WATCH` promises that what was read still stood at the commit, and so the write was an append.
        Intent::Rewrite { lists, element } => {
            let append = Step::Append { list: lists[0], element: *element };
            ([reads(lists), vec![append]].concat(), operation.values())
        }
        // What it writes before its error counts as nobody's, and so is garbage to whoever finds it.
        Intent::Script(script) if script.raises => (reads(&script.lists), in_error.as_deref()),
        Intent::Script(script) => {
            let written = script.lists.iter().zip(&script.elements);
            let appends = written.map(|(&list, &element)| Step::Append { list, element }).collect();
            let replies = match operation.results() {
                Some([Reply::Array(values)]) => Some(&values[..]),
                _ => operation.values(),
            };
            ([reads(&script.lists), appends].concat(), replies)
        }
        _ => return None,
    };
    let reply = |at| replies.and_then(|all| all.get(at)).cloned();
    Some(steps.into_iter().enumerate().map(|(at, step)| (step, reply(at))).collect())
}

/// The lists that a script's error has shown.
fn raised(operation: &Operation) -> Option<Vec<Reply>> {
    let seen = operation
        .answers()
        .find_map(|answer| if let Answer::Raised(seen) = answer { Some(seen) } else { None });
    Some(seen?.split('|').map(|list| Reply::Text(list.into())).collect())
}

fn micro_operation(step: Step, found: Option<&Reply>) -> Value {
    match (step, found) {
        (Step::Append { list, element }, _) => json!(["append", list, element]),
        (Step::Read { list }, None) => json!(["r", list, null]),
        (Step::Read { list }, Some(reply)) => json!(["r", list, elements(reply)]),
    }
}

/// Whatever is no element becomes one that nobody appended, and so cannot pass unnoticed.
fn elements(reply: &Reply) -> Vec<Value> {
    let element = |text: &str| match text.strip_suffix(',').map(str::parse::<u64>) {
        Some(Ok(element)) => json!(element),
        _ => json!(text),
    };
    match reply {
        Reply::Null => Vec::new(),
        Reply::Text(list) => list.split_inclusive(',').map(element).collect(),
        other => vec![json!(format!("{other:?}"))],
    }
}
