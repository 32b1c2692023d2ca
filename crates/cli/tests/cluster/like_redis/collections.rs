//! Lists, sets and sorted sets: alone, in pipelines, in blocks and in scripts, through every node, in RESP2 and RESP3.

use std::collections::BTreeSet;

use super::wire::{Frame, Wire, Words, words};
use super::{Dealer, GRAIN_S, Redis};
use crate::harness::Cluster;

const ROUNDS: usize = 4_000;
const KEYS: [&str; 15] =
    ["l1", "l2", "{l1}b", "s1", "s2", "{s1}b", "z1", "z2", "{z1}b", "x1", "x2", "h", "t", "u", "{h}v"];

/// Words in capitals after `$` are filled in by [`Dealer::collection_word`].
pub const LISTS: &str = "LPUSH $L $E, RPUSH $L $E $E $E, RPUSH $L $MANY, LPUSH $L $MANY, LPUSHX $L $E $E, RPUSHX $L $E, LLEN $L, \
    LINDEX $L $I, LRANGE $L $I $I, LPOP $L, RPOP $L, LPOP $L $N, RPOP $L $N, LSET $L $I $E, LINSERT $L BEFORE $E $E, \
    LINSERT $L after $E $E, LREM $L $I $E, LTRIM $L $N -$N, LTRIM $L $I $I, LPOS $L $E, LPOS $L $E RANK $I, LPOS $L $E COUNT $N, \
    LPOS $L $E RANK -2 COUNT $N MAXLEN $N0, LMOVE $L $L $SIDE $SIDE, LMOVE $L $L $SIDE $SIDE, RPOPLPUSH $L $L, LMPOP 1 $L $SIDE, \
    LMPOP 3 $L $L $L $SIDE COUNT 3";
pub const SETS: &str = "SADD $S $E, SADD $S $E $E $E, SADD $S $MANY, SREM $S $E $E, SREM $S $MANY, SCARD $S, SISMEMBER $S $E, \
    SMISMEMBER $S $E $E $E, SMEMBERS $S, SMOVE $S $S $E, SMOVE $S $S $E, SUNION $S $S, SINTER $S $S, SINTER $S $S $S, SDIFF $S, \
    SDIFF $S $S $S, SINTERCARD 2 $S $S, SINTERCARD 2 $S $S LIMIT $N, SUNIONSTORE $S $S $S, SINTERSTORE $S $S $S, SDIFFSTORE $S $S $S";
pub const SORTED_SETS: &str = "ZADD $Z $F $E, ZADD $Z $SCORED, ZADD $Z $SCORED, ZADD $Z $IF $F $E $F $E, ZADD $Z $IF $IF CH $F $E $F $E, \
    ZADD $Z $IF INCR $F $E, ZINCRBY $Z $F $E, ZREM $Z $E $E, ZREM $Z $MANY, ZCARD $Z, ZCOUNT $Z $B $B, ZSCORE $Z $E, ZMSCORE $Z $E $E, \
    ZRANK $Z $E, ZREVRANK $Z $E, ZRANGE $Z $I $I $W, ZRANGE $Z $I $I REV $W, ZRANGE $Z $B $B BYSCORE $LIMIT $W, \
    ZRANGE $Z $B $B REV BYSCORE $LIMIT $W, ZREVRANGE $Z $I $I $W, ZRANGEBYSCORE $Z $B $B $W $LIMIT, \
    ZREVRANGEBYSCORE $Z $B $B $W $LIMIT, ZREMRANGEBYRANK $Z $I $I, ZREMRANGEBYSCORE $Z $B $B, ZPOPMIN $Z, ZPOPMAX $Z, ZPOPMIN $Z $N, \
    ZPOPMAX $Z $N, ZMPOP 2 $Z $Z MIN, ZMPOP 1 $Z MAX COUNT 3, ZRANGESTORE $Z $Z $I $I, ZRANGESTORE $Z $Z $B $B BYSCORE REV $LIMIT, \
    ZUNION 2 $ZS $ZS $HOW $W, ZINTER 2 $ZS $ZS $HOW $W, ZDIFF 2 $ZS $ZS $W, ZINTERCARD 2 $ZS $ZS LIMIT $N, \
    ZUNIONSTORE $Z 2 $ZS $ZS $HOW, ZUNIONSTORE $Z 3 $ZS $ZS $ZS, ZINTERSTORE $Z 2 $ZS $ZS $HOW, ZDIFFSTORE $Z 2 $ZS $ZS";
