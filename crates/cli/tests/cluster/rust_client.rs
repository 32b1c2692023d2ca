//! The Rust client needs only the shards of a request's keys.

use skein_client::{Client, Command, Reply};
use skein_cluster::{ClusterStatus, Fault, Guard, LocalCluster, Spec};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, SKEIN, TIMEOUT, skein, succeeds};

fn start() -> (Cluster, Runtime) {
    (Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 2), Runtime::new().unwrap())
}

fn connect(cluster: &Cluster, runtime: &Runtime) -> Client {
    runtime
        .block_on(Client::connect([cluster.node("s1a").client.to_string()]))
        .unwrap()
        .with_retry_timeout(TIMEOUT)
}

fn increment(client: &Client, key: &str, runtime: &Runtime) -> Reply {
    let write = async { tokio::time::timeout(TIMEOUT, client.write(Command::new("INCR").key(key))).await };
    runtime.block_on(write).expect("it waits for another shard").unwrap()
}

#[test]
fn a_key_that_has_moved_while_the_client_was_idle_does_not_wait_for_its_former_shard() {
    for fault in [Fault::Pause, Fault::Kill] {
        let (cluster, runtime) = start();
        let (key, [used, unused]) = (cluster.key(0, "count"), [(); 2].map(|()| connect(&cluster, &runtime)));
        assert_eq!(increment(&used, &key, &runtime), Reply::Integer(1));
        cluster.move_slots("0-16383", 1);
        cluster.fault(fault, "s0a");
        assert_eq!(increment(&used, &key, &runtime), Reply::Integer(2));
        assert_eq!(increment(&unused, &key, &runtime), Reply::Integer(3));
    }
}

#[test]
fn the_token_of_any_key_is_on_its_shard() {
    let (cluster, runtime) = start();
    let client = connect(&cluster, &runtime);
    cluster.fault(Fault::Kill, "s0a");
    for stem in ["memo({})".to_owned(), "a}b".to_owned(), "k".repeat(2_000)] {
        let keys =
            (0..).map(|n| format!("{stem}{n}")).filter(|key| client.map().shard_of(key.as_bytes()) == 1);
        keys.take(8).for_each(|key| assert_eq!(increment(&client, &key, &runtime), Reply::Integer(1)));
    }
}

#[test]
fn an_idle_client_outlasts_all_the_shards_that_it_began_with() {
    let (cluster, runtime) = start();
    let client = connect(&cluster, &runtime);
    for command in ["add-shard", "remove-shard 0", "remove-shard 1"] {
        // It asks for news once a second.
        std::thread::sleep(std::time::Duration::from_secs(4));
        succeeds(&mut skein(cluster.local.dir(), command));
    }
    assert_eq!(increment(&client, "count", &runtime), Reply::Integer(1));
}

/// Another cluster, on the ports that `cluster` began with.
fn start_in_place_of(cluster: &Cluster, shards: u16) -> (LocalCluster, Guard) {
    let port = Some(cluster.node("s0a").client.port);
    let spec = Spec { shards: Some(shards), replicas: Some(1), port, ..Spec::default() };
    let dir = cluster.scratch.path().join("other");
    let mut config = LocalCluster::create(&dir, &spec).unwrap().config().clone();
    config.shards[0].nodes[0] = cluster.node("s0a").clone();
    std::fs::write(dir.join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    let other = LocalCluster::open(dir).unwrap().with_program(SKEIN);
    let guard = other.guard().unwrap();
    other.start().unwrap();
    other.wait_until(TIMEOUT, ClusterStatus::is_healthy).unwrap();
    (other, guard)
}

#[test]
fn a_client_stays_with_its_cluster_although_another_has_a_retired_address() {
    let (cluster, runtime) = start();
    let (client, key) = (connect(&cluster, &runtime), cluster.key(1, "count"));
    assert_eq!(increment(&client, &key, &runtime), Reply::Integer(1));
    succeeds(&mut skein(cluster.local.dir(), "remove-shard 0"));
    cluster.fault(Fault::Kill, "s0a");
    let _other = start_in_place_of(&cluster, 1);
    cluster.fault(Fault::Kill, "s1a");
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| increment(&client, &key, &runtime));
        // It asks around after a quarter of a second, and for news once a second.
        std::thread::sleep(std::time::Duration::from_secs(3));
        cluster.fault(Fault::Restart, "s1a");
        assert_eq!(writing.join().unwrap(), Reply::Integer(2));
    });
}

#[test]
fn a_client_follows_a_cluster_that_is_rebuilt_in_place() {
    let (cluster, runtime) = start();
    let client = connect(&cluster, &runtime);
    assert_eq!(increment(&client, "count", &runtime), Reply::Integer(1));
    succeeds(&mut skein(cluster.local.dir(), "down"));
    let _rebuilt = start_in_place_of(&cluster, 2);
    assert_eq!(increment(&client, "count", &runtime), Reply::Integer(1));
}
