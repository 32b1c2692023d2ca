//! Disks that come back empty, old or damaged.

use std::fs;
use std::time::Duration;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault};

use crate::harness::{Cluster, commit_on, eventually, fails_saying, ok, skein, succeeds, text};

/// Two of three replicas are up, and neither knows of some acknowledged commits: one slept through them, and
/// the other's disk has lost them. A shard that went by majorities alone would serve, and lose them for good.
fn a_forgetful_majority_waits_for_the_leader(spoil_disk: impl Fn(&Cluster, &str)) {
    let cluster = Cluster::start(2);
    let (load, key) = (cluster.load(), cluster.key(0, "precious"));
    let [_, a, _] = cluster.replicas(0);
    cluster.fault(Fault::Kill, &a);
    disk::copy(&cluster.local.data_dir(&a), &cluster.scratch.path().join("old")).unwrap();
    cluster.fault(Fault::Reboot, &a);
    let others: Vec<_> = cluster.replicas(0).into_iter().filter(|id| *id != a).collect();
    let (leader, b) = (&others[0], &others[1]);
    cluster.make_leader(leader);

    cluster.fault(Fault::Pause, b);
    commit_on(&load);
    assert_eq!(cluster.ask(leader, &[format!("SET {key} kept")]), ok());
    cluster.fault(Fault::Kill, leader);
    cluster.fault(Fault::Kill, &a);
    spoil_disk(&cluster, &a);
    cluster.fault(Fault::Reboot, &a);
    cluster.fault(Fault::Resume, b);

    let reason = cluster.wait_until_waiting(&a);
    assert!(reason.contains(leader), "{reason}");
    for (id, command) in [(&*a, "GET"), (b, "GET"), ("s1a", "GET"), (b, "DEL")] {
        let mut client = cluster.connect(id);
        client.set_timeout(Duration::from_secs(2)).unwrap();
        let key = if command == "GET" { key.clone() } else { cluster.key(0, "other") };
        if let Ok(answer) = client.call(&format!("{command} {key}")) {
            assert!(answer.is_error("REFUSED"), "{id} answered {command} with {answer:?}");
        }
    }

    let is_empty = cluster.wait_until(|_| true).nodes().any(|node| node.id == a && node.has_lost_disk());
    cluster.fault(Fault::Reboot, leader);
    if is_empty {
        cluster.confirm_without(&a);
    }
    assert_eq!(cluster.ask(&a, &[format!("GET {key}")]), text("kept"));
    cluster.audit(load);
}

#[test]
fn a_wiped_replica_and_a_sleeper_wait_for_the_leader() {
    a_forgetful_majority_waits_for_the_leader(|cluster, id| cluster.fault(Fault::Wipe, id));
}

#[test]
fn an_old_disk_and_a_sleeper_wait_for_the_leader() {
    a_forgetful_majority_waits_for_the_leader(|cluster, id| {
        disk::copy(&cluster.scratch.path().join("old"), &cluster.local.data_dir(id)).unwrap();
    });
}

/// Enough for several checkpoints, so that most of it is in tables and no longer in any log.
pub const ARCHIVE_KEYS: u64 = 256;

pub fn archive_value(number: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(number);
    (0..64 << 10).map(|_| rng.alphanumeric()).collect()
}

pub fn fill_archive(cluster: &Cluster) {
    for number in 0..ARCHIVE_KEYS {
        assert_eq!(cluster.ask("s0a", &[format!("SET past:{number} {}", archive_value(number))]), ok());
    }
}

pub fn check_archive(cluster: &Cluster, through: &str) {
    for number in 0..ARCHIVE_KEYS {
        let found = cluster.ask(through, &[format!("GET past:{number}")]);
        assert!(found == text(archive_value(number)), "past:{number} has changed");
    }
}

pub fn snapshots_installed(cluster: &Cluster, id: &str) -> u64 {
    cluster.metric(id, "skein_protocol_events_total", |labels| labels.contains("SnapshotInstalled"))
}

