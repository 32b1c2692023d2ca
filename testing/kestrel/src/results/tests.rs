//! How the time after a handover is judged, on records that are made up.

use std::time::Duration;

use super::*;
use crate::Plan;
use crate::clock::SECOND;
use crate::record::TrainRecord;
use crate::workload::{AFTERMATH, Arrivals};

const SHARD: u16 = 0;
const AT_US: Micros = 5 * SECOND;
const QUICK_US: Micros = 5_000;
/// Beyond the usual bound, and well within that of a failover.
const SLOW_US: Micros = 2 * BOUND;

/// What a test may go by, to say how long a booking waits.
struct Case {
    /// How many bookings were due before it.
    number: usize,
    is_under_event: bool,
    is_affected: bool,
    crosses_shards: bool,
}

/// Whose p99 falls short in a run of 20 s, of which the second quarter follows an event with this `criterion`.
fn falling_short(criterion: Criterion, wait_us: impl Fn(&Case) -> Micros) -> Vec<String> {
    let railway = Railway::new(Plan::new(1_000, Duration::from_secs(20)), 4, 0).unwrap();
    let trains =
        Arrivals::new(&railway, 0..railway.trains.len()).enumerate().map(|(number, (train, booking))| {
            let (due_us, touched) = (booking.due_us, || railway.shards_touched(train, &booking));
            let case = Case {
                number,
                is_under_event: (AT_US..AT_US + AFTERMATH).contains(&due_us),
                is_affected: touched().any(|shard| shard == SHARD),
                crosses_shards: touched().any(|shard| shard != railway.trains[train].shard),
            };
            let ended_us = due_us + wait_us(&case);
            let attempt = Attempt {
                booking,
                round: 0,
                fare: 20,
                began_us: due_us,
                read_us: due_us,
                ended_us,
                end: End::Booked,
            };
            TrainRecord { train, attempts: vec![attempt], fares: Vec::new() }
        });
    let record = Record { trains: trains.collect(), ..Record::default() };
    let events = vec![Event::new("it".into(), Some(SHARD), AT_US, criterion)];
    let report =
        Report::new(&railway, &record, Observed { events, ..Observed::default() }, Findings::default());
    assert_eq!(report.held, report.shortfalls.is_empty());
    let whose = |shortfall: &String| shortfall.split(" is ").next().unwrap().replace("p99 of ", "");
    report.shortfalls.iter().map(whose).collect()
}

/// Bookings that are `picked` wait this long, and the others are quick.
fn waiting(wait_us: Micros, picked: impl Fn(&Case) -> bool) -> impl Fn(&Case) -> Micros {
    move |case| if picked(case) { wait_us } else { QUICK_US }
}

#[test]
fn a_handover_that_nobody_notices_holds() {
    assert_eq!(falling_short(Criterion::Handover, |_| QUICK_US), [""; 0]);
}

#[test]
fn a_handover_earns_none_of_the_allowance_of_a_failover() {
    let waits = waiting(SLOW_US, |case| case.is_under_event && case.is_affected);
    assert_eq!(falling_short(Criterion::Failover, &waits), [""; 0]);
    assert_eq!(falling_short(Criterion::Handover, &waits), ["all bookings", "cross-shard bookings"]);
}

/// One in fifty of a quarter of the bookings is too few to show in the whole run.
#[test]
fn the_time_after_a_handover_is_judged_by_itself_as_after_a_failover() {
    for (whose, is_affected, wait_us) in
        [("it: bystanders", false, SLOW_US), ("it: the affected", true, 3 * SECOND)]
    {
        let waits = waiting(wait_us, |case| {
            case.is_under_event && case.is_affected == is_affected && case.number.is_multiple_of(50)
        });
        assert_eq!(falling_short(Criterion::Failover, &waits), [whose]);
        assert_eq!(falling_short(Criterion::Handover, &waits), [whose]);
    }
}

/// Over 1% of three quarters of the bookings can be under 1% of them all.
#[test]
fn quick_bookings_after_a_handover_do_not_make_up_for_slow_ones_at_other_times() {
    for (whose, crosses_shards) in [("all bookings", false), ("cross-shard bookings", true)] {
        let seen = std::cell::Cell::new(0_usize);
        let waits = waiting(SLOW_US, |case| {
            let is_wanted = !case.is_under_event && case.crosses_shards == crosses_shards;
            seen.set(seen.get() + usize::from(is_wanted));
            // Seven in ten bookings stay on one shard, so one in 60 of those is one in 85 of all.
            is_wanted && seen.get().is_multiple_of(if crosses_shards { 85 } else { 60 })
        });
        assert_eq!(falling_short(Criterion::Failover, &waits), [format!("{whose} outside faults")]);
        assert_eq!(falling_short(Criterion::Handover, &waits), [format!("{whose} between handovers")]);
    }
}

/// The shortcuts that keep a report quick, against the definition. Some bookings outlast many events, and some events outlast later ones.
#[test]
fn an_event_covers_the_bookings_that_were_in_flight_at_it_or_due_before_its_end() {
    let railway = Railway::new(Plan::new(200, Duration::from_secs(20)), 4, 0).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let rows = Arrivals::new(&railway, 0..railway.trains.len()).map(|(train, booking)| {
        let (due_us, wait_us) = (booking.due_us, random.u32(..3 * SECOND) >> random.u32(..12));
        let (began_us, read_us, ended_us) = (due_us, due_us, due_us + wait_us);
        let last = Attempt { booking, round: 0, fare: 20, began_us, read_us, ended_us, end: End::Booked };
        Row::new(&railway, train, &last)
    });
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|row| row.last.ended_us);
    let events = Vec::from_iter((0..20).map(|second| Event {
        until_us: second * SECOND + (random.u32(..4 * SECOND) >> random.u32(..6)),
        ..Event::new("it".into(), Some(SHARD), second * SECOND, Criterion::Handover)
    }));
    let covers = |event: &Event, row: &Row| {
        row.last.booking.due_us < event.until_us && row.last.ended_us >= event.at_us
    };
    let (bookings, cover) = (Bookings::new(&railway, &rows), Cover::of(&events));
    assert!(rows.iter().all(|row| cover.has(row) == events.iter().any(|event| covers(event, row))));
    for event in &events {
        assert_eq!(event.report(bookings, &[]).everyone.count, bookings.count(|row| covers(event, row)));
    }
}
