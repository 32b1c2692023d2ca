//! The options that several subcommands share.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use skein_cluster::{Address, ClusterStatus, Credentials, LocalCluster, Order, RemoteCluster, Target};

/// How long the node that `--connect` names may take. An overloaded node keeps new connections waiting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

// Selects the cluster, by folder or by address. A doc comment here would show in `--help`.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("cluster").required(true).args(["dir", "connect"])))]
pub struct TargetArgs {
    /// The folder of a cluster on this machine, or the one that `skein init` wrote
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The client address of any node
    #[arg(long, value_name = "HOST:PORT")]
    connect: Option<Address>,
    /// With --connect to a locked cluster: a user's file from `skein init`, such as credentials/admin.toml
    #[arg(long, value_name = "FILE", env = "SKEIN_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

impl TargetArgs {
    pub fn find(&self) -> anyhow::Result<Target> {
        Ok(match (&self.dir, &self.connect) {
            (Some(dir), _) if LocalCluster::is_in(dir) => Target::Local(LocalCluster::open(dir)?),
            (Some(dir), _) => Target::Remote(RemoteCluster::load(dir)?),
            (None, Some(address)) => {
                let credentials = self.credentials.as_ref().map(Credentials::load).transpose()?;
                Target::Remote(discover(address, credentials)?)
            }
            (None, None) => anyhow::bail!("give --dir or --connect"),
        })
    }
}

/// Asks the node that `--connect` names. A hung node cannot be told from an overloaded one, so it is reported early and waited for.
fn discover(address: &Address, credentials: Option<Credentials>) -> anyhow::Result<RemoteCluster> {
    let (finished, waiting) = mpsc::channel::<()>();
    thread::scope(|scope| {
        scope.spawn(move || {
            if waiting.recv_timeout(ClusterStatus::TIMEOUT) == Err(RecvTimeoutError::Timeout) {
                say_err!("{address} has not answered yet, and may be overloaded or hung. Waiting for it.\n");
            }
        });
        let _finished = finished;
        Ok(RemoteCluster::discover(address, credentials, CONNECT_TIMEOUT)?)
    })
}

#[derive(clap::Args)]
pub struct QueryArgs {
    #[command(flatten)]
    pub target: TargetArgs,
    /// Print everything, as JSON
    #[arg(long)]
    pub json: bool,
}

/// Opens a cluster that runs on this machine. The folder of a real deployment is refused.
pub fn open_local(dir: &Path) -> anyhow::Result<LocalCluster> {
    let cluster = LocalCluster::open(dir)?;
    anyhow::ensure!(
        LocalCluster::is_in(dir),
        "the nodes of {} run on other machines; start and stop them there, as with `systemctl`",
        dir.display()
    );
    Ok(cluster)
}

pub fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    bounds.filter(|range| !range.is_empty()).ok_or("give two numbers, the smaller first, as in 0..10000")
}

pub fn delivery_parser() -> impl TypedValueParser<Value = Order> {
    PossibleValuesParser::new(["conflict-aware", "total-order"])
        .map(|name| if name == "total-order" { Order::Total } else { Order::ConflictAware })
}
