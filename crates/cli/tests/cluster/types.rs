//! Hashes, lifetimes and whole-database commands, through failovers and restarts.

use std::collections::BTreeSet;

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault};

use crate::harness::{Cluster, eventually, ok, text};

fn restart_all(cluster: &Cluster) {
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
}

fn scan(cluster: &Cluster, verb: &str) -> Vec<Reply> {
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    loop {
        let Reply::Array(reply) = cluster.ask("s0c", &[format!("{verb} {cursor} COUNT 500")]) else {
            panic!()
        };
        let [Reply::Text(next), Reply::Array(items)] = &reply[..] else { panic!("{reply:?}") };
        found.extend_from_slice(items);
        if next == "0" {
            return found;
        }
        cursor = next.clone();
    }
}

#[test]
fn holds_that_nobody_touches_are_expired_by_whoever_leads_after_a_restart() {
    let cluster = Cluster::start(1);
    let holds: Vec<_> = (0..1_000).map(|seat| format!("SET hold:{seat} ann PX 3000")).collect();
    cluster
        .ask("s0a", &[&["MULTI".to_owned()], &holds[..], &["PERSIST hold:7".into(), "EXEC".into()]].concat());
    restart_all(&cluster);
    let marks = |mark| -> u64 {
        cluster.ids().iter().map(|id| cluster.metric(id, "skein_", |labels| labels.contains(mark))).sum()
    };
    eventually("the leader to expire them", || marks("ActivelyExpired") >= 4);
    eventually("the last to end", || cluster.ask("s0b", &["DBSIZE"]) == Reply::Integer(1));
    assert_eq!(cluster.ask("s0b", &["MGET hold:7 hold:8"]), Reply::Array(vec![text("ann"), Reply::Null]));
}

#[test]
fn a_scan_meets_every_key_and_field_once_and_a_flush_lasts() {
    let cluster = Cluster::start(3);
    let pairs = |value| (0..9_000).map(|n| format!(" key:{n} {value}")).collect::<String>();
    assert_eq!(cluster.ask("s0a", &[format!("MSET{}", pairs("old")), "FLUSHALL".into()]), ok());
    assert_eq!(cluster.ask("s0a", &[format!("MSET{}", pairs("new"))]), ok());
    assert_eq!(cluster.ask("s1a", &[format!("HSET hash{}", pairs("v"))]), Reply::Integer(9_000));
    restart_all(&cluster);
    let distinct =
        |items: &[Reply]| items.iter().map(|item| format!("{item:?}")).collect::<BTreeSet<_>>().len();
    let (keys, fields) = (scan(&cluster, "SCAN"), scan(&cluster, "HSCAN hash"));
    assert_eq!([keys.len(), distinct(&keys), fields.len(), distinct(&fields)], [9_001, 9_001, 18_000, 9_001]);
    assert_eq!(cluster.ask("s2a", &["DBSIZE"]), Reply::Integer(9_001));

    let once = ["MULTI", "ONCE token", "INCR n", "EXEC"];
    let answer = cluster.ask("s0a", &once);
    assert_eq!(cluster.ask("s2b", &["FLUSHALL"]), ok());
    restart_all(&cluster);
    assert_eq!(cluster.ask("s1a", &once), answer);
    assert_eq!(cluster.ask("s2a", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn a_read_of_several_shards_may_take_most_of_its_limit_from_one() {
    let cluster = Cluster::start(3);
    let ([large, small, other], value) =
        ([0, 1, 2].map(|shard| cluster.key(shard, "k")), "v".repeat(1 << 20));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {large} {value} {small} x {other} {value}")]), ok());
    let read =
        |times| cluster.ask("s1b", &[format!("MGET {small} {other}{}", format!(" {large}").repeat(times))]);
    assert!(read(6) == Reply::Array([vec![text("x")], vec![text(&value); 7]].concat()));
    assert!(matches!(read(7), Reply::Error(error) if error.contains("too large")));
}
