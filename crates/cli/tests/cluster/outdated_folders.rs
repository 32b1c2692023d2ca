//! An operator's folder may have missed a change, or hold half of an interrupted one.

use std::fs;

use skein_cluster::{ClusterStatus, Fault, LocalCluster, Ports, Spec};

use crate::harness::{Cluster, skein, succeeds};

#[test]
fn the_status_follows_successors_that_its_folder_lacks() {
    let cluster = Cluster::start(1);
    let copy = cluster.scratch.path().join("copy");
    fs::create_dir(&copy).unwrap();
    fs::copy(cluster.local.config_path(), copy.join("cluster.toml")).unwrap();
    for id in ["s0b", "s0c"] {
        succeeds(&mut skein(cluster.local.dir(), &format!("replace {id}")));
        cluster.fault(Fault::Kill, id);
    }
    let said = succeeds(&mut skein(&copy, "status"));
    assert!(said.contains("has replaced s0b") && said.contains("has replaced s0c"), "{said}");
}

#[test]
fn a_cluster_starts_after_an_addition_that_did_not_get_to_its_keys() {
    let mut cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1);
    let obstacle = cluster.local.dir().join("keys/node-s1b.pem");
    fs::create_dir(&obstacle).unwrap();
    assert!(!skein(cluster.local.dir(), "add-shard").output().unwrap().status.success());
    fs::remove_dir(obstacle).unwrap();
    cluster.local.stop().unwrap();
    succeeds(&mut skein(cluster.local.dir(), "up --detach"));
    cluster.resize("add-shard");
    assert_eq!(cluster.wait_until(ClusterStatus::is_healthy).shards.len(), 2);
}

#[test]
fn a_repeated_replacement_starts_its_successor() {
    let mut cluster = Cluster::start(1);
    cluster.fault(Fault::Kill, "s0b");
    cluster.local = cluster.local.replace("s0b", None).unwrap();
    let successor = cluster.ids()[1];
    cluster.fault(Fault::Kill, successor);
    let mut repeat = skein(cluster.local.dir(), "replace s0b").spawn().unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert!(repeat.wait().unwrap().success());
}

#[test]
fn a_locked_cluster_is_made_over_the_keys_of_an_interrupted_attempt() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(3).unwrap());
    let spec = Spec { locked: true, shards: Some(1), port: Some(ports.first()), ..Spec::default() };
    fs::remove_file(LocalCluster::create(&dir, &spec).unwrap().config_path()).unwrap();
    let cluster = Cluster::adopt(LocalCluster::create(&dir, &spec).unwrap(), ports, dir);
    cluster.local.start().unwrap();

    // Once it has data, its keys are safe.
    cluster.local.stop().unwrap();
    let key = || fs::read(cluster.local.dir().join("authority.key")).unwrap();
    let before = key();
    fs::remove_file(cluster.local.config_path()).unwrap();
    assert!(LocalCluster::create(cluster.local.dir(), &spec).is_err());
    assert_eq!(key(), before);
}

#[test]
fn a_repeat_waits_while_the_nodes_of_a_killed_command_are_stopped() {
    let cluster = Cluster::start(1);
    let guard = cluster.local.guard().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| drop(guard));
        cluster.wait_until_logged("s0a", &["stopping"]);
        assert!(!LocalCluster::create(cluster.local.dir(), &Spec::default()).unwrap().is_running());
    });
}
