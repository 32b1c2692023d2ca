//! Collections, expiry and whole-database commands, through failovers and restarts.

use std::collections::BTreeSet;

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault};

use crate::harness::{Cluster, dated, eventually, ok, text};

fn restart_all(cluster: &Cluster) {
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
}

fn scan(cluster: &Cluster, verb: &str) -> Vec<Reply> {
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    loop {
        let Reply::Array(reply) = cluster.ask("s0c", &[format!("{verb} {cursor} COUNT 500")]) else {
            panic!()
        };
        let [Reply::Text(next), Reply::Array(items)] = &reply[..] else { panic!("{reply:?}") };
        found.extend_from_slice(items);
        if next == "0" {
            return found;
        }
        cursor = next.clone();
    }
}

#[test]
fn holds_that_nobody_touches_are_expired_by_whoever_leads_after_a_restart() {
    let cluster = Cluster::start(1);
    let holds: Vec<_> = (0..1_000).map(|seat| format!("SET hold:{seat} ann PX 3000")).collect();
    cluster
        .ask("s0a", &[&["MULTI".to_owned()], &holds[..], &["PERSIST hold:7".into(), "EXEC".into()]].concat());
    restart_all(&cluster);
    let marks = |mark| -> u64 {
        cluster.ids().iter().map(|id| cluster.metric(id, "skein_", |labels| labels.contains(mark))).sum()
    };
    eventually("the leader to expire them", || marks("ActivelyExpired") >= 4);
    eventually("the last to end", || cluster.ask("s0b", &["DBSIZE"]) == Reply::Integer(1));
    assert_eq!(cluster.ask("s0b", &["MGET hold:7 hold:8"]), Reply::Array(vec![text("ann"), Reply::Null]));
}

#[test]
fn a_scan_meets_every_key_and_field_once_and_a_flush_lasts() {
    let cluster = Cluster::start(3);
    let pairs = |value| (0..9_000).map(|n| format!(" key:{n} {value}")).collect::<String>();
    assert_eq!(cluster.ask("s0a", &[format!("MSET{}", pairs("old")), "FLUSHALL".into()]), ok());
    assert_eq!(cluster.ask("s0a", &[format!("MSET{}", pairs("new"))]), ok());
    assert_eq!(cluster.ask("s1a", &[format!("HSET hash{}", pairs("v"))]), Reply::Integer(9_000));
    restart_all(&cluster);
    let distinct =
        |items: &[Reply]| items.iter().map(|item| format!("{item:?}")).collect::<BTreeSet<_>>().len();
    let (keys, fields) = (scan(&cluster, "SCAN"), scan(&cluster, "HSCAN hash"));
    assert_eq!([keys.len(), distinct(&keys), fields.len(), distinct(&fields)], [9_001, 9_001, 18_000, 9_001]);
    assert_eq!(cluster.ask("s2a", &["DBSIZE"]), Reply::Integer(9_001));

    let once = ["MULTI", &format!("ONCE {}", dated("token")), "INCR n", "EXEC"];
    let answer = cluster.ask("s0a", &once);
    assert_eq!(cluster.ask("s2b", &["FLUSHALL"]), ok());
    restart_all(&cluster);
    assert_eq!(cluster.ask("s1a", &once), answer);
    assert_eq!(cluster.ask("s2a", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn a_read_of_several_shards_may_take_most_of_its_limit_from_one() {
    let cluster = Cluster::start(3);
    let ([large, small, other], value) =
        ([0, 1, 2].map(|shard| cluster.key(shard, "k")), "v".repeat(1 << 20));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {large} {value} {small} x {other} {value}")]), ok());
    let read =
        |times| cluster.ask("s1b", &[format!("MGET {small} {other}{}", format!(" {large}").repeat(times))]);
    assert!(read(6) == Reply::Array([vec![text("x")], vec![text(&value); 7]].concat()));
    assert!(matches!(read(7), Reply::Error(error) if error.contains("too large")));
}

/// Sends `command` followed by the groups that `words` makes of the numbers, a few thousand at a time.
fn add_all(cluster: &Cluster, command: &str, count: u32, words: impl Fn(u32) -> String) {
    for first in (0..count).step_by(5_000) {
        let words: String =
            (first..count.min(first + 5_000)).map(|number| format!(" {}", words(number))).collect();
        assert!(matches!(cluster.ask("s0a", &[format!("{command}{words}")]), Reply::Integer(_)));
    }
}

#[test]
fn every_replica_pops_the_same_random_members_and_a_resend_pops_none() {
    let cluster = Cluster::start(1);
    add_all(&cluster, "SADD set", 5_000, |number| format!("m{number}"));
    let pops = ["MULTI", &format!("ONCE {}", dated("draw")), "SPOP set 20", "SPOP set", "EXEC"];
    let drawn = cluster.ask("s0b", &pops);
    cluster.ask("s0c", &["EVAL return(redis.call('SPOP','set',9)) 0"]);
    let members = cluster.ask("s0a", &["SMEMBERS set"]);
    assert!(matches!(&members, Reply::Array(members) if members.len() == 4_970));
    restart_all(&cluster);
    for id in cluster.ids() {
        cluster.make_leader(id);
        assert_eq!(cluster.ask(id, &pops), drawn);
        assert!(cluster.ask(id, &["SMEMBERS set"]) == members, "{id} has other members");
    }
}

#[test]
fn large_collections_are_moved_and_combined_across_shards_up_to_a_limit() {
    let cluster = Cluster::start(3);
    let [list, renamed, huge] = [0, 1, 2].map(|shard| cluster.key(shard, "k"));
    let [few, common] = [0, 1].map(|shard| cluster.key(shard, "z"));
    add_all(&cluster, &format!("RPUSH {list}"), 20_000, |number| number.to_string());
    add_all(&cluster, &format!("ZADD {huge}"), 20_000, |number| format!("{number} {number:0400}"));
    add_all(&cluster, &format!("SADD {few}"), 10, |number| format!("{:0400}", 4_000 * number));
    let ask = |command: String| cluster.ask("s1b", &[command]);
    ask(format!("EXPIRE {list} 1000"));

    // A resend gets the saved answer, although the source is gone by then.
    let rename = ["MULTI", &format!("ONCE {}", dated("rename")), &format!("RENAME {list} {renamed}"), "EXEC"];
    assert_eq!(cluster.ask("s2b", &rename), Reply::Array(vec![ok(), ok()]));
    restart_all(&cluster);
    assert_eq!(cluster.ask("s0c", &rename), Reply::Array(vec![ok(), ok()]));
    assert_eq!(ask(format!("EXISTS {list}")), Reply::Integer(0));
    assert_eq!(ask(format!("LINDEX {renamed} 12345")), text("12345"));
    assert!(matches!(ask(format!("TTL {renamed}")), Reply::Integer(800..=1_000)));

    // The huge set is too large to copy, but not to serve as a filter.
    assert!(
        matches!(ask(format!("RENAME {huge} {renamed}")), Reply::Error(error) if error.contains("copy too much"))
    );
    assert_eq!(ask(format!("LLEN {renamed}")), Reply::Integer(20_000));
    assert_eq!(ask(format!("ZINTERSTORE {common} 2 {huge} {few}")), Reply::Integer(5));
    assert_eq!(ask(format!("ZSCORE {common} {:0400}", 16_000)), text("16001"));
}

#[test]
fn a_requirement_on_a_field_declines_its_block() {
    let cluster = Cluster::start(1);
    cluster.ask("s0a", &["HSET train free 1"]);
    let book = |seat| {
        let require_seat = format!("REQUIRE train FIELD {seat} ABSENT");
        let commands = [
            &require_seat,
            "REQUIRE train FIELD free GE 1",
            &format!("HSET train {seat} ann"),
            "HINCRBY train free -1",
        ];
        cluster.ask("s0b", &[&["MULTI"], &commands[..], &["EXEC"]].concat())
    };
    assert_eq!(book("12"), Reply::Array(vec![ok(), ok(), Reply::Integer(1), Reply::Integer(0)]));
    for (seat, declined) in [("12", "DECLINED 0 "), ("13", "DECLINED 1 ")] {
        assert!(matches!(book(seat), Reply::Error(error) if error.starts_with(declined)));
    }
}

#[test]
fn keys_dbsize_and_randomkey_see_a_key_that_moves_between_shards_exactly_once() {
    let cluster = Cluster::start(2);
    let [here, there] = [0, 1].map(|shard| cluster.key(shard, "ticket"));
    assert_eq!(cluster.ask("s0a", &[format!("SET {here} 1")]), ok());
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for (from, to) in [(&here, &there), (&there, &here)].into_iter().cycle().take(400) {
                cluster.ask("s0a", &["MULTI", &format!("DEL {from}"), &format!("SET {to} 1"), "EXEC"]);
            }
        });
        let mut reader = cluster.connect("s1b");
        while !mover.is_finished() {
            for command in ["KEYS *", "DBSIZE", "RANDOMKEY"] {
                let reply = reader.call(command).unwrap();
                let is_one = matches!(&reply, Reply::Array(keys) if keys.len() == 1)
                    || matches!(reply, Reply::Integer(1) | Reply::Text(_));
                assert!(is_one || reply.is_error("REFUSED"), "{command} got {reply:?}");
            }
        }
    });
    assert_eq!(cluster.ask("s1b", &["DBSIZE"]), Reply::Integer(1));
}

