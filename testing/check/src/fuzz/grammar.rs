//! Legal commands, from templates.

use std::io::Write;

use fastrand::Rng;
use skein_data::limits::{
    MAX_KEY_BYTES, MAX_OUTPUT_BYTES, MAX_STEPS, MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::workload::unix_ms;

/// Commands that may stand anywhere. A `$word` is drawn anew each time (see [`Grammar::word`]), what follows `...` is
/// repeated, and `;` separates commands.
pub(super) const COMMANDS: &[&str] = &[
    "GET $string",
    "STRLEN $string",
    "MGET ... $string",
    "EXISTS ... $string",
    "SET $string $value",
    "SET $string $value GET PX $lifetime",
    "SET $string $value IFEQ $value",
    "APPEND $string $short",
    "APPEND $string $short; GET $string",
    "APPEND $fresh $value",
    "PEXPIRE $string $lifetime",
    "EXPIRE $string 1000; PERSIST $string",
    "PEXPIREAT $string $integer; PTTL $string",
    "GETDEL $string; SET $string $value",
    "GETEX $string PX $lifetime; PEXPIRETIME $string",
    "GETEX $string PERSIST; EXPIRETIME $string",
    "GETRANGE $string $integer $integer",
    "GETRANGE $string 1 -2",
    "SETRANGE $string $offset $short",
    "SETRANGE $fresh $offset $value",
    "SETRANGE $string 1000000 $short; DEL $string",
    "SETBIT $string $offset 1; GETBIT $string $offset",
    "SETBIT $fresh 8388607 1",
    "BITCOUNT $string",
    "BITCOUNT $string $integer $integer BIT",
    "BITPOS $string 0; BITPOS $string 1 $integer $integer",
    "BITFIELD $string OVERFLOW SAT ... INCRBY i64 $offset $integer",
    "BITFIELD $string ... SET u63 $offset $integer",
    "BITFIELD_RO $string ... GET i13 $offset",
    "BITOP XOR $fresh ... $string",
    "BITOP AND $string ... $string",
    "BITOP NOT $string $string",
    "INCRBYFLOAT $string $value",
    "INCRBYFLOAT $fresh $float; INCRBYFLOAT $counter $float",
    "TOUCH ... $string",
    "DEL $string; PFADD $string ... $field; PFCOUNT ... $string",
    "PFADD $fresh $value; PFMERGE $fresh ... $fresh",
    "DEL $string; PFADD $string ... $field; SETRANGE $string 17 $short; PFMERGE $string $string",
    "DEL ... $string",
    "MSET ... $fresh $value",
    "MSETNX ... $fresh $short",
    "SET $fresh $value PX $lifetime",
    "MGET ... $fresh",
    "DEL ... $fresh",
    "INCRBY $counter $integer; DECRBY $counter $integer",
    "ADD $counter $integer",
    "HINCRBY $hash n 1",
    "HINCRBY $hash $field $integer",
    "HEXISTS $hash $field",
    "HGET $hash $field",
    "HMGET $hash ... $field",
    "HSET $hash ... $field $value",
    "HSET $hash ... $field $short",
    "HSETNX $hash $field $value; HDEL $hash $field",
    "HDEL $hash ... $field",
    "HSETEX $hash PX $lifetime FIELDS 2 $field $value $field $short; HTTL $hash FIELDS 1 $field",
    "HSETEX $hash FNX PXAT $integer FIELDS 2 $field $short $field $short",
    "HPEXPIRE $hash $lifetime GT FIELDS 2 $field $field; HPERSIST $hash FIELDS 1 $field",
    "HEXPIRE $hash $integer NX FIELDS 1 $field; HPTTL $hash FIELDS 2 $field $field",
    "HEXPIREAT $hash $integer LT FIELDS 1 $field; HEXPIRETIME $hash FIELDS 1 $field",
    "HPEXPIREAT $hash $integer XX FIELDS $count ... $field; HPEXPIRETIME $hash FIELDS 1 $field",
    "HGETEX $hash PX $lifetime FIELDS 1 $field; HGETDEL $hash FIELDS 1 $field",
    "HGETALL $hash",
    "HKEYS $hash; HLEN $hash",
    "HSCAN $hash $cursor MATCH $pattern COUNT $count",
    "HSCAN $hash $cursor NOVALUES COUNT $count",
    "PEXPIRE $hash $lifetime; TYPE $hash",
    "HRANDFIELD $hash $sample WITHVALUES; HSTRLEN $hash $field",
    "RPUSH $list ... $field",
    "LPUSH $list $value; RPOP $list",
    "LRANGE $list $index $index; LINDEX $list $index",
    "LPOS $list $field RANK -1 COUNT 0",
    "LINSERT $list AFTER $field $value; LREM $list 0 $value",
    "RPUSH $list $field; LSET $list $index $value",
    "LTRIM $list $index $index; RPUSH $list ... $field",
    "LPOP $list $count; RPUSH $list ... $field",
    "LMOVE $list $list LEFT RIGHT",
    "LMPOP 2 $fresh $list RIGHT COUNT $count; RPUSH $list ... $field",
    "SADD $set ... $field",
    "SREM $set ... $field; SADD $set ... $field",
    "SMISMEMBER $set ... $field",
    "SMEMBERS $set; SSCAN $set $cursor MATCH $pattern COUNT $count",
    "SRANDMEMBER $set $sample",
    "SPOP $set $count; SADD $set ... $field",
    "SMOVE $set $set $field",
    "SINTER ... $set",
    "SUNIONSTORE $copy ... $set",
    "SDIFF $set $copy; SINTERCARD 2 $set $set",
    "ZADD $zset ... $integer $field",
    "ZINCRBY $zset $integer $field; ZRANK $zset $field",
    "ZREVRANK $zset $field WITHSCORE",
    "ZREM $zset ... $field; ZADD $zset ... 0 $field",
    "ZRANGE $zset $index $index WITHSCORES; ZCOUNT $zset -inf $integer",
    "ZRANGEBYLEX $zset - + LIMIT $index $count; ZSCAN $zset $cursor MATCH $pattern COUNT $count",
    "ZRANDMEMBER $zset $sample WITHSCORES",
    "ZPOPMIN $zset $count; ZADD $zset ... $integer $field",
    "ZREMRANGEBYRANK $zset $index $index; ZADD $zset ... 0 $field",
    "ZUNIONSTORE $copy 2 $zset $zset WEIGHTS $integer 1",
    "ZINTER 2 $zset $zset WITHSCORES; ZRANGESTORE $copy $zset $index $index",
    "XADD $stream * ... $field $short",
    "XADD $stream MAXLEN ~ 30 * $field $value",
    "XADD $stream MAXLEN $count * $field $short; XLEN $stream",
    "XADD $stream NOMKSTREAM MINID ~ $id LIMIT $count $id $field $short",
    "XRANGE $stream $id $id COUNT $count; XREVRANGE $stream + - COUNT $count",
    "XREAD COUNT $count STREAMS $stream $stream $id $id",
    "XDEL $stream ... $id; XADD $stream * $field $short",
    "XTRIM $stream MINID $id; XSETID $stream $id ENTRIESADDED $count",
    "XINFO STREAM $stream; XINFO STREAM $stream FULL COUNT $count",
    "XGROUP CREATE $stream $short 0 MKSTREAM ENTRIESREAD $count; XGROUP DESTROY $stream $short",
    "XGROUP CREATE $stream $field $id; XINFO GROUPS $stream",
    "XGROUP SETID $stream $group $id; XREADGROUP GROUP $group $field COUNT $count STREAMS $stream $stream > $id",
    "XCLAIM $stream $group $field $integer ... $id; XACK $stream $group $id $id",
    "XAUTOCLAIM $stream $group $short 0 $id COUNT 2000; XINFO CONSUMERS $stream $group",
    "XPENDING $stream $group; XPENDING $stream $group IDLE $integer - + $count",
    "XGROUP RESTORE $stream $group $short ... $id $count $count; XGROUP DELCONSUMER $stream $group $short",
    "COPY $stream $copy REPLACE; RENAME $stream $stream",
    "COPY $zset $copy REPLACE",
    "COPY $list $copy REPLACE; DEL $copy",
    "RENAME $hash $hash",
    "RENAMENX $string $string",
    "COPY $list $copy DB 2 REPLACE",
    "MOVE $string 2; SELECT 2; MOVE $string 1; SELECT 1; MOVE $string 0; SELECT 0",
    "SELECT $count; GET $string; SELECT 0",
    "DUMP $string",
    "DUMP $zset",
    "RESTORE $copy $lifetime $payload REPLACE",
    "RESTORE $fresh 0 $value",
    "MEMORY USAGE $list SAMPLES $count; OBJECT ENCODING $list",
    "MEMORY USAGE $string; OBJECT ENCODING $string",
    "ECHO $value",
    "WITNESS",
    "ACL GETUSER $value; ACL DRYRUN default MSET ... $string $short",
    "COMMAND",
    "COMMAND DOCS ... get",
    "CONFIG GET ... $pattern",
    "INFO; CLUSTER NODES",
    "SLOWLOG GET $count",
    "SORT $list ALPHA BY $pattern GET # GET $pattern STORE $fresh",
    "BLPOP $fresh $list 0.01; RPUSH $list ... $field",
    "BLMOVE $list $list LEFT RIGHT 0.01; BZPOPMIN $fresh 0.01",
    FLUSHES[0],
    FLUSHES[1],
];

/// Those that may stand only inside `MULTI`, and only outside.
pub(super) const CONDITIONS: &[&str] = &[
    "REQUIRE $string EXISTS",
    "REQUIRE $string NE $value",
    "REQUIRE $string NE $value ELSE same",
    "REQUIRE $hash FIELD $field NE $value",
    "REQUIRE $counter GE $negative; ADD $counter 1",
];
pub(super) const LONE_COMMANDS: &[&str] = &[
    "SCAN $cursor MATCH $pattern COUNT $count",
    "SCAN 0 COUNT $count TYPE $value",
    "KEYS $pattern",
    "RANDOMKEY",
    "DBSIZE",
    "OUTCOME $token SENT $now",
    "OUTCOME $token SENT $now WITHREPLY",
    "CLUSTER SHARDS",
    "WATCH ... $string; MULTI; SET $fresh $short; EXEC",
    "WATCH ... $fresh",
    "MULTI; EXEC ... XX $string",
];

/// Those whose replies can be thousands of times their size, or that match patterns against as much.
pub(super) const LONG_REPLIES: &[&str] = &[
    "GET $string",
    "MGET ... $string",
    "MGET ... $string",
    "ADD $counter 1; GET $string",
    "ADD $counter 1; MGET ... $string",
    "HMGET $hash ... $field",
    "HGETALL $hash",
    "LRANGE $list 0 -1",
    "XRANGE $stream - +",
    "SRANDMEMBER $set -100000",
    "ZRANDMEMBER $zset -100000",
    "HSCAN $hash 0 MATCH *y COUNT 2000",
    "HSCAN $hash 0 MATCH $pattern COUNT 2000",
    "SCAN 0 MATCH $pattern COUNT 2000",
    "KEYS $pattern",
    "GETRANGE $string 0 -1",
];

pub(super) const FLUSHES: [&str; 2] = ["FLUSHALL", "FLUSHDB"];

/// The words for the keys of the other collections, and the commands that add an element to each.
const COLLECTIONS: [(&str, &str); 4] = [
    ("$list", "RPUSH $list"),
    ("$set", "SADD $set"),
    ("$zset", "ZADD $zset 0"),
    ("$stream", "XADD $stream 1-* f"),
];

/// About the most that the strings, the fields or the fresh keys of one attack take together.
const DATA_BYTES: usize = 64 << 20;

/// The sizes and the keys of one attack.
#[derive(Debug)]
pub(super) struct Grammar {
    /// The hash tag of each shard that is attacked.
    tags: Vec<String>,
    key_bytes: usize,
    value_bytes: usize,
    field_bytes: usize,
    /// How many different strings, and how many fields, there are.
    spread: usize,
    /// How often a variadic command repeats its arguments, unless it gets too large first.
    pub repeats: usize,
    fields_collide: bool,
}

/// A payload for `RESTORE` in which each of `runs` times three bytes stands for 132 elements.
fn compressed_list(runs: u32) -> Vec<u8> {
    let length = |bytes: u32| [&[0x80][..], &bytes.to_be_bytes()].concat();
    let (stored, size) = (11 + 3 * runs, 9 + 264 * runs);
    let start = [b"\x07", &size.to_le_bytes()[..], b"\xff\xff\x01\x01"].concat();
    let repeats = b"\xe0\xff\x01".repeat(runs as usize);
    let body = [b"\x12\x01\x02\xc3", &length(stored)[..], &length(size), &start, &repeats, b"\0\xff"];
    skein_rdb::payload::seal(body.concat(), 11)
}

impl Grammar {
    pub fn draw(tags: Vec<String>, rng: &mut Rng) -> Self {
        let mut pick = |choices: &[usize]| choices[rng.usize(..choices.len())];
        let nearly_largest = MAX_VALUE_BYTES - 2 * MAX_STEPS;
        let value_bytes =
            pick(&[1, 400, 3_000, 15_000, 100_000, nearly_largest, nearly_largest, MAX_VALUE_BYTES]);
        let (key_bytes, field_bytes) = (pick(&[0, 0, 0, 800, MAX_KEY_BYTES]), pick(&[0, 0, 0, 400, 500_000]));
        Self {
            tags,
            key_bytes,
            value_bytes,
            field_bytes,
            spread: pick(&[1, 7, 30, 60, 5_000, 50_000])
                .min(DATA_BYTES / (key_bytes + field_bytes + value_bytes)),
            repeats: pick(&[1, 7, 30, 1_000, MAX_STEPS - 1]),
            fields_collide: pick(&[0, 1]) == 1,
        }
    }

    /// Few keys, and as many repeats as a reply has room for, or fewer. Scans get long names instead of long values.
    pub fn draw_for_replies(template: &str, tags: Vec<String>, rng: &mut Rng) -> Self {
        let mut pick = |choices: &[usize]| choices[rng.usize(..choices.len())];
        let bytes = pick(&[400, 3_000, 15_000, 15_000, 100_000, 1_000_000, 1_000_000]);
        let (key_bytes, field_bytes, value_bytes, spread) = match template.split(' ').next() {
            Some("SCAN" | "KEYS") => (MAX_KEY_BYTES, 0, 1, 2_000),
            Some("LRANGE" | "XRANGE") => (0, 0, 1, bytes / 40),
            Some("HSCAN") => (0, bytes, 1, 1),
            Some("HGETALL") if bytes <= 15_000 => (0, 0, 1, bytes / 60),
            _ => (0, 0, bytes, 1),
        };
        let fitting = (MAX_OUTPUT_BYTES / (bytes + 100)).min(MAX_STEPS / 2 - 1);
        let repeats = pick(&[2, 60, 120, fitting]).min(fitting);
        Self { tags, key_bytes, value_bytes, field_bytes, spread, repeats, fields_collide: false }
    }

    /// The commands that create what `template` works on.
    pub fn setup(&self, template: &str, rng: &mut Rng) -> Vec<u8> {
        let mut script = Vec::new();
        for (tag, number) in
            self.tags.iter().flat_map(|tag| (0..self.spread).map(move |number| (tag, number)))
        {
            let value = self.word("$value", tag, rng);
            if template.contains("$hash") {
                let words = [b"HSET".into(), self.key("hash", tag, 0), self.field(tag, number), value];
                encode(&words, &mut script);
            } else if let Some((_, add)) = COLLECTIONS.iter().find(|(kind, _)| template.contains(kind)) {
                let words = add.split(' ').map(|word| self.word(word, tag, rng));
                encode(&words.chain([self.field(tag, number)]).collect::<Vec<_>>(), &mut script);
            } else if template.contains("$string")
                || template.contains("SCAN")
                || template.starts_with("KEYS")
            {
                encode(&[b"SET".into(), self.key("string", tag, number), value], &mut script);
            }
        }
        if template.contains("$group") {
            let commands = ["XGROUP CREATE $stream $group 0", "XREADGROUP GROUP $group x STREAMS $stream >"];
            for (tag, command) in self.tags.iter().flat_map(|tag| commands.map(|command| (tag, command))) {
                encode(
                    &Vec::from_iter(command.split(' ').map(|word| self.word(word, tag, rng))),
                    &mut script,
                );
            }
        }
        script
    }

    /// Appends the commands of a template, each after `prefix`. Returns their operations and their size.
    pub fn write(
        &self,
        template: &str,
        prefix: &[u8],
        rng: &mut Rng,
        script: &mut Vec<u8>,
    ) -> (usize, usize) {
        let (mut steps, mut bytes) = (0, 0);
        for command in template.split("; ") {
            let (head, tail) = command.split_once(" ... ").unwrap_or((command, ""));
            // A hash is on one shard, and its fields' names depend on its key.
            let first_tag = &self.tags[rng.usize(..self.tags.len())];
            let word = |(at, word)| match at {
                // A second key may be on another shard.
                2.. if COLLECTIONS.iter().any(|(kind, _)| *kind == word)
                    || ["$hash", "$copy"].contains(&word) =>
                {
                    self.word(word, &self.tags[rng.usize(..self.tags.len())], rng)
                }
                _ => self.word(word, first_tag, rng),
            };
            let mut words: Vec<_> = head.split(' ').enumerate().map(word).collect();
            let key_bytes = words.get(1).map_or(0, Vec::len);
            bytes += words.iter().map(Vec::len).sum::<usize>();
            steps += usize::from(tail.is_empty());
            for _ in 0..if tail.is_empty() { 0 } else { self.repeats } {
                let tag =
                    if head.contains("$hash") { first_tag } else { &self.tags[rng.usize(..self.tags.len())] };
                let group: Vec<_> = tail.split(' ').map(|word| self.word(word, tag, rng)).collect();
                let group_bytes = key_bytes + group.iter().map(Vec::len).sum::<usize>();
                if bytes + group_bytes > MAX_TRANSACTION_BYTES {
                    break;
                }
                (steps, bytes) = (steps + 1, bytes + group_bytes);
                words.extend(group);
            }
            script.extend(prefix);
            encode(&words, script);
        }
        (steps, bytes)
    }

    fn word(&self, word: &str, tag: &str, rng: &mut Rng) -> Vec<u8> {
        let mut one_of = |choices: &[&str]| choices[rng.usize(..choices.len())].into();
        match word {
            "$string" => self.key("string", tag, rng.usize(..self.spread)),
            "$fresh" => {
                self.key("fresh", tag, rng.usize(..DATA_BYTES / (self.key_bytes + self.value_bytes + 300)))
            }
            "$hash" | "$counter" | "$list" | "$set" | "$zset" | "$stream" | "$copy" => {
                self.key(&word[1..], tag, 0)
            }
            "$token" => self.key("token", tag, rng.usize(..self.spread)),
            "$group" => "g".into(),
            "$now" => unix_ms().to_string().into(),
            "$field" => self.field(tag, rng.usize(..self.spread)),
            "$value" => {
                let mut value = vec![b'7'; self.value_bytes];
                // The largest compress to almost nothing, and the others not at all.
                if self.value_bytes < MAX_VALUE_BYTES {
                    rng.clone().fill(&mut value);
                }
                value
            }
            "$payload" => compressed_list([0, 10, 1_000, 30_000][rng.usize(..4)]),
            "$short" => one_of(&["", "x", "1"]),
            "$integer" => one_of(&["1", "1", "-1", "0", "9223372036854775807", "-9223372036854775808"]),
            "$offset" => one_of(&["0", "7", "100000", "1048575", "1048575", "8388544", "4294967295"]),
            "$float" => one_of(&["0.1", "1e4900", "-1e4900", "1e-4900", "1e10000", "0x1p-16445"]),
            "$id" => match one_of(&["", "", "", "", "0", "2", "18446744073709551615-18446744073709551615"]) {
                edge if Vec::is_empty(&edge) => format!("1-{}", rng.usize(..self.spread)).into(),
                edge => edge,
            },
            "$negative" => (-rng.i64(1..)).to_string().into(),
            "$lifetime" => one_of(&["1", "700", "700", "100000", "9000000000000000000"]),
            "$count" => one_of(&["1", "2000", "9223372036854775807"]),
            "$index" => one_of(&[
                "0",
                "0",
                "-1",
                "-1",
                "3",
                "-3",
                "2500",
                "9223372036854775807",
                "-9223372036854775808",
            ]),
            "$sample" => {
                one_of(&["1", "2000", "-2000", "-200000", "9223372036854775807", "-9223372036854775808"])
            }
            "$cursor" => one_of(&["0", "0", "0", "2147483648", "4294967295", "18446744073709551615"]),
            "$pattern" => {
                let piece: Vec<u8> = one_of(&["a", "?", "*a", "[a-z]", "[^b]", "\\a"]);
                [&b"*"[..], &piece.repeat(254 / piece.len()), b"b"].concat()
            }
            literal => literal.into(),
        }
    }

    /// Long keys share all but their end, which is the worst for comparing them.
    fn key(&self, kind: &str, tag: &str, number: usize) -> Vec<u8> {
        padded(format!("{kind}{{{tag}}}{number}"), self.key_bytes)
    }

    /// Colliding names all fall into the page of the field `n`, while the hash has up to 64 pages.
    fn field(&self, tag: &str, number: usize) -> Vec<u8> {
        let mut names = (0_u64..).map(|salt| padded(format!("{number}.{salt}"), self.field_bytes));
        let seed = xxh3_64(&self.key("hash", tag, 0));
        let page = |name: &[u8]| xxh3_64_with_seed(name, seed) % 64;
        let is_any = !self.fields_collide || self.field_bytes > 1_000;
        names.find(|name| is_any || page(name) == page(b"n")).expect("there is no end of names")
    }
}

fn padded(name: String, bytes: usize) -> Vec<u8> {
    let mut padded = vec![b'a'; bytes.saturating_sub(name.len())];
    padded.extend(name.bytes());
    padded
}

pub(super) fn encode(words: &[Vec<u8>], script: &mut Vec<u8>) {
    write!(script, "*{}\r\n", words.len()).expect("a vector takes anything");
    for word in words {
        write!(script, "${}\r\n", word.len()).expect("a vector takes anything");
        script.extend(word);
        script.extend(b"\r\n");
    }
}
