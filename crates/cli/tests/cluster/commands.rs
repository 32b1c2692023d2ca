//! `up`, `down`, `status`, `fault` and `node`, run as a person or a script would.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use skein_cluster::{ClusterStatus, Fault, LocalCluster, Ports};
use tempfile::TempDir;

use crate::harness::{Cluster, SKEIN, eventually, fails_saying, ok, skein, succeeds, text};

/// How many processes have `dir` on their command line. This asks the system, not our own pid files.
fn processes_in(dir: &Path) -> usize {
    let listing = succeeds(Command::new("ps").args(["-A", "-ww", "-o", "args"]));
    listing.lines().filter(|line| line.contains(dir.to_str().unwrap())).count()
}

/// Runs `skein up` in the foreground, in a process group of its own as a shell would.
fn up(dir: &Path, ports: &Ports) -> Child {
    let mut command = skein(dir, &format!("up --shards 2 --port {}", ports.first()));
    command.stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0).spawn().unwrap()
}

fn wait_until_serving(up: &mut Child) {
    let mut line = String::new();
    BufReader::new(up.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    assert!(line.starts_with("Serving"), "{line}");
}

#[test]
fn ctrl_c_leaves_nothing_behind() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(6).unwrap());
    let mut running = up(dir.path(), &ports);
    wait_until_serving(&mut running);
    succeeds(&mut skein(dir.path(), "fault pause s0a"));
    succeeds(&mut skein(dir.path(), "fault restart s1b"));
    assert!(processes_in(dir.path()) > 6);
    kill_process_group(Pid::from_child(&running), Signal::INT).unwrap();
    assert!(running.wait().unwrap().success());
    assert_eq!(processes_in(dir.path()), 0);

    let mut starting = up(dir.path(), &ports);
    eventually("a first node", || LocalCluster::open(dir.path()).unwrap().is_running());
    kill_process_group(Pid::from_child(&starting), Signal::INT).unwrap();
    starting.wait().unwrap();
    assert_eq!(processes_in(dir.path()), 0);
}

#[test]
fn up_ends_with_down_and_its_nodes_end_even_if_it_is_killed() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(6).unwrap());
    let mut running = up(dir.path(), &ports);
    wait_until_serving(&mut running);
    succeeds(&mut skein(dir.path(), "down"));
    assert!(running.wait().unwrap().success());

    let mut running = up(dir.path(), &ports);
    wait_until_serving(&mut running);
    kill_process_group(Pid::from_child(&running), Signal::KILL).unwrap();
    running.wait().unwrap();
    eventually("the nodes to end", || processes_in(dir.path()) == 0);
}

#[test]
fn a_cluster_is_resumed_with_its_data() {
    let cluster = Cluster::start(2);
    let dir = cluster.local.dir();
    assert_eq!(cluster.ask("s0a", &["MSET a 1 b 2"]), ok());
    fails_saying(&mut skein(dir, "up --detach --delay 1ms"), "first run `skein down");
    succeeds(&mut skein(dir, "down"));
    assert!(!cluster.local.is_running());

    fails_saying(&mut skein(dir, "up --detach --shards 3"), "made with --shards 2");
    succeeds(&mut skein(dir, "up --detach --delay 1ms"));
    let _guard = cluster.local.guard().unwrap();
    assert_eq!(["a", "b"].map(|key| cluster.ask("s1c", &[format!("GET {key}")])), [text(1), text(2)]);
}

#[test]
fn a_reader_that_has_left_changes_nothing() {
    let unheard = |mut command: Command| {
        let (_, pipe) = std::io::pipe().unwrap();
        command.stdout(pipe.try_clone().unwrap()).stderr(pipe).status().unwrap().code()
    };
    let cluster = Cluster::start(1);
    let dir = cluster.local.dir();
    assert_eq!(unheard(skein(dir, "down")), Some(0));
    assert_eq!(unheard(skein(dir, "up --detach")), Some(0));
    let _guard = cluster.local.guard().unwrap();
    assert_eq!(cluster.ask("s0a", &["SET a 1"]), ok());
    assert_eq!(unheard(skein(dir, "fault kill s9z")), Some(1));
}

