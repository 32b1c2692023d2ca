//! One rider's booking, from the first read to a definite answer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use skein_client::{Client, Command, Error, Outcome, Token, Transaction};
use tokio::time::timeout;

use super::{Database, Driver};
use crate::record::{Attempt, End, NEVER, Violation};
use crate::workload::{BOUND, Booking, Name, SEATS_PER_DEPARTURE, parse};
use crate::{Style, Traffic};

/// How long a plain connection may stay silent before the rider gives it up and settles the token.
pub(super) const PLAIN_TIMEOUT: Duration = Duration::from_millis(500);
/// A rider who has had to start again this often gives up, and counts as refused.
const MAX_ROUNDS: u8 = 100;

/// An attempt under way. It stands in the record from the start, as unknown, in case it never ends.
pub(super) struct Rider<'a, C = Client> {
    pub driver: &'a Driver<C>,
    pub train: usize,
    pub tag: u32,
    /// Where in the train's record it stands.
    place: usize,
    pub attempt: Attempt,
}

impl<C: Database> Driver<C> {
    pub(super) async fn book(&self, train: usize, booking: Booking) {
        self.record.borrow_mut().lateness_us.push(self.clock.now().saturating_sub(booking.due_us));
        for round in 0.. {
            let mut rider = Rider::begin(self, train, booking, round);
            let end = match C::attempt(&mut rider).await {
                Ok(end) if end.starts_again() && round == MAX_ROUNDS => End::Refused,
                Ok(end) => end,
                Err(error) => self.refusal(error),
            };
            (rider.attempt.end, rider.attempt.ended_us) = (end, self.clock.now());
            rider.save();
            if !end.starts_again() {
                self.counters.ended.fetch_add(1, Relaxed);
                self.counters.booked.fetch_add(u64::from(end == End::Booked), Relaxed);
                self.counters.over_bound.fetch_add(u64::from(rider.attempt.wait_us() > BOUND), Relaxed);
                return;
            }
        }
    }

    /// A cluster may refuse a request of this workload, but has no other reason to fail one.
    pub(super) fn refusal(&self, error: Error) -> End {
        if !matches!(error, Error::Refused(_) | Error::Connection { .. }) {
            self.report(Violation::WrongReply, || error.to_string());
        }
        End::Refused
    }
}

impl<'a, C: Database> Rider<'a, C> {
    fn begin(driver: &'a Driver<C>, train: usize, booking: Booking, round: u8) -> Self {
        let began_us = driver.clock.now();
        let attempt =
            Attempt { booking, round, fare: 0, began_us, read_us: NEVER, ended_us: NEVER, end: End::Unknown };
        let place = driver.with_train(train, |record| {
            record.attempts.push(attempt);
            record.attempts.len() - 1
        });
        Self { driver, train, tag: driver.railway.trains[train].tag, place, attempt }
    }

    pub fn save(&self) {
        self.driver.with_train(self.train, |record| record.attempts[self.place] = self.attempt);
    }

    pub fn note_fare(&mut self, fare: u8) {
        (self.attempt.fare, self.attempt.read_us) = (fare, self.driver.clock.now());
        self.save();
    }

    /// For a booking whose fare the server reads.
    pub fn note_sending(&mut self) {
        self.attempt.began_us = self.driver.clock.now();
        self.attempt.read_us = self.attempt.began_us;
        self.save();
    }
}

