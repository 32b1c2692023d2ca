//! Legal commands that once killed a shard, or held it up for a minute. How long they take is for `skein-lab fuzz` to judge.

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault};
use skein_data::limits::{MAX_STEPS, MAX_VALUE_BYTES};

use crate::harness::{Cluster, dated, ok};

/// Far less than the gigabytes that these tests write.
const MAX_RESIDENT_BYTES: u64 = 1 << 30;

/// Sends `commands` until they are not refused, and returns the last reply.
fn block(cluster: &Cluster, commands: impl IntoIterator<Item = String>) -> Reply {
    let all: Vec<_> = ["MULTI".into()].into_iter().chain(commands).chain(["EXEC".into()]).collect();
    cluster.ask("s0b", &all)
}

/// Has `command` carried out `count` times, each in a transaction of its own, and a thousand at a time.
fn repeat(cluster: &Cluster, command: &str, mut count: usize) {
    let mut connection = cluster.connect("s0a");
    while count > 0 {
        let batch = count.min(1_000);
        connection.send(&["ASYNC 1", command].repeat(batch)).unwrap();
        for _ in 0..batch {
            let Reply::Array(pair) = connection.receive().unwrap() else {
                panic!("ASYNC is answered with a pair")
            };
            assert!(matches!(pair[1], Reply::Integer(_)) || pair[1].is_error("REFUSED"), "{pair:?}");
            count -= usize::from(!pair[1].is_error("REFUSED"));
        }
        let status = cluster.local.status().unwrap();
        let resident = status.nodes().filter_map(|node| Some(node.status.as_ref()?.rss_bytes)).max();
        assert!(resident < Some(MAX_RESIDENT_BYTES), "a node has {resident:?} bytes resident");
    }
}

pub fn restart_all(cluster: &Cluster) {
    for fault in [Fault::Kill, Fault::Restart] {
        cluster.ids().into_iter().for_each(|id| cluster.fault(fault, id));
    }
    cluster.wait_until(ClusterStatus::is_healthy);
}

#[test]
fn short_commands_with_large_effects_neither_fill_memory_nor_spoil_a_restart() {
    let (cluster, large) = (Cluster::start(1), "x".repeat(MAX_VALUE_BYTES));
    assert_eq!(
        cluster.ask("s0a", &[format!("HSET hash large {large}"), format!("SET string {large}")]),
        ok()
    );
    repeat(&cluster, "HINCRBY hash small 1", 30_000);
    repeat(&cluster, "EXPIRE string 1000", 2_000);
    restart_all(&cluster);
    assert_eq!(cluster.ask("s0c", &["HINCRBY hash small 0"]), Reply::Integer(30_000));
    assert_eq!(cluster.ask("s0c", &["STRLEN string"]), Reply::Integer(MAX_VALUE_BYTES as i64));
}

#[test]
fn a_transaction_over_the_cost_limit_is_told_so_and_every_replica_agrees() {
    let (cluster, large) = (Cluster::start(1), "x".repeat(MAX_VALUE_BYTES - MAX_STEPS));
    for number in 0..40 {
        assert_eq!(cluster.ask("s0a", &[format!("SET k{number} {large}")]), ok());
    }
    let Reply::Array(lengths) = block(&cluster, vec!["APPEND k0 x".into(); MAX_STEPS]) else { panic!() };
    assert_eq!(lengths.last(), Some(&Reply::Integer(MAX_VALUE_BYTES as i64)));

    let once = format!("ONCE {}", dated("token"));
    let deletes = || [once.clone()].into_iter().chain((0..40).map(|number| format!("DEL k{number}")));
    let refusal = block(&cluster, deletes());
    let expected =
        "EXECABORT Transaction discarded because of: command 33 failed: transaction is too expensive";
    assert!(matches!(&refusal, Reply::Error(text) if text.starts_with(expected)), "{refusal:?}");

    // Each replica saves the logged verdict under the token again as it replays its log.
    restart_all(&cluster);
    assert_eq!(block(&cluster, deletes()), refusal);
    assert_eq!(cluster.ask("s0c", &["DBSIZE"]), Reply::Integer(40));
}
