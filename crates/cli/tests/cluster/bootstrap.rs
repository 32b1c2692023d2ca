//! Plain `skein bootstrap` finishes a first bootstrap, and never starts a shard a second time.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Error, Fault, NodeReport, RemoteCluster, Spec};

use crate::harness::{Cluster, eventually, fails_saying, ok, skein, succeeds, text};

const SECOND_SHARD: [&str; 3] = ["s1a", "s1b", "s1c"];

impl Cluster {
    /// A cluster, and a copy of its folder from before its first start.
    fn with_early_copy(shards: u16) -> (Self, PathBuf) {
        let cluster = Self::start_after(Spec::default(), shards, |local, scratch| {
            disk::copy(local.dir(), &scratch.join("early")).unwrap();
            local
        });
        let early = cluster.scratch.path().join("early");
        (cluster, early)
    }

    /// Leaves every node running on an empty folder, as before the first bootstrap.
    fn make_new(&self) {
        for fault in [Fault::Kill, Fault::Wipe, Fault::Restart] {
            self.ids().into_iter().for_each(|id| self.fault(fault, id));
        }
        self.wait_until_started();
    }

    pub fn wait_until_started(&self) -> ClusterStatus {
        self.wait_until(|status| {
            status.nodes().all(|node| node.status.as_ref().is_some_and(|status| status.has_started()))
        })
    }

    /// Makes a request of the bootstrap's by hand, and returns the response once the node has made up its mind.
    fn post(&self, id: &str, path: &str) -> String {
        let mut response = String::new();
        eventually("a final answer", || {
            let mut stream = TcpStream::connect(self.node(id).http.to_connect()).unwrap();
            write!(stream, "POST {path} HTTP/1.0\r\n\r\n").unwrap();
            response.clear();
            stream.read_to_string(&mut response).unwrap();
            !response.contains(" 503 ")
        });
        response
    }

    fn post_to_each(&self, ids: &[&str], path: &str) {
        ids.iter().for_each(|id| assert!(self.post(id, path).contains(" 200 ")));
    }

    /// Restarts a node on the other of its two folders. That is an empty one at first.
    fn change_folder(&self, id: &str) {
        let (data, other) = (self.local.data_dir(id), self.scratch.path().join(format!("{id}.other")));
        let moving = self.scratch.path().join("moving");
        self.fault(Fault::Kill, id);
        fs::create_dir_all(&other).unwrap();
        for (from, to) in [(&data, &moving), (&other, &data), (&moving, &other)] {
            fs::rename(from, to).unwrap();
        }
        self.fault(Fault::Restart, id);
    }

    /// Waits until all nodes have started, and node `id` says that it has an origin.
    fn wait_for_origin(&self, id: &str) -> ClusterStatus {
        let place = self.local.config().find(id).unwrap().0;
        self.wait_until(|status| {
            status.nodes().all(|node| node.status.as_ref().is_some_and(|status| status.has_started()))
                && status.node(place).status.as_ref().is_some_and(|status| status.origin.is_some())
        })
    }

    fn assert_uninitialized(&self, ids: &[&str]) {
        let status = self.wait_until_started();
        let mut nodes = status.nodes().filter(|node| ids.contains(&node.id.as_str()));
        assert!(nodes.all(|node| node.status.as_ref().unwrap().origin.is_none()));
    }
}

#[test]
fn an_early_copy_of_the_folder_does_not_replace_a_live_shard() {
    let (cluster, early) = Cluster::with_early_copy(2);
    let key = cluster.key(1, "seat");
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} ada")]), ok());
    cluster.unmount(&SECOND_SHARD);
    fails_saying(&mut skein(&early, "bootstrap"), "most data folders of shard 1 are empty");

    // The nodes do not rely on the command's having looked.
    for id in SECOND_SHARD {
        assert!(cluster.post(id, "/enroll").contains("this cluster is not new"));
        assert!(cluster.post(id, "/initialize/1").contains("409"));
    }
    cluster.assert_uninitialized(&SECOND_SHARD);
    SECOND_SHARD.into_iter().for_each(|id| cluster.mount(id));
    assert_eq!(cluster.ask("s0a", &[format!("GET {key}")]), text("ada"));
}

