//! Replacing and stopping servers, and asking what is wrong.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;

use skein_client::Client;
use skein_cluster::{ClusterStatus, Config, Fault, LocalCluster, NodeConfig, RemoteCluster, Spec};
use tempfile::TempDir;

use crate::deployment::init;
use crate::harness::{
    Cluster, SKEIN, TIMEOUT, commit_on, eventually, fails_saying, ok, printed, skein, succeeds, text,
};

/// Replaces node `id`, and returns the handle that still knows it.
fn replace(cluster: &mut Cluster, id: &str) -> LocalCluster {
    succeeds(&mut skein(cluster.local.dir(), &format!("replace {id}")));
    let reopened = LocalCluster::open(cluster.local.dir()).unwrap().with_program(SKEIN);
    std::mem::replace(&mut cluster.local, reopened)
}

fn knows(cluster: &Cluster, id: &str, successor: &str) -> bool {
    let found =
        RemoteCluster::discover(&cluster.node(id).client, cluster.local.credentials().cloned(), TIMEOUT);
    found.is_ok_and(|found| found.config.find(successor).is_ok())
}

#[test]
fn a_dead_server_is_replaced_under_load_and_turned_away_when_it_returns() {
    let mut cluster = Cluster::start(2);
    let load = cluster.load();
    let stale_config = fs::read(cluster.local.config_path()).unwrap();
    for (fault, id) in [(Fault::Kill, "s0a"), (Fault::Kill, "s1b"), (Fault::Cut, "s1c")] {
        cluster.fault(fault, id);
    }
    fails_saying(&mut skein(cluster.local.dir(), "replace s0b"), "no answer from s0a");
    let before = replace(&mut cluster, "s0a");
    load.follow(cluster.local.config());
    cluster.wait_until(|status| status.shards[0].nodes.iter().all(|node| node.is_active()));

    // These two miss the news, and nobody gives them the new file.
    let successor = &cluster.ids()[0].to_owned();
    assert!(!knows(&cluster, "s1c", successor));
    let config = fs::read(cluster.local.config_path()).unwrap();
    fs::write(cluster.local.config_path(), &stale_config).unwrap();
    cluster.fault(Fault::Restart, "s1b");
    cluster.fault(Fault::Heal, "s1c");
    eventually("the news to spread", || {
        ["s1a", "s1b", "s1c"].iter().all(|id| knows(&cluster, id, successor))
    });
    commit_on(&load);

    before.fault(Fault::Restart, "s0a").ok();
    eventually("the old server to end", || before.pid("s0a").is_none());
    assert!(
        before.log_tail("s0a").contains(&format!("has been replaced by {successor}")),
        "{}",
        before.log_tail("s0a")
    );

    cluster.local.stop().unwrap();
    cluster.fault(Fault::Restart, "s1b");
    eventually("a lone node to remember", || knows(&cluster, "s1b", successor));
    fs::write(cluster.local.config_path(), config).unwrap();
    cluster.local.start().unwrap();
    cluster.make_leader(successor);
    cluster.audit(load);
}