impl Rider<'_> {
    /// The rarer branches are boxed, to keep small the task that every booking allocates.
    pub async fn try_to_book(&mut self) -> Result<End, Error> {
        let plan = &self.driver.railway.plan;
        if plan.traffic == Traffic::ReadHeavy && self.attempt.round == 0 {
            Box::pin(self.driver.browse(self.train)).await?;
            self.attempt.began_us = self.driver.clock.now();
        }
        if plan.style.is_script() {
            return self.by_script().await;
        }
        if plan.style.is_plain() {
            return Box::pin(self.over_plain_connection(plan.style == Style::Watch)).await;
        }
        let values = self.driver.client.read(self.naming_keys("MGET", false)).await?.into_values()?;
        if let Some(end) = self.consider(&values)? {
            return Ok(end);
        }
        let outcome = self.driver.client.commit_as(&self.transaction(false), &self.token()).await?;
        Ok(self.end_of(outcome))
    }

    async fn over_plain_connection(&mut self, watch: bool) -> Result<End, Error> {
        let Driver { client, pool, railway, .. } = self.driver;
        let mut lease = pool.lease(client, railway.trains[self.train].shard).await?;
        let mut commands = vec![self.naming_keys("MGET", watch)];
        if watch {
            // The UNWATCH clears up after an earlier rider who was declined before getting to EXEC.
            commands.splice(..0, [Command::new("UNWATCH"), self.naming_keys("WATCH", true)]);
        }
        let read = timeout(PLAIN_TIMEOUT, lease.connection.call(&commands)).await;
        let values = match read {
            Ok(Err(Error::Connection { .. })) | Err(_) => return self.settle(&self.token()).await,
            Ok(reply) => reply?.into_values()?,
        };
        if let Some(end) = self.consider(&values)? {
            lease.give_back();
            return Ok(end);
        }
        let token = self.token();
        match timeout(PLAIN_TIMEOUT, lease.connection.commit(&self.transaction(watch), &token)).await {
            Ok(Err(Error::Connection { .. })) | Err(_) => self.settle(&token).await,
            Ok(outcome) => {
                lease.give_back();
                Ok(self.end_of(outcome?))
            }
        }
    }

    /// After a lost connection: learns the outcome, and on the way who leads now.
    pub async fn settle(&self, token: &Token) -> Result<End, Error> {
        let transaction_sent = self.attempt.read_us != NEVER;
        loop {
            match self.driver.client.settle(token).await {
                Err(Error::Refused(_)) if transaction_sent => tokio::time::sleep(PLAIN_TIMEOUT).await,
                committed => return Ok(if committed? { End::Booked } else { End::Aborted }),
            }
        }
    }

    /// `command` with the keys that the rider looks at first.
    fn naming_keys(&self, command: &str, wallet_too: bool) -> Command {
        let (keys, booking) = (&self.driver.railway.keys, &self.attempt.booking);
        let command = Command::new(command).key(keys.fare(self.tag)).key(keys.seat(self.tag, booking.seat));
        if wallet_too { command.key(keys.wallet(booking.wallet)) } else { command }
    }

    /// Notes what the read found, and declines if that already settles it.
    fn consider(&mut self, values: &[Option<Bytes>]) -> Result<Option<End>, Error> {
        let tag = self.tag;
        let nonsense = || Error::Rejected(format!("train {tag} has the fare and seat {values:?}"));
        let [fare, seat, wallet @ ..] = values else { return Err(nonsense()) };
        self.note_fare(parse(fare.as_ref()).ok_or_else(nonsense)?);
        if seat.is_some() {
            return Ok(Some(End::SeatHeldBy(parse(seat.as_ref()).ok_or_else(nonsense)?)));
        }
        let short =
            |wallet: &Option<Bytes>| parse(wallet.as_ref()).unwrap_or(0) < i64::from(self.attempt.fare);
        Ok(wallet.iter().any(short).then_some(End::WalletShort))
    }

    pub fn token(&self) -> Token {
        Token::new(self.driver.railway.keys.token(self.tag, self.attempt.booking.id, self.attempt.round))
    }

    /// The booking itself. Under `WATCH` it has no requirements, and only commands that Redis has.
    fn transaction(&self, watch: bool) -> Transaction {
        let railway = &self.driver.railway;
        let (keys, booking, fare) = (&railway.keys, &self.attempt.booking, i64::from(self.attempt.fare));
        let (seat, wallet) = (keys.seat(self.tag, booking.seat), keys.wallet(booking.wallet));
        let add = |transaction: Transaction, key: &Name, amount| match watch {
            true => transaction.command(Command::new("INCRBY").key(key).integer(amount)),
            false => transaction.add(key, amount),
        };
        let mut steps = Transaction::new();
        if !watch {
            steps = steps.require_equal(keys.fare(self.tag), Name::of(fare));
            steps = steps.require_absent(&seat).require_at_least(&wallet, fare);
        }
        steps = steps.set(&seat, Name::of(booking.id));
        steps = add(steps, &keys.sold(self.tag, booking.seat / SEATS_PER_DEPARTURE), 1);
        steps = add(steps, &wallet, -fare);
        steps = add(steps, &keys.points(booking.points), fare / 10);
        let receipt = railway.receipt(self.train, booking, self.attempt.fare);
        steps = steps.set(keys.booking(self.tag, booking.id), receipt);
        if let Some([total, stock]) = railway.hot_tags() {
            steps = add(steps, &keys.total(total), 1).require_at_least(keys.stock(stock), 1);
            steps = add(steps, &keys.stock(stock), -1);
        }
        steps
    }

    fn end_of(&self, outcome: Outcome) -> End {
        let watch = self.driver.railway.plan.style == Style::Watch;
        match (outcome, watch) {
            (Outcome::Committed(_), _) => End::Booked,
            (Outcome::Conflict, true) => End::Aborted,
            (Outcome::Declined { step: 0 }, false) => End::FareChanged,
            (Outcome::Declined { step: 1 }, false) => End::SeatTaken,
            (Outcome::Declined { step: 2 }, false) => End::WalletShort,
            (other, _) => self.impossible(&other),
        }
    }

    /// Reports an outcome that this booking can have had no reason for.
    pub fn impossible(&self, outcome: &Outcome) -> End {
        let key = self.driver.railway.keys.booking(self.tag, self.attempt.booking.id);
        self.driver.report(Violation::FalseDecline, || format!("{key} ended as {outcome:?}"));
        End::Refused
    }
}
