//! A shard does not depend on what its machines provide besides disks and the network.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Command;

use skein_check::unix_ms;
use skein_cluster::{ClusterStatus, Fault, LocalCluster, Spec};

use crate::harness::{Cluster, SKEIN, eventually, ok, preloading, script, succeeds, text};

#[test]
fn nodes_restart_while_name_lookups_are_slow() {
    let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
        let config = fs::read_to_string(local.config_path()).unwrap();
        assert!(config.contains("peer = \"127.0.0.1:"));
        fs::write(local.config_path(), config.replace("peer = \"127.0.0.1:", "peer = \"localhost:")).unwrap();
        let program = preloading("slow_names.c", "SLOW_NAMES", &scratch.join("slow"), scratch);
        LocalCluster::open(local.dir()).unwrap().with_program(program)
    });
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    fs::write(cluster.scratch.path().join("slow"), "").unwrap();
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}

#[test]
fn a_shard_fails_over_and_a_node_stops_while_nobody_reads_their_logs() {
    let mut pipe = None;
    let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
        let path = scratch.join("collector");
        succeeds(Command::new("mkfifo").arg(&path));
        let flags = rustix::fs::OFlags::NONBLOCK.bits().cast_signed();
        pipe = Some(File::options().read(true).write(true).custom_flags(flags).open(&path).unwrap());
        local.with_program(script(&format!("exec {SKEIN:?} \"$@\" 2>{path:?}"), scratch))
    });
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let [leader, one, _] = cluster.replicas(0);
    while pipe.as_ref().unwrap().write(b"\n").is_ok() {}
    cluster.fault(Fault::Kill, &leader);
    cluster.wait_until(ClusterStatus::is_serving);
    assert_eq!(cluster.ask(&one, &["GETSET seat bob"]), text("ada"));
    let pid = rustix::process::Pid::from_raw(cluster.local.pid(&one).unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    eventually("the node to stop", || cluster.local.pid(&one).is_none());
}

#[test]
fn locked_nodes_accept_each_other_whatever_their_clocks_say() {
    let cluster = Cluster::start_after(Spec { locked: true, ..Spec::default() }, 1, |local, scratch| {
        fs::write(scratch.join("offset"), 0_i64.to_ne_bytes()).unwrap();
        local.with_program(preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &scratch.join("offset"), scratch))
    });
    let offset = File::options().write(true).open(cluster.scratch.path().join("offset")).unwrap();
    let now_s = (unix_ms() / 1_000) as i64;
    for offset_s in [3_600 - now_s, 80 * 365 * 86_400] {
        cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
        offset.write_all_at(&offset_s.to_ne_bytes(), 0).unwrap();
        cluster.local.start().unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
    }
}
