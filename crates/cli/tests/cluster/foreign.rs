//! Files that end up in the wrong node's folder.

use std::fs;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault};

use crate::harness::{Cluster, eventually, ok, skein, succeeds, text};

/// Has every replica of the shard save a checkpoint under its present ballot.
pub fn checkpoint(cluster: &Cluster, shard: u16) {
    let ids = cluster.replicas(shard);
    let manifest = |id: &String| fs::read(cluster.local.data_dir(id).join("store/manifest")).unwrap();
    let before = ids.each_ref().map(manifest);
    let write = format!("SET {} {}", cluster.key(shard, "filler"), "x".repeat(100_000));
    eventually("a checkpoint", || {
        assert_eq!(cluster.ask(&ids[0], &[&write]), ok());
        ids.iter().zip(&before).all(|(id, before)| manifest(id) != *before)
    });
}

#[test]
fn foreign_files_are_quarantined_and_no_peer_copies_them() {
    let (cluster, stranger) = (Cluster::start(2), Cluster::start(1));
    let key = cluster.key(0, "seat");
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} ada")]), ok());
    checkpoint(&cluster, 0);
    // A restart raises the ballot, and a log or a store with a later ballot is the one that peers copy.
    for (cluster, id, shard) in [(&cluster, "s1b", 1), (&stranger, "s0b", 0)] {
        for _ in 0..3 {
            cluster.fault(Fault::Reboot, id);
            cluster.wait_until(ClusterStatus::is_healthy);
        }
        checkpoint(cluster, shard);
    }
    stranger.local.stop().unwrap();

    let own = cluster.local.data_dir("s0c");
    let cases: [(_, &[&str], _); 4] = [
        (cluster.local.data_dir("s1c"), &["store"], "node s1c of shard 1"),
        (stranger.local.data_dir("s0c"), &["store"], &*stranger.local.config().cluster.to_string()),
        (cluster.local.data_dir("s1a"), &["log"], "node s1a of shard 1"),
        (cluster.local.data_dir("s0a"), &["log", "store"], "node s0a of shard 0"),
    ];
    for (number, (from, parts, whose)) in (1..).zip(cases) {
        cluster.local.stop().unwrap();
        parts.iter().for_each(|part| disk::copy(&from.join(part), &own.join(part)).unwrap());
        cluster.start_and_confirm_without("s0c");
        cluster.wait_until(ClusterStatus::is_healthy);
        assert_eq!(cluster.ask("s0c", &[format!("GET {key}")]), text("ada"), "with {parts:?} of {whose}");

        cluster.wait_until_logged("s0c", &[whose]);
        let copy = own.join(format!("quarantine/{number}.foreign")).display().to_string();
        eventually("a line in the status", || {
            let status = succeeds(&mut skein(cluster.local.dir(), "status"));
            status.contains(&copy) && status.contains("not this node's")
        });
    }
    cluster.make_leader("s0c");
    assert_eq!(cluster.ask("s0c", &[format!("GET {key}")]), text("ada"));
    assert_eq!(
        cluster.ids().iter().filter(|id| cluster.local.data_dir(id).join("quarantine").exists()).count(),
        1
    );
}
