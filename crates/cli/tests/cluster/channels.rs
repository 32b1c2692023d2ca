//! Pub/sub, on real processes.

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Fault, Spec};
use skein_data::Level;

use crate::harness::{Cluster, TIMEOUT, eventually, skein, succeeds, text};

#[test]
fn a_subscriber_misses_nothing_beside_a_slow_one_while_its_channel_moves_and_its_leader_dies() {
    let cluster = Cluster::start(2);
    let [mut quick, mut slow] = ["s1b"; 2].map(|id| cluster.connect(id));
    for subscriber in [&mut quick, &mut slow] {
        assert_eq!(
            subscriber.call("SUBSCRIBE b").unwrap(),
            Reply::Array(vec![text("subscribe"), text("b"), Reply::Integer(1)])
        );
    }
    for number in 0..1_000 {
        match number {
            300 => cluster.fault(Fault::Kill, &cluster.replicas(0)[0]),
            600 => _ = succeeds(&mut skein(cluster.local.dir(), "move --slots 3000-3999 --to 1")),
            _ => {}
        }
        let message = format!("{number:060000}");
        let count = cluster.ask("s1c", &[format!("PUBLISH b {message}")]);
        assert!(
            count == Reply::Integer(2) || (number > 500 && count == Reply::Integer(1)),
            "{number}: {count:?}"
        );
        assert!(
            quick.receive().unwrap() == Reply::Array(vec![text("message"), text("b"), text(message)]),
            "{number}"
        );
    }
    eventually("the slow one to be disconnected", || {
        cluster.ask("s1b", &["PUBSUB NUMSUB b"]) == Reply::Array(vec![text("b"), Reply::Integer(1)])
    });
}

#[test]
fn a_node_that_is_cut_off_disconnects_its_subscribers() {
    let cluster = Cluster::start(1);
    let [mut stranded, mut served] = ["s0c", "s0b"].map(|id| cluster.connect(id));
    for subscriber in [&mut stranded, &mut served] {
        assert!(matches!(subscriber.call("SUBSCRIBE b").unwrap(), Reply::Array(_)));
    }
    cluster.fault(Fault::Cut, "s0c");
    eventually("the subscriber to be disconnected", || stranded.call("PING").is_err());
    cluster.ask("s0a", &["PUBLISH b later"]);
    assert_eq!(served.receive().unwrap(), Reply::Array(vec![text("message"), text("b"), text("later")]));
}

#[test]
fn a_node_that_is_cut_off_from_a_channels_shard_disconnects_those_subscribers() {
    let cluster = Cluster::start(2);
    let [mut stranded, mut of_all, mut served] =
        ["SUBSCRIBE b", "PSUBSCRIBE *", "SUBSCRIBE a"].map(|command| {
            let mut subscriber = cluster.connect("s1c");
            assert!(matches!(subscriber.call(command).unwrap(), Reply::Array(_)));
            subscriber
        });
    cluster.fault(Fault::CutCrossShard, "s1c");
    eventually("both to be disconnected", || stranded.call("PING").is_err() && of_all.call("PING").is_err());
    cluster.ask("s1a", &["PUBLISH a later"]);
    assert_eq!(served.receive().unwrap(), Reply::Array(vec![text("message"), text("a"), text("later")]));
}

#[test]
fn every_node_counts_all_subscribers_while_a_shard_is_added_and_removed() {
    let mut cluster = Cluster::start(1);
    let _subscribers = [("s0b", "SUBSCRIBE a b c"), ("s0c", "PSUBSCRIBE ?")].map(|(id, command)| {
        let mut subscriber = cluster.connect(id);
        subscriber.call(command).unwrap();
        subscriber
    });
    for change in ["status", "add-shard", "rebalance", "remove-shard 1"] {
        succeeds(&mut skein(cluster.local.dir(), change));
        cluster.reopen();
        for id in cluster.ids() {
            for channel in ["a", "b", "c"] {
                assert_eq!(cluster.ask(id, &[format!("PUBLISH {channel} m")]), Reply::Integer(2), "{change}");
            }
            assert_eq!(cluster.ask(id, &["PUBSUB CHANNELS"]), Reply::Array(["a", "b", "c"].map(text).into()));
        }
    }
}

