//! A whole cluster on this machine, one process for each node.
//!
//! There is no supervisor process. All state is in one folder, so any
//! number of commands can work on the cluster at once.
//!
//! ```text
//! cluster.toml
//! s0a/            a node's data and nothing else, so it may be wiped or swapped while the node is stopped
//! logs/s0a.log
//! run/s0a.pid     locked for exactly as long as that process lives
//! run/s0a.lock    held by whoever is starting or stopping the node, or injecting a fault
//! keys/ …         if it is locked, what `skein init` would have written
//! run/s0a.toml    the config as it was before the node's replacement began
//! ```

mod fault;
mod guard;
mod lifecycle;
mod page_cache;
mod ports;
mod process;
mod resizing;
mod seals;
mod sites;
mod spec;

use std::fs;
use std::path::{Path, PathBuf};

use skein_config::{Config, NodeConfig, Zone};
use skein_format::NodeId;

use crate::error::Context;
use crate::{
    CONFIG_FILE, ClusterStatus, Credentials, Error, Host, RemoteCluster, Start, folder, format_folder,
    replacement,
};
pub use fault::Fault;
pub use guard::{Guard, stop_when_orphaned};
pub use ports::Ports;
use process::{Lock, Process};
pub use sites::SiteFault;
pub use spec::Spec;

const LOGS: &str = "logs";
const RUN: &str = "run";

/// A handle on the cluster in one folder. Dropping it stops nothing; a [`Guard`] does that.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    dir: PathBuf,
    remote: RemoteCluster,
    program: PathBuf,
}

fn lock_config(dir: &Path) -> Result<Lock, Error> {
    Lock::take(&dir.join(RUN).join("cluster.toml.lock"))
}

impl LocalCluster {
    /// Makes a cluster in `dir` and formats its data folders, or applies `spec` to the one that is there. No node is started yet.
    pub fn create(dir: impl AsRef<Path>, spec: &Spec) -> Result<Self, Error> {
        let dir = dir.as_ref();
        let path = dir.join(CONFIG_FILE);
        let fresh = if path.exists() { None } else { Some(spec.new_config()?) };
        let mut entries = fs::read_dir(dir).into_iter().flatten().flatten();
        // An interrupted call may have formatted some folders, and then made keys. Formatting refuses a folder that holds anything else.
        let has_formatted = |config: &Config| config.nodes().all(|(_, node)| dir.join(&node.id).exists());
        let made_keys = fresh.as_ref().is_some_and(|it| it.locked && Self::is_in(dir) && has_formatted(it));
        let is_ours =
            |name: &str| made_keys || name == RUN || fresh.as_ref().is_some_and(|it| it.find(name).is_ok());
        if entries.any(|entry| !is_ours(&entry.file_name().to_string_lossy())) && !path.exists() {
            return Err(Error::NotEmpty(dir.to_owned()));
        }
        // Taking the lock makes `run/`, after which the folder would pass for a local cluster's.
        if fresh.is_none() && !Self::is_in(dir) && !Config::load(&path)?.is_local() {
            return Err(Error::NotLocal(dir.to_owned()));
        }
        let _lock = lock_config(dir)?;
        let config = match fresh {
            Some(mut config) if !path.exists() => {
                let formatted = config.nodes().map(|(_, node)| format_folder(&dir.join(&node.id)));
                let folders = formatted.collect::<Result<Vec<_>, _>>()?;
                config.name_all_founders(&folders);
                if config.locked {
                    folder::lock(dir, &config)?;
                }
                config
            }
            _ => {
                let existing = Self::open(dir)?;
                if spec.locked && existing.credentials().is_none() {
                    return Err(Error::Fixed { option: "--locked", value: "off".to_owned() });
                }
                let config = spec.applied_to(existing.remote.config.clone())?;
                if config == existing.remote.config {
                    return Ok(existing);
                } else if existing.is_running() {
                    return Err(Error::SettingsInUse(dir.to_owned()));
                }
                config
            }
        };
        folder::save(&config, &path, &dir.join(RUN))?;
        Self::open(dir)
    }

