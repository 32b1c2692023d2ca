//! HyperLogLogs, and options that Redis 7.0 lacks. They are compared with Valkey.

use skein_cluster::resp::{Connection, Reply};

use super::{Dealer, Redis, run};
use crate::harness::{Cluster, skein, succeeds};

const COMMANDS: &str = "PFADD K, PFADD K V G, PFADD K G L, PFADD K MANY, PFADD K MANY, PFCOUNT K, PFCOUNT K K K, PFMERGE K, PFMERGE K K K, \
    DEL K K, SET K V, HSET K F V, EXPIRE K S, TTL K, TYPE K, ZADD z 1.5 G -3 G 70 G, ZREM z G, ZRANK z G WITHSCORE, ZREVRANK z G withscore, \
    ZRANK K F WITHSCORE, ZRANK z G BAD, ZRANK z G WITHSCORE BAD, HSET big G L G L G L, HSCAN big 0 NOVALUES, HSCAN K 0 NOVALUES, \
    HSCAN big 0 MATCH P NOVALUES COUNT 3, HSCAN big 0 MATCH NOVALUES";

/// A scan's names may come in any order, and an error need only have the same code.
fn reply_to(connection: &mut Connection, command: &str) -> Reply {
    match run(connection, &command.replace("HSCAN", "hSCAN")) {
        Reply::Array(mut names) if command.starts_with("HSCAN") => {
            names.sort_by_key(|name| format!("{name:?}"));
            Reply::Array(names)
        }
        Reply::Error(text) if !command.starts_with("PF") => Reply::Error(text[..3].into()),
        other => other,
    }
}

#[test]
fn hyperloglogs_and_newer_options_get_the_replies_that_valkey_gives() {
    let Some(server) = Redis::start_valkey(&[]) else { return };
    let (cluster, mut dealer) = (Cluster::start(3), Dealer::new());
    let (mut ours, mut theirs) = (cluster.connect("s0b"), server.connect());
    for round in 0..3_000 {
        let count = [3, 300, 3_000][round % 7 % 3];
        let many = Vec::from_iter((0..count).map(|_| dealer.rng.u32(..).to_string())).join(" ");
        let mut command = dealer.command(COMMANDS).replace("MANY", &many);
        if round % 4 == 0 && !command.contains("SCAN") && !command.starts_with("TTL") {
            command = format!("EVAL return(redis.call(unpack(ARGV))) 0 {command}");
        }
        assert_eq!(
            reply_to(&mut ours, &command),
            reply_to(&mut theirs, &command),
            "{command:.200} in round {round}"
        );
    }
}

#[test]
fn hyperloglogs_go_from_valkey_to_skein_and_back() {
    let Some(server) = Redis::start_valkey(&[]) else { return };
    let (cluster, sizes) = (Cluster::start(2), [0, 5, 900, 4_000]);
    let (mut ours, mut theirs) = (cluster.connect("s0b"), server.connect());
    let add = |size, prefix| {
        format!("PFADD {size}{}", String::from_iter((0..size).map(|n| format!(" {prefix}{n}"))))
    };
    sizes.iter().for_each(|&size| _ = run(&mut theirs, &add(size, "old")));
    succeeds(skein(cluster.local.dir(), "import").arg(server.save()));
    for size in sizes {
        assert_eq!(run(&mut ours, &add(size, "new")), run(&mut theirs, &add(size, "new")));
        let as_numbers = "return(table.concat({redis.call('GET',ARGV[1]):byte(ARGV[2],ARGV[2]+999)},','))";
        for first in (1..13_000).step_by(1_000) {
            let Reply::Text(bytes) = run(&mut ours, &format!("EVAL {as_numbers} 0 {size} {first}")) else {
                panic!()
            };
            let append = "for_n_in_ARGV[1]:gmatch('%d+')_do_redis.call('APPEND',KEYS[1],string.char(n))_end"
                .replace('_', "\t");
            run(&mut theirs, &format!("EVAL {append} 1 copy{size} ,{bytes}"));
        }
        let count = run(&mut theirs, &format!("PFCOUNT {size}"));
        assert_eq!(run(&mut ours, &format!("PFCOUNT {size}")), count);
        assert_eq!(run(&mut theirs, &format!("PFCOUNT copy{size}")), count);
    }
}
