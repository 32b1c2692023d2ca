//! `skein replace`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use skein_cluster::{Host, LocalCluster, NodeConfig, NodeId, RemoteCluster, add_successor};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `skein init` wrote, or that of a cluster on this machine
    #[arg(long)]
    dir: PathBuf,
    /// The id of the node to be replaced. It may be dead or alive
    node: String,
    /// The new server's name or IP address. A cluster on this machine needs none
    #[arg(long)]
    host: Option<String>,
    /// Its client port; it takes the next two as well [default: the next free on that host, or the old node's]
    #[arg(long)]
    port: Option<u16>,
    /// Go ahead although too few of the node's peers answer from here or have their data, one is on that host, or they know newer servers
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = RemoteCluster::load(&args.dir)?;
    let (place, _) = cluster.config.find(&args.node)?;
    if !args.force && cluster.config.replicas() > 1 {
        check_peers(&cluster, place)?;
        check_folder(&cluster, place)?;
    }
    if LocalCluster::is_in(&args.dir) {
        ensure!(args.host.is_none(), "this cluster runs on this machine alone; leave out --host");
        let cluster = LocalCluster::open(&args.dir)?.replace(&args.node, args.port)?;
        let NodeConfig { id, client, .. } = cluster.config().node(place);
        say!(
            "{id} has started at {client}, in {}'s place. `skein status` shows when it has caught up.",
            args.node
        );
        return Ok(());
    }
    let hosts =
        Host::parse_list(args.host.as_deref().unwrap_or_default()).ok().filter(|hosts| hosts.len() == 1);
    let host = &hosts.context("give the new server's name or IP address as --host, without a port")?[0].name;
    let mut peers = cluster.config.nodes().filter(|(at, _)| at.shard == place.shard && *at != place);
    if let Some((_, peer)) = peers.find(|(_, peer)| peer.client.host == *host && !args.force) {
        bail!("{host} has {} of the same shard, and one failure would take both; choose another", peer.id);
    }
    let NodeConfig { id, .. } = add_successor(&args.dir, &args.node, host, args.port)?;
    let dir = args.dir.display();
    say!("{dir}/cluster.toml now has {id} on {host}, in {}'s place.", args.node);
    say!("Install {id} on {host} as any other node, from this folder, and start it with no data:");
    say!("  systemctl enable --now skein@{id}");
    say!("It then tells the other nodes, which need no restart, and {} is turned away for good.", args.node);
    Ok(())
}

/// Fails if the folder is out of date: somebody may have replaced a node of this shard from another copy of it.
fn check_folder(cluster: &RemoteCluster, place: NodeId) -> anyhow::Result<()> {
    let shard = || cluster.config.nodes().filter(|(at, _)| at.shard == place.shard);
    let ask =
        |peer: &NodeConfig| RemoteCluster::discover(&peer.client, cluster.credentials.clone(), TIMEOUT).ok();
    let told = shard().filter(|(at, _)| *at != place).find_map(|(_, peer)| ask(peer));
    let Some(told) = told.filter(|told| told.config.cluster == cluster.config.cluster) else { return Ok(()) };
    for (at, listed) in shard() {
        let NodeConfig { id, client, generation, .. } = told.config.node(at);
        ensure!(
            *generation <= listed.generation,
            "{} has already been replaced by {id} at {client}, which this folder does not know; \
             get the folder from whoever did that",
            listed.id,
        );
    }
    Ok(())
}

/// The successor starts empty, so the other disks must have everything.
fn check_peers(cluster: &RemoteCluster, place: NodeId) -> anyhow::Result<()> {
    let status = cluster.status(TIMEOUT)?;
    let (old, replicas) = (status.node(place), &status.shards[usize::from(place.shard)].nodes);
    let silent = replicas.iter().filter(|peer| peer.id != old.id && peer.role.is_none());
    let silent: Vec<_> = silent.map(|peer| peer.id.as_str()).collect();
    ensure!(
        silent.len() < replicas.len() / 2,
        "no answer from {}, and without {}'s disk too the shard may lack commits; bring back what you can first. \
         If they are only out of reach from here, or all are permanently lost, add --force",
        silent.join(" or "),
        old.id,
    );
    // A node that has been replaced can never rejoin, so its copy of the data is lost too.
    let lost = replicas.iter().filter(|peer| peer.id != old.id && peer.has_lost_disk());
    let lost: Vec<_> = lost.map(|peer| peer.id.as_str()).collect();
    ensure!(
        old.has_lost_disk() || silent.len() + lost.len() < replicas.len() / 2,
        "the disk of {} is empty or in quarantine, so {} may have the last copy of some commits; let the shard \
         catch up first. If that server is permanently lost, add --force",
        lost.join(" and "),
        old.id,
    );
    Ok(())
}
