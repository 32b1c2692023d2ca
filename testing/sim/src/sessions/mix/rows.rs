//! A template for each row of the command table. This crate does not compile if one is missing.

/// A command's name, and its templates with `;` between them.
///
/// A capital letter is a key: `S` string, `I` integer, `B` bits, `P` HyperLogLog, `H` hash, `L` list, `E` set, `Z` sorted set, `X` stream,
/// `Y` stream with ids from the clock, and `A` any one of those types. `C` is a channel. `v` is a value, `f` a field, `i` a small integer, `x`
/// an index, `d` another database, `t` a lifetime in ms, `OWN` a pattern for the client's own keys, and `DUMPED` a payload.
///
/// Flags follow a `|`. The reply is `u` unordered, `s` in seconds, `m` in milliseconds, `r` of a fixed shape but otherwise random, or `?`
/// anything. The command `c` cannot be caught, `e` often fails, or `t` reads a TTL.
/// It is allowed `B` only in blocks and scripts, `K` anywhere but in blocks, `N` anywhere but under a token, or `A` only alone.
pub(super) type Row = (&'static str, &'static str);

#[rustfmt::skip]
pub(super) const ROWS: &[Row] = &[
    ("get", "S;I"), ("mget", "S S I"), ("strlen", "S"), ("setnx", "S v"), ("getset", "S v"), ("getdel", "S"), ("append", "S v"),
    ("set", "S v|c;I i|c;S v NX;S v XX GET;S v GET;S v IFEQ v;S v IFNE v;S v KEEPTTL|c;S v PX t|c;S v NX PX t;S v PXAT 4000000000000|c"),
    ("setex", "S 200000 v|c"), ("psetex", "S t v|c"), ("getex", "S PX t;S PERSIST"),
    ("getrange", "S 0 x"), ("substr", "S 0 1"), ("setrange", "S i v"), ("mset", "S v S v|c"), ("msetnx", "S v S v;S v"),
    ("incr", "I"), ("decr", "I"), ("incrby", "I i"), ("decrby", "I i"), ("incrbyfloat", "I 2"), ("add", "I i|c;I -2|c"),

    ("getbit", "B i"), ("setbit", "B i 1;B i 0"), ("bitcount", "B"), ("bitpos", "B 1"), ("bitop", "XOR B B B;OR B B B;NOT B B"),
    ("bitfield", "B INCRBY u8 8 i GET u4 0"), ("bitfield_ro", "B GET u8 0"),
    ("pfadd", "P v;P v v"), ("pfcount", "P;P P"), ("pfmerge", "P P P"),

    ("hget", "H f"), ("hmget", "H f f"), ("hexists", "H f"), ("hlen", "H"), ("hgetall", "H"), ("hkeys", "H"), ("hvals", "H"),
    ("hstrlen", "H f"), ("hrandfield", "H|r"), ("hscan", "H 0 COUNT 999|u"), ("hset", "H f v;H f v f v"), ("hmset", "H f v"),
    ("hsetnx", "H f v"), ("hdel", "H f;H f f"), ("hincrbyfloat", "H n 2"), ("hincrby", "H n i;H f i|e"),
    ("hexpire", "H 100000 FIELDS 1 f;H 200000 NX FIELDS 2 a b;H 0 FIELDS 1 f"), ("hpexpire", "H t FIELDS 1 a;H t XX FIELDS 2 a b"),
    ("hexpireat", "H 4000000000 FIELDS 1 f"), ("hpexpireat", "H 3000000000000 FIELDS 1 f"),
    ("httl", "H FIELDS 2 a b|st"), ("hpttl", "H FIELDS 1 f|mt"), ("hexpiretime", "H FIELDS 2 a b|s"), ("hpexpiretime", "H FIELDS 1 f|m"),
    ("hpersist", "H FIELDS 1 f"), ("hgetex", "H PX t FIELDS 1 b;H PERSIST FIELDS 1 f"), ("hgetdel", "H FIELDS 1 f"),
    ("hsetex", "H PX t FIELDS 1 a v;H FNX EX 100000 FIELDS 1 f v;H KEEPTTL FIELDS 1 f v"),

    ("llen", "L"), ("lindex", "L x"), ("lrange", "L -4 -1"), ("lpos", "L v;L v RANK -1 COUNT 0"), ("lpush", "L v;L v v"),
    ("rpush", "L v;L v v"), ("lpushx", "L v"), ("rpushx", "L v"), ("lpop", "L;L 2"), ("rpop", "L"), ("lset", "L x v|e"),
    ("linsert", "L BEFORE v v"), ("lrem", "L x v"), ("ltrim", "L -3 -1;L x x"), ("lmove", "L L LEFT RIGHT"), ("rpoplpush", "L L"),
    ("lmpop", "2 L L LEFT;1 L RIGHT COUNT 2"), ("blpop", "L L 0.01"), ("brpop", "L 0.01"), ("blmove", "L L RIGHT LEFT 0.01"),
    ("brpoplpush", "L L 0.01"), ("blmpop", "0.01 2 L L LEFT"),

    ("scard", "E"), ("sismember", "E v"), ("smismember", "E v v"), ("smembers", "E"), ("srandmember", "E|r;E -3|r"),
    ("sscan", "E 0 COUNT 999|u"), ("sadd", "E v;E v v"), ("srem", "E v;E v v"), ("spop", "E 9999|u"), ("smove", "E E v"),
    ("sunion", "E E"), ("sinter", "E E"), ("sdiff", "E E"), ("sintercard", "2 E E"),
    ("sunionstore", "E E E"), ("sinterstore", "E E E"), ("sdiffstore", "E E E"),

    ("zcard", "Z"), ("zcount", "Z 0 i"), ("zlexcount", "Z - +"), ("zscore", "Z v"), ("zmscore", "Z v v"), ("zrank", "Z v"),
    ("zrevrank", "Z v"), ("zrange", "Z 0 3 WITHSCORES"), ("zrevrange", "Z 0 1"), ("zrangebyscore", "Z 0 i LIMIT 0 3"),
    ("zrevrangebyscore", "Z i 0 LIMIT 0 3"), ("zrangebylex", "Z - + LIMIT 0 3"), ("zrevrangebylex", "Z + - LIMIT 0 3"),
    ("zrandmember", "Z|r"), ("zscan", "Z 0 COUNT 999|u"), ("zincrby", "Z i v"), ("zrem", "Z v"), ("zremrangebyrank", "Z 0 0"),
    ("zadd", "Z i v;Z i v i v;Z NX i v;Z XX CH i v;Z GT CH i v;Z INCR i v"), ("zremrangebyscore", "Z 0 i"), ("zremrangebylex", "Z - +"),
    ("zpopmin", "Z"), ("zpopmax", "Z 2"), ("zmpop", "2 Z Z MIN"), ("bzpopmin", "Z Z 0.01"), ("bzpopmax", "Z 0.01"),
    ("bzmpop", "0.01 1 Z MAX"), ("zrangestore", "Z Z 0 2"), ("zunion", "2 Z E AGGREGATE MAX WITHSCORES"), ("zinter", "2 Z Z"),
    ("zdiff", "2 Z Z"), ("zintercard", "2 Z Z"), ("zunionstore", "Z 2 Z Z AGGREGATE MIN"), ("zinterstore", "Z 2 Z E AGGREGATE MAX"),
    ("zdiffstore", "Z 2 Z Z"),

    ("publish", "C v"), ("spublish", "C v"), ("pubsub", "NUMSUB C|?;NUMPAT|?;CHANNELS|?;SHARDNUMSUB C|?"),

    ("xlen", "X;Y"), ("xrange", "X - + COUNT 2;Y - + COUNT 2|r"), ("xrevrange", "X + - COUNT 2"),
    ("xread", "COUNT 2 STREAMS X X 0 0;STREAMS X +"), ("xinfo", "STREAM X|me;GROUPS X|e;CONSUMERS X g|me"),
    ("xadd", "Y * k v|r;X 1-* k v;X MAXLEN 4 1-* k v;X NOMKSTREAM 1-* k v;Y MAXLEN 3 * k v|r"), ("xtrim", "X MAXLEN 2;X MINID 1-2"),
    ("xdel", "X 1-1"), ("xsetid", "X 1-50|e"),
    ("xgroup", "CREATE X g 0 MKSTREAM|e;DELCONSUMER X g f|e;CREATECONSUMER X g f|e;SETID X g 0|e;DESTROY X g|e"),
    ("xreadgroup", "GROUP g f COUNT 1 STREAMS X >|e;GROUP g f COUNT 2 STREAMS X 0|e;GROUP g f NOACK STREAMS X >|e"),
    ("xack", "X g 1-0 1-1 1-3"), ("xpending", "X g|e;X g - + 5|me"), ("xclaim", "X g f 0 1-0 1-1 JUSTID|e"),
    ("xautoclaim", "X g f 0 0 COUNT 2|e"),

    ("copy", "A A|e;A A REPLACE|e;A A DB d REPLACE"), ("move", "A d"), ("rename", "A A|e"), ("renamenx", "A A|e"), ("dump", "A|r"),
    ("restore", "S 0 DUMPED REPLACE;S 100000000 DUMPED|e"), ("sort_ro", "Z ALPHA LIMIT 0 3"),
    ("sort", "L ALPHA LIMIT 0 4;E ALPHA DESC STORE L;L ALPHA LIMIT 0 3 STORE L"),
    ("del", "A;A A"), ("unlink", "A"), ("exists", "A;A A"), ("touch", "A"), ("type", "A"), ("object", "ENCODING A"), ("memory", "USAGE A|r"),
    ("expire", "A 100000;A 200000 NX;A 0"), ("pexpire", "A t;A t XX"), ("expireat", "A 3000000000;A 4000000000 GT|?"),
    ("pexpireat", "A 1;A 3000000000000"), ("persist", "A"),
    ("ttl", "A|st"), ("pttl", "A|mt"), ("expiretime", "A|s"), ("pexpiretime", "A|m"),
    ("keys", "OWN|uK"), ("randomkey", "|?A"), ("scan", "0|?A"), ("dbsize", "|?A"), ("flushall", "|c"), ("flushdb", "|c"),

    ("require", "I GE -999 ELSE poor|cB;I LE 40|cB;I GE i|cB;S NE v|cB;A EXISTS|cB;A ABSENT ELSE there|cB;H FIELD n LE 30|cB"),
    ("ping", ""), ("echo", "v"), ("time", "|rN"),
];