/// The keys `x1` and `x2` have only the score 0, without which ranges by name mean nothing.
const BY_NAME: &str = "ZADD $X $EQUAL, ZADD $X 0 $E, ZLEXCOUNT $X $M $M, ZRANGEBYLEX $X $M $M $LIMIT, ZREVRANGEBYLEX $X $M $M $LIMIT, \
    ZRANGE $X $M $M BYLEX REV $LIMIT, ZREMRANGEBYLEX $X $M $M, ZRANGESTORE $X $X $M $M BYLEX, ZRANK $X $E";
pub const OTHERS: &str = "DEL $K, TYPE $K, TYPE $X, EXPIRE $K $TIME, SET $T $E, HSET $T $E $E $E $E $E $E, HSTRLEN $T $E, \
    HINCRBYFLOAT $T $E 0.1, HINCRBYFLOAT $T f -2.5e-3, HSET $T f $F, \
    RENAME $K $T, RENAME $L $L, RENAME $T $T, RENAMENX $K $K, COPY $K $T REPLACE, COPY $K $K, COPY $Z $Z REPLACE, \
    COPY $S $S REPLACE";
/// These cannot be compared, and so are checked.
const RANDOM: &str = "SPOP $S, SPOP $S $N, SRANDMEMBER $S, SRANDMEMBER $S $I, ZRANDMEMBER $Z, ZRANDMEMBER $Z $I, \
    ZRANDMEMBER $Z $I WITHSCORES, HRANDFIELD $T, HRANDFIELD $T $I, HRANDFIELD $T $I WITHVALUES";
const SCANS: &str = "SSCAN $S 0, SSCAN $S 0 MATCH *1 COUNT 3, ZSCAN $Z 0, ZSCAN $Z 0 MATCH *2*";
/// Each has one error, for the key `none` never exists.
const MISTAKES: &str = "LPOP none -1, LPOP none x, RPOP none 1 2, LRANGE none x 1, LTRIM none 1 x, LREM none x a, LSET none 0 a, \
    LINSERT none BAD a b, LPOS none a RANK 0, LPOS none a COUNT -1, LPOS none a MAXLEN -1, LPOS none a BAD, LPOS none a RANK, \
    LMOVE none none UP LEFT, LMPOP 0 none LEFT, LMPOP 2 none LEFT, LMPOP 1 none MIN, LMPOP 1 none LEFT COUNT 0, \
    LMPOP 1 none LEFT COUNT 1 COUNT 1, LMPOP 9223372036854775807 none LEFT, SPOP none -1, SPOP none 1 2, SRANDMEMBER none x, \
    SRANDMEMBER none 1 2, SSCAN none x, SINTERCARD 0 none, SINTERCARD 2 none, SINTERCARD 1 none LIMIT -1, SINTERCARD 1 none BAD, \
    ZADD none 1 a 2, ZADD none NX XX, ZADD none NX XX 1 a, ZADD none GT LT 1 a, ZADD none NX GT 1 a, ZADD none INCR 1 a 2 b, \
    ZADD none x a, ZADD none nan a, ZADD none 1e400 a, ZADD none 1e-400 a, ZADD none  a, ZINCRBY none x a, ZCOUNT none x 1, \
    ZCOUNT none 1 (nan, ZCOUNT none ( 1e400, ZLEXCOUNT none a +, ZLEXCOUNT none - +a, ZRANGE none x 1, ZRANGE none 0 1 LIMIT 0 1, \
    ZRANGE none - + BYLEX WITHSCORES, ZRANGE none 0 1 BYSCORE BYLEX, ZRANGE none 0 1 BYSCORE LIMIT 0, ZREVRANGE none 0 1 REV, \
    ZRANGEBYSCORE none 0 1 LIMIT x 1, ZRANGESTORE none none 0 1 WITHSCORES, ZPOPMIN none -1, ZPOPMIN none 1 2, ZMPOP 1 none LEFT, \
    ZRANDMEMBER none 1 BAD, ZUNION 0 none, ZUNIONSTORE none 0 none, ZINTER x none, ZINTER 2 none, ZUNION 1 none WEIGHTS, \
    ZUNION 1 none WEIGHTS x, ZUNION 1 none AGGREGATE BAD, ZDIFF 1 none WEIGHTS 1, ZUNIONSTORE none 1 none WITHSCORES, \
    ZINTERCARD 0 none, ZINTERCARD 1 none LIMIT -1, ZINTERCARD 1 none WITHSCORES, HRANDFIELD none 1 BAD, HINCRBYFLOAT none f x, HINCRBYFLOAT none f inf, \
    RENAME none none, MEMORY, MEMORY BAD, MEMORY USAGE, MEMORY USAGE none, MEMORY USAGE none SAMPLES, MEMORY USAGE none SAMPLES x, \
    MEMORY USAGE none SAMPLES -1, MEMORY USAGE none SAMPLES 0, OBJECT ENCODING, OBJECT ENCODING none, OBJECT BAD none, \
    COPY none none, COPY none t DB 0, COPY none t DB 99, COPY none t DB x, COPY none t BAD, COMMAND GETKEYS ZUNIONSTORE a 2 b c WEIGHTS 1 2, \
    COMMAND GETKEYS LMPOP 2 a b LEFT, COMMAND GETKEYS SMOVE a b c";