/// No node can tell.
#[test]
fn an_early_copy_of_the_folder_does_not_start_a_cluster_whose_volumes_are_all_missing() {
    let (cluster, early) = Cluster::with_early_copy(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let (ids, dir) = (cluster.ids(), cluster.local.dir());
    cluster.unmount(&ids);
    fails_saying(&mut skein(&early, "bootstrap"), "may have served");
    // Nor does its marker, when a backup brings that back into the original folder.
    fs::copy(early.join("uninitialized"), dir.join("uninitialized")).unwrap();
    fails_saying(&mut skein(dir, "bootstrap"), "may have served");
    cluster.assert_uninitialized(&ids);
    ids.iter().for_each(|id| cluster.mount(id));
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
}

/// A bootstrap that is interrupted before its last step leaves the marker, and shards that serve.
#[test]
fn the_marker_of_an_unfinished_bootstrap_does_not_start_the_cluster_twice() {
    let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
        fs::hard_link(local.dir().join("uninitialized"), scratch.join("marker")).unwrap();
        local
    });
    fs::rename(cluster.scratch.path().join("marker"), cluster.local.dir().join("uninitialized")).unwrap();
    cluster.make_new();
    fails_saying(&mut skein(cluster.local.dir(), "bootstrap"), "may have served");
    cluster.assert_uninitialized(&cluster.ids());
}

/// No other shard can tell, but the folders themselves can.
#[test]
fn a_lone_shard_whose_logs_are_all_in_quarantine_is_not_new() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.wait_for_origin_notes();
    let ids = cluster.ids();
    ids.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    ids.iter().for_each(|id| fs::write(cluster.local.data_dir(id).join("rebuild"), "").unwrap());
    ids.iter().for_each(|id| cluster.fault(Fault::Restart, id));
    fails_saying(&mut skein(&early, "bootstrap"), "initialized already");
    assert!(cluster.post("s0a", "/enroll").contains("this cluster is not new"));
    cluster.assert_uninitialized(&ids);
}

#[test]
fn a_first_bootstrap_that_is_interrupted_at_any_step_can_be_finished() {
    let (cluster, early) = Cluster::with_early_copy(2);
    let (ids, again) = (cluster.ids(), cluster.scratch.path().join("again"));
    let steps: Vec<_> =
        ["/enroll", "/initialize/7"].iter().flat_map(|path| ids.iter().map(move |id| (id, path))).collect();
    // Two disks of the first shard wait beside the third, until that is initialized too or an operator confirms them.
    for (done, confirms) in (1..=steps.len()).map(|done| (done, false)).chain([(ids.len() + 2, true)]) {
        cluster.make_new();
        steps[..done].iter().for_each(|(id, path)| assert!(cluster.post(id, path).contains(" 200 ")));
        if confirms {
            cluster.confirm_without("s0c");
            cluster.wait_until(|status| status.shards[0].nodes.iter().all(NodeReport::is_active));
        }
        let has_served = confirms || done >= ids.len() + 3;
        if has_served {
            // The first shard goes ahead, and even takes writes.
            assert_eq!(cluster.ask("s0a", &[format!("SET {} ada", cluster.key(0, "seat"))]), ok());
        }
        ids.iter().for_each(|id| cluster.fault(Fault::Restart, id));
        disk::copy(&early, &again).unwrap();
        // Until every node is enrolled, only the original folder shows that the cluster is new.
        let flag = if done < ids.len() { " --accept-data-loss" } else { "" };
        succeeds(&mut skein(&again, &format!("bootstrap --wait 120s{flag}")));
        assert_eq!(cluster.ask("s0a", &[format!("SET {} ada", cluster.key(1, "seat"))]), ok());
        if has_served {
            assert_eq!(cluster.ask("s0c", &[format!("GET {}", cluster.key(0, "seat"))]), text("ada"));
        }
    }
}

/// The interrupted one passed over `s0a`, whose volume was not mounted then.
#[test]
fn a_bootstrap_goes_on_with_an_origin_that_only_a_later_replica_has() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.make_new();
    cluster.ids().iter().for_each(|id| assert!(cluster.post(id, "/enroll").contains(" 200 ")));
    assert!(cluster.post("s0b", "/initialize/7").ends_with("07"));
    // A node publishes its status a moment after it has answered.
    cluster.wait_until(|status| status.nodes().flat_map(|node| &node.status).any(|it| it.was_initialized));
    succeeds(&mut skein(&early, "bootstrap --wait 120s"));
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
}