/// The commands that no template sends, and why.
#[rustfmt::skip]
const WITHOUT_TEMPLATE: &[(&str, &[&str])] = &[
    ("they make up the forms", &["multi", "exec", "watch", "once", "outcome", "eval", "select"]),
    ("the subscribers send them", &["subscribe", "psubscribe", "ssubscribe"]),
    ("they are EVAL by the time that there is a transaction", &["evalsha", "eval_ro", "evalsha_ro"]),
    ("they change only the connection", &[
        "unsubscribe", "punsubscribe", "sunsubscribe", "discard", "unwatch", "async", "reset", "quit", "auth", "hello", "client", "readonly",
        "readwrite",
    ]),
    ("the node answers them by itself", &["script", "witness", "acl", "info", "slowlog", "latency", "config", "command", "cluster"]),
];

const _: () = {
    let mut at = 0;
    while let Some(name) = skein_commands::command_name(at) {
        if !is_listed(name) {
            // Give this command a row above.
            panic!("{}", name);
        }
        at += 1;
    }
};

const fn is_listed(name: &str) -> bool {
    let mut at = 0;
    while at < ROWS.len() {
        if ROWS[at].0.eq_ignore_ascii_case(name) {
            return true;
        }
        at += 1;
    }
    let (mut group, mut at) = (0, 0);
    while group < WITHOUT_TEMPLATE.len() {
        let names = WITHOUT_TEMPLATE[group].1;
        if names[at].eq_ignore_ascii_case(name) {
            return true;
        }
        (group, at) = if at + 1 < names.len() { (group, at + 1) } else { (group + 1, 0) };
    }
    false
}

/// One way to call a command.
#[derive(Clone, Copy, Debug)]
pub(super) struct Template {
    pub name: &'static str,
    pub arguments: &'static str,
    flags: &'static str,
}

impl Template {
    pub fn new(name: &'static str, text: &'static str) -> Self {
        let (arguments, flags) = text.split_once('|').unwrap_or((text, ""));
        Self { name, arguments, flags }
    }

    pub fn all_of((name, texts): Row) -> Vec<Self> {
        texts.split(';').map(|text| Self::new(name, text)).collect()
    }

    pub fn has(self, flag: char) -> bool {
        self.flags.contains(flag)
    }
}