impl Dealer {
    pub fn collection_command(&mut self, templates: &str) -> String {
        let template = self.pick(templates);
        let filled = template.split(' ').filter_map(|word| match word.split_once('$') {
            Some((sign, name)) => Some(self.collection_word(name))
                .filter(|word| !word.is_empty())
                .map(|word| format!("{sign}{word}")),
            None => Some(word.to_owned()),
        });
        filled.collect::<Vec<_>>().join(" ").replace(" -0", " -1")
    }

    pub fn collection_word(&mut self, name: &str) -> String {
        let mut many = |template| {
            let count = self.rng.usize(1..120);
            (0..count).map(|_| self.collection_command(template)).collect::<Vec<_>>().join(" ")
        };
        match name {
            "MANY" => many("$E"),
            "SCORED" => many("$F $E"),
            "EQUAL" => many("0 $E"),
            "L" | "S" | "Z" if self.rng.u8(..25) == 0 => self.collection_word("K"),
            "K" => self.collection_command("$T, $T, l1, l2, s1, s2, z1, z2"),
            "L" => self.pick("l1, l2, {l1}b"),
            "S" => self.pick("s1, s2, {s1}b"),
            "Z" => self.pick("z1, z2, {z1}b"),
            "ZS" => self.collection_command("$Z, $Z, $S"),
            "X" => self.pick("x1, x2"),
            "T" => self.pick("h, t, u, {h}v"),
            // Some elements are stored apart from their nodes or pages, and share a long prefix.
            "E" => match self.rng.u8(..150) {
                number if number % 10 == 0 => {
                    format!("{}{number}", "m".repeat(100 + 4 * usize::from(number)))
                }
                number => format!("m{number}"),
            },
            "I" if self.rng.u8(..4) == 0 => self.pick("0, -1, 1000, -1000"),
            "I" => self.rng.i32(-60..60).to_string(),
            "N" => self.rng.u32(..6).to_string(),
            "N0" => (10 * self.rng.u32(..20)).to_string(),
            "F" if self.rng.u8(..8) == 0 => {
                self.pick("inf, -inf, +Infinity, 0.1, 1e100, -2.5e-7, .5, 1e17, 9007199254740993")
            }
            "F" => self.rng.i32(-15..15).to_string(),
            "B" => self.collection_command("$F, $F, ($F, -inf, +inf"),
            "M" => self.collection_command("[$E, ($E, [$E, ($E, -, +, ["),
            "W" => self.pick("WITHSCORES, "),
            "IF" => self.pick("NX, XX, GT, LT, xx, "),
            "SIDE" => self.pick("LEFT, right"),
            "LIMIT" => self.collection_command("LIMIT $N $N, LIMIT $I $I, , "),
            "HOW" => self.collection_command(
                "WEIGHTS 2 0.5, WEIGHTS 3 inf AGGREGATE MAX, AGGREGATE min, AGGREGATE SUM, ",
            ),
            "TIME" => self.time(0, 1),
            _ => panic!("${name} means nothing"),
        }
    }

