//! Kestrel Rail's bookings against etcd, PostgreSQL, Valkey and Skein, in turn on one machine.
//!
//! Each system is started with three durable copies, and searched for the highest rate that holds. The traffic,
//! the bound and the audit are `skein_kestrel`'s; this program adds the servers and each peer's way to book.

mod batches;
mod etcd;
mod postgres;
mod search;
mod servers;
mod valkey;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use skein_cluster::{LocalCluster, Spec, Target};
use skein_kestrel::{Peer, Plan, Report, Style, bench, bench_peer};
use tempfile::TempDir;

use etcd::Etcd;
use postgres::{BatchedPostgres, Isolation, Postgres};
use search::Search;
use servers::Servers;
use valkey::Valkey;

/// The allocator that the load generator has in `skein bench`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Peers that commit each booking alone keep each departure's count of sold seats in this many parts, as a careful application would:
/// all bookings of the busiest train would otherwise take turns at one value, for a whole commit each.
const COUNT_PARTS: u32 = 64;

/// Finds the highest rate of bookings that etcd, PostgreSQL, Valkey and Skein each hold on this machine.
///
/// Needs etcd and valkey-server on the PATH, and PostgreSQL. A starting rate of 0 leaves that system out.
#[derive(Parser)]
struct Args {
    /// How long each run lasts
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "60s")]
    duration: Duration,
    /// How many runs each system's search takes
    #[arg(long, value_name = "N", default_value_t = 6)]
    runs: u32,
    /// The starting rate for etcd
    #[arg(long, value_name = "RATE", default_value_t = 3_000)]
    etcd: u32,
    /// The starting rate for PostgreSQL, serializable
    #[arg(long, value_name = "RATE", default_value_t = 10_000)]
    serializable: u32,
    /// The starting rate for PostgreSQL, read committed
    #[arg(long, value_name = "RATE", default_value_t = 20_000)]
    read_committed: u32,
    /// The starting rate for PostgreSQL, with all waiting bookings of a connection in one statement
    #[arg(long, value_name = "RATE", default_value_t = 50_000)]
    batched: u32,
    /// The starting rate for Valkey
    #[arg(long, value_name = "RATE", default_value_t = 30_000)]
    valkey: u32,
    /// The starting rate for Skein, with a booking as one script
    #[arg(long, value_name = "RATE", default_value_t = 100_000)]
    script: u32,
    /// The starting rate for Skein, with a read and a block
    #[arg(long, value_name = "RATE", default_value_t = 100_000)]
    skein: u32,
    /// Skein's shards. Every system gets the trains and the traffic of that many
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    shards: u16,
    /// The folder of PostgreSQL's initdb and its other programs
    #[arg(long, value_name = "DIR", default_value = "/usr/lib/postgresql/15/bin")]
    postgres_programs: PathBuf,
    /// The skein program
    #[arg(long, value_name = "FILE", default_value = "target/release/skein")]
    skein_program: PathBuf,
    /// Where the servers' folders are made, and removed again. It should be on a real disk
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// The first of the servers' ports
    #[arg(long, default_value_t = 29_000, value_parser = clap::value_parser!(u16).range(1..60_000))]
    port: u16,
}

/// Every server and folder is owned by the main thread, and goes when that returns, for whatever reason.
struct Comparison {
    args: Args,
    interrupted: Arc<AtomicBool>,
}

fn main() -> anyhow::Result<()> {
    let comparison = Comparison { args: Args::parse(), interrupted: Arc::default() };
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, comparison.interrupted.clone())?;
    }
    let args = &comparison.args;
    let searches = [
        comparison.etcd()?,
        comparison.postgres::<Postgres>("serializable", Isolation::Serializable, args.serializable)?,
        comparison.postgres::<Postgres>("read committed", Isolation::ReadCommitted, args.read_committed)?,
        comparison.postgres::<BatchedPostgres>("batched", Isolation::ReadCommitted, args.batched)?,
        comparison.valkey()?,
        comparison.skein("script", Style::Script, args.script)?,
        comparison.skein("block", Style::Skein, args.skein)?,
    ];
    let (cores, seconds) = (thread::available_parallelism()?, args.duration.as_secs_f64());
    println!(
        "\n{cores} cores, {seconds} s runs, the traffic of {} shards, three copies, no added delay",
        args.shards
    );
    print!("{}", search::table(&searches));
    ensure!(searches.iter().all(Search::is_clean), "an audit failed; see the runs above");
    Ok(())
}

