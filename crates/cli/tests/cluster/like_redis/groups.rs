//! Consumer groups: alone, in pipelines, in blocks and in scripts, through every node, in RESP2 and RESP3.
//!
//! Entries become idle only by `XCLAIM … IDLE`, in steps that are far longer than the test.

use super::collections::{HIDES_LAG, Pair, in_script};
use super::wire::{Wire, Words, words};
use super::{Dealer, Redis};
use crate::harness::Cluster;

const ROUNDS: u64 = 4_000;

/// Words in capitals after `$` are filled in as for plain streams.
const WORK: &str = "XADD $X $NEW-* $FIELDS, XADD $X $NEW-* $FIELDS, XADD $X $NEW-* $FIELDS, XADD $X $NEW-* $FIELDS, \
    XREADGROUP GROUP $G $WHO $READ STREAMS $X $FROM, XREADGROUP GROUP $G $WHO $READ STREAMS $X >, \
    XREADGROUP $READ group $G $WHO STREAMS $X $X $FROM $FROM, XACK $X $G $ID $ID $ID $ID, \
    XCLAIM $X $G $WHO $IDLE $ID $ID $ID $ID $ID $ID $CLAIM $CLAIM $CLAIM, XAUTOCLAIM $X $G $WHO $IDLE $BOUND, \
    XAUTOCLAIM $X $G $WHO $IDLE $BOUND COUNT $N JUSTID, XPENDING $X $G, XPENDING $X $G $BOUND $BOUND $I, \
    XPENDING $X $G IDLE $IDLE - + 99 $WHO, XPENDING $X $G IDLE $IDLE - + $N, XINFO GROUPS $X, XINFO CONSUMERS $X $G, \
    XINFO STREAM $X, XINFO STREAM $X FULL $COUNT, XGROUP CREATE $X $G $AFTER $READS";
const UPHEAVALS: &str = "XGROUP CREATE $X $G $AFTER MKSTREAM $READS, XGROUP SETID $X $G $AFTER $READS, XGROUP DESTROY $X $G, \
    XGROUP CREATECONSUMER $X $G $WHO, XGROUP DELCONSUMER $X $G $WHO, XDEL $X $ID $ID $ID $ID, XDEL $X $ID, XTRIM $X $TRIM, \
    XTRIM $X MAXLEN $N, XSETID $X $NEW-6, DEL $X, RENAME $X $X, COPY $X $X REPLACE, SET t text";
/// They run in order, and each has at most one error.
const EDGES: &str = "XGROUP, XGROUP BAD, XGROUP HELP x, XGROUP CREATE u g, XGROUP CREATE u g 0, XGROUP CREATE u g x MKSTREAM, \
    XGROUP DESTROY u g, XACK u g 1, XPENDING u g, XINFO CONSUMERS u g, XINFO GROUPS u, XGROUP CREATE u g $ MKSTREAM, XINFO GROUPS u, \
    XGROUP CREATE u g 0, XGROUP CREATE u h -, XGROUP CREATE u h 0 BAD, XGROUP create u h 0 ENTRIESREAD, XGROUP CREATE u h 0 ENTRIESREAD x, \
    XGROUP CREATE u h 0 ENTRIESREAD -2, XGROUP CREATE u h 0 MKSTREAM MKSTREAM MKSTREAM MKSTREAM, XGROUP SETID u g 0 MKSTREAM, \
    XGROUP SETID u h 0, XGROUP SETID u g x, XGROUP SETID u g +, XADD u 5 f v, XREADGROUP GROUP g c STREAMS u >, XGROUP SETID u g -, \
    XGROUP DESTROY u g h, XGROUP CREATECONSUMER u h c, XGROUP DELCONSUMER u g, XREADGROUP COUNT 1 NOACK STREAMS u >, \
    XREADGROUP GROUP g c STREAMS u $, XREADGROUP GROUP g c STREAMS u +, XREADGROUP GROUP g c STREAMS u u >, XREADGROUP GROUP g c BAD u >, \
    XREADGROUP GROUP g c STREAMS u none > >, XREADGROUP GROUP h c BLOCK 0 STREAMS u >, XREADGROUP GROUP g c BLOCK -1 STREAMS u >, \
    XREADGROUP GROUP g c BLOCK 0 STREAMS u 0, XREADGROUP GROUP g c BLOCK 0 STREAMS u >, XREADGROUP GROUP g d BLOCK 2 STREAMS u >, \
    XINFO CONSUMERS u g, XINFO CONSUMERS u, XACK u g 5 x, XACK u g, XPENDING u g -, XPENDING u g - + x, XPENDING u g x + 1, \
    XPENDING u g - (0-0 1, XPENDING u g IDLE x - + 1, XPENDING u g IDLE 1 - +, XPENDING u g - + 1 c x, XPENDING u g - + 1 c x x x, \
    XCLAIM u g c x 5, XCLAIM u g c 0 x, XCLAIM u g c 0 5 IDLE, XCLAIM u g c 0 5 IDLE x, XCLAIM u g c 0 5 TIME x, \
    XCLAIM u g c 0 5 RETRYCOUNT x, XCLAIM u g c 0 5 LASTID x, XCLAIM u g c 0 FORCE, XCLAIM u g d 0 5 5, XCLAIM u h c 0 5, \
    XAUTOCLAIM u g c x 0, XAUTOCLAIM u g c 0 x, XAUTOCLAIM u g c 0 0 COUNT 0, XAUTOCLAIM u g c 0 0 COUNT 8070450532247928833, \
    XAUTOCLAIM u g c 0 0 COUNT, XAUTOCLAIM u g c 0 +, XDEL u 5, XREADGROUP GROUP g d STREAMS u 0, XINFO STREAM u FULL, \
    XAUTOCLAIM u g c 999999 0, COMMAND GETKEYS XREADGROUP GROUP g c STREAMS a b 0 0, COMMAND GETKEYS XGROUP DESTROY a g";