    fn comparable_command(&mut self) -> Words {
        let templates = self.rng.choice([
            LISTS,
            LISTS,
            LISTS,
            SETS,
            SETS,
            SORTED_SETS,
            SORTED_SETS,
            SORTED_SETS,
            BY_NAME,
            OTHERS,
        ]);
        words(&self.collection_command(templates.unwrap()))
    }
}

/// Leaves out what may differ: the order of a set or a hash, and the exact time.
fn essence(command: &[String], mut reply: Frame) -> Frame {
    match (command[0].as_str(), &mut reply) {
        ("EVAL", _) => return essence(&command[3..], reply),
        ("SMEMBERS" | "SUNION" | "SINTER" | "SDIFF", Frame::Aggregate(_, members)) => members.sort(),
        ("HGETALL", Frame::Aggregate(_, items)) => {
            *items = BTreeSet::from_iter(items.chunks(2)).into_iter().flatten().cloned().collect()
        }
        ("XINFO", Frame::Aggregate(_, info)) => hide_layout(info),
        ("XPENDING", Frame::Aggregate(_, entries)) => round_times(entries),
        ("TTL", Frame::Simple(':', left)) if !left.starts_with('-') => {
            *left = ((left.parse::<i64>().unwrap() + GRAIN_S / 2) / GRAIN_S).to_string();
        }
        _ => {}
    }
    reply
}

/// Leaves out of `XINFO` the two figures that depend on how a server stores a stream.
fn hide_layout(info: &mut [Frame]) {
    for pair in info.chunks_mut(2) {
        if matches!(&pair[0], Frame::Simple(_, name) if name.starts_with("radix-tree-")) {
            pair[1] = Frame::Null(':');
        }
    }
    round_times(info);
}

/// Turns the times of consumers and of pending entries into their ages, in [`GRAIN_S`].
fn round_times(items: &mut [Frame]) {
    let time = match items {
        [_, _, Frame::Simple(_, name), time, ..] if name == "seen-time" => Some(time),
        [.., Frame::Simple(_, name), time] if name == "idle" => Some(time),
        [Frame::Simple('$', _), .., time @ Frame::Simple(':', _), Frame::Simple(':', _)] => Some(time),
        _ => None,
    };
    if let Some(Frame::Simple(_, time)) = time {
        let (ms, now_ms) = (time.parse::<i64>().unwrap(), skein_check::unix_ms() as i64);
        *time = ((ms.min(now_ms - ms) / 1_000 + GRAIN_S / 2) / GRAIN_S).to_string();
    }
    for at in (1..items.len()).filter(|_| HIDES_LAG.get()) {
        if matches!(&items[at - 1], Frame::Simple(_, name) if name == "lag") {
            items[at] = Frame::Null(':');
        }
    }
    for item in items {
        if let Frame::Aggregate(_, inner) = item {
            round_times(inner);
        }
    }
}