#[test]
fn status_tells_who_leads_and_who_is_down() {
    let cluster = Cluster::start(2);
    cluster.fault(Fault::Pause, "s0b");
    cluster.fault(Fault::Kill, "s1a");
    let mut remote = Command::new(SKEIN);
    remote.args(["status", "--json", "--connect", &cluster.node("s1c").client.to_string()]);

    let [local, remote] = [skein(cluster.local.dir(), "status --json"), remote].map(|mut command| {
        let mut status = Value::Null;
        eventually("one leader in each shard", || {
            status = serde_json::from_slice(&command.output().unwrap().stdout).unwrap_or_default();
            let leaders = |shard: usize| {
                (0..3).filter(|at| status["shards"][shard]["nodes"][at]["role"] == "leader").count()
            };
            [0, 1].map(leaders) == [1, 1]
        });
        assert_eq!(status["shards"][1]["slots"], json!([[8192, 16383]]));
        assert_eq!(status["shards"][1]["nodes"][0]["role"], "down");
        status["shards"][0]["nodes"][1].clone()
    });
    let node = cluster.node("s0b");
    for (field, value) in [
        ("id", json!("s0b")),
        ("role", json!("down")),
        ("client", json!(node.client)),
        ("http", json!(node.http)),
    ] {
        assert_eq!((&local[field], &remote[field]), (&value, &value));
    }
    assert_eq!(local["pid"], json!(cluster.local.pid("s0b").unwrap()));
    assert_eq!(local["data"], json!(cluster.local.data_dir("s0b")));
}

#[test]
fn commands_wait_for_a_named_node_that_is_slow_and_say_so() {
    let cluster = Cluster::start(1);
    let address = cluster.node("s0b").client.to_string();
    cluster.fault(Fault::Pause, "s0b");
    let commands = ["stuck", "hot"].map(|word| {
        let mut command = Command::new(SKEIN);
        command.args([word, "--connect", &address]).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let (mut errors, mut line) = (BufReader::new(child.stderr.take().unwrap()), String::new());
        errors.read_line(&mut line).unwrap();
        (child, errors, line)
    });
    thread::sleep(Duration::from_secs(2));
    cluster.fault(Fault::Resume, "s0b");
    for (mut child, errors, line) in commands {
        assert!(line.contains("has not answered yet"), "{line}");
        assert!(child.wait().unwrap().success(), "{:?}", errors.lines().collect::<Vec<_>>());
    }
}

/// A proxy holds the connection back, as an overloaded node does.
#[test]
fn status_waits_for_a_named_node_that_holds_back_only_clients() {
    let (cluster, ports) = (Cluster::start(1), Ports::reserve(1).unwrap());
    let [client, http] = [0, 2].map(|at| TcpListener::bind(("127.0.0.1", ports.first() + at)).unwrap());
    thread::spawn(move || drop(http.accept()));
    let mut command = Command::new(SKEIN);
    command.args(["status", "--connect", &client.local_addr().unwrap().to_string()]);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut errors, mut line) = (BufReader::new(child.stderr.take().unwrap()), String::new());
    errors.read_line(&mut line).unwrap();
    assert!(line.contains("has not answered yet"), "{line}");
    thread::sleep(Duration::from_secs(2));
    let (held, node) =
        (client.accept().unwrap().0, TcpStream::connect(cluster.node("s0b").client.to_string()).unwrap());
    for (mut from, mut to) in [(held.try_clone().unwrap(), node.try_clone().unwrap()), (node, held)] {
        thread::spawn(move || std::io::copy(&mut from, &mut to));
    }
    assert!(child.wait().unwrap().success(), "{:?}", errors.lines().collect::<Vec<_>>());
}

