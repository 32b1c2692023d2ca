//! A process that restarts on its seal needs no operator, and no copy of a disk gains anything by a seal.

use std::fs;
use std::time::Instant;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, Guard, LocalCluster, Ports};

use crate::deployment::Deployment;
use crate::harness::{Cluster, SKEIN, commit_on, eventually, fails_saying, ok, skein, succeeds, text};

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
    succeeds(std::process::Command::new("cp").arg("-rT").arg(copy).arg(cluster.local.data_dir("s0a")));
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
    let unit = fs::read_to_string(prod.path("prod/skein@.service")).unwrap();
    for words in
        [" --seals /run/skein/%i ", "\nRuntimeDirectory=skein/%i\n", "\nRuntimeDirectoryPreserve=yes\n"]
    {
        assert!(unit.contains(words), "{words}");
    }
}
