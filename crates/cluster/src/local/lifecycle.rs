//! Starting and stopping the nodes of a local cluster.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use skein_config::{Config, NodeConfig};
use skein_data::ShardId;

use super::process::create_with_folder;
use super::{LOGS, LocalCluster, RUN, ports};
use crate::error::Context;
use crate::{Authority, ClusterStatus, Error, NodeReport, NodeStatus};

const START_TIMEOUT: Duration = Duration::from_secs(120);
pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a start waits for the last replicas once every shard serves. One that is being rebuilt may need
/// much longer, and need not be waited for.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(5);

/// The error to end a start with, if every shard that does not serve has read all its disks, and waits for a confirmation.
fn awaited_confirmation(status: &ClusterStatus) -> Option<Error> {
    let has_started = |node: &NodeReport| node.status.as_ref().is_some_and(NodeStatus::has_started);
    let unavailable = status.shards.iter().filter(|shard| !shard.is_serving());
    let waiting: Option<Vec<_>> = unavailable
        .map(|shard| shard.awaiting_confirmation().filter(|_| shard.nodes.iter().all(has_started)))
        .collect();
    let node = *waiting?.first()?;
    Some(Error::AwaitsConfirmation { node: node.id.clone(), problem: node.problem.clone()? })
}

impl LocalCluster {
    /// Starts every node that is not running, and returns once every shard serves. If that fails, the nodes
    /// that this call started are stopped again, unless all that is missing is an operator's
    /// [confirmation](Error::AwaitsConfirmation).
    pub fn start(&self) -> Result<ClusterStatus, Error> {
        self.start_unless(|| false)
    }

    /// As [`start`](Self::start), but fails as soon as `interrupted` says so.
    pub fn start_unless(&self, interrupted: impl Fn() -> bool) -> Result<ClusterStatus, Error> {
        let nodes = self.config().nodes().map(|(_, node)| node);
        let missing: Vec<_> = nodes.filter(|node| self.pid(&node.id).is_none()).collect();
        missing.iter().try_for_each(|node| check_ports(node))?;
        let carry_on = || if interrupted() { Err(Error::Interrupted) } else { Ok(()) };
        let mut started = Vec::new();
        let spawned = missing.iter().try_for_each(|node| {
            carry_on()?;
            let _lock = self.lock(&node.id)?;
            if self.pid(&node.id).is_none() {
                self.spawn(&node.id)?;
                started.push(node.id.as_str());
            }
            Ok(())
        });
        let (mut serving_since, mut waiting_since) = (None, None);
        let ready = |status: &ClusterStatus| {
            carry_on()?;
            // A node ends if its shard was removed without this folder, which the others then say.
            let mut listed = started.iter().filter(|&&id| status.nodes().any(|node| node.id == id));
            listed.try_for_each(|id| self.check_alive(id))?;
            let wait = awaited_confirmation(status);
            waiting_since = wait.as_ref().and(waiting_since.or_else(|| Some(Instant::now())));
            if let Some(wait) =
                wait.filter(|_| waiting_since.is_some_and(|since| since.elapsed() > STRAGGLER_TIMEOUT))
            {
                return Err(wait);
            }
            // An interrupted `add-shard` may have left shards that only its repeat can start.
            let mut own = status.shards.iter().filter(|it| usize::from(it.id) < self.config().shards.len());
            let serving =
                own.all(|shard| shard.is_serving()).then(|| *serving_since.get_or_insert_with(Instant::now));
            Ok(status.is_healthy() || serving.is_some_and(|since| since.elapsed() > STRAGGLER_TIMEOUT))
        };
        spawned.and_then(|()| self.poll(START_TIMEOUT, ready)).or_else(|error| {
            if !matches!(error, Error::AwaitsConfirmation { .. }) {
                self.stop_nodes(&started)?;
                if !self.is_running() {
                    self.erase_seals()?;
                }
            }
            Err(error)
        })
    }

    /// Starts the nodes of these shards, and returns once those serve, and know the map.
    pub(super) fn start_shards(&self, shards: Range<ShardId>) -> Result<(), Error> {
        let nodes = || self.config().nodes().filter(|(place, _)| shards.contains(&place.shard));
        for (_, node) in nodes() {
            let _lock = self.lock(&node.id)?;
            if self.pid(&node.id).is_none() {
                self.spawn(&node.id)?;
            }
        }
        let ready = |status: &ClusterStatus| {
            nodes().try_for_each(|(_, node)| self.check_alive(&node.id))?;
            let mut active = status.nodes().filter(|node| node.is_active()).flat_map(|node| &node.status);
            let has_heard = |it: &NodeStatus| !shards.contains(&it.shard) || it.shards.next >= shards.end;
            let mut new = status.shards.iter().filter(|shard| shards.contains(&shard.id));
            Ok(active.all(has_heard)
                && new.all(|it| it.is_serving() && it.nodes.iter().all(NodeReport::is_active)))
        };
        self.poll(START_TIMEOUT, ready).map(drop)
    }

