//! Blocking commands, with timeouts that are too short for anything to arrive.

use super::collections::{Pair, in_script};
use super::wire::{Wire, words};
use super::{Dealer, run};
use crate::harness::Cluster;
use crate::redis::Redis;

const COMMANDS: &str = "RPUSH $L $E $E, LPUSH $L $E $E, RPUSH $L $E, ZADD $Z $F $E $F $E, ZADD $Z $F $E $F $E, ZADD $Z $F $E, \
    BLPOP $L 0.002, BRPOP $L $L $L 0.002, BLMOVE $L $L $SIDE $SIDE 0.002, BRPOPLPUSH $L $L 0.002, BLMPOP 0.002 1 $L $SIDE, \
    BLMPOP 0.002 2 $L $L $SIDE COUNT 3, BZPOPMIN $Z 0.002, BZPOPMAX $Z $Z 0.002, BZMPOP 0.002 1 $Z MIN, BZMPOP 0.002 2 $Z $Z MAX COUNT 3";
const OTHERS: &str = "BLPOP none x, BLPOP none -1, BLPOP none, BLMOVE none none UP LEFT 0, BRPOPLPUSH none none -1, BLMPOP 0 0 none LEFT, \
    BLMPOP x 1 none LEFT, BZMPOP 0 1 none LEFT, BZMPOP 0 1 none MIN COUNT 0, XREAD BLOCK 2 STREAMS none $, XADD log 1 f v, \
    XREAD BLOCK 2 STREAMS none log $ 0, XREAD BLOCK 2 STREAMS log 1, COMMAND GETKEYS BLPOP a b 0, COMMAND GETKEYS BZMPOP 0 2 a b MIN";

#[test]
fn blocking_commands_get_the_replies_that_redis_gives() {
    compare(OTHERS, COMMANDS);
}

/// Sends each of the `fixed` commands, and then random ones, in both protocols.
pub fn compare(fixed: &str, templates: &str) {
    let cluster = Cluster::start(3);
    let Some((redis, _)) = Redis::start(&cluster) else { return };
    let (mut dealer, mut recent) = (Dealer::new(), Vec::new());
    for protocol in [2, 3] {
        let [skein, redis] =
            &mut [&cluster.node("s0b").client, &redis.address].map(|address| Wire::open(address, protocol));
        Pair { skein, redis, recent: &[] }.pipeline(&Vec::from_iter(fixed.split(", ").map(words)));
        // Redis looks at its timeouts only this often in a second.
        redis.call(&words("CONFIG SET hz 500"));
        for _ in 0..300 {
            let commands = Vec::from_iter(
                (0..dealer.rng.u8(1..4)).map(|_| words(&dealer.collection_command(templates))),
            );
            let mut pair = Pair { skein, redis, recent: &recent[recent.len().saturating_sub(20)..] };
            match dealer.rng.u8(..4) {
                0 => pair.block(&commands),
                // The others are allowed in scripts only from Redis 7.2 on.
                1 if commands.iter().all(|it| !it[0].starts_with('B') || it[0].ends_with("MPOP")) => pair
                    .pipeline(&Vec::from_iter(
                        commands.iter().map(|it| in_script(it, usize::from(protocol) - 2)),
                    )),
                _ => pair.pipeline(&commands),
            }
            recent.extend(commands);
        }
    }
}

/// They share rounds here. A blocking command waits through a refusal, and none of these finds its keys empty.
#[test]
fn pipelines_of_equal_pops_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((_redis, mut redis)) = Redis::start(&cluster) else { return };
    let mut skein = cluster.connect("s0b");
    let each = |text: &dyn Fn(u32) -> String| String::from_iter((0..21).map(text));
    let (list, scored) = (each(&|n| format!(" e{n}")), each(&|n| format!(" {n} e{n}")));
    for (fill, pop) in [
        (format!("RPUSH K{list}"), "BLPOP none a b 0"),
        (format!("RPUSH K{list}"), "BLMPOP 0 2 a b RIGHT COUNT 2"),
        (format!("ZADD K{scored}"), "BZPOPMAX a b 0"),
        (format!("ZADD K{scored}"), "BZMPOP 0 2 a b MIN COUNT 2"),
    ] {
        let [ours, theirs] = [&mut skein, &mut redis].map(|server| {
            for command in ["DEL a b".into(), fill.replace('K', "a"), fill.replace('K', "b")] {
                run(server, &command);
            }
            server.pipeline(&vec![pop.to_owned(); 22]).unwrap()
        });
        assert_eq!(ours, theirs, "{pop}");
    }
}
