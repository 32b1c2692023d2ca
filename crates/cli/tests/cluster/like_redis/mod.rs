//! Random commands get the same replies from Skein as from a real Redis, but for the differences that
//! `docs/commands.md` lists. Each allowance here is one of those.

mod blocking;
mod channels;
mod collections;
mod databases;
mod fields;
mod groups;
mod lua;
mod newer;
mod rights;
mod scripts;
mod sort;
mod streams;
mod strings;
mod wire;

use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};

use fastrand::Rng;
use skein_cluster::resp::{Connection, Reply};

use crate::harness::{Cluster, ok};
use crate::redis::Redis;

/// Capital letters that stand alone are filled in by [`Dealer::word`].
const DATA: &str = "GET K, MGET K K K, STRLEN K, SET K V, SET K V O, SET K V O O, SET K V O O O, SETNX K V, SETEX K S V, \
    PSETEX K M V, GETSET K V, GETDEL K, MSET K V K V, MSETNX K V, MSETNX K V K V, \
    MSETNX K V K V K V, APPEND K V, INCR K, DECR K, INCRBY K N, DECRBY K N, \
    DEL K K, UNLINK K, EXISTS K K K, TYPE K, EXPIRE K S, EXPIRE K S C, EXPIRE K S C C, PEXPIRE K M C, EXPIREAT K U, \
    PEXPIREAT K W, TTL K, TTL K, PTTL K, PERSIST K, HSET K F V, HSET K F V F V F V, HSET K F V F, HMSET K F V F V, \
    HSETNX K F V, HGET K F, HMGET K F F F, HDEL K F F, HGETALL K, HKEYS K, HVALS K, HLEN K, HEXISTS K F, HINCRBY K F N, \
    HSET big G L G L G L G L G L, HDEL big G G G G G G, HGET big G, HLEN big, HGETALL big, PING, ECHO V";
const ALONE: &str = "MSET K V K, DBSIZE, SCAN 0, SCAN 0 MATCH P, SCAN 0 COUNT 1 TYPE T, SCAN x, \
    SCAN 0 COUNT 0, SCAN 0 MATCH, HSCAN K 0, HSCAN big 0 MATCH P COUNT 3, HSCAN big 0, HSCAN big x, GET, HGET K, TTL, \
    EXEC, DISCARD, SELECT 0, FLUSHDB x, NONSENSE K";

/// Lifetimes are multiples of this, so that no key ends while the test runs, and no two are close.
const GRAIN_S: i64 = 100_000;

impl Redis {
    /// Starts one, and makes the cluster as empty as it is.
    fn start(cluster: &Cluster) -> Option<(Self, Connection)> {
        let redis = Self::start_with(&[])?;
        assert_eq!(cluster.ask("s0b", &["FLUSHALL"]), ok());
        let connection = redis.connect();
        Some((redis, connection))
    }
}

struct Dealer {
    rng: Rng,
    began_s: i64,
    /// No lifetime is used twice, or `GT` and `LT` would compare the two servers' speeds.
    lifetimes: BTreeSet<i64>,
}

impl Dealer {
    fn new() -> Self {
        let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
        let began_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
        Self { rng: Rng::with_seed(seed), began_s, lifetimes: BTreeSet::new() }
    }

    fn pick(&mut self, choices: &str) -> String {
        self.rng.choice(choices.split(", ").collect::<Vec<_>>()).unwrap().to_owned()
    }

    fn command(&mut self, templates: &str) -> String {
        let template = self.pick(templates);
        template.split(' ').map(|word| self.word(word)).collect::<Vec<_>>().join(" ")
    }

    fn word(&mut self, word: &str) -> String {
        match word {
            "K" => self.pick("a, b, c, d, k1, k2, k[3], {a}x"),
            "V" => self.pick("0, 1, -7, x, , 01, 1.5, 9223372036854775807, -9223372036854775808"),
            "N" => self.pick("1, -3, 40, x, 9223372036854775807, -9223372036854775808"),
            "F" => self.pick("f, g, h, "),
            "G" => format!("k{}", self.rng.u8(..80)),
            "L" => "v".repeat(self.rng.usize(..300)),
            "O" => self.command("NX, XX, GET, KEEPTTL, ex S, PX M, EXAT U, PXAT W, nx, BAD"),
            "C" => self.pick("NX, XX, GT, LT, gt, lt, BAD"),
            "T" => self.pick("string, HASH, list"),
            "P" => self.pick(r"*, k*, k?, *1*, k[1-3], k[3-1]?, [^k]*, k\[*, k[, *[a-c\]], {a}*, ?, k[]*"),
            "S" => self.time(0, 1),
            "M" => self.time(0, 1_000),
            "U" => self.time(self.began_s, 1),
            "W" => self.time(self.began_s, 1_000),
            word => word.to_owned(),
        }
    }

    fn time(&mut self, from_s: i64, per_second: i64) -> String {
        if self.rng.u8(..8) == 0 {
            return self.pick("0, -5, x");
        }
        let grains =
            std::iter::repeat_with(|| self.rng.i64(1..1_000_000)).find(|&n| self.lifetimes.insert(n));
        ((from_s + grains.unwrap() * GRAIN_S) * per_second).to_string()
    }
}

