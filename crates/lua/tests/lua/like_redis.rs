//! Runs scripts in the sandbox and in a real Redis 7.0, and requires the same bytes back.
//! The sandbox's commands go to that Redis too. Without `redis-server` these tests pass, except in CI.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use skein_lua::{Failure, Host, Stop};
use tempfile::TempDir;

use crate::{LARGE, cases, run_on};

struct Redis {
    process: Child,
    /// A RESP2 and a RESP3 connection.
    connections: [BufReader<UnixStream>; 2],
    _folder: TempDir,
}

impl Redis {
    fn start() -> Option<Self> {
        let folder = TempDir::new().unwrap();
        let mut command = Command::new("redis-server");
        command.args(["--port", "0", "--unixsocket", "socket", "--save", ""]).env("LC_ALL", "C");
        let Ok(process) = command.current_dir(&folder).stdout(Stdio::null()).spawn() else {
            assert!(std::env::var_os("CI").is_none(), "redis-server is not installed");
            return None;
        };
        let connect = |_| {
            let socket = UnixStream::connect(folder.path().join("socket"));
            socket.inspect_err(|_| std::thread::sleep(Duration::from_millis(10))).ok()
        };
        let connections = [(); 2].map(|()| BufReader::new((0..3000).find_map(connect).unwrap()));
        let mut redis = Self { process, connections, _folder: folder };
        redis.ask(&["HELLO", "3"]);
        let version = redis.ask(&["INFO", "server"]);
        if !String::from_utf8_lossy(&version).contains("redis_version:7.0.") {
            eprintln!("skipped: other versions than Redis 7.0 word their errors differently");
            return None;
        }
        for command in ["SET k 12", "HSET hash f v", "SADD set m", "ZADD zset 1.5 m", "RPUSH list a b"] {
            redis.ask(&command.split(' ').collect::<Vec<_>>());
        }
        Some(redis)
    }

    fn ask(&mut self, words: &[&str]) -> Vec<u8> {
        let mut reply = Vec::new();
        self.call(&words.iter().map(|word| word.as_bytes()).collect::<Vec<_>>(), true, &mut reply).unwrap();
        reply
    }

    /// Redis's reply and the sandbox's, if they differ.
    fn compare(&mut self, source: &str, args: &[&str]) -> Option<[String; 2]> {
        let theirs = self.ask(&[&["EVAL", source, "1", "k"], args].concat());
        let ours = match run_on(self, source, args, &mut { LARGE }) {
            Ok(reply) => reply,
            Err(Failure::Error(text)) => [b"-", &text[..], b"\r\n"].concat(),
            Err(failure) => format!("{failure:?}").into_bytes(),
        };
        (theirs != ours).then(|| [theirs, ours].map(|reply| reply.escape_ascii().to_string()))
    }

