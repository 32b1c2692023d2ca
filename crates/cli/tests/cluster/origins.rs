//! A shard is initialized once, and does without a replica that is gone.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use skein_cluster::origin::UnsafeRecoveryPlan;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::harness::{Cluster, eventually, fails_saying, ok, skein, succeeds, text};

const SHARD: [&str; 3] = ["s0a", "s0b", "s0c"];

impl Cluster {
    pub fn aside(&self, id: &str) -> PathBuf {
        self.scratch.path().join(id)
    }

    /// Restarts these nodes as if their volumes had not been mounted.
    pub fn unmount(&self, ids: &[&str]) {
        ids.iter().for_each(|id| self.fault(Fault::Kill, id));
        ids.iter().for_each(|id| fs::rename(self.local.data_dir(id), self.aside(id)).unwrap());
        ids.iter().for_each(|id| self.fault(Fault::Reboot, id));
    }

    /// Copies all folders, runs `work`, and goes back to the copies.
    pub fn roll_back_after<T>(&self, work: impl FnOnce() -> T) -> T {
        self.roll_back_some_after(&self.ids(), work)
    }

    /// The same for the folders of these nodes.
    pub fn roll_back_some_after<T>(&self, ids: &[&str], work: impl FnOnce() -> T) -> T {
        let while_stopped = |each: &dyn Fn(&str)| {
            self.local.stop().unwrap();
            ids.iter().copied().for_each(each);
            self.local.start().unwrap();
            self.wait_until(ClusterStatus::is_healthy);
        };
        while_stopped(&|id| {
            _ = succeeds(Command::new("cp").arg("-r").arg(self.local.data_dir(id)).arg(self.aside(id)))
        });
        let result = work();
        while_stopped(&|id| {
            fs::remove_dir_all(self.local.data_dir(id)).unwrap();
            fs::rename(self.aside(id), self.local.data_dir(id)).unwrap();
        });
        result
    }

    pub fn mount(&self, id: &str) {
        self.fault(Fault::Kill, id);
        fs::remove_dir_all(self.local.data_dir(id)).unwrap();
        fs::rename(self.aside(id), self.local.data_dir(id)).unwrap();
        self.fault(Fault::Reboot, id);
    }

    pub fn wait_until_started(&self) -> ClusterStatus {
        self.wait_until(|status| {
            status.nodes().all(|node| node.status.as_ref().is_some_and(|status| status.has_started()))
        })
    }

    fn cut_power(&self, ids: &[&str]) {
        ids.iter().for_each(|id| self.fault(Fault::Kill, id));
        ids.iter().for_each(|id| self.fault(Fault::Reboot, id));
    }
}

#[test]
fn three_empty_disks_do_not_serve() {
    let cluster = Cluster::start(1);
    let dir = cluster.local.dir();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.unmount(&SHARD);
    assert!(cluster.wait_until_waiting("s0a").contains("is a volume not mounted?"));
    assert!(cluster.connect("s0b").call("SETNX seat bob").unwrap().is_error("REFUSED"));
    fails_saying(&mut skein(dir, "bootstrap"), "is a volume not mounted?");
    fails_saying(&mut skein(dir, "unsafe-recover s0a --accept-data-loss"), "no complete copy");

    cluster.mount("s0a");
    assert!(cluster.wait_until_waiting("s0a").contains("most of this shard's disks were lost"));
    fails_saying(&mut skein(dir, "bootstrap --lost-shard 0 --accept-data-loss"), "still has data");
    cluster.mount("s0b");
    cluster.confirm_without("s0c");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ada"));
}

#[test]
fn a_shard_that_was_taken_for_lost_does_not_overwrite_its_real_disks() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.unmount(&SHARD);
    cluster.wait_until_waiting("s0a");
    succeeds(&mut skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss"));
    assert_eq!(cluster.ask("s0a", &["SETNX seat bob"]), Reply::Integer(1));
    // A replica that is still recovering when another loses its disk rightly waits for an operator.
    cluster.wait_until(ClusterStatus::is_healthy);

    cluster.mount("s0a");
    assert!(cluster.wait_until_waiting("s0a").contains("neither will overwrite the other"));
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("bob"));
    cluster.mount("s0b");
    cluster.mount("s0c");
    cluster.make_leader("s0a");
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
}

