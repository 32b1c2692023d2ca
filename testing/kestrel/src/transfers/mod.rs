//! A family of audited workloads that move money between accounts, made to provoke convoys and overload.
//!
//! [`run`] does a whole run, in these steps:
//!
//! 1. `accounts` names and loads the accounts of a [`Workload`], and `traffic` draws the requests.
//! 2. `drive` offers them as plain Redis clients would, and keeps a `record` of every answer. Meanwhile `faults`
//!    injects what the [`Plan`] says, and `monitor` counts elections.
//! 3. `audit` checks the record against itself and against the database.
//! 4. `report` turns it into a [`Report`].
//!
//! [`capacity()`] finds the highest rate that a workload holds without faults. `docs/benchmark.md` defines the figures.

mod accounts;
mod audit;
mod balances;
mod capacity;
mod drive;
mod faults;
mod monitor;
mod plan;
mod record;
mod report;
#[cfg(test)]
mod tests;
mod traffic;
mod workload;

use std::thread;

use skein_client::ClusterMap;
use skein_cluster::{RemoteCluster, Target};

use self::accounts::Accounts;
pub use self::audit::Checked;
pub use self::capacity::capacity;
use self::faults::Injector;
pub use self::plan::{Fault, FaultKind, Plan};
pub use self::report::{Generator, GroupResults, Isolation, Overload, Recovery, Report, Second};
pub use self::workload::{Guard, RetryPolicy, Route, Workload};
use crate::Error;
use crate::clock::Clock;
use crate::progress::ProgressSink;
use crate::threads::{block_on, join};

/// Loads fresh accounts, offers the traffic while the planned fault comes and goes, and audits.
pub fn run(target: &Target, plan: &Plan, tell: ProgressSink) -> Result<Report, Error> {
    let cluster = target.remote();
    plan.validate(cluster.config.shards.len())?;
    let injector = Injector::new(target, plan)?;
    let map = fetch_map(cluster)?;
    let accounts = Accounts::load(&plan.workload, &map)?;
    let nodes = drive::Nodes::of(cluster)?;

    let clock = Clock::starting_in(drive::RUN_UP);
    let (record, samples, outage) = thread::scope(|scope| {
        let samples = scope.spawn(|| monitor::watch(cluster, plan.duration_us(), clock));
        let outage = injector.map(|injector| scope.spawn(move || injector.inject(clock, tell)));
        (drive::drive(plan, &accounts, &nodes, clock, tell), join(samples), outage.map(join))
    });
    let (mut record, samples, outage) = (record?, samples?, outage.transpose()?);
    let checked = audit::audit(plan, &accounts, &map, &mut record)?;
    Ok(Report::new(plan, &accounts, &record, &samples, outage.as_ref(), checked))
}

/// For a workload that puts keys on every shard.
pub(crate) fn fetch_map(cluster: &RemoteCluster) -> Result<ClusterMap, Error> {
    let map = block_on(async { Ok(cluster.fetch_map().await?) })?;
    match (0..map.shards()).find(|&shard| !map.has_slots(shard)) {
        Some(shard) => Err(Error::Plan(format!(
            "this workload puts keys on every shard, and shard {shard} has no slots; give it some with `skein move`"
        ))),
        None => Ok(map),
    }
}
