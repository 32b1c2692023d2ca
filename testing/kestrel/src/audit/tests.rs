//! The audit of scripts, whose riders learn less than the others do, on records made by hand.

use std::time::Duration;

use bytes::Bytes;

use super::{Dump, audit_copy};
use crate::clock::Micros;
use crate::record::{Attempt, End, FareChange, NEVER, Record, TrainRecord};
use crate::workload::{Booking, Name, Railway};
use crate::{Plan, Style, Violation};

/// The first train's fare goes from 20 to 200 at some moment between 100 and 110.
const FARES: [FareChange; 2] = [
    FareChange { fare: 20, sent_us: 0, acknowledged_us: 0 },
    FareChange { fare: 200, sent_us: 100, acknowledged_us: 110 },
];

/// One train's bookings, all paid from one wallet, and the database that they leave.
struct Fixture {
    railway: Railway,
    rider: u32,
    attempts: Vec<Attempt>,
    database: Dump,
}

impl Fixture {
    fn new() -> Self {
        let plan = Plan { style: Style::Script, ..Plan::new(1, Duration::from_secs(1)) };
        let railway = Railway::new(plan, 1, 0).unwrap();
        let rider = (0..).find(|&rider| railway.opening_balance(rider) > 0).unwrap();
        let mut scene = Self { railway, rider, attempts: Vec::new(), database: Dump::new() };
        for rider in 0..scene.railway.rider_count() {
            scene.add(scene.railway.keys.wallet(rider), scene.railway.opening_balance(rider));
        }
        scene
    }

    fn put(&mut self, key: Name, value: impl AsRef<[u8]>) {
        self.database.insert(key.as_ref().to_vec(), Bytes::copy_from_slice(value.as_ref()));
    }

    fn add(&mut self, key: Name, amount: i64) {
        let before = crate::workload::parse(self.database.get(key.as_ref())).unwrap_or(0);
        self.put(key, Name::of(before + amount));
    }

    /// Records what a rider with a seat to itself was told.
    fn tell(&mut self, sent_us: Micros, ended_us: Micros, end: End, fare: u8) {
        let id = self.attempts.len() as u32;
        let booking = Booking { id, seat: id, wallet: self.rider, points: self.rider, due_us: 0 };
        self.attempts.push(Attempt {
            booking,
            round: 0,
            fare,
            began_us: sent_us,
            read_us: sent_us,
            ended_us,
            end,
        });
    }

    /// Applies the last rider's booking.
    fn apply(&mut self, charged: u8, recorded: u8) {
        let (keys, tag) = (self.railway.keys.clone(), self.railway.trains[0].tag);
        let booking = self.attempts.last().unwrap().booking;
        self.put(keys.seat(tag, booking.seat), Name::of(booking.id));
        self.put(keys.booking(tag, booking.id), self.railway.receipt(0, &booking, recorded));
        self.add(keys.sold(tag, booking.seat / 1_000), 1);
        self.add(keys.wallet(self.rider), -i64::from(charged));
        self.add(keys.points(self.rider), i64::from(charged / 10));
    }

    fn violations(self) -> Vec<Violation> {
        let train = |train| TrainRecord { train, attempts: Vec::new(), fares: FARES.to_vec() };
        let mut trains: Vec<_> = (0..self.railway.trains.len()).map(train).collect();
        trains[0].attempts = self.attempts;
        let findings = audit_copy(&self.railway, &self.database, &Record { trains, ..Record::default() });
        findings.unwrap().violations.into_keys().collect()
    }
}

#[test]
fn a_wallet_may_be_short_only_of_a_fare_that_may_have_been_current() {
    for (sent_us, ended_us, is_false) in [(90, 99, true), (90, 100, false), (111, 120, false)] {
        let mut scene = Fixture::new();
        // This leaves 180 in the wallet, which is between the two fares.
        for _ in 0..(scene.railway.opening_balance(scene.rider) - 180) / 20 {
            scene.tell(1, 2, End::Booked, 20);
            scene.apply(20, 20);
        }
        scene.tell(sent_us, ended_us, End::WalletShort, 0);
        assert_eq!(scene.violations(), Vec::from_iter(is_false.then_some(Violation::FalseDecline)));
    }
}

#[test]
fn the_fare_that_is_told_must_be_current_and_charged_and_recorded() {
    for (told, charged, recorded, expected) in [
        (200, 200, 200, None),
        (20, 20, 20, Some(Violation::StaleRead)),
        (200, 20, 200, Some(Violation::PartialBooking)),
        (200, 200, 20, Some(Violation::PartialBooking)),
    ] {
        let mut scene = Fixture::new();
        scene.tell(111, 120, End::Booked, told);
        scene.apply(charged, recorded);
        assert_eq!(scene.violations(), Vec::from_iter(expected), "{told} {charged} {recorded}");
    }
}

#[test]
fn an_unanswered_script_is_held_to_the_fare_in_its_record() {
    for (charged, recorded, expected) in
        [(200, 200, None), (20, 20, Some(Violation::StaleRead)), (20, 200, Some(Violation::PartialBooking))]
    {
        let mut scene = Fixture::new();
        scene.tell(111, NEVER, End::Unknown, 0);
        scene.apply(charged, recorded);
        let expected: Vec<_> = expected.into_iter().chain([Violation::UnknownOutcome]).collect();
        assert_eq!(scene.violations(), expected, "{charged} {recorded}");
    }
}
