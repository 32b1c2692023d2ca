//! A hash keeps every field that was acknowledged and no other, while it grows from one record to many pages.
//!
//! Each addition is told the hash's length after it. That orders the additions, and a read of the hash must show a prefix
//! of that order.

use std::collections::BTreeMap;

use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Ending, Operation};
use crate::workload::Intent;

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let mut hashes = BTreeMap::<u64, Vec<&Operation>>::new();
    for operation in operations {
        if let (Intent::AddField { hash }, Ending::Done) = (&operation.intent, operation.ending()) {
            hashes.entry(*hash).or_default().push(operation);
        }
    }
    let violation = |operation: &Operation| {
        let (Intent::AddField { hash } | Intent::ListFields { hash }) = operation.intent else { return None };
        let additions = hashes.get(&hash).map_or(&[][..], Vec::as_slice);
        let flaw = match operation.values() {
            Some(names) => list_fields_flaw(operation, names, additions),
            None => add_field_flaw(operation, additions),
        }?;
        let (id, signed) =
            (operation.id, additions.iter().map(|one| (one.id, place(one))).collect::<Vec<_>>());
        Some(Violation::new(flaw, format!("operation {id} shows it; hash {hash} was signed by {signed:?}")))
    };
    operations.iter().filter_map(violation).collect()
}

/// The hash's length after this addition, if its client received the reply.
fn place(addition: &Operation) -> Option<usize> {
    let [_, Reply::Integer(length)] = addition.results()? else { return Some(0) };
    Some(*length as usize)
}

fn add_field_flaw(addition: &Operation, all: &[&Operation]) -> Option<&'static str> {
    let own = place(addition)?;
    let least = 1 + all.iter().filter(|other| other.ended_us() < addition.began_us()).count();
    let most = all.iter().filter(|other| other.began_us() < addition.ended_us()).count();
    let is_shared = all.iter().any(|other| other.id != addition.id && place(other) == Some(own));
    let is_new = addition.results()?.first() == Some(&Reply::Integer(1));
    (is_shared || !is_new || !(least..=most).contains(&own)).then_some("fields miscounted")
}

fn list_fields_flaw(call: &Operation, names: &[Reply], all: &[&Operation]) -> Option<&'static str> {
    let is_shown = |addition: &&Operation| names.contains(&Reply::Text(addition.id.to_string()));
    let (shown, hidden): (Vec<_>, Vec<_>) = all.iter().copied().partition(is_shown);
    if hidden.iter().any(|addition| addition.ended_us() < call.began_us()) {
        Some("lost field or stale read")
    } else if names.len() > shown.len() || shown.iter().any(|addition| addition.began_us() > call.ended_us())
    {
        Some("field from nowhere")
    } else {
        shown.iter().any(|addition| place(addition) > Some(names.len())).then_some("fields out of order")
    }
}
