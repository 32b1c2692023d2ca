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
            if let Some([theirs, ours]) =
                redis.compare(include_str!("random_calls.lua"), &[family, &seed.to_string()])
            {
                let first = theirs
                    .split(" ;; ")
                    .zip(ours.split(" ;; "))
                    .skip(1)
                    .find(|(theirs, ours)| theirs != ours);
                let (theirs, ours) = first.unwrap_or((&theirs, &ours));
                panic!("{family}, seed {seed}\n  Redis: {theirs}\n  ours:  {ours}");
            }
        }
    }
}