/// The bootstrap passes the first replica's origin on, and would give that replica another if it came back without.
#[test]
#[cfg(target_os = "linux")]
fn a_node_does_not_answer_with_an_origin_that_it_has_not_saved() {
    let cluster = crate::stalls::start();
    cluster.make_new();
    cluster.ids().iter().for_each(|id| assert!(cluster.post(id, "/enroll").contains(" 200 ")));
    let hang = crate::stalls::Hang::new(&cluster, "s0a", "");
    std::thread::scope(|scope| {
        let answer = scope.spawn(|| cluster.post("s0a", "/initialize/7"));
        eventually("the save to stall", || cluster.log("s0a").contains("its log has stalled"));
        let has_answered = answer.is_finished();
        drop(hang);
        assert!(!has_answered);
        assert!(answer.join().unwrap().ends_with("07"));
    });
    cluster.fault(Fault::Restart, "s0a");
    cluster.wait_until_started();
    assert!(cluster.post("s0a", "/initialize/8").ends_with("07"));
}

/// A first bootstrap enrolls one folder of `s0b`. A second enrolls and initializes another, and a third finds the first again.
#[test]
fn interrupted_bootstraps_do_not_initialize_two_folders_of_a_node() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.make_new();
    cluster.post_to_each(&["s0a", "s0b"], "/enroll?6");
    cluster.unmount(&["s0b"]);
    cluster.wait_until_started();
    cluster.post_to_each(&["s0a", "s0b", "s0c"], "/enroll?7");
    cluster.post_to_each(&["s0a", "s0b"], "/initialize/7");
    cluster.mount("s0b");
    // It must fill its folder, so that its peers know the other to be out of date. That takes a confirmation.
    cluster.fault(Fault::Restart, "s0a");
    let remote = cluster.local.remote();
    assert!(!remote.bootstrap(&early, &cluster.wait_until_started(), false).unwrap());
    cluster.confirm_without("s0b");
    succeeds(&mut skein(&early, "bootstrap --wait 120s"));
    assert_eq!(cluster.ask("s0b", &["SET seat ada"]), ok());
}

/// The folders under the mount points were enrolled by a bootstrap that was interrupted. A later one has started the cluster.
#[test]
fn folders_that_an_abandoned_bootstrap_has_enrolled_do_not_replace_a_live_shard() {
    let (cluster, early) = Cluster::with_early_copy(2);
    cluster.make_new();
    SECOND_SHARD.iter().for_each(|id| assert!(cluster.post(id, "/enroll?6").contains(" 200 ")));
    cluster.unmount(&SECOND_SHARD);
    let again = cluster.scratch.path().join("again");
    disk::copy(&early, &again).unwrap();
    succeeds(&mut skein(&again, "bootstrap --wait 120s --accept-data-loss"));
    SECOND_SHARD.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    SECOND_SHARD.into_iter().for_each(|id| cluster.mount(id));
    fails_saying(&mut skein(&early, "bootstrap"), "most data folders of shard 1 are empty");
    cluster.assert_uninitialized(&SECOND_SHARD);
}

/// `s0b` is back on a folder from an earlier attempt when the second phase reaches it, and that is interrupted too.
#[test]
fn a_folder_that_is_changed_between_the_two_phases_is_not_initialized() {
    let (cluster, early) = Cluster::with_early_copy(1);
    let remote = cluster.local.remote();
    cluster.make_new();
    cluster.post_to_each(&["s0a", "s0b"], "/enroll?6");
    cluster.change_folder("s0b");
    cluster.post_to_each(&cluster.ids(), "/enroll?7");
    cluster.post_to_each(&["s0a"], "/initialize/7");
    let status = cluster.wait_for_origin("s0a");
    cluster.change_folder("s0b");
    cluster.wait_until_started();
    cluster.fault(Fault::Kill, "s0c");
    assert!(remote.bootstrap(&early, &status, false).is_err());

    cluster.change_folder("s0b");
    cluster.fault(Fault::Restart, "s0c");
    cluster.wait_until_started();
    cluster.fault(Fault::Cut, "s0c");
    assert!(!remote.bootstrap(&early, &cluster.wait_until_started(), false).unwrap());
    cluster.fault(Fault::Kill, "s0c");
    cluster.confirm_without("s0c");
    assert_eq!(cluster.ask("s0b", &["SET seat ada"]), ok());

    // Neither of the folders that run now has the write.
    cluster.fault(Fault::Kill, "s0a");
    cluster.change_folder("s0b");
    cluster.fault(Fault::Restart, "s0c");
    cluster.wait_until_waiting("s0b");
    cluster.wait_until_waiting("s0c");
    fails_saying(&mut skein(cluster.local.dir(), "confirm-not-restored 0"), "no majority of intact disks");
    cluster.fault(Fault::Restart, "s0a");
    cluster.change_folder("s0b");
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
}

