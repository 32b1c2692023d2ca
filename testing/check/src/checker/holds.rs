//! A hold lasts for its lifetime, and then ends once and for everybody.
//!
//! How late it may end depends on how long its shard was down, which the record does not say.

use std::collections::BTreeMap;

use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Answer, Ending, Operation};
use crate::workload::{HOLD_MS, Intent};

/// A shard's time is in whole milliseconds, and never runs ahead.
const SHORTEST_US: u64 = (HOLD_MS - 1) * 1_000;

/// The answered operations on one seat.
#[derive(Default)]
struct Seat<'a> {
    holds: Vec<&'a Operation>,
    declines: Vec<&'a Operation>,
    looks: Vec<(&'a Operation, &'a Reply)>,
}

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let mut seats = BTreeMap::<u64, Seat>::new();
    for operation in operations {
        let (Intent::Hold { seat } | Intent::Look { seat }) = operation.intent else { continue };
        let seat = seats.entry(seat).or_default();
        match operation.values() {
            Some([found]) => seat.looks.push((operation, found)),
            _ if operation.ending() == Ending::Done => seat.holds.push(operation),
            _ if operation.answers().any(|answer| matches!(answer, Answer::Declined(_))) => {
                seat.declines.push(operation)
            }
            _ => {}
        }
    }
    let violation = |(number, seat): (&u64, &Seat)| {
        let (flaw, operation) =
            seat.stray().or_else(|| seat.holds.iter().find_map(|hold| seat.flaw(hold)))?;
        let holds: Vec<_> = seat.holds.iter().map(|hold| hold.id).collect();
        Some(Violation::new(
            flaw,
            format!("operation {} shows it; seat {number} was held by {holds:?}", operation.id),
        ))
    };
    seats.iter().filter_map(violation).collect()
}

fn shows(found: &Reply, hold: &Operation) -> bool {
    *found == Reply::Text(hold.id.to_string())
}

impl Seat<'_> {
    /// An answer that no hold explains.
    fn stray(&self) -> Option<(&'static str, &Operation)> {
        let begun = |by_us| self.holds.iter().filter(move |hold| hold.began_us() < by_us);
        let look = self.looks.iter().find(|(look, found)| {
            **found != Reply::Null && !begun(look.ended_us()).any(|hold| shows(found, hold))
        });
        let decline = self.declines.iter().find(|decline| begun(decline.ended_us()).next().is_none());
        look.map(|(look, _)| ("hold from nowhere", *look))
            .or(decline.map(|decline| ("false decline", *decline)))
    }

    fn flaw(&self, hold: &Operation) -> Option<(&'static str, &Operation)> {
        let is_in_time =
            |other: &Operation, hold: &Operation| other.ended_us() < hold.began_us() + SHORTEST_US;
        let mut rivals = self.holds.iter().copied().filter(|rival| rival.id != hold.id);
        let misses = self.looks.iter().filter(|(_, found)| !shows(found, hold)).map(|(look, _)| *look);
        let gone = misses.chain(rivals.clone()).filter(|other| other.began_us() > hold.ended_us());
        if let Some(rival) = rivals.find(|rival| is_in_time(rival, hold) && is_in_time(hold, rival)) {
            return Some(("seat held twice", rival));
        }
        let first_gone = gone.min_by_key(|other| other.ended_us())?;
        if is_in_time(first_gone, hold) {
            return Some(("hold ended early", first_gone));
        }
        let revived = |(look, found): &&(&Operation, &Reply)| {
            shows(found, hold) && look.began_us() > first_gone.ended_us()
        };
        self.looks.iter().find(revived).map(|(look, _)| ("hold came back", *look))
    }
}
