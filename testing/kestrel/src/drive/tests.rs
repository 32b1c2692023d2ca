//! Stale reads, with a run's requests sent in an order that does not depend on the machine's speed.
//!
//! An old value is wrong only if the read was sent after the new one had been acknowledged. In an open loop on a slow
//! machine all such requests may overlap, and then the audit rightly finds nothing. So here each waits for the one before.

use std::collections::HashMap;

use skein_client::fake_cluster::{FakeCluster, Response, Store};
use skein_data::{Answer, Output};

use super::*;
use crate::Plan;
use crate::audit::{audit_accounts, audit_trains};
use crate::record::Findings;
use crate::run::load::load;
use crate::tests::{correct, each, on, plan, scripts, target};
use crate::threads::block_on;

const SHARDS: u16 = 4;

/// A cluster that serves the riders' reads of one kind of key from a replica that stopped at its first read.
fn stale(kind: &'static str) -> FakeCluster {
    let mut first_seen = HashMap::new();
    let cluster = FakeCluster::start(SHARDS.into(), move |_, store, transaction| {
        let mut answer = store.run(&transaction);
        if let (Answer::Committed(outputs), None, 1 | 2) =
            (&mut answer, &transaction.token, transaction.steps.len())
        {
            for (step, (_, output)) in
                transaction.steps.iter().zip(outputs).filter(|(step, _)| on(step, kind))
            {
                *output = Output::clone(first_seen.entry(step.key.clone()).or_insert(output.clone()));
            }
        }
        Response::Answer(answer)
    });
    cluster.unwrap()
}

impl Driver {
    async fn read_counters(self: &Rc<Self>) {
        background::start_reads(self);
        while self.open_tasks.get() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// The train's bookings one after another, with a change of fare before the last.
    async fn book_in_turn(&self, train: usize) {
        let mut arrivals = Arrivals::new(&self.railway, train..train + 1).peekable();
        while let Some((_, booking)) = arrivals.next() {
            if arrivals.peek().is_none() && train.is_multiple_of(TRAINS_PER_SHARD) {
                self.change_fare(train, 1).await;
                // What is sent in the microsecond of the acknowledgement counts as concurrent.
                sleep(Duration::from_millis(1)).await;
            }
            self.pace(booking.due_us).await;
            self.book(train, booking).await;
        }
    }
}

fn run_in_turn(cluster: &FakeCluster, plan: Plan) -> Findings {
    let target = target(cluster, SHARDS.into());
    let seeds = target.remote().config.nodes().map(|(_, node)| node.client.to_string());
    let map = block_on(async { Ok(ClusterMap::fetch_as(seeds, None).await?) }).unwrap();
    let railway = Arc::new(Railway::new(plan, SHARDS, 0).unwrap());
    load(&railway, &map, &Vec::from_iter(0..SHARDS), &|_| ()).unwrap();
    let mut record = LocalSet::new().block_on(&runtime().build().unwrap(), async {
        let (client, clock) = (Client::new(map.clone()), Clock::starting_in(Duration::ZERO));
        let trains = 0..railway.trains.len();
        let pool = Pool::new(&railway, trains.clone(), trains.clone());
        let driver = Rc::new(Driver::new(railway.clone(), client, pool, clock, Arc::default(), trains));
        driver.read_counters().await;
        join_all(driver.trains.clone().map(|train| driver.book_in_turn(train))).await;
        driver.read_counters().await;
        driver.record.take()
    });
    audit_trains(&railway, &map, &mut record, &|_| ()).unwrap();
    audit_accounts(&railway, &map, &record, &|_| ()).unwrap()
}

#[test]
fn stale_reads_are_found_on_every_kind_of_key() {
    let cases = [
        (":fare:", Traffic::Standard),
        (":seat:", Traffic::Standard),
        (":seat:", Traffic::ReadHeavy),
        (":total:", Traffic::HotCounters),
        (":stock:", Traffic::HotCounters),
    ];
    each(cases, |(kind, traffic)| {
        let findings = run_in_turn(&stale(kind), Plan { traffic, ..plan() });
        assert!(findings.violations.contains_key(&Violation::StaleRead), "{kind} {traffic:?}: {findings:?}");
    });
}

#[test]
fn fresh_reads_in_the_same_order_are_clean() {
    each([Traffic::Standard, Traffic::ReadHeavy, Traffic::HotCounters], |traffic| {
        let findings = run_in_turn(&stale(":none:"), Plan { traffic, ..plan() });
        assert!(findings.violations.is_empty(), "{traffic:?}: {findings:?}");
    });
}

#[test]
fn scripts_that_miss_the_changes_of_fare_are_found() {
    each([false, true], |misses| {
        // A change of fare is acknowledged, but not applied. The loading sets many fares at once.
        let cluster =
            FakeCluster::start(SHARDS.into(), move |_, store, transaction| match &transaction.steps[..] {
                [step] if misses && step.op.writes() && on(step, ":fare:") => {
                    correct(&mut Store::default(), transaction)
                }
                _ => correct(store, transaction),
            });
        let findings = run_in_turn(&cluster.unwrap(), scripts());
        assert_eq!(findings.violations.contains_key(&Violation::StaleRead), misses, "{findings:?}");
    });
}
