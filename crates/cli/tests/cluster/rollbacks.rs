//! Rollbacks are reported, and the setting that tolerates them can be changed under load.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, LocalCluster};

use crate::harness::{
    Cluster, TIMEOUT, commit_on, eventually, fails_saying, ok, preloading, skein, succeeds, text,
};

fn status_says(cluster: &Cluster, words: &str) -> bool {
    succeeds(&mut skein(cluster.local.dir(), "status")).contains(words)
}

#[test]
fn a_node_warns_and_counts_when_its_disk_is_old_or_empty() {
    let cluster = Cluster::start(1);
    let copy = cluster.back_up("s0b");
    cluster.write_to_every_replica(0);
    assert!(!status_says(&cluster, "started with"));

    cluster.fault(Fault::Kill, "s0b");
    disk::copy(&copy, &cluster.local.data_dir("s0b")).unwrap();
    cluster.fault(Fault::Reboot, "s0b");
    cluster.wait_until(ClusterStatus::is_healthy);
    [Fault::Kill, Fault::Wipe, Fault::Reboot].into_iter().for_each(|fault| cluster.fault(fault, "s0c"));
    cluster.wait_until(ClusterStatus::is_healthy);

    for (id, words, mark) in [
        ("s0b", "started with a disk that was rolled back", "DiskWasRolledBack"),
        ("s0c", "started with an empty disk", "DiskWasEmpty"),
    ] {
        cluster.wait_until_logged(id, &["WARN", words]);
        assert!(status_says(&cluster, words));
        let count = || cluster.metric(id, "skein_protocol_events_total", |labels| labels.contains(mark));
        eventually("the count", || count() == 1);
    }
    let gauges = |id| {
        ["skein_disk_rolled_back", "skein_disk_was_empty"].map(|name| cluster.metric(id, name, |_| true))
    };
    assert_eq!(["s0a", "s0b", "s0c"].map(gauges), [[0, 0], [1, 0], [0, 1]]);
    eventually("the warning", || status_says(&cluster, "! s0b started with a disk that was rolled back"));
}

#[test]
fn a_dead_node_is_not_replaced_beside_a_disk_that_is_or_may_be_old() {
    for is_noticed in [false, true] {
        let cluster = Cluster::start(1);
        let copy = cluster.back_up("s0b");
        cluster.write_to_every_replica(0);
        cluster.fault(Fault::Cut, "s0c");
        if !is_noticed {
            cluster.fault(Fault::Pause, "s0b");
            disk::copy(&cluster.local.data_dir("s0b"), &copy).unwrap();
            cluster.fault(Fault::Resume, "s0b");
        }
        assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
        ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
        disk::copy(&copy, &cluster.local.data_dir("s0b")).unwrap();
        cluster.fault(Fault::Heal, "s0c");
        cluster.fault(Fault::Reboot, "s0b");
        assert!(cluster.wait_until_waiting("s0b").contains("waiting for s0a"));
        fails_saying(
            &mut skein(cluster.local.dir(), "replace s0a"),
            "s0b has not caught up since it started",
        );
        cluster.fault(Fault::Reboot, "s0a");
        assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ada"));
    }
}

/// Only the two volumes have the write, and a server that has been replaced cannot bring its own back.
#[test]
fn nor_is_one_that_runs_without_its_volume_beside_another_such() {
    let cluster = Cluster::start(1);
    cluster.fault(Fault::Cut, "s0c");
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.unmount(&["s0a", "s0b"]);
    cluster.fault(Fault::Heal, "s0c");
    ["s0a", "s0b"].into_iter().for_each(|id| _ = cluster.wait_until_waiting(id));
    fails_saying(&mut skein(cluster.local.dir(), "replace s0a"), "s0a may have the last copy");
    cluster.mount("s0a");
    cluster.confirm_without("s0b");
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ada"));
}

#[test]
fn a_dead_node_is_replaced_after_a_confirmation() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.fault(Fault::Kill, "s0a");
    cluster.fault(Fault::Reboot, "s0b");
    cluster.wait_until_asked("s0a", "confirm-not-restored 0");
    fails_saying(&mut skein(cluster.local.dir(), "replace s0a"), "confirm-not-restored");
    cluster.confirm_without("s0a");
    succeeds(&mut skein(cluster.local.dir(), "replace s0a"));
    let replaced = LocalCluster::open(cluster.local.dir()).unwrap();
    replaced.wait_until(TIMEOUT, ClusterStatus::is_healthy).unwrap();
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ada"));
}

#[test]
fn up_leaves_a_shard_running_that_waits_for_a_confirmation() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    cluster.fault(Fault::Wipe, "s0b");
    cluster.cut_power_of_stopped();
    fails_saying(&mut skein(cluster.local.dir(), "up --detach"), "`skein confirm-not-restored 0`");
    let _guard = cluster.local.guard().unwrap();
    cluster.confirm_without("s0b");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}

