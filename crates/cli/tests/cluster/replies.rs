//! Short commands with long replies. These tests count bytes and events; waits are for `skein-lab fuzz` to judge.

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::harness::{Cluster, eventually, ok, text};

const VALUE_BYTES: usize = 15_000;
const IN_FLIGHT: usize = 32;

/// Two shards with one key each, and the values of those.
fn two_hot_keys() -> (Cluster, [String; 2], [Reply; 2]) {
    let cluster = Cluster::start(2);
    let (keys, values) =
        ([0, 1].map(|shard| cluster.key(shard, "hot")), ["a", "b"].map(|c| c.repeat(VALUE_BYTES)));
    for (key, value) in keys.iter().zip(&values) {
        assert_eq!(cluster.ask("s0b", &[format!("SET {key} {value}")]), ok());
    }
    (cluster, keys, values.map(text))
}

/// Sends `command` to node `id` many times at once, and again until it has been answered `count` times.
fn answers(cluster: &Cluster, id: &str, command: &str, count: usize) -> Vec<Reply> {
    let (mut connection, mut answers) = (cluster.connect(id), Vec::new());
    eventually("the answers", || {
        let batch = IN_FLIGHT.min(count - answers.len());
        connection.send(&["ASYNC 1", command].repeat(batch)).unwrap();
        for _ in 0..batch {
            let Reply::Array(mut pair) = connection.receive().unwrap() else { panic!("ASYNC gets a pair") };
            answers.extend(pair.pop().filter(|reply| !reply.is_error("REFUSED")));
        }
        answers.len() == count
    });
    answers
}

fn sum(cluster: &Cluster, name: &str, label: &str) -> u64 {
    cluster.ids().iter().map(|id| cluster.metric(id, name, |labels| labels.contains(label))).sum()
}

/// Each replica used to log all of the replies.
#[track_caller]
fn assert_logs_hold_less_than(cluster: &Cluster, reply_bytes: usize) {
    let logged_bytes = sum(cluster, "skein_log_bytes", "");
    assert!(
        logged_bytes < reply_bytes as u64,
        "the logs hold {logged_bytes} bytes, for replies of {reply_bytes}"
    );
}

#[test]
fn the_values_that_a_cross_shard_mget_reads_stay_out_of_the_logs() {
    let (cluster, [a, b], values) = two_hot_keys();
    let expected = Reply::Array(values.iter().cycle().take(120).cloned().collect());
    let command = format!("MGET{}", format!(" {a} {b}").repeat(60));
    assert!(answers(&cluster, "s0b", &command, IN_FLIGHT).iter().all(|reply| *reply == expected));
    assert_logs_hold_less_than(&cluster, IN_FLIGHT * 120 * VALUE_BYTES / 4);
}

#[test]
fn so_do_those_of_a_pipeline_on_two_shards() {
    const GETS: usize = 1_000;
    let (cluster, keys, values) = two_hot_keys();
    let commands: Vec<_> = keys.iter().cycle().take(GETS).map(|key| format!("GET {key}")).collect();
    let replies = cluster.connect("s0b").pipeline(&commands).unwrap();
    let mut pairs = replies.iter().zip(values.iter().cycle());
    assert!(pairs.all(|(reply, value)| reply == value || reply.is_error("REFUSED")));
    assert_logs_hold_less_than(&cluster, GETS * VALUE_BYTES / 4);
}

#[test]
fn a_read_that_names_one_small_key_many_times_is_throttled() {
    let (cluster, [key, _], _) = two_hot_keys();
    let ([leader, ..], command) = (cluster.replicas(0), format!("MGET{}", format!(" {key}").repeat(30)));
    let throttled = || sum(&cluster, "skein_protocol_events_total", "Throttled");
    let before = throttled();
    eventually("a read to be throttled", || {
        answers(&cluster, &leader, &command, IN_FLIGHT);
        throttled() > before
    });
}

#[test]
fn a_scan_of_a_long_name_makes_its_connection_busy_although_its_reply_is_empty() {
    let cluster = Cluster::start(1);
    let [leader, follower, _] = cluster.replicas(0);
    assert_eq!(cluster.ask(&leader, &[format!("HSET hash {} 1", "x".repeat(1_000_000))]), Reply::Integer(1));
    let nothing = Reply::Array(vec![text(0), Reply::Array(Vec::new())]);
    assert!(answers(&cluster, &follower, "HSCAN hash 0 MATCH *y", 4).iter().all(|reply| *reply == nothing));
    assert!(cluster.metric(&follower, "skein_busy_client_turns_total", |_| true) > 0);
}

#[test]
fn large_replies_get_a_link_of_their_own_and_it_outlives_a_restart() {
    let (cluster, [key, _], [value, _]) = two_hot_keys();
    let links = || cluster.metric("s1b", "skein_peer_connections", |_| true);
    for _ in 0..2 {
        // Small requests open all the ordinary links that the large ones will need.
        assert_eq!(cluster.ask("s1b", &[format!("STRLEN {key}")]), Reply::Integer(VALUE_BYTES as i64));
        let before = links();
        eventually("one more link", || {
            assert_eq!(cluster.ask("s1b", &[format!("GET {key}")]), value);
            links() > before
        });
        assert!(
            answers(&cluster, "s1b", &format!("GET {key}"), IN_FLIGHT).iter().all(|reply| *reply == value)
        );
        [Fault::Kill, Fault::Restart].into_iter().for_each(|fault| cluster.fault(fault, "s1b"));
        cluster.wait_until(ClusterStatus::is_healthy);
    }
}

#[test]
fn clients_are_served_with_no_io_threads_and_with_many() {
    for io_threads in [0, 5] {
        let cluster = Cluster::start_like(Spec { io_threads: Some(io_threads), ..Spec::default() }, 1);
        assert_eq!(cluster.ask("s0b", &["SET key 1"]), ok());
        let mut connections: Vec<_> = (0..7).map(|_| cluster.connect("s0b")).collect();
        let mut ids = Vec::new();
        for connection in &mut connections {
            eventually("a read", || connection.call("GET key").unwrap() == text(1));
            let id = connection.call("CLIENT ID").unwrap();
            assert!(matches!(id, Reply::Integer(_)) && !ids.contains(&id), "{id:?} after {ids:?}");
            ids.push(id);
        }
    }
}
