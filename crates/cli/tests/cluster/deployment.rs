//! A deployment that lives for one test, made by the commands of the manual.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{ClusterStatus, NodeReport, NodeStatus, Ports, RemoteCluster};
use tempfile::TempDir;

use crate::harness::{SKEIN, TIMEOUT, eventually, succeeds};

/// `skein <words>`, to be run in `dir`. A node keeps no seal, so each of its starts is as after a reboot.
pub fn skein_in(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(SKEIN);
    command.args(words.split_whitespace()).current_dir(dir).env("SKEIN_SEALS", "off");
    command
}

/// Plans a cluster on the file `hosts` in `dir`, formats a folder there for each node, and runs `skein init`.
#[track_caller]
pub fn init(dir: &Path, options: &str) -> String {
    let plan = succeeds(&mut skein_in(dir, &format!("init --hosts hosts --plan {options}")));
    let format = |line: &str| succeeds(skein_in(dir, "format").arg(line.split_once(' ').unwrap().1));
    let founders = String::from_iter(plan.lines().map(|line| format!("{line} {}", format(line))));
    fs::write(dir.join("founders"), founders).unwrap();
    succeeds(&mut skein_in(dir, &format!("init --hosts hosts --founders founders {options}")))
}

/// Moves a formatted folder's contents to one on another file system, and leaves a link to that.
#[cfg(target_os = "linux")]
pub fn move_to_volume(data: &Path, volume: &Path) {
    succeeds(Command::new("cp").arg("-rT").arg(data).arg(volume));
    fs::remove_dir_all(data).unwrap();
    std::os::unix::fs::symlink(volume, data).unwrap();
}

/// A server that ends with the test.
pub struct Server(pub Child);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// A locked deployment. Its files are in `prod`, and each node's data in a folder of the node's name.
pub struct Deployment {
    pub servers: HashMap<String, Server>,
    ports: Ports,
    scratch: TempDir,
}

impl Deployment {
    /// On three hosts. No node runs yet.
    pub fn new(options: &str) -> Self {
        Self::on("127.0.0.2\n127.0.0.3\n127.0.0.4\n", options)
    }

    pub fn on(hosts: &str, options: &str) -> Self {
        let (ports, scratch) = (Ports::reserve(8).unwrap(), TempDir::new().unwrap());
        let deployment = Self { servers: HashMap::new(), ports, scratch };
        fs::write(deployment.path("hosts"), hosts).unwrap();
        deployment.init(options);
        deployment
    }

    pub fn init(&self, options: &str) {
        init(
            self.scratch.path(),
            &format!("--out prod --memory 8MiB --port {} {options}", self.ports.first()),
        );
    }

    pub fn first_port(&self) -> u16 {
        self.ports.first()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn skein(&self, words: &str) -> Command {
        skein_in(self.scratch.path(), words)
    }

    pub fn remote(&self) -> RemoteCluster {
        RemoteCluster::load(&self.path("prod")).unwrap()
    }

    /// The command that runs node `id` on the folder `data`.
    pub fn node(&self, id: &str, data: &str) -> Command {
        self.skein(&format!("node --config prod/cluster.toml --keys prod/keys --id {id} --data {data}"))
    }

    /// The command that follows `setting` in a unit, for this instance, with its folders moved into this deployment's. A node keeps a seal only if that has a `run`.
    #[cfg(target_os = "linux")]
    pub fn unit_command(&self, unit: &str, setting: &str, instance: &str) -> Command {
        let unit = fs::read_to_string(self.path("prod").join(unit)).unwrap();
        let line = unit.lines().find_map(|line| line.strip_prefix(setting)).unwrap();
        let mut line = line.replace("%i", instance).replace("%%", "%").replace("$$", "$");
        for (real, own) in [("/etc/skein", "prod"), ("/var/lib/skein/", ""), ("/run/skein-keys", "reloaded")]
        {
            line = line.replace(real, self.path(own).to_str().unwrap());
        }
        let line = match self.path("run").exists() {
            true => line.replace("/run/skein/", self.path("run/skein/").to_str().unwrap()),
            false => line.replace(&format!("/run/skein/{instance}/seals"), "off"),
        };
        let line = line.replace("/usr/local/bin/skein", SKEIN);
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec {line}")]).env("CREDENTIALS_DIRECTORY", self.path("credentials"));
        command
    }

    pub fn spawn(&mut self, id: &str, mut command: Command) {
        self.kill(&[id]);
        let log = File::options().append(true).create(true).open(self.path(&format!("{id}.log"))).unwrap();
        self.servers.insert(id.to_owned(), Server(command.stderr(log).spawn().unwrap()));
    }

    /// Starts or restarts these nodes on their own folders.
    pub fn start(&mut self, ids: &[&str]) {
        self.start_on(ids, "");
    }

    /// The same, on the folders whose names have this suffix. They are empty at first.
    pub fn start_on(&mut self, ids: &[&str], suffix: &str) {
        self.kill(ids);
        ids.iter().for_each(|id| self.spawn(id, self.node(id, &format!("{id}{suffix}"))));
        ids.iter().for_each(|id| drop(self.started(id)));
    }

    pub fn kill(&mut self, ids: &[&str]) {
        self.servers.retain(|id, _| !ids.contains(&id.as_str()));
    }

    pub fn status(&self) -> ClusterStatus {
        self.remote().status(TIMEOUT).unwrap()
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) {
        eventually("a healthy cluster", || self.status().is_healthy());
    }

    /// Waits until node `id` has read its disk.
    #[track_caller]
    pub fn started(&self, id: &str) -> NodeReport {
        let mut found = None;
        let is_it =
            |node: &&NodeReport| node.id == id && node.status.as_ref().is_some_and(NodeStatus::has_started);
        eventually("the node to start", || {
            found = self
                .status()
                .shards
                .iter()
                .flat_map(|it| it.nodes.iter().chain(&it.learners))
                .find(is_it)
                .cloned();
            found.is_some()
        });
        found.unwrap()
    }

    /// Checks that these nodes are left recovering, with `words` in the reason.
    #[track_caller]
    pub fn assert_waiting(&self, ids: &[&str], words: &str) {
        // Longer than any timer after which a replica might give up waiting.
        sleep(Duration::from_secs(3));
        for id in ids {
            eventually(&format!("{id} to say {words:?}"), || {
                let node = self.started(id);
                assert!(!node.is_active(), "{id} went on");
                node.problem.unwrap().contains(words)
            });
        }
    }

    /// Sends a command to node `id` until it is not refused.
    #[track_caller]
    pub fn ask(&self, id: &str, command: &str) -> Reply {
        let (RemoteCluster { config, credentials }, mut reply) = (self.remote(), Reply::Null);
        let address = &config.find(id).unwrap().1.client;
        eventually("an answer other than REFUSED", || {
            reply =
                Connection::open_as(address, credentials.as_ref(), TIMEOUT).unwrap().call(command).unwrap();
            !reply.is_error("REFUSED")
        });
        reply
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for id in self.servers.keys().filter(|_| std::thread::panicking()) {
            eprintln!("{id}:\n{}", fs::read_to_string(self.path(&format!("{id}.log"))).unwrap());
        }
    }
}
