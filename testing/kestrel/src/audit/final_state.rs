//! Checks of the database against the record, with `MGET`s that each stay on one shard.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use skein_data::ShardId;

use super::Source;
use super::history::{possible_fares, seats};
use crate::Error;
use crate::record::{Attempt, End, Findings, TrainRecord, Violation};
use crate::threads::batches;
use crate::workload::{Name, Railway, SEATS_PER_DEPARTURE, STOCK, parse};

const ITEMS_PER_BATCH: usize = 400;
/// For each shard.
const BATCHES_IN_FLIGHT: usize = 8;
/// Of the accounts that no booking named, one in this many is read back all the same.
const UNNAMED_SAMPLE: u32 = 16;

/// What the record says of one rider's two accounts.
#[derive(Clone, Copy, Default)]
struct Account {
    paid: u32,
    earned: u32,
    wallet_named: bool,
    points_named: bool,
    /// The lowest fare for which the wallet was said to be short.
    short_of: Option<u8>,
}

/// What the record says of all accounts.
pub(super) struct Accounts {
    riders: Vec<Account>,
    booked: i64,
}

impl Accounts {
    pub fn of(railway: &Railway, trains: &[Cow<'_, TrainRecord>]) -> Self {
        let mut riders = vec![Account::default(); railway.rider_count() as usize];
        let mut booked = 0;
        let attempts = trains.iter().flat_map(|train| train.attempts.iter().map(|it| (it, &train.fares)));
        for (attempt, fares) in attempts.filter(|(attempt, _)| !attempt.end.starts_again()) {
            let fare = if attempt.end == End::Booked { u32::from(attempt.fare) } else { 0 };
            booked += i64::from(attempt.end == End::Booked);
            let earner = &mut riders[attempt.booking.points as usize];
            (earner.points_named, earner.earned) = (true, earner.earned + fare / 10);
            let payer = &mut riders[attempt.booking.wallet as usize];
            (payer.wallet_named, payer.paid) = (true, payer.paid + fare);
            if attempt.end == End::WalletShort {
                // A declined script does not tell its fare. The decline is true if it is true of any that it may have read.
                let highest = railway.plan.style.is_script().then(|| possible_fares(attempt, fares).max());
                let fare = highest.flatten().unwrap_or(attempt.fare);
                payer.short_of = Some(payer.short_of.map_or(fare, |least| least.min(fare)));
            }
        }
        Self { riders, booked }
    }
}

/// A counter, and where the acknowledged bookings should have taken it.
struct Counter {
    key: Name,
    start: i64,
    /// 1 if bookings add to it; -1 if they draw on it.
    direction: i64,
    moved: i64,
    short_of: Option<u8>,
}

impl Counter {
    fn rising(key: Name, moved: i64) -> Self {
        Self { key, start: 0, direction: 1, moved, short_of: None }
    }

    fn falling(key: Name, start: i64, moved: i64, short_of: Option<u8>) -> Self {
        Self { key, start, direction: -1, moved, short_of }
    }
}

pub(super) struct FinalState<'a, S> {
    railway: &'a Railway,
    source: &'a S,
    keys_read: &'a AtomicU64,
    findings: RefCell<Findings>,
}

impl<'a, S: Source> FinalState<'a, S> {
    pub fn new(railway: &'a Railway, source: &'a S, keys_read: &'a AtomicU64) -> Self {
        Self { railway, source, keys_read, findings: RefCell::default() }
    }

    /// Reads back every seat that was asked for, every booking's record, and every departure's count.
    pub async fn check_trains(self, by_seat: &[(usize, Vec<&Attempt>)]) -> Result<Findings, Error> {
        let trains = || by_seat.iter().map(|(train, attempts)| (*train, attempts));
        let seats = trains().flat_map(|(train, attempts)| seats(attempts).map(move |rivals| (train, rivals)));
        in_batches(seats, async |seats| self.check_seats(&seats).await).await?;
        let departure = |attempt: &Attempt| attempt.booking.seat / SEATS_PER_DEPARTURE;
        let counts = trains().flat_map(|(train, attempts)| {
            let railway = self.railway;
            attempts.chunk_by(move |a, b| departure(a) == departure(b)).map(move |attempts| {
                let key = railway.keys.sold(railway.trains[train].tag, departure(attempts[0]));
                Counter::rising(
                    key,
                    attempts.iter().filter(|attempt| attempt.end == End::Booked).count() as i64,
                )
            })
        });
        self.check_counters(counts).await?;
        Ok(self.findings.into_inner())
    }

    pub async fn check_accounts(self, shard: ShardId, accounts: &Accounts) -> Result<Findings, Error> {
        let (railway, keys) = (self.railway, &self.railway.keys);
        let riders = |named: fn(&Account) -> bool| {
            let all = railway.riders[usize::from(shard)].iter().map(|&r| (r, accounts.riders[r as usize]));
            all.filter(move |(rider, account)| named(account) || rider % UNNAMED_SAMPLE == 0)
        };
        let wallets = riders(|account| account.wallet_named).map(|(rider, account)| {
            Counter::falling(
                keys.wallet(rider),
                railway.opening_balance(rider),
                account.paid.into(),
                account.short_of,
            )
        });
        let points = riders(|account| account.points_named)
            .map(|(rider, account)| Counter::rising(keys.points(rider), account.earned.into()));
        let hot = railway.hot_tags().into_iter().flat_map(|[total, stock]| {
            let booked = accounts.booked;
            [
                Counter::rising(keys.total(total), booked),
                Counter::falling(keys.stock(stock), STOCK, booked, None),
            ]
        });
        let hot = hot.filter(|counter| railway.shard_of(counter.key.as_ref()) == shard);
        self.check_counters(wallets.chain(points).chain(hot)).await?;
        Ok(self.findings.into_inner())
    }

