//! Checks of one train's record against itself and real time.
//!
//! Each request took effect at some moment between its sending and its answer. A seat changes once, from free
//! to sold, and a fare goes through known values in a known order, so for every answer it can be said exactly
//! whether such a moment exists.

use crate::clock::Micros;
use crate::record::{Attempt, End, FareChange, Findings, NEVER, TrainRecord, Violation};
use crate::workload::Railway;

/// A train's attempts, with those for one seat next to each other.
pub(super) fn by_seat(train: &TrainRecord) -> Vec<&Attempt> {
    let mut attempts: Vec<_> = train.attempts.iter().collect();
    attempts.sort_by_cached_key(|attempt| attempt.booking.seat);
    attempts
}

/// Cuts the result of [`by_seat`] into the attempts for each seat.
pub(super) fn seats<'a, 'r>(by_seat: &'a [&'r Attempt]) -> impl Iterator<Item = &'a [&'r Attempt]> {
    by_seat.chunk_by(|a, b| a.booking.seat == b.booking.seat)
}

pub(super) fn check(railway: &Railway, train: &TrainRecord, by_seat: &[&Attempt], findings: &mut Findings) {
    let tag = railway.trains[train.train].tag;
    if train.fares.iter().any(|change| change.acknowledged_us == NEVER) {
        findings.add(Violation::UnknownOutcome, || format!("a change of {}", railway.keys.fare(tag)));
    }
    for rivals in seats(by_seat) {
        let winner = rivals.iter().find(|attempt| attempt.end == End::Booked).copied();
        for attempt in rivals {
            let faults = match railway.plan.style.is_script() {
                true => [script_seat_fault(attempt, winner), script_fare_fault(attempt, &train.fares)],
                false => [seat_fault(attempt, winner), fare_fault(attempt, &train.fares)],
            };
            for (violation, what) in faults.into_iter().flatten() {
                let key = railway.keys.booking(tag, attempt.booking.id);
                findings.add(violation, || format!("{key} {what}: {attempt:?}"));
            }
        }
    }
}

