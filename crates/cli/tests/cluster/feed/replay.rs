//! Replaying the feed into another cluster rebuilds every key, whatever fails meanwhile.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fastrand::Rng;
use serde_json::Value;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{ClusterStatus, Fault, Spec};

use super::Lines;
use crate::harness::{Cluster, TIMEOUT, eventually, skein};

/// Capital letters that stand alone are filled in by [`word`].
const COMMANDS: &str = "SET S V, SET S V NX, SET S V XX KEEPTTL, SET S V PX T, MSET S V S V, MSETNX S V S V, APPEND S V, SETRANGE S N V, \
    GETDEL S, GETEX S PX T, INCRBY C I, ADD C I, ADD C I, INCRBYFLOAT C 2.0, DEL A, PEXPIRE A T, PEXPIRE A T GT, PERSIST A, RENAME S S, \
    HSET H M V M V M V, HSET H M V M V, HSETNX H M V, HDEL H M M, HINCRBY H n I, HINCRBYFLOAT H f 0.1, COPY H H REPLACE, \
    SADD E M M M M, SADD E V M, SREM E M M, SPOP E 2, SMOVE E E M, SUNIONSTORE E E E, \
    ZADD Z F M F M F V, ZADD Z GT CH F M F M, ZADD Z XX F M, ZINCRBY Z 0.1 M, ZREM Z M M, ZPOPMIN Z 2, ZPOPMAX Z, ZREMRANGEBYRANK Z N I, \
    ZREMRANGEBYSCORE Z (1 2.5, ZUNIONSTORE Z 2 Z Z, ZADD lex 0 M 0 M, ZREMRANGEBYLEX lex (m1 [m3, \
    RPUSH L M V M M, LPUSH L V M, LPUSHX L M, LPOP L, RPOP L 2, LSET L I V, LINSERT L AFTER M V, LREM L I M, LTRIM L 1 -2, LMOVE L L LEFT RIGHT, \
    XADD X * M V, XADD X * M V, XADD X MAXLEN ~ 20 * M V, XADD X NOMKSTREAM MAXLEN 30 * M V, XTRIM X MAXLEN N, COPY X X REPLACE, \
    XADD numbered 1-* M V, XDEL numbered D D, XSETID X 9999999999999-0, \
    XADD jobs 1-* M V, XGROUP CREATE J G 0 MKSTREAM, XREADGROUP GROUP G M COUNT 3 STREAMS J >, XREADGROUP GROUP G M STREAMS J 0, \
    XACK J G D D D, XCLAIM J G M 0 D D FORCE, XAUTOCLAIM J G M N D COUNT 4, XGROUP Q, COPY jobs copied REPLACE";

/// The transfers between these keep their sum at 0.
const ACCOUNTS: u8 = 8;

fn word(word: &str, rng: &mut Rng) -> String {
    match word {
        "S" | "C" | "H" | "E" | "Z" | "L" | "X" if rng.u8(..50) > 0 => format!("{word}:{}", rng.u8(..6)),
        "S" | "C" | "H" | "E" | "Z" | "L" | "X" | "A" => {
            format!("{}:{}", rng.choice(['S', 'C', 'H', 'E', 'Z', 'L', 'X']).unwrap(), rng.u8(..4))
        }
        "V" => rng.alphanumeric().to_string().repeat(rng.choice([1, 5, 400]).unwrap()),
        "M" => format!("m{}", rng.u8(..40)),
        "N" => rng.u8(..30).to_string(),
        "I" => rng.i8(-5..12).to_string(),
        "F" => rng.choice(["1", "2", "2.5", "-0.1", "1e300", "inf", "-inf"]).unwrap().to_owned(),
        "T" => rng.choice(["5", "100", "9000000"]).unwrap().to_owned(),
        "J" => rng.choice(["jobs", "jobs", "copied"]).unwrap().to_owned(),
        "G" => format!("g{}", rng.u8(..2)),
        "Q" => {
            rng.choice(["DESTROY jobs g0", "SETID jobs g1 1-9", "DELCONSUMER jobs g1 m1"]).unwrap().to_owned()
        }
        "D" => format!("1-{}", rng.u8(..)),
        word => word.to_owned(),
    }
}

/// Some commands alone, in a block, or in scripts that catch their errors, and a transfer.
fn pipeline(rng: &mut Rng) -> Vec<String> {
    let templates = Vec::from_iter(COMMANDS.split(", "));
    let command = |rng: &mut Rng| {
        Vec::from_iter(rng.choice(&templates).unwrap().split(' ').map(|it| word(it, rng))).join(" ")
    };
    let commands = Vec::from_iter((0..rng.u8(1..6)).map(|_| command(rng)));
    let block = |commands: &[String]| [&["MULTI".to_owned()], commands, &["EXEC".to_owned()]].concat();
    let script = |command| {
        format!(
            "EVAL redis.pcall(unpack(ARGV));redis.call('RPUSH','tickets:'..redis.call('INCR','ticket')%4,ARGV[1]) 0 {command}"
        )
    };
    let transfer = [-7, 7].map(|by| format!("ADD account:{} {by}", rng.u8(..ACCOUNTS)));
    let first = match rng.u8(..4) {
        0 => block(&commands),
        1 => commands.iter().map(script).collect(),
        _ => commands,
    };
    [first, block(&transfer), vec![format!("RPUSH tickets:{} plain", rng.u8(..4))]].concat()
}

