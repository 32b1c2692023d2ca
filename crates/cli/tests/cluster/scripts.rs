//! Lua scripts on real nodes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{ClusterStatus, Fault};

use crate::harness::{Cluster, TIMEOUT, dated, eventually, ok, skein, succeeds, text};

/// Spaces separate the words of a command, so these have tabs.
const COUNT: &str = "local\tn=(redis.call('GET',KEYS[1])or\t0)+1\tredis.call('SET',KEYS[1],n)\treturn\tn";
const RUN_AWAY: &str = "redis.call('SET',KEYS[1],'spoilt')\twhile\ttrue\tdo\tend";

fn once(token: &str, command: &str) -> [String; 4] {
    ["MULTI".into(), format!("ONCE {token}"), command.into(), "EXEC".into()]
}

/// Has two clients on every node count on `key` for as long as `meanwhile` runs, and checks that each count was given once.
/// `count` gets a client's node and a name for the call. `meanwhile` gets a function that waits for many more counts.
fn count_from_every_node(
    cluster: &Cluster,
    key: &str,
    count: impl Fn(usize, &str) -> i64 + Sync,
    meanwhile: impl FnOnce(&dyn Fn()),
) {
    let (total, is_over) = (&AtomicU64::new(0), &AtomicBool::new(false));
    let client = |number: usize| {
        let calls = (0..).take_while(|_| !is_over.load(Relaxed));
        let counts = calls.map(|call| count(number / 2, &format!("{key}:{number}:{call}")));
        counts.inspect(|_| _ = total.fetch_add(1, Relaxed)).collect::<Vec<_>>()
    };
    let mut counts: Vec<_> = thread::scope(|scope| {
        let clients: Vec<_> =
            (0..2 * cluster.ids().len()).map(|number| scope.spawn(move || client(number))).collect();
        let count_on = || {
            let goal = total.load(Relaxed) + 300;
            eventually("counts", || total.load(Relaxed) >= goal);
        };
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| meanwhile(&count_on)));
        is_over.store(true, Relaxed);
        result.unwrap();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    counts.sort_unstable();
    assert_eq!(counts, (1..=counts.len() as i64).collect::<Vec<_>>());
    assert_eq!(cluster.ask("s1a", &[format!("GET {key}")]), text(counts.len()));
}

#[test]
fn a_hot_counter_gives_each_count_once() {
    let cluster = Cluster::start(2);
    let (key, ids) = (cluster.key(0, "count"), cluster.ids());
    let count = |node: usize, _: &str| match cluster.ask(ids[node], &[format!("EVAL {COUNT} 1 {key}")]) {
        Reply::Integer(count) => count,
        other => panic!("{other:?}"),
    };
    count_from_every_node(&cluster, &key, count, |count_on| count_on());
}

#[test]
fn under_tokens_it_does_so_while_its_leaders_are_killed() {
    let cluster = Cluster::start(2);
    let (key, ids) = (cluster.key(0, "count"), cluster.ids());
    let count = |mut node: usize, token: &str| {
        let (block, mut count) = (once(&dated(token), &format!("EVAL {COUNT} 1 {key}")), None);
        eventually("a count", || {
            let connection = Connection::open(&cluster.node(ids[node % ids.len()]).client, TIMEOUT);
            match connection.and_then(|mut connection| connection.pipeline(&block)).as_deref() {
                Ok([.., Reply::Array(replies)]) if let [_, Reply::Integer(n)] = replies[..] => {
                    count = Some(n)
                }
                Ok([.., last]) if !last.is_error("REFUSED") => panic!("{last:?}"),
                _ => node += 1,
            }
            count.is_some()
        });
        count.unwrap()
    };
    count_from_every_node(&cluster, &key, count, |count_on| {
        for _ in 0..3 {
            let [leader, ..] = cluster.replicas(0);
            count_on();
            cluster.fault(Fault::Kill, &leader);
            count_on();
            cluster.local.start().unwrap();
        }
    });
}