thread_local! {
    /// Whether this test leaves the `lag` of consumer groups out of its comparisons.
    pub static HIDES_LAG: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// The strings and numbers in a reply, however they are nested.
fn leaves(reply: &Frame) -> Vec<String> {
    match reply {
        Frame::Aggregate(_, items) => items.iter().flat_map(leaves).collect(),
        Frame::Simple('_', _) | Frame::Null(_) => Vec::new(),
        Frame::Simple(_, text) => vec![text.clone()],
    }
}

/// A reply with its types and its lengths, but without its strings.
fn outline(reply: &Frame) -> Frame {
    match reply {
        Frame::Aggregate(kind, items) => Frame::Aggregate(*kind, items.iter().map(outline).collect()),
        Frame::Simple(kind @ ('$' | ','), _) => Frame::Simple(*kind, String::new()),
        other => other.clone(),
    }
}

pub fn in_script(command: &Words, protocol: usize) -> Words {
    let source = format!("redis.setresp({}) return redis.pcall(unpack(ARGV))", protocol + 2);
    [&["EVAL".to_owned(), source, "0".to_owned()], &command[..]].concat()
}

/// One connection to each server, in the same protocol.
pub struct Pair<'a> {
    pub skein: &'a mut Wire,
    pub redis: &'a mut Wire,
    pub recent: &'a [Words],
}

impl Pair<'_> {
    /// Only an overloaded machine refuses anything.
    fn ask_skein(&mut self, commands: &[Words]) -> Frame {
        std::iter::repeat_with(|| self.skein.pipeline(commands).pop().unwrap())
            .find(|reply| !reply.is_error("REFUSED"))
            .unwrap()
    }

    fn compare(&mut self, command: &Words, ours: Frame, theirs: Frame) {
        let recent: Vec<_> =
            self.recent.iter().map(|command| format!("{:.200}", command.join(" "))).collect();
        assert_eq!(essence(command, ours), essence(command, theirs), "{command:?}, after {recent:#?}");
    }

    pub fn pipeline(&mut self, commands: &[Words]) {
        for (command, ours) in commands.iter().zip(self.skein.pipeline(commands)) {
            if !ours.is_error("REFUSED") {
                let theirs = self.redis.call(command);
                self.compare(command, ours, theirs);
            }
        }
    }

    /// Where Skein undoes a block, a command must fail in Redis too. Redis then runs it on a copy of its data.
    pub fn block(&mut self, commands: &[Words]) {
        let block = [&[words("MULTI")], commands, &[words("EXEC")]].concat();
        let ours = self.ask_skein(&block);
        if ours.is_error("EXECABORT") {
            self.redis.pipeline(&KEYS.map(|key| words(&format!("COPY {key} {key} DB 1"))));
            self.redis.call(&words("SELECT 1"));
        }
        let Some(Frame::Aggregate(_, theirs)) = self.redis.pipeline(&block).pop() else {
            panic!("Redis refused {commands:?}")
        };
        if let Frame::Aggregate(_, ours) = ours {
            assert_eq!(ours.len(), commands.len());
            commands
                .iter()
                .zip(ours)
                .zip(theirs)
                .for_each(|((command, ours), theirs)| self.compare(command, ours, theirs));
        } else {
            let is_told = |error: &str| ours.error().unwrap().ends_with(error.trim_start_matches("ERR "));
            assert!(
                theirs.iter().filter_map(Frame::error).any(is_told),
                "{commands:?} got {ours:?} and {theirs:?}"
            );
            self.redis.pipeline(&[words("FLUSHDB"), words("SELECT 0")]);
        }
    }

    /// The reply must have the form of Redis's, and show only what Redis holds. What was popped is then removed from Redis.
    fn random(&mut self, command: &Words, send: impl Fn(&Words) -> Words) {
        let (ours, key) = (self.ask_skein(&[send(command)]), &command[1]);
        let mut on_copy = command.clone();
        on_copy[1] = "copy".to_owned();
        let theirs = self
            .redis
            .pipeline(&[words(&format!("COPY {key} copy")), send(&on_copy), words("DEL copy")])
            .remove(1);
        assert_eq!(outline(&ours), outline(&theirs), "{command:?}");
        let drawn = if ours.error().is_some() { Vec::new() } else { leaves(&ours) };
        let rows: Vec<_> = drawn.chunks(if command.len() == 4 { 2 } else { 1 }).collect();
        let repeats = command.get(2).is_some_and(|count| count.starts_with('-'));
        assert!(repeats || BTreeSet::from_iter(&rows).len() == rows.len(), "{command:?} got {ours:?}");
        for row in rows {
            let (verb, expected) = match command[0].as_str() {
                "SPOP" => ("SREM", Some("1")),
                "SRANDMEMBER" => ("SISMEMBER", Some("1")),
                "ZRANDMEMBER" => ("ZSCORE", row.get(1).map(String::as_str)),
                _ => ("HGET", row.get(1).map(String::as_str)),
            };
            let found = leaves(&self.redis.call(&words(&format!("{verb} {key} {}", row[0]))));
            assert!(
                found.len() == 1 && expected.is_none_or(|expected| expected == found[0]),
                "{command:?} got {row:?}, not {found:?}"
            );
        }
    }

    /// Follows a scan to its end, because its cursors and batches are each server's own.
    fn scan(&mut self, command: &Words) {
        let [ours, theirs] = [&mut self.skein, &mut self.redis].map(|wire| {
            let (mut next, mut found) = (command.clone(), BTreeSet::new());
            loop {
                let reply = wire.call(&next);
                let Frame::Aggregate(_, parts) = &reply else {
                    if reply.is_error("REFUSED") { continue } else { return Err(reply) }
                };
                let Frame::Aggregate(_, items) = &parts[1] else { panic!("{command:?} got {reply:?}") };
                found.extend(items.chunks(if command[0] == "ZSCAN" { 2 } else { 1 }).map(<[_]>::to_vec));
                next[2] = leaves(&parts[0]).remove(0);
                if next[2] == "0" {
                    return Ok(found);
                }
            }
        });
        assert_eq!(ours, theirs, "{command:?}");
    }
}

