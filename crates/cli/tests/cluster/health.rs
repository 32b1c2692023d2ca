//! What a load balancer is told about a node, and what happens to the clients of one that is not ready.

use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::Duration;

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Ports, Spec};

use crate::deployment::{Server, skein_in};
use crate::harness::{Cluster, dated, eventually, ok, text};

#[track_caller]
fn wait_for_health(cluster: &Cluster, id: &str, code: u16) {
    eventually(&format!("{code} from {id}"), || cluster.get(id, "/health").0 == code);
    assert_eq!(cluster.get(id, "/live").0, 200);
}

#[test]
fn a_node_that_is_cut_off_or_recovering_is_alive_but_not_ready() {
    let cluster = Cluster::start(1);
    for position in [0, 1] {
        let replicas = cluster.replicas(0);
        let id = &replicas[position];
        wait_for_health(&cluster, id, 200);
        cluster.fault(Fault::Cut, id);
        wait_for_health(&cluster, id, 503);
        assert_eq!(cluster.get(id, "/health?drain").0, 404);
        assert_eq!(cluster.metric(id, "skein_cut_off", |_| true), 1);
        wait_for_health(&cluster, &replicas[2], 200);
        cluster.fault(Fault::Heal, id);
        wait_for_health(&cluster, id, 200);
    }
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.local.stop().unwrap();
    cluster.fault(Fault::Reboot, "s0a");
    cluster.wait_until_waiting("s0a");
    assert_eq!(["/health", "/live"].map(|path| cluster.get("s0a", path).0), [503, 200]);
}

#[test]
fn a_shard_that_is_down_leaves_the_other_shards_nodes_ready() {
    let cluster = Cluster::start(2);
    ["s1a", "s1b"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    wait_for_health(&cluster, "s1c", 503);
    for id in ["s0a", "s0b", "s0c"] {
        let mut client = cluster.connect(id);
        for _ in 0..3 {
            assert!(client.call(&format!("GET {}", cluster.key(1, "seat"))).unwrap().is_error("REFUSED"));
        }
        assert_eq!(cluster.get(id, "/health").0, 200);
    }
}

/// Asks node `id` for a key of shard 1 until it is not ready, and then until it hangs up.
fn wait_until_isolated(cluster: &Cluster, id: &str) {
    let get = format!("GET {}", cluster.key(1, "seat"));
    eventually("it to give up its clients", || {
        cluster.connect(id).call(&get).ok();
        cluster.get(id, "/health").1.contains("cannot reach shard 1")
    });
    let mut client = cluster.connect(id);
    eventually("a client to be disconnected", || client.call(&get).is_err());
}

#[test]
fn a_node_that_reaches_only_its_own_shard_is_not_ready_unless_its_peers_do_no_better() {
    let cluster = Cluster::start(2);
    cluster.fault(Fault::CutCrossShard, "s0c");
    wait_until_isolated(&cluster, "s0c");
    cluster.fault(Fault::Heal, "s0c");
    wait_for_health(&cluster, "s0c", 200);

    cluster.fault(Fault::CutCrossShard, "s0c");
    wait_until_isolated(&cluster, "s0c");
    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::CutCrossShard, id));
    wait_for_health(&cluster, "s0c", 200);
}

#[test]
fn a_follower_that_cannot_dial_is_not_ready() {
    let cluster = Cluster::start_like(Spec { rollback_tolerance: Some(0), ..Spec::default() }, 2);
    cluster.fault(Fault::Kill, "s0c");
    let closed = Ports::reserve(2).unwrap();
    let others = cluster.local.config().nodes().map(|(_, node)| node).filter(|node| node.id != "s0c");
    let mut text = std::fs::read_to_string(cluster.local.config_path()).unwrap();
    for (node, port) in others.zip(closed.first()..) {
        text = text.replace(&format!("\"{}\"", node.peer), &format!("\"127.0.0.1:{port}\""));
    }
    std::fs::write(cluster.scratch.path().join("s0c.toml"), text).unwrap();
    let mut node = skein_in(cluster.scratch.path(), "node --config s0c.toml --id s0c --data");
    let _node = Server(node.arg(cluster.local.data_dir("s0c")).spawn().unwrap());
    cluster.wait_until(ClusterStatus::is_healthy);
    wait_until_isolated(&cluster, "s0c");
}

