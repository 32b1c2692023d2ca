//! One run against another database, from loading to the report.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use crate::audit::audit_copy;
use crate::clock::Clock;
use crate::drive::drive_peer;
use crate::progress::ProgressSink;
use crate::results::Observed;
use crate::threads::{block_on, join};
use crate::workload::Railway;
use crate::{Error, Key, Peer, Plan, Report, Table};

/// Loads, offers and audits the standard traffic that a Skein of `shards` shards would get.
///
/// `cpu_so_far` gives the processor time of all the peer's servers.
pub fn bench_peer<P: Peer>(
    port: u16,
    (rate, duration): (u32, Duration),
    shards: u16,
    cpu_so_far: impl Fn() -> Duration + Sync,
    tell: ProgressSink,
) -> Result<Report, Error> {
    let plan = Plan { style: P::STYLE, ..Plan::new(rate, duration) };
    plan.validate()?;
    let railway = Arc::new(Railway::new(plan, shards, 0)?);
    block_on(async { Ok(P::load(port, &opening_rows(&railway)).await?) })?;

    let clock = Clock::starting_soon();
    let (record, cpu) = thread::scope(|scope| {
        // It stops just short of the end, when processes that served a connection would exit mid-count.
        let cpu = scope.spawn(|| {
            let [first, last] = [0, railway.plan.duration_us() / 50 * 49].map(|at| {
                clock.block_until(at);
                cpu_so_far()
            });
            last.saturating_sub(first) * 50 / 49
        });
        (drive_peer::<P>(&railway, port, clock, tell), join(cpu))
    });
    let record = record?;

    let rows = block_on(async { Ok(P::dump(port).await?) })?;
    let copy = rows.into_iter().map(|(key, value)| (key.name(&railway.keys).as_ref().to_vec(), value));
    let findings = audit_copy(&railway, &copy.collect(), &record)?;
    let observed = Observed { cpu_us: cpu.as_micros() as u64, ..Observed::default() };
    Ok(Report::new(&railway, &record, observed, findings))
}

fn opening_rows(railway: &Railway) -> Vec<(Key, i64)> {
    let trains = railway.trains.iter().enumerate();
    let fares = trains.map(|(at, train)| (Table::Fares.key(train.tag, 0), railway.fare(at, 0).into()));
    let accounts = (0..railway.rider_count()).flat_map(|rider| {
        [(Table::Wallets.key(rider, 0), railway.opening_balance(rider)), (Table::Points.key(rider, 0), 0)]
    });
    fares.chain(accounts).collect()
}