#[test]
fn a_client_keeps_a_locked_shard_whose_living_servers_are_all_replaced_in_turn() {
    let mut cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (seed, credentials) = (cluster.node("s0a").client.to_string(), cluster.local.credentials().unwrap());
    let client =
        runtime.block_on(Client::connect_as([seed], credentials)).unwrap().with_retry_timeout(TIMEOUT);
    runtime.block_on(client.set("seat", "ada")).unwrap();
    let mut used: BTreeSet<_> = cluster.ids().into_iter().map(str::to_owned).collect();
    for replica in [0, 1, 2, 0] {
        let id = &cluster.ids()[replica].to_owned();
        let before = replace(&mut cluster, id);
        assert!(used.insert(cluster.ids()[replica].to_owned()), "a successor has a used name");
        cluster.wait_until(ClusterStatus::is_healthy);
        eventually("the old server to end", || before.pid(id).is_none());
        // A client learns of successors in passing, while it is in use.
        for _ in 0..60 {
            assert_eq!(runtime.block_on(client.get("seat")).unwrap().unwrap(), "ada");
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
    let stems: Vec<_> = cluster.ids().into_iter().filter_map(|id| Some(id.rsplit_once('-')?.0)).collect();
    assert_eq!(stems, ["s0a", "s0b", "s0c"]);
}

#[test]
fn a_deployment_gets_a_successor_with_a_key_of_its_own() {
    let scratch = TempDir::new().unwrap();
    let (hosts, dir) = (scratch.path().join("hosts"), scratch.path().join("out"));
    fs::write(&hosts, "127.0.0.2\n127.0.0.3\n127.0.0.4\n").unwrap();
    init(scratch.path(), "--port 1 --out out");
    // Starting a node in this folder would make it pass for a cluster on this machine from then on.
    assert!(!printed(&skein(&dir, "status").output().unwrap()).contains("skein fault"));
    for command in ["up --detach", "fault restart s0b", "down"] {
        fails_saying(&mut skein(&dir, command), "on other machines");
    }
    fails_saying(&mut skein(&dir, "replace s0b --host 127.0.0.5"), "--force");
    fails_saying(&mut skein(&dir, "replace s0b --force"), "--host");

    // Of several operators who do it at once, one succeeds, and the others are told.
    let replace = || {
        skein(&dir, "replace s0b --host 127.0.0.5 --force")
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    let outputs = [(); 6].map(|()| replace()).map(|command| command.wait_with_output().unwrap());
    let [done] = &Vec::from_iter(outputs.iter().filter(|output| output.status.success()))[..] else {
        panic!("{outputs:?}");
    };
    let config = Config::load(dir.join("cluster.toml")).unwrap();
    let NodeConfig { id, peer, .. } = &config.shards[0].nodes[1];
    assert!(String::from_utf8_lossy(&done.stdout).contains(&format!("skein@{id}")));
    assert_eq!(peer.to_string(), "127.0.0.5:2");
    assert!(dir.join(format!("keys/node-{id}.pem")).exists());
    let nodes = fs::read_to_string(dir.join("nodes.txt")).unwrap();
    assert!(nodes.contains(&format!("127.0.0.5 {id}\n")) && !nodes.contains("s0b\n"), "{nodes}");
}

#[test]
fn of_two_successors_from_two_copies_of_the_config_one_ends() {
    let mut cluster = Cluster::start(1);
    let (load, path) = (cluster.load(), cluster.local.config_path());
    let stale_config = fs::read(&path).unwrap();
    let first = cluster.local.replace("s0a", None).unwrap();
    let first_config = fs::read(&path).unwrap();
    // It must have read the config before that is overwritten.
    let http = first.config().shards[0].nodes[0].http.to_string();
    eventually("the first to listen", || std::net::TcpStream::connect(&http).is_ok());
    fs::write(&path, &stale_config).unwrap();
    let port = first.config().shards[0].nodes[0].cluster_port.unwrap() + 1;
    // If it is the loser, it may have ended before this returns.
    cluster.local.replace("s0a", Some(port)).ok();
    let second = LocalCluster::open(cluster.local.dir()).unwrap().with_program(SKEIN);

    let mut rivals = [(first, first_config), (second, fs::read(&path).unwrap())];
    rivals.sort_by_key(|(rival, _)| rival.config().shards[0].nodes[0].generation);
    let [loser, winner] = rivals.each_ref().map(|(rival, _)| rival.config().shards[0].nodes[0].id.clone());
    eventually("the loser to end", || cluster.local.pid(&loser).is_none());
    assert!(cluster.log(&loser).contains(&format!("has been replaced by {winner}")));

    eventually("the news to spread", || ["s0b", "s0c"].iter().all(|id| knows(&cluster, id, &winner)));
    fs::write(&path, &stale_config).unwrap();
    fails_saying(
        &mut skein(cluster.local.dir(), "replace s0a"),
        &format!("already been replaced by {winner}"),
    );
    let [_, (local, config)] = rivals;
    fs::write(&path, config).unwrap();
    cluster.local = local;
    load.follow(cluster.local.config());
    cluster.wait_until(ClusterStatus::is_healthy);
    commit_on(&load);
    cluster.audit(load);
}

#[test]
fn a_stopping_leader_hands_over_and_lets_a_transaction_under_way_finish() {
    let cluster = &Cluster::start(1);
    let [leader, follower, _] = cluster.replicas(0);
    let (mut idle, mut busy) = (cluster.connect(&leader), cluster.connect(&leader));
    assert_eq!(idle.call("SET seat free").unwrap(), ok());
    busy.pipeline(&["WATCH seat", "MULTI", "SET seat ada"]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.fault(Fault::Stop, &leader));
        assert!(idle.receive().is_err());
        assert_eq!(busy.call("EXEC").unwrap(), skein_cluster::resp::Reply::Array(vec![ok()]));
    });
    assert_eq!(cluster.ask(&follower, &["GET seat"]), text("ada"));
    assert!(!cluster.log(&leader).contains("without answering"));
}

#[test]
fn a_stuck_transaction_and_a_hot_key_can_be_asked_for() {
    let cluster = Cluster::start(2);
    let say = |words| succeeds(&mut skein(cluster.local.dir(), words));
    let (here, there) = (cluster.key(0, "seat"), cluster.key(1, "wallet"));
    let mut client = cluster.connect("s0b");
    eventually("the key to count as hot", || {
        (0..200).for_each(|_| drop(client.call(&format!("GET {here}")).unwrap()));
        say("hot").lines().nth(1).is_some_and(|line| line.ends_with(&here))
    });
    assert!(
        cluster.metric("s0b", "skein_request_duration_seconds_bucket", |labels| labels.contains("+Inf"))
            >= 200
    );

    // A part that has gone out to a shard that then says nothing can be neither finished nor refused.
    let shard = ["s1a", "s1b", "s1c"];
    eventually("a transaction to be stuck", || {
        shard.iter().for_each(|id| cluster.fault(Fault::Resume, id));
        assert_eq!(cluster.ask("s0b", &[format!("SET {there} 1")]), ok());
        shard.iter().for_each(|id| cluster.fault(Fault::Pause, id));
        cluster.connect("s0b").send(&[format!("SET {there} 2")]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        let stuck = say("stuck");
        stuck.lines().any(|line| line.contains(" s0b ") && line.contains(&there))
            && stuck.contains("from s1a")
    });
    eventually("the node to complain", || say("status").contains("! s0b has transactions stuck"));
    cluster.wait_until_logged("s0b", &["warning=\"stuck\""]);
    shard.iter().for_each(|id| cluster.fault(Fault::Resume, id));
    eventually("it to be over", || {
        say("stuck").contains("No transaction") && cluster.log("s0b").contains("cleared")
    });
}

#[test]
fn the_alerts_use_only_metrics_that_exist() {
    let cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1);
    let [leader, ..] = cluster.replicas(0);
    let rules = include_str!("../../../../deploy/alerts.yml");
    let names = rules
        .split(|c: char| !c.is_ascii_alphanumeric() && c != '_')
        .filter(|word| word.starts_with("skein_"));
    for name in names {
        // These have no series in a sound cluster without readers, only their type. `rollbacks`, `feed` and `backup` have tests of the series.
        let line = if [
            "skein_log_regressed",
            "skein_waits_for_replica",
            "skein_feed_lag_seconds",
            "skein_backup_place_timestamp_seconds",
        ]
        .contains(&name)
        {
            format!("\n# TYPE {name} ")
        } else {
            format!("\n{name}{{")
        };
        eventually(name, || cluster.local.remote().metrics(cluster.node(&leader)).unwrap().contains(&line));
    }
}

#[test]
fn a_node_logs_a_hangup_and_carries_on() {
    let cluster = Cluster::start(1);
    let pid = cluster.local.pid("s0a").unwrap();
    for name in ["HUP", "USR1", "USR2"] {
        succeeds(std::process::Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]));
        eventually("a line in the log", || cluster.log("s0a").contains(&format!("ignored SIG{name}")));
        assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    }
    assert_eq!(cluster.local.pid("s0a"), Some(pid));
}

/// One request to a paused node may take a minute.
#[test]
fn removing_a_shard_does_not_wait_for_paused_nodes() {
    let cluster = Cluster::start(2);
    ["s0c", "s1c"].into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    let mut removal =
        crate::deployment::Server(skein(cluster.local.dir(), "remove-shard 1").spawn().unwrap());
    eventually("its end", || removal.0.try_wait().unwrap().is_some());
    assert!(removal.0.wait().unwrap().success());
}
