//! Only the shards that a transaction touches take any part in it.

use skein_cluster::Fault;
use skein_cluster::resp::Reply;

use crate::harness::{Cluster, eventually, ok, text};

const RECEIVED: &str = "skein_peer_messages_received_total";
const UNINVOLVED: [&str; 3] = ["s2a", "s2b", "s2c"];

/// Commits on shards 0 and 1 through each of their nodes, and reads the result back.
fn transact_elsewhere(cluster: &Cluster, name: &str) {
    let (from, to) = (cluster.key(0, name), cluster.key(1, name));
    let transfer = ["MULTI", &format!("ADD {from} -1"), &format!("ADD {to} 1"), "EXEC"];
    for (count, id) in (1..=60).zip(cluster.ids()[..6].iter().cycle()) {
        assert_eq!(cluster.ask(id, &transfer), Reply::Array(vec![ok(), ok()]));
        assert_eq!(
            cluster.ask(id, &[format!("MGET {from} {to}")]),
            Reply::Array(vec![text(-count), text(count)])
        );
    }
}

#[test]
fn an_uninvolved_shard_hears_nothing() {
    let cluster = Cluster::start(3);
    // Among themselves its replicas may keep the shard going, time their links and look for its leader, and do no more.
    let about_transactions = |labels: &str| {
        !["append", "ack", "group", "ping", "directory"].iter().any(|kind| labels.contains(kind))
    };
    let from_outside = |id| cluster.metric(id, "skein_cross_shard_messages_received_total", |_| true);
    let heard = |id| (from_outside(id), cluster.metric(id, RECEIVED, about_transactions));

    transact_elsewhere(&cluster, "transfer");
    // Metrics lag a little. Once they show a later heartbeat, they show all that came before it.
    for id in UNINVOLVED {
        let everything = || cluster.metric(id, RECEIVED, |_| true);
        let so_far = everything();
        eventually("a heartbeat", || everything() > so_far + 2);
    }
    assert_eq!(UNINVOLVED.map(heard), [(0, 0); 3]);

    // The same counts do see a transaction that warnings the shard.
    assert_eq!(cluster.ask("s0a", &[format!("SET {} 1", cluster.key(2, "mine"))]), ok());
    eventually("the counts to rise", || {
        UNINVOLVED.map(heard).iter().any(|counts| counts.0 > 0 && counts.1 > 0)
    });
}

#[test]
fn losing_a_whole_shard_changes_nothing_for_others() {
    let cluster = Cluster::start(3);
    let (here, there) = (cluster.key(0, "before"), cluster.key(2, "there"));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {here} 0 {there} 0")]), ok());
    transact_elsewhere(&cluster, "before");
    UNINVOLVED.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    transact_elsewhere(&cluster, "after");

    // What does need the shard is refused, and leaves its other keys free and untouched.
    let refused = cluster.connect("s0b").call(&format!("MSET {here} 7 {there} 7")).unwrap();
    assert!(refused.is_error("REFUSED"), "{refused:?}");
    assert_eq!(cluster.ask("s0c", &[format!("INCR {here}")]), Reply::Integer(-59));

    UNINVOLVED.iter().for_each(|id| cluster.fault(Fault::Restart, id));
    assert_eq!(cluster.ask("s1a", &[format!("MGET {here} {there}")]), Reply::Array(vec![text(-59), text(0)]));
}
