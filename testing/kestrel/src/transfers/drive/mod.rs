//! Offering the traffic: open loop, on a few threads called drivers, each with its share of the arrivals and connections.

mod pool;
mod request;
mod scripts;

use std::cell::{Cell, RefCell};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cpu_time::ThreadTime;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use skein_client::Credentials;
use skein_cluster::{ClusterStatus, RemoteCluster, Role};
use tokio::task::coop::unconstrained;
use tokio::time::timeout_at;

use self::pool::Pool;
use super::Plan;
use super::accounts::Accounts;
use super::record::{Node, Record};
use super::traffic::arrivals;
use crate::Error;
use crate::clock::{Clock, Micros, SECOND};
use crate::format::count;
use crate::progress::{ProgressSink, ticking};
use crate::threads::{block_on, cores, on_threads};

/// Time for the drivers to start and open their first connections.
pub(super) const RUN_UP: Duration = Duration::from_millis(150);

/// New requests a second for each driver. That leaves most of its time for resends.
const DRIVER_REQUESTS_PER_S: f64 = 25_000.0;
/// Even a low rate can become several hundred thousand resends a second.
const SPARE_DRIVERS: usize = 9;
/// A pool begins with a connection for each request that comes in this time.
const POOLED_S: f64 = 0.02;

/// Where the clients can go.
pub(super) struct Nodes {
    addresses: Vec<String>,
    /// For each shard, as the run begins.
    leaders: Vec<Node>,
    credentials: Option<Credentials>,
}

impl Nodes {
    pub fn of(cluster: &RemoteCluster) -> Result<Self, Error> {
        let status = cluster.status(ClusterStatus::TIMEOUT)?;
        let leaders = status.shards.iter().map(|shard| {
            let replica = shard.nodes.iter().position(|node| node.role == Some(Role::Leader));
            (usize::from(shard.id) * shard.nodes.len() + replica.unwrap_or(0)) as Node
        });
        Ok(Self {
            addresses: status.nodes().map(|node| node.client.to_string()).collect(),
            leaders: leaders.collect(),
            credentials: cluster.credentials.clone(),
        })
    }
}

/// What all drivers have done since the user was last told.
#[derive(Default)]
struct Counters {
    answered: AtomicU64,
    failed_exchanges: AtomicU64,
}

struct Driver<'a> {
    plan: &'a Plan,
    accounts: &'a Accounts,
    nodes: &'a Nodes,
    clock: Clock,
    counters: &'a Counters,
    index: usize,
    drivers: usize,
    pool: Pool,
    /// The requests that wait for a resend or a connection.
    backlog: Cell<usize>,
    tokens_made: Cell<u64>,
    record: RefCell<Record>,
}

/// Offers the plan's traffic, starting at `clock`'s zero, and returns once every request has ended.
pub(super) fn drive(
    plan: &Plan,
    accounts: &Accounts,
    nodes: &Nodes,
    clock: Clock,
    tell: ProgressSink,
) -> Result<Record, Error> {
    let wanted = (plan.peak_rate() / DRIVER_REQUESTS_PER_S).ceil() as usize + SPARE_DRIVERS;
    let drivers = plan.drivers.unwrap_or(wanted.min(cores().div_ceil(2))).min(plan.connections).max(1);
    let counters = &Counters::default();
    let run_driver = |index| {
        // A list that had to grow would stop the driver while it was copied. Pages that stay unused cost nothing.
        let room = (1.1 * plan.expected_requests()) as usize / drivers + 1_000;
        let record = Record {
            requests: Vec::with_capacity(room),
            writes: Vec::with_capacity(room),
            reads: Vec::with_capacity(room),
            failed_exchanges: Vec::with_capacity(room + (1 << 20)),
            ..Record::default()
        };
        let pool = Pool::new(nodes.addresses.len(), plan.connections / drivers);
        let (backlog, tokens_made, record) = (0.into(), 0.into(), record.into());
        let driver = Driver {
            plan,
            accounts,
            nodes,
            clock,
            counters,
            index,
            drivers,
            pool,
            backlog,
            tokens_made,
            record,
        };
        block_on(async {
            // The requests share one task. Under the runtime's budget for a task, all but a few would be polled in vain.
            tokio::join!(driver.measure_cpu(), unconstrained(driver.offer()));
            Ok(driver.record.take())
        })
    };
    let line = || {
        let [answered, failed_exchanges] =
            [&counters.answered, &counters.failed_exchanges].map(|sum| count(sum.swap(0, Relaxed)));
        let (elapsed, all) = ((clock.now() + SECOND / 2) / SECOND, plan.duration.as_secs());
        format!(
            "{elapsed:>3} of {all} s: {answered:>7} answers a second, {failed_exchanges} tries refused, lost or slow"
        )
    };
    ticking(tell, line, || on_threads(drivers, run_driver)).map(Record::merge)
}

impl Driver<'_> {
    async fn offer(&self) {
        self.fill_pool().await;
        let mut arrivals = arrivals(self.plan, self.accounts, self.index, self.drivers).peekable();
        let mut open = FuturesUnordered::new();
        while let Some(&(next_us, _)) = arrivals.peek() {
            // The timer ticks in milliseconds, which batches the arrivals of each.
            let serve = async {
                while open.next().await.is_some() {}
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = serve => {}
                () = self.clock.reach(next_us) => {}
            }
            let now_us = self.clock.now();
            while let Some((due_us, operation)) = arrivals.next_if(|&(due_us, _)| due_us <= now_us) {
                open.push(request::perform(self, due_us, operation));
            }
        }
        while open.next().await.is_some() {}
    }

    /// Opens connections ahead of need. Those that fail are left for the requests to try again.
    async fn fill_pool(&self) {
        let nodes = self.nodes.addresses.len();
        let wanted = (f64::from(self.plan.rate) * POOLED_S) as usize / self.drivers + nodes;
        let leases = (0..wanted.min(self.pool.limit())).map(|number| (number % nodes) as Node);
        let mut leases: Vec<_> = leases.filter_map(|node| self.pool.try_lease(node)).collect();
        let connect = join_all(leases.iter_mut().map(|lease| lease.connect(self.nodes)));
        let _ = timeout_at(self.clock.start.into(), connect).await;
    }

    async fn measure_cpu(&self) {
        self.clock.reach(0).await;
        for second in 1..=self.plan.duration_us() / SECOND {
            let began = ThreadTime::now();
            self.clock.reach(second * SECOND).await;
            self.record.borrow_mut().busiest_driver_us.push(began.elapsed().as_micros() as Micros);
        }
    }
}
