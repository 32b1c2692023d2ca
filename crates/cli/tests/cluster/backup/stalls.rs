//! A following backup that cannot save tells its user and the nodes.

use std::fs::{self, File};

use rustix::process::{Pid, Signal, kill_process};
use skein_check::unix_ms;
use skein_cluster::Fault;

use super::{Place, Running};
use crate::harness::{Cluster, eventually, succeeds};

#[test]
fn a_following_backup_says_that_it_is_behind_while_a_shard_is_down() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    let log = place.scratch.path().join("said");
    let mut following =
        Running(place.backup(&cluster, "--follow").stderr(File::create(&log).unwrap()).spawn().unwrap());
    let says = |words: &str| eventually(words, || fs::read_to_string(&log).unwrap().contains(words));
    let metric = |name: &str| cluster.metric("s1a", &format!("skein_backup_{name}"), |_| true);
    eventually("a report", || metric("following") == 1);
    succeeds(&mut Place::folder().backup(&cluster, ""));
    assert_eq!(metric("following"), 1, "a single backup beside it changes nothing");

    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let stopped_s = unix_ms() / 1_000;
    says(" s behind, at ");
    says("while shard 0 sends nothing");
    assert!(metric("following") == 1 && metric("timestamp_seconds") <= stopped_s);

    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    says("has caught up");
    eventually("a later report", || metric("timestamp_seconds") > stopped_s);
    kill_process(Pid::from_child(&following.0), Signal::TERM).unwrap();
    assert!(following.0.wait().unwrap().success());
    eventually("the last report", || metric("following") == 0);
}