fn write_until(stop: &AtomicBool, cluster: &Cluster, seed: u64, rounds: &AtomicU64) {
    let mut rng = Rng::with_seed(seed);
    while !stop.load(Relaxed) {
        let node = cluster.node(rng.choice(cluster.ids()).unwrap());
        let Ok(mut connection) = Connection::open(&node.client, TIMEOUT) else { continue };
        while !stop.load(Relaxed) && connection.pipeline(&pipeline(&mut rng)).is_ok() {
            rounds.fetch_add(1, Relaxed);
        }
    }
}

/// Another cluster, into which changes are replayed. Deadlines are kept apart, since a key ends only when the feed says so.
struct Copy {
    cluster: Cluster,
    unsent: Vec<String>,
    deadlines: BTreeMap<String, i64>,
    ops: BTreeMap<String, u64>,
}

impl Copy {
    fn apply(&mut self, change: &Value) {
        let text = |value: &Value| value.as_str().unwrap().to_owned();
        let (key, op) = (text(&change["key"]), text(&change["op"]));
        *self.ops.entry(op.clone()).or_default() += 1;
        if ["set", "del", "persist"].contains(&&*op) {
            self.deadlines.remove(&key);
        }
        let args = Vec::from_iter(change["args"].as_array().into_iter().flatten().map(text)).join(" ");
        let deadline =
            change["expires_at_ms"].as_i64().or((op == "pexpireat").then(|| args.parse().unwrap()));
        self.deadlines.extend(deadline.map(|at_ms| (key.clone(), at_ms)));
        self.unsent.push(match &*op {
            "set" => format!("SET {key} {}", text(&change["value"])),
            "add" => format!("INCRBY {key} {}", change["by"]),
            "del" => format!("DEL {key}"),
            "pexpireat" | "persist" => return,
            op => format!("{op} {key} {args}"),
        });
    }

    /// Checks that it has all that `source` has. Nobody may be writing there.
    fn assert_equals(&mut self, source: &Cluster) {
        for commands in std::mem::take(&mut self.unsent).chunks(100) {
            let reply =
                self.cluster.ask("s0a", &[&["MULTI".to_owned()], commands, &["EXEC".to_owned()]].concat());
            assert!(matches!(reply, Reply::Array(_)), "{reply:?}");
        }
        let (ours, theirs) = (contents(&self.cluster), contents(source));
        assert_eq!(Vec::from_iter(ours.keys()), Vec::from_iter(theirs.keys()));
        for (key, value) in theirs {
            assert_eq!(ours[&key], value, "{key}");
            let Reply::Integer(at_ms) = source.ask("s0a", &[format!("PEXPIRETIME {key}")]) else { panic!() };
            // Failovers and moves put a deadline off a little.
            let recorded = self.deadlines.get(&key).copied().unwrap_or(-1);
            assert!(
                at_ms.abs_diff(recorded) < TIMEOUT.as_millis() as u64,
                "{key} ends at {at_ms}, not {recorded}"
            );
        }
    }
}

/// The feed does not say when a consumer was last seen.
fn hide_seen_times(items: &mut [Reply]) {
    if matches!(items.get(2), Some(Reply::Text(name)) if name == "seen-time") {
        items[3] = Reply::Null;
    }
    for item in items {
        if let Reply::Array(inner) = item {
            hide_seen_times(inner);
        }
    }
}

fn contents(cluster: &Cluster) -> BTreeMap<String, Vec<Reply>> {
    let ask = |command: String| cluster.ask("s0a", &[command]);
    let read = |key: Reply| {
        let Reply::Text(key) = key else { panic!("{key:?}") };
        let Reply::Status(kind) = ask(format!("TYPE {key}")) else { panic!() };
        let mut value = vec![ask(match &*kind {
            "string" => format!("GET {key}"),
            "hash" => format!("HGETALL {key}"),
            "set" => format!("SMEMBERS {key}"),
            "zset" => format!("ZRANGE {key} 0 -1 WITHSCORES"),
            "list" => format!("LRANGE {key} 0 -1"),
            _ => format!("XRANGE {key} - +"),
        })];
        if let Reply::Array(mut info) = ask(format!("XINFO STREAM {key} FULL COUNT 0")) {
            hide_seen_times(&mut info);
            let is_layout =
                |pair: &[Reply]| matches!(&pair[0], Reply::Text(name) if name.starts_with("radix"));
            value.extend(info.chunks(2).filter(|pair| !is_layout(pair)).flatten().cloned());
        }
        value.push(Reply::Status(kind));
        (key, value)
    };
    let Reply::Array(keys) = ask("KEYS *".to_owned()) else { panic!() };
    keys.into_iter().map(read).collect()
}

