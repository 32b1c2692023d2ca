//! The Lua scripts that clients send.

use serde::Serialize;

/// Reads every list, writes some back with one more element, and returns what it read or raises it as an error.
const REWRITE: &str = "local seen = {}
    for i, key in ipairs(KEYS) do seen[i] = redis.call('GET', key) end
    for i = 2, #ARGV do redis.call('SET', KEYS[i - 1], (seen[i - 1] or '') .. ARGV[i] .. ',') end
    if ARGV[1] == 'return' then return seen end
    for i = 1, #KEYS do seen[i] = seen[i] or '' end
    error('saw<' .. table.concat(seen, '|') .. '>')";

/// Reads lists up to the first that is missing. A node that guesses has to fetch them one after another.
const READ: &str = "local seen = {}
    for i, key in ipairs(KEYS) do
      seen[i] = redis.call('GET', key)
      if not seen[i] then break end
    end
    return seen";

/// Its calls 1 and 2 are a plain booking's conditions. ListFields 3 is false only in a stale run, which must decline nothing.
const BOOK: &str = "local sold = redis.call('GET', KEYS[4]) or 0
    redis.call('REQUIRE', KEYS[1], 'ABSENT')
    redis.call('REQUIRE', KEYS[2], 'GE', ARGV[2] - ARGV[3])
    redis.call('REQUIRE', KEYS[4], 'LE', sold)
    redis.call('SET', KEYS[1], ARGV[1])
    redis.call('SET', KEYS[4], sold + 1)
    redis.call('ADD', KEYS[2], -ARGV[2])
    redis.call('ADD', KEYS[3], ARGV[2])";

/// A script on lists.
#[derive(Clone, Debug, Serialize)]
pub struct ListScript {
    /// No two are the same.
    pub lists: Vec<u64>,
    /// One for each of the first so many lists.
    pub elements: Vec<u64>,
    /// It ends with an error, which tells what it read and undoes what it wrote.
    pub raises: bool,
    /// Without one it is sent only once, and its client may never learn its outcome.
    pub has_token: bool,
}

impl ListScript {
    /// Whether it stops at the first list that is missing.
    pub fn only_reads(&self) -> bool {
        self.elements.is_empty() && !self.raises
    }

    pub fn command(&self, keys: &str) -> String {
        if self.only_reads() {
            return format!("EVAL_RO {} {} {keys}", as_word(READ), self.lists.len());
        }
        let elements: String = self.elements.iter().map(|element| format!(" {element}")).collect();
        let ending = if self.raises { "raise" } else { "return" };
        format!("EVAL {} {} {keys} {ending}{elements}", as_word(REWRITE), self.lists.len())
    }
}

/// `keys` are the seat, the wallet, the points and the count of seats sold.
pub fn book(keys: &str, id: u64, fare: i64, credit: i64) -> String {
    format!("EVAL {} 4 {keys} {id} {fare} {credit}", as_word(BOOK))
}

/// The lists that a script's error shows, with `|` between them.
pub fn seen_in(error: &str) -> Option<&str> {
    Some(error.split_once("saw<")?.1.split_once('>')?.0)
}

/// Spaces separate the words of a command, so a source has tabs instead.
fn as_word(source: &str) -> String {
    source.split_whitespace().collect::<Vec<_>>().join("\t")
}