/// A cluster-mode client adds up the nodes' replies to `PUBSUB`, but sends a `PUBLISH` to only one.
#[test]
fn pubsub_on_a_cluster_port_covers_only_that_node() {
    let cluster = Cluster::start(1);
    let mut subscriber = cluster.connect("s0b");
    subscriber.call("SUBSCRIBE b").unwrap();
    for (id, own) in [("s0a", 0), ("s0b", 1)] {
        let mut client = Connection::open(&cluster.node(id).cluster_client().unwrap(), TIMEOUT).unwrap();
        assert_eq!(
            client.call("PUBSUB NUMSUB b").unwrap(),
            Reply::Array(vec![text("b"), Reply::Integer(own)])
        );
        eventually("a PUBLISH", || client.call("PUBLISH b m").unwrap() == Reply::Integer(1));
    }
}

#[test]
fn each_node_counts_its_own_subscribers_until_the_upgrade_is_finalized() {
    let cluster = Cluster::start_like(Spec { level: Some(Level::OLDEST), ..Spec::default() }, 1);
    let mut subscriber = cluster.connect("s0b");
    subscriber.call("SUBSCRIBE b").unwrap();
    for (id, count) in [("s0a", 0), ("s0b", 1), ("s0c", 0)] {
        assert_eq!(cluster.ask(id, &[format!("PUBLISH b {id}")]), Reply::Integer(count));
        assert_eq!(subscriber.receive().unwrap(), Reply::Array(["message", "b", id].map(text).into()));
    }
    succeeds(&mut skein(cluster.local.dir(), "upgrade --finalize"));
    for id in cluster.ids() {
        eventually("it to be counted", || cluster.ask(id, &["PUBLISH b m"]) == Reply::Integer(1));
    }
}

/// A crowd that waits in line is refused, but so may any crowd be on a busy machine. So this counts those that had to wait.
#[test]
fn a_crowd_of_scripts_that_count_subscribers_never_waits_in_line() {
    let fixed = "return(redis.call([[PUBLISH]],[[news]],redis.call([[INCR]],KEYS[1])))";
    let changing = "return(redis.call([[PUBLISH]],[[order:]]..redis.call([[INCR]],KEYS[1]),1))";
    let many = String::from_iter((0..16).map(|channel| format!("+redis.call([[PUBLISH]],{channel},1)")));
    for level in [Level::OLDEST, Level::NEWEST] {
        let delay = Some(std::time::Duration::from_millis(5));
        let cluster = Cluster::start_like(Spec { level: Some(level), delay, ..Spec::default() }, 1);
        let mut crowd =
            Vec::from_iter(cluster.ids().repeat(60).into_iter().map(|id| (id, cluster.connect(id))));
        for (key, script) in [fixed, changing, &format!("{fixed}{many}")].into_iter().enumerate() {
            let command = [format!("EVAL {script} 1 {key}")];
            crowd.iter_mut().for_each(|(_, client)| client.send(&command).unwrap());
            for (id, client) in &mut crowd {
                let reply = Some(client.receive().unwrap()).filter(|reply| !reply.is_error("REFUSED"));
                assert_eq!(reply.unwrap_or_else(|| cluster.ask(id, &command)), Reply::Integer(0));
            }
            assert_eq!(cluster.ask("s0a", &[format!("GET {key}")]), text(crowd.len()));
            let count = |mark: &str| -> u64 {
                let at =
                    |id| cluster.metric(id, "skein_protocol_events_total", |labels| labels.contains(mark));
                cluster.ids().into_iter().map(at).sum()
            };
            assert_eq!(count("AwaitedTurn"), 0, "{script} at {level:?}");
            assert!(count("ScriptRanAtLeader") > 0, "they did not contend");
        }
    }
}
