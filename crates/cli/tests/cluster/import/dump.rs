//! `DUMP` and `RESTORE`, beside a real Redis.

use skein_client::{Command, Connection, Error, Reply};
use skein_cluster::Address;
use skein_data::limits::MAX_VALUE_BYTES;
use skein_rdb::payload::seal;
use tokio::runtime::{Builder, Runtime};

use super::{assert_has, contents, filled_redis};
use crate::harness::Cluster;
use crate::redis::Redis;

/// A connection that carries any bytes.
struct Binary(Connection, Runtime);

impl Binary {
    fn open(address: &Address) -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        Self(runtime.block_on(Connection::open(&address.to_string())).unwrap(), runtime)
    }

    /// Sends commands, in which `$` stands for `bytes`. Returns the last reply, or the first error.
    fn ask(&mut self, commands: &str, bytes: &[u8]) -> Reply {
        let command = |line: &str| {
            let mut words = line.split(' ');
            let name = Command::new(words.next().unwrap());
            words.fold(name, |command, word| command.arg(if word == "$" { bytes } else { word.as_bytes() }))
        };
        loop {
            match self.1.block_on(self.0.call(&Vec::from_iter(commands.split("; ").map(command)))) {
                Err(Error::Refused(_)) => {}
                Err(Error::Rejected(text)) => return Reply::Error(text),
                reply => return reply.unwrap(),
            }
        }
    }

    fn dump(&mut self, key: &str) -> Vec<u8> {
        self.ask(&format!("DUMP {key}"), &[]).into_value().unwrap().unwrap().into()
    }

    #[track_caller]
    fn fails_saying(&mut self, commands: &str, bytes: &[u8], words: &str) {
        let reply = self.ask(commands, bytes);
        assert!(matches!(&reply, Reply::Error(text) if text.contains(words)), "{reply:?}");
    }
}

#[test]
fn payloads_go_from_redis_to_skein_and_back() {
    let Some(redis) = filled_redis(&["--sanitize-dump-payload", "yes"], 15_000) else { return };
    let (cluster, source) = (Cluster::start(2), contents(redis.connect()));
    for (from, to) in
        [(&redis.address, &cluster.node("s0b").client), (&cluster.node("s1c").client, &redis.address)]
    {
        let (mut from, mut to) = (Binary::open(from), Binary::open(to));
        assert_eq!(to.ask("FLUSHALL", &[]), Reply::Ok);
        for (key, (_, minute, _)) in &source {
            let deadline_ms = if *minute > 0 { minute * 60_000 + 30_000 } else { 0 };
            assert_eq!(
                to.ask(&format!("RESTORE {key} {deadline_ms} $ ABSTTL"), &from.dump(key)),
                Reply::Ok,
                "{key}"
            );
        }
    }
    assert_has(cluster.connect("s0a"), &source);
    assert_has(redis.connect(), &source);
}

