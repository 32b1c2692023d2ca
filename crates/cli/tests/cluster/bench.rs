//! `skein bench` and `skein demo`. Whether a rate holds depends on the machine, so only the audit is asserted.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, RemoteCluster, Spec};
use tempfile::TempDir;

use crate::harness::{Cluster, SKEIN, eventually, fails_saying, skein, succeeds};

/// Runs the bench, which must find the cluster clean and leave it whole, and returns its JSON.
fn bench(cluster: &Cluster, options: &str) -> Value {
    let json = cluster.local.dir().join("bench.json");
    let mut command = skein(cluster.local.dir(), &format!("bench --rate 300 {options}"));
    succeeds(command.arg("--json").arg(&json));
    let report: Value = serde_json::from_slice(&fs::read(json).unwrap()).unwrap();
    assert_eq!(report["audit"], "clean");
    cluster.wait_until(ClusterStatus::is_healthy);
    report
}

#[test]
fn runs_on_one_cluster_each_have_fresh_data() {
    let cluster = Cluster::start(1);
    for client in ["skein", "plain", "watch", "script", "plain-script"] {
        let report =
            bench(&cluster, &format!("--duration 2s --archive 1MiB --archive-reads 20 --client {client}"));
        for figure in ["committed_per_s", "p99_ms", "cross_shard_p99_ms", "server_cpu_us_per_booking"] {
            assert!(report[figure].is_number(), "{figure}");
        }
        assert_eq!(report["client"], client);
        assert!(report["booked"].as_u64() > report["declined"].as_u64());
        assert_eq!(report["setup"]["archive_bytes"], 1 << 20);
    }
}

