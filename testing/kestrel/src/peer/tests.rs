//! Whole runs against a peer that is a map in memory: a correct one, and one that forgets to charge.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;
use std::time::Duration;

use super::*;
use crate::workload::parse;
use crate::{Report, Violation, bench_peer};

const CORRECT: u16 = 1;
const FREE_OF_CHARGE: u16 = 2;

type Values = HashMap<Key, Bytes>;

static BY_PORT: Mutex<BTreeMap<u16, Values>> = Mutex::new(BTreeMap::new());

struct InMemory(u16);

impl InMemory {
    fn with<T>(&self, work: impl FnOnce(&mut Values) -> T) -> Result<T, PeerError> {
        Ok(work(BY_PORT.lock().unwrap().entry(self.0).or_default()))
    }
}

fn number(values: &Values, key: Key) -> i64 {
    parse(values.get(&key)).unwrap_or(0)
}

fn add(values: &mut Values, key: Key, amount: i64) {
    values.insert(key, (number(values, key) + amount).to_string().into());
}

impl Peer for InMemory {
    const BOOKINGS_AT_ONCE: usize = 1;
    const STYLE: Style = Style::Skein;

    async fn connect(port: u16) -> Result<Self, PeerError> {
        Ok(Self(port))
    }

    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError> {
        Self(port).with(|values| rows.iter().for_each(|&(key, value)| add(values, key, value)))
    }

    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError> {
        Self(port).with(|values| values.drain().collect())
    }

    /// Nothing here waits and a train has one thread, so the fare and the seat stay as they were seen.
    async fn book(&self, order: &Order, buyer: &mut impl Buyer) -> Result<Verdict, PeerError> {
        let seen = self.with(|values| number(values, Table::Fares.key(order.train, 0)) as u8)?;
        buyer.has_seen(seen);
        if let Some(holder) =
            self.with(|values| parse(values.get(&Table::Seats.key(order.train, order.seat))))?
        {
            return Ok(Verdict::SeatHeldBy(holder));
        }
        let (fare, wallet) = (i64::from(seen), Table::Wallets.key(order.wallet, 0));
        self.with(|values| {
            if number(values, wallet) < fare {
                return Verdict::WalletShort;
            }
            add(values, Table::Seats.key(order.train, order.seat), order.id.into());
            add(values, Table::Sold.key(order.train, order.departure), 1);
            add(values, wallet, if self.0 == FREE_OF_CHARGE { 0 } else { -fare });
            add(values, Table::Points.key(order.points, 0), fare / 10);
            values.insert(
                Table::Bookings.key(order.train, order.id),
                Bytes::from(buyer.receipt(seen).as_ref().to_vec()),
            );
            Verdict::Booked(seen)
        })
    }

    async fn set_fare(&self, train: u32, fare: u8) -> Result<(), PeerError> {
        self.with(|values| drop(values.insert(Table::Fares.key(train, 0), fare.to_string().into())))
    }
}

fn run(port: u16) -> Report {
    bench_peer::<InMemory>(port, (1_000, Duration::from_millis(1_500)), 4, || Duration::ZERO, &|_| ())
        .unwrap()
}

#[test]
fn a_correct_peer_is_clean() {
    let report = run(CORRECT);
    assert_eq!(report.audit, "clean", "{report}");
    assert!(report.booked > 0 && report.declined > 0 && report.findings.keys_checked > 3 * report.booked);
}

#[test]
fn a_peer_that_leaves_out_part_of_a_booking_is_found_out() {
    let report = run(FREE_OF_CHARGE);
    assert!(!report.held && report.findings.violations.contains_key(&Violation::PartialBooking), "{report}");
}
