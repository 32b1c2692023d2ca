//! Plain connections, pooled the way an application server pools them.

use std::cell::RefCell;
use std::ops::Range;

use futures_util::future::join_all;
use rustix::process::{Resource, getrlimit};
use skein_client::{Client, Connection, DEFAULT_RETRY_TIMEOUT, Error};
use skein_data::ShardId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::workload::Railway;

/// The most that one driver keeps open to one shard: enough for all of its bookings to take three times the bound.
const MAX_CONNECTIONS: usize = 1024;

/// The share of the limit on open files that all pools of the process may take. They fill up just when the cluster is slow, and the
/// monitor, the faults and the settling of tokens must still be able to connect then.
const POOLED_FILES: f64 = 0.75;

pub(super) struct Pool {
    shards: Vec<ShardPool>,
}

struct ShardPool {
    vacancies: Semaphore,
    idle: RefCell<Vec<Connection>>,
}

/// A connection on loan. Unless it is given back it is closed, which is right after any mishap.
pub(super) struct Lease<'a> {
    pub connection: Connection,
    pool: &'a ShardPool,
    _vacancy: SemaphorePermit<'a>,
}

impl Pool {
    /// For the driver of `trains`, in a process that drives `all`. The open files are divided as the bookings are.
    pub fn new(railway: &Railway, trains: Range<usize>, all: Range<usize>) -> Self {
        let files = POOLED_FILES * getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as f64;
        let whole = railway.share_of(all);
        let empty = |shard| {
            let own = trains.clone().filter(|train| railway.trains_of(shard).contains(train));
            let share = own.map(|train| railway.trains[train].share).sum::<f64>() / whole;
            let connections = ((files * share) as usize).clamp(1, MAX_CONNECTIONS);
            ShardPool { vacancies: Semaphore::new(connections), idle: RefCell::default() }
        };
        Self { shards: (0..railway.shards()).map(empty).collect() }
    }

    /// Opens connections ahead of need. Those that fail are left for the bookings to try again.
    pub async fn fill(&self, client: &Client, shard: ShardId, connections: usize) {
        let room = self.shards[usize::from(shard)].vacancies.available_permits();
        let leases = join_all((0..connections.min(room)).map(|_| self.lease(client, shard))).await;
        leases.into_iter().flatten().for_each(Lease::give_back);
    }

    /// A connection to whoever `client` believes to lead `shard`.
    pub async fn lease(&self, client: &Client, shard: ShardId) -> Result<Lease<'_>, Error> {
        let pool = &self.shards[usize::from(shard)];
        let lease = async {
            let vacancy = pool.vacancies.acquire().await.expect("the semaphore is never closed");
            let connection = pool.connect(client, shard).await?;
            Ok(Lease { connection, pool, _vacancy: vacancy })
        };
        timeout(DEFAULT_RETRY_TIMEOUT, lease)
            .await
            .map_err(|_| Error::Refused("no connection is free".into()))?
    }
}

impl ShardPool {
    async fn connect(&self, client: &Client, shard: ShardId) -> Result<Connection, Error> {
        let leader = client.leader(shard);
        let idle = std::iter::from_fn(|| self.idle.borrow_mut().pop()).find(|idle| idle.address() == leader);
        if let Some(connection) = idle {
            return Ok(connection);
        }
        if let Ok(connection) = Connection::open_as(&leader, client.map().credentials()).await {
            return Ok(connection);
        }
        // The leader is gone. Any read of the shard makes the client find the next.
        let mut keys =
            (0u32..).map(|number| number.to_string()).take_while(|_| client.map().has_slots(shard));
        if let Some(key) = keys.find(|key| client.map().shard_of(key.as_bytes()) == shard) {
            client.get(key).await?;
        }
        Connection::open_as(&client.leader(shard), client.map().credentials()).await
    }
}

impl Lease<'_> {
    pub fn give_back(self) {
        self.pool.idle.borrow_mut().push(self.connection);
    }
}
