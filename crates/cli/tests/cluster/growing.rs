//! `skein add-shard`, `remove-shard` and `rebalance`, on real processes.

use std::fs;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Pid, Signal, kill_process};
use skein_client::Client;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{ClusterStatus, Fault, LocalCluster};

use crate::deployment::Deployment;
use crate::harness::{
    Cluster, SKEIN, TIMEOUT, commit_on, eventually, fails_saying, ok, printed, skein, succeeds, text,
};
use crate::limits::restart_all;

impl Cluster {
    /// Runs a command that changes the list of shards.
    #[track_caller]
    pub fn resize(&mut self, words: &str) -> String {
        let said = succeeds(&mut skein(self.local.dir(), words));
        self.local = LocalCluster::open(self.local.dir()).unwrap().with_program(SKEIN);
        said
    }

    fn write_keys(&self, keys: usize) {
        for first in (0..keys).step_by(100) {
            let pairs =
                String::from_iter((first..first + 100).map(|number| format!(" key{number} {number:01000}")));
            assert_eq!(self.ask("s0a", &[format!("MSET{pairs}")]), ok());
        }
    }

    /// What a cluster-mode client with a fresh map counts.
    fn count_by_masters(&self) -> i64 {
        let Reply::Text(lines) = self.ask(self.ids()[0], &["CLUSTER NODES"]) else { panic!("it is text") };
        let masters = lines.lines().filter(|line| line.contains("master") && !line.ends_with("connected"));
        let count = |line: &str| {
            let address = line.split([' ', '@']).nth(1).unwrap().parse().unwrap();
            match Connection::open(&address, TIMEOUT).unwrap().call("DBSIZE").unwrap() {
                Reply::Integer(count) => count,
                other => panic!("{other:?}"),
            }
        };
        masters.map(count).sum()
    }
}

impl Deployment {
    /// Formats the folders of a new shard on these hosts, and returns the command that adds it from the folder `dir`.
    fn prepare_shard(&self, dir: &str, hosts: &str) -> String {
        fs::write(self.path(&format!("{dir}.hosts")), hosts).unwrap();
        let command = format!("add-shard --dir {dir} --hosts {dir}.hosts");
        let plan = succeeds(&mut self.skein(&format!("{command} --plan")));
        let format = |line: &str| {
            succeeds(&mut self.skein(&format!("format {}-{dir}", line.split_once(' ').unwrap().1)))
        };
        let founders = String::from_iter(plan.lines().map(|line| format!("{line} {}", format(line))));
        fs::write(self.path(&format!("{dir}.founders")), founders).unwrap();
        format!("{command} --founders {dir}.founders")
    }
}

