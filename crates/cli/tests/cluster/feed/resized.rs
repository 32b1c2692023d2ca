//! Cursors from before shards were added or removed.

use serde_json::json;
use skein_client::feed::Source;
use skein_cluster::{ClusterStatus, Fault, RemoteCluster, Spec};
use skein_data::{RosterChange, slot_of};
use tokio::runtime::Runtime;

use super::{Lines, set};
use crate::harness::{Cluster, eventually, ok, skein, succeeds};

/// Shard 1 gets its first slot after a cursor, and is then recovered from a replica that has stopped before or after that.
fn force_a_later_target(has_flip: bool) {
    let (cluster, runtime) = (Cluster::start(2), Runtime::new().unwrap());
    let mut feed = Lines::start(&cluster);
    cluster.move_slots("8192-16383", 0);
    assert_eq!(cluster.ask("s0a", &["SET b free"]), ok());
    feed.transaction();
    let cursor: skein_client::feed::Cursor = feed.stop().parse().unwrap();
    assert!(cursor.shards().eq([0]));
    if has_flip {
        cluster.move_slots(&slot_of(b"b").to_string(), 1);
        let applied = |status: &ClusterStatus| {
            Vec::from_iter(status.shards[1].nodes.iter().map(|it| Some(it.status.as_ref()?.applied_index)))
        };
        let flipped = applied(&cluster.wait_until(ClusterStatus::is_healthy)).into_iter().max();
        cluster.wait_until(|status| {
            cluster.ask("s0a", &["SET b held"]);
            applied(status).into_iter().min() > flipped
        });
    }
    cluster.fault(Fault::Kill, "s1c");
    cluster.move_slots(&slot_of(b"b").to_string(), 1);
    assert_eq!(cluster.ask("s0a", &["SET b sold"]), ok());
    cluster.unmount(&["s1a", "s1b"]);
    cluster.fault(Fault::Restart, "s1c");
    cluster.wait_until_started();
    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s1c --accept-data-loss"));

    let source = runtime.block_on(Source::connect([&cluster.node("s0a").client], None)).unwrap();
    let (now, mut reader) = (runtime.block_on(source.now()).unwrap(), source.read(cursor));
    eventually("the reader to fail", || {
        let batch = runtime.block_on(reader.next());
        batch
            .inspect(|batch| assert!(batch.cursor.timestamp() < now.timestamp(), "it has skipped a write"))
            .is_err()
    });
}

#[test]
fn a_cursor_notices_the_forced_recovery_of_a_later_target() {
    force_a_later_target(true);
}

#[test]
fn a_cursor_notices_that_a_later_target_has_lost_the_flip() {
    force_a_later_target(false);
}

/// Sets a key on each shard after a cursor, which must lead to all those after `resize`.
fn check_that_a_cursor_outlasts(cluster: &Cluster, resize: impl FnOnce()) {
    let (cursor, shards) = (Lines::start(cluster).stop(), cluster.local.config().shards.len() as u16);
    let keys = Vec::from_iter((0..shards).map(|shard| cluster.key(shard, "seat")));
    cluster.ask("s0a", &[format!("MSET {} ann", keys.join(" ann "))]);
    resize();
    let all = Vec::from_iter(keys.iter().map(|key| set(key, "ann")));
    assert_eq!(Lines::resume(cluster, &cursor).transaction(), json!(all));
}

/// Shard 0 is the heir of shard 2. One is removed while the other's command has handed its log over, and has yet to end.
#[test]
fn a_cursor_outlasts_removals_that_overlap() {
    for (slow, fast) in [(0, 2), (2, 0)] {
        let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 3);
        check_that_a_cursor_outlasts(&cluster, || {
            cluster.move_slots("0-16383", 1);
            let (mut remote, runtime) =
                (RemoteCluster::load(cluster.local.dir()).unwrap(), Runtime::new().unwrap());
            remote.resize(&RosterChange::Leave(slow)).unwrap();
            let source = runtime.block_on(Source::connect([&cluster.node("s1a").client], None)).unwrap();
            cluster.wait_until(|status| {
                status.nodes().flat_map(|it| &it.status).any(|it| it.has_closed_clients)
            });
            runtime.block_on(source.hand_over(slow)).unwrap();
            succeeds(&mut skein(cluster.local.dir(), &format!("remove-shard {fast}")));
            remote.resize(&RosterChange::Remove(slow)).unwrap();
        });
    }
}

#[test]
fn a_cursor_outlasts_the_replacement_of_the_only_heir_with_a_removed_shards_log() {
    let cluster = Cluster::start(2);
    check_that_a_cursor_outlasts(&cluster, || {
        cluster.fault(Fault::Kill, "s0c");
        succeeds(&mut skein(cluster.local.dir(), "remove-shard 1"));
        let is_whole = |status: &ClusterStatus| status.shards[0].nodes.iter().all(|node| node.is_active());
        cluster.fault(Fault::Restart, "s0c");
        cluster.wait_until(is_whole);
        [Fault::Kill, Fault::Wipe, Fault::Restart].into_iter().for_each(|fault| cluster.fault(fault, "s0b"));
        cluster.wait_until(is_whole);
        succeeds(&mut skein(cluster.local.dir(), "replace s0a"));
    });
}
