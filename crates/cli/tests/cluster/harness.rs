//! A cluster that lives for one test.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::thread::sleep;
use std::time::{Duration, Instant};

use skein_check::{Load, unix_ms};
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{
    ClusterStatus, Error, Fault, Guard, LocalCluster, NodeConfig, NodeReport, Ports, Role, Spec,
};
use skein_data::ShardId;
use tempfile::TempDir;

pub const SKEIN: &str = env!("CARGO_BIN_EXE_skein");
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// How many nodes a test may replace.
const SUCCESSORS: usize = 4;

pub struct Cluster {
    // Fields are dropped in this order, and the nodes must be gone before their ports and folder go.
    _guard: Guard,
    pub local: LocalCluster,
    _ports: Ports,
    pub scratch: TempDir,
}

impl Cluster {
    /// Three replicas for each shard, with so little memory that data soon goes to tables.
    pub fn start(shards: u16) -> Self {
        Self::start_like(Spec::default(), shards)
    }

    pub fn start_like(spec: Spec, shards: u16) -> Self {
        Self::start_after(spec, shards, |local, _| local)
    }

    /// `prepare` gets the cluster before its first start, and the scratch folder.
    pub fn start_after(
        spec: Spec,
        shards: u16,
        prepare: impl FnOnce(LocalCluster, &Path) -> LocalCluster,
    ) -> Self {
        let nodes = usize::from(spec.replicas.unwrap_or(3)) * usize::from(shards);
        let (scratch, ports) = (TempDir::new().unwrap(), Ports::reserve(nodes + SUCCESSORS).unwrap());
        let (shards, port, memory) = (Some(shards), Some(ports.first()), Some(bytesize::ByteSize::mib(8)));
        let spec = Spec { shards, port, memory, ..spec };
        let local = LocalCluster::create(scratch.path().join("cluster"), &spec).unwrap().with_program(SKEIN);
        let local = prepare(local, scratch.path());
        let cluster = Self { _guard: local.guard().unwrap(), local, _ports: ports, scratch };
        cluster.local.start().unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
        cluster
    }

    /// Takes charge of a cluster that a command has started in `scratch`.
    pub fn adopt(local: LocalCluster, ports: Ports, scratch: TempDir) -> Self {
        let local = local.with_program(SKEIN);
        Self { _guard: local.guard().unwrap(), local, _ports: ports, scratch }
    }

    pub fn ids(&self) -> Vec<&str> {
        self.local.config().nodes().map(|(_, node)| node.id.as_str()).collect()
    }

    pub fn node(&self, id: &str) -> &NodeConfig {
        self.local.config().find(id).unwrap().1
    }

    /// A key called `name` that lives on `shard`.
    pub fn key(&self, shard: ShardId, name: &str) -> String {
        let map = self.local.config().slot_map();
        (0..)
            .map(|tag| format!("{name}:{{{tag}}}"))
            .find(|key| map.shard_of(key.as_bytes()) == shard)
            .unwrap()
    }

    #[track_caller]
    pub fn fault(&self, fault: Fault, id: &str) {
        self.local.fault(fault, id).unwrap();
        if matches!(fault, Fault::Restart | Fault::Reboot) {
            // That watches the node only briefly. Its HTTP port is the last that it opens.
            let listens = || TcpStream::connect(self.node(id).http.to_string()).is_ok();
            eventually("the node to listen or exit", || listens() || self.local.pid(id).is_none());
        }
    }

    #[track_caller]
    pub fn wait_until(&self, condition: impl FnMut(&ClusterStatus) -> bool) -> ClusterStatus {
        self.local.wait_until(TIMEOUT, condition).unwrap()
    }

