//! Fault injection for single nodes of a local cluster.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use hyper::Method;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use skein_config::{NodeConfig, RESTARTING_FILE};

use super::LocalCluster;
use super::lifecycle::STOP_TIMEOUT;
use crate::Error;
use crate::error::Context;

/// How long a restart waits, in order to report a node that refuses to start.
const RESTART_WATCH: Duration = Duration::from_millis(500);

/// How long a node that has only just started may take to open its HTTP port.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A fault to inject or remove. Removing a fault that is not there is not an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL; nothing restarts the node by itself. This also ends a pause or a cut.
    Kill,
    /// SIGTERM, as for maintenance: the node transfers leadership, drains its clients and exits.
    Stop,
    /// Starts the node, after killing it if it runs.
    Restart,
    /// The same, but without the seal in its machine's memory, as after a reboot.
    Reboot,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Empties the data folder of a stopped node.
    Wipe,
    /// Silently drops its traffic with other nodes. Clients still reach it.
    Cut,
    /// Silently drops its traffic with other shards. Its own shard and clients still reach it.
    CutCrossShard,
    /// Ends either kind of cut.
    Heal,
}

impl LocalCluster {
    /// Applies `fault` to node `id`, and returns without waiting for the cluster to recover.
    pub fn fault(&self, fault: Fault, id: &str) -> Result<(), Error> {
        let (_, node) = self.config().find(id)?;
        let _lock = self.lock(id)?;
        let process = self.process(id);
        let running = process.pid().is_some();
        match fault {
            Fault::Kill => process.kill(),
            Fault::Stop => {
                process.signal(Signal::TERM)?;
                process.signal(Signal::CONT)?;
                process.outlives(Instant::now() + STOP_TIMEOUT);
                process.kill()
            }
            Fault::Restart | Fault::Reboot => {
                process.kill()?;
                if fault == Fault::Reboot {
                    self.erase_seal(id)?;
                }
                self.spawn(id)?;
                self.request(node, Method::GET, "/status", RESTART_WATCH).or_else(|_| self.check_alive(id))
            }
            Fault::Wipe if running => Err(Error::Running(id.to_owned())),
            Fault::Wipe => {
                let data = self.data_dir(id);
                empty(&data).while_trying_to("empty", &data)
            }
            Fault::Pause | Fault::Cut | Fault::CutCrossShard if !running => {
                Err(Error::NotRunning(id.to_owned()))
            }
            Fault::Resume | Fault::Heal if !running => Ok(()),
            Fault::Pause => {
                process.pause()?;
                super::process::create_with_folder(&self.pause_note(id)).map(drop)
            }
            Fault::Resume => {
                process.signal(Signal::CONT)?;
                let paths = self.take_pause_note(id).unwrap_or_default();
                paths.lines().try_for_each(|path| self.post(node, path))
            }
            Fault::Cut => self.post(node, "/fault/cut"),
            Fault::CutCrossShard => self.post(node, "/fault/cut-cross-shard"),
            Fault::Heal => self.post(node, "/fault/heal"),
        }
    }

    /// Stops node `id` as for maintenance, and starts it with this handle's program.
    pub(crate) fn restart_gently(&self, id: &str) -> Result<(), Error> {
        super::process::create_with_folder(&self.restart_note(id))?;
        let was_running = self.pid(id).is_some();
        self.fault(Fault::Stop, id)?;
        if was_running {
            // A node restarts without it too, as it must on a full disk.
            fs::write(self.data_dir(id).join(RESTARTING_FILE), "").ok();
        }
        self.fault(Fault::Restart, id)
    }

    /// A file that exists from then until the node is back, so that the next rolling restart starts one that this has left down.
    pub(crate) fn restart_note(&self, id: &str) -> PathBuf {
        self.run_file(id, "restarting")
    }

    /// A file that exists while the node is paused. A paused node cannot answer a request to cut or heal,
    /// so those are stored here and sent when it resumes.
    pub(super) fn pause_note(&self, id: &str) -> PathBuf {
        self.run_file(id, "paused")
    }

    /// A file that exists as well if the pause stands for a power cut.
    pub(super) fn power_note(&self, id: &str) -> PathBuf {
        self.run_file(id, "off")
    }

    pub(super) fn take_pause_note(&self, id: &str) -> Option<String> {
        fs::remove_file(self.power_note(id)).ok();
        let requests = fs::read_to_string(self.pause_note(id)).ok()?;
        fs::remove_file(self.pause_note(id)).ok().map(|()| requests)
    }

    pub(super) fn post(&self, node: &NodeConfig, path: &str) -> Result<(), Error> {
        let note = self.pause_note(&node.id);
        match fs::read_to_string(&note) {
            Ok(earlier) => fs::write(&note, format!("{earlier}{path}\n")).while_trying_to("write", &note),
            Err(_) => self.request(node, Method::POST, path, REQUEST_TIMEOUT),
        }
    }

    /// Repeats a request until the node answers or exits, or `timeout` passes.
    fn request(&self, node: &NodeConfig, method: Method, path: &str, timeout: Duration) -> Result<(), Error> {
        let deadline = Instant::now() + timeout;
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            match self.remote.call(node, method.clone(), path, left) {
                Err(Error::Unreachable { .. })
                    if Instant::now() < deadline && self.pid(&node.id).is_some() =>
                {
                    sleep(Duration::from_millis(5));
                }
                result => return result.map(drop),
            }
        }
    }
}

/// The folder itself stays, as it may be a mount point or a link to another disk.
fn empty(folder: &std::path::Path) -> std::io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::read_dir(folder)?.try_for_each(|entry| {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())
        } else {
            fs::remove_file(entry.path())
        }
    })
}
