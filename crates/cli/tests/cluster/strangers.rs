//! Those who knock and should get nowhere.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Fault, LocalCluster, Role, Spec};

use crate::harness::{Cluster, SKEIN, TIMEOUT, eventually, fails_saying, ok, printed, script, skein, text};

#[test]
fn a_node_of_another_cluster_is_turned_away() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET secret 1"]), ok());
    cluster.fault(Fault::Kill, "s0c");

    // The same names and addresses, so that only the cluster's id gives it away.
    let mut config = cluster.local.config().clone();
    config.cluster.0 ^= 1;
    config.name_founders(0, &cluster.local.config().shards[0].founders);
    let dir = cluster.scratch.path().join("other");
    fs::create_dir(&dir).unwrap();
    fs::write(dir.join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    let other = LocalCluster::open(dir).unwrap().with_program(SKEIN);
    let guard = other.guard().unwrap();
    other.fault(Fault::Restart, "s0c").unwrap();

    let complains = |cluster: &LocalCluster, id| cluster.log_tail(id).contains("belongs to another cluster");
    eventually("each side to turn the other away", || {
        complains(&other, "s0c") && (complains(&cluster.local, "s0a") || complains(&cluster.local, "s0b"))
    });
    assert_eq!(cluster.ask("s0a", &["INCR secret"]), Reply::Integer(2));
    let seen = other.wait_until(TIMEOUT, |status| status.shards[0].nodes[2].role.is_some()).unwrap();
    let stranger = seen.shards[0].nodes[2].status.as_ref().unwrap();
    assert_eq!((stranger.role, stranger.log_index), (Role::Recovering, 0));
    let place = config.find("s0c").unwrap().0;
    cluster
        .wait_until(|status| status.node(place).problem.as_ref().is_some_and(|why| why.contains("taken by")));

    drop(guard);
    cluster.fault(Fault::Restart, "s0c");
    assert_eq!(cluster.ask("s0c", &["GET secret"]), text(2));
}

#[test]
fn tools_leave_alone_another_cluster_that_has_their_folders_addresses() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 2);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let mut config = cluster.local.config().clone();
    config.cluster.0 ^= 1;
    (0..)
        .zip(&cluster.local.config().shards)
        .for_each(|(id, shard)| config.name_founders(id, &shard.founders));
    let (dir, file) = (cluster.scratch.path().join("stopped"), cluster.scratch.path().join("keys.jsonl"));
    fs::create_dir(&dir).unwrap();
    fs::write(dir.join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    fs::write(&file, r#"{"key": "seat", "type": "string", "value": "bob"}"#).unwrap();

    fails_saying(skein(&dir, "import --replace").arg(&file), "another cluster");
    for command in
        ["hot", "stuck", "bench --rate 10", "bench --workload random", "bench --event outbox", "feed"]
    {
        fails_saying(&mut skein(&dir, command), "another cluster");
    }
    for command in ["export", "move --slots 0-9 --to 1", "remove-shard 1", "upgrade --finalize"] {
        let output = skein(&dir, command).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{command}: {}", printed(&output));
    }
    assert_eq!(cluster.ask("s0a", &["KEYS *"]), Reply::Array(vec![text("seat")]));
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
}

#[test]
fn malformed_input_harms_nobody_else() {
    let cluster = Cluster::start(2);
    let load = cluster.load();
    let pids = || cluster.ids().iter().map(|id| cluster.local.pid(id)).collect::<Vec<_>>();
    let (before, node) = (pids(), cluster.node("s0a"));
    let mut bystander = cluster.connect("s0a");
    bystander.pipeline(&["MULTI", "ECHO unharmed"]).unwrap();

    let long_key = format!("SET {} 1\r\n", "k".repeat(5000));
    let endless_line = "x".repeat(70_000);
    for input in [
        "*1\r\n$-5\r\n",
        "*1\r\n$99999999999999\r\n",
        "*99999999999999\r\n",
        "*x\r\n",
        "*2\r\n$3\r\nGET\r\n:1\r\n",
        "GET \"open quote\r\n",
        "NOSUCH command\r\n",
        "GET\r\n",
        &long_key,
        &endless_line,
    ] {
        let mut client = cluster.connect("s0a");
        client.send_bytes(input.as_bytes()).unwrap();
        let answer = client.receive().unwrap();
        assert!(answer.is_error("ERR"), "{input:.40?} got {answer:?}");
    }

    // Noise on all three ports, from clients that stay connected, and a request that is never finished.
    let mut rng = fastrand::Rng::with_seed(1);
    let mut lingering = vec![cluster.connect("s0a")];
    lingering[0].send_bytes(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1000000\r\nonly this much").unwrap();
    for address in [&node.client, &node.peer, &node.http].into_iter().cycle().take(60) {
        let noise: Vec<_> = (0..rng.usize(1..10_000)).map(|_| rng.u8(..)).collect();
        let mut stranger = Connection::open(address, TIMEOUT).unwrap();
        // The node may hang up before all of it is sent.
        stranger.send_bytes(&noise).ok();
        lingering.push(stranger);
    }

    cluster.audit(load);
    assert_eq!(bystander.call("EXEC").unwrap(), Reply::Array(vec![text("unharmed")]));
    assert_eq!(pids(), before);
}

/// Their clients have timed out and asked elsewhere. Running all of that would make the next clients time out too.
#[test]
#[cfg(target_os = "linux")]
fn connections_that_were_closed_while_a_node_stood_still_are_dropped_unread() {
    let cluster = Cluster::start(1);
    let send = || {
        let mut socket = TcpStream::connect(cluster.node("s0c").client.to_string()).unwrap();
        socket.write_all(b"INCR n\r\n").and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
        socket
    };
    let is_answered = |mut socket: TcpStream| socket.read(&mut [0]).is_ok_and(|bytes| bytes > 0);
    eventually("an answer to a client that has shut its side", || is_answered(send()));
    cluster.fault(Fault::Pause, "s0c");
    let sockets: Vec<_> = (0..100).map(|_| send()).collect();
    std::thread::sleep(Duration::from_secs(1));
    cluster.fault(Fault::Resume, "s0c");
    assert!(!sockets.into_iter().any(is_answered));
}

#[test]
fn idle_connections_leave_a_node_the_files_that_it_needs() {
    const FILES: usize = 256;
    let spec = Spec { replicas: Some(1), ..Spec::default() };
    let cluster = Cluster::start_after(spec, 1, |local, scratch| {
        local.with_program(script(&format!("ulimit -n {FILES}; exec {SKEIN} \"$@\""), scratch))
    });
    let (node, pid, mut client) = (cluster.node("s0a"), cluster.local.pid("s0a"), cluster.connect("s0a"));
    assert_eq!(client.call("SELECT 0").unwrap(), ok());
    let ports = [&node.client, &node.http].into_iter().cycle().take(2 * FILES);
    let idle: Vec<_> = ports.map(|address| TcpStream::connect(address.to_string()).unwrap()).collect();

    // Enough for new segments of the log, and for tables.
    let mut rng = fastrand::Rng::with_seed(1);
    for key in 0..400 {
        let value: String = std::iter::repeat_with(|| rng.alphanumeric()).take(50_000).collect();
        eventually("a write", || client.call(&format!("SET {key} {value}")).unwrap() == ok());
    }
    assert!(cluster.connect("s0a").receive().unwrap().is_error("ERR"));
    assert!(!cluster.log("s0a").contains("turns connections away"));
    drop(idle);
    assert_eq!((cluster.get("s0a", "/live").0, cluster.local.pid("s0a")), (200, pid));
}