#[test]
fn a_runaway_script_gets_its_error_changes_nothing_and_holds_up_nobody() {
    let cluster = Cluster::start(1);
    let [leader, ..] = cluster.replicas(0);
    assert_eq!(cluster.ask(&leader, &["SET key sound"]), ok());
    // One after another, so that some are sure to be running whenever the other client asks.
    let (mut runaway, mut other) = (cluster.connect(&leader), cluster.connect(&leader));
    let (is_served, call) = (AtomicBool::new(false), format!("EVAL {RUN_AWAY} 1 key"));
    let (begun, ended) = (AtomicU64::new(0), AtomicU64::new(0));
    thread::scope(|scope| {
        let attacker = scope.spawn(|| {
            while !is_served.load(Relaxed) && begun.load(Relaxed) < 20 {
                runaway.send(&[&call]).unwrap();
                begun.fetch_add(1, Relaxed);
                let reply = runaway.receive().unwrap();
                ended.fetch_add(1, Relaxed);
                assert!(matches!(&reply, Reply::Error(why) if why.contains("ran for too long")), "{reply:?}");
            }
        });
        // A node that ran the script on its event loop could answer a read or two before it, but not ten.
        while !is_served.load(Relaxed) && !attacker.is_finished() {
            let running = begun.load(Relaxed);
            (0..10).for_each(|_| assert_eq!(other.call("GET key").unwrap(), text("sound")));
            is_served.store(ended.load(Relaxed) < running, Relaxed);
        }
    });
    assert!(is_served.into_inner(), "no reads were answered while a script ran");
    assert_eq!(cluster.ask(&leader, &["GET key"]), text("sound"));
}

#[test]
fn a_restarted_node_lacks_its_scripts_but_gives_their_saved_answers() {
    let cluster = Cluster::start(1);
    let Reply::Text(sha1) = cluster.ask("s0b", &[format!("SCRIPT LOAD {COUNT}")]) else {
        panic!("no digest")
    };
    let call = format!("EVALSHA {sha1} 1 count");
    let first = Reply::Array(vec![ok(), Reply::Integer(1)]);
    let [used, unused] = ["used", "unused"].map(dated);
    assert_eq!(cluster.ask("s0b", &once(&used, &call)), first);

    cluster.fault(Fault::Kill, "s0b");
    cluster.local.start().unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert!(cluster.ask("s0b", &[&call]).is_error("NOSCRIPT"));
    assert_eq!(cluster.ask("s0b", &once(&used, &call)), first);
    assert!(cluster.ask("s0b", &once(&unused, &call)).is_error("NOSCRIPT"));
    // That has not spent the token.
    let second = Reply::Array(vec![ok(), Reply::Integer(2)]);
    assert_eq!(cluster.ask("s0b", &once(&unused, &format!("EVAL {COUNT} 1 count"))), second);
}

#[test]
fn a_script_of_several_shards_can_read_more_than_its_share_from_one() {
    let cluster = Cluster::start(3);
    let ([hash, b, c], value) = ([0, 1, 2].map(|shard| cluster.key(shard, "key")), "x".repeat(1_000_000));
    let answer = |command: String, expected| {
        eventually("an answer", || match cluster.ask("s1a", std::slice::from_ref(&command)) {
            refusal if refusal.is_error("REFUSED") => false,
            reply => {
                assert_eq!(reply, Reply::Integer(expected));
                true
            }
        });
    };
    (0..4).for_each(|field| answer(format!("HSET {hash} {field} {value}"), 1));
    let script = "redis.call('MSET',KEYS[2],1,KEYS[3],1)\treturn#redis.call('HVALS',KEYS[1])";
    answer(format!("EVAL {script} 3 {hash} {b} {c}"), 4);
}

/// Each call names a new key after how many there are. Another client's key is never among those that it reads or writes.
#[test]
fn scripts_that_list_keys_see_each_others_through_a_move_and_a_failover() {
    let cluster = Cluster::start(2);
    let mut counts = [Vec::new(), Vec::new()];
    let faults: [&dyn Fn(); 2] =
        [&|| _ = succeeds(&mut skein(cluster.local.dir(), "move --slots 2000-5999 --to 1")), &|| {
            cluster.fault(Fault::Kill, "s1a")
        }];
    for (phase, fault) in faults.into_iter().enumerate() {
        thread::scope(|scope| {
            let clients = [(0, "s0a"), (0, "s1b"), (1, "s0b"), (1, "s1c")].map(|(kind, id)| {
                let (cluster, prefix) = (&cluster, ["job", "{b}job"][kind]);
                let call = move |call| {
                    let name = format!("{prefix}:{phase}:{id}:{call}");
                    let script =
                        format!("EVAL redis.call('SET','{name}',1)return#redis.call('KEYS','{prefix}*') 0");
                    match cluster.ask(id, &once(&dated(name), &script)) {
                        Reply::Array(replies) if let [_, Reply::Integer(count)] = replies[..] => count,
                        other => panic!("{other:?}"),
                    }
                };
                (kind, scope.spawn(move || Vec::from_iter((0..10).map(call))))
            });
            fault();
            clients.into_iter().for_each(|(kind, client)| counts[kind].extend(client.join().unwrap()));
        });
    }
    for mut counts in counts {
        counts.sort_unstable();
        assert_eq!(counts, Vec::from_iter(1..=40));
    }
}
