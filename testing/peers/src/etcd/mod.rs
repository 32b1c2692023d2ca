//! etcd: three members, and a booking as a compare-and-swap.
//!
//! etcd cannot add to a value, so the rider's first read fetches everything that the booking changes, and the
//! booking holds only if none of it has changed since. One that fails brings the new values back with it.

mod api;

use std::collections::HashMap;

use anyhow::{Context, anyhow};
use bytes::{Buf, Bytes};
use futures_util::future::try_join_all;
use skein_kestrel::{Buyer, Key, Order, Peer, PeerError, Style, Table, Verdict};

use crate::COUNT_PARTS;
use crate::servers::Servers;
use api::{Channel, Compare, KeyValue, Op, Txn};

const TUNING: [&str; 5] = [
    "--quota-backend-bytes=8589934592",
    "--experimental-backend-bbolt-freelist-type=map",
    // Every transaction copies the writes that await the next batch, so small batches are cheaper.
    "--backend-batch-interval=10ms",
    "--logger=zap",
    "--log-level=error",
];
/// The most that etcd allows in one transaction.
const ROWS_PER_LOAD: usize = 128;

/// Starts three members on six ports from `port`, and returns the leader's client port.
pub fn start(servers: &mut Servers, port: u16) -> anyhow::Result<u16> {
    let url = |port: u16| format!("http://127.0.0.1:{port}");
    let members = [0, 1, 2].map(|member| format!("m{member}={}", url(port + 3 + member))).join(",");
    for member in 0..3 {
        let (client, peer) = (url(port + member), url(port + 3 + member));
        let place = format!(
            "--name=m{member} --initial-cluster={members} --listen-client-urls={client} \
             --advertise-client-urls={client} --listen-peer-urls={peer} --initial-advertise-peer-urls={peer}"
        );
        // With memory to spare, Go's collector need not run so often.
        let command = ["GOGC=800", "etcd"].into_iter().chain(place.split(' ')).chain(TUNING);
        servers.start("env", &command.collect::<Vec<_>>())?;
    }
    servers.wait_for(async || {
        let leads = async |port| Channel::open(port).await?.leads().await;
        let leading = try_join_all((port..port + 3).map(leads)).await.map_err(|error| anyhow!(error))?;
        (port..).zip(leading).find_map(|(port, leads)| leads.then_some(port)).context("no member leads")
    })
}

pub struct Etcd(Channel);

/// A number, and the revision that last changed it. Both are 0 if the key is absent.
#[derive(Clone, Copy, Default)]
struct Seen {
    value: i64,
    revision: i64,
}

fn encode(key: Key) -> Vec<u8> {
    [&[key.table as u8][..], &key.owner.to_be_bytes(), &key.number.to_be_bytes()].concat()
}

/// Leaves off the part of a count.
fn decode(mut bytes: &[u8]) -> Result<Key, PeerError> {
    let table = Table::ALL.get(usize::from(bytes.try_get_u8()?)).ok_or("a key that nobody wrote")?;
    Ok(table.key(bytes.try_get_u32()?, bytes.try_get_u32()?))
}

fn number(value: &[u8]) -> Result<i64, PeerError> {
    Ok(str::from_utf8(value)?.parse()?)
}

/// The fare, the seat, the wallet, the points and a part of the count.
fn keys_of(order: &Order) -> [Vec<u8>; 5] {
    [
        encode(Table::Fares.key(order.train, 0)),
        encode(Table::Seats.key(order.train, order.seat)),
        encode(Table::Wallets.key(order.wallet, 0)),
        encode(Table::Points.key(order.points, 0)),
        [encode(Table::Sold.key(order.train, order.departure)), vec![(order.id % COUNT_PARTS) as u8]]
            .concat(),
    ]
}

fn seen(ranges: Vec<Vec<KeyValue>>) -> Result<[Seen; 5], PeerError> {
    let mut all = [Seen::default(); 5];
    for (seen, range) in all.iter_mut().zip(ranges) {
        if let Some(found) = range.first() {
            *seen = Seen { value: number(&found.value)?, revision: found.mod_revision };
        }
    }
    Ok(all)
}

impl Peer for Etcd {
    const BOOKINGS_AT_ONCE: usize = 64;
    const STYLE: Style = Style::Skein;

    async fn connect(port: u16) -> Result<Self, PeerError> {
        Ok(Self(Channel::open(port).await?))
    }

    /// Each run has members of its own, so there is nothing to clear.
    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError> {
        let channel = Channel::open(port).await?;
        for rows in rows.chunks(ROWS_PER_LOAD * Self::BOOKINGS_AT_ONCE) {
            let puts = rows.chunks(ROWS_PER_LOAD).map(|rows| {
                channel.txn(Txn::of(rows.iter().map(|&(key, value)| Op::put(encode(key), value.to_string()))))
            });
            try_join_all(puts).await?;
        }
        Ok(())
    }

    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError> {
        let everything = Channel::open(port).await?.txn(Txn::of([Op::get_all()])).await?;
        let (mut rows, mut counts) = (Vec::new(), HashMap::<Key, i64>::new());
        for found in everything.into_ranges().into_iter().flatten() {
            match decode(&found.key)? {
                key if key.table == Table::Sold => *counts.entry(key).or_default() += number(&found.value)?,
                key => rows.push((key, found.value)),
            }
        }
        rows.extend(counts.into_iter().map(|(key, sold)| (key, sold.to_string().into())));
        Ok(rows)
    }

    async fn book(&self, order: &Order, buyer: &mut impl Buyer) -> Result<Verdict, PeerError> {
        let keys = keys_of(order);
        let mut latest = seen(self.0.txn(Txn::of(keys.clone().map(Op::get))).await?.into_ranges())?;
        let [fare, seat, ..] = latest;
        let first_fare = fare.value.try_into()?;
        buyer.has_seen(first_fare);
        if seat.revision > 0 {
            return Ok(Verdict::SeatHeldBy(seat.value.try_into()?));
        }
        let receipt = buyer.receipt(first_fare);
        loop {
            let [fare, seat, wallet, points, sold] = latest;
            if fare.value != i64::from(first_fare) {
                return Ok(Verdict::FareChanged);
            } else if seat.revision > 0 {
                return Ok(Verdict::SeatTaken);
            } else if wallet.value < fare.value {
                return Ok(Verdict::WalletShort);
            }
            let values =
                [order.id.into(), wallet.value - fare.value, points.value + fare.value / 10, sold.value + 1];
            let puts =
                keys[1..].iter().zip(values).map(|(key, value)| Op::put(key.clone(), value.to_string()));
            let record = Op::put(encode(Table::Bookings.key(order.train, order.id)), receipt.as_ref());
            let txn = Txn {
                compare: keys
                    .iter()
                    .zip(latest)
                    .map(|(key, seen)| Compare::unchanged(key, seen.revision))
                    .collect(),
                success: puts.chain([record]).collect(),
                failure: keys.clone().map(Op::get).into(),
            };
            match self.0.txn(txn).await? {
                outcome if outcome.succeeded => return Ok(Verdict::Booked(first_fare)),
                outcome => latest = seen(outcome.into_ranges())?,
            }
        }
    }

    async fn set_fare(&self, train: u32, fare: u8) -> Result<(), PeerError> {
        self.0.txn(Txn::of([Op::put(encode(Table::Fares.key(train, 0)), fare.to_string())])).await.map(drop)
    }
}
