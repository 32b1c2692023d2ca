//! Replacing a server that is alive: its successor copies as a learner, and is promoted afterwards.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{
    ClusterStatus, Config, Fault, LearnerState, LocalCluster, NodeReport, Ports, RemoteCluster, Spec,
    promote_learner,
};

use crate::harness::{
    Cluster, SKEIN, TIMEOUT, commit_on, eventually, fails_saying, ok, printed, skein, succeeds, text,
};

impl Cluster {
    /// Reads the folder again, and returns the handle from before.
    pub fn reopen(&mut self) -> LocalCluster {
        let reopened = LocalCluster::open(self.local.dir()).unwrap().with_program(SKEIN);
        std::mem::replace(&mut self.local, reopened)
    }

    /// Returns the id of a learner for node `id` that has caught up.
    fn add_learner(&mut self, id: &str) -> String {
        succeeds(&mut skein(self.local.dir(), &format!("replace {id} --no-promote")));
        self.reopen();
        self.local.config().learners.last().unwrap().node.id.clone()
    }

    /// Returns a new folder with the config as it is now, like that of a real deployment.
    fn copy_config(&self, name: &str) -> PathBuf {
        let dir = self.scratch.path().join(name);
        fs::create_dir(&dir).unwrap();
        fs::copy(self.local.config_path(), dir.join("cluster.toml")).unwrap();
        dir
    }

    /// Writes far more than the log that is kept, so that a learner needs a snapshot.
    fn fill(&self) {
        let value = "x".repeat(20_000);
        for batch in 0..20 {
            let commands: Vec<_> = (0..20).map(|at| format!("SET page:{batch}:{at} {value}")).collect();
            assert_eq!(self.ask("s0a", &commands), ok());
        }
    }
}

#[test]
fn a_leader_killed_while_a_learner_copies_costs_only_a_failover() {
    let mut cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1);
    cluster.fill();
    let [leader, old, other] = cluster.replicas(0);
    let learner = cluster.add_learner(&old);
    cluster.wait_until_logged(&learner, &["copied a snapshot"]);
    // With the learner held up, the shard has only the old server to make a majority with.
    cluster.fault(Fault::Pause, &learner);
    cluster.fault(Fault::Kill, &leader);
    assert_eq!(cluster.ask(&other, &["SET seat ada"]), ok());
    cluster.fault(Fault::Resume, &learner);

    // The old server's answer stands in for the dead leader's, and then the successor is the majority's second half.
    succeeds(&mut skein(cluster.local.dir(), &format!("replace {old}")));
    let before = cluster.reopen();
    eventually("the old server to end", || before.pid(&old).is_none());
    assert_eq!(cluster.ask(&learner, &["GETSET seat bob"]), text("ada"));
    assert!(!cluster.log(&learner).contains("attempt=2"), "it has copied twice");
    before.fault(Fault::Restart, &old).ok();
    eventually("the old server to end again", || before.pid(&old).is_none());
    assert!(before.log_tail(&old).contains("has been replaced"), "{}", before.log_tail(&old));
}

#[test]
fn under_load_leaders_are_killed_in_the_midst_of_handovers() {
    let mut cluster = Cluster::start(2);
    let load = cluster.load();
    // The first leader dies while the old server drains, and the second just as the successor takes over.
    for cue in ["promoted, and waiting", "taking over"] {
        let [leader, old, _] = cluster.replicas(0);
        let learner = cluster.add_learner(&old);
        let command =
            skein(cluster.local.dir(), &format!("replace {old}")).stdout(Stdio::piped()).spawn().unwrap();
        // This does not sleep, because taking over lasts only a few milliseconds.
        let began = Instant::now();
        while !cluster.log(&learner).contains("taking over")
            && !cluster.get(&learner, "/health").1.contains(cue)
        {
            assert!(began.elapsed() < TIMEOUT, "gave up waiting for {cue}");
        }
        cluster.fault(Fault::Kill, &leader);
        let output = command.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", printed(&output));
        cluster.reopen();
        load.follow(cluster.local.config());
        cluster.wait_until(ClusterStatus::is_serving);
        commit_on(&load);
        cluster.fault(Fault::Restart, &leader);
    }
    cluster.audit(load);
}

