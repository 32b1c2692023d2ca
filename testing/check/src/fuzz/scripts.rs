//! Floods of Lua scripts that run away, ask for too much, or keep to just under the limits.

use std::time::Instant;

use fastrand::Rng;
use skein_cluster::Config;

use super::attack::{addresses, send_once, tag};
use super::flood::Flood;
use super::grammar::encode;
use super::report::FuzzReport;
use super::timeouts::ATTACK_TIME;
use crate::workload::unix_ms;

/// A connection sends this many calls, and then starts again.
const UNITS: usize = 500;
/// Of the chain of keys that lead from shard to shard.
const LINKS: usize = 1_500;

/// Turns of an empty loop. An event loop, or a leader, runs a script for up to 150,000 steps.
const STEPS: &[u64] = &[0, 20_000, 140_000, 149_000, 151_000, 1_000_000, 90_000_000];
/// A script's heap may have 1 MiB there, and 32 MiB elsewhere. A value may have 1 MiB.
const BYTES: &[u64] = &[100, 15_000, 200_000, 450_000, 1_048_576, 7_000_000, 15_000_000];
/// A transaction may have 10,000 steps, and a call that reads takes two.
const CALLS: &[u64] = &[10, 300, 1_400, 4_900, 9_900, 100_000];

/// Each with the values to draw its `n` from. It also gets the keys `hot`, `far` on another shard, `large` with a string of
/// 200 KB, `hash` with 5,000 fields, and `link`, which names the next in a chain.
const SOURCES: &[(&[u64], &str)] = &[
    (&[0], "while true do end"),
    (&[0], "redis.call('INCR', hot) while true do pcall(function() while true do end end) end"),
    (&[0], "local function f() return 1 + f() end while true do pcall(f) end"),
    (&[0], "local function f() xpcall(f, f) end f()"),
    (&[0], "local function f() coroutine.wrap(f)() end f()"),
    (STEPS, "for i = 1, n do end"),
    (STEPS, "local count = redis.call('INCR', hot) for i = 1, n do end return count"),
    (STEPS, "local v = redis.call('GET', hot) or 0 for i = 1, n do end redis.call('SET', hot, v + 1)"),
    (
        STEPS,
        "local count = redis.call('INCR', hot) + redis.call('INCR', far) for i = 1, n do end return count",
    ),
    // Its own node finds it cheap, and its leader does not.
    (STEPS, "if redis.call('INCR', hot) > 1 then for i = 1, n do end end"),
    (STEPS, "redis.call('INCR', hot) for i = 1, n do end error(redis.call('GET', hot))"),
    (&[0], "local s = 'x' while true do s = s .. s end"),
    (&[0], "local t = {} while true do t = {t, {}} end"),
    (&[0], "local t = {} for i = 1, 1e9 do t[i * 0.5] = tostring(i) end"),
    (&[0], "while true do collectgarbage() end"),
    (BYTES, "return string.rep('x', n)"),
    (BYTES, "return {redis.call('INCR', hot), string.rep('x', n)}"),
    (BYTES, "redis.call('INCR', hot) redis.call('SET', hot .. 'value', string.rep('x', n))"),
    (BYTES, "error(string.rep('x\\r\\n', n / 3))"),
    (BYTES, "return {redis.status_reply(string.rep('\\r\\n', n / 2)), redis.error_reply('x\\ny')}"),
    (CALLS, "local s, t = string.rep('x', 100000), {} for i = 1, n do t[i] = s end return t"),
    (&[0], "local t = {} t[1], t[2] = t, t return t"),
    (&[20, 60], "local t = {1} for i = 1, n do t = {t, t} end return t"),
    (CALLS, "local t = {double = 0 / 0} for i = 1, n do t = {map = {[i] = t}} end return t"),
    (BYTES, "return string.find(string.rep('a', n), string.rep('a*', 30) .. 'b')"),
    (BYTES, "return string.find(string.rep('a', n), string.rep('a', n / 2) .. 'b', 1, true)"),
    (BYTES, "local s = string.rep('(', n) return #string.gsub(s, '%b()', s)"),
    (BYTES, "local a, b = string.rep('x', n) .. 1, string.rep('x', n) .. 2 while a < b do end"),
    // Few steps, and much time: Lua compares strings piece by piece between their zero bytes.
    (
        &[120, 500],
        "local z = string.rep('\\0', 2000) local a, b = z .. 1, z .. 2 for i = 1, n do z = a < b end",
    ),
    (
        &[120, 500],
        "if redis.call('INCR', hot) > 1 then
            local z = string.rep('\\0', 2000) local a, b = z .. 1, z .. 2 for i = 1, n do z = a < b end
        end",
    ),
    (BYTES, "local s = string.rep('1', n) while true do redis.sha1hex(s) tonumber(s) end"),
    (BYTES, "return cjson.decode(string.rep('[', n))"),
    (BYTES, "return cmsgpack.unpack(string.rep('\\221\\255', n / 2))"),
    (
        BYTES,
        "return {pcall(struct.pack, 'c' .. n, ''), pcall(string.format, '%' .. n .. 's', ''), unpack({}, 1, n)}",
    ),
    (BYTES, "return loadstring('return ' .. string.rep('1+', n / 2) .. '1')()"),
    (
        &[20, 60],
        "local t = {1} for i = 1, n do t = {t, t} end pcall(cmsgpack.pack, t) return cjson.encode(t)",
    ),
    (
        CALLS,
        "local t = {} for i = 1, n do t[i] = i end while true do pcall(table.sort, t, function() return true end) end",
    ),
    (CALLS, "local t = {} while true do table.insert(t, 1, n) end"),
    (CALLS, "for i = 1, n do redis.call('INCR', hot) end"),
    (CALLS, "for i = 1, n do redis.call('ADD', i % 2 == 0 and hot or far, 1) end"),
    (CALLS, "for i = 1, n do redis.call('SET', hot .. i, redis.call('GET', far .. i) or i, 'PX', 700) end"),
    (CALLS, "for i = 1, n do redis.call('GET', large) end"),
    (CALLS, "for i = 1, n do redis.call('APPEND', large, '') end"),
    (CALLS, "for i = 1, n do redis.call('HINCRBY', hash, i, 1) end"),
    (CALLS, "for i = 1, n do redis.call('HGETALL', hash) end"),
    (CALLS, "for i = 1, n do redis.pcall('NOSUCH', i) redis.pcall('INCR', hash) end"),
    (
        CALLS,
        "local t = {} for i = 1, math.min(n, 7000) do t[i] = large end return #redis.call('MGET', unpack(t))",
    ),
    (CALLS, "for i = 1, n do link = redis.call('GET', link) or link end return link"),
    (CALLS, "for i = 1, n do link = redis.call('GET', link) or link end return redis.call('INCR', hot)"),
];