type Fault = Option<(Violation, &'static str)>;

fn seat_fault(attempt: &Attempt, winner: Option<&Attempt>) -> Fault {
    let read_as_free = attempt.read_us != NEVER && !matches!(attempt.end, End::SeatHeldBy(_));
    sale_fault(attempt, winner, read_as_free)
}

/// A script requires the seat before the money, so a decline over the wallet says that the seat was free.
fn script_seat_fault(attempt: &Attempt, winner: Option<&Attempt>) -> Fault {
    sale_fault(attempt, winner, attempt.end == End::WalletShort)
}

fn sale_fault(attempt: &Attempt, winner: Option<&Attempt>, read_as_free: bool) -> Fault {
    let rival = winner.filter(|winner| !std::ptr::eq(*winner, attempt));
    let sent_by = |moment: Micros| rival.filter(|rival| rival.read_us <= moment);
    match attempt.end {
        End::Booked if rival.is_some() => Some((Violation::SeatSoldTwice, "got a seat that another got too")),
        End::SeatHeldBy(holder)
            if sent_by(attempt.read_us).is_none_or(|rival| rival.booking.id != holder) =>
        {
            Some((Violation::FalseDecline, "found a rider in the seat who had not bought it"))
        }
        End::SeatTaken if sent_by(attempt.ended_us).is_none() => {
            Some((Violation::FalseDecline, "was declined a seat that nobody had bought"))
        }
        _ if read_as_free && rival.is_some_and(|rival| rival.ended_us < attempt.began_us) => {
            Some((Violation::StaleRead, "read the seat as free after its sale was acknowledged"))
        }
        _ => None,
    }
}

fn fare_fault(attempt: &Attempt, fares: &[FareChange]) -> Fault {
    if attempt.read_us == NEVER {
        return None;
    }
    let is_as_read = |change: &FareChange| change.fare == attempt.fare;
    let at_commit = current_between(fares, attempt.read_us, attempt.ended_us);
    if !current_between(fares, attempt.began_us, attempt.read_us).iter().any(is_as_read) {
        Some((Violation::StaleRead, "read a fare that was not current"))
    } else if attempt.end == End::Booked && !at_commit.iter().any(is_as_read) {
        Some((Violation::StaleRead, "was booked at a fare that had been replaced"))
    } else if attempt.end == End::FareChanged && at_commit.iter().all(is_as_read) {
        Some((Violation::FalseDecline, "was declined over a fare that had not changed"))
    } else {
        None
    }
}

fn script_fare_fault(attempt: &Attempt, fares: &[FareChange]) -> Fault {
    let is_current = || possible_fares(attempt, fares).any(|fare| fare == attempt.fare);
    (attempt.end == End::Booked && !is_current())
        .then_some((Violation::StaleRead, "was booked at a fare that was not current"))
}

/// The fares that an attempt's script may have read.
pub(super) fn possible_fares(attempt: &Attempt, fares: &[FareChange]) -> impl Iterator<Item = u8> {
    current_between(fares, attempt.read_us, attempt.ended_us).iter().map(|change| change.fare)
}

/// The fares that may have been current at some moment between `from_us` and `to_us`: from the last one
/// surely in force at the start, to the last one sent by the end.
fn current_between(fares: &[FareChange], from_us: Micros, to_us: Micros) -> &[FareChange] {
    let first = fares.partition_point(|change| change.acknowledged_us < from_us).saturating_sub(1);
    &fares[first..fares.partition_point(|change| change.sent_us <= to_us)]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Booking;

    fn attempt(id: u32, fare: u8, [began_us, read_us, ended_us]: [Micros; 3], end: End) -> Attempt {
        let booking = Booking { id, seat: 0, wallet: 0, points: 0, due_us: 0 };
        Attempt { booking, round: 0, fare, began_us, read_us, ended_us, end }
    }

    const FARES: [FareChange; 2] = [
        FareChange { fare: 20, sent_us: 0, acknowledged_us: 0 },
        FareChange { fare: 30, sent_us: 100, acknowledged_us: 110 },
    ];

    #[test]
    fn a_script_may_charge_exactly_the_fares_that_may_have_been_current() {
        for (fare, sent_us, ended_us, is_stale) in [
            (20, 110, 120, false),
            (30, 90, 100, false),
            (20, 111, 120, true),
            (30, 90, 99, true),
            (0, 90, NEVER, true),
        ] {
            let fault =
                script_fare_fault(&attempt(0, fare, [sent_us, sent_us, ended_us], End::Booked), &FARES);
            assert_eq!(fault.is_some(), is_stale, "{fare} {sent_us} {ended_us}");
        }
    }

    #[test]
    fn a_script_is_declined_over_the_seat_exactly_if_it_may_have_been_sold() {
        let winner = attempt(7, 20, [100, 100, 110], End::Booked);
        for (sent_us, ended_us, end, expected) in [
            (111, 120, End::SeatTaken, None),
            (111, 120, End::Refused, None),
            (90, 100, End::SeatTaken, None),
            (110, 120, End::WalletShort, None),
            (90, 99, End::SeatTaken, Some(Violation::FalseDecline)),
            (111, 120, End::WalletShort, Some(Violation::StaleRead)),
            (111, 120, End::Booked, Some(Violation::SeatSoldTwice)),
        ] {
            let fault = script_seat_fault(&attempt(8, 0, [sent_us, sent_us, ended_us], end), Some(&winner));
            assert_eq!(fault.map(|(violation, _)| violation), expected, "{sent_us} {ended_us} {end:?}");
        }
    }

    #[test]
    fn a_fare_may_be_seen_exactly_while_it_may_be_current() {
        for (fare, times, end, expected) in [
            (20, [105, 106, 120], End::Booked, None),
            (30, [90, 100, 101], End::Booked, None),
            (20, [90, 95, 100], End::FareChanged, None),
            (20, [111, 112, 113], End::SeatTaken, Some(Violation::StaleRead)),
            (30, [90, 99, 120], End::Booked, Some(Violation::StaleRead)),
            (20, [90, 111, 120], End::Booked, Some(Violation::StaleRead)),
            (20, [90, 95, 99], End::FareChanged, Some(Violation::FalseDecline)),
        ] {
            let fault = fare_fault(&attempt(0, fare, times, end), &FARES);
            assert_eq!(fault.map(|(violation, _)| violation), expected, "{fare} {times:?} {end:?}");
        }
    }

    #[test]
    fn a_seat_may_be_seen_either_way_only_while_it_is_being_sold() {
        let winner = attempt(7, 20, [90, 100, 110], End::Booked);
        for (times, end, expected) in [
            ([110, 115, 120], End::SeatTaken, None),
            ([95, 100, 100], End::SeatHeldBy(7), None),
            ([111, 115, 120], End::SeatTaken, Some(Violation::StaleRead)),
            ([90, 95, 99], End::SeatTaken, Some(Violation::FalseDecline)),
            ([95, 99, 99], End::SeatHeldBy(7), Some(Violation::FalseDecline)),
            ([120, 125, 125], End::SeatHeldBy(6), Some(Violation::FalseDecline)),
            ([90, 100, NEVER], End::Booked, Some(Violation::SeatSoldTwice)),
        ] {
            let fault = seat_fault(&attempt(8, 20, times, end), Some(&winner));
            assert_eq!(fault.map(|(violation, _)| violation), expected, "{times:?} {end:?}");
        }
    }
}