#[test]
fn a_replaced_server_answers_every_write_of_clients_that_keep_coming_back() {
    let mut cluster = Cluster::start_like(two_ms_apart(), 2);
    cluster.add_learner("s0b");
    check_that_every_write_is_answered(&mut cluster, &["replace s0b"]);
}

#[test]
fn so_does_one_that_is_replaced_at_once() {
    check_that_every_write_is_answered(&mut Cluster::start_like(two_ms_apart(), 2), &["replace s0b --now"]);
}

#[test]
fn so_does_one_that_is_replaced_by_force() {
    let mut cluster = Cluster::start_like(two_ms_apart(), 2);
    check_that_every_write_is_answered(&mut cluster, &["replace s0b --now --force"]);
}

pub fn two_ms_apart() -> Spec {
    Spec { delay: Some(Duration::from_millis(2)), ..Spec::default() }
}

/// One of the `attempts` must succeed.
pub fn check_that_every_write_is_answered(cluster: &mut Cluster, attempts: &[&str]) {
    let (key, address) = (cluster.key(1, "count"), cluster.node("s0b").client.clone());
    let (answered, is_over) = (AtomicI64::new(0), AtomicBool::new(false));
    let write = || -> std::io::Result<()> {
        let mut connection = Connection::open(&address, TIMEOUT)?;
        while !is_over.load(Relaxed) {
            connection.send(&vec![format!("INCR {key}"); 40])?;
            for _ in 0..40 {
                answered.fetch_add(matches!(connection.receive()?, Reply::Integer(_)).into(), Relaxed);
            }
        }
        Ok(())
    };
    let failures = std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| {
                while write().is_err() && !is_over.load(Relaxed) {
                    std::thread::sleep(Duration::from_millis(2));
                }
            });
        }
        let outputs = attempts.iter().map(|words| skein(cluster.local.dir(), words).output().unwrap());
        let failures = Vec::from_iter(outputs.take_while(|it| !it.status.success()).map(|it| printed(&it)));
        is_over.store(true, Relaxed);
        failures
    });
    cluster.reopen();
    assert!(failures.len() < attempts.len(), "{failures:?}");
    assert_eq!(cluster.ask("s1a", &[format!("INCRBY {key} 0")]), Reply::Integer(answered.into_inner()));
}

