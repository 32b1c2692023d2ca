//! A following backup that cannot save tells its user and the nodes.

use std::fs::{self, File};

use rustix::process::{Pid, Signal, kill_process};
use skein_check::unix_ms;
use skein_cluster::{ClusterStatus, Fault, Spec};

use super::{Place, Running};
use crate::harness::{Cluster, eventually, skein, succeeds};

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

#[test]
fn a_dead_backup_and_a_dead_feed_show_beside_a_live_backup_and_after_a_restart() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    let [near, far] = [(); 2].map(|()| Place::folder());
    let (mut live, dead) = (near.follow(&cluster), far.follow(&cluster));
    let feed = Running(skein(cluster.local.dir(), "feed").args(["--name", "mailer"]).spawn().unwrap());
    let reach_s = |place: &Place, state: &str| {
        let is_it = |labels: &str| labels.contains(&place.name) && labels.contains(state);
        cluster.metric("s0a", "skein_backup_place_timestamp_seconds", is_it)
    };
    let is_noted = |words: &str| {
        let note = fs::read(cluster.local.data_dir("s0a").join("readers.note")).unwrap_or_default();
        String::from_utf8_lossy(&note).contains(words)
    };
    eventually("a note of both", || is_noted("mailer") && is_noted(&far.name));
    drop((dead, feed));
    let died_s = unix_ms() / 1_000;
    eventually("a later report", || reach_s(&near, "following") > died_s);
    kill_process(Pid::from_child(&live.0), Signal::TERM).unwrap();
    assert!(live.0.wait().unwrap().success());
    eventually("a note of the stop", || is_noted("false"));

    [Fault::Kill, Fault::Restart].into_iter().for_each(|fault| cluster.fault(fault, "s0a"));
    cluster.wait_until(ClusterStatus::is_serving);
    assert!((1..=died_s).contains(&reach_s(&far, "following")));
    assert!(reach_s(&near, "stopped") > died_s && reach_s(&near, "following") == 0);
    assert!(cluster.get("s0a", "/metrics").1.contains("reader=\"mailer\""));
}
