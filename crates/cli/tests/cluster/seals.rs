//! A process that restarts on its seal needs no operator, and no copy of a disk gains anything by a seal.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, Guard, LocalCluster, Ports};

use crate::deployment::Deployment;
use crate::foreign::checkpoint;
use crate::harness::{Cluster, SKEIN, commit_on, eventually, fails_saying, ok, skein, succeeds, text};
use crate::histories::cold_copies;
use crate::stalls::{self, Hang};

impl Cluster {
    pub fn wait_until_sealed(&self, ids: &[&str]) {
        ids.iter().for_each(|id| eventually("a seal", || self.metric(id, "skein_sealed", |_| true) == 1));
    }

    fn has_resumed(&self, id: &str) -> bool {
        self.wait_until(|status| status.nodes().any(|node| node.id == id && node.role.is_some()));
        self.metric(id, "skein_protocol_events_total", |labels| labels.contains("\"Resumed\"")) == 1
    }

    /// `s0a` must not go on with `s0b` alone.
    #[track_caller]
    fn assert_s0a_waits(&self) {
        assert!(self.wait_until_waiting("s0a").contains("s0c"));
        let reply = self.connect("s0b").call("GET seat").unwrap();
        assert!(reply.is_error("REFUSED"), "s0a and s0b served without the write: {reply:?}");
    }
}

/// The replicas `c` are the zone. The times are printed for the manual.
#[test]
fn with_a_zone_down_each_other_node_is_killed_in_turn_under_load() {
    let cluster = Cluster::start(3);
    let load = cluster.load();
    let (down, up): (Vec<_>, Vec<_>) = cluster.ids().into_iter().partition(|id| id.ends_with('c'));
    cluster.wait_until_sealed(&up);
    down.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    for (id, turn) in up.iter().chain(&up).zip(0..) {
        commit_on(&load);
        let key = cluster.key(cluster.local.config().find(id).unwrap().0.shard, "turn");
        assert_eq!(cluster.ask(id, &[format!("SET {key} {turn}")]), ok());
        let killed = Instant::now();
        cluster.fault(Fault::Restart, id);
        assert_eq!(cluster.ask(id, &[format!("GETSET {key} served")]), text(turn));
        eprintln!("{id} commits again {:?} after its kill", killed.elapsed());
        assert!(cluster.has_resumed(id));
    }
    down.iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.audit(load);
}

#[test]
fn a_leader_is_killed_while_one_follower_is_wiped_and_the_other_lags() {
    let cluster = Cluster::start(2);
    let (load, key) = (cluster.load(), cluster.key(0, "seat"));
    let [leader, wiped, lagging] = cluster.replicas(0);
    cluster.wait_until_sealed(&[&leader]);
    cluster.fault(Fault::Cut, &lagging);
    assert_eq!(cluster.ask(&leader, &[format!("SET {key} ada")]), ok());
    commit_on(&load);
    cluster.fault(Fault::Kill, &wiped);
    cluster.fault(Fault::Wipe, &wiped);
    cluster.fault(Fault::Kill, &leader);
    cluster.fault(Fault::Heal, &lagging);
    cluster.fault(Fault::Restart, &wiped);
    let started = Instant::now();
    cluster.fault(Fault::Restart, &leader);
    assert_eq!(cluster.ask(&leader, &[format!("GETSET {key} bob")]), text("ada"));
    eprintln!("{leader} commits again {:?} after its start", started.elapsed());
    cluster.audit(load);
}

/// Only `s0a` and `s0c` get the write, and then `s0c` dies.
fn write_without_s0b(cluster: &Cluster) {
    cluster.fault(Fault::Cut, "s0b");
    assert_eq!(cluster.ask("s0c", &["SET seat bob"]), ok());
    cluster.fault(Fault::Kill, "s0c");
}