/// `None` if the kill has come too late, as it may on a busy machine.
fn kill_the_successor_while_s0b_drains() -> Option<Cluster> {
    let mut cluster = Cluster::start(1);
    let learner = cluster.add_learner("s0b");
    let address = &cluster.local.config().learners[0].node.http;
    let mut http = std::net::TcpStream::connect(address.to_connect()).unwrap();
    write!(http, "POST /promote/{learner} HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
    cluster.wait_until_logged("s0b", &["closes its client ports"]);
    cluster.fault(Fault::Kill, &learner);
    (!cluster.log(&learner).contains("taking over")).then_some(cluster)
}

#[test]
fn a_server_takes_no_clients_while_its_promoted_successor_may_come_back() {
    let Some(cluster) = kill_the_successor_while_s0b_drains() else { return };
    let place = cluster.local.config().find("s0b").unwrap().0;
    cluster.wait_until(|status| status.node(place).status.as_ref().is_some_and(|it| !it.has_successor));
    assert_eq!(cluster.ask("s0c", &["SET seat ada"]), ok());
    assert!(cluster.get("s0b", "/health").0 == 503);
    assert!(Connection::open(&cluster.node("s0b").client, TIMEOUT).is_err());
}

#[test]
fn the_claim_of_a_command_that_was_killed_can_be_cancelled() {
    [false, true].into_iter().for_each(cancel_an_unlisted_claim);
}

fn cancel_an_unlisted_claim(has_later_learner: bool) {
    let mut cluster = Cluster::start(1);
    let remote = RemoteCluster::load(cluster.local.dir()).unwrap();
    let (place, status) =
        (remote.config.find("s0b").unwrap().0, cluster.wait_until(ClusterStatus::is_healthy));
    let claim_and_die = |server: &_| {
        remote.claim(&status, place, server, None).unwrap();
        Err(skein_cluster::Error::ShardUnavailable(0))
    };
    assert!(
        cluster
            .local
            .start_successor("s0b", None, None, skein_cluster::Start::InPlace, claim_and_die)
            .is_err()
    );
    cluster.wait_until_logged("s0b", &["closes its client ports"]);
    if has_later_learner {
        cluster.add_learner("s0b");
    }
    succeeds(&mut skein(cluster.local.dir(), "replace s0b --cancel"));
    cluster.wait_until_logged("s0b", &["takes clients again"]);
}

#[test]
fn a_replacement_ends_with_an_error_if_its_shard_is_removed() {
    let mut cluster = Cluster::start(2);
    let learner = cluster.add_learner("s1b");
    cluster.fault(Fault::Cut, &learner);
    let is_stuck =
        |it: &NodeReport| it.status.as_ref().is_some_and(|it| it.learner == Some(LearnerState::NoAnswer));
    cluster.wait_until(|status| status.shards[1].learners.iter().any(is_stuck));
    let mut replace = skein(cluster.local.dir(), "replace s1b");
    let replace = std::thread::spawn(move || replace.output().unwrap());
    succeeds(&mut skein(cluster.local.dir(), "remove-shard 1"));
    let output = replace.join().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", printed(&output));
}

#[test]
fn a_replacement_can_be_cancelled_until_the_learner_is_promoted() {
    let mut cluster = Cluster::start(1);
    let dir = &cluster.local.dir().to_owned();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    fails_saying(&mut skein(dir, "replace s0b --cancel"), "nothing to cancel");
    let learner = cluster.add_learner("s0b");
    let status = succeeds(&mut skein(dir, "status"));
    assert!(status.contains("learner; caught up") && status.contains("a learner copies from it"), "{status}");
    assert_eq!(["s0b", &learner].map(|id| cluster.get(id, "/health").0), [200, 503]);
    succeeds(&mut skein(dir, "replace s0b --cancel"));
    assert!(cluster.reopen().pid(&learner).is_none());
    cluster.fault(Fault::Restart, "s0b");
    cluster.make_leader("s0b");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));

    // A command that is interrupted just after its point of no return can only be finished.
    let learner = cluster.add_learner("s0b");
    promote_learner(dir, &learner).unwrap();
    fails_saying(&mut skein(dir, "replace s0b --cancel"), "cannot be cancelled");
    succeeds(&mut skein(dir, "replace s0b"));
    cluster.reopen();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ids()[1], learner);
}

