//! `skein up`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytesize::ByteSize;
use humantime::parse_duration;
use skein_cluster::{Error, LocalCluster, Order, Spec, Zone};
use skein_data::Level;
use skein_terminal::parsers::delivery_parser;

use crate::interrupt::Interrupt;

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps everything. An existing cluster there is resumed, with the settings it had
    #[arg(long)]
    dir: PathBuf,
    /// Number of shards [default: 3]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Replicas per shard: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// The first node's client port. Each node takes four ports from there up [default: 6379]
    #[arg(long)]
    port: Option<u16>,
    /// Spread each shard's replicas over these sites, such as a,b,c, to rehearse distance and the loss of one
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    sites: Vec<Zone>,
    /// The sites in which leaders should be, the best first, until `skein lead` says otherwise
    #[arg(long, value_name = "SITES", value_delimiter = ',')]
    lead_zones: Vec<Zone>,
    /// A delay to add one way on every link, such as 1ms, or between two sites, such as a-b=5ms. It may be repeated
    #[arg(long, value_name = "[SITE-SITE=]TIME", value_parser = parse_delay)]
    delay: Vec<(Option<String>, Duration)>,
    /// How long the results of ONCE tokens are kept [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    keep_tokens: Option<Duration>,
    /// Which transactions wait for one another: those that conflict, or all [default: conflict-aware]
    #[arg(long, value_parser = delivery_parser())]
    delivery: Option<Order>,
    /// How many of a shard's disks may be restored from old copies at once. With 0, any majority serves [default: 1 of 3 replicas, 2 of 5]
    #[arg(long, value_name = "N")]
    rollback_tolerance: Option<u8>,
    /// Cache memory per node [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The most threads of a node for client connections [default: 4, or 0 with more shards than cores]
    #[arg(long, value_name = "N")]
    io_threads: Option<usize>,
    /// Begin at an earlier level, to rehearse an upgrade [default: the newest]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(i64::from(Level::OLDEST.0)..=i64::from(Level::NEWEST.0)))]
    level: Option<u16>,
    /// Require TLS and passwords, as a real deployment does. The keys and credentials are put in the folder
    #[arg(long)]
    locked: bool,
    /// Give all rights to every user of this machine, and not only to you and root [default: false]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true", conflicts_with = "locked")]
    all_local_users: Option<bool>,
    /// Return once every shard serves, and leave the cluster running
    #[arg(long)]
    detach: bool,
}

fn parse_delay(text: &str) -> Result<(Option<String>, Duration), humantime::DurationError> {
    let (link, time) =
        text.rsplit_once('=').map_or((None, text), |(link, time)| (Some(link.to_owned()), time));
    Ok((link, parse_duration(time)?))
}

impl Args {
    fn spec(self) -> Spec {
        Spec {
            awaits_restore: false,
            shards: self.shards,
            replicas: self.replicas,
            port: self.port,
            sites: self.sites,
            lead_zones: self.lead_zones,
            delay: self.delay.iter().rfind(|(link, _)| link.is_none()).map(|&(_, time)| time),
            site_delays: self.delay.into_iter().filter_map(|(link, time)| Some((link?, time))).collect(),
            keep_tokens: self.keep_tokens,
            rollback_tolerance: self.rollback_tolerance,
            delivery: self.delivery,
            memory: self.memory,
            io_threads: self.io_threads,
            level: self.level.map(Level),
            locked: self.locked,
            all_local_users: self.all_local_users,
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (dir, detach, spec) = (args.dir.clone(), args.detach, args.spec());
    let interrupt = Interrupt::catch()?;
    let started = Instant::now();
    let cluster = LocalCluster::create(&dir, &spec)?;
    // If this command fails, it must not stop nodes that were already running.
    let mut guard = if cluster.is_running() { None } else { Some(cluster.guard()?) };
    let wait = match cluster.start_unless(|| interrupt.happened()) {
        // The operator can confirm only while the nodes run.
        Err(wait @ Error::AwaitsConfirmation { .. }) => Some(wait),
        started => started.map(|_| None)?,
    };

    let (config, dir) = (cluster.config(), dir.display());
    let (shards, replicas, took_s) =
        (config.shard_ids().count(), config.replicas(), started.elapsed().as_secs_f64());
    match &wait {
        None => say!("Serving after {took_s:.1} s: {shards} × {replicas} (shards × replicas)."),
        Some(wait) => say!("Not serving yet: {wait}."),
    }
    let first = config.first_node();
    let (port, http) = (first.client.port, &first.http);
    if cluster.credentials().is_some() {
        say!("  connect:  redis-cli -p {port} --tls --cacert {dir}/keys/ca.pem --user app --askpass");
        say!("  password: in {dir}/credentials/app.toml");
        say!("  watch:    https://{http}/, as the user in {dir}/credentials/monitor.toml");
    } else {
        say!("  connect:  redis-cli -p {port}");
        say!("  watch:    http://{http}/");
    }
    say!("  status:   skein status --dir {dir}");
    if detach {
        say!("  stop:     skein down --dir {dir}");
        guard.into_iter().for_each(|guard| guard.release());
        ensure!(wait.is_none(), "a shard waits for an operator, and the nodes were left running");
        return Ok(());
    }
    let guard = guard.take().map_or_else(|| cluster.guard(), Ok)?;
    say!("  stop:     Ctrl-C");
    while guard.is_armed() && !interrupt.happened() {
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}