/// Its disk has the old origin and no log, and it believes that a snapshot is on its way.
#[test]
fn a_replica_that_is_copying_does_not_pass_on_its_origin() {
    let cluster = Cluster::start(1);
    let value = || std::iter::repeat_with(fastrand::alphanumeric).take(100_000).collect::<String>();
    (0..500).for_each(|key| assert_eq!(cluster.ask("s0b", &[format!("SET {key} {}", value())]), ok()));
    let origins = |status: &ClusterStatus| -> Vec<_> {
        status.nodes().map(|node| node.status.as_ref().and_then(|status| status.origin)).collect()
    };
    let old = origins(&cluster.wait_until(ClusterStatus::is_healthy))[0];
    eventually("a copy to be caught half done", || {
        cluster.wait_until(ClusterStatus::is_healthy);
        [Fault::Kill, Fault::Wipe, Fault::Reboot].into_iter().for_each(|fault| cluster.fault(fault, "s0a"));
        cluster.wait_until(|status| origins(status)[0].is_some());
        ["s0b", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
        let status = cluster.local.status().unwrap();
        let is_copying =
            status.shards[0].nodes[0].status.as_ref().is_some_and(|status| status.log_index == 0);
        ["s0b", "s0c"].into_iter().filter(|_| !is_copying).for_each(|id| cluster.fault(Fault::Resume, id));
        is_copying
    });
    cluster.fault(Fault::Pause, "s0a");
    cluster.unmount(&["s0b", "s0c"]);
    cluster.fault(Fault::Resume, "s0a");
    let mut again = skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss");
    eventually("the shard to be initialized", || again.output().unwrap().status.success());
    assert!(!origins(&cluster.wait_until(ClusterStatus::is_healthy)).contains(&old));
}

#[test]
fn unsafe_recovery_does_not_erase_a_better_copy_that_turns_up_later() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.fault(Fault::Kill, "s0c");
    assert_eq!(cluster.ask("s0a", &["SET seat bob"]), ok());
    cluster.unmount(&["s0a", "s0b"]);
    cluster.fault(Fault::Reboot, "s0c");
    cluster.wait_until_waiting("s0c");
    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0c --accept-data-loss"));
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0a", &["SET seat eve"]), ok());

    cluster.mount("s0a");
    assert!(cluster.wait_until_waiting("s0a").contains("neither will overwrite the other"));
    cluster.mount("s0b");
    cluster.confirm_without("s0c");
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("bob"));
}

#[test]
fn an_interrupted_unsafe_recovery_can_be_repeated() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.fault(Fault::Kill, "s0c");
    cluster.cut_power(&["s0a", "s0b"]);
    cluster.wait_until_waiting("s0b");
    let status = cluster.wait_until(|status| status.shards[0].nodes[0].role.is_some());
    let mut half = UnsafeRecoveryPlan::plan(&status, cluster.local.config().find("s0a").unwrap().0).unwrap();
    half.kept.truncate(1);
    cluster.local.remote().force_start(None, &status, &[], &[half]).unwrap();
    cluster.wait_until_waiting("s0b");
    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0b --accept-data-loss"));
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}

/// The empty disk has only the new origin, and the full one still goes by its former.
#[test]
fn an_unsafe_recovery_that_has_reached_an_empty_disk_can_be_repeated() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.make_leader("s0c");
    cluster.fault(Fault::Kill, "s0c");
    cluster.unmount(&["s0a", "s0b"]);
    cluster.fault(Fault::Reboot, "s0c");
    let (status, place) = (cluster.wait_until_started(), cluster.local.config().find("s0c").unwrap().0);
    let mut half = UnsafeRecoveryPlan::plan(&status, place).unwrap();
    half.kept.truncate(2);
    cluster.local.remote().force_start(None, &status, &[], &[half]).unwrap();
    cluster.wait_until_waiting("s0c");
    let said = succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0c --accept-data-loss"));
    assert!(!said.contains("and without"), "{said}");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
}

