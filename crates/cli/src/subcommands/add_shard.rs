//! `skein add-shard`

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use skein_cluster::{Config, Deployment, Growth, Host, LocalCluster};
use skein_data::ShardId;

use super::init::{read_list, say_how_to_install};
use crate::options::TargetArgs;

const STEPS: &str = "\
A cluster on this machine needs only --dir or --connect. A locked deployment needs --dir, which has its authority.
For a deployment, list the new machines, and give the same --hosts and --count each time:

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
    if let Some(dir) = &args.target.dir {
        return add_from(dir, &args);
    }
    let target = args.target.find()?;
    if let Some(dir) = LocalCluster::folder_of(target.remote()) {
        return add_from(&dir, &args);
    }
    let scratch = tempfile::tempdir().context("cannot make a temporary folder")?;
    extend_deployment(Growth::begin_without_folder(target.remote(), scratch.path())?, &args, say_how_to_join)
}

fn add_from(dir: &Path, args: &Args) -> anyhow::Result<()> {
    if !LocalCluster::is_in(dir) {
        return extend_deployment(Growth::begin(dir)?, args, |config| say_how_to_install(config, dir));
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

fn say_how_to_join(config: &Config) -> anyhow::Result<()> {
    let peers = Vec::from_iter(config.nodes().take(config.replicas()).map(|(_, node)| node.peer.to_string()));
    say!("  in /usr/local/bin       skein\nand there run, on the folder that you formatted:");
    say!("  skein node --join {} --config cluster.toml --id NODE --data DIR --insecure", peers.join(","));
    Ok(())
}

fn extend_deployment(
    mut growth: Growth,
    args: &Args,
    say_how_to_start: impl FnOnce(&Config) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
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
    say_how_to_start(&deployment.config)?;
    Ok(growth.finish()?)
}

fn name(Range { start, end }: Range<ShardId>) -> String {
    if end - start == 1 { format!("shard {start}") } else { format!("shards {start} to {}", end - 1) }
}