impl Comparison {
    fn etcd(&self) -> anyhow::Result<Search> {
        Search::run("etcd", self.args.etcd, self.args.runs, |rate| {
            let mut servers = Servers::new(self.folder()?);
            let leader = etcd::start(&mut servers, self.args.port).with_context(|| servers.log_tail())?;
            self.run_peer::<Etcd>(&servers, leader, rate)
        })
    }

    /// One cluster serves all the runs, so that it has log files to reuse, as one in service does.
    fn postgres<P: Peer>(&self, way: &str, isolation: Isolation, first_rate: u32) -> anyhow::Result<Search> {
        let Args { port, runs, duration, .. } = self.args;
        let mut servers = Servers::new(self.folder()?);
        if first_rate > 0 {
            let bookings = u64::from(first_rate) * duration.as_secs();
            postgres::start(&mut servers, &self.args.postgres_programs, port, isolation, bookings)
                .with_context(|| servers.log_tail())?;
        }
        let name = format!("PostgreSQL, {way}");
        Search::run(&name, first_rate, runs, |rate| self.run_peer::<P>(&servers, port, rate))
    }

    fn valkey(&self) -> anyhow::Result<Search> {
        Search::run("Valkey", self.args.valkey, self.args.runs, |rate| {
            let mut servers = Servers::new(self.folder()?);
            valkey::start(&mut servers, self.args.port).with_context(|| servers.log_tail())?;
            self.run_peer::<Valkey>(&servers, self.args.port, rate)
        })
    }

    fn skein(&self, way: &str, style: Style, first_rate: u32) -> anyhow::Result<Search> {
        let Args { shards, port, duration, .. } = self.args;
        Search::run(&format!("Skein, {shards} x 3, {way}"), first_rate, self.args.runs, |rate| {
            let program = self.args.skein_program.canonicalize().context("give --skein-program")?;
            let folder = self.folder()?;
            let spec = Spec { shards: Some(shards), port: Some(port), ..Spec::default() };
            let cluster = LocalCluster::create(folder.path(), &spec)?.with_program(program);
            let _guard = cluster.guard()?;
            cluster.start_unless(|| self.interrupted.load(Relaxed))?;
            let plan = Plan { style, ..Plan::new(rate, duration) };
            self.unless_interrupted(move || {
                bench(&Target::Local(cluster), &plan, &Default::default(), &|_| ())?
                    .context("the run left no report")
            })
        })
    }

    fn run_peer<P: Peer>(&self, servers: &Servers, port: u16, rate: u32) -> anyhow::Result<Report> {
        let (Args { shards, duration, .. }, pids) = (&self.args, servers.pids());
        let (shards, load) = (*shards, (rate, *duration));
        let run = move || Ok(bench_peer::<P>(port, load, shards, || servers::cpu_so_far(&pids), &|_| ())?);
        self.unless_interrupted(run).with_context(|| servers.log_tail())
    }

    fn folder(&self) -> anyhow::Result<TempDir> {
        let folder = tempfile::Builder::new().prefix("skein-peers-").tempdir_in(&self.args.dir);
        folder.context("cannot make a folder; give another --dir")
    }

    /// A run has a thread of its own, so that Ctrl-C need not wait for it.
    fn unless_interrupted(
        &self,
        run: impl FnOnce() -> anyhow::Result<Report> + Send + 'static,
    ) -> anyhow::Result<Report> {
        let run = thread::spawn(run);
        while !run.is_finished() {
            ensure!(!self.interrupted.load(Relaxed), "interrupted");
            thread::sleep(Duration::from_millis(50));
        }
        run.join().map_err(|_| anyhow!("the run panicked"))?
    }
}