#[test]
fn options_blocks_and_scripts_get_the_replies_of_redis() {
    const COMMANDS: &str = "DUMP a, DUMP, DUMP a b, RESTORE a 0, RESTORE a 0 $, RESTORE a 0 $, TYPE a, TTL a, \
        RESTORE a 500000000 $ replace, PERSIST a, RESTORE a 4102444800000 $ REPLACE ABSTTL, EXPIRETIME a, \
        RESTORE a 0 $ ABSTTL REPLACE, TTL a, RESTORE a 1 $ ABSTTL, RESTORE a 1 $ ABSTTL REPLACE, EXISTS a, \
        RESTORE a 1 $ ABSTTL, EXISTS a, RESTORE b -1 $, RESTORE b x $, RESTORE b 0 $ NONSENSE, RESTORE b 0 $ IDLETIME, \
        RESTORE b 0 $ IDLETIME -1, RESTORE b 0 $ IDLETIME x, RESTORE b 0 $ FREQ 256, RESTORE b 0 $ FREQ -1, \
        RESTORE b 0 $ FREQ 1 IDLETIME 1, RESTORE b 0 $ IDLETIME 1 FREQ 1, RESTORE b 0 $ IDLETIME 5 IDLETIME 6, \
        RESTORE c 0 $ FREQ 255, HSET d f v; EXPIRE d 9999; RESTORE d 0 $ REPLACE, TYPE d, PERSIST d, RESTORE d 0 $, \
        EVAL return(redis.pcall('RESTORE',KEYS[1],0,ARGV[1])) 1 e $, EVAL return(redis.pcall('RESTORE',KEYS[1],0,ARGV[1])) 1 e $, \
        EVAL return(redis.call('RESTORE',KEYS[2],0,redis.call('DUMP',KEYS[1]))) 2 d f, TYPE f, \
        EVAL_RO return(redis.call('DUMP',KEYS[1])) 1 none, FLUSHALL";
    let Some(redis) = Redis::start_with(&[]) else { return };
    let cluster = Cluster::start(2);
    let (mut skein, mut model) = (Binary::open(&cluster.node("s0b").client), Binary::open(&redis.address));
    let (string, list) = (seal(b"\0\x01x".into(), 9), seal(b"\x01\x02\x01x\x01y".into(), 9));
    let bad = [vec![], list[1..].to_vec(), seal(b"\0\x01x".into(), 999), seal(b"\x01\x03\x01x".into(), 9)];
    for payload in [&string, &list].into_iter().chain(&bad) {
        for command in COMMANDS.split(", ") {
            assert_eq!(
                skein.ask(command, payload),
                model.ask(command, payload),
                "{command} with {payload:?}"
            );
        }
    }
    let block =
        "MULTI; RESTORE a 0 $; RPUSH a z; RESTORE b 0 $; DEL b; DUMP b; RESTORE b 0 $; LRANGE a 0 -1; EXEC";
    assert_eq!(skein.ask(block, &list), model.ask(block, &list));
    let dumped = Reply::Array(vec![Reply::String("z".into()), Reply::String(list.clone().into())]);
    assert_eq!(skein.ask("MULTI; RPOP a; DUMP a; EXEC", &[]), dumped);
    skein.fails_saying("MULTI; SET c 1; RESTORE a 0 $; EXEC", &list, "BUSYKEY");
    assert_eq!(skein.ask("GET c", &[]), Reply::Nil);
}

#[test]
fn a_payload_may_be_larger_than_a_value_but_its_value_must_fit() {
    let cluster = Cluster::start(1);
    let (mut skein, largest) = (Binary::open(&cluster.node("s0b").client), vec![0xfe; MAX_VALUE_BYTES]);
    skein.ask("SET string $; RPUSH list $ $ $ $ $ $ $", &largest);
    for key in ["string", "list"] {
        let payload = skein.dump(key);
        assert_eq!(skein.ask("RESTORE copy 0 $ REPLACE", &payload), Reply::Ok);
        assert!(skein.dump("copy") == payload);
        skein.fails_saying("SETEX copy 9 $", &payload, "value is too large");
    }
    let script = "EVAL return(redis.call('RESTORE','new',0,redis.call('DUMP','string'))) 0; STRLEN new";
    assert_eq!(skein.ask(script, &[]), Reply::Integer(MAX_VALUE_BYTES as i64));
    skein.fails_saying("RPUSH list $ $; DUMP list", &largest, "too much");
    skein.fails_saying("RESTORE a 0 $", &largest.repeat(9), "too large");
    skein.fails_saying(
        "RESTORE a 0 $",
        &seal([b"\0\x80\0\x10\0\x01!", &largest[..]].concat(), 9),
        "value is too large",
    );

    // A million empty elements. A script that ignores the error must not get to repeat the work for long.
    let absurd = seal([&b"\x01\x80\0\x0f\x42\x40"[..], &vec![0; 1_000_000]].concat(), 9);
    skein.fails_saying("RESTORE a 0 $", &absurd, "too much");
    skein.fails_saying(
        "EVAL while(1)do(redis.pcall)('RESTORE','a',0,ARGV[1])end 0 $",
        &absurd,
        "too expensive",
    );
    skein.fails_saying("RESTORE a 0 $", &seal(b"\x02\x02\x01x\x01x".into(), 9), "Bad data format");
    skein.fails_saying("RESTORE a 0 $", &seal(b"\x07\x01\0".into(), 9), "module");
    assert_eq!(skein.ask("EXISTS a", &[]), Reply::Integer(0));
}