#[test]
fn a_shard_that_is_added_under_load_serves_its_slots_through_a_restart_and_is_flushed() {
    let mut cluster = Cluster::start(2);
    let load = cluster.load();
    cluster.fault(Fault::Kill, "s1c");
    cluster.resize("add-shard");
    assert_eq!(cluster.slots(), [vec![[0, 8191]], vec![[8192, 16383]], vec![]]);
    load.follow(cluster.local.config());
    cluster.move_slots("0-8191", 2);
    commit_on(&load);
    cluster.fault(Fault::Restart, "s1c");
    cluster.audit(load);

    assert_eq!(cluster.ask("s1c", &["SET {b}seat ann"]), ok());
    restart_all(&cluster);
    assert_eq!(cluster.ask("s2b", &["GET {b}seat"]), text("ann"));
    assert_eq!(cluster.ask("s0b", &["FLUSHALL"]), ok());
    assert_eq!(cluster.ask("s2c", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn an_addition_that_is_interrupted_after_its_commit_is_finished_by_the_same_command() {
    let mut cluster = Cluster::start(1);
    // The command gets as far as starting this node.
    let lock = fs::File::create(cluster.local.dir().join("run/s1b.lock")).unwrap();
    lock.lock().unwrap();
    let mut first = skein(cluster.local.dir(), "add-shard").spawn().unwrap();
    cluster.wait_until(|status| status.shards.len() == 2);
    fails_saying(&mut skein(cluster.local.dir(), "add-shard"), "another command is adding shards");
    first.kill().and_then(|()| first.wait()).unwrap();
    drop(lock);
    assert!(cluster.resize("add-shard").contains("Added shard 1,"));
    assert_eq!(cluster.wait_until(ClusterStatus::is_healthy).shards.len(), 2);
}

#[test]
fn of_two_operators_of_a_locked_deployment_one_adds_the_shard_and_old_servers_need_no_new_config() {
    let mut deployment = Deployment::new("--shards 1");
    succeeds(std::process::Command::new("cp").arg("-r").args(["prod", "copy"].map(|it| deployment.path(it))));
    fs::copy(deployment.path("prod/cluster.toml"), deployment.path("old.toml")).unwrap();
    let start_old = |deployment: &mut Deployment, id: &str| {
        let node =
            deployment.skein(&format!("node --config old.toml --keys prod/keys --id {id} --data {id}"));
        deployment.spawn(id, node);
    };
    ["s0a", "s0b", "s0c"].into_iter().for_each(|id| start_old(&mut deployment, id));
    deployment.wait_until_healthy();
    assert_eq!(deployment.ask("s0a", "SET {b}seat ann"), ok());
    deployment.kill(&["s0c"]);

    let hosts = "127.0.0.5\n127.0.0.6\n127.0.0.7\n";
    let commands = ["prod", "copy"].map(|dir| deployment.skein(&deployment.prepare_shard(dir, hosts)));
    let outputs =
        commands.map(|mut it| std::thread::spawn(move || it.output().unwrap())).map(|it| it.join().unwrap());
    let (winner, loser, lost) = match outputs.each_ref().map(|output| output.status.success()) {
        [true, false] => ("prod", "copy", printed(&outputs[1])),
        [false, true] => ("copy", "prod", printed(&outputs[0])),
        _ => panic!("{outputs:?}"),
    };
    assert!(lost.contains("another operator has"), "{lost}");
    assert!(!deployment.path(&format!("{loser}/keys/node-s1a.pem")).exists());
    for id in ["s1a", "s1b", "s1c"] {
        let words = format!(
            "node --config {winner}/cluster.toml --keys {winner}/keys --id {id} --data {id}-{winner}"
        );
        deployment.spawn(id, deployment.skein(&words));
    }
    eventually("the new shard", || deployment.status().is_serving());
    succeeds(&mut deployment.skein(&format!("move --dir {loser} --slots 0-9999 --to 1")));
    for id in ["s0c", "s0a"] {
        start_old(&mut deployment, id);
        deployment.wait_until_healthy();
        assert_eq!(deployment.ask(id, "GET {b}seat"), text("ann"));
        assert!(format!("{:?}", deployment.ask(id, "CLUSTER SLOTS")).contains("127.0.0.6"));
    }

    deployment.kill(&["s0b"]);
    succeeds(&mut deployment.skein(&format!("remove-shard --dir {winner} 0")));
    let stale = format!("node --config {loser}/cluster.toml --keys prod/keys --id s0b --data s0b");
    deployment.spawn("s0b", deployment.skein(&stale));
    for id in ["s0a", "s0b", "s0c"] {
        eventually("a removed node to end", || {
            deployment.servers.get_mut(id).unwrap().0.try_wait().unwrap().is_some()
        });
        assert!(
            fs::read_to_string(deployment.path(&format!("{id}.log"))).unwrap().contains("has been removed")
        );
    }
    assert_eq!(deployment.ask("s1b", "GET {b}seat"), text("ann"));
    assert!(deployment.status().is_healthy());
}

#[test]
fn shards_are_added_by_address_unless_their_nodes_need_certificates() {
    let cluster = Cluster::start(1);
    succeeds(std::process::Command::new(SKEIN).args([
        "add-shard",
        "--connect",
        &cluster.node("s0b").client.to_string(),
    ]));
    assert_eq!(cluster.wait_until(ClusterStatus::is_healthy).shards.len(), 2);

    for is_locked in [true, false] {
        let mut deployment = Deployment::new(if is_locked { "--shards 1" } else { "--shards 1 --insecure" });
        let lock = if is_locked { "--keys prod/keys" } else { "--insecure" };
        for id in ["s0a", "s0b", "s0c"] {
            deployment.spawn(
                id,
                deployment.skein(&format!("node --config prod/cluster.toml --id {id} --data {id} {lock}")),
            );
        }
        deployment.wait_until_healthy();
        let target = format!("--connect {}", deployment.remote().config.first_node().client);
        let add = deployment
            .prepare_shard("prod", "127.0.0.5\n127.0.0.6\n127.0.0.7\n")
            .replace("--dir prod", &target);
        if is_locked {
            fails_saying(
                &mut deployment.skein(&format!("{add} --credentials prod/credentials/admin.toml")),
                "give --dir",
            );
            assert_eq!(deployment.status().shards.len(), 1);
            continue;
        }
        let [said, again] = [(); 2].map(|()| succeeds(&mut deployment.skein(&add)));
        assert_eq!(said, again);
        let start = said.lines().find_map(|line| line.strip_prefix("  skein ")).unwrap();
        for id in ["s1a", "s1b", "s1c"] {
            let words =
                start.replace("NODE", id).replace("DIR", &format!("{id}-prod")).replace("cluster", id);
            deployment.spawn(id, deployment.skein(&words));
        }
        deployment.wait_until_healthy();
        succeeds(&mut deployment.skein(&format!("move {target} --slots 0-9999 --to 1")));
    }
}

#[test]
fn a_client_and_a_node_that_was_down_outlast_every_shard_that_they_knew() {
    let mut cluster = Cluster::start(2);
    cluster.write_keys(1_000);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let connect = || {
        runtime
            .block_on(Client::connect([cluster.node("s0a").client.to_string()]))
            .unwrap()
            .with_retry_timeout(TIMEOUT)
    };
    let (client, idle) = (connect(), connect());
    runtime.block_on(idle.set("{b}seat", "ann")).unwrap();
    let seat = |client: &Client| runtime.block_on(client.get("{b}seat")).unwrap().unwrap();

    cluster.fault(Fault::Kill, "s1c");
    cluster.resize("add-shard");
    cluster.resize("remove-shard 0");
    assert!(cluster.local.pid("s0a").is_none());
    cluster.fault(Fault::Restart, "s1c");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s1c", &["GET {b}seat"]), text("ann"));
    assert_eq!(cluster.count_by_masters(), 1_001);
    assert_eq!(seat(&idle), "ann");
    eventually("the client to follow", || seat(&client) == "ann" && client.map().shard_of(b"{b}") == 2);

    cluster.resize("remove-shard 1");
    runtime.block_on(client.set("{a}seat", "bob")).unwrap();
    assert!(cluster.resize("remove-shard 1").contains("has been removed"));
    fails_saying(&mut skein(cluster.local.dir(), "remove-shard 2"), "is the only one");
    fails_saying(&mut skein(cluster.local.dir(), "remove-shard 3"), "there is no shard 3");
    fails_saying(&mut skein(cluster.local.dir(), "move --slots 1 --to 0"), "has been removed");
    restart_all(&cluster);
    assert_eq!((cluster.slots(), cluster.count_by_masters()), (vec![vec![[0, 16383]]], 1_002));
    assert_eq!(cluster.ask("s2b", &["FLUSHALL"]), ok());
}

#[test]
fn a_shard_is_removed_under_load_without_its_folder_and_the_folder_still_works() {
    let cluster = Cluster::start(3);
    let load = cluster.load();
    let address = cluster.node("s1b").client.to_string();
    succeeds(std::process::Command::new(SKEIN).args(["remove-shard", "--connect", &address, "1"]));
    load.follow(&cluster.local.remote().refreshed().unwrap().config);
    cluster.audit(load);
    cluster.wait_until(|status| {
        status.nodes().flat_map(|it| &it.status).all(|it| it.remembered_transactions == 0)
    });
    cluster.local.stop().unwrap();
    let status = cluster.local.start().unwrap();
    assert_eq!(Vec::from_iter(status.shards.iter().map(|shard| shard.id)), [0, 2]);
}

#[test]
fn rebalancing_fills_a_new_shard_once_and_names_a_hot_tag() {
    let mut cluster = Cluster::start(2);
    cluster.write_keys(30_000);
    // For 10 s those writes count as load, which would be moved away from the hot tag.
    std::thread::sleep(std::time::Duration::from_secs(11));
    cluster.resize("add-shard");
    let before = cluster.slots();
    assert!(cluster.resize("rebalance --dry-run").contains("Would move") && cluster.slots() == before);

    let mut slow = skein(cluster.local.dir(), "rebalance --rate 1MB").spawn().unwrap();
    cluster.wait_until(|status| status.shards[2].moving().is_some());
    fails_saying(&mut skein(cluster.local.dir(), "rebalance"), "another command is moving slots");
    slow.kill().and_then(|()| slow.wait()).unwrap();
    cluster.resize("rebalance");
    for slots in cluster.slots() {
        let count: u16 = slots.iter().map(|[first, last]| last - first + 1).sum();
        assert!((4_800..6_100).contains(&count), "{:?}", cluster.slots());
    }
    assert_eq!(cluster.count_by_masters(), 30_000);

    let (is_over, before) = (AtomicBool::new(false), cluster.slots());
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let (mut connection, began) = (cluster.connect("s0b"), std::time::Instant::now());
            while !is_over.load(Relaxed) && began.elapsed() < TIMEOUT {
                connection.call(&format!("GET seat:{{express}}:{}", fastrand::u16(..))).unwrap();
            }
        });
        eventually("the hot tag", || {
            succeeds(&mut skein(cluster.local.dir(), "rebalance")).contains("The tag {express}")
        });
        is_over.store(true, Relaxed);
        reader.join().unwrap();
    });
    assert_eq!(cluster.slots(), before);
}

