//! `skein replace`

mod checks;
mod progress;

use std::cell::Cell;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use skein_cluster::{ClusterStatus, add_successor_if, cancel_learner, promote_learner, successors_of};
use skein_cluster::{
    Config, Fault, Host, LocalCluster, NodeConfig, NodeId, RemoteCluster, Start, Turn, Zone,
};

use self::checks::{
    check_before_resuming, check_not_promoted, check_other_successors, check_peers, check_zone,
    learner_state, running_config, update_folder,
};
use super::feed::{hand_down, with_source};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "\
If the node is up, its successor first copies its data as a non-voting learner, and is promoted once it has caught up. Until then the
shard keeps all of its replicas, and --cancel undoes everything. If the node is down, its successor takes its place at once.

In a real deployment, run the command with --host and --zone, install the successor, and run it again without them. It can be interrupted and
repeated at any point.")]
pub struct Args {
    /// The folder that `skein init` wrote, or that of a cluster on this machine
    #[arg(long)]
    dir: PathBuf,
    /// The id of the node to be replaced. It may be dead or alive
    node: String,
    /// The new server's name or IP address. A cluster on this machine needs none
    #[arg(long)]
    host: Option<String>,
    /// Its zone. Needed if the old server has one, unless the config has the new host already
    #[arg(long)]
    zone: Option<Zone>,
    /// Its client port; it takes the next two as well, and a later one for cluster-mode clients [default: the next free on that host, or the old node's]
    #[arg(long)]
    port: Option<u16>,
    /// Return once the learner has caught up, without promoting it
    #[arg(long, conflicts_with = "now")]
    no_promote: bool,
    /// Cancel a replacement whose learner has not been promoted, or whose spare has died while the node has come back
    #[arg(long, conflicts_with_all = ["host", "zone", "port", "no_promote", "now", "force"])]
    cancel: bool,
    /// Do not wait for a copy from the old server. The shard has one replica fewer until the successor has caught up
    #[arg(long)]
    now: bool,
    /// Go ahead although too few of the node's peers answer from here or have their data, one is on that host, a majority would be in that zone, they know newer servers, or another replacement is under way
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = RemoteCluster::load(&args.dir)?;
    let (config, status) = (&cluster.config, cluster.status(TIMEOUT)?);
    let names_server = args.host.is_some() || args.zone.is_some() || args.port.is_some();
    if names_server {
        check_not_replaced(config, &args.node)?;
    }
    // An earlier run may have promoted the learner in the folder, whether or not it got as far as telling it.
    let is_gone = config.find(&args.node).is_err();
    let is_promoted = |place| is_gone || learner_state(status.node(place)).is_some();
    if let Some((place, node)) = successor_of(config, &args.node)?.filter(|&(place, _)| is_promoted(place)) {
        ensure!(
            !args.cancel,
            "{} has been promoted, which cannot be cancelled; run the command without --cancel",
            node.id
        );
        if is_gone {
            say!("{} has already been replaced by {} at {}.", args.node, node.id, node.client);
        }
        if !args.force {
            check_before_resuming(&status, place)?;
        }
        let _lock = lock_folder(&args.dir, place)?;
        start_if_local(&args.dir, &node.id)?;
        return take_over(&args, place, &Turn::new(&cluster, place));
    }
    let (place, _) = config.find(&args.node)?;
    match config.learner(place) {
        Some(learner) if args.cancel => {
            check_not_promoted(&cluster, &status, place, &learner.id)?;
            cancel(&args, learner)?;
            let untold = cluster.revoke_learner(place, learner).join(", ");
            if !untold.is_empty() {
                say_err!(
                    "warning: {untold} may still accept the key of {}; copy {}/keys/revoked.txt there, and send SIGHUP\n",
                    learner.id,
                    args.dir.display()
                );
            }
            let claimed = status.shards.get(place.shard.into()).and_then(|shard| shard.claimed());
            if LocalCluster::is_in(&args.dir) && claimed.is_some_and(|(_, it)| it.id != learner.id) {
                return cancel_unlisted(&args, place).map(drop);
            }
            Ok(cluster.withdraw_claim(&status, place, learner)?)
        }
        None if args.cancel && LocalCluster::is_in(&args.dir) => {
            ensure!(
                cancel_unlisted(&args, place)?,
                "{} has no learner, so there is nothing to cancel",
                args.node
            );
            Ok(())
        }
        None if args.cancel => {
            let claim = status.shards.get(place.shard.into()).and_then(|shard| shard.needless_claim());
            let Some(claim) = claim.filter(|(at, _)| *at == place) else {
                bail!("{} has no learner, so there is nothing to cancel", args.node)
            };
            say!("{}.", cluster.give_up_spare(Some(&args.dir), &status, &claim)?);
            Ok(())
        }
        Some(_) if !names_server => finish(&args, place),
        _ => match add(&args, place)? {
            _ if !LocalCluster::is_in(&args.dir) => Ok(()),
            Start::AsLearner => finish(&args, place),
            Start::InPlace => finish_in_place(&args, place),
        },
    }
}