#[test]
fn a_node_that_is_cut_off_disconnects_the_clients_that_it_fails_and_no_others() {
    let cluster = Cluster::start(1);
    for position in [0, 1] {
        let replicas = cluster.replicas(0);
        let (id, other) = (&replicas[position], &replicas[2]);
        assert_eq!(cluster.ask(id, &["SET seat free"]), ok());
        let [mut writer, mut reader, mut operator] = [(); 3].map(|()| cluster.connect(id));
        cluster.fault(Fault::Cut, id);
        let token = dated(format!("order-{position}"));
        let booking = ["MULTI", &format!("ONCE {token}"), "INCR sold", "SET seat ada", "EXEC"];
        writer.send(&booking).unwrap();

        // Whatever comes before the end of the connection is no outcome, unless it is a refusal.
        let end = loop {
            match writer.receive() {
                Ok(reply) => assert!(!matches!(reply, Reply::Array(_)), "{reply:?}"),
                Err(end) => break end,
            }
        };
        assert_ne!(end.kind(), ErrorKind::TimedOut);
        eventually("the reader to be disconnected", || match reader.call("GET seat") {
            Ok(reply) if reply.is_error("REFUSED") => false,
            Ok(reply) => panic!("{reply:?}"),
            Err(end) => end.kind() != ErrorKind::TimedOut,
        });
        assert!(matches!(operator.call("INFO").unwrap(), Reply::Text(_)));

        assert!(matches!(cluster.ask(other, &booking), Reply::Array(_)));
        cluster.fault(Fault::Heal, id);
        assert_eq!(cluster.ask(id, &["GET sold"]), text(position + 1));
    }
}

#[test]
fn a_leader_that_loses_its_followers_answers_a_write_without_a_token_before_it_hangs_up() {
    let cluster = Cluster::start(1);
    let replicas = cluster.replicas(0);
    let mut client = cluster.connect(&replicas[0]);
    eventually("a write", || client.call("SET wallet 500").unwrap() == ok());
    replicas[1..].iter().for_each(|id| cluster.fault(Fault::Pause, id));
    client.send(&["DECRBY wallet 120"]).unwrap();
    wait_for_health(&cluster, &replicas[0], 503);
    std::thread::sleep(Duration::from_secs(1));
    replicas[1..].iter().for_each(|id| cluster.fault(Fault::Resume, id));
    let left = if client.receive().unwrap().is_error("REFUSED") { 500 } else { 380 };
    assert_eq!(cluster.ask(&replicas[0], &["GET wallet"]), text(left));
}

#[test]
fn a_node_that_is_cut_off_closes_its_cluster_mode_port_until_it_is_back() {
    let cluster = Cluster::start(1);
    let id = &cluster.replicas(0)[0];
    let address = cluster.node(id).cluster_client().unwrap().to_string();
    let is_open = || TcpStream::connect(&address).is_ok();
    for _ in 0..2 {
        cluster.fault(Fault::Cut, id);
        eventually("the port to close", || !is_open());
        assert!(matches!(cluster.connect(id).call("INFO").unwrap(), Reply::Text(_)));
        cluster.fault(Fault::Heal, id);
        eventually("the port to open", is_open);
    }
}

impl Cluster {
    /// Starts two stopped nodes, each with a config that has the other at a port where nothing listens.
    pub fn start_apart(&self, [one, other]: [&str; 2]) -> ([Server; 2], Ports) {
        let (closed, config) =
            (Ports::reserve(1).unwrap(), std::fs::read_to_string(self.local.config_path()).unwrap());
        let start = |(id, other)| {
            let config =
                config.replace(&self.node(other).peer.to_string(), &format!("127.0.0.1:{}", closed.first()));
            std::fs::write(self.scratch.path().join(format!("{id}.toml")), config).unwrap();
            let log = std::fs::File::options().append(true).open(self.local.log_path(id)).unwrap();
            let mut node =
                skein_in(self.scratch.path(), &format!("node --config {id}.toml --id {id} --data"));
            Server(node.arg(self.local.data_dir(id)).stderr(log).spawn().unwrap())
        };
        ([(one, other), (other, one)].map(start), closed)
    }
}

#[test]
fn a_leader_is_not_safe_to_stop_while_its_followers_cannot_reach_each_other() {
    let cluster = Cluster::start_like(Spec { rollback_tolerance: Some(0), ..Spec::default() }, 1);
    ["s0b", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let mut followers = None;
    eventually("the broken link to count", || {
        if followers.is_none() || cluster.local.status().unwrap().leader(0).is_some_and(|it| it.id != "s0a") {
            drop(followers.take());
            followers = Some(cluster.start_apart(["s0b", "s0c"]));
        }
        cluster.get("s0a", "/safe-to-stop").1.contains("s0c has no link with s0b")
    });
}
