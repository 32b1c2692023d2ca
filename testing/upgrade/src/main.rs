//! Makes the upgrade fixtures of one release.

mod backups;
mod client;
mod logs;
mod mismatch;
mod transfers;
mod workload;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use skein_cluster::{CONFIG_FILE, ClusterStatus, LocalCluster, Ports, Spec};
use skein_data::Level;
use skein_upgrade::{BACKUPS, EXPECTED_FILE, EXPORT, Expected};

use crate::client::{Client, TIMEOUT};
use crate::transfers::{DELAY, Ending, Load, kill_all};

/// With this much memory a node makes a checkpoint for about every 256 KiB of log.
const CHECKPOINTING: ByteSize = ByteSize::mib(8);
/// With this much, all that is written here stays in the log.
const LOGGING: ByteSize = ByteSize::gib(1);

#[derive(Parser)]
struct Options {
    /// The release's `skein` program. This source must be able to decode its logs.
    #[arg(long)]
    skein: PathBuf,
    /// A new folder for the archives.
    #[arg(long)]
    to: PathBuf,
    /// The level at which the clusters run.
    #[arg(long)]
    level: u16,
    /// Which archives to make.
    #[arg(required = true, value_parser = SCENARIOS.map(|(name, _)| name))]
    names: Vec<String>,
}

/// Fills a cluster and ends it. Returns what its clients know, and a description of its logs.
type Scenario = fn(&Site) -> Result<(Expected, String)>;

const SCENARIOS: [(&str, Scenario); 5] = [
    ("killed", killed),
    ("stopped", stopped),
    ("flushed", flushed),
    ("backed-up", backups::backed_up),
    ("mismatched", mismatched),
];

struct Site {
    level: Level,
    dir: PathBuf,
    skein: PathBuf,
    ports: Ports,
}

impl Site {
    fn configure(&self, memory: ByteSize, delay: Duration) -> Result<LocalCluster> {
        let (port, memory, delay) = (Some(self.ports.first()), Some(memory), Some(delay));
        let spec = Spec { shards: Some(3), port, memory, delay, level: Some(self.level), ..Spec::default() };
        Ok(LocalCluster::create(&self.dir, &spec)?.with_program(&self.skein))
    }

    fn restart(&self, memory: ByteSize, delay: Duration) -> Result<LocalCluster> {
        LocalCluster::open(&self.dir)?.stop()?;
        let cluster = self.configure(memory, delay)?;
        cluster.start()?;
        cluster.wait_until(TIMEOUT, ClusterStatus::is_healthy)?;
        Ok(cluster)
    }
}

fn main() -> Result<()> {
    let Options { skein, to, level, names } = Options::parse();
    ensure!(!to.exists(), "{} exists, and a fixture is never remade", to.display());
    let scratch = tempfile::tempdir()?;
    fs::create_dir_all(&to)?;
    for (name, scenario) in SCENARIOS.into_iter().filter(|(name, _)| names.iter().any(|it| it == name)) {
        let site = Site {
            level: Level(level),
            dir: scratch.path().join(name),
            skein: skein.canonicalize()?,
            ports: Ports::reserve(9)?,
        };
        let cluster = site.configure(CHECKPOINTING, Duration::ZERO)?;
        let _guard = cluster.guard()?;
        let (expected, contents) = scenario(&site).context(name)?;
        fs::write(to.join(format!("{name}.txt")), contents)?;
        pack(&cluster, &expected, &to.join(format!("{name}.tar.zst")))?;
    }
    Ok(())
}

/// Runs the workload once into the tables, under checkpoints that have open transactions, and once into the logs.
fn fill(site: &Site) -> Result<(LocalCluster, Expected)> {
    let mut expected = Expected::default();
    let cluster = site.restart(CHECKPOINTING, Duration::ZERO)?;
    workload::run(&cluster, "old", &mut expected)?;
    let load = Load::prepare(&cluster, "early")?;
    load.run(&site.restart(CHECKPOINTING, DELAY)?, Ending::Checkpoints, &mut expected)?;
    let cluster = site.restart(LOGGING, Duration::ZERO)?;
    workload::run(&cluster, "new", &mut expected)?;
    workload::revise(&cluster, "old", &mut expected)?;
    Ok((cluster, expected))
}

fn stopped(site: &Site) -> Result<(Expected, String)> {
    let (cluster, mut expected) = fill(site)?;
    workload::record_keys(&cluster, &mut expected)?;
    workload::set_expiring(&cluster, &mut expected)?;
    cluster.stop()?;
    Ok((expected, logs::Logs::read(&cluster)?.describe_operations(site.level)?))
}

fn killed(site: &Site) -> Result<(Expected, String)> {
    let (cluster, mut expected) = fill(site)?;
    workload::record_keys(&cluster, &mut expected)?;
    let load = Load::prepare(&cluster, "late")?;
    let cluster = site.restart(LOGGING, DELAY)?;
    workload::set_expiring(&cluster, &mut expected)?;
    load.run(&cluster, Ending::Kill, &mut expected)?;
    let logs = logs::Logs::read(&cluster)?;
    let contents = logs.describe_operations(site.level)? + &logs.describe_open(&expected)?;
    Ok((expected, contents))
}

fn mismatched(site: &Site) -> Result<(Expected, String)> {
    mismatch::sell_until_stopped(&site.restart(LOGGING, Duration::from_millis(2))?)
}

/// A flush that is replayed leaves nothing of the tables, so it has a fixture of its own.
fn flushed(site: &Site) -> Result<(Expected, String)> {
    let (_, Expected { answered, .. }) = fill(site)?;
    let cluster = site.restart(LOGGING, DELAY)?;
    let mut client = Client::new(&cluster, "s2a", "flush")?;
    let key = client.expand("@1kept");
    client.ask("SET @1kept yes")?;
    let keys = [(key.clone(), client.dump(&key)?)].into();
    client.ask("SET @1kept no")?;
    client.ask("MULTI; SET @0gone 1; FLUSHALL; SET @1kept yes; EXEC")?;
    kill_all(&cluster)?;
    Ok((Expected { keys, answered, ..Expected::default() }, logs::Logs::read(&cluster)?.describe_flush()?))
}

fn pack(cluster: &LocalCluster, expected: &Expected, to: &Path) -> Result<()> {
    fs::write(cluster.dir().join(EXPECTED_FILE), serde_json::to_vec(expected)?)?;
    let mut compressor = zstd::Encoder::new(File::create(to)?, 19)?;
    // A shard's replicas hold much the same bytes, far apart.
    compressor.long_distance_matching(true)?;
    let mut archive = tar::Builder::new(compressor);
    archive.mode(tar::HeaderMode::Deterministic);
    for file in [CONFIG_FILE, EXPECTED_FILE] {
        archive.append_path_with_name(cluster.dir().join(file), file)?;
    }
    if !expected.moments.is_empty() {
        archive.append_path_with_name(cluster.dir().join(EXPORT), EXPORT)?;
        archive.append_dir_all(BACKUPS, cluster.dir().join(BACKUPS))?;
    }
    for (_, node) in cluster.config().nodes() {
        // The note counts only until the machine reboots. With it, a fixture would age on the machine that made it.
        fs::remove_file(cluster.data_dir(&node.id).join("time.note"))?;
        archive.append_dir_all(&node.id, cluster.data_dir(&node.id))?;
    }
    archive.into_inner()?.finish()?;
    Ok(())
}
