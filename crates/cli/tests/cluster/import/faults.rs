//! Imports that meet failures, or other writers.

use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

use skein_cluster::Fault;
use skein_cluster::resp::Reply;

use super::{assert_has, contents, filled_redis, import, words};
use crate::harness::{Cluster, eventually, fails_saying, ok, printed, succeeds, text};

const ELEMENTS: usize = 40_000;

/// Starts an import that takes ten seconds at least.
fn begin(cluster: &Cluster, rdb: &Path, options: &[&str]) -> Child {
    let mut command = import(cluster, rdb);
    command
        .args(["--rate", "16000"])
        .args(options)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Waits until the list is longer than `length`, and returns its length then.
fn grown(cluster: &Cluster, node: &str, length: usize) -> usize {
    let mut now = 0;
    eventually("the list to grow", || {
        now = words(cluster.ask(node, &["LLEN list"]))[0].parse().unwrap();
        now > length
    });
    now
}

#[track_caller]
fn ends(child: Child, succeeds: bool) -> String {
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.success(), succeeds, "{}", printed(&output));
    printed(&output)
}

#[test]
fn no_element_is_lost_or_doubled_while_leaders_fail() {
    let Some(redis) = filled_redis(&[], ELEMENTS) else { return };
    let cluster = Cluster::start(1);
    let (child, mut length) = (begin(&cluster, &redis.save(), &[]), 0);
    let faults = [(Fault::Kill, Fault::Restart), (Fault::Pause, Fault::Resume), (Fault::Cut, Fault::Heal)];
    for (fault, cure) in faults.into_iter().cycle() {
        let [leader, follower, _] = cluster.replicas(0);
        length = grown(&cluster, &follower, length);
        if length >= ELEMENTS {
            break;
        }
        cluster.fault(fault, &leader);
        cluster.ask(&follower, &["LLEN list"]);
        cluster.fault(cure, &leader);
    }
    ends(child, true);
    assert_has(cluster.connect("s0a"), &contents(redis.connect()));
}

#[test]
fn an_interrupted_import_is_finished_by_the_next_or_by_two_at_once() {
    let Some(redis) = filled_redis(&[], ELEMENTS) else { return };
    let (cluster, rdb) = (Cluster::start(1), redis.save());
    let mut killed = begin(&cluster, &rdb, &[]);
    let length = grown(&cluster, "s0a", 0);
    killed.kill().unwrap();
    ends(killed, false);

    // The requests that this one gives up on are applied after it has ended.
    let stranded = begin(&cluster, &rdb, &["--timeout", "10s"]);
    // The first piece to arrive may still be the killed one's.
    grown(&cluster, "s0a", grown(&cluster, "s0a", length));
    cluster.ids().iter().for_each(|id| cluster.fault(Fault::Pause, id));
    assert!(ends(stranded, false).contains("run it again"));
    let last = [begin(&cluster, &rdb, &[]), begin(&cluster, &rdb, &["--keep-existing"])];
    cluster.ids().iter().for_each(|id| cluster.fault(Fault::Resume, id));

    last.into_iter().for_each(|child| drop(ends(child, true)));
    assert_has(cluster.connect("s0a"), &contents(redis.connect()));
}

#[test]
fn a_part_that_has_changed_since_the_interruption_is_neither_kept_nor_overwritten() {
    let Some(redis) = filled_redis(&[], ELEMENTS) else { return };
    let (cluster, rdb) = (Cluster::start(1), redis.save());
    let mut killed = begin(&cluster, &rdb, &[]);
    grown(&cluster, "s0a", 0);
    killed.kill().unwrap();
    ends(killed, false);
    cluster.ask("s0a", &["LPUSH list job"]);
    fails_saying(&mut import(&cluster, &rdb), r#"left a part of 1 key: "list""#);
    fails_saying(import(&cluster, &rdb).arg("--keep-existing"), r#"left a part of 1 key: "list""#);
    assert_eq!(cluster.ask("s0a", &["LINDEX list 0"]), text("job"));
    cluster.ask("s0a", &["DEL list"]);
    succeeds(&mut import(&cluster, &rdb));
    assert_has(cluster.connect("s0a"), &contents(redis.connect()));
}

#[test]
fn a_key_that_appears_during_the_import_is_not_overwritten() {
    let cluster = Cluster::start(1);
    let line = |key| format!(r#"{{"key":{key},"type":"string","value":1}}"#);
    let path = cluster.scratch.path().join("keys.json");
    std::fs::write(&path, (0..160_000).map(line).collect::<String>()).unwrap();
    let child = begin(&cluster, &path, &[]);
    eventually("the first key", || cluster.ask("s0a", &["GET 0"]) != Reply::Null);
    assert_eq!(cluster.ask("s0a", &["SET 159999 mine NX"]), ok());
    assert!(ends(child, false).contains(r#"for 1 key: "159999""#));
    assert_eq!(words(cluster.ask("s0a", &["MGET 159998 159999"])), ["1", "mine"]);
}

#[test]
fn a_small_value_that_replaces_a_part_of_a_large_one_is_not_added_to() {
    let cluster = Cluster::start(1);
    let file = |length| {
        let (path, items) = (cluster.scratch.path().join(format!("{length}.json")), vec!["e"; length]);
        std::fs::write(&path, format!(r#"{{"key":"list","type":"list","value":{items:?}}}"#)).unwrap();
        path
    };
    let large = begin(&cluster, &file(10 * ELEMENTS), &[]);
    grown(&cluster, "s0a", 0);
    succeeds(import(&cluster, file(2)).arg("--replace"));
    assert!(ends(large, false).contains(r#"for 1 key: "list""#));
    assert_eq!(words(cluster.ask("s0a", &["LLEN list"])), ["2"]);
    assert_eq!(words(cluster.ask("s0a", &["KEYS *"])), ["list"]);
}

#[test]
fn a_batch_that_a_stalled_leader_holds_does_not_land_after_the_next_import() {
    let cluster = Cluster::start(1);
    let line = |key| format!(r#"{{"key":{key},"type":"string","value":1}}"#);
    let path = cluster.scratch.path().join("keys.json");
    std::fs::write(&path, (0..4_000).map(line).collect::<String>()).unwrap();
    let [leader, follower, _] = cluster.replicas(0);
    let mut killed = import(&cluster, &path).args(["--rate", "1000"]).stderr(Stdio::null()).spawn().unwrap();
    eventually("the first key", || cluster.ask(&follower, &["GET 0"]) != Reply::Null);
    cluster.fault(Fault::Pause, &leader);
    // It sends a batch every 100 ms, and turns to another node only later.
    std::thread::sleep(Duration::from_millis(150));
    killed.kill().unwrap();
    killed.wait().unwrap();

    succeeds(&mut import(&cluster, &path));
    assert_eq!(cluster.ask(&follower, &["DBSIZE"]), Reply::Integer(4_000));
    assert_eq!(cluster.ask(&follower, &["FLUSHALL"]), ok());
    cluster.fault(Fault::Resume, &leader);
    cluster.wait_until(skein_cluster::ClusterStatus::is_healthy);
    for _ in 0..20 {
        let keys = words(cluster.ask(&leader, &["KEYS [0-9]*"]));
        assert_eq!(keys.len(), 0, "deleted keys have come back");
        std::thread::sleep(Duration::from_millis(100));
    }
}