/// Its keys must fit into one `MGET` or `DEL`.
#[test]
fn a_page_of_a_scan_that_passes_from_shard_to_shard_is_no_larger() {
    let cluster = Cluster::start(2);
    // The first page leaves the first shard with thousands of names to go, and then with only a few.
    for (from, to) in [(0, 12_000), (12_000, 15_600)] {
        for first in (from..to).step_by(1_200) {
            let pairs = String::from_iter((first..first + 1_200).map(|n| format!(" wallet:{n} 1")));
            assert_eq!(cluster.ask("s0a", &[format!("MSET{pairs}")]), ok());
        }
        let Reply::Array(page) = cluster.ask("s0b", &["SCAN 0 COUNT 2000"]) else { panic!("it is no page") };
        let Reply::Array(keys) = &page[1] else { panic!("{page:?}") };
        assert!((7_000..=8_000).contains(&keys.len()), "{} keys", keys.len());
        assert_eq!(scan(&cluster, "SCAN").len(), to);
    }
}

#[test]
fn a_scan_does_not_pass_all_deleted_keys_in_one_call_and_randomkey_does() {
    let cluster = Cluster::start(1);
    cluster.ask("s0a", &["SET kept 1"]);
    for thousand in 0..20 {
        let names = Vec::from_iter((0..1_000).map(|n| format!("job:{thousand}:{n}")));
        cluster.ask("s0a", &[format!("MSET {} 1", names.join(" 1 "))]);
        assert_eq!(cluster.ask("s0a", &[format!("DEL {}", names.join(" "))]), Reply::Integer(1_000));
    }
    let Reply::Array(page) = cluster.ask("s0b", &["SCAN 0"]) else { panic!("it is no page") };
    assert_ne!(page[0], text(0));
    assert_eq!(scan(&cluster, "SCAN"), [text("kept")]);
    (0..10).for_each(|_| assert_eq!(cluster.ask("s0b", &["RANDOMKEY"]), text("kept")));
}
