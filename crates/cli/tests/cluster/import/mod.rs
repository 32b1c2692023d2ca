//! The ways in for existing data: `skein import`, `DUMP` and `RESTORE`.

mod databases;
mod dump;
mod faults;
mod fields;
mod files;
mod limits;
mod mutated;
mod released;
mod servers;
mod store;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::process::Command;

use skein_cluster::resp::{Connection, Reply};

use crate::harness::{Cluster, eventually, skein};
use crate::redis::Redis;

/// Small keys of every type, some with lifetimes, and one collection of each type that has `ARGV[1]` elements.
const FILL: &str = "for i = 1, 300 do
        redis.call('SET', 'string:' .. i, i * 1001)
        redis.call('RPUSH', 'list:' .. i % 50, i, 'same', 'same')
        redis.call('SADD', 'set:' .. i % 50, i)
        redis.call('ZADD', 'zset:' .. i % 50, i / 7, 'm' .. i)
        redis.call('HSET', 'hash:' .. i % 50, 'f' .. i, string.rep('v', i))
        redis.call('XADD', 'stream:' .. i % 50, i .. '-' .. 300 - i, 'f' .. i % 4, string.rep('v', i), 'n', i)
    end
    for i = 1, 2 do
        redis.call('XGROUP', 'CREATE', 'stream:' .. i, 'mail', 0)
        redis.call('XGROUP', 'CREATE', 'stream:' .. i, 'idle', '$')
        redis.call('XGROUP', 'CREATECONSUMER', 'stream:' .. i, 'idle', 'cy')
        redis.call('XREADGROUP', 'GROUP', 'mail', 'bob', 'COUNT', 4, 'STREAMS', 'stream:' .. i, '>')
        redis.call('XAUTOCLAIM', 'stream:' .. i, 'mail', 'ann', 0, 40, 'COUNT', 2)
    end
    redis.call('XGROUP', 'CREATE', 'stream', 'mail', 0, 'MKSTREAM')
    redis.call('XDEL', 'stream:1', '51-249', '251-49')
    redis.call('XTRIM', 'stream:2', 'MAXLEN', 0)
    redis.call('XADD', 'stream:3', '18446744073709551615-18446744073709551615', 'f', string.rep('v', 16378))
    redis.call('XGROUP', 'CREATE', 'stream:new', 'group', 0, 'MKSTREAM')
    redis.call('XGROUP', 'DESTROY', 'stream:new', 'group')
    for i = 1, ARGV[1] do
        redis.call('RPUSH', 'list', 'e' .. i % 1009)
        redis.call('SADD', 'set', 'm' .. i)
        redis.call('ZADD', 'zset', i * 7919 % 1000 / 3, 'm' .. i)
        redis.call('HSET', 'hash', 'f' .. i, i)
        redis.call('XADD', 'stream', '*', 'f', i)
        if i % 4 == 0 then redis.call('XREADGROUP', 'GROUP', 'mail', 'c' .. i % 3, 'COUNT', 2, 'STREAMS', 'stream', '>') end
    end
    for i, key in ipairs({'string:1', 'list:1', 'set:1', 'zset:1', 'hash:1', 'list', 'hash'}) do
        redis.call('EXPIREAT', key, 4102444830 + 60 * i)
    end";

/// Runs a script. A connection splits its commands at spaces.
fn eval(connection: &mut Connection, script: &str, argument: usize) {
    assert_eq!(ask(connection, &format!("EVAL {} 0 {argument}", script.replace(' ', "\t"))), Reply::Null);
}

fn filled_redis(options: &[&str], elements: usize) -> Option<Redis> {
    Redis::start_with(options).inspect(|redis| eval(&mut redis.connect(), FILL, elements))
}

fn import(cluster: &Cluster, source: impl AsRef<OsStr>) -> Command {
    let mut command = skein(cluster.local.dir(), "import");
    command.arg(source);
    command
}

