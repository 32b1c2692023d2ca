//! Random scripts, made of the commands that the comparison knows.

use super::wire::Words;
use super::{DATA, Dealer, GRAIN_S};

/// More of what can be done to a hash that has grown into pages.
const PAGED: &str = "HSET big G L G L G L G L G L, HSET big G L G L G L G L G L, HSET big G V, HSETNX big G L, \
    HINCRBY big G N, HMGET big G G G, HEXISTS big G, HDEL big G G, HKEYS big, HVALS big, HGETALL big, HLEN big, \
    EXPIRE big S C, TTL big, PERSIST big, TYPE big, GET big";
const READS: &str =
    "GET K, MGET K K K, STRLEN K, EXISTS K K, TYPE K, TTL K, HGET K F, HGETALL K, HLEN big, HVALS big";
/// `?` stands for a value that depends on the last reply.
const DERIVED: &str = "SET K ?, APPEND K ?, INCRBY K ?, HSET K F ?, HSET big G ?, MSET K ? K ?, SETNX K ?";
const MALFORMED: &str = "GET, HGET K, NONSENSE K, MULTI, WATCH K";
const CONDITIONS: &str = "r, not r, r == 0, r == 1, type(r) == 'table' and r.err, type(r) == 'string' and #r > 1, \
    (tonumber(r) or 0) > 0, #tostring(derived()) % 2 == 0";
const ENDINGS: &str = "return, return #out, return out[1], return 3.99, return true, return false, return {{1}}, \
    return {ok = 'FINE'}, return redis.status_reply('DONE'), return {err = 'MINE as a table'}, \
    return redis.error_reply('MINE by a call'), return {double = 1.5}, return {map = {one = derived() == 1}}, \
    return {set = {one = true}}, error('raised'), error({err = 'MINE raised'}), return out.missing.field, \
    return undefined";
/// Commands whose replies may differ in the order of fields, or in the exact time.
pub const INEXACT: [&str; 5] = ["TTL", "PTTL", "HKEYS", "HVALS", "HGETALL"];

/// A script, with the arguments for one call.
pub struct Script {
    pub source: String,
    pub is_read_only: bool,
    keys: Words,
    arguments: Words,
    has_pttl: bool,
}

impl Script {
    pub fn random(dealer: &mut Dealer) -> Self {
        let (source, is_read_only) = (include_str!("prelude.lua").to_owned(), dealer.rng.u8(..8) == 0);
        let mut script =
            Self { source, is_read_only, keys: Vec::new(), arguments: Vec::new(), has_pttl: false };
        let protocol = if dealer.rng.u8(..4) == 0 { "redis.setresp(3)\n" } else { "" };
        let body = script.block(dealer, 2);
        script.source += &format!("{protocol}{body}\nreturn out");
        script
    }

    /// `verb` is `EVAL` or `EVALSHA`, and `name` the source or the digest.
    pub fn call(&self, verb: &str, name: &str) -> Words {
        let verb = format!("{verb}{}", if self.is_read_only { "_RO" } else { "" });
        [&[verb, name.to_owned(), self.keys.len().to_string()][..], &self.keys, &self.arguments].concat()
    }

    fn block(&mut self, dealer: &mut Dealer, depth: u8) -> String {
        let statements = (0..dealer.rng.u8(1..3 + 2 * depth)).map(|_| self.statement(dealer, depth));
        statements.collect::<Vec<_>>().join("\n")
    }

    fn statement(&mut self, dealer: &mut Dealer, depth: u8) -> String {
        let call = dealer.pick("call, pcall, pcall, pcall");
        match dealer.rng.u8(..40) {
            0..8 if depth > 0 => {
                let (condition, then) = (dealer.pick(CONDITIONS), self.block(dealer, depth - 1));
                format!("if {condition} then\n{then}\nelse\n{}\nend", self.block(dealer, depth - 1))
            }
            8..10 => format!("if {} then {} end", dealer.pick(CONDITIONS), dealer.pick(ENDINGS)),
            10 => format!("note(redis.{call}({}))", self.command(dealer, MALFORMED).1),
            11 => {
                let (field, _) = self.command(dealer, "G");
                format!(
                    "for _, field in ipairs(redis.call('HKEYS', 'big')) do\n\
                     if field:sub(-1) == ('{field}'):sub(-1) then redis.call('HDEL', 'big', field) end\nend"
                )
            }
            12..16 if !self.is_read_only => {
                format!("note(redis.{call}({}))", self.command(dealer, DERIVED).1)
            }
            roll => {
                let templates = match roll {
                    // Now and then a read-only script tries to write.
                    ..38 if self.is_read_only => READS,
                    16..24 => PAGED,
                    _ => DATA,
                };
                let (name, words) = self.command(dealer, templates);
                let reply = format!("redis.{call}({words})");
                match name.as_str() {
                    "TTL" => format!("note(rounded({reply}, {GRAIN_S}))"),
                    "PTTL" => format!("note(rounded({reply}, {GRAIN_S}000))"),
                    "HKEYS" | "HVALS" => format!("note(unordered({reply}, 1))"),
                    "HGETALL" => format!("note(unordered({reply}, 2))"),
                    _ => format!("note({reply})"),
                }
            }
        }
    }

    /// A command's name, and all its words as Lua expressions. Some keys are declared, and some not.
    fn command(&mut self, dealer: &mut Dealer, templates: &str) -> (String, String) {
        let mut template = dealer.pick(templates);
        // Skein reads the `PTTL`s of only one shard in a script.
        if template.starts_with("PTTL") && std::mem::replace(&mut self.has_pttl, true) {
            template.remove(0);
        }
        let mut expressions = Vec::new();
        let mut name = None;
        for placeholder in template.split(' ') {
            for word in dealer.word(placeholder).split(' ').map(str::to_owned) {
                name.get_or_insert(word.clone());
                let is_key = matches!(placeholder, "K" | "big");
                expressions.push(match dealer.rng.u8(..3) {
                    _ if word == "?" => "derived()".to_owned(),
                    0 if is_key => pass(&mut self.keys, "KEYS", word),
                    1 => pass(&mut self.arguments, "ARGV", word),
                    0 if word.parse::<i16>().is_ok_and(|number| number.to_string() == word) => word,
                    _ => format!("'{word}'"),
                });
            }
        }
        (name.unwrap(), expressions.join(", "))
    }
}

fn pass(words: &mut Words, table: &str, word: String) -> String {
    words.push(word);
    format!("{table}[{}]", words.len())
}