/// If all three old servers retired together, no successor would find a majority to recover from.
#[test]
fn all_servers_of_a_shard_that_are_replaced_at_once_take_turns() {
    let mut cluster =
        Cluster::start_like(Spec { delay: Some(Duration::from_millis(20)), ..Spec::default() }, 1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let ids = ["s0a", "s0b", "s0c"];
    let learners = ids.map(|id| cluster.add_learner(id));
    let replace = |id| skein(cluster.local.dir(), &format!("replace {id}")).stdout(Stdio::piped()).spawn();
    for command in ids.map(replace) {
        let output = command.unwrap().wait_with_output().unwrap();
        assert!(output.status.success(), "{}", printed(&output));
    }
    cluster.reopen();
    assert_eq!(cluster.ids(), learners);
    assert_eq!(cluster.ask(&learners[0], &["GETSET seat bob"]), text("ada"));
}

#[test]
fn of_promotions_from_copies_of_the_folder_that_come_at_once_only_one_goes_ahead() {
    let mut cluster =
        Cluster::start_like(Spec { delay: Some(Duration::from_millis(20)), ..Spec::default() }, 1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let ids = ["s0a", "s0b", "s0c"];
    let learners = ids.map(|id| cluster.add_learner(id));
    let commands = ids.map(|id| skein(&cluster.copy_config(id), &format!("replace {id}")));
    let mut commands = commands.map(|mut it| Process(it.stdout(Stdio::null()).spawn().unwrap()));
    eventually("the commands to end", || commands.iter_mut().all(|it| it.0.try_wait().unwrap().is_some()));
    let winners = Vec::from_iter((0..3).filter(|&at| commands[at].0.wait().unwrap().success()));
    assert_eq!(winners.len(), 1);
    assert_eq!(cluster.ask(&learners[winners[0]], &["GETSET seat bob"]), text("ada"));
}

#[test]
fn a_learner_finds_peers_that_were_replaced_while_it_copied() {
    let mut cluster = Cluster::start(1);
    let learner = cluster.add_learner("s0c");
    for id in ["s0a", "s0b"] {
        succeeds(&mut skein(cluster.local.dir(), &format!("replace {id}")));
        let before = cluster.reopen();
        eventually("the old server to end", || before.pid(id).is_none());
    }
    eventually("the learner to hear of both", || {
        let config = cluster.get(&learner, "/config").1;
        cluster.ids()[..2].iter().all(|id| config.contains(id))
    });
    succeeds(&mut skein(cluster.local.dir(), "replace s0c"));
    cluster.reopen();
    cluster.wait_until(ClusterStatus::is_healthy);
}

#[test]
fn an_interrupted_promotion_must_be_finished_first_and_can_be_repeated() {
    let mut cluster = Cluster::start(1);
    let dir = &cluster.local.dir().to_owned();
    let [first, _] = ["s0a", "s0b"].map(|id| cluster.add_learner(id));
    promote_learner(dir, &first).unwrap();
    fails_saying(&mut skein(dir, "replace s0b"), &format!("{first} has yet to catch up"));
    cluster.fault(Fault::Kill, &first);
    fails_saying(&mut skein(dir, "replace s0a --cancel"), "cannot be cancelled");
    cluster.fault(Fault::Restart, &first);
    for id in ["s0a", "s0a", "s0b"] {
        assert!(succeeds(&mut skein(dir, &format!("replace {id}"))).contains("has taken over"));
    }
}

#[test]
fn an_interrupted_promotion_is_not_finished_while_the_old_server_has_the_last_copy() {
    let mut cluster = Cluster::start(1);
    let dir = &cluster.local.dir().to_owned();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let (learner, peers) = (cluster.add_learner("s0c"), ["s0a", "s0b"]);
    cluster.unmount(&peers);
    cluster.wait_until_started();
    let config = fs::read(cluster.local.config_path()).unwrap();
    promote_learner(dir, &learner).unwrap();
    fails_saying(&mut skein(dir, "replace s0c"), "may have the last copy");

    // The other servers still have the config from before.
    fs::write(cluster.local.config_path(), config).unwrap();
    peers.into_iter().for_each(|id| cluster.mount(id));
    cluster.wait_until(ClusterStatus::is_healthy);
    promote_learner(dir, &learner).unwrap();
    succeeds(&mut skein(dir, "replace s0c"));
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
}

#[test]
fn an_unsafe_recovery_does_not_pass_over_a_learner_that_has_the_last_copy() {
    let mut cluster = Cluster::start(1);
    let dir = &cluster.local.dir().to_owned();
    let learner = cluster.add_learner("s0c");
    cluster.fault(Fault::Cut, "s0b");
    assert_eq!(cluster.ask("s0c", &["SET seat ada"]), ok());
    let index = |node: &NodeReport| node.status.as_ref().map(|status| status.log_index);
    let at_old_server = |status: &ClusterStatus| index(&status.shards[0].nodes[2]);
    // A status may be from before the write, but one that has changed since is not.
    let seen = at_old_server(&cluster.wait_until(|status| at_old_server(status).is_some()));
    assert_eq!(cluster.ask("s0c", &["SET other 1"]), ok());
    let written = at_old_server(&cluster.wait_until(|status| at_old_server(status) > seen));
    cluster.wait_until(|status| index(&status.shards[0].learners[0]) >= written);
    cluster.unmount(&["s0a", "s0c"]);
    cluster.fault(Fault::Heal, "s0b");
    cluster.wait_until_started();
    let words = "unsafe-recover s0b --accept-data-loss";
    fails_saying(&mut skein(dir, words), &format!("the learner {learner} has more recent data"));

    let mut replace = skein(dir, "replace s0c --now --force").stdout(Stdio::null()).spawn().unwrap();
    eventually("the learner to take over", || {
        cluster.get(&learner, "/status").1.contains("\"learner\":null")
    });
    succeeds(&mut skein(dir, words));
    assert!(replace.wait().unwrap().success());
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
}

#[test]
fn a_repeated_replacement_names_the_successor() {
    let mut cluster = Cluster::start(1);
    let dir = &cluster.local.dir().to_owned();
    succeeds(&mut skein(dir, "replace s0b"));
    cluster.reopen();
    let words = format!("replace {}", cluster.ids()[1]);
    succeeds(&mut skein(dir, &words));
    assert!(succeeds(&mut skein(dir, &words)).contains("has already been replaced by"));
    cluster.reopen();
    cluster.wait_until(ClusterStatus::is_healthy);

    let prod = cluster.copy_config("prod");
    succeeds(&mut skein(&prod, "replace s0c --now --host 127.0.0.2"));
    fails_saying(&mut skein(&prod, "replace s0c --now --host 127.0.0.2"), "has already been replaced by");
}

#[test]
fn an_outdated_folder_cannot_cancel_a_learner_that_has_taken_over() {
    let mut cluster = Cluster::start(1);
    let learner = cluster.add_learner("s0b");
    let outdated = cluster.copy_config("outdated");
    succeeds(&mut skein(cluster.local.dir(), "replace s0b"));
    cluster.reopen();
    fails_saying(&mut skein(&outdated, "replace s0b --cancel"), "cannot be cancelled");
    cluster.fault(Fault::Kill, &learner);
    fails_saying(&mut skein(&outdated, "replace s0b --cancel"), "cannot be cancelled");
}

#[test]
fn an_unlocked_folder_takes_in_what_it_has_missed() {
    let mut cluster = Cluster::start(2);
    let [outdated, other] = ["outdated", "other"].map(|name| cluster.copy_config(name));
    for words in ["replace s0b", "add-shard"] {
        succeeds(&mut skein(cluster.local.dir(), words));
    }
    cluster.reopen();
    cluster.wait_until(ClusterStatus::is_healthy);
    eventually("all to hear of it", || {
        let knows =
            |id| [cluster.ids()[1], "s2a"].iter().all(|new| cluster.get(id, "/config").1.contains(new));
        cluster.ids().into_iter().all(knows)
    });
    succeeds(&mut skein(&outdated, "replace s1b --host 127.0.0.9"));
    fails_saying(&mut skein(&other, "replace s0c --host 127.0.0.9"), "s0b has already been replaced");
    succeeds(&mut skein(&other, "replace s0c --host 127.0.0.9"));
    for dir in [outdated, other] {
        assert_eq!(Config::load(dir.join("cluster.toml")).unwrap().shards, cluster.local.config().shards);
    }
}

#[test]
fn a_locked_folder_that_has_missed_a_replacement_in_another_shard_is_refused() {
    let mut cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 2);
    let outdated = cluster.copy_config("outdated");
    succeeds(
        Command::new("cp")
            .args(["-r", "keys", "credentials"])
            .arg(&outdated)
            .current_dir(cluster.local.dir()),
    );
    succeeds(&mut skein(cluster.local.dir(), "replace s0b"));
    cluster.reopen();
    let successor = cluster.ids()[1];
    eventually("shard 1 to hear of it", || {
        let remote = RemoteCluster::load(cluster.local.dir()).unwrap();
        let told = ["s1a", "s1c"].map(|id| remote.config_of(cluster.node(id), TIMEOUT));
        told.iter().all(|told| told.as_ref().is_ok_and(|it| it.find(successor).is_ok()))
    });
    fails_saying(&mut skein(&outdated, "replace s1b --host 127.0.0.9"), "s0b has already been replaced");
}

#[test]
fn an_outdated_folder_is_noticed_although_no_client_port_answers() {
    let mut cluster = Cluster::start(1);
    let learner = cluster.add_learner("s0b");
    let outdated = cluster.copy_config("outdated");
    let (path, closed) = (outdated.join("cluster.toml"), Ports::reserve(1).unwrap());
    let mut config = fs::read_to_string(&path).unwrap();
    for (id, port) in ["s0a", "s0c"].into_iter().zip(closed.first()..) {
        let client = cluster.node(id).client.to_string();
        assert!(config.contains(&client));
        config = config.replace(&client, &format!("127.0.0.1:{port}"));
    }
    fs::write(path, config).unwrap();
    succeeds(&mut skein(cluster.local.dir(), "replace s0b"));
    cluster.reopen();
    cluster.fault(Fault::Kill, &learner);
    fails_saying(&mut skein(&outdated, "replace s0b --cancel"), "cannot be cancelled");
}

#[test]
fn a_learner_is_not_promoted_while_a_peer_has_one_from_another_folder() {
    let mut cluster = Cluster::start(1);
    cluster.add_learner("s0a");
    let other = cluster.copy_config("other");
    cluster.add_learner("s0b");
    fails_saying(&mut skein(&other, "replace s0a"), "s0b has a learner that this folder does not list");
}

#[test]
fn a_cancelled_learner_is_not_promoted_in_place_of_another_at_its_address() {
    let mut cluster = Cluster::start(1);
    let cancelled = cluster.add_learner("s0b");
    let (prod, address) = (cluster.copy_config("prod"), &cluster.node(&cancelled).client);
    succeeds(&mut skein(&prod, "replace s0b --cancel"));
    succeeds(&mut skein(
        &prod,
        &format!("replace s0b --host {} --port {} --force", address.host, address.port),
    ));
    let deployment = RemoteCluster::load(&prod).unwrap();
    let refusal = deployment.notify_promotion(&deployment.config.learners[0].node).unwrap_err();
    assert!(refusal.to_string().contains(&cancelled), "{refusal}");
    let status = cluster.local.status().unwrap();
    assert_ne!(status.shards[0].learners[0].status.as_ref().unwrap().learner, Some(LearnerState::Promoted));
}

#[test]
fn a_learner_whose_predecessor_dies_takes_its_place_like_any_successor() {
    let mut cluster = Cluster::start(1);
    let [old, other, _] = cluster.replicas(0);
    let learner = cluster.add_learner(&old);
    cluster.fault(Fault::Kill, &old);
    cluster.fault(Fault::Restart, &learner);
    assert_eq!(cluster.ask(&other, &["SET seat ada"]), ok());
    cluster.wait_until(|status| {
        status.shards[0].learners[0]
            .status
            .as_ref()
            .is_some_and(|it| it.learner == Some(LearnerState::NoAnswer))
    });
    succeeds(&mut skein(cluster.local.dir(), &format!("replace {old}")));
    cluster.reopen();
    cluster.make_leader(&learner);
    assert_eq!(cluster.ask(&learner, &["GET seat"]), text("ada"));
}

/// A node or a command that is started by hand, and killed when this is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[test]
fn a_deployment_is_given_a_learner_in_two_steps_and_that_outlives_its_disk() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let prod = cluster.copy_config("prod");
    let [installed, data] = ["installed.toml", "data"].map(|name| cluster.scratch.path().join(name));

    assert!(succeeds(&mut skein(&prod, "replace s0b --host 127.0.0.2")).contains("as a learner for s0b"));
    fails_saying(&mut skein(&prod, "replace s0b --host 127.0.0.3"), "is being replaced by");
    fs::copy(prod.join("cluster.toml"), &installed).unwrap();
    let id = &Config::load(&installed).unwrap().learners[0].node.id;
    let start = || {
        let mut node = Command::new(SKEIN);
        node.args(["node", "--id", id, "--config"]).arg(&installed).arg("--data").arg(&data);
        node.args(["--seals", "off"]);
        Process(node.stderr(Stdio::null()).spawn().unwrap())
    };
    let mut successor = start();
    succeeds(&mut skein(&prod, "replace s0b"));
    eventually("the old server to end", || cluster.local.pid("s0b").is_none());

    // Its own config still has it as a learner. First its folder knows better, and then only its peers do.
    let deployment = RemoteCluster::load(&prod).unwrap();
    for is_wiped in [false, true] {
        drop(successor);
        if is_wiped {
            fs::remove_dir_all(&data).unwrap();
        }
        successor = start();
        eventually("it to rejoin", || deployment.status(ClusterStatus::TIMEOUT).unwrap().is_healthy());
        let gauge = |line: &str| line.starts_with("skein_disk_was_empty") && line.ends_with(" 1");
        let metrics = deployment.metrics(deployment.config.find(id).unwrap().1).unwrap();
        assert_eq!(metrics.lines().any(gauge), is_wiped);
    }
    cluster.fault(Fault::Kill, "s0a");
    assert_eq!(cluster.ask("s0c", &["GETSET seat bob"]), text("ada"));
}

