//! Readers and clients that outlive all the servers that they began with.

use std::net::TcpStream;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use skein_client::Client;
use skein_client::feed::{FeedError, Source};
use skein_cluster::{ClusterStatus, Fault, LocalCluster, RemoteCluster, Spec};
use tokio::runtime::{Builder, Runtime};

use super::{Lines, set};
use crate::harness::{Cluster, TIMEOUT, eventually, fails_saying, skein, succeeds};
use crate::healing::Healer;

#[test]
fn a_feed_a_backup_and_idle_clients_follow_the_replacement_of_every_server() {
    let (cluster, runtime) = (Cluster::start(1), Runtime::new().unwrap());
    let (dir, mut feed) = (cluster.local.dir(), Lines::start(&cluster));
    let mut backup =
        Lines::of(skein(dir, "backup --follow").arg("--to").arg(cluster.scratch.path().join("backups")));
    assert!(backup.lines.iter().any(|line| line.contains("following")));
    let connect = || runtime.block_on(Client::connect([cluster.node("s0a").client.to_string()])).unwrap();
    let [used, unused] = [connect(), connect()].map(|client| client.with_retry_timeout(TIMEOUT));
    runtime.block_on(used.get("n")).unwrap();

    for id in cluster.ids() {
        succeeds(&mut skein(dir, &format!("replace {id}")));
        eventually("the old server to end", || {
            TcpStream::connect(cluster.node(id).http.to_string()).is_err()
        });
        let now = LocalCluster::open(dir).unwrap();
        eventually("health", || now.status().is_ok_and(|status| ClusterStatus::is_healthy(&status)));
    }
    for (client, name) in [(used, "used"), (unused, "unused")] {
        runtime.block_on(client.set("n", name)).unwrap();
        assert_eq!(feed.transaction(), json!([set("n", name)]));
    }
    let (now, written_s) = (RemoteCluster::load(dir).unwrap(), skein_check::unix_ms() as f64 / 1e3);
    let node = now.config.nodes().next().unwrap().1;
    eventually("the backup to tell the new servers that it has the writes", || {
        let metrics = now.metrics(node).unwrap_or_default();
        let mut reached = metrics.lines().filter(|line| line.starts_with("skein_backup_timestamp_seconds"));
        reached.any(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() > written_s)
    });
    kill_process(Pid::from_child(&backup.process), Signal::INT).unwrap();
    assert!(backup.process.wait().unwrap().success());
}

#[test]
fn a_cursor_outlasts_the_replacement_of_every_server_from_snapshots() {
    replace_every_server_from_snapshots(&[""]);
}

#[test]
fn a_cursor_outlasts_replacements_without_learners_that_are_run_twice() {
    replace_every_server_from_snapshots(&[" --now", ""]);
}

#[test]
fn a_cursor_outlasts_forced_replacements_that_are_run_twice() {
    replace_every_server_from_snapshots(&[" --now --force", ""]);
}

#[test]
fn a_cursor_outlasts_replacements_without_learners_that_are_run_once() {
    replace_every_server_from_snapshots(&[" --now"]);
}

/// An open bug: `journal/bugs/first-replace-hands-down-no-changes.md`. As in a deployment, the command does not wait.
#[test]
#[should_panic(expected = "Disconnected")]
fn a_cursor_outlasts_forced_replacements_that_are_run_once() {
    replace_every_server_from_snapshots(&[" --now --force"]);
}

/// Runs the command for each server with each of these options.
fn replace_every_server_from_snapshots(runs: &[&str]) {
    let (cluster, runtime) = (Cluster::start(1), Runtime::new().unwrap());
    let source = runtime.block_on(Source::connect([&cluster.node("s0a").client], None)).unwrap();
    let cursor = runtime.block_on(source.now()).unwrap();
    cluster.ask("s0a", &["SET seat ann"]);
    pad(&cluster, "pad", 120);
    crate::limits::restart_all(&cluster);
    for id in cluster.ids() {
        runs.iter()
            .for_each(|how| _ = succeeds(&mut skein(cluster.local.dir(), &format!("replace {id}{how}"))));
        let now = LocalCluster::open(cluster.local.dir()).unwrap();
        now.wait_until(TIMEOUT, ClusterStatus::is_healthy).unwrap();
    }
    let mut feed = Lines::of(&mut skein(cluster.local.dir(), &format!("feed --from {cursor}")));
    assert_eq!(feed.transaction(), json!([set("seat", "ann")]));
}

