//! An operator changes a data folder, or the config that goes with it, at the wrong time.

use std::fs;
use std::process::Command;

use skein_cluster::{ClusterStatus, Fault, Role, Spec};

use crate::harness::{Cluster, SKEIN, eventually, fails_saying, ok, skein, succeeds, text};

const SHARD: [&str; 3] = ["s0a", "s0b", "s0c"];

impl Cluster {
    /// Sets `seat` to ada, and starts the shard again on empty folders.
    fn with_stand_ins() -> Self {
        let cluster = Self::start(1);
        assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
        cluster.unmount(&SHARD);
        cluster.wait_until_started();
        succeeds(&mut skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss"));
        cluster.wait_until(ClusterStatus::is_healthy);
        cluster
    }

    fn wait_until_status_says(&self, words: &str) {
        eventually(words, || succeeds(&mut skein(self.local.dir(), "status")).contains(words));
    }
}

/// To a running process, the two renames are what a late `mount` is.
#[test]
fn volumes_that_are_mounted_under_running_nodes_are_not_written_to() {
    let cluster = Cluster::with_stand_ins();
    for id in SHARD {
        let data = cluster.local.data_dir(id);
        fs::rename(&data, data.with_extension("hidden")).unwrap();
        fs::rename(cluster.aside(id), data).unwrap();
    }
    let manifests = || SHARD.map(|id| fs::read(cluster.local.data_dir(id).join("store/manifest")).unwrap());
    let real = manifests();
    // Enough for new segments and tables.
    let value = || std::iter::repeat_with(fastrand::alphanumeric).take(100_000).collect::<String>();
    (0..100).for_each(|key| assert_eq!(cluster.ask("s0a", &[format!("SET {key} {}", value())]), ok()));
    assert!(manifests() == real, "a stand-in has listed its tables in the real folder");
    for id in SHARD {
        cluster.wait_until_status_says(&format!("{id} does not run on the folder that is now at"));
    }
    SHARD.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    SHARD.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
    assert!(SHARD.iter().all(|id| !cluster.local.data_dir(id).join("quarantine").exists()));
}

#[test]
fn a_stand_in_that_still_runs_is_no_follower_of_the_real_folders() {
    let cluster = Cluster::with_stand_ins();
    let dir = cluster.local.dir();
    fails_saying(&mut skein(dir, "bootstrap --lost-shard 0 --accept-data-loss"), "shard 0 serves");
    cluster.mount("s0a");
    cluster.mount("s0b");
    cluster.confirm_without("s0c");
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
    let is_reported = |status: &ClusterStatus| {
        let stand_in = &status.shards[0].nodes[2];
        assert!(!status.is_healthy());
        stand_in.role == Some(Role::Recovering)
            && stand_in.problem.as_ref().is_some_and(|problem| problem.contains("another initialization"))
    };
    cluster.wait_until(is_reported);
    eventually("the stand-in to notice", || cluster.get("s0c", "/health").0 == 503);
    cluster.wait_until(is_reported);
    assert_eq!(["s0a", "s0c"].map(|id| cluster.get(id, "/health").0), [200, 503]);
}

#[test]
fn a_node_refuses_a_config_in_which_its_shard_or_its_place_has_changed() {
    let cluster = Cluster::start(2);
    let key = cluster.key(1, "seat");
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} ada")]), ok());
    cluster.wait_for_origin_notes();
    cluster.local.stop().unwrap();

    let path = cluster.local.dir().join("cluster.toml");
    let config = fs::read_to_string(&path).unwrap();
    let one_shard = &config[..config.rfind("[[shards]]").unwrap()];
    let reordered = config.replace("s0a", "first").replace("s0b", "s0a").replace("first", "s0b");
    for (refusals, edited) in (1..).zip([one_shard, &reordered]) {
        fs::write(&path, edited).unwrap();
        // It may have ended before this returns.
        drop(cluster.local.fault(Fault::Reboot, "s0a"));
        eventually("the node to end", || cluster.local.pid("s0a").is_none());
        assert_eq!(cluster.log("s0a").matches("put back the cluster.toml").count(), refusals);
    }
    fs::write(&path, config).unwrap();
    cluster.local.start().unwrap();
    assert_eq!(cluster.ask("s0a", &[format!("GET {key}")]), text("ada"));
}

#[test]
fn a_note_that_cannot_be_read_does_not_pass_for_a_missing_one() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    cluster.local.stop().unwrap();
    for name in ["place.note", "order.note", "moves.note"] {
        let note = cluster.local.data_dir("s0a").join(name);
        drop(fs::remove_file(&note));
        // No read gets through this, though a write would replace it.
        std::os::unix::fs::symlink(name, &note).unwrap();
        drop(cluster.local.fault(Fault::Restart, "s0a"));
        eventually("the node to end", || cluster.local.pid("s0a").is_none());
        assert!(cluster.log("s0a").contains(name));
        fs::remove_file(&note).unwrap();
    }
    cluster.local.start().unwrap();
}

#[test]
fn a_node_refuses_a_config_in_which_other_shards_have_changed_places() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 3);
    cluster.wait_for_origin_notes();
    cluster.fault(Fault::Kill, "s0a");
    let path = cluster.local.config_path();
    let config = fs::read_to_string(&path).unwrap();
    let mut swapped = cluster.local.config().clone();
    swapped.shards.swap(1, 2);
    // Without founders, only the node's folder can tell.
    let mut unnamed = swapped.clone();
    unnamed.shards.iter_mut().for_each(|shard| (shard.origin, shard.founders) = Default::default());
    for (edited, refusal) in [(swapped, "the order of the shards"), (unnamed, "with s1a at another position")]
    {
        fs::write(&path, toml::to_string(&edited).unwrap()).unwrap();
        // It may have ended before this returns.
        drop(cluster.local.fault(Fault::Reboot, "s0a"));
        eventually("the node to end", || cluster.local.pid("s0a").is_none());
        assert!(cluster.log("s0a").contains(refusal));
    }

    fs::write(&path, config).unwrap();
    cluster.local.start().unwrap();
    assert_eq!(cluster.ask("s0a", &[format!("SET {} ada", cluster.key(1, "seat"))]), ok());
}

/// On another host its ports would be free, so this is all that would stop it.
#[test]
fn a_node_does_not_start_while_another_process_answers_in_its_name() {
    let cluster = Cluster::start(1);
    let mut twin = Command::new(SKEIN);
    twin.args(["node", "--id", "s0a", "--config"]).arg(cluster.local.dir().join("cluster.toml"));
    fails_saying(twin.arg("--data").arg(cluster.aside("twin")), "s0a already runs at");
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
}

#[test]
fn the_status_shows_that_verdicts_are_not_checked() {
    let cluster = Cluster::start(1);
    fs::write(cluster.local.data_dir("s0b").join("force-apply"), "all\n").unwrap();
    cluster.fault(Fault::Reboot, "s0b");
    cluster.wait_until_status_says("s0b has the check for verdict mismatches turned off");
}
