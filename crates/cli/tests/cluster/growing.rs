//! `skein add-shard`, `remove-shard` and `rebalance`, on real processes.

use std::fs;

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, LocalCluster};

use crate::deployment::Deployment;
use crate::harness::{
    Cluster, SKEIN, commit_on, eventually, fails_saying, ok, printed, skein, succeeds, text,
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
}
