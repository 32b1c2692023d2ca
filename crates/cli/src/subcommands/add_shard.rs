//! `skein add-shard`

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use skein_cluster::{Deployment, Growth, Host, LocalCluster};
use skein_data::ShardId;

use super::init::{read_list, say_how_to_install};
use crate::options::TargetArgs;

const STEPS: &str = "\
A cluster on this machine needs only --dir. For a deployment, list the new machines, and give the same --hosts and
--count each time:

  1. See which node each host gets, and mount its volume at /var/lib/private/skein/NODE:
       skein add-shard --dir prod --hosts new-hosts --plan > nodes
  2. Format each node's data folder, and collect the ids:
       while read host node; do
         echo $host $node $(ssh -n root@$host skein format /var/lib/private/skein/$node)
       done < nodes > founders
  3. Add the shards, and start their nodes as this says. The other servers need no change:
       skein add-shard --dir prod --hosts new-hosts --founders founders
  4. Give them slots:
       skein rebalance --dir prod";

#[derive(clap::Args)]
#[command(after_help = STEPS)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// How many shards to add [default: 1, or with --hosts one node per host]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    count: Option<u16>,
    /// For a deployment: the new shards' machines, one `HOST [ZONE]` on each line
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Only print a line `HOST NODE` for each new node, and change nothing
    #[arg(long, requires = "hosts", conflicts_with = "founders")]
    plan: bool,
    /// The ids that `skein format` printed, one `[HOST] NODE ID` on each line
    #[arg(long, value_name = "FILE", requires = "hosts")]
    founders: Option<PathBuf>,
    /// The client port of a new host's first node [default: that of the cluster's first node]
    #[arg(long, requires = "hosts")]
    port: Option<u16>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.target.dir.as_deref().context(
        "new nodes get their config and their certificates from the cluster's folder; give --dir instead of --connect",
    )?;
    if !LocalCluster::is_in(dir) {
        return extend_deployment(dir, &args);
    }
    ensure!(
        args.hosts.is_none(),
        "the nodes of {} all run on this machine; leave --hosts out",
        dir.display()
    );
    let added = LocalCluster::open(dir)?.add_shards(args.count.unwrap_or(1).into())?;
    say!("Added {}, without slots. To move some there: skein rebalance --dir {}", name(added), dir.display());
    Ok(())
}

fn extend_deployment(dir: &Path, args: &Args) -> anyhow::Result<()> {
    let mut growth = Growth::begin(dir)?;
    if let Some(founders) = args.founders.as_ref().and_then(|path| std::fs::read(path).ok()) {
        growth.resume_for(&founders);
    }
    let missing = |option| format!("{option} is missing, so nothing was added.\n\n{STEPS}");
    let (hosts, base) = (args.hosts.as_ref().with_context(|| missing("--hosts"))?, growth.base());
    let hosts = read_list(hosts, Host::parse_list)?;
    let count = args.count.map_or((hosts.len() / base.replicas()).max(1), usize::from);
    let port = args.port.unwrap_or(base.first_node().client.port);
    let mut deployment = Deployment::extend(base, hosts, count, port)?;
    if args.plan {
        say!("{}", deployment.node_list().trim_end());
        return Ok(());
    }
    read_list(args.founders.as_ref().with_context(|| missing("--founders"))?, |it| {
        deployment.name_founders(it)
    })?;
    let added = growth.commit(&deployment.config)?;
    say!(
        "Added {}, without slots. FLUSHALL and further changes of the shards wait until these nodes run:",
        name(added)
    );
    say!("{}For each of those lines `HOST NODE`, put on HOST:", deployment.node_list());
    say_how_to_install(&deployment.config, dir)?;
    Ok(growth.finish()?)
}

fn name(Range { start, end }: Range<ShardId>) -> String {
    if end - start == 1 { format!("shard {start}") } else { format!("shards {start} to {}", end - 1) }
}
