//! `skein heal` on a cluster of this machine. [`spares`] has deployments.

mod balance;
pub mod spares;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use skein_client::Client;
use skein_cluster::{ClusterStatus, Fault, Host, LocalCluster, Spec, Start, add_successor};

use crate::deployment::Server;
use crate::harness::{Cluster, SKEIN, commit_on, eventually, fails_saying, ok, skein, succeeds, text};

pub struct Healer {
    process: Server,
    log: PathBuf,
}

impl Healer {
    /// `command` names the cluster. Its files go into `dir`.
    fn start(mut command: Command, dir: &Path, spares: &str) -> Self {
        let [list, log] = ["spares", "healer"].map(|name| dir.join(format!("{name}-{}", fastrand::u64(..))));
        fs::write(&list, spares).unwrap();
        command.args(["--after", "1s", "--spares"]).arg(list).stderr(File::create(&log).unwrap());
        Self { process: Server(command.spawn().unwrap()), log }
    }

    pub fn of(cluster: &Cluster, words: &str) -> Self {
        Self::start(skein(cluster.local.dir(), words), cluster.scratch.path(), "localhost")
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub fn wait_for(&self, words: &str) {
        eventually(words, || self.said().contains(words));
    }
}

impl Drop for Healer {
    fn drop(&mut self) {
        eprintln!("a healer said:\n{}", self.said());
    }
}

impl Cluster {
    /// The ids of the successors in its folder, which it then knows too.
    fn successors(&mut self) -> Vec<String> {
        self.local = LocalCluster::open(self.local.dir()).unwrap().with_program(SKEIN);
        self.local
            .config()
            .nodes()
            .filter(|(_, node)| node.generation > 0)
            .map(|(_, node)| node.id.clone())
            .collect()
    }

    pub fn wait_until_replaced(&mut self, id: &str) {
        eventually("a successor", || self.successors().iter().any(|new| new[..3] == id[..3] && new != id));
        self.wait_until(is_healed);
    }
}

fn is_healed(status: &ClusterStatus) -> bool {
    status.is_healthy() && status.shards.iter().all(|shard| shard.claimed().is_none())
}

#[test]
fn two_healers_replace_each_destroyed_server_once_under_load() {
    let mut cluster = Cluster::start(2);
    let (load, healers) = (cluster.load(), [(); 2].map(|()| Healer::of(&cluster, "heal")));
    for id in ["s0a", "s0b", "s0c"] {
        cluster.fault(Fault::Kill, id);
        cluster.fault(Fault::Wipe, id);
        cluster.wait_until_replaced(id);
        load.follow(cluster.local.config());
        commit_on(&load);
    }
    cluster.audit(load);
    let (_, targets) = cluster.get("s1a", "/targets");
    assert!(
        cluster.local.config().nodes().all(|(_, node)| targets.contains(&node.http.to_string())),
        "{targets}"
    );
    assert_eq!(healers.iter().map(Healer::said).collect::<String>().matches(": replacing ").count(), 3);
}

#[test]
fn a_client_finds_a_shard_whose_servers_were_all_replaced_while_it_was_idle() {
    let mut cluster = Cluster::start(2);
    let (runtime, key) = (tokio::runtime::Runtime::new().unwrap(), cluster.key(1, "seats"));
    let client = runtime.block_on(Client::connect([cluster.node("s0a").client.to_string()])).unwrap();
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} 7")]), ok());
    let _healer = Healer::of(&cluster, "heal");
    for id in ["s1a", "s1b", "s1c"] {
        cluster.fault(Fault::Kill, id);
        cluster.wait_until_replaced(id);
    }
    let mut read = None;
    eventually("the client to find the shard", || {
        read = runtime.block_on(client.get(&key)).ok();
        read.is_some()
    });
    assert_eq!(read.flatten().as_deref(), Some(&b"7"[..]));
}

