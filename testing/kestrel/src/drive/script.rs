//! A booking as one script, which reads the fare at the train's leader.

use std::sync::LazyLock;

use skein_client::{Error, Outcome, Reply, Script, Token, Transaction};
use tokio::time::{sleep, timeout};

use super::booking::{PLAIN_TIMEOUT, Rider};
use crate::record::End;
use crate::workload::{Name, SEATS_PER_DEPARTURE, parse};

static BOOKING: LazyLock<Script> = LazyLock::new(|| Script::new(include_str!("booking.lua")));
/// The places of the script's requirements among its calls.
const SEAT_CALL: usize = 1;
const WALLET_CALL: usize = 2;

impl Rider<'_> {
    pub async fn by_script(&mut self) -> Result<End, Error> {
        if self.driver.railway.plan.style.is_plain() {
            return Box::pin(self.script_over_plain_connection()).await;
        }
        self.note_sending();
        let outcome = self.driver.client.commit_as(&self.script_call(), &self.token()).await?;
        self.end_of_script(&outcome)
    }

    async fn script_over_plain_connection(&mut self) -> Result<End, Error> {
        let shard = self.driver.railway.trains[self.train].shard;
        let mut lease = self.driver.pool.lease(&self.driver.client, shard).await?;
        self.note_sending();
        let token = self.token();
        let commit = async {
            match lease.connection.commit(&self.script_call(), &token).await {
                Err(error) if error.is_no_script() => {
                    lease.connection.commit(&self.script_call().with_sources(), &token).await
                }
                outcome => outcome,
            }
        };
        let outcome = match timeout(PLAIN_TIMEOUT, commit).await {
            Ok(Err(Error::Connection { .. })) | Err(_) => match self.settle(&token).await? {
                End::Booked => self.lost_reply(&token).await?,
                end => return Ok(end),
            },
            Ok(outcome) => {
                lease.give_back();
                outcome?
            }
        };
        self.end_of_script(&outcome)
    }

    /// `OUTCOME` does not tell the fare, but a resend under a token that has committed gets the first reply again.
    async fn lost_reply(&self, token: &Token) -> Result<Outcome, Error> {
        loop {
            match self.driver.client.commit_as(&self.script_call(), token).await {
                Err(Error::Refused(_)) => sleep(PLAIN_TIMEOUT).await,
                outcome => return outcome,
            }
        }
    }

    /// It declares only the train's keys, as a client in cluster mode would have to.
    fn script_call(&self) -> Transaction {
        let (railway, booking) = (&self.driver.railway, &self.attempt.booking);
        let (keys, tag) = (&railway.keys, self.tag);
        let mut call = BOOKING.call(4).key(keys.fare(tag)).key(keys.seat(tag, booking.seat));
        call =
            call.key(keys.sold(tag, booking.seat / SEATS_PER_DEPARTURE)).key(keys.booking(tag, booking.id));
        call = call.key(keys.wallet(booking.wallet)).key(keys.points(booking.points));
        call = call.arg(Name::of(booking.id)).arg(railway.particulars(self.train, booking));
        if let Some([total, stock]) = railway.hot_tags() {
            call = call.key(keys.total(total)).key(keys.stock(stock));
        }
        Transaction::new().command(call)
    }

    fn end_of_script(&mut self, outcome: &Outcome) -> Result<End, Error> {
        Ok(match outcome {
            Outcome::Committed(replies) => {
                let fare = if let [Reply::String(fare)] = &replies[..] { parse(Some(fare)) } else { None };
                let nonsense = || Error::Rejected(format!("train {} has the fare {replies:?}", self.tag));
                self.attempt.fare = fare.ok_or_else(nonsense)?;
                End::Booked
            }
            Outcome::DeclinedInScript { step: 0, call: SEAT_CALL } => End::SeatTaken,
            Outcome::DeclinedInScript { step: 0, call: WALLET_CALL } => End::WalletShort,
            other => self.impossible(other),
        })
    }
}