    /// Waits until the cluster's status meets `condition`, such as [`ClusterStatus::is_healthy`].
    pub fn wait_until(
        &self,
        timeout: Duration,
        mut condition: impl FnMut(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus, Error> {
        self.poll(timeout, |status| Ok(condition(status)))
    }

    fn poll(
        &self,
        timeout: Duration,
        mut done: impl FnMut(&ClusterStatus) -> Result<bool, Error>,
    ) -> Result<ClusterStatus, Error> {
        let started = Instant::now();
        loop {
            let asked = Instant::now();
            let status = self.status()?;
            if done(&status)? {
                return Ok(status);
            }
            if started.elapsed() > timeout {
                let problem = status.first_problem().unwrap_or_else(|| "every node is healthy".to_owned());
                return Err(Error::NotReady {
                    waited_s: timeout.as_secs(),
                    problem,
                    logs: self.dir.join(LOGS),
                });
            }
            // Polling a thousand nodes loads them, so pause for as long as the poll took.
            sleep(asked.elapsed().max(Duration::from_millis(20)));
        }
    }

    /// Stops every node, paused ones too, and returns once all are gone. Their data stays, and their seals go.
    pub fn stop(&self) -> Result<(), Error> {
        // The config that this handle has read need not name them all, if any has been replaced.
        let files = fs::read_dir(self.dir.join(RUN)).into_iter().flatten().flatten();
        let names: Vec<_> = files.filter_map(|file| file.file_name().into_string().ok()).collect();
        self.stop_nodes(
            &names
                .iter()
                .filter_map(|name| name.strip_suffix(".pid").or(name.strip_suffix(".draft")))
                .collect::<Vec<_>>(),
        )?;
        self.erase_seals()
    }

    pub(super) fn stop_nodes(&self, ids: &[&str]) -> Result<(), Error> {
        for id in ids {
            self.process(id).signal(Signal::TERM)?;
            self.process(id).signal(Signal::CONT)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for id in ids {
            self.process(id).outlives(deadline);
        }
        ids.iter().try_for_each(|id| {
            let _lock = self.lock(id)?;
            self.process(id).kill()
        })
    }

    /// Starts a node that is not running. The caller holds its lock.
    pub(super) fn spawn(&self, id: &str) -> Result<(), Error> {
        let data = self.data_dir(id);
        fs::create_dir_all(&data).while_trying_to("create", &data)?;
        self.take_pause_note(id);
        let is_listed = || Config::load(self.config_path()).is_ok_and(|config| config.find(id).is_ok());
        let old_config = Some(self.run_file(id, "toml")).filter(|old| old.exists() && !is_listed());
        let config = old_config.unwrap_or(self.config_path());
        let mut command = Command::new(&self.program);
        command.arg("node").arg("--config").arg(config).args(["--id", id, "--data"]).arg(data);
        if self.credentials().is_some() {
            command.arg("--keys").arg(Authority::at(&self.dir).keys_dir());
        }
        command.env("SKEIN_SEALS", self.seals_setting());
        command.stdout(Stdio::null()).stderr(create_with_folder(&self.log_path(id))?);
        self.process(id).spawn(command)
    }

    /// Fails with the end of the node's log if it has exited.
    pub(crate) fn check_alive(&self, id: &str) -> Result<(), Error> {
        match self.pid(id) {
            Some(_) => Ok(()),
            None => {
                Err(Error::Exited { node: id.to_owned(), log: self.log_path(id), tail: self.log_tail(id) })
            }
        }
    }

    /// The last few lines of node `id`'s log.
    pub fn log_tail(&self, id: &str) -> String {
        let mut bytes = Vec::new();
        let read = File::open(self.log_path(id)).and_then(|mut log| {
            log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(4096)))?;
            log.read_to_end(&mut bytes)
        });
        let text = read.map_or_else(|error| error.to_string(), |_| String::from_utf8_lossy(&bytes).into());
        let lines: Vec<_> = text.lines().map(|line| format!("  {line}")).collect();
        lines[lines.len().saturating_sub(4)..].join("\n")
    }
}

pub(super) fn check_ports(node: &NodeConfig) -> Result<(), Error> {
    node.addresses().try_for_each(|(_, address)| {
        ports::check_free(address.listen_on()).map_err(|cause| Error::PortBusy {
            node: node.id.clone(),
            address: address.clone(),
            cause,
        })
    })
}