#[test]
fn a_server_that_comes_back_after_it_was_replaced_ends() {
    let mut cluster = Cluster::start(2);
    let (load, _healer, before) = (cluster.load(), Healer::of(&cluster, "heal"), cluster.local.clone());
    let [paused, killed] = [0, 1].map(|shard| cluster.replicas(shard)[0].clone());
    cluster.fault(Fault::Pause, &paused);
    cluster.fault(Fault::Kill, &killed);
    eventually("both successors", || cluster.successors().len() == 2);
    cluster.wait_until(is_healed);
    // The clients still know only the old servers.
    before.fault(Fault::Resume, &paused).unwrap();
    before.fault(Fault::Restart, &killed).ok();
    for id in [paused, killed] {
        eventually("the old server to end", || before.pid(&id).is_none());
        cluster.wait_until_logged(&id, &["replaced"]);
    }
    load.follow(cluster.local.config());
    cluster.audit(load);
}

#[test]
fn a_shard_that_needs_an_operator_is_left_to_one() {
    let mut cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1);
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    cluster.fault(Fault::Kill, "s0c");
    cluster.fault(Fault::Reboot, "s0b");
    let healer = Healer::of(&cluster, "heal");
    healer.wait_for("s0c stays silent, and is not replaced yet");
    assert!(
        cluster.wait_until_waiting("s0b").contains("confirm-not-restored") && cluster.successors().is_empty()
    );
    succeeds(&mut skein(cluster.local.dir(), "confirm-not-restored 0"));
    cluster.wait_until_replaced("s0c");
    let successor = cluster.successors().remove(0);
    assert_eq!(cluster.ask(&successor, &["GET seat"]), text("ann"));
}