#[test]
fn a_cursor_outlasts_the_healing_of_every_server() {
    let mut cluster = Cluster::start(2);
    let (cursor, keys) = (Lines::start(&cluster).stop(), [0, 1].map(|shard| cluster.key(shard, "seat")));
    cluster.ask("s0a", &[format!("SET {} ann", keys[1])]);
    succeeds(&mut skein(cluster.local.dir(), "remove-shard 1"));
    cluster.reopen();
    cluster.ask("s0a", &[format!("SET {} bob", keys[0])]);
    pad(&cluster, "pad", 120);
    crate::limits::restart_all(&cluster);
    for id in ["s0a", "s0b", "s0c"] {
        let place = cluster.local.config().find(id).unwrap().0;
        cluster.fault(Fault::Kill, id);
        let healer = Healer::of(&cluster, "heal");
        cluster.wait_until_replaced(id);
        healer.wait_for(&format!("{}: has its peers' recent", cluster.local.config().node(place).id));
    }
    let mut feed = Lines::resume(&cluster, &cursor);
    assert_eq!(feed.transaction(), json!([set(&keys[1], "ann")]));
    assert_eq!(feed.transaction(), json!([set(&keys[0], "bob")]));
}

#[test]
fn a_shards_only_replica_is_not_replaced() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    for words in ["replace s0a", "replace s0a --now --force"] {
        fails_saying(&mut skein(cluster.local.dir(), words), "only replica");
    }
}

/// Writes half a MiB, so many times.
fn pad(cluster: &Cluster, key: &str, times: usize) {
    let padding = format!("SET {key} {}", String::from_iter((0..1 << 19).map(|_| fastrand::alphanumeric())));
    (0..times).for_each(|_| _ = cluster.ask("s0a", &[&padding]));
}

/// Sets `key` to 0, 1 and 2. Each replica of the shard keeps only one of those changes. Returns a cursor from before them.
fn write_with_gaps(cluster: &Cluster, shard: u16, key: &str) -> String {
    let runtime = Runtime::new().unwrap();
    let source = runtime.block_on(Source::connect([&cluster.node("s0a").client], None)).unwrap();
    let (cursor, ids) = (runtime.block_on(source.now()).unwrap(), cluster.replicas(shard));
    for number in 0..3 {
        // None may skip the change by a snapshot.
        cluster.write_to_every_replica(shard);
        cluster.ask("s0a", &[format!("SET {key} kept-by-{number}")]);
        cluster.write_to_every_replica(shard);
        // The next change is in another file, and no restart writes this one again.
        pad(cluster, &cluster.key(shard, "pad"), 40);
    }
    cluster.local.stop().unwrap();
    // Each replica cuts its files at other blocks, so all get the first one's. Then they have no gap in common.
    let folder = |id: &str| cluster.local.data_dir(id).join("changes");
    let files = folder(&ids[0]).read_dir().unwrap().map(Result::unwrap);
    let files = Vec::from_iter(files.map(|file| (file.file_name(), std::fs::read(file.path()).unwrap())));
    for (number, id) in ids.iter().enumerate() {
        std::fs::remove_dir_all(folder(id)).and_then(|()| std::fs::create_dir(folder(id))).unwrap();
        for (name, contents) in &files {
            let text = String::from_utf8_lossy(contents);
            if !text.contains("kept-by-") || text.contains(&format!("kept-by-{number}")) {
                std::fs::write(folder(id).join(name), contents).unwrap();
            }
        }
    }
    cluster.local.start().unwrap();
    cursor.to_string()
}

#[test]
fn a_cursor_outlasts_servers_whose_change_logs_all_have_gaps() {
    for commands in
        [&["replace s1a", "replace s1b", "replace s1c"][..], &["remove-shard 1", "replace s0a --now"]]
    {
        let cluster = Cluster::start(2);
        let key = cluster.key(1, "seat");
        let cursor = write_with_gaps(&cluster, 1, &key);
        commands.iter().for_each(|words| _ = succeeds(&mut skein(cluster.local.dir(), words)));
        let mut feed =
            Lines::of(&mut skein(cluster.local.dir(), &format!("feed --from {cursor} --match {key}")));
        (0..3).for_each(|n| assert_eq!(feed.transaction(), json!([set(&key, &format!("kept-by-{n}"))])));
    }
}

#[test]
fn a_cursor_outlasts_the_replacement_of_a_removed_shards_heirs() {
    let (cluster, runtime) = (Cluster::start(2), Runtime::new().unwrap());
    let source = runtime.block_on(Source::connect([&cluster.node("s0a").client], None)).unwrap();
    let (cursor, key) = (runtime.block_on(source.now()).unwrap(), cluster.key(1, "seat"));
    cluster.ask("s0a", &[format!("SET {key} ann")]);
    for words in ["remove-shard 1", "replace s0a", "replace s0b", "replace s0c"] {
        succeeds(&mut skein(cluster.local.dir(), words));
    }
    let mut feed = Lines::of(&mut skein(cluster.local.dir(), &format!("feed --from {cursor}")));
    assert_eq!(feed.transaction(), json!([set(&key, "ann")]));
}

#[test]
fn a_reader_that_reaches_no_node_any_more_ends_with_an_error() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let source = runtime.block_on(Source::connect([&cluster.node("s0a").client], None)).unwrap();
    let mut reader = source.read(runtime.block_on(source.now()).unwrap());
    cluster.fault(Fault::Kill, "s0a");
    eventually("the reader to give up", || {
        matches!(runtime.block_on(reader.next()), Err(FeedError::Lost(_)))
    });
}