    /// The first few differences in the reply of a script that logs many calls.
    fn compare_logs(&mut self, source: &str, args: &[&str]) -> String {
        let Some([theirs, ours]) = self.compare(source, args) else { return String::new() };
        // The first entry has only the length of the reply.
        let entries = theirs.split(" ;; ").zip(ours.split(" ;; ")).skip(1);
        let mut differing = Vec::from_iter(entries.filter(|(theirs, ours)| theirs != ours).take(3));
        differing.extend(differing.is_empty().then_some((&theirs[..], &ours[..])));
        differing
            .iter()
            .map(|(theirs, ours)| format!("\n{args:?}\n  Redis: {theirs:.500}\n  ours:  {ours:.500}"))
            .collect()
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

impl Host for Redis {
    fn call(&mut self, words: &[&[u8]], resp3: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        let mut request = format!("*{}\r\n", words.len()).into_bytes();
        for word in words {
            request.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
        }
        let connection = &mut self.connections[usize::from(resp3)];
        connection.get_mut().write_all(&request).unwrap();
        let mut values = 1;
        while values > 0 {
            let start = reply.len();
            connection.read_until(b'\n', reply).unwrap();
            let count = String::from_utf8_lossy(&reply[start + 1..]).trim().parse::<u64>();
            match (reply[start], count) {
                (b'$' | b'=', Ok(bytes)) => _ = connection.take(bytes + 2).read_to_end(reply).unwrap(),
                (b'*' | b'~', Ok(items)) => values += items,
                (b'%', Ok(entries)) => values += 2 * entries,
                _ => {}
            }
            values -= 1;
        }
        Ok(())
    }
}

#[test]
fn listed_scripts_get_the_same_reply() {
    let Some(mut redis) = Redis::start() else { return };
    let differences: Vec<_> = cases(include_str!("like_redis.txt"))
        .filter_map(|case| Some((case, redis.compare(&case.replace('¶', "\n"), &["a", "7"])?)))
        .map(|(case, [theirs, ours])| format!("{case}\n  Redis: {theirs}\n  ours:  {ours}"))
        .collect();
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn random_library_calls_get_the_same_results() {
    let Some(mut redis) = Redis::start() else { return };
    let seeds = std::env::var("LUA_SEEDS").map_or(5, |seeds| seeds.parse().unwrap());
    for family in ["patterns", "strings", "tables", "numbers", "json", "msgpack", "struct"] {
        for seed in 1..=seeds {
            let source = concat!(include_str!("show.lua"), include_str!("random_calls.lua"));
            let differences = redis.compare_logs(source, &[family, &seed.to_string()]);
            assert!(differences.is_empty(), "{differences}");
        }
    }
}

/// The functions whose results depend only on their arguments, after their library.
#[cfg(target_arch = "x86_64")]
const FUNCTIONS: [&str; 9] = [
    "_G assert ipairs next pairs rawequal rawget rawset select setmetatable tonumber type unpack xpcall",
    "string byte char find format gmatch gsub len lower match rep reverse sub upper",
    "table concat foreach foreachi getn insert maxn remove setn sort",
    "math abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp ldexp log log10 max min mod modf pow rad random \
     randomseed sin sinh sqrt tan tanh",
    "bit tobit bnot bswap band bor bxor lshift rshift arshift rol ror",
    "struct pack unpack size",
    "cjson decode encode decode_invalid_numbers decode_max_depth encode_invalid_numbers encode_keep_buffer encode_max_depth \
     encode_number_precision encode_sparse_array new",
    "cmsgpack pack unpack unpack_one unpack_limit",
    "redis error_reply status_reply sha1hex log setresp set_repl replicate_commands breakpoint debug",
];

/// What C makes of a number that is out of range depends on the processor.
#[cfg(target_arch = "x86_64")]
#[test]
fn awkward_arguments_get_the_same_results() {
    let Some(mut redis) = Redis::start() else { return };
    let (source, mut differences) =
        (concat!(include_str!("show.lua"), include_str!("edge_calls.lua")), String::new());
    for (library, names) in FUNCTIONS.map(|line| line.split_once(' ').unwrap()) {
        differences.extend(names.split(' ').map(|name| redis.compare_logs(source, &[library, name])));
    }
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn brackets_quotes_and_comments_are_read_alike() {
    let Some(mut redis) = Redis::start() else { return };
    let pieces = ["[[", "]]", "[", "]", "=", "'", "\\", "--", "\n"];
    for number in 0..pieces.len().pow(4) {
        let middle =
            String::from_iter((0..4).map(|digit| pieces[number / pieces.len().pow(digit) % pieces.len()]));
        for source in [format!("return [[{middle}]]"), format!("return {middle}[[ [[ ]]")] {
            // The error may quote the wider brackets.
            let is_error = |reply: &String| reply.starts_with("-ERR Error compiling");
            let replies = redis.compare(&source, &[]);
            assert!(replies.iter().flatten().all(is_error), "{source:?} got {replies:?}");
        }
    }
}