/// The command has told the operator whose data it keeps. That node restarts without its volume before the command reaches it.
#[test]
fn an_unsafe_recovery_does_not_begin_without_the_log_that_it_has_named() {
    let cluster = Cluster::start(1);
    cluster.fault(Fault::Cut, "s0b");
    assert_eq!(cluster.ask("s0c", &["SET seat ada"]), ok());
    cluster.fault(Fault::Kill, "s0a");
    cluster.cut_power(&["s0c"]);
    cluster.cut_power(&["s0b"]);
    let status = cluster.wait_until(|status| {
        status.nodes().skip(1).all(|node| node.status.as_ref().is_some_and(|status| status.has_started()))
    });
    let plan = UnsafeRecoveryPlan::plan(&status, cluster.local.config().find("s0c").unwrap().0).unwrap();
    assert_eq!(plan.kept[0].id, "s0c");
    cluster.unmount(&["s0c"]);
    cluster.wait_until_waiting("s0c");
    let refusal = cluster.local.remote().force_start(None, &status, &[], &[plan]).unwrap_err().to_string();
    assert!(refusal.contains("its log is shorter"), "{refusal}");
    cluster.mount("s0c");
    cluster.wait_until_waiting("s0c");
    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0c --accept-data-loss"));
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}

#[test]
fn two_of_three_restart_without_the_third_only_after_a_confirmation() {
    let cluster = Cluster::start(1);
    let load = cluster.load();
    cluster.fault(Fault::Kill, "s0b");
    succeeds(Command::new("cp").arg("-r").arg(cluster.local.data_dir("s0b")).arg(cluster.aside("s0b")));
    cluster.fault(Fault::Reboot, "s0b");
    cluster.wait_until(ClusterStatus::is_healthy);

    cluster.fault(Fault::Kill, "s0a");
    for (seat, ids) in [("one", &["s0b"][..]), ("two", &["s0c"]), ("three", &["s0b", "s0c"])] {
        assert_eq!(cluster.ask("s0c", &[format!("SET seat {seat}")]), ok());
        cluster.cut_power(ids);
        cluster.confirm_without("s0a");
        assert_eq!(cluster.ask("s0b", &["GET seat"]), text(seat));
    }
    // One of the two disks knows of none of those writes, so no statement would be true.
    cluster.fault(Fault::Kill, "s0c");
    cluster.mount("s0b");
    cluster.fault(Fault::Reboot, "s0c");
    assert!(cluster.wait_until_waiting("s0b").contains("waiting for s0a"));
    cluster.fault(Fault::Reboot, "s0a");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("three"));
    cluster.make_leader("s0a");
    cluster.audit(load);
}

#[test]
fn five_bear_a_power_cut_with_one_missing_after_a_confirmation() {
    let cluster = Cluster::start_like(Spec { replicas: Some(5), ..Spec::default() }, 1);
    cluster.fault(Fault::Kill, "s0a");
    assert_eq!(cluster.ask("s0c", &["SET seat ada"]), ok());
    cluster.cut_power(&["s0b", "s0c", "s0d", "s0e"]);
    cluster.confirm_without("s0a");
    assert_eq!(cluster.ask("s0e", &["GET seat"]), text("ada"));
}

/// The command goes on to the next replica once it has the answer, and would leave this one behind if it came back without.
#[test]
#[cfg(target_os = "linux")]
fn a_node_does_not_answer_with_an_origin_that_it_has_not_saved() {
    use std::io::{Read, Write};

    let cluster = crate::stalls::start();
    let reinitialize = |origin: u8| {
        let mut stream = std::net::TcpStream::connect(cluster.node("s0a").http.to_connect()).unwrap();
        write!(stream, "POST /reinitialize/{origin} HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).map(|_| response).unwrap()
    };
    cluster.unmount(&SHARD);
    cluster.wait_until_started();
    let hang = crate::stalls::Hang::new(&cluster, "s0a", "");
    std::thread::scope(|scope| {
        let answer = scope.spawn(|| reinitialize(7));
        eventually("the save to stall", || cluster.log("s0a").contains("its log has stalled"));
        let has_answered = answer.is_finished();
        drop(hang);
        assert!(!has_answered);
        assert!(answer.join().unwrap().ends_with("07"));
    });
    cluster.fault(Fault::Reboot, "s0a");
    cluster.wait_until_started();
    assert!(reinitialize(8).ends_with("07"));
}
