//! One run against a Skein cluster, from loading to the report.
//!
//! After [`load()`] has filled the database, three things go on at once: the drivers offer the traffic, [`faults`] breaks
//! what the plan says, and [`monitor`] notes what the nodes use. Several machines share a run as [`workers`].

pub(crate) mod faults;
pub(crate) mod load;
mod load_history;
mod load_tokens;
mod monitor;
mod peer;
mod workers;

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use skein_cluster::Target;

use self::faults::FaultInjector;
use self::load::{load, mark_archive};
use self::load_history::load_history;
use self::load_tokens::load_tokens;
pub use self::peer::bench_peer;
pub use self::workers::Team;
use self::workers::Workers;
use crate::audit::{audit_accounts, audit_past, audit_trains};
use crate::clock::Clock;
use crate::drive::drive;
use crate::format::count;
use crate::progress::{Progress, ProgressSink};
use crate::threads::{block_on, join};
use crate::workload::{Layout, Railway};
use crate::{Error, Fault, Plan, Report};

/// How a run is conducted. None of this changes its traffic.
#[derive(Clone, Debug, Default)]
pub struct Conduct {
    /// The workers that share it.
    pub team: Option<Team>,
    /// Where this worker writes the waits of its own bookings.
    pub waits: Option<PathBuf>,
    /// How long the stores get to work off the loading.
    pub rest: Duration,
    /// How much of the page cache each node's tables may take. The cluster must be on this machine.
    pub cache_bytes: Option<u64>,
}

/// Loads fresh data, offers the traffic, and audits. In a team, only worker 0 gets a report.
pub fn bench(
    target: &Target,
    plan: &Plan,
    conduct: &Conduct,
    tell: ProgressSink,
) -> Result<Option<Report>, Error> {
    let Some(cache_bytes) = conduct.cache_bytes else { return run(target, plan, conduct, tell) };
    let Target::Local(cluster) = target else {
        return Err(Error::Plan("the page cache can be bounded only with --dir".into()));
    };
    thread::scope(|scope| {
        let (running, end) = mpsc::channel::<()>();
        let goes_on = move |pause| end.recv_timeout(pause) == Err(RecvTimeoutError::Timeout);
        let bounder = scope.spawn(move || cluster.bound_page_cache(cache_bytes, goes_on));
        let report = run(target, plan, conduct, tell);
        drop(running);
        join(bounder)?;
        report
    })
}

fn run(target: &Target, plan: &Plan, conduct: &Conduct, tell: ProgressSink) -> Result<Option<Report>, Error> {
    plan.validate()?;
    let table = conduct.waits.as_ref().map(File::create).transpose().map_err(Error::Table)?;
    let (cluster, injector) = (target.remote(), injector(target, plan.fault)?);
    if plan.tokens > cluster.config.keep_tokens {
        let kept_s = cluster.config.keep_tokens.as_secs_f64();
        return Err(Error::Plan(format!(
            "the cluster keeps tokens for {kept_s}s; give no more --tokens than that"
        )));
    }
    let map = block_on(async { Ok(cluster.fetch_map().await?) })?;
    let workers = Workers::meet(conduct.team.as_ref(), plan, Layout::of(&map))?;
    let (worker, leads) = (workers.worker, workers.leads());
    let mut railway = Railway::lay_out(plan.clone(), workers.layout.clone(), workers.run)?;

    let began = Instant::now();
    let shards: Vec<_> = (0..railway.shards()).skip(worker.index).step_by(worker.count).collect();
    if plan.history.is_some() {
        railway.keys = load_history(&railway, &map, &workers, &shards, tell)?;
    }
    let railway = Arc::new(railway);
    if !plan.tokens.is_zero() {
        load_tokens(&railway, &map, &shards, cluster.config.keep_tokens, tell)?;
    }
    load(&railway, &map, &shards, tell)?;
    workers.arrive()?;
    let archive_bytes = if leads { mark_archive(&railway, &map)? } else { 0 };
    let (riders, took_s) = (count(railway.rider_count().into()), began.elapsed().as_secs_f64());
    let history = if plan.history.is_some() { " and the history" } else { "" };
    if leads {
        thread::sleep(conduct.rest);
    }
    tell(Progress::Note(format!("Loaded {riders} riders{history} in {took_s:.1} s. The sale opens.")));
    workers.start_together()?;

    let clock = Clock::starting_soon();
    let (record, observed, events) = thread::scope(|scope| {
        let observed = leads.then(|| scope.spawn(|| monitor::watch(cluster, plan, clock)));
        let injector = injector.filter(|_| leads);
        let events = injector.map(|injector| scope.spawn(|| injector.inject_planned(&railway, clock, tell)));
        (drive(&railway, &map, worker, clock, tell), observed.map(join), events.map(join))
    });
    let mut record = record?;
    // No worker's audit may hold up another's last bookings.
    workers.arrive()?;
    workers.start_together()?;
    let began = Instant::now();
    audit_trains(&railway, &map, &mut record, tell)?;
    table.into_iter().try_for_each(|file| record.write_table(&railway, clock, file)).map_err(Error::Table)?;
    let (Some(record), Some(mut observed)) = (workers.pool(record)?, observed.transpose()?) else {
        return Ok(None);
    };
    observed.events.extend(events.transpose()?.into_iter().flatten());
    observed.setup.riders = railway.rider_count();
    observed.setup.archive_bytes = archive_bytes;
    observed.setup.cache_bytes = conduct.cache_bytes;
    observed.setup.tokens_s = plan.tokens.as_secs_f64();

    let mut findings = audit_accounts(&railway, &map, &record, tell)?;
    if plan.history.is_some() {
        observed.setup.history_bytes = Some(audit_past(&railway, &map, &mut findings)?);
    }
    let (keys, took_s) = (count(findings.keys_checked), began.elapsed().as_secs_f64());
    tell(Progress::Note(format!("Audited {keys} keys in {took_s:.1} s.")));
    Ok(Some(Report::new(&railway, &record, observed, findings)))
}

fn injector(target: &Target, fault: Option<Fault>) -> Result<Option<FaultInjector<'_>>, Error> {
    match (fault, target) {
        (None | Some(Fault::Outside), _) => Ok(None),
        (Some(fault), Target::Local(cluster)) => FaultInjector::new(cluster, fault).map(Some),
        (Some(_), Target::Remote(_)) => Err(Error::Plan(
            "faults can be injected only with --dir; inject them yourself and give --fault outside".into(),
        )),
    }
}
