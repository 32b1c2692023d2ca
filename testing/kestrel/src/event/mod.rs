//! One popular event, sold by a script that draws each ticket from the same hot key, and charges a wallet on another shard.
//!
//! A fixed crowd of buyers, spread over all nodes, each buys one ticket after another. `sale` has the keys and the scripts, `buyer`
//! keeps a record of every answer, and `audit` checks that against the database.

mod audit;
mod buyer;
mod sale;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde::Serialize;
use skein_client::Client;
use skein_cluster::Target;

use self::buyer::{Buyers, Order};
use self::sale::Sale;
use crate::clock::Clock;
use crate::format::count;
use crate::threads::{BULK_PATIENCE, block_on, cores, on_threads};
use crate::transfers::fetch_map;
use crate::{Error, Findings, Progress, ProgressSink, Waits, wait};

const BUYERS_PER_THREAD: usize = 64;
const LONGEST_RUN: Duration = Duration::from_secs(600);
const MAX_BUYERS: usize = 10_000;
const MAX_PIPELINE: usize = 1_000;

/// How the script draws a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Draw {
    /// INCR gives the next number, which also names the ticket's key
    TicketNumber,
    /// ZPOPMIN takes the best seat left
    BestSeat,
    /// RPUSH adds the order to an outbox
    Outbox,
    /// INCR on each of two shards
    TwoCounters,
    /// LMOVE takes the next seat to a list on another shard
    MovedSeat,
}

/// Where else the script writes the ticket that it has drawn. None is on the event's shard, if there are others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Place {
    /// RPUSH to the buyer's own list
    List,
    /// HSET in the buyer's own hash
    Hash,
    /// XADD to one stream for all buyers
    Stream,
    /// HSET in one hash for all buyers
    SeatMap,
    /// SET of a key that is named after the ticket, for which orders wait in line
    Key,
}

/// Which keys have a lifetime, of a day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mortal {
    /// The hot keys
    Event,
    /// The buyers' wallets
    Wallets,
}

/// What to run.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    /// How tickets are drawn.
    pub draw: Draw,
    /// The script pays with `GET` and `DECRBY`, as written for Redis, and not with `REQUIRE` and `ADD`.
    pub reads_wallet: bool,
    /// Where each ticket is copied to.
    pub copies: BTreeSet<Place>,
    /// The keys that have lifetimes.
    pub lifetimes: Vec<Mortal>,
    /// How many buy at once. The event is on shard 0, and their wallets take turns on the others.
    pub buyers: usize,
    /// So many of them share a connection, and send their orders together.
    pub pipeline: usize,
    /// For how long they begin new orders.
    pub duration: Duration,
}

/// The results of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was run.
    pub plan: Plan,
    /// The tickets sold.
    pub sold: u64,
    /// The same for each second.
    pub sold_per_s: f64,
    /// The orders that were declined for want of money.
    pub declined: u64,
    /// How often a buyer was told `REFUSED`. It then sends the order again.
    pub refusals: u64,
    /// The answers that the slowest buyer got, as a share of the mean.
    pub slowest_share: f64,
    /// From each order's first sending to its answer.
    pub waits: Waits,
    /// The same for the buyers whose wallets are on each shard.
    pub waits_by_shard: Vec<Waits>,
    /// What the audit found.
    pub findings: Findings,
}

/// Loads fresh keys, lets the buyers buy, and audits.
pub fn run(target: &Target, plan: &Plan, tell: ProgressSink) -> Result<Report, Error> {
    if !(1..=MAX_BUYERS).contains(&plan.buyers) || plan.duration.is_zero() || plan.duration > LONGEST_RUN {
        return Err(Error::Plan(format!(
            "an event needs 1 to {MAX_BUYERS} buyers, and lasts up to 10 minutes"
        )));
    }
    if !(1..=MAX_PIPELINE).contains(&plan.pipeline) {
        return Err(Error::Plan(format!("a connection carries 1 to {MAX_PIPELINE} buyers")));
    }
    let map = fetch_map(target.remote())?;
    let client = || Client::new(map.clone()).with_retry_timeout(BULK_PATIENCE);
    let sale = Sale::new(plan, &map);
    block_on(sale.load(&client()))?;

    let (clock, threads) =
        (Clock::starting_soon(), plan.buyers.div_ceil(BUYERS_PER_THREAD).min(cores().div_ceil(2)));
    tell(Progress::Note(format!("Selling to {} buyers", count(plan.buyers as u64))));
    let orders = on_threads(threads, |thread| {
        let client = client();
        let numbers = (thread..plan.buyers.div_ceil(plan.pipeline)).step_by(threads);
        block_on(try_join_all(numbers.map(|number| Buyers::new(number, &sale, &client).buy(clock))))
    })?;
    let orders: Vec<_> = orders.into_iter().flatten().flatten().collect();
    let findings = block_on(audit::audit(&sale, &orders, &client()))?;
    Ok(Report::new(&sale, &orders, findings))
}

impl Report {
    fn new(sale: &Sale, orders: &[Order], findings: Findings) -> Self {
        let sold = orders.iter().filter(|order| order.ticket.is_some()).count() as u64;
        let mut answers = vec![0_u64; sale.plan.buyers];
        orders.iter().for_each(|order| answers[order.buyer] += 1);
        let (fewest, mean) = (answers.iter().min().copied(), orders.len() as f64 / answers.len() as f64);
        let wait_us = |order: &Order| order.answered_us - order.sent_us;
        let on = |shard| orders.iter().filter(move |order| sale.shard_of_wallet(order.buyer) == shard);
        let last_us = orders.iter().map(|order| order.answered_us).max().unwrap_or(1);
        Self {
            plan: sale.plan.clone(),
            sold,
            sold_per_s: sold as f64 * 1e6 / f64::from(last_us),
            declined: orders.len() as u64 - sold,
            refusals: orders.iter().map(|order| u64::from(order.refusals)).sum(),
            slowest_share: fewest.unwrap_or(0) as f64 / mean.max(1.0),
            waits: Waits::of(orders.iter().map(wait_us)),
            waits_by_shard: (0..sale.shards()).map(|shard| Waits::of(on(shard).map(wait_us))).collect(),
            findings,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Waits { p50_ms, p99_ms, max_ms, .. } = self.waits;
        writeln!(f, "Sold      {} a second, {} in all", count(self.sold_per_s as u64), count(self.sold))?;
        writeln!(f, "Declined  {}", count(self.declined))?;
        writeln!(f, "Refused   {}", count(self.refusals))?;
        writeln!(f, "Waits     p50 {}, p99 {}, longest {}", wait(p50_ms), wait(p99_ms), wait(max_ms))?;
        writeln!(f, "Fairness  the slowest buyer got {:.0}% of the mean", 100.0 * self.slowest_share)?;
        writeln!(f, "Audit     {}", self.findings.summary())?;
        let mut examples = self.findings.violations.values().flat_map(|cases| &cases.examples);
        examples.try_for_each(|example| writeln!(f, "          {example}"))
    }
}
