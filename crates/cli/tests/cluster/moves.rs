//! `skein move`, on real processes.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skein_client::Client;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{ClusterStatus, Fault};
use skein_data::{SlotMap, slot_of};

use crate::harness::{
    Cluster, TIMEOUT, commit_on, dated, eventually, fails_saying, ok, skein, succeeds, text,
};

impl Cluster {
    pub fn move_slots(&self, slots: &str, to: u16) {
        succeeds(&mut skein(self.local.dir(), &format!("move --slots {slots} --to {to}")));
    }

    /// If no node answers in time, as in a stall of the machine, a status has the slots with which the cluster was founded.
    pub fn slots(&self) -> Vec<Vec<[u16; 2]>> {
        let status =
            self.wait_until(|status| status.nodes().all(|node| node.status.is_some() || node.pid.is_none()));
        status.shards.iter().map(|shard| shard.slots.clone()).collect()
    }
}

fn items(reply: Reply) -> Vec<Reply> {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    items
}

fn names(reply: Reply) -> Vec<String> {
    items(reply)
        .into_iter()
        .map(|name| if let Reply::Text(name) = name { name } else { panic!("{name:?}") })
        .collect()
}

fn scan(connection: &mut Connection) -> Vec<String> {
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    loop {
        let mut page = items(connection.call(&format!("SCAN {cursor}")).unwrap());
        found.extend(names(page.pop().unwrap()));
        cursor = names(Reply::Array(page)).remove(0);
        if cursor == "0" {
            return found;
        }
    }
}

