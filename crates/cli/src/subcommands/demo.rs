//! `skein demo`

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use skein_cluster::{LocalCluster, Ports, Spec, Target};
use skein_kestrel::{Fault, Plan, Progress, Report};

use super::bench::{publish, show};
use crate::interrupt::Interrupt;

const SALE: Duration = Duration::from_secs(30);
/// Well below what a core can do, so that a laptop with a slow disk and a browser open keeps up.
const BOOKINGS_PER_CORE: u32 = 750;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the report
    #[arg(long, value_name = "FILE.html", default_value = "skein-demo.html")]
    report: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let interrupt = Interrupt::catch()?;
    let cores = thread::available_parallelism().map_or(2, usize::from).min(32) as u16;
    // With fewer than four shards none is busier than the rest, and few bookings are bystanders.
    let shards = (cores / 4).max(4);
    // One core is left for the riders, and for whatever else the machine is doing.
    let rate = u32::from(cores - 1).max(1) * BOOKINGS_PER_CORE;
    let plan = Plan { fault: Some(Fault::Kill), ..Plan::new(rate, SALE) };

    // Dropped in reverse order, however this function ends: the nodes stop, and then their folder goes.
    let dir = tempfile::Builder::new().prefix("skein-demo-").tempdir().context("cannot make a folder")?;
    let ports = Ports::reserve(usize::from(shards) * 3)?;
    let delay = Some(Duration::from_millis(1));
    let spec = Spec { shards: Some(shards), port: Some(ports.first()), delay, ..Spec::default() };
    let cluster = LocalCluster::create(dir.path(), &spec)?;
    let _guard = cluster.guard()?;

    show(Progress::Note(format!(
        "Starting {shards} shards of 3 replicas, with 1 ms of delay on every link."
    )));
    cluster.start_unless(|| interrupt.happened())?;
    let first = &cluster.config().shards[1].nodes[0];
    show(Progress::Note(format!(
        "Kestrel Rail will take {} bookings a second for {} s, and lose its busiest leader on the way.\n\
         Watch it fail over on the dashboard at http://{}/, or try `redis-cli -p {}`.",
        plan.rate,
        SALE.as_secs(),
        first.http,
        first.client.port,
    )));
    publish(&sell_tickets(cluster, plan, &interrupt)?, None, Some(&args.report))
}

/// The sale has a thread of its own, so that Ctrl-C need not wait for it.
fn sell_tickets(cluster: LocalCluster, plan: Plan, interrupt: &Interrupt) -> anyhow::Result<Report> {
    let sale = thread::spawn(move || {
        skein_kestrel::bench(&Target::Local(cluster), &plan, &Default::default(), &show)
    });
    while !sale.is_finished() {
        if interrupt.happened() {
            bail!("interrupted; the cluster has been stopped and its folder removed");
        }
        thread::sleep(Duration::from_millis(50));
    }
    sale.join().map_err(|_| anyhow!("the sale panicked"))??.context("the sale left no report")
}