/// The folder stays the same, so only the stamps tell.
#[test]
fn an_old_copy_that_is_written_over_the_data_does_not_resume() {
    let cluster = Cluster::start(1);
    cluster.wait_until_sealed(&["s0a"]);
    let copy = cluster.back_up("s0a");
    assert!(cluster.has_resumed("s0a"));
    write_without_s0b(&cluster);
    cluster.fault(Fault::Kill, "s0a");
    cluster.fault(Fault::Wipe, "s0a");
    write_over(&copy, &cluster.local.data_dir("s0a"));
    cluster.fault(Fault::Heal, "s0b");
    // The first start must leave no seal for the second.
    for _ in 0..2 {
        cluster.fault(Fault::Restart, "s0a");
        cluster.assert_s0a_waits();
        assert!(!cluster.has_resumed("s0a"));
    }
    cluster.fault(Fault::Restart, "s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("bob"));
}

/// Writes over the files in place, and removes none.
fn write_over(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-rT").arg(from).arg(to));
}

/// Starts `s0a` beside `s0b`, which lacks the write. They may wait, but only `s0c` may end that. Returns whether they served.
#[track_caller]
fn serves_the_write_or_waits(cluster: &Cluster) -> bool {
    cluster.fault(Fault::Heal, "s0b");
    cluster.fault(Fault::Restart, "s0a");
    let started = Instant::now();
    let mut reply = cluster.connect("s0b").call("GET seat").unwrap();
    while reply.is_error("REFUSED") && started.elapsed().as_secs() < 3 {
        reply = cluster.connect("s0b").call("GET seat").unwrap();
    }
    assert!(reply.is_error("REFUSED") || reply == text("bob"), "{reply:?}");
    cluster.fault(Fault::Restart, "s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("bob"));
    reply == text("bob")
}

#[test]
fn no_part_of_a_copy_that_was_taken_while_it_ran_loses_a_write() {
    for (part, after_checkpoint) in [("", false), ("log", false), ("store", false), ("store", true)] {
        let cluster = Cluster::start(1);
        let (data, copy) = (cluster.local.data_dir("s0a"), cluster.scratch.path().join("copy"));
        cluster.wait_until_sealed(&["s0a"]);
        cluster.fault(Fault::Pause, "s0a");
        disk::copy(&data, &copy).unwrap();
        cluster.fault(Fault::Resume, "s0a");
        (0..3).filter(|_| after_checkpoint).for_each(|_| checkpoint(&cluster, 0));
        write_without_s0b(&cluster);
        cluster.fault(Fault::Kill, "s0a");
        write_over(&copy.join(part), &data.join(part));
        let has_served = serves_the_write_or_waits(&cluster);
        // The log can bring an old store up to date, until it is trimmed.
        assert!(!has_served || part == "store");
    }
}

/// The store is of the same copy as the log, and ends after it. So it would pass for a snapshot, and the log would go.
#[test]
fn the_store_of_an_abandoned_history_does_not_resume_with_a_current_log() {
    let cluster = Cluster::start(1);
    let backup = cold_copies(&cluster, "backup");
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    (0..100).for_each(|_| assert_eq!(cluster.ask("s0a", &["SET seat abandoned"]), ok()));
    checkpoint(&cluster, 0);
    let [abandoned, ..] = cold_copies(&cluster, "abandoned");
    cluster.ids().into_iter().zip(backup).for_each(|(id, copy)| {
        disk::copy(&copy, &cluster.local.data_dir(id)).unwrap();
        cluster.fault(Fault::Restart, id);
    });
    cluster.wait_until_sealed(&["s0a", "s0b", "s0c"]);
    write_without_s0b(&cluster);
    cluster.fault(Fault::Kill, "s0a");
    disk::copy(&abandoned.join("store"), &cluster.local.data_dir("s0a").join("store")).unwrap();
    assert!(!serves_the_write_or_waits(&cluster));
    cluster.wait_until_logged("s0a", &["from another history"]);
}

#[test]
fn data_that_comes_back_from_quarantine_does_not_resume() {
    let cluster = Cluster::start(1);
    let (data, copy) = (cluster.local.data_dir("s0a"), cluster.scratch.path().join("copy"));
    cluster.wait_until_sealed(&["s0a"]);
    cluster.fault(Fault::Kill, "s0a");
    disk::copy(&data, &copy).unwrap();
    // It finds the damage by itself, and starts afresh in the same process.
    disk::flip_bit_at(&data.join("store/manifest"), 20, 0).unwrap();
    cluster.fault(Fault::Restart, "s0a");
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.wait_until_logged("s0a", &["quarantine"]);
    write_without_s0b(&cluster);
    cluster.fault(Fault::Kill, "s0a");
    ["log", "store"]
        .iter()
        .for_each(|it| disk::copy(&copy.join(it), &data.join("restore").join(it)).unwrap());
    assert!(!serves_the_write_or_waits(&cluster));
    assert!(!cluster.has_resumed("s0a"));
}

/// The seal has a pending stamp both times. The first frame is not on the disk, and the second is.
#[test]
fn a_process_resumes_after_a_save_that_hung_and_after_one_that_failed() {
    let cluster = stalls::start();
    cluster.wait_until_sealed(&["s0a", "s0b"]);
    write_without_s0b(&cluster);
    cluster.fault(Fault::Heal, "s0b");
    assert_eq!(cluster.ask("s0b", &["GETSET seat cy"]), text("bob"));

    let _hang = Hang::new(&cluster, "s0a", "log-writer");
    eventually("the stall", || cluster.metric("s0a", "skein_disk_stalled", |_| true) == 1);
    cluster.fault(Fault::Restart, "s0a");
    assert_eq!(cluster.ask("s0b", &["GETSET seat di"]), text("cy"));
    assert!(cluster.has_resumed("s0a"));

    let failing = format!("{}.failing", cluster.local.pid("s0a").unwrap());
    fs::write(cluster.scratch.path().join(failing), "").unwrap();
    eventually("the node to end", || cluster.local.pid("s0a").is_none());
    cluster.fault(Fault::Restart, "s0a");
    assert_eq!(cluster.ask("s0b", &["GETSET seat ed"]), text("di"));
    assert!(cluster.has_resumed("s0a"));
}

#[test]
fn a_seal_that_is_written_back_with_its_disk_does_not_resume() {
    let cluster = Cluster::start(1);
    let seal =
        skein_seal::path_in(&cluster.local.seals_dir(), &cluster.local.config().cluster.to_string(), "s0a");
    let (data, [copy, seal_copy]) =
        (cluster.local.data_dir("s0a"), ["copy", "seal"].map(|it| cluster.scratch.path().join(it)));
    cluster.wait_until_sealed(&["s0a", "s0b"]);
    cluster.fault(Fault::Pause, "s0a");
    disk::copy(&data, &copy).unwrap();
    write_over(&seal, &seal_copy);
    cluster.fault(Fault::Resume, "s0a");
    write_without_s0b(&cluster);
    cluster.fault(Fault::Kill, "s0a");
    write_over(&copy, &data);
    write_over(&seal_copy, &seal);
    assert!(!serves_the_write_or_waits(&cluster));
}

/// Another machine, with seals of its own, whose config puts `s0a` there.
fn another_machine(cluster: &Cluster) -> (Guard, LocalCluster, Ports) {
    let (ports, elsewhere) = (Ports::reserve(1).unwrap(), cluster.scratch.path().join("elsewhere"));
    let machine = cluster.with_s0a_at(&ports, elsewhere).with_program(SKEIN);
    (machine.guard().unwrap(), machine, ports)
}

#[test]
fn a_clone_that_has_acked_a_write_shuts_out_the_sealed_disk() {
    let cluster = Cluster::start(1);
    cluster.wait_until_sealed(&["s0a"]);
    cluster.fault(Fault::Kill, "s0a");
    let (_guard, clone, _ports) = another_machine(&cluster);
    disk::copy(&cluster.local.data_dir("s0a"), &clone.data_dir("s0a")).unwrap();
    clone.fault(Fault::Restart, "s0a").unwrap();
    eventually("the clone to recover", || clone.log_tail("s0a").contains("caught up with its peers"));
    write_without_s0b(&cluster);
    clone.fault(Fault::Kill, "s0a").unwrap();

    cluster.fault(Fault::Heal, "s0b");
    for is_first in [true, false] {
        cluster.fault(Fault::Restart, "s0a");
        cluster.assert_s0a_waits();
        assert_eq!(cluster.has_resumed("s0a"), is_first);
    }
    cluster.fault(Fault::Restart, "s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("bob"));
}

/// `s0b` never hears of the move, so nothing but the seal's binding keeps the copy from resuming with it.
#[test]
fn a_copy_does_not_resume_on_the_machine_that_its_volume_has_left() {
    let cluster = Cluster::start(1);
    cluster.wait_until_sealed(&["s0a"]);
    cluster.fault(Fault::Cut, "s0b");
    cluster.fault(Fault::Kill, "s0a");
    let (_guard, moved, _ports) = another_machine(&cluster);
    fs::rename(cluster.local.data_dir("s0a"), moved.data_dir("s0a")).unwrap();
    disk::copy(&moved.data_dir("s0a"), &cluster.local.data_dir("s0a")).unwrap();
    moved.fault(Fault::Restart, "s0a").unwrap();
    let is_asked = |status: &ClusterStatus| status.shards[0].awaiting_confirmation().is_some();
    moved.wait_until(crate::harness::TIMEOUT, is_asked).unwrap();
    succeeds(&mut skein(moved.dir(), "confirm-not-restored 0"));
    write_without_s0b(&cluster);
    moved.fault(Fault::Kill, "s0a").unwrap();

    cluster.fault(Fault::Heal, "s0b");
    cluster.fault(Fault::Restart, "s0a");
    cluster.assert_s0a_waits();
    assert!(!cluster.has_resumed("s0a"));
    cluster.fault(Fault::Restart, "s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("bob"));
}

#[test]
fn a_local_cluster_that_is_stopped_leaves_no_seals() {
    let cluster = Cluster::start(1);
    assert_eq!(fs::read_dir(cluster.local.seals_dir()).unwrap().count(), 3);
    succeeds(&mut skein(cluster.local.dir(), "down"));
    assert!(!cluster.local.seals_dir().exists());
}

/// Removes a file when the test ends.
struct Litter(std::path::PathBuf);

impl Drop for Litter {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

#[test]
fn a_node_that_is_started_by_hand_has_a_seal_unasked() {
    let mut prod = Deployment::new("--shards 1");
    let cluster = prod.remote().config.cluster.to_string();
    let _seal = Litter(skein_seal::path_in(&skein_seal::default_folder(), &cluster, "s0a"));
    let start = |prod: &mut Deployment| {
        let mut node = prod.node("s0a", "s0a");
        node.env_remove("SKEIN_SEALS");
        prod.spawn("s0a", node);
        prod.started("s0a");
    };
    start(&mut prod);
    prod.start(&["s0b", "s0c"]);
    prod.wait_until_healthy();
    prod.kill(&["s0c"]);
    assert_eq!(prod.ask("s0a", "SET seat ada"), ok());
    start(&mut prod);
    assert_eq!(prod.ask("s0a", "GET seat"), text("ada"));

    fails_saying(prod.node("s0c", "s0c").args(["--seals", "/proc/self"]), "it is not on a tmpfs");
}

#[test]
fn with_a_zone_down_each_other_machine_is_stopped_and_rebooted_in_turn_under_load() {
    let cluster = Cluster::start(2);
    let load = cluster.load();
    let (down, up): (Vec<_>, Vec<_>) = cluster.ids().into_iter().partition(|id| id.ends_with('c'));
    cluster.wait_until_sealed(&up);
    down.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    for (id, turn) in up.iter().chain(&up).zip(0..) {
        commit_on(&load);
        let key = cluster.key(cluster.local.config().find(id).unwrap().0.shard, "turn");
        assert_eq!(cluster.ask(id, &[format!("SET {key} {turn}")]), ok());
        cluster.fault(Fault::Stop, id);
        let booted = Instant::now();
        cluster.fault(Fault::Reboot, id);
        assert_eq!(cluster.ask(id, &[format!("GETSET {key} served")]), text(turn));
        eprintln!("{id} commits again {:?} after its start", booted.elapsed());
        assert!(cluster.has_resumed(id));
    }
    down.iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.audit(load);
}

#[test]
fn a_copy_from_a_planned_reboot_does_not_get_the_seal_again() {
    let cluster = Cluster::start(1);
    cluster.wait_until_sealed(&["s0a"]);
    cluster.fault(Fault::Cut, "s0c");
    cluster.fault(Fault::Stop, "s0a");
    cluster.wait_until_logged("s0a", &["left its seal with a peer"]);
    let (copy, data) = (tempfile::tempdir().unwrap(), cluster.local.data_dir("s0a"));
    write_over(&data, copy.path());
    cluster.fault(Fault::Restart, "s0b");
    cluster.fault(Fault::Reboot, "s0a");
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    cluster.fault(Fault::Heal, "s0c");
    write_without_s0b(&cluster);
    cluster.fault(Fault::Kill, "s0a");
    cluster.fault(Fault::Wipe, "s0a");
    write_over(copy.path(), &data);
    cluster.fault(Fault::Heal, "s0b");
    cluster.fault(Fault::Reboot, "s0a");
    cluster.assert_s0a_waits();
    assert!(!cluster.has_resumed("s0a"));
    cluster.fault(Fault::Restart, "s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("bob"));
}