fn compare_edges(skein: &mut Wire, redis: &mut Wire, edges: &str) {
    let edges = ["DEL u"].into_iter().chain(edges.split(", "));
    Pair { skein, redis, recent: &[] }.pipeline(&Vec::from_iter(edges.map(words)));
}

#[test]
fn consumer_groups_get_the_replies_that_redis_gives() {
    let without_removals = |templates: &str| {
        Vec::from_iter(templates.split(", ").filter(|it| !it.starts_with("XTRIM") && !it.starts_with("XDEL")))
            .join(", ")
    };
    compare(&without_removals(WORK), &without_removals(UPHEAVALS));
}

/// Redis 7.0 has the lag wrong once a stream's first entries have been trimmed or deleted.
#[test]
fn and_so_they_do_with_removals_but_for_their_lag() {
    HIDES_LAG.set(true);
    compare(WORK, UPHEAVALS);
}

fn compare(work: &str, upheavals: &str) {
    let cluster = Cluster::start(3);
    let Some((redis, _)) = Redis::start(&cluster) else { return };
    let (mut dealer, mut recent) = (Dealer::new(), Vec::new());
    let mut wires = Vec::from_iter(cluster.ids().into_iter().flat_map(|id| {
        [2, 3].map(|protocol| [&cluster.node(id).client, &redis.address].map(|at| Wire::open(at, protocol)))
    }));
    for ([skein, redis], protocol) in wires.iter_mut().zip([2, 3]) {
        // After a write that is refused for having waited, `BLOCK 0` would never end. So the first pass has a timeout.
        compare_edges(skein, redis, &EDGES.replace("BLOCK 0", "BLOCK 1000"));
        let mut load = Wire::open(&cluster.node(cluster.ids()[0]).client, protocol);
        compare_edges(&mut load, redis, EDGES);
    }
    if !HIDES_LAG.get() {
        // The edge cases have removed an entry of `u`. This deletes the stream first.
        let [skein, redis] = &mut wires[0];
        compare_edges(skein, redis, "EXISTS u");
    }
    for round in 0..ROUNDS {
        let chosen = dealer.rng.usize(..wires.len());
        let [skein, redis] = &mut wires[chosen];
        let mut pair = Pair { skein, redis, recent: &recent };
        let commands: [Words; 3] = std::array::from_fn(|_| {
            let templates = if dealer.rng.u8(..25) == 0 { upheavals } else { work };
            words(&dealer.stream_command(templates, round))
        });
        match dealer.rng.u8(..4) {
            0 => pair.block(&commands),
            1 => pair.pipeline(&commands.each_ref().map(|command| in_script(command, chosen % 2))),
            _ => pair.pipeline(&commands),
        }
        recent.extend(commands);
        recent.drain(..recent.len().saturating_sub(20));
    }
}