#[test]
fn every_kind_of_key_moves_with_its_lifetime_token_and_watch_and_outlasts_a_restart() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect("s1b");
    let many = |each: &dyn Fn(u32) -> String| (0..2_000).map(each).collect::<Vec<_>>().join(" ");
    let writes = [
        "SET {b}string text".to_owned(),
        "SET {b}hold ada EX 1000".to_owned(),
        "SET {b}brief ada PX 3000".to_owned(),
        format!("HSET {{b}}hash {}", many(&|n| format!("field{n} {n:050}"))),
        format!("SADD {{b}}set {}", many(&|n| format!("{n:050}"))),
        format!("ZADD {{b}}sorted {}", many(&|n| format!("{n} {n:050}"))),
        format!("RPUSH {{b}}list {}", many(&|n| format!("{n:050}"))),
    ];
    let entries = (1..500).map(|n| format!("XADD {{b}}stream {n}-1 seat {n:050}"));
    let group = ["XGROUP CREATE {b}stream g 0", "XREADGROUP GROUP g ada COUNT 400 STREAMS {b}stream >"];
    for write in writes.into_iter().chain(entries).chain(group.map(String::from)) {
        assert!(!matches!(cluster.ask("s0a", &[write]), Reply::Error(_)));
    }
    let booking = ["MULTI".to_owned(), dated("ONCE {b}token"), "INCR {b}sold".to_owned(), "EXEC".to_owned()];
    let answer = cluster.ask("s0a", &booking);
    let reads = [
        "GET {b}string",
        "HGETALL {b}hash",
        "SMEMBERS {b}set",
        "ZRANGE {b}sorted 0 -1 WITHSCORES",
        "LRANGE {b}list 0 -1",
        "XRANGE {b}stream - +",
        "XINFO STREAM {b}stream FULL COUNT 0",
        "GET {b}sold",
    ];
    let read_all = || reads.map(|read| cluster.ask("s1c", &[read]));
    let before = read_all();
    assert_eq!(client.call("WATCH {b}string {b}missing").unwrap(), ok());

    cluster.move_slots("3000-3999", 1);
    assert!((3_000..4_000).contains(&slot_of(b"b")));
    assert_eq!(cluster.slots(), [vec![[0, 2_999], [4_000, 8_191]], vec![[3_000, 3_999], [8_192, 16_383]]]);
    assert_eq!(client.pipeline(&["MULTI", "SET {b}other 1", "EXEC"]).unwrap()[2], Reply::Array(vec![ok()]));
    assert_eq!((cluster.ask("s0b", &booking), read_all()), (answer.clone(), before.clone()));
    eventually("the key to expire", || cluster.ask("s0a", &["EXISTS {b}brief"]) == Reply::Integer(0));

    for fault in [Fault::Kill, Fault::Restart] {
        cluster.ids().into_iter().for_each(|id| cluster.fault(fault, id));
    }
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.move_slots("0-16383", 0);
    assert_eq!(cluster.slots(), [vec![[0, 16_383]], vec![]]);
    assert_eq!((cluster.ask("s1a", &booking), read_all()), (answer, before));
    assert!(matches!(cluster.ask("s1a", &["TTL {b}hold"]), Reply::Integer(500..=1_000)));
    assert_eq!(cluster.ask("s1a", &["DBSIZE"]), Reply::Integer(9));
    assert_eq!(cluster.ask("s1a", &["FLUSHALL"]), ok());
    assert_eq!(cluster.ask("s1a", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn cluster_mode_clients_and_skeins_own_follow_the_slots() {
    let cluster = Cluster::start(3);
    let keys = BTreeSet::from_iter((0..3_000).map(|number| format!("key{number}")));
    let pairs = Vec::from_iter(keys.iter().map(|key| format!("{key} 1")));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {}", pairs.join(" "))]), ok());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(Client::connect([cluster.node("s0a").client.to_string()])).unwrap();
    let share =
        |id: &str| Connection::open_as(&cluster.node(id).cluster_client().unwrap(), None, TIMEOUT).unwrap();
    let mut shares = ["s0b", "s1b", "s2b"].map(share);

    cluster.move_slots("1000-1999", 2);
    cluster.move_slots("5000-11999", 0);
    // Shard 1 has no slots, and borrows one in the map.
    let ranges = [(0, 999), (1_000, 1_999), (2_000, 11_998), (11_999, 11_999), (12_000, 16_383)];
    for (shard, connection) in (0..).zip(&mut shares) {
        let bounds = |range| items(range)[..2].to_vec();
        let expected = ranges.map(|(first, last)| vec![Reply::Integer(first), Reply::Integer(last)]);
        eventually("the map", || {
            items(connection.call("CLUSTER SLOTS").unwrap()).into_iter().map(bounds).eq(expected.clone())
        });
        let is_own = |key: &&String| SlotMap::even(3).shard_of(key.as_bytes()) == shard;
        let own = Vec::from_iter(keys.iter().filter(is_own).cloned());
        for mut found in [scan(connection), names(connection.call("KEYS *").unwrap())] {
            found.sort();
            assert_eq!(found, own);
        }
        assert_eq!(connection.call("DBSIZE").unwrap(), Reply::Integer(own.len() as i64));
        for _ in 0..20 {
            let random = connection.call("RANDOMKEY").unwrap();
            assert!(own.iter().any(|key| text(key) == random) || (own.is_empty() && random == Reply::Null));
        }
    }
    let Reply::Text(nodes) = cluster.ask("s1a", &["CLUSTER NODES"]) else { panic!() };
    assert!(
        nodes.contains("connected 0-999 2000-11998\n") && nodes.contains("connected 1000-1999 12000-16383\n")
    );
    let mut all = scan(&mut cluster.connect("s1c"));
    all.sort();
    assert!(all.iter().eq(&keys));

    let key = keys.iter().find(|key| (1_000..2_000).contains(&slot_of(key.as_bytes()))).unwrap();
    eventually("the client to follow", || {
        runtime.block_on(client.get(key)).unwrap().is_some() && client.map().shard_of(key.as_bytes()) == 2
    });
    let later = runtime.block_on(Client::connect([cluster.node("s1a").client.to_string()])).unwrap();
    assert_eq!((later.map().shards(), later.map().shard_of(key.as_bytes())), (3, 2));
}

#[test]
fn the_masters_of_any_map_that_was_ever_given_show_each_key_once_even_while_slots_move() {
    let cluster = Cluster::start(3);
    let keys = BTreeSet::from_iter((0..1_000).map(|number| format!("key{number}")));
    let pairs = Vec::from_iter(keys.iter().map(|key| format!("{key} 1")));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {}", pairs.join(" "))]), ok());
    let masters = || {
        let ports = Vec::from_iter(
            items(cluster.ask("s1a", &["CLUSTER SLOTS"]))
                .into_iter()
                .map(|range| items(items(range).remove(2)).remove(1)),
        );
        let addresses = cluster.ids().into_iter().map(|id| cluster.node(id).cluster_client().unwrap());
        let named = addresses.filter(|address| ports.contains(&Reply::Integer(address.port.into())));
        Vec::from_iter(named.map(|address| Connection::open_as(&address, None, TIMEOUT).unwrap()))
    };
    let mut maps = vec![masters()];
    for (slots, to, runs) in [("0-16383", 1, 1), ("0-4999", 0, 2), ("9000-16383", 2, 3)] {
        let begun = Vec::from_iter(maps.iter_mut().map(|map| scan(&mut map[0])));
        cluster.move_slots(slots, to);
        eventually("the map", || items(cluster.ask("s1a", &["CLUSTER SLOTS STANDALONE"])).len() == runs);
        for (map, mut found) in maps.iter_mut().zip(begun) {
            found.extend(map[1..].iter_mut().flat_map(scan));
            found.sort();
            assert!(found.iter().eq(&keys), "found {} keys", found.len());
        }
        maps.push(masters());
    }
}

#[test]
fn every_promise_holds_while_slots_move_and_leaders_die() {
    let (cluster, is_over) = (Cluster::start(3), AtomicBool::new(false));
    let load = cluster.load();
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for turn in (0..).take_while(|&turn| turn < 6 || !is_over.load(Relaxed)) {
                let first = fastrand::u16(..12_000);
                cluster.move_slots(&format!("{first}-{}", first + 4_000), turn % 3);
            }
        });
        for shard in [0, 1, 2, 0].into_iter().take_while(|_| !mover.is_finished()) {
            let is_moving = |status: &ClusterStatus| {
                status.nodes().flat_map(|node| &node.status).any(|it| it.moving.is_some())
            };
            let status = cluster
                .wait_until(|status| status.is_healthy() && (is_moving(status) || mover.is_finished()));
            let leader = &status.leader(shard).unwrap().id;
            cluster.fault(Fault::Kill, leader);
            commit_on(&load);
            cluster.fault(Fault::Restart, leader);
        }
        is_over.store(true, Relaxed);
    });
    cluster.audit(load);
}