    async fn check_seats(&self, seats: &[(usize, &[&Attempt])]) -> Result<(), Error> {
        let keys = &self.railway.keys;
        let names = seats.iter().flat_map(|&(train, rivals)| {
            let tag = self.railway.trains[train].tag;
            let records = last_attempts(rivals).map(move |attempt| keys.booking(tag, attempt.booking.id));
            std::iter::once(keys.seat(tag, rivals[0].booking.seat)).chain(records)
        });
        let mut values = self.read(names).await?.into_iter();
        for &(train, rivals) in seats {
            let tag = self.railway.trains[train].tag;
            let seat = values.next().flatten();
            if seat.is_some() && rivals.iter().all(|rival| rival.end != End::Booked) {
                let key = keys.seat(tag, rivals[0].booking.seat);
                self.report(Violation::PartialBooking, || {
                    format!("{key} holds {seat:?}, but was never sold")
                });
            }
            for attempt in last_attempts(rivals) {
                if let Some((violation, what)) =
                    self.sale_fault(train, attempt, &seat, values.next().flatten())
                {
                    self.report(violation, || format!("{} {what}", keys.booking(tag, attempt.booking.id)));
                }
            }
        }
        Ok(())
    }

    fn sale_fault(
        &self,
        train: usize,
        attempt: &Attempt,
        seat: &Option<Bytes>,
        receipt: Option<Bytes>,
    ) -> Option<(Violation, &'static str)> {
        let seated = parse(seat.as_ref()) == Some(attempt.booking.id);
        match (attempt.end, seated, receipt) {
            (End::Booked, false, None) => Some((Violation::LostBooking, "was acknowledged, and is gone")),
            (End::Booked, false, Some(_)) => {
                Some((Violation::PartialBooking, "has its record but not its seat"))
            }
            (End::Booked, true, receipt) => {
                let intact =
                    receipt.as_deref() == Some(&self.railway.receipt(train, &attempt.booking, attempt.fare));
                (!intact).then_some((Violation::PartialBooking, "has its seat but not its record"))
            }
            (_, false, None) => None,
            _ => Some((Violation::PartialBooking, "was not booked, yet has its seat or its record")),
        }
    }

    async fn check_counters(&self, counters: impl Iterator<Item = Counter>) -> Result<(), Error> {
        let check = async |counters: Vec<Counter>| {
            let values = self.read(counters.iter().map(|counter| &counter.key)).await?;
            counters.iter().zip(values).for_each(|(counter, value)| self.check_counter(counter, value));
            Ok(())
        };
        in_batches(counters, check).await
    }

    fn check_counter(&self, counter: &Counter, value: Option<Bytes>) {
        let Counter { key, start, direction, moved, short_of } = counter;
        let Some(found) = value.as_ref().map_or(Some(0), |value| parse::<i64>(Some(value))) else {
            return self.report(Violation::WrongReply, || format!("{key} holds {value:?}"));
        };
        let expected = start + direction * moved;
        if found != expected {
            let overshot = (found > expected) == (*direction > 0);
            let violation = if overshot { Violation::DoubledBooking } else { Violation::PartialBooking };
            self.report(violation, || format!("{key} is {found}, and should be {expected}"));
        }
        if found < 0 {
            self.report(Violation::NegativeWallet, || format!("{key} is {found}"));
        }
        // A wallet only falls, so one that was ever short of a fare still is.
        if let Some(fare) = short_of.filter(|&fare| expected >= fare.into()) {
            self.report(Violation::FalseDecline, || format!("{key} has {expected}, yet was short of {fare}"));
        }
    }

    async fn read(&self, keys: impl Iterator<Item = impl AsRef<[u8]>>) -> Result<Vec<Option<Bytes>>, Error> {
        let mut asked = 0;
        let values = self.source.values(keys.inspect(|_| asked += 1)).await?;
        if values.len() != asked {
            self.report(Violation::WrongReply, || format!("an MGET of {asked} keys gave {}", values.len()));
        }
        self.keys_read.fetch_add(values.len() as u64, Relaxed);
        Ok(values)
    }

    fn report(&self, violation: Violation, detail: impl FnOnce() -> String) {
        self.findings.borrow_mut().add(violation, detail);
    }
}

fn last_attempts<'a>(rivals: &'a [&'a Attempt]) -> impl Iterator<Item = &'a Attempt> {
    rivals.iter().copied().filter(|attempt| !attempt.end.starts_again())
}

async fn in_batches<T>(
    items: impl Iterator<Item = T>,
    check: impl AsyncFn(Vec<T>) -> Result<(), Error>,
) -> Result<(), Error> {
    let batches = stream::iter(batches(items, ITEMS_PER_BATCH)).map(Ok);
    batches.try_for_each_concurrent(BATCHES_IN_FLIGHT, |batch| check(batch)).await
}