/// Leaves out of a reply what may differ: the order of fields, and the exact time.
fn essence(command: &str, reply: Reply) -> Reply {
    let sorted = |items: Vec<Reply>, width| {
        let mut rows: Vec<_> = items.chunks(width).collect();
        rows.sort_by_key(|row| format!("{row:?}"));
        Reply::Array(rows.concat())
    };
    match (command.split(' ').next().unwrap(), reply) {
        ("TTL", Reply::Integer(left @ 0..)) => Reply::Integer((left + GRAIN_S / 2) / GRAIN_S),
        ("PTTL", Reply::Integer(left @ 0..)) => Reply::Integer((left / 1_000 + GRAIN_S / 2) / GRAIN_S),
        ("HKEYS" | "HVALS" | "SCAN", Reply::Array(items)) => sorted(items, 1),
        ("HGETALL" | "HSCAN", Reply::Array(items)) => sorted(items, 2),
        (_, reply) => reply,
    }
}

/// Sends commands until the last is not refused. Only an overloaded machine needs that.
fn exchange(connection: &mut Connection, commands: &[String]) -> Reply {
    let mut attempts = std::iter::repeat_with(|| connection.pipeline(commands).unwrap().pop().unwrap());
    attempts.find(|reply| !reply.is_error("REFUSED")).unwrap()
}

/// Runs one command. A scan is followed to its end, because its cursors and batches are each server's own.
fn run(connection: &mut Connection, command: &str) -> Reply {
    let (mut next, mut found) = (command.to_owned(), Vec::new());
    loop {
        let reply = exchange(connection, &[next]);
        let (true, Reply::Array(pair)) = (command.contains("SCAN"), &reply) else {
            return essence(command, reply);
        };
        let [Reply::Text(cursor), Reply::Array(items)] = &pair[..] else { panic!("{command} got {reply:?}") };
        found.extend_from_slice(items);
        if cursor == "0" {
            return essence(command, Reply::Array(found));
        }
        next = command.replacen(" 0", &format!(" {cursor}"), 1);
    }
}

/// Runs commands in a block, and returns their replies, or else the error.
fn run_block(connection: &mut Connection, commands: &[String]) -> Result<Vec<Reply>, Reply> {
    match exchange(connection, &[&["MULTI".to_owned()], commands, &["EXEC".to_owned()]].concat()) {
        Reply::Array(replies) => {
            Ok(commands.iter().zip(replies).map(|(sent, got)| essence(sent, got)).collect())
        }
        other => Err(other),
    }
}

#[test]
fn random_commands_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((_redis, mut redis)) = Redis::start(&cluster) else { return };
    let mut skein = cluster.connect("s0b");
    let mut dealer = Dealer::new();
    let mut story = Vec::new();
    for _ in 0..4_000 {
        let roll = dealer.rng.u8(..200);
        if roll < 170 {
            let command = dealer.command(match roll {
                0 => "FLUSHALL, FLUSHDB, FLUSHALL ASYNC",
                1..25 => ALONE,
                _ => DATA,
            });
            assert_eq!(run(&mut skein, &command), run(&mut redis, &command), "{command}, after {story:#?}");
            story.push(command);
        } else {
            let mut block: Vec<_> = (0..dealer.rng.u8(1..5)).map(|_| dealer.command(DATA)).collect();
            if roll == 199 {
                block.insert(1, "FLUSHALL".to_owned());
            }
            // Skein reads the `PTTL`s of only one shard in a block.
            block.iter_mut().filter(|it| it.starts_with("PTTL")).skip(1).for_each(|it| _ = it.remove(0));
            compare_block(&mut skein, &mut redis, &block, &story);
            story.push(block.join("; "));
        }
        story.drain(..story.len().saturating_sub(40));
    }
}

fn compare_block(skein: &mut Connection, redis: &mut Connection, block: &[String], story: &[String]) {
    let ours = run_block(skein, block);
    // Where Skein undoes a block, Redis must fail in it too; and is then put back as it was.
    let before = ours.is_err().then(|| back_up(redis));
    let theirs = run_block(redis, block);
    let Some(restore) = before else { return assert_eq!(ours, theirs, "{block:?}, after {story:#?}") };
    let has_failed =
        theirs.as_ref().is_ok_and(|replies| replies.iter().any(|one| matches!(one, Reply::Error(_))));
    let is_undone = ours.as_ref().is_err_and(|error| error.is_error("EXECABORT"));
    assert!(has_failed && is_undone, "{block:?} got {ours:?} and {theirs:?}, after {story:#?}");
    redis.pipeline(&restore).unwrap();
}

/// Returns the commands that bring Redis back to the data that it has now.
fn back_up(redis: &mut Connection) -> Vec<String> {
    let Reply::Array(keys) = redis.call("KEYS *").unwrap() else { panic!("KEYS answers with an array") };
    let mut restore = vec!["FLUSHALL".to_owned()];
    for key in keys {
        let Reply::Text(key) = key else { panic!("a key is a string") };
        let found =
            redis.pipeline(&["GET", "HGETALL", "PEXPIRETIME"].map(|verb| format!("{verb} {key}"))).unwrap();
        match &found[..2] {
            [Reply::Text(value), _] => restore.push(format!("SET {key} {value}")),
            [_, Reply::Array(fields)] => restore.extend(fields.chunks(2).map(|field| match field {
                [Reply::Text(name), Reply::Text(value)] => format!("HSET {key} {name} {value}"),
                other => panic!("{other:?} is no field"),
            })),
            other => panic!("{key} holds {other:?}"),
        }
        if let Reply::Integer(at_ms @ 0..) = found[2] {
            restore.push(format!("PEXPIREAT {key} {at_ms}"));
        }
    }
    restore
}