#[test]
fn a_slot_that_takes_long_is_reported() {
    let cluster = Cluster::start_like(skein_cluster::Spec { replicas: Some(1), ..Default::default() }, 2);
    let value = "x".repeat(100_000);
    (0..130).for_each(|number| assert_eq!(cluster.ask("s0a", &[format!("SET {{b}}{number} {value}")]), ok()));
    let said = succeeds(&mut skein(
        cluster.local.dir(),
        &format!("move --slots {} --to 1 --rate 1MB", slot_of(b"b")),
    ));
    assert!(said.contains("Copied 12."), "{said}");
}

#[test]
fn wrong_arguments_change_nothing() {
    let cluster = Cluster::start(2);
    let before = cluster.slots();
    for (arguments, advice) in [
        ("--slots 5-4 --to 1", "the first and the last slot"),
        ("--slots 0-16384 --to 1", "from 0 to 16383"),
        ("--slots a --to 1", "the first and the last slot"),
        ("--slots 0-9 --to 2", "there is no shard 2"),
        ("--slots 0-9 --to 1 --rate 0", "at least 1MB"),
    ] {
        fails_saying(&mut skein(cluster.local.dir(), &format!("move {arguments}")), advice);
    }
    cluster.move_slots("7", 0);
    assert_eq!(cluster.slots(), before);
}