    /// Waits until node `id` has been left recovering, and returns the reason that it gives.
    pub fn wait_until_waiting(&self, id: &str) -> String {
        let place = self.local.config().find(id).unwrap().0;
        self.wait_until(|status| status.node(place).role.is_some());
        // Longer than any timer after which a replica might give up waiting.
        sleep(Duration::from_secs(3));
        let status = self.wait_until(|status| status.node(place).role.is_some());
        assert_eq!(status.node(place).role, Some(Role::Recovering), "{id} went on alone");
        status.node(place).problem.clone().unwrap()
    }

    /// Checks that the shard of `absent` refuses, and that the status and the metrics name that replica and the command. Then an
    /// operator runs that, and the shard must serve.
    #[track_caller]
    pub fn confirm_without(&self, absent: &str) {
        let shard = self.local.config().find(absent).unwrap().0.shard;
        let command = format!("confirm-not-restored {shard}");
        let asker = self.wait_until_asked(absent, &command);
        assert!(self.wait_until_waiting(&asker).contains(&command));
        let answer = self.connect(&asker).call(&format!("GET {}", self.key(shard, "any"))).unwrap();
        assert!(answer.is_error("REFUSED"), "{answer:?}");
        succeeds(&mut skein(self.local.dir(), &command));
        self.wait_until(|status| status.shards[usize::from(shard)].is_serving());
    }

    /// Erases the seals of the nodes that are down.
    pub fn cut_power_of_stopped(&self) {
        let down = self.ids().into_iter().filter(|id| self.local.pid(id).is_none());
        down.for_each(|id| self.local.erase_seal(id).unwrap());
    }

    /// Reboots the nodes that are down, which must then wait because `lost` has lost its disk, and confirms.
    #[track_caller]
    pub fn start_and_confirm_without(&self, lost: &str) {
        self.cut_power_of_stopped();
        let started = self.local.start().map(drop);
        assert!(matches!(started, Err(Error::AwaitsConfirmation { .. })), "{started:?}");
        self.confirm_without(lost);
    }

    /// Waits until a node says in the status and in its metrics that it needs `absent` or else `command`, and returns that node.
    #[track_caller]
    pub fn wait_until_asked(&self, absent: &str, command: &str) -> String {
        let names_both = |text: &str| text.contains(absent) && text.contains(&format!("`skein {command}`"));
        let labels = format!("absent=\"{absent}\",command=\"{}\"", command.split(' ').next().unwrap());
        let asks = |node: &&NodeReport| {
            node.problem.as_deref().is_some_and(names_both)
                && self.metric(&node.id, "skein_waits_for_replica", |found| found.contains(&labels)) == 1
        };
        let mut asker = None;
        self.wait_until(|status| {
            asker = status.nodes().find(asks).map(|node| node.id.clone());
            asker.is_some()
        });
        eventually("the reason in the status", || {
            succeeds(&mut skein(self.local.dir(), "status")).lines().any(names_both)
        });
        asker.unwrap()
    }

    /// Waits until the cluster is healthy, and returns the replicas of `shard`, leader first.
    pub fn replicas(&self, shard: ShardId) -> [String; 3] {
        let mut nodes = self.wait_until(ClusterStatus::is_healthy).shards[shard.into()].nodes.clone();
        nodes.sort_by_key(|node| node.role != Some(Role::Leader));
        [0, 1, 2].map(|at| nodes[at].id.clone())
    }

    /// Waits until every node has noted its origin, apart from its log.
    pub fn wait_for_origin_notes(&self) {
        for id in self.ids() {
            eventually("the note of the origin", || self.local.data_dir(id).join("origin.note").exists());
        }
    }

    /// Makes `id` serve its shard, so that reads show what its own disk holds.
    pub fn make_leader(&self, id: &str) {
        let shard = self.local.config().find(id).unwrap().0.shard;
        eventually("the lead to come round", || {
            let [leader, one, other] = self.replicas(shard);
            if leader != id {
                // A replica that has missed a commit cannot win the next election. A paused one would find it in its socket.
                let rival = if one == id { other } else { one };
                self.fault(Fault::Cut, &rival);
                self.ask(id, &[format!("SET {} 1", self.key(shard, "nudge"))]);
                self.fault(Fault::Pause, &leader);
                self.fault(Fault::Heal, &rival);
                self.wait_until(|status| status.leader(shard).is_some());
                self.fault(Fault::Resume, &leader);
            }
            leader == id
        });
    }