#[test]
fn collections_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((redis, _)) = Redis::start(&cluster) else { return };
    let both = |address| [2, 3].map(|protocol| Wire::open(address, protocol));
    let mut nodes: Vec<_> = cluster.ids().into_iter().map(|id| both(&cluster.node(id).client)).collect();
    let (mut model, mut dealer, mut recent) = (both(&redis.address), Dealer::new(), Vec::new());
    let mistakes: Vec<_> = MISTAKES.split(", ").map(words).collect();
    Pair { skein: &mut nodes[0][0], redis: &mut model[0], recent: &[] }.pipeline(&mistakes);
    for round in 0..ROUNDS {
        let (node, protocol) = (dealer.rng.usize(..nodes.len()), dealer.rng.usize(..2));
        let mut pair =
            Pair { skein: &mut nodes[node][protocol], redis: &mut model[protocol], recent: &recent };
        let mut commands: Vec<_> = (0..dealer.rng.u8(1..4)).map(|_| dealer.comparable_command()).collect();
        match dealer.rng.u8(..20) {
            0..10 => pair.pipeline(&commands),
            10..13 => pair.block(&commands),
            13..17 => pair
                .pipeline(&commands.iter().map(|command| in_script(command, protocol)).collect::<Vec<_>>()),
            17 => pair.scan(&words(&dealer.collection_command(SCANS))),
            kind => {
                commands = vec![words(&dealer.collection_command(RANDOM))];
                pair.random(&commands[0], |command| {
                    if kind == 18 { command.clone() } else { in_script(command, protocol) }
                });
            }
        }
        let probes =
            ["GET $", "HGETALL $", "LRANGE $ 0 -1", "SMEMBERS $", "ZRANGE $ 0 -1 WITHSCORES", "TTL $"];
        if round % 4 == 0 {
            pair.pipeline(&probes.map(|probe| words(&probe.replace('$', KEYS[round % KEYS.len()]))));
        }
        recent.extend(commands);
        recent.drain(..recent.len().saturating_sub(20));
    }
}