fn disturb(cluster: &Cluster, round: u16, rounds: &AtomicU64) {
    let go_on = || {
        let goal = rounds.load(Relaxed) + 300;
        eventually("more writes", || rounds.load(Relaxed) >= goal);
    };
    // Shard 0 loses all its slots, gets some back, and gives those to the third.
    let order = ["0-5461 --to 1", "3000-9000 --to 0", "3000-9000 --to 2"][usize::from(round)];
    let mut moving = skein(cluster.local.dir(), &format!("move --slots {order}"));
    let [leader, ..] = cluster.replicas(round);
    go_on();
    std::thread::scope(|scope| {
        scope.spawn(|| eventually("the move", || moving.output().unwrap().status.success()));
        cluster.fault(Fault::Kill, &leader);
    });
    go_on();
    cluster.fault(Fault::Restart, &leader);
    cluster.wait_until(ClusterStatus::is_healthy);
    // The feed reads this replica first.
    let read = format!("s{}c", (round + 1) % 3);
    cluster.fault(Fault::Kill, &read);
    go_on();
    cluster.fault(Fault::Restart, &read);
    cluster.wait_until(ClusterStatus::is_healthy);
}

/// Sets its flag even if the thread panics.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn replaying_the_feed_rebuilds_all_types_while_it_and_leaders_are_killed_and_slots_move() {
    let cluster = &Cluster::start(3);
    let target = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    let mut copy =
        Copy { cluster: target, unsent: Vec::new(), deadlines: BTreeMap::new(), ops: BTreeMap::new() };
    let (mut feed, mut rng, mut ticket) = (Lines::start(cluster), Rng::with_seed(0), 0);
    for round in 0..3 {
        let (stop, rounds) = (&AtomicBool::new(false), &AtomicU64::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::scope(|scope| {
                    let _stop = SetOnDrop(stop);
                    (0..6).for_each(|writer| {
                        _ = scope
                            .spawn(move || write_until(stop, cluster, 6 * u64::from(round) + writer, rounds))
                    });
                    disturb(cluster, round, rounds);
                });
                // By then writes to killed nodes have landed or never will, and short lifetimes have ended.
                std::thread::sleep(Duration::from_secs(3));
                let keys = (0..6).flat_map(|n| "SCHEZLX".chars().map(move |kind| format!("{kind}:{n}")));
                let all = Vec::from_iter(keys.chain((0..ACCOUNTS).map(|n| format!("account:{n}")))).join(" ");
                cluster.ask("s0a", &["MULTI", &format!("EXISTS {all}"), "SET end 1", "EXEC"]);
            });
            let began = Instant::now();
            while began.elapsed() < 5 * TIMEOUT {
                let changes = feed.next();
                changes.iter().for_each(|change| copy.apply(change));
                let on = |prefix| {
                    changes.iter().filter(move |change| change["key"].as_str().unwrap().starts_with(prefix))
                };
                assert_eq!(
                    on("account:").map(|add| add["by"].as_i64().unwrap()).sum::<i64>(),
                    0,
                    "{changes:?}"
                );
                // Pipelined scripts can share a transaction.
                let drawn = on("tickets:").filter(|push| push["args"][0] != "plain").count();
                ticket += drawn;
                let counter =
                    on("ticket").find(|change| change["op"] == "set").map(|set| set["value"].clone());
                assert_eq!(counter, (drawn > 0).then(|| ticket.to_string().into()));
                if on("end").count() > 0 {
                    break;
                } else if rng.u16(..500) == 0 {
                    feed = Lines::resume(cluster, &feed.cursor);
                }
            }
        });
        copy.assert_equals(cluster);
    }
    assert!(copy.ops.len() >= 22 && ticket > 100, "{:?}", copy.ops);
}

#[test]
fn a_copied_stream_keeps_its_deleted_pending_entries() {
    let spec = || Spec { replicas: Some(1), ..Spec::default() };
    let (cluster, target) = (Cluster::start_like(spec(), 1), Cluster::start_like(spec(), 1));
    let mut copy =
        Copy { cluster: target, unsent: Vec::new(), deadlines: BTreeMap::new(), ops: BTreeMap::new() };
    let mut feed = Lines::start(&cluster);
    let mut run = |command: &str| {
        cluster.ask("s0a", &[command]);
        feed.transaction().as_array().unwrap().iter().for_each(|change| copy.apply(change));
    };
    (0..6).for_each(|_| run("XADD jobs 1-* a b"));
    run("XGROUP CREATE jobs g 0");
    run("XREADGROUP GROUP g ann COUNT 3 STREAMS jobs >");
    run("XREADGROUP GROUP g bob STREAMS jobs >");
    for (loss, to) in
        [("XTRIM jobs MAXLEN 4", "trimmed"), ("XDEL jobs 1-3 1-5", "holed"), ("XTRIM jobs MAXLEN 0", "empty")]
    {
        run(loss);
        run(&format!("COPY jobs {to}"));
    }
    copy.assert_equals(&cluster);
}