#[test]
fn a_wiped_replica_is_rebuilt_from_a_snapshot_under_load() {
    let cluster = Cluster::start(1);
    let load = cluster.load();
    fill_archive(&cluster);
    let [_, wiped, _] = cluster.replicas(0);
    for fault in [Fault::Kill, Fault::Wipe, Fault::Reboot] {
        cluster.fault(fault, &wiped);
    }
    cluster.make_leader(&wiped);
    assert!(snapshots_installed(&cluster, &wiped) > 0);
    check_archive(&cluster, &wiped);
    cluster.audit(load);
}

type Flip<T> = fn(&std::path::Path, &mut fastrand::Rng) -> std::io::Result<T>;

/// Flips bits all over the larger files of one part of a node's data.
fn damage<T>(cluster: &Cluster, id: &str, part: &str, flip: Flip<T>) {
    let mut rng = fastrand::Rng::with_seed(1);
    // A node that runs may remove a file at any moment.
    eventually("files to damage", || {
        let files = disk::files(&cluster.local.data_dir(id).join(part)).unwrap_or_default();
        let large = files.iter().filter(|file| fs::metadata(file).is_ok_and(|file| file.len() > 100_000));
        large.filter(|file| (0..50).all(|_| flip(file, &mut rng).is_ok())).count() > 0
    });
}

#[test]
fn a_damaged_log_is_rebuilt_from_peers() {
    let cluster = Cluster::start(1);
    let load = cluster.load();
    let [victim, ..] = cluster.replicas(0);
    cluster.fault(Fault::Kill, &victim);
    damage(&cluster, &victim, "log", disk::flip_bit);
    cluster.fault(Fault::Reboot, &victim);
    cluster.make_leader(&victim);
    // `skein-lab check` reads the logs for just these words.
    cluster.wait_until_logged(&victim, &[" is damaged ("]);
    cluster.wait_until_logged(&victim, &[": started "]);
    cluster.audit(load);
}

#[test]
fn a_table_damaged_under_a_running_leader_is_never_served() {
    damage_tables_under_a_leader(disk::flip_beyond_parity);
}

#[test]
fn nor_is_one_whose_parity_is_sound() {
    damage_tables_under_a_leader(disk::flip_bit);
}

fn damage_tables_under_a_leader<T>(flip: Flip<T>) {
    let cluster = Cluster::start(1);
    fill_archive(&cluster);
    let [victim, other, _] = cluster.replicas(0);
    // Nothing tells the node of this until it reads there.
    damage(&cluster, &victim, "store", flip);
    eventually("the node to come upon the damage", || {
        cluster.make_leader(&victim);
        check_archive(&cluster, &other);
        cluster.log(&victim).contains("is damaged")
    });
    cluster.make_leader(&victim);
    check_archive(&cluster, &victim);
    eventually("the repair", || cluster.metric(&victim, "skein_tables_repaired_total", |_| true) > 0);
}

#[test]
fn a_replica_whose_peer_is_gone_waits_for_an_unsafe_recovery() {
    let cluster = Cluster::start(1);
    let dir = cluster.local.dir();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    fails_saying(&mut skein(dir, "unsafe-recover s0b --accept-data-loss"), "nothing to recover");

    cluster.fault(Fault::Kill, "s0c");
    cluster.fault(Fault::Reboot, "s0b");
    fails_saying(&mut skein(dir, "unsafe-recover s0b"), "can lose acknowledged commits");
    let reason = cluster.wait_until_waiting("s0b");
    assert!(reason.contains("s0c") && reason.contains("skein unsafe-recover"), "{reason}");
    assert!(succeeds(&mut skein(dir, "status")).contains(&reason));

    succeeds(&mut skein(dir, "unsafe-recover s0b --accept-data-loss"));
    cluster.wait_until(ClusterStatus::is_serving);
    assert_eq!(cluster.ask("s0b", &["GETSET seat bob"]), text("ada"));

    // Its replacement starts empty, and needs no unsafe recovery, as both of its peers answer.
    cluster.fault(Fault::Wipe, "s0c");
    cluster.fault(Fault::Reboot, "s0c");
    cluster.make_leader("s0c");
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("bob"));
}