    /// Opens the cluster in `dir`, whether it runs or not.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, Error> {
        let dir = dir.as_ref();
        Ok(Self {
            remote: RemoteCluster::load(dir)?,
            dir: std::path::absolute(dir).while_trying_to("find", dir)?,
            program: std::env::current_exe().while_trying_to("find", Path::new("the skein program"))?,
        })
    }

    /// Whether `dir` holds a cluster that runs on this machine, and not the files for one that runs elsewhere.
    pub fn is_in(dir: &Path) -> bool {
        dir.join(RUN).exists()
    }

    /// Starts a successor in the place of node `id`, on new ports, and returns a handle that knows it. This handle goes on
    /// knowing the old node, which is left as it is.
    pub fn replace(&self, id: &str, port: Option<u16>) -> Result<Self, Error> {
        self.start_successor(id, port, None, Start::InPlace, |_| Ok(()))
    }

    /// As [`replace`](Self::replace), but the successor may also start as a learner, or count as in another zone. Nothing changes if
    /// `approve` fails.
    pub fn start_successor(
        &self,
        id: &str,
        port: Option<u16>,
        zone: Option<Zone>,
        start: Start,
        approve: impl FnOnce(&NodeConfig) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let _lock = lock_config(&self.dir)?;
        let before = Config::load(self.config_path())?;
        let (_, old) = before.find(id)?;
        let host = Host { name: old.client.host.clone(), zone: zone.or(old.zone.clone()) };
        let successor = replacement::add_successor_if(&self.dir, id, (&host, port), start, approve)?;
        folder::save(&before, &self.run_file(id, "toml"), &self.dir.join(RUN))?;
        let cluster = Self { remote: RemoteCluster::load(&self.dir)?, ..self.clone() };
        cluster.fault(Fault::Restart, &successor.id)?;
        Ok(cluster)
    }

    /// Starts a successor whose shard has agreed to it, unless it runs or the folder has a later one.
    pub fn start_claimed(&self, place: NodeId, server: &NodeConfig) -> Result<(), Error> {
        let _lock = lock_config(&self.dir)?;
        let mut config = Config::load(self.config_path())?;
        if config.node(place).generation < server.generation {
            folder::save(&config, &self.run_file(&config.node(place).id, "toml"), &self.dir.join(RUN))?;
            config.learn_successor(place, server);
            replacement::keys_of_successor(&self.dir, place, server)?;
            replacement::record_successors(&self.dir, &config)?;
        }
        if self.pid(&server.id).is_some() {
            Ok(())
        } else {
            self.clone().with_config(config).fault(Fault::Restart, &server.id)
        }
    }

    /// Names the `skein` binary that runs the nodes, where that is not the running program.
    pub fn with_program(self, program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), ..self }
    }

    /// A handle that knows the nodes of this config, and no others.
    pub fn with_config(mut self, config: Config) -> Self {
        self.remote.config = config;
        self
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The cluster's network interface.
    pub fn remote(&self) -> &RemoteCluster {
        &self.remote
    }

    /// The cluster's config.
    pub fn config(&self) -> &Config {
        &self.remote.config
    }

    /// The admin's credentials, if the cluster is locked.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.remote.credentials.as_ref()
    }

    /// The file that holds the config.
    pub fn config_path(&self) -> PathBuf {
        self.dir.join(CONFIG_FILE)
    }

    /// Where node `id` keeps its data.
    pub fn data_dir(&self, id: &str) -> PathBuf {
        self.dir.join(id)
    }

    /// The path of node `id`'s log.
    pub fn log_path(&self, id: &str) -> PathBuf {
        self.dir.join(LOGS).join(format!("{id}.log"))
    }

    /// The process of node `id`, if it has one, paused or not.
    pub fn pid(&self, id: &str) -> Option<u32> {
        self.process(id).pid()
    }

    /// Whether any node has a process.
    pub fn is_running(&self) -> bool {
        self.ids().any(|id| self.pid(id).is_some())
    }

    /// Queries every node's status. Returns within a second, whatever is down or paused.
    pub fn status(&self) -> Result<ClusterStatus, Error> {
        let mut status = self.remote.status(ClusterStatus::TIMEOUT)?;
        for node in
            status.shards.iter_mut().flat_map(|shard| shard.nodes.iter_mut().chain(&mut shard.learners))
        {
            node.pid = self.pid(&node.id);
            node.data = Some(self.data_dir(&node.id));
            if node.is_silent && node.pid.is_none() {
                node.problem = Some("not running; `skein fault restart` starts it".to_owned());
            } else if node.is_silent && self.power_note(&node.id).exists() {
                node.problem = Some("its site has no power; `skein fault power-on` starts it".to_owned());
            } else if node.is_silent && self.pause_note(&node.id).exists() {
                node.problem = Some("paused; `skein fault resume` wakes it".to_owned());
            }
        }
        Ok(status)
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.config().nodes().map(|(_, node)| node.id.as_str())
    }

    fn run_file(&self, id: &str, extension: &str) -> PathBuf {
        self.dir.join(RUN).join(id).with_extension(extension)
    }

    fn process<'a>(&self, id: &'a str) -> Process<'a> {
        Process::new(id, self.run_file(id, "pid"))
    }

    fn lock(&self, id: &str) -> Result<Lock, Error> {
        Lock::take(&self.run_file(id, "lock"))
    }
}
