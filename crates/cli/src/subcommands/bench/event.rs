//! `skein bench --event`

use std::time::Duration;

use skein_kestrel::event::{self, Draw, Mortal, Place, Plan};

use super::{Args, require_clean, show, write};

// A doc comment here would show in `--help`.
#[derive(clap::Args)]
#[command(next_help_heading = "A popular event")]
#[group(id = "event_options", requires = "event", conflicts_with_all = [
    "rate", "workload", "traffic", "client", "fault", "seed", "riders", "archive", "archive_reads", "history",
    "worker", "report",
])]
pub struct Options {
    /// Sell one event instead, as fast as it goes, by a script that draws each ticket from a hot key in this way
    #[arg(long, value_name = "DRAW", value_enum)]
    pub event: Option<Draw>,
    /// Number of buyers, each with a wallet [default: 256]
    #[arg(long, value_name = "N")]
    buyers: Option<usize>,
    /// Number of buyers that share a connection, and send their orders together [default: 1]
    #[arg(long, value_name = "N")]
    pipeline: Option<usize>,
    /// Pay with GET and DECRBY, in place of REQUIRE and ADD
    #[arg(long)]
    read_wallets: bool,
    /// Also write each ticket to these places, on other shards
    #[arg(long, value_name = "PLACES", value_enum, value_delimiter = ',')]
    copy_to: Vec<Place>,
    /// Give these keys a lifetime
    #[arg(long, value_name = "KEYS", value_enum, value_delimiter = ',')]
    lifetimes: Vec<Mortal>,
}

pub fn run(args: &Args, draw: Draw) -> anyhow::Result<()> {
    let Options { buyers, pipeline, read_wallets, copy_to, lifetimes, .. } = &args.event;
    let plan = Plan {
        draw,
        reads_wallet: *read_wallets,
        copies: copy_to.iter().copied().collect(),
        lifetimes: lifetimes.clone(),
        buyers: buyers.unwrap_or(256),
        pipeline: pipeline.unwrap_or(1),
        duration: args.duration.unwrap_or(Duration::from_secs(10)),
    };
    let report = event::run(&args.target.find()?, &plan, &show)?;
    say!("\n{}", report.to_string().trim_end());
    write(args.json.as_deref(), &serde_json::to_string_pretty(&report)?)?;
    require_clean(&report.findings)
}
