//! A hash keeps every field that was acknowledged and no other, while it grows from one record to many pages.
//!
//! Each signature is told how many the roll had with it. So they have an order, and a read of the roll must show
//! the first so many.

use std::collections::BTreeMap;

use skein_cluster::resp::Reply;

use super::Violation;
use crate::record::{Ending, Operation};
use crate::workload::Intent;

pub fn judge(operations: &[Operation]) -> Vec<Violation> {
    let mut rolls = BTreeMap::<u64, Vec<&Operation>>::new();
    for operation in operations {
        if let (Intent::Sign { roll }, Ending::Done) = (&operation.intent, operation.ending()) {
            rolls.entry(*roll).or_default().push(operation);
        }
    }
    let violation = |operation: &Operation| {
        let (Intent::Sign { roll } | Intent::Call { roll }) = operation.intent else { return None };
        let signatures = rolls.get(&roll).map_or(&[][..], Vec::as_slice);
        let flaw = match operation.values() {
            Some(names) => call_flaw(operation, names, signatures),
            None => signature_flaw(operation, signatures),
        }?;
        let (id, signed) =
            (operation.id, signatures.iter().map(|one| (one.id, place(one))).collect::<Vec<_>>());
        Some(Violation::new(flaw, format!("operation {id} shows it; roll {roll} was signed by {signed:?}")))
    };
    operations.iter().filter_map(violation).collect()
}

/// How many fields the roll had with this signature, if its client heard that.
fn place(signature: &Operation) -> Option<usize> {
    let [_, Reply::Integer(length)] = signature.results()? else { return Some(0) };
    Some(*length as usize)
}

fn signature_flaw(signature: &Operation, all: &[&Operation]) -> Option<&'static str> {
    let own = place(signature)?;
    let least = 1 + all.iter().filter(|other| other.ended_us() < signature.began_us()).count();
    let most = all.iter().filter(|other| other.began_us() < signature.ended_us()).count();
    let is_shared = all.iter().any(|other| other.id != signature.id && place(other) == Some(own));
    let is_new = signature.results()?.first() == Some(&Reply::Integer(1));
    (is_shared || !is_new || !(least..=most).contains(&own)).then_some("fields miscounted")
}

fn call_flaw(call: &Operation, names: &[Reply], all: &[&Operation]) -> Option<&'static str> {
    let is_shown = |signature: &&Operation| names.contains(&Reply::Text(signature.id.to_string()));
    let (shown, hidden): (Vec<_>, Vec<_>) = all.iter().copied().partition(is_shown);
    if hidden.iter().any(|signature| signature.ended_us() < call.began_us()) {
        Some("lost field or stale read")
    } else if names.len() > shown.len()
        || shown.iter().any(|signature| signature.began_us() > call.ended_us())
    {
        Some("field from nowhere")
    } else {
        shown.iter().any(|signature| place(signature) > Some(names.len())).then_some("fields out of order")
    }
}