#[test]
fn a_cancelled_learner_that_starts_again_does_not_displace_the_next() {
    let mut cluster = Cluster::start(1);
    let cancelled = cluster.add_learner("s0b");
    let installed = cluster.copy_config("installed");
    succeeds(&mut skein(cluster.local.dir(), "replace s0b --cancel"));
    // Generations count seconds. And a learner of another node takes the ports that the cancelled one had, for now.
    std::thread::sleep(Duration::from_secs(1));
    cluster.add_learner("s0a");
    let learner = cluster.add_learner("s0b");
    succeeds(&mut skein(cluster.local.dir(), "replace s0a --cancel"));

    let log = installed.join("log");
    let mut node = Command::new(SKEIN);
    node.args(["node", "--id", &cancelled, "--config", "cluster.toml", "--data", "data", "--seals", "off"])
        .current_dir(&installed);
    let _stray = Process(node.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    eventually("it to be turned away", || fs::read_to_string(&log).unwrap().contains("a later learner"));
    cluster
        .wait_until(|status| status.shards[0].nodes[0].status.as_ref().is_some_and(|it| !it.has_successor));
    succeeds(&mut skein(cluster.local.dir(), "replace s0b"));
    cluster.reopen();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ids()[1], learner);
}

/// A node announces the successors in its config, and the old server then ends.
#[test]
fn only_the_claimed_successor_itself_joins_with_a_config_that_has_it_in_place() {
    let mut cluster = Cluster::start(1);
    let learner = cluster.add_learner("s0b");
    let (place, server) = cluster.local.config().find(&learner).unwrap();
    let status = cluster.wait_until(ClusterStatus::is_healthy);
    cluster.local.remote().claim(&status, place, server, None).unwrap();
    let peers = [cluster.node("s0a").peer.clone()];
    let holder_for = |id: &str| {
        let path = cluster.scratch.path().join(id).join("cluster.toml");
        eventually("a config", || {
            skein_server::join(&path, id, &peers, &skein_server::Security::Insecure).is_ok()
        });
        Config::load(path).unwrap().node(place).id.clone()
    };
    assert_eq!([&learner, "s0c"].map(holder_for), [&learner, "s0b"]);
}
