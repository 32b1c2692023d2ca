//! `skein-lab fleet`

use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use humantime::parse_duration;
use skein_sim::fleet::{Fleet, FleetFault, Hosts, PacketBudget};

/// What the target's 60 shards are offered, for each shard.
const RATE_PER_SHARD: u64 = 2_620;

/// The checkers remember everything, in about 10 kB a booking.
const MAX_BOOKINGS: f64 = 3e6;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Number of shards, of three replicas each
    #[arg(long, default_value = "10", value_parser = clap::value_parser!(u16).range(4..=333))]
    shards: u16,
    /// Bookings to offer each second [default: 2,620 for each shard]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: Option<u64>,
    /// Simulated time. Each booking takes about 10 kB of memory
    #[arg(long, value_name = "TIME", default_value = "6s", value_parser = parse_duration)]
    duration: Duration,
    /// The mean share of a machine's time that its host withholds
    #[arg(long, value_name = "PERCENT", default_value = "7", value_parser = clap::value_parser!(u64).range(..=50))]
    steal: u64,
    /// The mean time of a sync
    #[arg(long, value_name = "TIME", default_value = "200us", value_parser = parse_duration)]
    sync: Duration,
    /// What each packet takes of its machine's tunnel, whether sent or received
    #[arg(long, value_name = "TIME", default_value = "35us", value_parser = parse_duration)]
    tunnel: Duration,
    /// The noisy machines of the clients [default: two for every five shards]
    #[arg(long)]
    generators: Option<u16>,
    /// The cores that a leader's budget of packets is for. With 0, its followers never carry any
    #[arg(long, default_value = "2")]
    budget_cores: u32,
    /// A fault to inject a third into the run. Only later bookings then count. With `opening`, they begin on an idle cluster
    #[arg(long, value_parser = PossibleValuesParser::new(FleetFault::NAMED.map(|(name, _)| name)).try_map(fault_named))]
    fault: Option<FleetFault>,
    /// Have leaders confirm all reads, as they do for stock clients
    #[arg(long)]
    no_witnesses: bool,
    /// Decides the arrivals, and how each host behaves
    #[arg(long, default_value = "0")]
    seed: u64,
    /// Also print how often each rare branch was taken
    #[arg(long)]
    marks: bool,
    /// Also print the waits of each tenth of a second
    #[arg(long)]
    timeline: bool,
}

fn fault_named(name: String) -> Result<FleetFault, &'static str> {
    FleetFault::NAMED
        .into_iter()
        .find(|(known, _)| *known == name)
        .map(|(_, fault)| fault)
        .ok_or("no such fault")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { shards, fault, seed, .. } = args;
    let rate = args.rate.unwrap_or(RATE_PER_SHARD * u64::from(shards));
    ensure!(
        rate as f64 * args.duration.as_secs_f64() <= MAX_BOOKINGS,
        "that is over 3 million bookings; lower --rate or --duration"
    );
    ensure!(args.sync <= Duration::from_millis(50), "give a --sync of at most 50ms");
    ensure!(args.tunnel <= Duration::from_millis(1), "give a --tunnel of at most 1ms");
    let hosts = Hosts {
        steal_percent: args.steal,
        sync_us: args.sync.as_micros() as u64,
        tunnel_us: args.tunnel.as_micros() as u64,
        generators: args.generators.unwrap_or(2 * shards / 5),
    };
    let fleet = Fleet {
        shards,
        rate,
        duration_us: args.duration.as_micros() as u64,
        hosts,
        has_witnesses: !args.no_witnesses,
        packet_budget: (args.budget_cores > 0).then(|| PacketBudget::of_cores(args.budget_cores)),
        fault,
    };
    let report = fleet.run(seed).with_context(|| format!("fleet seed {seed} fails"))?;
    say!("{report}");
    for (mark, count) in report.marks.iter().filter(|(_, count)| args.marks && *count > 0) {
        say!("{count:>9}  {mark:?}");
    }
    for (tenth, waits) in report.timeline.iter().enumerate().filter(|_| args.timeline) {
        let [median_ms, p99_ms] = [500, 990].map(|per_mille| waits.us(per_mille) as f64 / 1e3);
        say!(
            "{:>5} ms  p50={median_ms:.1} p99={p99_ms:.1} slow={:.2}%",
            100 * tenth,
            100.0 * waits.slow_share()
        );
    }
    Ok(())
}
