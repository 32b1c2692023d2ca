//! What Redis's monitoring tools ask: `INFO`, `CLIENT LIST`, `CLIENT KILL` and `SLOWLOG`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use skein_cluster::Fault;
use skein_cluster::resp::{Connection, Reply};

use crate::harness::{Cluster, eventually, ok, text};

fn said(cluster: &Cluster, id: &str, command: &str) -> String {
    match cluster.ask(id, &[command]) {
        Reply::Text(text) => text,
        other => panic!("{command} got {other:?}"),
    }
}

fn figure(cluster: &Cluster, name: &str) -> u64 {
    let info = said(cluster, "s0b", "INFO clients memory stats");
    info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.parse().ok()).expect(name)
}

/// A client of `s0b` that is blocked for ever.
fn worker(cluster: &Cluster) -> TcpStream {
    let mut worker = TcpStream::connect(cluster.node("s0b").client.to_string()).unwrap();
    worker.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    worker.write_all(b"CLIENT SETNAME mailer\r\nBLPOP jobs 0\r\n").unwrap();
    worker
}

fn rest_of(mut worker: TcpStream) -> String {
    let mut output = String::new();
    worker.read_to_string(&mut output).map(|_| output).unwrap()
}

#[test]
fn info_counts_the_keys_of_all_shards_even_without_a_replica() {
    let cluster = Cluster::start(2);
    assert_eq!(said(&cluster, "s0a", "INFO keyspace").trim(), "# Keyspace");
    cluster.fault(Fault::Kill, "s1c");
    let pairs = String::from_iter((0..3_000).map(|number| format!(" key:{number} v")));
    assert_eq!(cluster.ask("s0a", &[format!("MSET{pairs}")]), ok());
    cluster.ask("s0a", &["MULTI", "DEL key:0", "EXPIRE key:1 1999", "HSET hash a 1 b 2", "EXEC"]);
    eventually("the count", || said(&cluster, "s0a", "INFO").contains("db0:keys=3000,expires=1,avg_ttl=1"));
}

#[test]
fn blocked_clients_are_counted_listed_and_killed() {
    let cluster = Cluster::start(1);
    let workers = [(); 5].map(|()| worker(&cluster));
    eventually("five blocked clients", || figure(&cluster, "blocked_clients") == 5);
    assert!(figure(&cluster, "connected_clients") >= 5 && figure(&cluster, "total_commands_processed") >= 10);
    assert!(figure(&cluster, "used_memory") > 1 << 20);
    let (list, first) = (said(&cluster, "s0b", "CLIENT LIST"), workers[0].local_addr().unwrap());
    let is_worker =
        |line: &&str| [" name=mailer ", " flags=b ", " cmd=blpop "].iter().all(|it| line.contains(it));
    assert!(
        list.lines().filter(is_worker).count() == 5 && list.contains(&format!(" addr={first} ")),
        "{list}"
    );

    let mut operator = cluster.connect("s0b");
    assert_eq!(operator.call(&format!("CLIENT KILL {first}")).unwrap(), ok());
    assert_eq!(operator.call(&format!("CLIENT KILL ADDR {first}")).unwrap(), Reply::Integer(0));
    assert!(matches!(operator.call("CLIENT KILL TYPE normal").unwrap(), Reply::Integer(4..)));
    assert_eq!(workers.map(rest_of), ["+OK\r\n"; 5]);
    eventually("no blocked client", || figure(&cluster, "blocked_clients") == 0);
    assert!(matches!(operator.call("CLIENT KILL USER default SKIPME no").unwrap(), Reply::Integer(1..)));
    assert!(operator.call("PING").is_err());
}

#[test]
fn an_operator_ends_a_wait_with_a_timeout_or_an_error() {
    let cluster = Cluster::start(1);
    for (reason, reply) in [("TIMEOUT", "*-1"), ("ERROR", "-UNBLOCKED client unblocked via CLIENT UNBLOCK")] {
        let mut worker = worker(&cluster);
        worker.write_all(b"QUIT\r\n").unwrap();
        eventually("the end of the wait", || {
            let list = said(&cluster, "s0b", "CLIENT LIST");
            let id = list
                .lines()
                .find(|line| line.contains(" flags=b "))
                .and_then(|line| line[3..].split(' ').next());
            id.is_some_and(|id| {
                cluster.ask("s0b", &[format!("CLIENT UNBLOCK {id} {reason}")]) == Reply::Integer(1)
            })
        });
        assert_eq!(rest_of(worker), format!("+OK\r\n{reply}\r\n+OK\r\n"));
    }
}

#[test]
fn a_clients_id_names_nobody_on_another_node_or_after_a_restart() {
    let cluster = Cluster::start(1);
    let id = |connection: &mut Connection| match connection.call("CLIENT ID").unwrap() {
        Reply::Integer(id) if (1..1 << 53).contains(&id) => id,
        other => panic!("{other:?}"),
    };
    let ids = [(); 20].map(|()| id(&mut cluster.connect("s0a")));
    cluster.fault(Fault::Kill, "s0a");
    cluster.fault(Fault::Restart, "s0a");
    for node in ["s0a", "s0b"] {
        let mut bystanders = [(); 20].map(|()| cluster.connect(node));
        bystanders.iter_mut().for_each(|it| _ = id(it));
        for id in ids {
            assert_eq!(cluster.ask(node, &[format!("CLIENT KILL ID {id}")]), Reply::Integer(0));
        }
    }
}

#[test]
fn a_node_that_stops_disconnects_its_blocked_clients_without_an_error() {
    let cluster = Cluster::start(1);
    let worker = worker(&cluster);
    eventually("a blocked client", || figure(&cluster, "blocked_clients") == 1);
    cluster.local.stop().unwrap();
    assert_eq!(rest_of(worker), "+OK\r\n");
}

#[test]
fn a_request_that_waits_for_a_shard_is_in_the_slow_log() {
    let cluster = Cluster::start(2);
    ["s1a", "s1b", "s1c"].into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    let (mut client, key) = (cluster.connect("s0b"), cluster.key(1, "seat"));
    assert!(client.pipeline(&["CLIENT SETNAME ann", &format!("GET {key}")]).unwrap()[1].is_error("REFUSED"));
    let Reply::Array(entries) = client.call("SLOWLOG GET 1").unwrap() else { panic!("it is an array") };
    let [Reply::Array(entry)] = &entries[..] else { panic!("{entries:?}") };
    assert!(matches!(entry[2], Reply::Integer(50_000..)), "{entry:?}");
    assert_eq!([&entry[3], &entry[5]], [&Reply::Array(vec![text("GET"), text(key)]), &text("ann")]);
    assert_eq!(client.pipeline(&["SLOWLOG RESET", "SLOWLOG LEN"]).unwrap(), [ok(), Reply::Integer(0)]);
}