fn ask(connection: &mut Connection, command: &str) -> Reply {
    let mut reply = Reply::Null;
    eventually("an answer", || {
        reply = connection.call(command).unwrap();
        !reply.is_error("REFUSED")
    });
    reply
}

fn words(reply: Reply) -> Vec<String> {
    match reply {
        Reply::Text(word) | Reply::Status(word) => vec![word],
        Reply::Integer(number) => vec![number.to_string()],
        Reply::Array(items) => items.into_iter().flat_map(words).collect(),
        Reply::Null => vec!["null".into()],
        other => panic!("{other:?}"),
    }
}

/// Leaves out the times of deliveries, which a server that is read key by key tells only as ages.
fn stream_words(ask: &mut impl FnMut(String) -> Vec<String>, key: &str) -> Vec<String> {
    let is_recent =
        |word: &String| word.parse().is_ok_and(|ms| skein_check::unix_ms().abs_diff(ms) < 3_600_000);
    let info =
        ask(format!("XINFO STREAM {key} FULL")).into_iter().skip_while(|word| word != "last-generated-id");
    let mut all = Vec::from_iter(info.filter(|word| !is_recent(word)));
    // A lag follows from the rest, and Redis 7.0 has it wrong after a trim.
    while let Some(at) = all.iter().position(|word| word == "lag") {
        all.drain(at..at + 2);
    }
    // Skein answers as Redis 7.0 does, which keeps no such time. It is -1 for a consumer that has read nothing.
    while let Some(at) = all.iter().position(|word| word == "active-time") {
        all.drain(at..at + 1 + usize::from(all[at + 1] == "-1"));
    }
    let groups = all.windows(2).filter(|pair| pair[1] == "last-delivered-id").map(|pair| pair[0].clone());
    for group in Vec::from_iter(groups) {
        let pending = ask(format!("XPENDING {key} {group} - + 999999"));
        all.extend(pending.chunks(4).map(|row| format!("{} {} {}", row[0], row[1], row[3])));
    }
    [all, ask(format!("XRANGE {key} - +"))].concat()
}

/// For each key its type, the minute of its deadline, and its elements.
type Contents = BTreeMap<String, (String, i64, Vec<String>)>;

fn contents(mut connection: Connection) -> Contents {
    let mut ask = |command: String| words(ask(&mut connection, &command));
    let mut contents = Contents::new();
    for key in ask("KEYS *".into()) {
        let kind = ask(format!("TYPE {key}")).remove(0);
        let score = |pair: &[String]| format!("{} {}", pair[0], pair[1].parse::<f64>().unwrap());
        let mut elements = match &*kind {
            "string" => ask(format!("GET {key}")),
            "list" => ask(format!("LRANGE {key} 0 -1")),
            "set" => ask(format!("SMEMBERS {key}")),
            "stream" => stream_words(&mut ask, &key),
            "zset" => ask(format!("ZRANGE {key} 0 -1 WITHSCORES")).chunks(2).map(score).collect(),
            _ => ask(format!("HGETALL {key}")).chunks(2).map(|pair| pair.join(" ")).collect(),
        };
        if kind == "set" || kind == "hash" {
            elements.sort();
        }
        let minute = ask(format!("EXPIRETIME {key}"))[0].parse::<i64>().unwrap() / 60;
        contents.insert(key, (kind, minute, elements));
    }
    contents
}

#[track_caller]
fn assert_has(connection: Connection, expected: &Contents) {
    let found = contents(connection);
    assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()));
    for (key, value) in expected {
        let same = found[key].2.iter().zip(&value.2).take_while(|(one, other)| one == other).count();
        let [ours, theirs] = [&found[key].2, &value.2]
            .map(|it| Vec::from_iter(it.iter().skip(same.saturating_sub(5)).take(12)));
        assert!(found[key] == *value, "{key:.50} differs at word {same}: {ours:.50?} for {theirs:.50?}");
    }
}