#[test]
fn a_successor_does_not_take_the_ports_of_a_shard_that_is_being_added() {
    let cluster = Cluster::start(1);
    ["s0b", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    let mut adding = skein(cluster.local.dir(), "add-shard").spawn().unwrap();
    eventually("its plan", || {
        fs::read(cluster.local.dir().join("adding-shards")).is_ok_and(|it| !it.is_empty())
    });
    let host = skein_cluster::Host { name: "127.0.0.1".into(), zone: None };
    skein_cluster::add_successor(cluster.local.dir(), "s0c", &host, None, skein_cluster::Start::AsLearner)
        .unwrap();
    ["s0b", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Resume, id));
    assert!(adding.wait().unwrap().success());
}

#[test]
fn an_heir_shows_each_key_of_its_shares_once_or_refuses() {
    let mut cluster = Cluster::start(3);
    cluster.write_keys(3_000);
    let [leader, _, follower] = cluster.replicas(0);
    let [mut awake, mut sleeper] = [&leader, &follower]
        .map(|id| Connection::open_as(&cluster.node(id).cluster_client().unwrap(), None, TIMEOUT).unwrap());
    assert_ne!(sleeper.call("PING").unwrap(), Reply::Null);
    cluster.fault(Fault::Pause, &follower);
    cluster.resize("remove-shard 2");
    sleeper.send(&["DBSIZE"]).unwrap();
    cluster.fault(Fault::Resume, &follower);
    let count = sleeper.receive().unwrap();
    assert!(count.is_error("REFUSED") || matches!(count, Reply::Integer(1_900..2_100)), "{count:?}");
    // One range now lies across the end of the heir's first share.
    for to in [1, 0] {
        cluster.resize(&format!("move --slots 5300-5800 --to {to}"));
    }
    assert_eq!(cluster.count_by_masters(), 3_000);
    let Reply::Array(keys) = awake.call("KEYS *").unwrap() else { panic!() };
    assert_eq!(awake.call("DBSIZE").unwrap(), Reply::Integer(keys.len() as i64));
}

