//! What a shard that is forced to start believes of the other shards, and of their slots.

use std::path::Path;

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault};
use skein_data::slot_of;

use crate::harness::{Cluster, eventually, fails_saying, ok, printed, skein, succeeds, text};

const FIRST: [&str; 3] = ["s0a", "s0b", "s0c"];
const SECOND: [&str; 3] = ["s1a", "s1b", "s1c"];

impl Cluster {
    fn force(&self, words: &str) -> std::process::Command {
        self.wait_until_started();
        skein(self.local.dir(), &format!("{words} --accept-data-loss"))
    }
}

#[test]
fn no_shard_is_forced_while_the_disks_that_know_of_its_moves_may_come_back() {
    let cluster = Cluster::start(2);
    cluster.move_slots(&slot_of(b"b").to_string(), 1);
    assert_eq!(cluster.ask("s1a", &["SET b sold"]), ok());
    cluster.unmount(&cluster.ids());
    fails_saying(&mut cluster.force("bootstrap --lost-shard 0"), "disks of shard 1 are missing too");
    cluster.mount("s1a");
    fails_saying(&mut cluster.force("bootstrap --lost-shard 0"), "disks of shard 1 are missing too");
    fails_saying(&mut cluster.force("bootstrap --lost-shard 0 --lost-shard 1"), "shard 1 still has data");
    cluster.mount("s1b");
    fails_saying(&mut cluster.force("bootstrap --lost-shard 0"), "shard 1 does not serve");
    cluster.fault(Fault::Kill, "s1c");
    let mut force = skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss");
    fails_saying(&mut force, "shard 1 does not serve");
    cluster.mount("s1c");
    succeeds(&mut cluster.force("bootstrap --lost-shard 0"));
    assert_eq!(cluster.ask("s0a", &["GET b"]), text("sold"));
}

/// Moves `b` to shard 1, and lets `hide` leave that move only with `s1a`, which does not answer. Then shard 0 loses its disks.
/// Whether or not it can be forced before `reveal` ends that, no write may be lost.
fn force_beside_a_hidden_move(cluster: &Cluster, hide: impl FnOnce(), reveal: impl FnOnce()) {
    cluster.move_slots(&slot_of(b"b").to_string(), 1);
    assert_eq!(cluster.ask("s1a", &["SET b sold"]), ok());
    FIRST.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    hide();
    cluster.unmount(&FIRST);
    cluster.wait_until(|status| {
        status.nodes().filter_map(|node| node.status.as_ref()).filter(|it| it.has_started()).count() == 5
    });
    let mut force = skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss");
    let early = force.output().unwrap();
    if !early.status.success() {
        assert!(printed(&early).contains("shard 1 does not serve"), "{}", printed(&early));
        reveal();
        succeeds(&mut cluster.force("bootstrap --lost-shard 0"));
    }
    assert_eq!(cluster.ask("s0a", &["GET b"]), text("sold"), "a write is lost");
}

fn start_on_copy(cluster: &Cluster, id: &str, copy: &Path) {
    skein_check::disk::copy(copy, &cluster.local.data_dir(id)).unwrap();
    cluster.fault(Fault::Reboot, id);
}

#[test]
fn an_old_disk_and_one_that_lags_do_not_pass_for_proof_that_no_slot_has_moved() {
    let cluster = Cluster::start(2);
    let copy = cluster.back_up("s1b");
    cluster.fault(Fault::Kill, "s1c");
    let hide = || {
        SECOND.iter().for_each(|id| cluster.fault(Fault::Kill, id));
        start_on_copy(&cluster, "s1b", &copy);
        cluster.fault(Fault::Reboot, "s1c");
    };
    force_beside_a_hidden_move(&cluster, hide, || cluster.fault(Fault::Reboot, "s1a"));
}

/// It may have logged a flip that they lack, and commit that once it is back.
#[test]
fn nor_do_followers_whose_leader_is_silent() {
    let cluster = Cluster::start(2);
    cluster.write_to_every_replica(1);
    cluster.unmount(&FIRST);
    cluster.wait_until_started();
    let status = cluster.wait_until(|status| status.leader(1).is_some());
    let leader = &status.leader(1).unwrap().id;
    SECOND.iter().filter(|&id| id != leader).for_each(|id| cluster.fault(Fault::Cut, id));
    cluster.fault(Fault::Pause, leader);
    let mut force = skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss");
    fails_saying(&mut force, "shard 1 does not serve");

    SECOND.iter().filter(|&id| id != leader).for_each(|id| cluster.fault(Fault::Heal, id));
    eventually("the forced start beside a new leader", || force.output().unwrap().status.success());
    assert_eq!(cluster.ask("s0a", &["SET b sold"]), ok());
}

#[test]
fn shards_that_have_all_lost_their_disks_are_forced_together() {
    let cluster = Cluster::start(2);
    cluster.move_slots(&slot_of(b"b").to_string(), 1);
    assert_eq!(cluster.ask("s1a", &["SET b sold"]), ok());
    cluster.write_to_every_replica(1);
    cluster.fault(Fault::Kill, "s1c");
    cluster.unmount(&cluster.ids()[..5]);
    cluster.fault(Fault::Reboot, "s1c");
    fails_saying(&mut cluster.force("unsafe-recover s1c"), "disks of shard 0 are missing too");
    fails_saying(&mut cluster.force("unsafe-recover s1c s1b"), "named twice");
    succeeds(&mut cluster.force("unsafe-recover s1c --lost-shard 0"));
    assert_eq!(cluster.ask("s0a", &["GET b"]), text("sold"));

    cluster.wait_until(ClusterStatus::is_healthy);
    for fault in [Fault::Kill, Fault::Wipe, Fault::Restart] {
        cluster.ids().into_iter().for_each(|id| cluster.fault(fault, id));
    }
    succeeds(&mut cluster.force("bootstrap --lost-shard 1 --lost-shard 0"));
    assert_eq!(cluster.ask("s0a", &["MSETNX a 1 b 2"]), Reply::Integer(1));
}

#[test]
fn a_forced_shard_keeps_the_slots_of_removed_ones_that_only_the_config_remembers() {
    for (command, lost) in [("bootstrap --lost-shard 0", &FIRST[..]), ("unsafe-recover s0c", &FIRST[..2])] {
        let mut cluster = Cluster::start(2);
        cluster.fault(Fault::Kill, "s0c");
        cluster.resize("remove-shard 1");
        cluster.unmount(lost);
        cluster.fault(Fault::Reboot, "s0c");
        succeeds(&mut cluster.force(command));
        assert_eq!(cluster.ask("s0a", &["MSET a 1 b 2"]), ok());
        assert_eq!(cluster.ask("s0b", &["FLUSHALL"]), ok());
        assert_eq!(cluster.slots(), [[[0, 16383]]]);
    }
}

#[test]
fn an_added_shard_that_is_forced_after_all_others_were_removed_has_all_slots_and_can_grow() {
    let mut cluster = Cluster::start(1);
    cluster.resize("add-shard");
    cluster.resize("remove-shard 0");
    cluster.unmount(&SECOND);
    succeeds(&mut cluster.force("bootstrap --lost-shard 1"));
    assert_eq!(cluster.ask("s1a", &["MSET a 1 b 2"]), ok());
    assert!(cluster.resize("add-shard").contains("Added shard 2,"));
    cluster.move_slots("0-16383", 2);
    assert_eq!(cluster.ask("s2a", &["GET b"]), text(2));
}