    /// Restarts node `id`, and returns a copy of its data folder from while it was down.
    pub fn back_up(&self, id: &str) -> PathBuf {
        let copy = self.scratch.path().join(format!("{id}.copy"));
        self.fault(Fault::Kill, id);
        skein_check::disk::copy(&self.local.data_dir(id), &copy).unwrap();
        self.fault(Fault::Restart, id);
        self.wait_until(ClusterStatus::is_healthy);
        copy
    }

    /// Commits a write, and waits until each replica of `shard` has been told that all of them have it.
    pub fn write_to_every_replica(&self, shard: ShardId) {
        let indexes = |status: &ClusterStatus| {
            let nodes = status.shards[usize::from(shard)].nodes.iter();
            Vec::from_iter(nodes.map(|node| node.status.as_ref().map_or(0, |status| status.applied_index)))
        };
        // The appends of a later write carry that news.
        for _ in 0..3 {
            let before = indexes(&self.local.status().unwrap()).into_iter().max().unwrap();
            assert_eq!(self.ask("s0a", &[format!("SET {} 1", self.key(shard, "nudge"))]), ok());
            self.wait_until(|status| indexes(status).into_iter().all(|index| index > before));
        }
    }

    pub fn connect(&self, id: &str) -> Connection {
        Connection::open_as(&self.node(id).client, self.local.credentials(), TIMEOUT).unwrap()
    }

    /// Sends commands to node `id` until the last is not refused, and returns its reply.
    #[track_caller]
    pub fn ask(&self, id: &str, commands: &[impl AsRef<str>]) -> Reply {
        let (mut connection, mut reply) = (self.connect(id), Reply::Null);
        eventually("an answer other than REFUSED", || {
            // A node that is not ready disconnects a client soon after it has refused it.
            if reply.is_error("REFUSED") {
                connection = self.connect(id);
            }
            reply = connection.pipeline(commands).unwrap().pop().unwrap();
            !reply.is_error("REFUSED")
        });
        reply
    }

    /// Starts recorded traffic, and returns once it flows.
    pub fn load(&self) -> Load {
        let load = Load::start(self.local.config(), 1);
        commit_on(&load);
        load
    }

    /// Waits for the cluster to heal by itself and serve on, then holds all of `load` against the promises.
    #[track_caller]
    pub fn audit(&self, load: Load) {
        self.wait_until(ClusterStatus::is_healthy);
        commit_on(&load);
        let violations = load.audit(TIMEOUT);
        assert!(violations.is_empty(), "{:#?}", &violations[..violations.len().min(5)]);
    }

    /// The sum of node `id`'s samples of metric `name` whose labels pass `filter`.
    pub fn metric(&self, id: &str, name: &str, filter: impl Fn(&str) -> bool) -> u64 {
        let text = self.local.remote().metrics(self.node(id)).unwrap();
        let samples = text.lines().filter_map(|line| line.strip_prefix(name)?.rsplit_once(' '));
        samples.filter(|(labels, _)| filter(labels)).map(|(_, value)| value.parse::<u64>().unwrap()).sum()
    }

    /// Waits until node `id` says in every way that it has stalled, with `words` among the reasons.
    #[track_caller]
    pub fn wait_until_stalled(&self, id: &str, words: &str) {
        eventually("the metric", || self.metric(id, "skein_disk_stalled", |_| true) == 1);
        self.wait_until_logged(id, &[words]);
        eventually("a line in the status", || {
            succeeds(&mut skein(self.local.dir(), "status")).contains(words)
        });
        assert!(!self.local.status().unwrap().is_healthy());
        let (code, health) = self.get(id, "/health");
        assert!(code == 503 && health.contains(words), "{health}");
    }

