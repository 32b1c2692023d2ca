//! Commands in three databases, which have the same names for their keys.

use skein_cluster::resp::{Connection, Reply};

use super::{DATA, Dealer, run, run_block};
use crate::harness::Cluster;
use crate::redis::Redis;

/// A `@` stands for a database.
const ACROSS: &str = "SELECT @, SELECT @, SELECT @, MOVE K @, MOVE K @, MOVE big @, COPY K K DB @, COPY K K DB @ REPLACE, MOVE K 16, MOVE K x, \
    COPY K K DB -1, DBSIZE, SCAN 0, SCAN 0 MATCH P, RPUSH l k1 a k2, SORT l BY nosort GET * GET *->f, BLPOP none l 0.002, \
    BRPOPLPUSH l m 0.002, RENAME m l, XADD x NOMKSTREAM 0-0 f v, XGROUP CREATE x g 0 MKSTREAM, XREADGROUP GROUP none c STREAMS x >, \
    EVAL return(redis.call('DEL',KEYS[1],'k1')) 1 K, EVAL return(#redis.call('KEYS',ARGV[1])) 0 P, \
    EVAL redis.call('SELECT',ARGV[1])return(redis.call('EXISTS',KEYS[1],'big')) 1 K @";
/// None of these can fail.
const IN_BLOCKS: &str = "SELECT @, SELECT @, SET K V, MGET K K, DEL K, EXISTS K K, TYPE K";

impl Dealer {
    fn in_databases(&mut self, templates: &str) -> String {
        self.command(templates).replace('@', &self.pick("0, 1, 15"))
    }
}

/// The database of the connection by `CLIENT INFO`, and the number of keys in each by `INFO`.
fn whereabouts(connection: &mut Connection) -> Vec<String> {
    let texts = connection.pipeline(&["CLIENT INFO", "INFO keyspace"]).unwrap();
    let text = |reply: Reply| if let Reply::Text(text) = reply { text } else { panic!("{reply:?}") };
    let words = String::from_iter(texts.into_iter().map(text));
    words.split([' ', ',', '\n']).filter(|word| word.starts_with("db")).map(Into::into).collect()
}

#[test]
fn commands_in_several_databases_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((_redis, mut redis)) = Redis::start(&cluster) else { return };
    let (mut skein, mut dealer, mut story) = (cluster.connect("s0b"), Dealer::new(), Vec::new());
    for _ in 0..3_000 {
        let roll = dealer.rng.u8(..200);
        if roll < 170 {
            let command = dealer.in_databases(match roll {
                0..2 => "FLUSHALL, FLUSHDB, FLUSHDB ASYNC, FLUSHDB, RESET",
                2..80 => ACROSS,
                _ => DATA,
            });
            assert_eq!(run(&mut skein, &command), run(&mut redis, &command), "{command}, after {story:#?}");
            story.push(command);
        } else {
            let mut block = Vec::from_iter((0..dealer.rng.u8(1..6)).map(|_| dealer.in_databases(IN_BLOCKS)));
            if roll >= 197 {
                block.insert(1, dealer.pick("FLUSHDB, FLUSHDB, FLUSHALL"));
            }
            assert_eq!(
                run_block(&mut skein, &block),
                run_block(&mut redis, &block),
                "{block:?}, after {story:#?}"
            );
            story.push(block.join("; "));
        }
        story.drain(..story.len().saturating_sub(40));
    }
    for command in ["SELECT 1", "SET a 1", "SELECT 0", "SET a 0", "SELECT 15"] {
        assert_eq!(run(&mut skein, command), run(&mut redis, command));
    }
    crate::harness::eventually("the same counts", || whereabouts(&mut skein) == whereabouts(&mut redis));
}
