//! The scripts that clients send.
//!
//! `ARGV` has a word that no other request has, a small number, a bound near the counters' base, a lifetime, and the name of
//! a field. The reference model's time stands still, so no script shows more of a time to live than its sign.

use skein_data::script::Eval;
use skein_data::{Acl, Blob, Key, Op, Rights, Transaction};

use crate::rng::Rng;

/// Which keys a script is given of each shard that it touches.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Takes {
    /// One or two, of strings and counters.
    Any,
    /// Both strings and the counter, in any order.
    All,
    /// A string, and then the counter.
    StringAndCounter,
    Hash,
    /// Both strings and the counter of one shard, which is mostly the first, and then those of one other.
    EventAndWallet,
}

pub(super) type Source = (Takes, &'static str);

/// A read, a change and a write of each key.
const APPEND: Source = (
    Takes::Any,
    "local seen = {}
     for i, key in ipairs(KEYS) do
       seen[i] = redis.call('GET', key) or ''
       redis.call('SET', key, seen[i] .. ARGV[1])
     end
     return seen",
);

const WRITERS: &[Source] = &[
    APPEND,
    APPEND,
    // It writes keys that it has not read.
    (
        Takes::All,
        "local value = redis.call('GET', KEYS[1])
         redis.call('SET', KEYS[#KEYS], (value or ''):sub(-8) .. ARGV[1])
         return value",
    ),
    // Strings and overflows make it fail, and it goes on.
    (
        Takes::Any,
        "local sums = {}
         for i, key in ipairs(KEYS) do
           sums[i] = redis.pcall('INCRBY', key, ARGV[2])
           if type(sums[i]) == 'table' then redis.call('SET', key, ARGV[3]) end
         end
         return sums",
    ),
    (Takes::Any, "redis.call('ADD', KEYS[1], ARGV[2]) return redis.call('INCRBY', KEYS[#KEYS], 1)"),
    // A booking, whose amount and bound follow from what it reads.
    (
        Takes::StringAndCounter,
        "local fare = #(redis.call('GET', KEYS[1]) or '') % 3 + 1
         redis.call('REQUIRE', KEYS[#KEYS], fare == 2 and 'LE' or 'GE', ARGV[3])
         redis.call('ADD', KEYS[#KEYS], fare == 2 and fare or -fare)
         return fare",
    ),
    // A basket, whose second test must see its first payment.
    (
        Takes::StringAndCounter,
        "for _ = 0, #(redis.call('GET', KEYS[1]) or 'x') % 2 do
           redis.call('REQUIRE', KEYS[#KEYS], 'GE', ARGV[3])
           redis.call('ADD', KEYS[#KEYS], ARGV[2])
         end",
    ),
    // Every run of it claims the counter in the same way, but only some runs claim it at all.
    (
        Takes::StringAndCounter,
        "local length = redis.call('APPEND', KEYS[1], ARGV[1])
         if length % 5 > 0 then
           redis.call('REQUIRE', KEYS[#KEYS], 'GE', ARGV[3])
           redis.call('ADD', KEYS[#KEYS], ARGV[2])
         end
         return length",
    ),
    // Its error tells what it read, and undoes what it wrote.
    (
        Takes::Any,
        "redis.call('APPEND', KEYS[#KEYS], ARGV[1])
         local value = redis.call('GET', KEYS[1]) or ''
         if (#value + ARGV[2]) % 2 == 0 then error('saw ' .. value) end
         return value",
    ),
    // What it reads chooses the key that it writes, with or without looking.
    (
        Takes::All,
        "local key = KEYS[2 + #(redis.call('GET', KEYS[1]) or '') % (#KEYS - 1)]
         if ARGV[2] % 2 == 0 then return {key, redis.call('SET', key, ARGV[1])} end
         return {key, redis.call('APPEND', key, ARGV[1])}",
    ),
    // Its draw chooses the key, and must be the same in every run.
    (Takes::All, "local key = KEYS[math.random(#KEYS)] return {key, redis.call('APPEND', key, ARGV[1])}"),
    // Some runs pass the limit on memory, which undoes what they wrote.
    (
        Takes::Any,
        "redis.call('APPEND', KEYS[#KEYS], ARGV[1])
         local length = #(redis.call('GET', KEYS[1]) or '')
         return length % 3 == 0 and pcall(string.rep, 'x', 2 ^ 25 + 1) or length",
    ),
    // Some runs only read.
    (
        Takes::Any,
        "local value = redis.call('GET', KEYS[1])
         if value and (#value + ARGV[2]) % 3 == 0 then return value end
         return value and redis.call('DEL', KEYS[#KEYS]) or redis.call('SET', KEYS[#KEYS], ARGV[1])",
    ),
    // What it does on one shard depends on a key of another, which only the shards can settle.
    (
        Takes::All,
        "if redis.call('MSETNX', KEYS[1], ARGV[1], KEYS[#KEYS], ARGV[3]) == 1 then return redis.call('GET', KEYS[2]) end
         return redis.call('DEL', KEYS[ARGV[2] % 2 == 0 and 1 or #KEYS])",
    ),
    // A lock, and a limiter.
    (
        Takes::Any,
        "if redis.call('SET', KEYS[1], ARGV[3], 'NX', 'PX', ARGV[4]) then return 'taken' end
         local left = redis.call('PTTL', KEYS[1])
         if left == -1 or ARGV[2] % 2 == 0 then redis.call('PEXPIRE', KEYS[#KEYS], ARGV[4]) end
         return {math.min(left, 1), math.min(redis.call('PTTL', KEYS[#KEYS]), 1)}",
    ),
    (
        Takes::Any,
        "local count = redis.call('INCRBY', KEYS[1], 1)
         if redis.call('PTTL', KEYS[1]) < 0 then redis.call('SET', KEYS[#KEYS], ARGV[3], 'PX', ARGV[4]) end
         return count",
    ),
    (
        Takes::Hash,
        "local old = redis.call('HGET', KEYS[1], ARGV[5])
         if old and #old > 300 then return redis.call('HDEL', KEYS[#KEYS], ARGV[5]) end
         if ARGV[2] == '3' then redis.call('HSET', KEYS[#KEYS], ARGV[5], ARGV[1] .. ('.'):rep(400)) end
         return {old, redis.pcall('HINCRBY', KEYS[#KEYS], ARGV[5], 1), redis.call('HLEN', KEYS[1])}",
    ),
    // With a few more fields, a hash needs pages.
    (
        Takes::Hash,
        "local count = redis.call('HLEN', KEYS[1])
         for i = count, count + 2 do
           redis.call('HSET', KEYS[#KEYS], string.char(97 + i % 7):rep(#ARGV[5]), count)
         end
         return count",
    ),
];

/// Each of these takes as long as many others, or wipes out what they did.
const RARE_WRITERS: &[Source] = &[
    // One call passes the limit on cost. It may be the first, or be made only on a guess.
    (
        Takes::Any,
        "if ARGV[2] % 2 == 0 and redis.call('GET', KEYS[1]) then return redis.call('APPEND', KEYS[#KEYS], ARGV[1]) end
         local words, tail = {}, ('.'):rep(1000)
         for i = 1, 3900 do words[2 * i - 1], words[2 * i] = i, i .. tail end
         return redis.call('ZADD', KEYS[1] .. ('!'):rep(3000), unpack(words))",
    ),
    // Some runs are too long for an event loop.
    (
        Takes::Any,
        "local length = redis.call('APPEND', KEYS[1], ARGV[1])
         for i = 1, length % 2 * 160000 do end
         return length",
    ),
    (
        Takes::Any,
        "local value = redis.call('GET', KEYS[1])
         if value then redis.call('FLUSHALL') end
         return {value, redis.call('APPEND', KEYS[#KEYS], ARGV[1])}",
    ),
];

const READERS: &[Source] = &[
    (
        Takes::Any,
        "local seen = {} for i, key in ipairs(KEYS) do seen[i] = redis.call('GET', key) end return seen",
    ),
    // Each key follows from the values before it, so each run finds only one more.
    (
        Takes::All,
        "local seen, at = {}, 1
         for i = 1, 4 do
           seen[i] = redis.call('GET', KEYS[at])
           at = 1 + (at + #(seen[i] or '')) % #KEYS
         end
         return seen",
    ),
    (
        Takes::Any,
        "local last = redis.call('GET', KEYS[#KEYS])
         if last then error(last .. ' and ' .. (redis.call('GET', KEYS[1]) or 'nothing')) end
         return redis.call('EXISTS', KEYS[1])",
    ),
    (Takes::Any, "return {math.min(redis.call('PTTL', KEYS[1]), 1), redis.call('GET', KEYS[#KEYS])}"),
    (Takes::Hash, "return {redis.call('HGET', KEYS[1], ARGV[5]), redis.call('HGETALL', KEYS[#KEYS])}"),
];

/// Only for runs that favor lifetimes.
const LIFETIME_WRITERS: &[Source] = &[
    (
        Takes::Any,
        "local signs = {}
         for i, key in ipairs(KEYS) do signs[i] = math.min(redis.call('TTL', key), 0) end
         if ARGV[2] % 2 == 1 then signs[1] = math.min(redis.call('PTTL', KEYS[1]), 1) end
         return {signs, redis.call('APPEND', KEYS[#KEYS], ARGV[1])}",
    ),
    // No leader can run it, so it must get the time that it expects.
    (
        Takes::Any,
        "local left = redis.call('PTTL', KEYS[1])
         for i = 1, 160000 do end
         return {math.min(left, 1), redis.call('APPEND', KEYS[#KEYS], ARGV[1])}",
    ),
    // Only what it reads says whether it shows the time.
    (
        Takes::Any,
        "local length = redis.call('APPEND', KEYS[1], ARGV[1])
         return length % 2 == 0 and math.min(redis.call('PTTL', KEYS[#KEYS]), 1) or length",
    ),
];

const LIFETIME_READERS: &[Source] = &[
    // It fails if it has several shards.
    (
        Takes::Any,
        "local signs = {} for i, key in ipairs(KEYS) do signs[i] = math.min(redis.call('PTTL', key), 1) end return signs",
    ),
    (
        Takes::Any,
        "local signs = {} for i, key in ipairs(KEYS) do signs[i] = math.min(redis.call('TTL', key), 0) end return signs",
    ),
];

/// Only for runs that favor contention. Each draws a ticket from its first key.
const BOOKINGS: &[&str] = &[
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('REQUIRE', KEYS[6], 'GE', ARGV[3])
     redis.call('ADD', KEYS[6], ARGV[2])
     return ticket",
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('REQUIRE', KEYS[3], 'LE', ARGV[3])
     redis.call('ADD', KEYS[3], ARGV[2])
     redis.call('SET', KEYS[4], ARGV[1])
     return ticket",
    // The ticket chooses a further key.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('ADD', KEYS[6], ARGV[2])
     if ticket % 3 == 0 then return {ticket, redis.call('APPEND', KEYS[2], ARGV[1])} end
     if ticket % 3 == 1 then redis.call('ADD', KEYS[3], ARGV[2]) end
     return ticket",
    // The ticket sets the price.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('ADD', KEYS[6], ticket % 2 + 1)
     return ticket",
    // Some tickets need no other shard, and some fail.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     if ticket % 5 > 0 then redis.call('SET', KEYS[5], ARGV[1]) end
     if ticket % 5 == 1 then error('ticket ' .. ticket) end
     return ticket",
    // A hold.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('SET', KEYS[2], ARGV[1], 'NX', 'PX', ARGV[4])
     redis.call('ADD', KEYS[6], ARGV[2])
     return {ticket, ARGV[2] % 2 == 0 and math.min(redis.call('PTTL', KEYS[2]), 1)}",
    // It reads the wallet too.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     local owner = redis.call('GET', KEYS[5]) or ''
     if #owner % 2 == 0 then redis.call('ADD', KEYS[6], ARGV[2]) end
     return {ticket, owner}",
    // The wallet has a lifetime, which some bookings renew.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('ADD', KEYS[6], ARGV[2])
     if ARGV[2] % 2 == 0 then redis.call('PEXPIRE', KEYS[6], ARGV[4]) end
     return ticket",
    // The ticket is written on the other shard, unless the event has sold out for the moment.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     if ticket % 7 == 0 then return 0 end
     redis.call('REQUIRE', KEYS[6], 'GE', ARGV[3])
     redis.call('SET', KEYS[4], ticket)
     return ticket",
    // It goes to a list there, after a search of any length. Some buyers then look at that list.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     for _ = 1, ticket % 3 do redis.call('EXISTS', KEYS[2]) end
     redis.call('RPUSH', KEYS[4] .. '!', ticket)
     if ARGV[2] % 2 == 0 then redis.call('REQUIRE', KEYS[6], 'GE', ARGV[3]) end
     return {ticket, ARGV[2] == '3' and redis.call('LPOP', KEYS[4] .. '!')}",
    // It is written to a counter there, which is then tested, or to a key that it chooses.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('SET', KEYS[ARGV[2] % 2 == 0 and 6 or 4 + ticket % 2], ticket % 2 == 0 and ARGV[3] or 0)
     redis.call('REQUIRE', KEYS[6], 'GE', ARGV[3])
     return ticket",
];

/// The same, with hot keys on the second shard too.
const JOURNEYS: &[&str] = &[
    "return {redis.call('APPEND', KEYS[1], ARGV[1]), redis.call('APPEND', KEYS[4], ARGV[1])}",
    // Each leg's ticket is written on the other's shard, and either shard may decline.
    "local first, second = redis.call('APPEND', KEYS[1], ARGV[1]), redis.call('APPEND', KEYS[4], ARGV[1])
     redis.call('SET', KEYS[2], second)
     redis.call('HSET', KEYS[4] .. '#', second % 5, first)
     redis.call('REQUIRE', KEYS[ARGV[2] % 2 == 0 and 3 or 6], 'GE', ARGV[3])
     return {first, second}",
    // What it finds on the second shard says what it does there, which may be more than its last run did.
    "local first, seen = redis.call('APPEND', KEYS[1], ARGV[1]), redis.call('GET', KEYS[4]) or ''
     if #seen % 5 == 1 then redis.call('DEL', KEYS[4]) elseif #seen % 5 > 1 then redis.call('SET', KEYS[4], seen .. first) end
     return {first, seen}",
    // It reads and tests the counter there, to which others only add.
    "local first, count = redis.call('APPEND', KEYS[1], ARGV[1]), redis.pcall('INCRBY', KEYS[6], ARGV[2])
     redis.call('REQUIRE', KEYS[6], 'GE', ARGV[3])
     return {first, count}",
    // An outbox, and a buyer who also takes from that.
    "local ticket = redis.call('APPEND', KEYS[1], ARGV[1])
     redis.call('RPUSH', KEYS[4] .. '!', ticket)
     redis.call('ADD', KEYS[6], ARGV[2])
     return {ticket, ARGV[2] == '3' and redis.call('LPOP', KEYS[4] .. '!')}",
    // Its tickets come from different keys, so only the outbox orders them.
    "local ticket = redis.call('APPEND', KEYS[1 + ARGV[2] % 2], ARGV[1])
     redis.call('SET', KEYS[4], ticket .. ARGV[1])
     return ticket",
    // Some buyers give the outbox another type.
    "local ticket, box = redis.call('APPEND', KEYS[1], ARGV[1]), KEYS[4] .. '?'
     if ARGV[2] % 2 == 0 then redis.call('RPUSH', box, ticket)
     elseif redis.call('EXISTS', box) == 1 then redis.call('DEL', box) else redis.call('SET', box, ticket) end
     return ticket",
];

/// The scripts of one seed.
#[derive(Clone)]
pub(super) struct Scripts {
    pub writers: Vec<Source>,
    pub readers: Vec<Source>,
}

impl Scripts {
    pub fn draw(rng: &mut Rng) -> Self {
        let mut writers = rng.mix(WRITERS);
        if rng.percent(10) {
            writers.push(rng.pick(RARE_WRITERS));
        }
        Self { writers, readers: rng.mix(READERS) }
    }

    pub fn favor_contention(&mut self, rng: &mut Rng) {
        self.writers.truncate(rng.pick(&[0, 0, 2]));
        let sources = match rng.percent(50) {
            true => rng.mix(BOOKINGS),
            false => Vec::from_iter((0..rng.pick(&[1, 1, 2, 4])).map(|_| rng.pick(JOURNEYS))),
        };
        self.writers.extend(sources.repeat(2).into_iter().map(|it| (Takes::EventAndWallet, it)));
    }

    pub fn favor_lifetimes(&mut self, rng: &mut Rng) {
        let times = rng.pick(&[1, 4]);
        let read_lifetimes = |all: &[Source]| {
            Vec::from_iter(all.iter().copied().filter(|(_, source)| source.contains("PTTL")))
        };
        self.writers.extend(read_lifetimes(WRITERS).repeat(times));
        self.writers.extend(LIFETIME_WRITERS.repeat(times));
        self.readers.extend(read_lifetimes(READERS).repeat(times));
        self.readers.extend(LIFETIME_READERS.repeat(times));
    }
}

/// The operation that calls a script.
pub fn eval(source: &str, keys: &[Key], args: &[String], has_written: bool) -> Op {
    let names = keys.iter().map(|key| key.name.clone());
    Op::Eval(Box::new(Eval {
        sha1: skein_lua::sha1(source.as_bytes()),
        source: Some(source.into()),
        words: names.chain(args.iter().map(|word| Blob::from(&word[..]))).collect(),
        keys: keys.len(),
        seed: args.concat().bytes().fold(0, |seed, byte| seed.rotate_left(7) ^ u64::from(byte)),
        rights: Rights::Admin.into(),
        is_read_only: false,
        is_procedure: false,
        is_merged: false,
        level: skein_data::Level::NEWEST,
        has_written,
    }))
}

/// Gives a script a user who may read all keys, and write only those that begin like its own, but for the one at this place.
pub(super) fn restrict(script: &mut Op, place: usize) {
    let Op::Eval(eval) = script else { return };
    let keys = &eval.words[..eval.keys];
    let own = keys.iter().filter(|&key| *key != keys[place % keys.len()]);
    let keys = Vec::from_iter(own.map(|key| Blob::from([key, &b"*"[..]].concat()))).into();
    let read_keys = vec!["*".into()].into();
    eval.rights.acl = Some(Acl { keys, read_keys, ..Acl::everything() }.into());
}

/// Makes a request one that names its scripts to a node which lacks them.
pub(super) fn forget_sources(request: &mut Transaction) {
    for step in &mut request.steps {
        if let Op::Eval(eval) = &mut step.op
            && !eval.is_procedure
        {
            eval.source = None;
        }
    }
}
