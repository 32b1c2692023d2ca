//! Followers that carry their leaders' packets, between real processes that speak TLS.

use std::fs;

use skein_cluster::resp::Reply;
use skein_cluster::{Fault, Spec};

use crate::harness::{Cluster, SKEIN, dated, eventually, ok, script, text};

#[test]
fn transfers_pass_through_the_followers_of_a_locked_cluster_and_outlive_them() {
    let cluster = Cluster::start_after(Spec { locked: true, ..Spec::default() }, 2, |local, scratch| {
        let switches = scratch.join("switches.toml");
        fs::write(&switches, "carry = { all = 0, urgent = 0 }").unwrap();
        local.with_program(script(&format!("SKEIN_SWITCHES={switches:?} exec {SKEIN:?} \"$@\""), scratch))
    });
    let (from, to, mut count) = (cluster.key(0, "from"), cluster.key(1, "to"), 0);
    let mut transfer = |id: &str| {
        count += 1;
        let once = format!("ONCE {}", dated(cluster.key(0, &count.to_string())));
        let block = ["MULTI", &once, &format!("ADD {from} -1"), &format!("ADD {to} 1"), "EXEC"];
        assert!(matches!(cluster.ask(id, &block), Reply::Array(replies) if replies.last() == Some(&ok())));
        assert_eq!(
            cluster.ask(id, &[format!("MGET {from} {to}")]),
            Reply::Array(vec![text(-count), text(count)])
        );
    };
    let has_parcels = |id: &&String| {
        cluster.metric(id, "skein_peer_messages_received_total", |labels| labels.contains("parcel")) > 20
    };
    let shards = [0, 1].map(|shard| cluster.replicas(shard));
    eventually("parcels at two replicas of each shard", || {
        (0..10).for_each(|_| transfer(&shards[0][0]));
        shards.iter().all(|replicas| replicas.iter().filter(has_parcels).count() >= 2)
    });
    for replicas in &shards {
        cluster.fault(Fault::Kill, replicas[1..].iter().find(has_parcels).unwrap());
        (0..20).for_each(|_| transfer(&shards[0][0]));
    }
}