/// Waits for a successor that this command has started. A forced one may need a further command before it can catch up.
fn finish_in_place(args: &Args, place: NodeId) -> anyhow::Result<()> {
    if args.force {
        say!(
            "Run the command again to wait until it has caught up, and give it the recent changes for feeds and backups."
        );
        return Ok(());
    }
    let _lock = lock_folder(&args.dir, place)?;
    take_over(args, place, &Turn::new(&load(args, place)?, place))
}

/// The folder as it is now. Another command may have removed the shard.
fn load(args: &Args, place: NodeId) -> anyhow::Result<RemoteCluster> {
    let cluster = RemoteCluster::load(&args.dir)?;
    ensure!(cluster.config.nodes().any(|(at, _)| at == place), "shard {} has been removed", place.shard);
    Ok(cluster)
}

/// A status that has `place`.
fn status_of(cluster: &RemoteCluster, place: NodeId, timeout: Duration) -> anyhow::Result<ClusterStatus> {
    let status = cluster.status(timeout)?;
    ensure!(status.shards.get(place.shard.into()).is_some(), "shard {} has been removed", place.shard);
    Ok(status)
}

/// Waits until no other command changes the shard in this folder, and keeps the others waiting until the file is dropped.
/// Commands in other copies of the folder are kept apart by the shard's [`Turn`].
fn lock_folder(dir: &Path, place: NodeId) -> anyhow::Result<File> {
    let path = dir.join(format!(".replace-{}.lock", place.shard));
    let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
    if file.try_lock().is_err() {
        say!("Waiting for another `skein replace` in shard {}.", place.shard);
        file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
    }
    Ok(file)
}

fn successor_of<'a>(config: &'a Config, id: &str) -> anyhow::Result<Option<(NodeId, &'a NodeConfig)>> {
    let mut found = successors_of(config, id);
    let ids = Vec::from_iter(found.iter().map(|(_, node)| &*node.id)).join(" or ");
    ensure!(found.len() <= 1, "{id} has already been replaced, by {ids}; see `skein status`");
    Ok(found.pop())
}

/// Fails if the folder already has a successor in the place of node `id`.
fn check_not_replaced(config: &Config, id: &str) -> anyhow::Result<()> {
    match successor_of(config, id)?.filter(|_| config.find(id).is_err()) {
        Some((_, NodeConfig { id: successor, client, .. })) => bail!(
            "{id} has already been replaced by {successor} at {client}; install and start that if need be, and run the \
             command without --host, --zone and --port to wait for it. To replace it in turn, give its id"
        ),
        None => Ok(()),
    }
}

/// Adds a successor for the node at `place`, and returns how it begins.
fn add(args: &Args, place: NodeId) -> anyhow::Result<Start> {
    let _lock = lock_folder(&args.dir, place)?;
    let cluster = load(args, place)?;
    check_not_replaced(&cluster.config, &args.node)?;
    let status = progress::settled_status(&cluster, place)?;
    if !args.force && cluster.config.replicas() > 1 {
        update_folder(&args.dir, &cluster, &status, place)?;
        check_peers(&status, place)?;
    }
    let start = if status.node(place).is_active() && !args.now { Start::AsLearner } else { Start::InPlace };
    ensure!(
        start == Start::AsLearner || !args.no_promote,
        "{} is down or recovering, so no learner could copy from it; leave out --no-promote",
        args.node
    );
    let is_claimed = Cell::new(!args.force);
    let approve = |server: &NodeConfig| {
        match start {
            // It needs no claim. But with one, a live server answers its clients before it goes.
            Start::InPlace if args.force => {
                let can_claim = status.node(place).status.is_some() && status.leader(place.shard).is_some();
                is_claimed.set(can_claim && claim(&cluster, &status, place, server).is_ok());
            }
            Start::InPlace => claim(&cluster, &status, place, server)?,
            Start::AsLearner => {}
        }
        Ok(())
    };
    let drain = |()| {
        if start == Start::InPlace && is_claimed.get() {
            progress::wait_for_last_answers(&cluster, &status, place);
        }
    };
    if LocalCluster::is_in(&args.dir) {
        begin_here(args, place, start, &|server| approve(server).map(drain))?;
    } else {
        begin(args, &load(args, place)?, place, start, &approve).map(drain)?;
    }
    Ok(start)
}

/// The last check before the folder gets a successor.
type Approve<'a> = &'a dyn Fn(&NodeConfig) -> Result<(), skein_cluster::Error>;