/// A silent listener stands in for the port of a node that a crowd keeps closed.
#[test]
fn status_needs_no_answer_from_the_client_port_of_the_named_node() {
    let cluster = Cluster::start(1);
    let node = cluster.node("s0b").clone();
    let [client, http] =
        [&node.client, &node.http].map(|it| TcpListener::bind(("127.0.0.2", it.port)).unwrap());
    thread::spawn(move || {
        for outer in http.incoming().flatten().take(2) {
            let inner = TcpStream::connect(node.http.to_string()).unwrap();
            for (mut from, mut to) in
                [(outer.try_clone().unwrap(), inner.try_clone().unwrap()), (inner, outer)]
            {
                thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    succeeds(Command::new(SKEIN).args(["status", "--connect", &client.local_addr().unwrap().to_string()]));
}

#[test]
fn status_does_not_wait_for_a_named_node_that_has_hung() {
    let cluster = Cluster::start(1);
    cluster.fault(Fault::Pause, "s0b");
    let address = cluster.node("s0b").client.to_string();
    let output = Command::new(SKEIN).args(["status", "--connect", &address]).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && errors.contains("no answer") && !errors.contains("Waiting"),
        "{errors}"
    );
}

#[test]
fn faults_and_statuses_may_run_at_once() {
    let cluster = Cluster::start(1);
    let (dir, before) = (cluster.local.dir(), processes_in(cluster.local.dir()));
    thread::scope(|scope| {
        for words in
            ["fault restart s0a", "fault kill s0a", "fault restart s0b", "fault heal s0b", "status"].repeat(4)
        {
            scope.spawn(move || succeeds(&mut skein(dir, words)));
        }
    });
    cluster.fault(Fault::Restart, "s0a");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(processes_in(dir), before);
}

#[test]
fn a_failed_start_says_what_to_do_and_leaves_nothing_behind() {
    let (scratch, ports) = (TempDir::new().unwrap(), Ports::reserve(3).unwrap());
    let dir = scratch.path().join("cluster");
    let up = |more: &str| skein(&dir, &format!("up --detach --shards 1 --port {}{more}", ports.first()));
    fails_saying(&mut skein(&dir, "status"), "make one with `skein up");
    fails_saying(&mut up(" --replicas 2"), "use 3 to survive one failure");

    let squatter = TcpListener::bind(("127.0.0.1", ports.first() + 7)).unwrap();
    fails_saying(&mut up(""), "choose another --port");
    drop(squatter);
    // A process that another test is just starting has a copy of the socket until it runs its program.
    eventually("the port to be free", || {
        std::net::TcpStream::connect(("127.0.0.1", ports.first() + 7)).is_err()
    });
    fails_saying(&mut skein(scratch.path(), "up"), "give an empty or new folder");

    succeeds(&mut up(""));
    let guard = LocalCluster::open(&dir).unwrap().with_program(SKEIN).guard().unwrap();
    fails_saying(&mut skein(&dir, "fault wipe s0a"), "`kill` it first");
    fails_saying(&mut skein(&dir, "fault kill s9z"), "such as `s0a`");
    drop(guard);

    skein_check::disk::copy(&dir.join("s0a"), &dir.join("s0c")).unwrap();
    fails_saying(&mut up(""), "belongs to node s0a, not s0c; give this node its own folder");
    assert_eq!(processes_in(&dir), 0);
}

#[test]
fn a_node_that_cannot_start_says_what_to_do() {
    let cluster = Cluster::start(1);
    let (good, scratch) = (cluster.local.config_path(), cluster.scratch.path());
    let node = |config: &Path, id, data: &Path| {
        let mut command = Command::new(SKEIN);
        command.args(["node", "--id", id, "--seals", "off", "--config"]).arg(config).arg("--data").arg(data);
        command
    };
    let (empty, edited) = (scratch.join("empty"), scratch.join("edited.toml"));
    fails_saying(&mut node(&edited, "s0a", &empty), "give the path of the cluster's cluster.toml");
    fails_saying(&mut node(&good, "s7a", &empty), "use one of the ids in its config");
    fails_saying(&mut node(&good, "s0a", &empty), &cluster.node("s0a").client.host);

    let text = fs::read_to_string(&good).unwrap();
    fs::write(&edited, text.replace("s0c", "s0b")).unwrap();
    fails_saying(&mut node(&edited, "s0a", &empty), "give each its own id");

    cluster.fault(Fault::Kill, "s0a");
    let mut other = cluster.local.config().clone();
    other.cluster.0 ^= 1;
    other.name_founders(0, &cluster.local.config().shards[0].founders);
    fs::write(&edited, toml::to_string(&other).unwrap()).unwrap();
    fails_saying(&mut node(&edited, "s0a", &cluster.local.data_dir("s0a")), "belongs to cluster");
}