    /// The status code and the whole response of node `id`, which must not be locked.
    pub fn get(&self, id: &str, path: &str) -> (u16, String) {
        let (mut http, mut response) =
            (TcpStream::connect(self.node(id).http.to_string()).unwrap(), String::new());
        http.set_read_timeout(Some(TIMEOUT)).unwrap();
        http.write_all(
            format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").as_bytes(),
        )
        .unwrap();
        http.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response)
    }

    /// Waits until node `id` has logged a line with all of `words`.
    #[track_caller]
    pub fn wait_until_logged(&self, id: &str, words: &[&str]) {
        let has_them = |line: &str| words.iter().all(|word| line.contains(word));
        eventually(&format!("{words:?} in the log of {id}"), || self.log(id).lines().any(has_them));
    }

    /// It may lack the last lines of a node that runs or was killed, since a thread of its own writes them.
    pub fn log(&self, id: &str) -> String {
        fs::read_to_string(self.local.log_path(id)).unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", printed(&skein(self.local.dir(), "status").output().unwrap()));
            for id in self.ids() {
                eprintln!("{id}:\n{}", self.local.log_tail(id));
            }
        }
    }
}

/// Waits for a good many more commits.
#[track_caller]
pub fn commit_on(load: &Load) {
    let goal = load.commits() + 200;
    eventually("commits", || load.commits() >= goal);
}

#[track_caller]
pub fn eventually(what: &str, mut happened: impl FnMut() -> bool) {
    let started = Instant::now();
    while !happened() {
        assert!(started.elapsed() < TIMEOUT, "gave up waiting for {what}");
        sleep(Duration::from_millis(10));
    }
}

pub fn text(value: impl ToString) -> Reply {
    Reply::Text(value.to_string())
}

/// The arguments of `ONCE` or `OUTCOME` for a token that is first sent now.
pub fn dated(token: impl AsRef<str>) -> String {
    format!("{} SENT {}", token.as_ref(), unix_ms())
}

pub fn ok() -> Reply {
    Reply::Status("OK".to_owned())
}

/// `skein <words> --dir <dir>`
pub fn skein(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(SKEIN);
    command.args(words.split(' ')).arg("--dir").arg(dir);
    command
}

/// Makes a program in `scratch` that runs `skein` with the C file `source` preloaded, and `variable` set to `path`.
#[cfg(target_os = "linux")]
pub fn preloading(source: &str, variable: &str, path: &Path, scratch: &Path) -> PathBuf {
    let library = scratch.join("preloaded.so");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster").join(source);
    succeeds(Command::new("cc").args(["-shared", "-fPIC"]).arg(source).arg("-o").arg(&library));
    script(&format!("{variable}={path:?} LD_PRELOAD={library:?} exec {SKEIN:?} \"$@\""), scratch)
}

/// Makes a program in `scratch` that runs these lines of shell.
pub fn script(lines: &str, scratch: &Path) -> PathBuf {
    let (program, script) = (scratch.join("skein"), format!("#!/bin/sh\n{lines}\n"));
    // Copied by another process: a file that this one has had open for writing may be inherited, and then cannot be run.
    fs::write(scratch.join("script"), script).unwrap();
    succeeds(Command::new("cp").arg(scratch.join("script")).arg(&program));
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    program
}

#[cfg(target_os = "linux")]
pub fn as_root(program: impl AsRef<std::ffi::OsStr>) -> Command {
    let is_root = rustix::process::geteuid().is_root();
    let mut command = Command::new(if is_root { "env" } else { "sudo" });
    command.args((!is_root).then_some("-n")).arg(program);
    command
}

pub fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed: {}", printed(&output));
    printed(&output)
}

#[track_caller]
pub fn fails_saying(command: &mut Command, advice: &str) {
    let output = command.output().unwrap();
    let said = printed(&output);
    assert!(!output.status.success() && said.contains(advice), "{command:?} said: {said}");
}