#[test]
fn a_move_follows_the_successors_of_its_source() {
    let (cluster, _) = run_while_shard_1_is_replaced("move --slots 0-16383 --to 0");
    assert_eq!(cluster.slots(), [vec![[0, 16383]], vec![]]);
}

#[test]
fn a_rebalance_follows_the_successors_of_its_source() {
    assert!(run_while_shard_1_is_replaced("rebalance").1.contains("ranges of slots"));
}

#[test]
fn a_removal_follows_the_successors_of_its_shard() {
    let (cluster, said) = run_while_shard_1_is_replaced("remove-shard 1");
    assert_eq!(cluster.slots(), [[[0, 16383]]]);
    assert!(said.contains("The data folders of s1a-"), "{said}");
}

/// Shard 1 begins with all slots. The command is paused in its first move, until none of the servers that it knows there is left.
fn run_while_shard_1_is_replaced(words: &str) -> (Cluster, String) {
    let mut cluster = Cluster::start(2);
    cluster.move_slots("0-16383", 1);
    cluster.write_keys(8_000);
    let mut command = skein(cluster.local.dir(), &format!("{words} --rate 1MB"));
    let running = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    cluster.wait_until(|status| status.shards[1].moving().is_some());
    kill_process(Pid::from_child(&running), Signal::STOP).unwrap();
    for id in ["s1a", "s1b", "s1c"] {
        cluster.fault(Fault::Kill, id);
        cluster.local = cluster.local.replace(id, Some(cluster.node(id).client.port)).unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
    }
    kill_process(Pid::from_child(&running), Signal::CONT).unwrap();
    let output = running.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    assert_eq!(cluster.ask("s0a", &["DBSIZE"]), Reply::Integer(8_000));
    (cluster, printed(&output))
}

#[test]
fn shards_without_slots_are_removed_although_their_servers_are_gone() {
    let mut cluster = Cluster::start(1);
    cluster.resize("add-shard --count 2");
    assert_eq!(cluster.ask("s0a", &["SET b sold"]), ok());
    [2, 0].into_iter().for_each(|to| cluster.move_slots("0-8191", to));
    cluster.ids()[3..].iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let former = cluster.scratch.path().join("former.toml");
    fs::copy(cluster.local.dir().join("cluster.toml"), &former).unwrap();
    cluster.resize("remove-shard 1 2");
    assert_eq!(cluster.slots(), [[[0, 16383]]]);
    assert_eq!(cluster.ask("s0a", &["GET b"]), text("sold"));
    assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());

    let mut late = std::process::Command::new(SKEIN);
    late.args(["node", "--insecure", "--id", "s1a", "--config"]).arg(former);
    fails_saying(late.arg("--data").arg(cluster.local.data_dir("s1a")), "has been removed");
    assert!(cluster.resize("add-shard").contains("Added shard 3,"));
}
