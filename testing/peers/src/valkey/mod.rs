//! Valkey: a primary with two replicas that sync every write, and a booking as one pipelined call of a script.
//!
//! Each pipeline ends with a wait until the primary and one replica have synced it.

use anyhow::ensure;
use bytes::Bytes;
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Client, Pipeline, RedisResult, cmd, pipe};
use skein_kestrel::{Buyer, Key, Order, Peer, PeerError, Style, Table, Verdict};

use crate::batches::{self, Batches, Booking, Committer};
use crate::servers::Servers;

/// No snapshot and no rewrite of the log falls within a run.
const SETTINGS: &str = "--bind 127.0.0.1 --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 \
                        --repl-diskless-sync-delay 0 --loglevel warning";
const ROWS_PER_CALL: usize = 10_000;

/// Starts the primary on `port` and the replicas on the next two.
pub fn start(servers: &mut Servers, port: u16) -> anyhow::Result<()> {
    for own in port..port + 3 {
        let folder = own.to_string();
        std::fs::create_dir(servers.path(&folder))?;
        let role = if own == port { String::new() } else { format!("--replicaof 127.0.0.1 {port}") };
        let words = format!("{SETTINGS} --port {own} --dir {folder} {role}");
        servers
            .start("valkey-server", &words.split_whitespace().chain(["--save", ""]).collect::<Vec<_>>())?;
    }
    servers.wait_for(async || {
        let mut probe = pipe();
        probe.set("probe", 1).ignore().del("probe").ignore().cmd("WAITAOF").arg(&[1, 2, 3_000]);
        let (synced,): ((u8, u8),) = probe.query_async(&mut open(port).await?).await?;
        ensure!(synced == (1, 2), "the replicas have not both joined");
        Ok(())
    })
}

async fn open(port: u16) -> RedisResult<MultiplexedConnection> {
    let patient = AsyncConnectionConfig::new().set_response_timeout(None);
    Client::open(("127.0.0.1", port))?.get_multiplexed_async_connection_with_config(&patient).await
}

/// Sends the commands, and returns once two copies of their effects are synced.
async fn save<T: redis::FromRedisValue>(
    connection: &mut MultiplexedConnection,
    commands: &mut Pipeline,
) -> RedisResult<T> {
    commands.cmd("WAITAOF").arg(&[1, 1, 0]).ignore().query_async(connection).await
}

fn encode(key: Key) -> String {
    format!("{}:{}:{}", key.table as u8, key.owner, key.number)
}

fn decode(name: &str) -> Option<Key> {
    let mut fields = name.split(':').map(str::parse::<u32>);
    let mut next = || fields.next()?.ok();
    Some(Table::ALL.get(next()? as usize)?.key(next()?, next()?))
}

struct Booker {
    connection: MultiplexedConnection,
    script: String,
}

impl Committer for Booker {
    async fn commit(&mut self, bookings: &[Booking]) -> Result<Vec<Verdict>, PeerError> {
        let mut calls = pipe();
        for Booking { order, particulars } in bookings {
            let keys = [
                Table::Fares.key(order.train, 0),
                Table::Seats.key(order.train, order.seat),
                Table::Wallets.key(order.wallet, 0),
                Table::Points.key(order.points, 0),
                Table::Sold.key(order.train, order.departure),
                Table::Bookings.key(order.train, order.id),
            ];
            calls
                .cmd("EVALSHA")
                .arg(&self.script)
                .arg(keys.len())
                .arg(&keys.map(encode))
                .arg(order.id)
                .arg(particulars);
        }
        let answers: Vec<i32> = save(&mut self.connection, &mut calls).await?;
        answers.into_iter().map(batches::verdict).collect()
    }
}

pub struct Valkey {
    batches: Batches<Booker>,
    fare_setter: MultiplexedConnection,
}

impl Peer for Valkey {
    const BOOKINGS_AT_ONCE: usize = batches::BOOKINGS_AT_ONCE;
    const STYLE: Style = Style::Script;

    async fn connect(port: u16) -> Result<Self, PeerError> {
        let booker = async || {
            let mut connection = open(port).await?;
            let script = cmd("SCRIPT")
                .arg("LOAD")
                .arg(include_str!("booking.lua"))
                .query_async(&mut connection)
                .await?;
            Ok(Booker { connection, script })
        };
        Ok(Self { batches: Batches::open(booker).await?, fare_setter: open(port).await? })
    }

    /// Each run has servers of its own, so there is nothing to clear.
    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError> {
        let mut connection = open(port).await?;
        for rows in rows.chunks(ROWS_PER_CALL) {
            let pairs: Vec<_> = rows.iter().map(|&(key, value)| (encode(key), value)).collect();
            save::<()>(&mut connection, pipe().mset(&pairs)).await?;
        }
        Ok(())
    }

    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError> {
        let (mut connection, mut rows) = (open(port).await?, Vec::new());
        let names: Vec<String> = cmd("KEYS").arg("*").query_async(&mut connection).await?;
        for names in names.chunks(ROWS_PER_CALL) {
            let values: Vec<Vec<u8>> = cmd("MGET").arg(names).query_async(&mut connection).await?;
            for (name, value) in names.iter().zip(values) {
                rows.push((decode(name).ok_or("a key that nobody wrote")?, value.into()));
            }
        }
        Ok(rows)
    }

    async fn book(&self, order: &Order, buyer: &mut impl Buyer) -> Result<Verdict, PeerError> {
        self.batches.book(order, buyer).await
    }

    async fn set_fare(&self, train: u32, fare: u8) -> Result<(), PeerError> {
        Ok(save(&mut self.fare_setter.clone(), pipe().set(encode(Table::Fares.key(train, 0)), fare)).await?)
    }
}