/// A booking takes over 160 ms here, so more wait at once than there may be files.
#[test]
fn stock_clients_that_wait_leave_the_bench_files_to_watch_the_nodes_with() {
    let cluster = Cluster::start_like(Spec { delay: Some(Duration::from_millis(20)), ..Spec::default() }, 1);
    let bench = skein(cluster.local.dir(), "bench --rate 1500 --duration 2s --client plain");
    let mut limited = Command::new("sh");
    succeeds(limited.args(["-c", r#"ulimit -n 200 && exec "$@""#, "sh", SKEIN]).args(bench.get_args()));
}

#[test]
fn the_table_of_waits_has_every_booking_and_agrees_with_the_report() {
    let cluster = Cluster::start(2);
    let path = cluster.local.dir().join("waits.csv");
    let report = bench(&cluster, &format!("--duration 1s --rest 10ms --waits {}", path.display()));
    let table = fs::read_to_string(path).unwrap();
    let rows = Vec::from_iter(table.lines().skip(1).map(|line| Vec::from_iter(line.split(','))));
    assert_eq!(report["offered"], rows.len());
    let crossing = Vec::from_iter(rows.iter().filter(|row| row[1] != row[2] || row[1] != row[3]));
    assert_eq!(report["cross_shard_waits"]["count"], crossing.len());
    let wait_us = |row: &&Vec<&str>| row[5..].iter().map(|us| us.parse::<u32>()).sum::<Result<u32, _>>();
    let longest_us = crossing.iter().map(|row| wait_us(row).unwrap_or(u32::MAX)).max().unwrap();
    let reported_ms = report["cross_shard_waits"]["max_ms"].as_f64().unwrap();
    assert_eq!((reported_ms * 1e3).round(), f64::from(longest_us));
}

#[test]
fn a_history_that_outgrows_memory_shows_in_the_report() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 2);
    let run = |size| {
        bench(
            &cluster,
            &format!("--duration 2s --seed 1 --history {size} --history-shards busiest --cache 50MB"),
        )
    };
    let (empty, _) = (run("0"), run("200MB"));
    // The report counts the keys in tables, and on a slow machine the load is still being flushed.
    eventually("the history in tables", || cluster.metric("s1a", "skein_store_keys", |_| true) > 1_400_000);
    let full = run("200MB");
    assert_eq!(empty["setup"]["history_bytes"], 0);
    assert_eq!(full["setup"]["cache_bytes"], 50_000_000);
    assert!((200_000_000..200_100_000).contains(&full["setup"]["history_bytes"].as_u64().unwrap()));
    let figure = |shard: usize, name: &str| full["stores"][shard][name].as_u64().unwrap();
    assert!(figure(0, "keys") < 100_000 && figure(1, "keys") > 1_400_000, "{}", full["stores"]);
    assert!(figure(1, "runs") > 0 && figure(1, "index_bytes_on_disk") > 0, "{}", full["stores"]);
    assert!((1..8 << 20).contains(&figure(1, "memory_bytes")), "{}", full["stores"]);
    assert!(full["read_calls_per_booking"].as_f64() > Some(0.0));
    assert!(cluster.metric("s1a", "skein_store_read_calls_total", |_| true) >= figure(1, "read_calls"));
    assert_eq!(full["minutes"][0], full["waits"]);
}

#[test]
fn past_tokens_are_loaded_once_and_counted_while_they_are_kept() {
    let cluster = Cluster::start(1);
    let number = |command: &str| match cluster.ask("s0a", &[command]) {
        Reply::Integer(number) => number,
        other => panic!("{other:?}"),
    };
    // The busiest train has 27.8% of 300 bookings a second.
    for (time, tokens) in [("10s", 833), ("10s", 833), ("20s", 1_666)] {
        bench(&cluster, &format!("--duration 200ms --history 0 --tokens {time}"));
        assert_eq!(number("INCRBY history:{0}:tokens 0"), tokens);
    }
    assert!((1..=3_600).contains(&number("TTL history:{0}:tokens")));
    let mut too_many = skein(cluster.local.dir(), "bench --rate 1 --history 0 --tokens 2h");
    fails_saying(&mut too_many, "keeps tokens for 3600s");
}

#[test]
#[cfg(target_os = "linux")]
fn bookings_and_their_history_survive_reboots() {
    let cluster = Cluster::start(1);
    for (fault, seconds) in [("follower-reboot", 6), ("shard-reboot", 11), ("rolling-reboot", 30)] {
        let report = bench(&cluster, &format!("--duration {seconds}s --history 5MB --fault {fault}"));
        assert!(report["events"][0]["what"].as_str().unwrap().contains("rebooted"));
    }
}

#[test]
fn workloads_that_need_every_shard_refuse_one_without_slots() {
    let cluster = Cluster::start(2);
    succeeds(&mut skein(cluster.local.dir(), "move --slots 0-16383 --to 0"));
    let mut bench = skein(cluster.local.dir(), "bench --workload tight-accounts --fault none --duration 1s");
    fails_saying(&mut bench, "shard 1 has no slots");
}

#[test]
fn bookings_survive_a_killed_leader_and_then_a_crash_of_every_node() {
    let cluster = Cluster::start(3);
    let report = bench(&cluster, "--duration 7s --fault kill --seed 1");
    assert_eq!(report["events"][0]["shard"], 1);
    assert!(report["elections"].as_u64() > Some(0));
    let report = bench(&cluster, "--duration 12s --fault crash-all");
    assert_eq!(report["events"][0]["what"], "every node killed and restarted");
}

#[test]
fn scripts_survive_a_killed_leader_and_a_shard_that_comes_back_without_them() {
    let cluster = Cluster::start(3);
    for client in ["script", "plain-script"] {
        let report = bench(&cluster, &format!("--duration 7s --fault kill --client {client}"));
        assert!(report["elections"].as_u64() > Some(0));
    }
    let timing = "--fault-at 500ms --fault-for 700ms --duration 2s --drain 60s";
    let report = bench(
        &cluster,
        &format!("--workload tight-accounts --reads 0.2 --optimistic 0.2 --client script {timing}"),
    );
    assert_eq!(report["plan"]["workload"]["scripts"], true);
    assert!(["committed", "declined"].iter().all(|figure| report[figure].as_u64() > Some(0)));
}

#[test]
fn bookings_survive_a_rolling_restart() {
    let report = bench(&Cluster::start(1), "--duration 20s --fault rolling-restart");
    assert_eq!(report["events"][0]["what"], "every node restarted in turn");
}

#[test]
fn transfers_survive_each_of_their_faults() {
    let cluster = Cluster::start(2);
    let cases = [
        ("tight-accounts", "shard-down"),
        ("cross-shard-reads --optimistic 0.2", "shard-pause"),
        ("random --seed 1", "cut"),
        ("random --seed 2", "pause-all"),
        ("random --seed 3", "crash-all"),
    ];
    for (workload, fault) in cases {
        let timing = "--fault-at 500ms --fault-for 700ms --duration 2s --drain 60s";
        let report = bench(&cluster, &format!("--workload {workload} --fault {fault} {timing}"));
        assert_eq!(report["plan"]["fault"]["kind"], fault);
        assert!(report["recovery"]["ended_s"].as_f64() >= Some(1.2));
        assert!(report["checked"]["tokens_compared"].as_u64() > Some(0));
    }
}

#[test]
fn a_range_of_seeds_gets_a_line_each_and_leaves_only_the_reports() {
    let scratch = TempDir::new().unwrap();
    let options =
        "--workload random --seeds 4..6 --shards 1 --rate 100 --fault none --duration 1s --drain 60s";
    let output = succeeds(&mut skein(scratch.path(), &format!("bench {options}")));
    assert_eq!(output.lines().filter(|line| line.contains("100/s  no fault")).count(), 2, "{output}");
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 2);
    assert!(fs::read_to_string(scratch.path().join("seed-5.txt")).unwrap().contains("clean"));
}

#[test]
fn an_interrupted_demo_leaves_nothing_behind() {
    let scratch = TempDir::new().unwrap();
    let mut command = Command::new(SKEIN);
    command.arg("demo").current_dir(&scratch).env("TMPDIR", scratch.path()).stderr(Stdio::piped());
    let mut demo = command.spawn().unwrap();
    let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.contains("redis-cli")).unwrap();
    let dir = fs::read_dir(&scratch).unwrap().next().unwrap().unwrap().path();
    let nodes = RemoteCluster::load(&dir).unwrap();

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(lines.any(|line| line.contains("interrupted")));
    assert!(!demo.wait().unwrap().success());
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 0);
    let status = nodes.status(ClusterStatus::TIMEOUT).unwrap();
    assert!(status.nodes().all(|node| node.role.is_none()));
}