#[test]
fn a_shard_that_starts_again_empty_takes_the_slots_that_it_had_last() {
    let cluster = Cluster::start(2);
    // `b` leaves shard 0, and `a` comes to it.
    assert_eq!(cluster.ask("s0a", &["MSET a lost b kept"]), ok());
    cluster.move_slots(&slot_of(b"b").to_string(), 1);
    cluster.move_slots(&slot_of(b"a").to_string(), 0);
    let before = cluster.slots();
    cluster.unmount(&["s0a", "s0b", "s0c"]);
    cluster.wait_until_waiting("s0a");
    succeeds(&mut skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss"));
    assert_eq!(cluster.ask("s0b", &["MGET a b"]), Reply::Array(vec![Reply::Null, text("kept")]));
    assert_eq!(cluster.ask("s1b", &["SETNX a new"]), Reply::Integer(1));
    assert_eq!(cluster.slots(), before);
    cluster.move_slots("0-16383", 0);
    assert_eq!(cluster.ask("s0b", &["MGET a b"]), Reply::Array(vec![text("new"), text("kept")]));
}

#[test]
fn a_forced_shard_that_hears_no_other_does_not_serve_a_slot_that_it_has_given_away() {
    const FORCED: [&str; 3] = ["s0a", "s0b", "s0c"];
    for command in ["bootstrap --lost-shard 0", "unsafe-recover s0c"] {
        let cluster = Cluster::start(2);
        let others = |fault| ["s1a", "s1b", "s1c"].into_iter().for_each(|id| cluster.fault(fault, id));
        let mut force = skein(cluster.local.dir(), &format!("{command} --accept-data-loss"));
        assert_eq!(cluster.ask("s0c", &["SET b old"]), ok());
        cluster.fault(Fault::Kill, "s0c");
        cluster.move_slots(&slot_of(b"b").to_string(), 1);
        assert_eq!(cluster.ask("s1a", &["SET b new"]), ok());
        others(Fault::Kill);
        cluster.unmount(if command.starts_with("bootstrap") { &FORCED } else { &FORCED[..2] });
        cluster.fault(Fault::Reboot, "s0c");
        FORCED.into_iter().for_each(|id| drop(cluster.wait_until_waiting(id)));
        fails_saying(&mut force, "bring shard 1 back first");

        FORCED.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
        // None of these can recover, so the move is only in their logs.
        for id in ["s1a", "s1b", "s1c"] {
            cluster.fault(Fault::Reboot, id);
            cluster.wait_until_waiting(id);
            cluster.fault(Fault::Cut, id);
        }
        FORCED.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
        cluster.wait_until_started();
        eventually("the forced start", || force.output().unwrap().status.success());
        assert_eq!(cluster.ask("s0a", &[format!("SET {} 1", cluster.key(0, "stays"))]), ok());
        let read = cluster.connect("s0a").call("GET b").unwrap();
        assert!(read.is_error("REFUSED"), "{read:?} after {command}");
        others(Fault::Heal);
        assert_eq!(cluster.ask("s0a", &["GET b"]), text("new"));
    }
}

#[test]
fn the_status_of_many_shards_has_every_move_although_few_nodes_tell_of_each() {
    let cluster = Cluster::start_like(skein_cluster::Spec { replicas: Some(1), ..Default::default() }, 16);
    cluster.move_slots("1024-1030", 3);
    let status = cluster.wait_until(|status| {
        status.leader(0).and_then(|it| it.status.as_ref()).is_some_and(|it| it.moved_slots.len() == 1)
    });
    assert_eq!(status.shards[3].slots, [[1024, 1030], [3072, 4095]]);
    let told = |shard| status.leader(shard).unwrap().status.as_ref().unwrap().moved_slots.len();
    assert_eq!([3, 5].map(told), [1, 0]);
}

#[test]
fn a_shard_with_many_ranges_is_counted_and_emptied_in_one_go() {
    let cluster = Cluster::start(3);
    let pairs = Vec::from_iter((0..2_000).map(|number| format!("key{number} {number}")));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {}", pairs.join(" "))]), ok());
    for piece in 1..9 {
        cluster.move_slots(&format!("{}-{}", 600 * piece, 600 * piece + 299), 1 + piece % 2);
    }
    let check_keys = || {
        assert_eq!(cluster.ask("s1b", &["DBSIZE"]), Reply::Integer(2_000));
        assert_eq!(names(cluster.ask("s1b", &["KEYS *"])).len(), 2_000);
        assert_eq!(BTreeSet::from_iter(scan(&mut cluster.connect("s2b"))).len(), 2_000);
    };
    check_keys();
    let output = skein(cluster.local.dir(), "remove-shard 0").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    // A busy machine may cut a move short, but not into as many as there are ranges.
    assert!(output.status.success() && (2..9).contains(&said.matches("Moved slots").count()), "{said}");
    check_keys();
}
