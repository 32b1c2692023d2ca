//! PostgreSQL: a primary with two standbys, and a booking as one call of a stored function.
//!
//! `postgres/schema.sql` has the tables and the function, and `postgres/settings.conf` the tuning.

mod batched;
mod cluster;

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use skein_kestrel::{Buyer, Key, Order, Peer, PeerError, Style, Table, Verdict};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, Error, NoTls, Row, Statement};

use crate::COUNT_PARTS;
pub use batched::BatchedPostgres;
pub use cluster::{Isolation, start};

const LOOK: &str =
    "SELECT fare, (SELECT booking FROM seats WHERE train = $1 AND seat = $2) FROM fares WHERE train = $1";
const BOOK: &str = "SELECT book($1, $2, $3, $4, $5, $6, $7, $8, $9)";
const SET_FARE: &str = "UPDATE fares SET fare = $2 WHERE train = $1";
/// Reads are pipelined over connections of their own, where no commit holds them up.
const READERS: usize = 2;

async fn open(port: u16) -> Result<Client, Error> {
    let (client, connection) =
        Config::new().host("127.0.0.1").port(port).user("postgres").connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// A connection, and the one statement that it runs.
struct Prepared {
    client: Client,
    statement: Statement,
}

impl Prepared {
    async fn open(port: u16, sql: &str) -> Result<Self, Error> {
        let client = open(port).await?;
        Ok(Self { statement: client.prepare(sql).await?, client })
    }

    /// For a statement that is right at any level, and cheapest at this one.
    async fn open_read_committed(port: u16, sql: &str) -> Result<Self, Error> {
        let prepared = Self::open(port, sql).await?;
        prepared.client.batch_execute("SET default_transaction_isolation = 'read committed'").await?;
        Ok(prepared)
    }

    async fn run(&self, numbers: &[u32], receipt: Option<&[u8]>) -> Result<Vec<Row>, Error> {
        let numbers: Vec<_> = numbers.iter().map(|number| number.cast_signed()).collect();
        let mut values: Vec<_> = numbers.iter().map(|number| number as &(dyn ToSql + Sync)).collect();
        values.extend(receipt.as_ref().map(|receipt| receipt as &(dyn ToSql + Sync)));
        self.client.query(&self.statement, &values).await
    }
}

pub struct Postgres {
    readers: Vec<Prepared>,
    /// The last one used is on top, so that as few server processes work as the load needs.
    idle_writers: RefCell<Vec<Prepared>>,
    fare_setter: Prepared,
}

impl Peer for Postgres {
    const BOOKINGS_AT_ONCE: usize = 24;
    const STYLE: Style = Style::Skein;

    async fn connect(port: u16) -> Result<Self, PeerError> {
        let writers = try_join_all((0..Self::BOOKINGS_AT_ONCE).map(|_| Prepared::open(port, BOOK))).await?;
        Ok(Self {
            readers: try_join_all((0..READERS).map(|_| Prepared::open_read_committed(port, LOOK))).await?,
            idle_writers: writers.into(),
            fare_setter: Prepared::open(port, SET_FARE).await?,
        })
    }

    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError> {
        let client = open(port).await?;
        client.batch_execute(include_str!("schema.sql")).await?;
        checkpoint(&client, port).await?;
        for (table, name) in [(Table::Fares, "fares"), (Table::Wallets, "wallets"), (Table::Points, "points")]
        {
            let rows = rows.iter().filter(|(key, _)| key.table == table);
            let (owners, values): (Vec<i64>, Vec<i64>) =
                rows.map(|(key, value)| (i64::from(key.owner), value)).unzip();
            let insert = format!("INSERT INTO {name} SELECT * FROM unnest($1::bigint[], $2::bigint[])");
            client.execute(&insert, &[&owners, &values]).await?;
        }
        Ok(client.batch_execute("VACUUM ANALYZE fares, wallets, points").await?)
    }

    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError> {
        let tables = Table::ALL.map(async |table| {
            let select = match table {
                Table::Fares => "SELECT train, 0, fare::text::bytea FROM fares",
                Table::Seats => "SELECT train, seat, booking::text::bytea FROM seats",
                Table::Sold => "SELECT train, departure, sum(seats)::text::bytea FROM sold GROUP BY 1, 2",
                Table::Bookings => "SELECT train, id, receipt FROM bookings",
                Table::Wallets => "SELECT rider, 0, balance::text::bytea FROM wallets",
                Table::Points => "SELECT rider, 0, balance::text::bytea FROM points",
            };
            let rows = open(port).await?.query(select, &[]).await?;
            let pair =
                |row: &Row| (table.key(number(row, 0), number(row, 1)), Bytes::copy_from_slice(row.get(2)));
            Ok::<Vec<_>, Error>(rows.iter().map(pair).collect())
        });
        Ok(try_join_all(tables).await?.concat())
    }

    async fn book(&self, order: &Order, buyer: &mut impl Buyer) -> Result<Verdict, PeerError> {
        let rows = self.readers[order.id as usize % READERS].run(&[order.train, order.seat], None).await?;
        let row = rows.first().ok_or("the train has no fare")?;
        let fare: u8 = number(row, 0).try_into()?;
        buyer.has_seen(fare);
        if let Some(holder) = row.get::<_, Option<i32>>(1) {
            return Ok(Verdict::SeatHeldBy(holder.cast_unsigned()));
        }
        let receipt = buyer.receipt(fare);
        let Order { train, id, seat, departure, wallet, points } = *order;
        let numbers = [train, id, seat, departure, id % COUNT_PARTS, wallet, points, fare.into()];
        let writer = self.idle_writers.borrow_mut().pop().expect("there is one for each booking under way");
        let result = serialized(async || writer.run(&numbers, Some(receipt.as_ref())).await).await;
        self.idle_writers.borrow_mut().push(writer);
        match result {
            Ok(rows) if rows.first().is_some_and(|row| row.get(0)) => Ok(Verdict::Booked(fare)),
            Ok(_) => Ok(Verdict::FareChanged),
            Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => Ok(Verdict::SeatTaken),
            Err(error) if error.code() == Some(&SqlState::CHECK_VIOLATION) => Ok(Verdict::WalletShort),
            Err(error) => Err(error.into()),
        }
    }

    async fn set_fare(&self, train: u32, fare: u8) -> Result<(), PeerError> {
        Ok(serialized(async || self.fare_setter.run(&[train, fare.into()], None).await).await.map(drop)?)
    }
}

fn number(row: &Row, column: usize) -> u32 {
    row.get::<_, i32>(column).cast_unsigned()
}

/// Repeats a transaction for as long as it loses to others.
async fn serialized<T>(transaction: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match transaction().await {
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {}
            result => return result,
        }
    }
}

/// Frees the log files of all three servers for reuse. A standby can follow only once it has caught up.
async fn checkpoint(primary: &Client, port: u16) -> Result<(), Error> {
    primary.batch_execute("CHECKPOINT").await?;
    let behind = "SELECT FROM pg_stat_replication WHERE replay_lsn < pg_current_wal_flush_lsn()";
    while !primary.query(behind, &[]).await?.is_empty() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let standbys = [port + 1, port + 2].map(async |port| open(port).await?.batch_execute("CHECKPOINT").await);
    try_join_all(standbys).await.map(drop)
}