/// Has the shard agree to the successor, which keeps healers and other operators from replacing a second server meanwhile.
/// A shard that is leaving takes no claims, and has no data to strand.
fn claim(
    cluster: &RemoteCluster,
    checked: &ClusterStatus,
    place: NodeId,
    server: &NodeConfig,
) -> Result<(), skein_cluster::Error> {
    if checked.shards[usize::from(place.shard)].is_leaving {
        return Ok(());
    }
    cluster.claim(checked, place, server, None)
}

/// Starts the successor in a cluster on this machine.
fn begin_here(args: &Args, place: NodeId, start: Start, approve: Approve) -> anyhow::Result<()> {
    ensure!(args.host.is_none(), "this cluster runs on this machine alone; leave out --host");
    let cluster = LocalCluster::open(&args.dir)?;
    if !args.force {
        check_zone(cluster.config(), place, args.zone.as_ref())?;
    }
    let cluster = cluster.start_successor(&args.node, args.port, args.zone.clone(), start, approve)?;
    if start == Start::InPlace {
        skein_cluster::retire_predecessors(&args.dir, &[place])?;
        let NodeConfig { id, client, .. } = cluster.config().node(place);
        say!("{id} has started at {client}, in {}'s place.", args.node);
    }
    Ok(())
}

/// Adds the successor to the files of a real deployment, and says how to go on.
fn begin(
    args: &Args,
    cluster: &RemoteCluster,
    place: NodeId,
    start: Start,
    approve: Approve,
) -> anyhow::Result<()> {
    let host = args.host.as_deref().and_then(|host| Host::parse_name(host.trim()));
    let host = &host.context("give the new server's name or IP address as --host, without a port")?;
    let mut peers = cluster.config.servers().filter(|(at, _)| at.shard == place.shard && *at != place);
    if let Some((_, peer)) =
        peers.find(|(_, peer)| skein_cluster::is_same_host(&peer.client.host, host) && !args.force)
    {
        bail!("{host} has {} of the same shard, and one failure would take both; choose another", peer.id);
    }
    let server = Host { name: host.clone(), zone: zone_of(host, args, &cluster.config, place)? };
    if !args.force {
        check_zone(&cluster.config, place, server.zone.as_ref())?;
    }
    let NodeConfig { id, .. } =
        add_successor_if(&args.dir, &args.node, (&server, args.port), start, approve)?;
    let (dir, old) = (args.dir.display(), &args.node);
    let how = if start == Start::AsLearner {
        format!("as a learner for {old}")
    } else {
        format!("in {old}'s place")
    };
    say!("{dir}/cluster.toml now has {id} on {host}, {how}.");
    say!("Install {id} on {host} as any other node, from this folder, and start it with no data:");
    say!("  systemctl enable --now skein@{id}");
    match start {
        Start::AsLearner => say!(
            "It copies from {old}, which keeps serving. To wait for that and promote it:\n  skein replace --dir {dir} {old}"
        ),
        Start::InPlace => {
            say!("It then tells the other nodes, which need no restart, and {old} can never rejoin.");
            say!(
                "To wait for that, and revoke any certificate of {old} for clients:\n  skein replace --dir {dir} {old}"
            )
        }
    }
    Ok(())
}

/// The zone of `host`, which is to take `place`. It is never guessed, or the config would hide a majority in one zone.
fn zone_of(host: &str, args: &Args, config: &Config, place: NodeId) -> anyhow::Result<Option<Zone>> {
    let is_there = |node: &&NodeConfig| skein_cluster::is_same_host(&node.client.host, host);
    let others = config.servers().filter(|(at, _)| *at != place).map(|(_, node)| node);
    let known = others.filter(is_there).find_map(|node| node.zone.as_ref());
    if let Some((known, given)) = known.zip(args.zone.as_ref()) {
        ensure!(known == given, "the config has {host} in zone {known}, not {given}; correct one of them");
    }
    let old = config.node(place);
    match (args.zone.as_ref().or(known), &old.zone) {
        (None, Some(zone)) if !is_there(&old) => {
            bail!("give the zone of {host} as --zone; {} is in {zone}", old.id)
        }
        (zone, of_old) => Ok(zone.or(of_old.as_ref()).cloned()),
    }
}

