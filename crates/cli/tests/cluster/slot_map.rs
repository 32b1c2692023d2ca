//! The slot map names the leaders, and asking for it does not link every node with every other.

use std::time::Instant;

use skein_cluster::Fault;
use skein_cluster::resp::{Connection, Reply};

use crate::harness::{Cluster, TIMEOUT, eventually, skein, succeeds, text};

const SHARDS: u16 = 6;
/// Two in its own shard, and four in others.
const NEIGHBOURS: u64 = 6;

/// The port that the map gives first for each shard.
fn leaders(node: &mut Connection) -> Vec<u16> {
    let item = |reply: &Reply, at: usize| match reply {
        Reply::Array(items) => items[at].clone(),
        other => panic!("{other:?}"),
    };
    let map = node.call("CLUSTER SLOTS").unwrap();
    let port = |shard| match item(&item(&item(&map, shard), 2), 1) {
        Reply::Integer(port) => port as u16,
        other => panic!("{other:?}"),
    };
    (0..SHARDS.into()).map(port).collect()
}

#[test]
fn every_node_comes_to_name_a_new_leader_and_talks_only_to_its_neighbours() {
    let (began, cluster) = (Instant::now(), Cluster::start(SHARDS));
    let [victim, ..] = cluster.replicas(4);
    let survivors: Vec<_> = cluster.ids().into_iter().filter(|&id| id != victim).collect();
    let mut connections: Vec<_> = survivors.iter().map(|id| cluster.connect(id)).collect();
    let mut ask_until_right = || {
        eventually("every map to be right", || {
            let status = cluster.wait_until(|status| status.is_serving());
            let real: Vec<_> = (0..SHARDS)
                .map(|shard| status.leader(shard).unwrap().cluster_client.as_ref().unwrap().port)
                .collect();
            connections.iter_mut().map(leaders).filter(|named| *named != real).count() == 0
        });
    };
    (0..20).for_each(|_| ask_until_right());
    cluster.fault(Fault::Kill, &victim);
    (0..20).for_each(|_| ask_until_right());

    let status = cluster.local.status().unwrap();
    let elections: u64 = status.nodes().filter_map(|node| Some(node.status.as_ref()?.elections)).sum();
    for id in survivors {
        // Two nodes that dial each other at once have two connections.
        assert!(cluster.metric(id, "skein_peer_connections", |_| true) <= 2 * NEIGHBOURS);
        // Each wave and each leader is passed on once, and once more in answer to a neighbour that lacked it.
        let heard = cluster.metric(id, "skein_cross_shard_messages_received_total", |_| true);
        let news = 2 * (began.elapsed().as_secs() + 1) + elections + 1;
        assert!(heard <= 2 * news * NEIGHBOURS, "{id} heard {heard} messages");
    }
}

/// As in Redis, a scan may repeat a key but misses none. Only the removed shard's keys come twice.
#[test]
fn a_scan_of_each_master_across_a_removal_misses_no_key_and_repeats_only_that_shards() {
    let cluster = Cluster::start(2);
    let [stays, leaves] = [0, 1].map(|shard| cluster.key(shard, "only"));
    cluster.ask("s0a", &[format!("MSET {stays} 1 {leaves} 1")]);
    let scan = |id| {
        let (address, mut page) = (cluster.node(id).cluster_client().unwrap(), Reply::Null);
        eventually("a page", || {
            page = Connection::open(&address, TIMEOUT)
                .and_then(|mut it| it.call("SCAN 0"))
                .unwrap_or(Reply::Null);
            matches!(page, Reply::Array(_))
        });
        page
    };
    let whole = |keys: &[&String]| Reply::Array(vec![text(0), Reply::Array(keys.iter().map(text).collect())]);
    assert_eq!(scan("s1a"), whole(&[&leaves]));
    succeeds(&mut skein(cluster.local.dir(), "remove-shard 1"));
    assert_eq!(scan("s0a"), whole(&[&stays, &leaves]));
}
