//! `skein restore`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use skein_backup::{Place, Restore, Time};
use skein_cluster::{CONFIG_FILE, LocalCluster, RemoteCluster, Spec, note_restored};

use super::backup::{PLACES, RateArgs, block_on};

/// It is in the folder of a local cluster that this command has made, until that has its data.
const UNFINISHED: &str = "run/restoring";

#[derive(clap::Args)]
#[command(after_help = PLACES)]
pub struct Args {
    /// Where the backups are
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// A new folder, for a cluster on this machine. Or the folder from `skein init --for-restore` of a deployment whose nodes run
    #[arg(long, value_name = "NEW")]
    dir: PathBuf,
    /// The moment to restore, as a Unix time in milliseconds [default: the latest]
    #[arg(long, value_name = "UNIX_MS")]
    until: Option<u64>,
    /// For a new folder: the number of shards [default: 3]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// For a new folder: replicas per shard [default: 3]
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// For a new folder: the first node's client port [default: 6379]
    #[arg(long)]
    port: Option<u16>,
    /// For a new folder: require TLS and passwords
    #[arg(long)]
    locked: bool,
    #[command(flatten)]
    rate: RateArgs,
}

pub fn run(Args { from, dir, until, shards, replicas, port, locked, rate }: Args) -> Result<()> {
    let is_ours = !dir.join(CONFIG_FILE).exists() || dir.join(UNFINISHED).exists();
    ensure!(
        is_ours || (shards, replicas, port, locked) == (None, None, None, false),
        "{} is a cluster already; give a new folder, or leave out --shards, --replicas, --port and --locked if it has no data",
        dir.display()
    );
    let is_awaited = !is_ours && RemoteCluster::load(&dir)?.config.awaits_restore;
    let time_ms = block_on(async {
        let restore = Restore::prepare(&Place::open(&from)?, until, rate.progress())
            .await
            .context("nothing was restored")?;
        if !is_ours {
            let time_ms = restore.fill(&RemoteCluster::load(&dir)?, false).await?;
            note_restored(&dir)?;
            return Ok(time_ms);
        }
        let keep_tokens = restore.keep_tokens();
        let cluster = LocalCluster::create(
            &dir,
            &Spec { shards, replicas, port, locked, keep_tokens, awaits_restore: true, ..Spec::default() },
        )?;
        skein_cluster::durably::write(&dir.join(UNFINISHED), "")?;
        // If this command fails, it must not stop nodes that were already running.
        let guard = if cluster.is_running() { None } else { Some(cluster.guard()?) };
        cluster.start()?;
        let time_ms = restore.fill(cluster.remote(), true).await?;
        note_restored(&dir)?;
        guard.into_iter().for_each(|guard| guard.release());
        skein_cluster::durably::remove(&dir.join(UNFINISHED))?;
        Ok(time_ms)
    })?;
    match time_ms {
        Some(time_ms) => say!("Restored the data of {}.", Time(time_ms)),
        None => say!("Finished the interrupted restore."),
    }
    let cluster = RemoteCluster::load(&dir)?;
    say!("  serving:  {}", cluster.config.first_node().client);
    say!("  status:   skein status --dir {}", dir.display());
    if is_awaited {
        say!(
            "Copy {} to the servers, for it no longer awaits a restore. Then run `skein restart`.",
            dir.join(CONFIG_FILE).display()
        );
    }
    Ok(())
}