/// Waits for the learner of the node at `place`, and promotes it.
fn finish(args: &Args, place: NodeId) -> anyhow::Result<()> {
    let cluster = load(args, place)?;
    let old = &cluster.config.node(place).id;
    let learner =
        cluster.config.learner(place).context("another command has promoted or cancelled the learner")?;
    start_if_local(&args.dir, &learner.id)?;
    if !args.now {
        say!(
            "{} at {} is a learner for {old}. Until it is promoted, --cancel undoes that.",
            learner.id,
            learner.client
        );
        progress::copy(args, place, &learner.id)?;
    }
    if args.no_promote {
        say!("{} has caught up. Run the command without --no-promote to promote it.", learner.id);
        return Ok(());
    }
    if !args.now {
        save_changes(&cluster, place);
    }
    let _lock = lock_folder(&args.dir, place)?;
    let cluster = load(args, place)?;
    let turn = Turn::new(&cluster, place);
    progress::wait_for_turn(&turn, place);
    if !args.force && cluster.config.learner(place).is_some() {
        let status = progress::settled_status(&cluster, place)?;
        update_folder(&args.dir, &cluster, &status, place)?;
        check_other_successors(&status, &cluster.config, place)?;
        if args.now || !status.node(place).is_active() {
            check_peers(&status, place)?;
        }
        ensure!(
            turn.keep(),
            "most servers of shard {} have not confirmed that no other `skein replace` is promoting a learner; see \
             `skein status`, and run the command again. If they are only out of reach from here, add --force",
            place.shard
        );
        claim(&cluster, &status, place, learner)?;
    }
    promote_learner(&args.dir, &learner.id)?;
    take_over(args, place, &turn)
}

fn start_if_local(dir: &Path, id: &str) -> anyhow::Result<()> {
    if LocalCluster::is_in(dir) {
        let local = LocalCluster::open(dir)?;
        if local.pid(id).is_none() {
            local.fault(Fault::Restart, id)?;
        }
    }
    Ok(())
}

/// Sees a successor that the folder has promoted into its place.
fn take_over(args: &Args, place: NodeId, turn: &Turn) -> anyhow::Result<()> {
    progress::take_over(&load(args, place)?, place, turn)?;
    skein_cluster::retire_predecessors(&args.dir, &[place])?;
    hand_down_changes(&load(args, place)?, place);
    if !LocalCluster::is_in(&args.dir) {
        // Other shards may have changed since the folder was checked.
        let cluster = load(args, place)?;
        if let Some(told) = running_config(&cluster, &status_of(&cluster, place, TIMEOUT)?, place)? {
            skein_cluster::record_successors(&args.dir, &told)?;
        }
        say!(
            "Disable the old server's service, and copy {}/cluster.toml to every server.",
            args.dir.display()
        );
    }
    Ok(())
}

/// The replacement goes on even if this fails, since no commit depends on those changes.
fn save_changes(cluster: &RemoteCluster, place: NodeId) {
    let NodeConfig { id, http, .. } = cluster.config.node(place);
    if let Err(error) =
        with_source(cluster, async |source| Ok(source.take_from(place.shard, &http.to_string()).await?))
    {
        say_err!("warning: feeds and backups lose any recent changes that only {id} has: {error:#}\n");
    }
}

/// The replacement stands even if this fails, and the peers still have those changes.
fn hand_down_changes(cluster: &RemoteCluster, place: NodeId) {
    let id = &cluster.config.node(place).id;
    if let Err(error) = hand_down(cluster, place) {
        say_err!(
            "warning: {id} lacks the recent changes for feeds and backups, so run the command again: {error:#}\n"
        );
    }
}

/// Withdraws the claim of a command that was killed before it wrote the folder. Only a local cluster has no other copy that could list
/// the successor. Returns whether there was such a claim.
fn cancel_unlisted(args: &Args, place: NodeId) -> anyhow::Result<bool> {
    let _lock = lock_folder(&args.dir, place)?;
    let cluster = load(args, place)?;
    let status = status_of(&cluster, place, TIMEOUT)?;
    let shard = &status.shards[usize::from(place.shard)];
    let is_operators = shard.succession().claim.is_some_and(|claim| !claim.is_of_healer);
    let is_unlisted = |server: &NodeConfig| {
        cluster.config.servers().all(|(at, it)| at != place || it.generation < server.generation)
    };
    let Some((_, server)) =
        shard.claimed().filter(|(at, it)| is_operators && *at == place && is_unlisted(it))
    else {
        return Ok(false);
    };
    cluster.withdraw_claim(&status, place, &server)?;
    say!("Cancelled. {} had never started.", server.id);
    Ok(true)
}

fn cancel(args: &Args, learner: &NodeConfig) -> anyhow::Result<()> {
    let local = LocalCluster::is_in(&args.dir).then(|| LocalCluster::open(&args.dir)).transpose()?;
    cancel_learner(&args.dir, &learner.id)?;
    match local {
        Some(local) => {
            [Fault::Kill, Fault::Wipe].into_iter().try_for_each(|fault| local.fault(fault, &learner.id))?;
            say!("Cancelled. {} has been stopped, and its data deleted.", learner.id);
        }
        None => say!(
            "Cancelled. {} will never be promoted; disable its service, and delete its data.",
            learner.id
        ),
    }
    Ok(())
}
