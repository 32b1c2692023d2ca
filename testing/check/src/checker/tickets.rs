//! An offer is taken at most once. Whoever takes it has read it under `WATCH`, so the key must still hold it at the commit.

use std::collections::BTreeMap;

use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Ending, Operation};
use crate::workload::Intent;

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let mut takers = BTreeMap::new();
    let violation = |take: &Operation| {
        let [Reply::Text(offer)] = take.values()? else { return None };
        if let Some(other) = takers.insert(offer.clone(), take.id) {
            let evidence = format!("operations {other} and {} both took offer {offer}", take.id);
            return Some(Violation::new("ticket taken twice", evidence));
        }
        let deleted = take.results().filter(|results| *results != [Reply::Integer(1)])?;
        let evidence = format!("operation {} read offer {offer}, and its DEL got {deleted:?}", take.id);
        Some(Violation::new("watched key changed", evidence))
    };
    let has_taken = |operation: &&Operation| {
        matches!(operation.intent, Intent::Take { .. }) && operation.ending() == Ending::Done
    };
    operations.iter().filter(has_taken).filter_map(violation).collect()
}