/// Each of two attempts has initialized a folder of `s0a`. A third finds that of the first, and must not mix their folders elsewhere.
#[test]
fn a_shard_is_initialized_on_the_folders_of_one_attempt() {
    let (cluster, early) = Cluster::with_early_copy(2);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    cluster.post_to_each(&["s0a"], "/initialize/6");
    ["s0a", "s1b"].into_iter().for_each(|id| cluster.change_folder(id));
    cluster.post_to_each(&cluster.ids(), "/enroll?7");
    cluster.post_to_each(&["s0a", "s0b", "s0c", "s1a", "s1b"], "/initialize/7");
    ["s0a", "s1b"].into_iter().for_each(|id| cluster.change_folder(id));
    assert!(!cluster.local.remote().bootstrap(&early, &cluster.wait_for_origin("s1a"), false).unwrap());
    // A folder that was initialized would serve by now. This one must be filled, which takes a confirmation.
    cluster.confirm_without("s1b");
}

/// Neither of two simultaneous attempts was the last to enroll at every node.
#[test]
fn a_bootstrap_goes_on_although_another_has_enrolled_some_nodes_after_it() {
    let cluster = Cluster::start(1);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    cluster.post_to_each(&["s0b", "s0c"], "/enroll?7");
    cluster.post_to_each(&cluster.ids(), "/initialize/6");
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
}

/// Between the two phases another attempt has initialized `s0a`, and perhaps other folders of its peers. The test answers for `s0a`.
#[test]
fn a_bootstrap_that_was_overtaken_does_not_give_the_other_origin_to_its_own_folders() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.make_new();
    let stand_in = TcpListener::bind("127.0.0.1:0").unwrap();
    let (file, real) = (early.join("cluster.toml"), cluster.node("s0a").http.to_string());
    let config = fs::read_to_string(&file).unwrap();
    assert!(config.contains(&real));
    fs::write(file, config.replace(&real, &stand_in.local_addr().unwrap().to_string())).unwrap();
    std::thread::spawn(move || {
        for mut stream in stand_in.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n7").unwrap();
        }
    });
    let (remote, status) = (RemoteCluster::load(&early).unwrap(), cluster.wait_until_started());
    eventually("the second phase", || {
        let error = remote.bootstrap(&early, &status, true).expect_err("the folders were initialized");
        error.to_string().contains("enrolled by another bootstrap")
    });
    cluster.assert_uninitialized(&["s0b", "s0c"]);
}

/// An open bug: `journal/bugs/simultaneous-bootstraps-cannot-be-resumed.md`.
#[test]
#[should_panic(expected = "NotNew")]
fn simultaneous_bootstraps_that_are_both_interrupted_can_be_finished() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    cluster.post_to_each(&["s0a", "s0b"], "/enroll?7");
    cluster.post_to_each(&["s0a"], "/initialize/6");
    cluster.local.remote().bootstrap(&early, &cluster.wait_for_origin("s0a"), false).unwrap();
}

/// Another attempt was the last to enroll `s0a`, which is all that the interrupted one has initialized.
#[test]
fn a_bootstrap_goes_on_with_the_origin_of_a_replica_that_another_has_enrolled() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    cluster.post_to_each(&["s0a"], "/enroll?7");
    cluster.post_to_each(&["s0a"], "/initialize/6");
    assert!(!cluster.local.remote().bootstrap(&early, &cluster.wait_for_origin("s0a"), false).unwrap());
    assert!(cluster.post("s0b", "/initialize/6").ends_with("0000000000000006"));
    succeeds(&mut skein(&early, "bootstrap --wait 120s"));
}

/// The repeated command looked before `s0a` showed its origin. It must not stop there, since it may have enrolled distant shards anew.
#[test]
fn a_bootstrap_that_is_repeated_at_once_finishes_the_interrupted_one() {
    let (cluster, early) = Cluster::with_early_copy(1);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    let stale = cluster.wait_until_started();
    cluster.post_to_each(&["s0a"], "/initialize/6");
    cluster.wait_for_origin("s0a");
    eventually("the bootstrap", || cluster.local.remote().bootstrap(&early, &stale, true).is_ok());
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
}

/// Two attempts overlap, and each begins on its own folder of `s0a`. Both folders of `s1b` would get the origin of the first.
#[test]
fn a_resumed_bootstrap_does_not_give_another_origin_to_the_folders_of_one_that_was_overtaken() {
    let (cluster, early) = Cluster::with_early_copy(2);
    let change_folders = || {
        ["s0a", "s1b"].into_iter().for_each(|id| cluster.change_folder(id));
        cluster.wait_until_started();
    };
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    change_folders();
    cluster.post_to_each(&cluster.ids(), "/enroll?7");
    cluster.post_to_each(&["s0a"], "/initialize/7");
    change_folders();
    cluster.post_to_each(&["s0a", "s0b", "s0c", "s1a", "s1b"], "/initialize/6");
    change_folders();
    ["s0a", "s0b"].into_iter().for_each(|id| drop(cluster.wait_for_origin(id)));
    let resumed = cluster.local.remote().bootstrap(&early, &cluster.wait_for_origin("s1a"), false);
    assert!(matches!(resumed, Err(Error::NotNew { .. })), "{resumed:?}");
    cluster.assert_uninitialized(&["s1b", "s1c"]);
}