#[test]
fn a_healer_waits_out_an_outage_and_keeps_to_its_rate() {
    let mut cluster = Cluster::start(3);
    ["s0c", "s1c", "s2c"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let healer = Healer::of(&cluster, "heal --per-hour 1");
    healer.wait_for("s2c stays silent, and is not replaced yet: a third or more of the servers are silent");
    assert!(cluster.successors().is_empty());
    cluster.fault(Fault::Restart, "s2c");
    healer.wait_for("--per-hour");
    drop(healer);
    Healer::of(&cluster, "heal --per-hour 1").wait_for("--per-hour");
    assert_eq!(cluster.successors().len(), 1);
}

#[test]
fn successors_that_were_replaced_in_turn_count_against_the_rate_of_the_next_healer() {
    let (mut cluster, mut id) = (Cluster::start(1), "s0c".to_owned());
    let healer = Healer::of(&cluster, "heal --per-hour 2");
    for _ in 0..2 {
        cluster.fault(Fault::Kill, &id);
        cluster.wait_until_replaced(&id);
        id = cluster.successors().remove(0);
    }
    drop(healer);
    cluster.fault(Fault::Kill, &id);
    Healer::of(&cluster, "heal --per-hour 2").wait_for("--per-hour");
    assert_eq!(cluster.successors(), [id]);
}

#[test]
fn a_leader_refuses_a_healer_until_all_its_other_replicas_are_sound() {
    let mut cluster = Cluster::start_like(Spec { replicas: Some(5), ..Spec::default() }, 1);
    // The healer still reaches a node that is cut off, and finds nothing wrong with it.
    cluster.fault(Fault::Cut, "s0d");
    cluster.fault(Fault::Kill, "s0e");
    let healer = Healer::of(&cluster, "heal");
    healer.wait_for("s0d is not sound, so the shard may need the disk of s0e");
    assert!(cluster.successors().is_empty());
    cluster.fault(Fault::Heal, "s0d");
    cluster.wait_until_replaced("s0e");
    assert_eq!(cluster.successors().len(), 1);
}

#[test]
fn two_dead_servers_of_five_are_replaced_in_turn() {
    let mut cluster = Cluster::start_like(Spec { replicas: Some(5), ..Spec::default() }, 1);
    let load = cluster.load();
    ["s0d", "s0e"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let _healer = Healer::of(&cluster, "heal");
    eventually("both successors", || cluster.successors().len() == 2);
    load.follow(cluster.local.config());
    cluster.audit(load);
}

/// Two disks of three are gone, so the shard must wait for an operator.
#[test]
fn a_second_disk_that_is_lost_before_the_successor_has_copied_needs_a_forced_recovery() {
    let mut cluster = Cluster::start(1);
    cluster.fault(Fault::Kill, "s0c");
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    cluster.fault(Fault::Pause, "s0b");
    cluster.local.replace("s0c", None).unwrap();
    let successor = cluster.successors().remove(0);
    [Fault::Kill, Fault::Wipe, Fault::Restart].into_iter().for_each(|fault| cluster.fault(fault, "s0b"));
    assert!(cluster.wait_until_waiting(&successor).contains("unsafe-recover"));
    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0a --accept-data-loss"));
    cluster.wait_until(is_healed);
    assert_eq!(cluster.ask(&successor, &["GET seat"]), text("ann"));
}

#[test]
fn a_healer_that_reaches_no_node_at_its_start_fails() {
    let cluster = Cluster::start(1);
    cluster.local.stop().unwrap();
    let mut healer = Healer::of(&cluster, "heal");
    eventually("its end", || healer.process.0.try_wait().unwrap().is_some_and(|end| !end.success()));
    assert!(healer.said().contains("reaches no node"));
}

#[test]
fn an_added_shard_does_not_take_the_ports_of_a_successor_that_its_folder_has_missed() {
    let cluster = Cluster::start(1);
    let copy = cluster.scratch.path();
    fs::copy(cluster.local.config_path(), copy.join("cluster.toml")).unwrap();
    let (host, place) =
        (Host { name: "127.0.0.1".into(), zone: None }, cluster.local.config().find("s0c").unwrap().0);
    let successor = add_successor(copy, "s0c", &host, None, Start::InPlace).unwrap();
    cluster.local.remote().claim(&cluster.wait_until(is_healed), place, &successor, None).unwrap();
    succeeds(&mut skein(cluster.local.dir(), "add-shard"));
    let mut config = LocalCluster::open(cluster.local.dir()).unwrap().config().clone();
    config.learn_successor(place, &successor);
    config.validate().unwrap();
}

#[test]
fn cancelling_a_learner_closes_the_claim_of_an_interrupted_promotion() {
    let mut cluster = Cluster::start(1);
    succeeds(&mut skein(cluster.local.dir(), "replace s0c --no-promote"));
    assert!(cluster.successors().is_empty());
    let (config, status) = (cluster.local.config(), cluster.wait_until(is_healed));
    let place = config.find("s0c").unwrap().0;
    cluster.local.remote().claim(&status, place, config.learner(place).unwrap(), None).unwrap();
    Healer::of(&cluster, "heal").wait_for("finish or cancel that");
    succeeds(&mut skein(cluster.local.dir(), "replace s0c --cancel"));
    assert_eq!(cluster.wait_until(is_healed).shards[0].succession().version, 2);
}

#[test]
fn wrong_arguments_are_refused_at_once() {
    let cluster = Cluster::start(1);
    let list = cluster.scratch.path().join("spares");
    fails_saying(skein(cluster.local.dir(), "heal").arg("--spares").arg(&list), "cannot read");
    for (words, lines, advice) in [
        ("heal", "# none", "lists no spare"),
        ("heal", "localhost\ndb9.invalid", "line 2"),
        ("heal --after 0s", "localhost", "at least 1s"),
        ("heal --at-once 0", "localhost", "--at-once"),
    ] {
        fs::write(&list, lines).unwrap();
        fails_saying(skein(cluster.local.dir(), words).arg("--spares").arg(&list), advice);
    }
}
