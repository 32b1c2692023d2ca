//! Damaged payloads with right checksums, and what commands make of the values that `RESTORE` accepts.

#[path = "../../../../rdb/tests/rdb/mutate.rs"]
mod mutate;

use fastrand::Rng;
use skein_client::Reply;
use skein_rdb::payload::seal;

use super::store::Store;
use crate::feed::Lines;

const FILL: &str = "XADD k 1-1 a b, XADD k 2-2 a c, XADD k 3-3 d e f g, XADD k 4-4 a b, XGROUP CREATE k g 0, XGROUP CREATE k h $, \
    XREADGROUP GROUP g c COUNT 2 STREAMS k >, XREADGROUP GROUP g d COUNT 1 STREAMS k >, XDEL k 2-2, XGROUP CREATE empty g 0 MKSTREAM, \
    ZADD ranks 1 a -2.5 b, HSET user a 1 b 2";

const USES: &str = "XINFO STREAM ? FULL, XINFO GROUPS ?, XINFO CONSUMERS ? g, XPENDING ? g, XPENDING ? g IDLE 1 - + 9, XREVRANGE ? + -, \
    XREADGROUP GROUP g c STREAMS ? 0, XREADGROUP GROUP g c STREAMS ? >, XREADGROUP GROUP h c STREAMS ? >, XAUTOCLAIM ? g e 0 0, \
    XCLAIM ? g c 0 1-1 3-3 FORCE, XADD ? * a b, XADD ? 4-* a b, XTRIM ? MAXLEN 1, XTRIM ? MINID ~ 3, XDEL ? 4-4, XACK ? g 1-1, \
    XGROUP DELCONSUMER ? g c, XGROUP SETID ? g $, XREAD STREAMS ? 0, COPY ? copy REPLACE, MEMORY USAGE ?, ZINCRBY ? 1 a, HINCRBY ? a 1";

#[test]
fn whatever_restore_accepts_can_be_used_dumped_and_exported() {
    let store = Store::start();
    // The nodes then work out each change for the feed too.
    Lines::start(&store.cluster).stop();
    FILL.split(", ").for_each(|words| _ = store.run(words, &[]));
    let dump = |key: &[u8]| store.run("DUMP", &[key]).into_value().unwrap().unwrap();
    let payloads = ["k", "k", "k", "k", "empty", "ranks", "user"].map(|key| dump(key.as_bytes()));
    let (mut uses, mut accepted) = (Vec::from_iter(USES.split(", ")), 0);
    for seed in 0..std::env::var("SEEDS").map_or(400, |count| count.parse().unwrap()) {
        let (rng, key) = (&mut Rng::with_seed(seed), seed.to_string().into_bytes());
        let mut body = rng.choice(&payloads).unwrap().to_vec();
        body.truncate(body.len() - 10);
        mutate::mutate(&mut body, rng);
        if store.try_run("RESTORE ? 0", &[&key, &seal(body, 10)]).is_ok() {
            accepted += 1;
            rng.shuffle(&mut uses);
            uses[..8].iter().for_each(|words| _ = store.try_run(words, &[&key]));
            assert_eq!(store.run("RESTORE again 0 ? REPLACE", &[&dump(&key)]), Reply::Ok);
        }
    }
    assert!(accepted > 20, "{accepted}");
    store.copy();
}