/// An attempt initializes `s0a` and is interrupted. Then `moved` change their folders, a second starts the cluster, and they change back.
fn resume_an_abandoned_bootstrap_beside_a_live_cluster(shards: u16, moved: &[&str]) {
    let (cluster, early) = Cluster::with_early_copy(shards);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    cluster.post_to_each(&["s0a"], "/initialize/6");
    moved.iter().for_each(|id| cluster.change_folder(id));
    cluster.post_to_each(&cluster.ids(), "/enroll?7");
    cluster.post_to_each(&cluster.ids(), "/initialize/7");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s1a", &[format!("SET {} ada", cluster.key(1, "seat"))]), ok());
    moved.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    moved.iter().for_each(|id| cluster.change_folder(id));
    let resumed = cluster.local.remote().bootstrap(&early, &cluster.wait_for_origin("s0a"), false);
    assert!(matches!(resumed, Err(Error::NotNew { .. })), "the shard was started again: {resumed:?}");
}

#[test]
fn an_abandoned_bootstrap_that_has_begun_does_not_replace_a_live_shard() {
    resume_an_abandoned_bootstrap_beside_a_live_cluster(2, &["s0a", "s1a", "s1b", "s1c"]);
}

#[test]
fn an_abandoned_bootstrap_does_not_replace_a_live_shard_if_the_first_is_missing_too() {
    resume_an_abandoned_bootstrap_beside_a_live_cluster(3, &["s0a", "s0b", "s0c", "s1a", "s1b", "s1c"]);
}

/// An open bug: `journal/bugs/two-bootstraps-that-have-both-begun.md`.
#[test]
#[should_panic(expected = "the shard was started again: Ok")]
fn an_abandoned_bootstrap_does_not_replace_a_live_shard_if_all_volumes_are_missing() {
    resume_an_abandoned_bootstrap_beside_a_live_cluster(2, &["s0a", "s0b", "s0c", "s1a", "s1b", "s1c"]);
}

/// A first command has started shard 0, and a second shard 1, with an origin of its own. Then `restarted` restart, and a third runs.
fn resume_a_bootstrap_twice(restarted: &[&str]) {
    let (cluster, early) = Cluster::with_early_copy(3);
    cluster.make_new();
    cluster.post_to_each(&cluster.ids(), "/enroll?6");
    cluster.post_to_each(&["s0a", "s0b", "s0c"], "/initialize/6");
    cluster.post_to_each(&SECOND_SHARD, "/initialize/9?6");
    assert_eq!(cluster.ask("s1a", &[format!("SET {} ada", cluster.key(1, "seat"))]), ok());
    cluster.wait_until(|status| status.shards[1].nodes.iter().all(NodeReport::is_active));
    for id in restarted {
        let note = || fs::read(cluster.local.data_dir(id).join("origin.note")).unwrap();
        eventually("the note of the origin", || !String::from_utf8_lossy(&note()).contains("enrolled"));
        cluster.fault(Fault::Restart, id);
    }
    let resumed = cluster.local.remote().bootstrap(&early, &cluster.wait_for_origin("s0a"), false);
    if resumed.is_err() {
        succeeds(&mut skein(&early, "bootstrap --lost-shard 2 --accept-data-loss"));
    }
    cluster.wait_until(ClusterStatus::is_healthy);
    succeeds(&mut skein(&early, "bootstrap --wait 120s"));
    assert_eq!(cluster.ask("s2a", &[format!("GET {}", cluster.key(1, "seat"))]), text("ada"));
    resumed.unwrap();
}

#[test]
fn a_bootstrap_that_is_interrupted_twice_can_be_finished() {
    resume_a_bootstrap_twice(&["s1a", "s1b"]);
}

/// An open bug: `journal/bugs/bootstrap-interrupted-twice-is-refused.md`.
#[test]
#[should_panic(expected = "NotNew")]
fn a_bootstrap_that_is_interrupted_twice_can_be_finished_after_a_whole_shard_has_restarted() {
    resume_a_bootstrap_twice(&SECOND_SHARD);
}
