//! Bookings are whole, single, lasting and truthfully declined.
//!
//! Seats are never given back and wallets only fall. So the seats in a ledger say which bookings it includes,
//! and those bookings say exactly what every other number in it must be.

use std::collections::BTreeMap;

use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Answer, Ending, Operation};
use crate::workload::{Booking, CREDIT, Intent, SEAT_CONDITION, SEATS, WALLET_CONDITION, WALLETS};

/// The committed bookings of one departure.
type Sales<'a> = [(&'a Operation, Booking)];

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let mut sales = BTreeMap::<u64, Vec<_>>::new();
    for operation in operations {
        if let (Intent::Book(booking), Ending::Done) = (&operation.intent, operation.ending()) {
            sales.entry(booking.departure).or_default().push((operation, *booking));
        }
    }
    let violation = |operation: &Operation| {
        let (Intent::Book(Booking { departure, .. }) | Intent::Ledger { departure }) = operation.intent
        else {
            return None;
        };
        let sales = sales.get(&departure).map_or(&[][..], Vec::as_slice);
        let flaw = match operation.intent {
            Intent::Book(booking) => booking_flaw(operation, booking, sales),
            _ => ledger_flaw(operation, operation.values()?, sales),
        }?;
        let sold: Vec<_> = sales.iter().map(|(sale, _)| sale.id).collect();
        let (id, answers) = (operation.id, operation.answers().collect::<Vec<_>>());
        Some(Violation::new(
            flaw,
            format!("operation {id} got {answers:?}; departure {departure} sold {sold:?}"),
        ))
    };
    operations.iter().filter_map(violation).collect()
}

fn booking_flaw(operation: &Operation, booking: Booking, sales: &Sales) -> Option<&'static str> {
    let others = || sales.iter().filter(|(sale, _)| sale.id != operation.id);
    let rivals = || others().filter(|(_, other)| other.seat == booking.seat).map(|(sale, _)| *sale);
    let spent_by = |time_us| -> i64 {
        let earlier =
            others().filter(|(sale, other)| other.wallet == booking.wallet && sale.began_us() < time_us);
        earlier.map(|(_, other)| other.fare).sum()
    };
    if operation.ending() == Ending::Done {
        let overdrawn = (spent_by(u64::MAX) + booking.fare > CREDIT).then_some("overdrawn wallet");
        return rivals().next().map(|_| "seat sold twice").or(overdrawn);
    }
    let declined = |answer| if let Answer::Declined(position) = answer { Some(position) } else { None };
    let truthful = match operation.answers().find_map(declined)? {
        SEAT_CONDITION => rivals().any(|rival| rival.began_us() < operation.ended_us()),
        // The first false condition is the one reported, so this also says that the seat was free.
        WALLET_CONDITION => {
            spent_by(operation.ended_us()) + booking.fare > CREDIT
                && rivals().all(|rival| rival.ended_us() > operation.began_us())
        }
        _ => false,
    };
    (!truthful).then_some("false decline")
}

fn ledger_flaw(read: &Operation, values: &[Reply], sales: &Sales) -> Option<&'static str> {
    let (seats, numbers) = values.split_at(SEATS);
    let is_shown =
        |(sale, booking): &&(&Operation, Booking)| seats[booking.seat] == Reply::Text(sale.id.to_string());
    let (shown, hidden): (Vec<_>, Vec<_>) = sales.iter().partition(is_shown);
    if hidden.iter().any(|(sale, _)| sale.ended_us() < read.began_us()) {
        return Some("lost booking or stale read");
    }
    let taken = seats.iter().filter(|seat| **seat != Reply::Null).count();
    if taken > shown.len() || shown.iter().any(|(sale, _)| sale.began_us() > read.ended_us()) {
        return Some("booking from nowhere");
    }
    if hidden.iter().any(|(earlier, _)| shown.iter().any(|(later, _)| earlier.ended_us() < later.began_us()))
    {
        return Some("bookings out of order");
    }
    let mut expected = [0; WALLETS + 2];
    for (_, Booking { wallet, fare, .. }) in &shown {
        expected[*wallet] -= fare;
        expected[WALLETS] += fare;
        expected[WALLETS + 1] += 1;
    }
    let expected =
        expected.map(|number| if number == 0 { Reply::Null } else { Reply::Text(number.to_string()) });
    (numbers != expected).then_some("partial or doubled booking")
}