/// Only the empty node is in touch with an intact disk, and its statement is of no use.
#[test]
fn a_confirmation_fails_if_the_shard_still_waits_for_nodes_that_have_not_taken_it() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    cluster.fault(Fault::Wipe, "s0c");
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.ids().into_iter().for_each(|id| _ = cluster.wait_until_waiting(id));
    cluster.fault(Fault::Cut, "s0a");
    fails_saying(
        &mut skein(cluster.local.dir(), "confirm-not-restored 0"),
        "1 of 1 shards could not be confirmed",
    );
    cluster.fault(Fault::Heal, "s0a");
    cluster.confirm_without("s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}

#[test]
fn another_shard_reports_that_all_disks_of_a_shard_were_rolled_back() {
    let cluster = Cluster::start(2);
    let ids = ["s1a", "s1b", "s1c"];
    let copies = ids.map(|id| cluster.back_up(id));
    let write = [format!("MSET {} 1 {} 1", cluster.key(0, "from"), cluster.key(1, "to"))];
    (0..200).for_each(|_| assert_eq!(cluster.ask("s0a", &write), ok()));
    assert!(!status_says(&cluster, "lose commits"));

    let ballots =
        cluster.local.status().unwrap().shards[1].nodes.clone().into_iter().flat_map(|node| node.status);
    let round = ballots.map(|status| status.ballot / 10).max().unwrap();
    ids.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    // Restarts have put the shard's rounds ahead of the clock. A real restore takes long enough for it to catch up.
    while SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() <= round {
        sleep(Duration::from_millis(100));
    }
    for (id, copy) in ids.iter().zip(copies) {
        disk::copy(&copy, &cluster.local.data_dir(id)).unwrap();
        cluster.fault(Fault::Reboot, id);
    }
    assert_eq!(cluster.ask("s0a", &write), ok());
    eventually("the warning", || status_says(&cluster, "s0a saw shard 1 lose commits"));
    cluster.wait_until_logged("s0a", &["ERROR", "lose commits"]);
    assert_eq!(
        cluster.metric("s0a", "skein_log_regressed", |labels| labels.contains("regressed_shard=\"1\"")),
        1
    );
    assert!(cluster.metric("s0a", "skein_log_regressions_total", |_| true) > 0);
}

#[test]
fn the_tolerance_changes_with_a_rolling_restart() {
    let cluster = Cluster::start(2);
    let (load, path) = (cluster.load(), cluster.local.config_path());
    let config = fs::read_to_string(&path).unwrap();
    for tolerance in [0, 1] {
        fs::write(&path, format!("rollback_tolerance = {tolerance}\n{config}")).unwrap();
        for (done, id) in cluster.ids().into_iter().enumerate() {
            assert_eq!(status_says(&cluster, "differ in `rollback_tolerance`"), done > 0);
            cluster.fault(Fault::Reboot, id);
            cluster.wait_until(ClusterStatus::is_healthy);
            commit_on(&load);
        }
        let status = cluster.local.status().unwrap();
        assert!(
            status.nodes().flat_map(|node| &node.status).all(|node| node.rollback_tolerance == tolerance)
        );
    }
    cluster.audit(load);
    fails_saying(
        &mut skein(cluster.local.dir(), "up --detach --rollback-tolerance 2"),
        "at most 1 with three",
    );
}

#[cfg(target_os = "linux")]
#[test]
fn the_clients_of_a_shard_that_went_back_with_its_clock_still_reach_the_others() {
    let cluster = Cluster::start(2);
    let scratch = cluster.scratch.path();
    fs::write(scratch.join("offset"), 600_i64.to_ne_bytes()).unwrap();
    let program = preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &scratch.join("offset"), scratch);
    let (ahead, key) =
        (LocalCluster::open(cluster.local.dir()).unwrap().with_program(program), cluster.key(0, "seat"));
    cluster.roll_back_some_after(&["s1a", "s1b", "s1c"], || {
        ahead.fault(Fault::Reboot, "s1b").unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
        assert_eq!(cluster.ask("s1b", &[format!("SET {key} undone")]), ok());
        cluster.write_to_every_replica(0);
        cluster.wait_until(|status| {
            status.shards[0].nodes.iter().flat_map(|it| &it.status).all(|it| it.remembered_transactions == 0)
        });
    });
    let write = format!("SET {key} sold");
    let began = std::time::Instant::now();
    eventually("an answer", || cluster.connect("s1b").call(&write).is_ok_and(|reply| reply == ok()));
    assert!(began.elapsed() < TIMEOUT, "the first write has hung");
    assert_eq!(cluster.ask("s0a", &[format!("GET {key}")]), text("sold"));
}

#[test]
fn rot_in_the_last_save_loses_no_commit_whose_other_copy_is_away() {
    const SOLD: &str = "sold-to-ada";
    let cluster =
        Cluster::start_like(skein_cluster::Spec { rollback_tolerance: Some(0), ..Default::default() }, 1);
    let [leader, rotten, lagging] = cluster.replicas(0);
    cluster.fault(Fault::Kill, &lagging);
    assert_eq!(cluster.ask(&leader, &[format!("SET seat {SOLD}")]), ok());
    [&rotten, &leader].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let files = disk::files(&cluster.local.data_dir(&rotten).join("log")).unwrap();
    let find = |file| {
        fs::read(file).unwrap().windows(4).rposition(|it| [b"sold", b"-ada"].iter().any(|part| it == *part))
    };
    let (file, offset) = files.iter().find_map(|file| Some((file, find(file)?))).unwrap();
    disk::flip_bit_at(file, offset, 0).unwrap();
    [&rotten, &lagging].into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.wait_until_waiting(&lagging);
    cluster.fault(Fault::Reboot, &leader);
    assert_eq!(cluster.ask(&lagging, &["GET seat"]), text(SOLD));
}