const PRELUDE: &str = "local n, hot, far, large, hash, link = tonumber(ARGV[1]), unpack(KEYS)";

/// Creates the data, and floods the cluster with one script.
pub(super) fn run(config: &Config, rng: &mut Rng) -> FuzzReport {
    let (shards, mut nodes) = (config.slot_map().shards(), addresses(config));
    let first = rng.u16(..shards);
    let tags = [first, (first + 1) % shards].map(|shard| tag(config, shard));
    let key = |name: &str, number: usize| format!("script:{name}{{{}}}{number}", tags[number % 2]);
    let keys = [key("hot", 0), key("far", 1), key("large", 0), key("hash", 0), key("link", 0)];

    let mut setup = Vec::new();
    write(["SET".into(), keys[2].clone(), "x".repeat(200_000)], &mut setup);
    let fields = (0..5_000).flat_map(|field| [field.to_string(), "1".into()]);
    write(["HSET".into(), keys[3].clone()].into_iter().chain(fields), &mut setup);
    let links = (0..LINKS).flat_map(|number| [key("link", number), key("link", number + 1)]);
    write(["MSET".into()].into_iter().chain(links), &mut setup);
    let mut report = send_once(nodes.clone(), &setup);

    let (choices, source) = SOURCES[rng.usize(..SOURCES.len())];
    let (n, shape) = (choices[rng.usize(..choices.len())], rng.choice(Shape::ALL).unwrap_or(Shape::Pipeline));
    let (run, mut calls) = (rng.u64(..), Vec::new());
    for unit in 0..UNITS {
        // Each is another script, so that it must be compiled and takes room in the cache.
        let comment = if shape == Shape::Unique { format!(" -- {run} {unit}") } else { String::new() };
        let head = ["EVAL".into(), format!("{PRELUDE} {source}{comment}"), keys.len().to_string()];
        let (before, after) = match shape {
            Shape::Pipeline | Shape::Unique => (String::new(), ""),
            Shape::Async => ("ASYNC 1\r\n".into(), ""),
            Shape::Tokens => (
                format!("ASYNC 1\r\nMULTI\r\nONCE {}:{run}:{unit} SENT {}\r\n", keys[0], unix_ms()),
                "EXEC\r\n",
            ),
        };
        calls.extend(before.bytes());
        write(head.into_iter().chain(keys.clone()).chain([n.to_string()]), &mut calls);
        calls.extend(after.bytes());
    }
    rng.shuffle(&mut nodes);
    nodes.truncate(if rng.bool() { 1 } else { nodes.len() });
    let connections = [1, 1, 4, 30, 300, 2_000][rng.usize(..6)];
    let flood = Flood { nodes, connections, reads: rng.u8(..8) > 0, repeats: true };
    report.add(flood.run(&calls, Instant::now() + ATTACK_TIME));
    report.attacks.push(format!("`{source}` with n = {n} as {shape:?} {flood}"));
    report
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    /// The node merges these into transactions of many scripts.
    Pipeline,
    Unique,
    Async,
    Tokens,
}

impl Shape {
    const ALL: [Self; 4] = [Self::Pipeline, Self::Unique, Self::Async, Self::Tokens];
}

fn write(words: impl IntoIterator<Item = String>, bytes: &mut Vec<u8>) {
    encode(&words.into_iter().map(String::into_bytes).collect::<Vec<_>>(), bytes);
}
