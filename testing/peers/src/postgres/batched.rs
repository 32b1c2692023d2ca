//! The same tables, with all waiting bookings of a connection in the one statement of `batch.sql`.

use bytes::Bytes;
use skein_kestrel::{Buyer, Key, Order, Peer, PeerError, Style, Verdict};

use super::{Postgres, Prepared, SET_FARE};
use crate::batches::{self, Batches, Booking, Committer};

pub struct BatchedPostgres {
    batches: Batches<Prepared>,
    fare_setter: Prepared,
}

impl Committer for Prepared {
    async fn commit(&mut self, bookings: &[Booking]) -> Result<Vec<Verdict>, PeerError> {
        let column = |field: fn(&Order) -> u32| -> Vec<i32> {
            bookings.iter().map(|booking| field(&booking.order).cast_signed()).collect()
        };
        let (trains, ids, seats) = (column(|of| of.train), column(|of| of.id), column(|of| of.seat));
        let (departures, payers, earners) =
            (column(|of| of.departure), column(|of| of.wallet), column(|of| of.points));
        let particulars: Vec<_> = bookings.iter().map(|booking| &booking.particulars).collect();
        let rows = self
            .client
            .query(&self.statement, &[&trains, &ids, &seats, &departures, &payers, &earners, &particulars])
            .await?;
        rows.iter().map(|row| batches::verdict(row.get(0))).collect()
    }
}

impl Peer for BatchedPostgres {
    const BOOKINGS_AT_ONCE: usize = batches::BOOKINGS_AT_ONCE;
    const STYLE: Style = Style::Script;

    async fn connect(port: u16) -> Result<Self, PeerError> {
        let batches =
            Batches::open(async || Ok(Prepared::open(port, include_str!("batch.sql")).await?)).await?;
        Ok(Self { batches, fare_setter: Prepared::open(port, SET_FARE).await? })
    }

    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError> {
        Postgres::load(port, rows).await
    }

    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError> {
        Postgres::dump(port).await
    }

    async fn book(&self, order: &Order, buyer: &mut impl Buyer) -> Result<Verdict, PeerError> {
        self.batches.book(order, buyer).await
    }

    async fn set_fare(&self, train: u32, fare: u8) -> Result<(), PeerError> {
        Ok(self.fare_setter.run(&[train, fare.into()], None).await.map(drop)?)
    }
}
