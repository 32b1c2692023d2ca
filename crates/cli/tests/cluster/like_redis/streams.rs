//! Streams: alone, in pipelines, in blocks and in scripts, through every node, in RESP2 and RESP3.
//!
//! All ids are far in the future, so that `*` gives the same one on both servers.

use super::collections::{Pair, in_script};
use super::wire::{Wire, Words, words};
use super::{Dealer, Redis};
use crate::harness::Cluster;

const ROUNDS: u64 = 3_000;
const FIRST_MS: u64 = 90_000_000_000_000;

/// Words in capitals after `$` are filled in by [`Dealer::stream_word`].
const ADDS: &str = "XADD $X $NEW $FIELDS, XADD $X $NEW-* $FIELDS, XADD $X $NEW-$N $FIELDS, XADD $X NOMKSTREAM * $FIELDS, \
    XADD $X nomkstream $NEW-* $FIELDS";
const OTHERS: &str = "XLEN $X, XRANGE $X $BOUND $BOUND $COUNT, XREVRANGE $X $BOUND $BOUND $COUNT, XRANGE $X - + $COUNT, \
    XDEL $X $ID, XDEL $X $ID $ID $ID $ID $ID $ID $ID $ID, XREAD $COUNT STREAMS $X $AFTER, \
    XREAD $COUNT streams $X $X $X $AFTER $AFTER $AFTER, XINFO STREAM $X, XINFO STREAM $X FULL $COUNT, XINFO GROUPS $X, \
    XSETID $X $NEW-6, XSETID $X $NEW-9 ENTRIESADDED $LEN MAXDELETEDID $ID, XADD $X $ID $FIELDS, TYPE $X, TTL $X";
const REMOVALS: &str = "XTRIM $X $TRIM, XTRIM $X $TRIM, XADD $X $TRIM $NEW-* $FIELDS, XADD $X $TRIM NOMKSTREAM * $FIELDS, \
    XTRIM $X MAXLEN ~ 0, XTRIM $X MAXLEN 0, DEL $X, EXPIRE $X $TIME, RENAME $X $X, COPY $X $X REPLACE, COPY $X $X REPLACE, \
    SET t text, RPUSH $X element, GET $X, HGETALL $X, SINTER $X";
/// They run in order. Trimming with `~` is the same as in Redis only while entries are small and none has been deleted.
const EDGES: &str = "XTRIM u MAXLEN ~ 555, XTRIM u MAXLEN ~ 0 LIMIT 99, XADD u MAXLEN ~ 1 LIMIT 250 7-* f v, XLEN u, \
    XTRIM u MINID ~ 7-742 LIMIT 0, XREAD BLOCK 0 COUNT 2 STREAMS u 0, XTRIM u MINID ~ 8, EXISTS u, XINFO STREAM u, XADD u 7-5 f v, \
    XRANGE u - + COUNT 0, RENAME u h, XADD h 7-* f v, XADD h 7-18446744073709551615 f v, XADD h 6-* f v, \
    XADD h 18446744073709551614-18446744073709551615 f v, XADD h * f v, XADD h 18446744073709551615-18446744073709551615 f v, \
    XADD h * f v, XADD h 1 f v, XREAD STREAMS h 18446744073709551615-18446744073709551615, XRANGE h (7 +, XREVRANGE h (8 007, DEL h, \
    XADD h 0-* f v, XADD h MAXLEN 0 5 f v, XSETID h 3, XADD h 4 f v f w, XSETID h 3, XDEL h 4, SCAN 0 MATCH h TYPE stream COUNT 999, DEL h";
/// Each has at most one error, for the key `none` never exists.
const MISTAKES: &str = "XADD none 0-0 f v, XADD none 0 f v, XADD none x f v, XADD none - f v, XADD none + f v, XADD none 1-2-* f v, \
    XADD none 1- f v, XADD none -* f v, XADD none *-1 f v, XADD none 18446744073709551616 f v, XADD none * f, XADD none * f v g, \
    XADD none MAXLEN 1 *, XADD none MAXLEN ~ 1, XADD none MAXLEN -1 * f v, XADD none MAXLEN x * f v, XADD none MAXLEN ~ * f v, \
    XADD none MINID x * f v, XADD none MAXLEN 1 MINID 1 * f v, XADD none LIMIT 1 * f v, XADD none LIMIT 0 * f v, \
    XADD none MAXLEN 1 LIMIT 1 * f v, XADD none MAXLEN ~ 1 LIMIT -1 * f v, XADD none NOMKSTREAM * f v, XTRIM none MAXLEN, \
    XTRIM none MAXLEN ~, XTRIM none BAD 1, XTRIM none LIMIT 1, XTRIM none LIMIT 0, XTRIM none MAXLEN 1 NOMKSTREAM, \
    XTRIM none MINID = 1 LIMIT 0, XTRIM none MINID +, XRANGE none x +, XRANGE none (- +, XRANGE none - (+, XRANGE none ( +, \
    XRANGE none - (0-0, XRANGE none (18446744073709551615-18446744073709551615 +, XRANGE none 1-* +, XRANGE none - + COUNT, \
    XRANGE none - + COUNT x, XRANGE none - + COUNT 0, XREVRANGE none + - BAD 1, XLEN, XDEL none, XREAD STREAMS none, \
    XREAD COUNT 1 STREAMS, XREAD STREAMS none none 0, XREAD STREAMS none x, XREAD STREAMS none -, XREAD STREAMS none >, \
    XREAD COUNT x STREAMS none 0, XREAD BLOCK x STREAMS none 0, XREAD BLOCK -1 STREAMS none 0, XREAD GROUP g c STREAMS none 0, \
    XREAD NOACK STREAMS none 0, XREAD COUNT 1 COUNT 2, XSETID none 1, XSETID none x, XSETID none 1 ENTRIESADDED -1, \
    XSETID none 1 MAXDELETEDID 2, XSETID none 1 ENTRIESADDED, XINFO, XINFO STREAM, XINFO STREAM none, XINFO BAD none, \
    XINFO GROUPS none x, COMMAND GETKEYS XREAD COUNT 1 STREAMS a b 0 0, COMMAND GETKEYS XINFO STREAM a, COMMAND GETKEYS XADD a * f v";

impl Dealer {
    pub(super) fn stream_command(&mut self, templates: &str, round: u64) -> String {
        let template = self.pick(templates);
        let mut pieces = template.split('$');
        let mut filled = pieces.next().unwrap().to_owned();
        for piece in pieces {
            let rest = piece.trim_start_matches(char::is_uppercase);
            filled += &self.stream_word(&piece[..piece.len() - rest.len()], round);
            filled += rest;
        }
        Vec::from_iter(filled.split_whitespace()).join(" ")
    }

    fn stream_word(&mut self, name: &str, round: u64) -> String {
        let now_ms = FIRST_MS + round / 4;
        let templates = match name {
            "" => return "$".to_owned(),
            "NEW" => return now_ms.to_string(),
            "OLD" => return (now_ms - self.rng.u64(..10).pow(2)).to_string(),
            "LEN" => return self.rng.u32(..200).to_string(),
            "X" if self.rng.u8(..25) == 0 => "t, u",
            "X" => "x1, x2, {h}v",
            "G" => "g, g, g, h",
            "WHO" => "ann, bob, cy",
            "IDLE" => "0, 0, -1, 150000000, 250000000",
            "CLAIM" => {
                "FORCE, justid, IDLE 100000000, IDLE 300000000, IDLE -5, TIME 99999999999999, RETRYCOUNT $N, LASTID $ID, , "
            }
            "READ" => "COUNT $N, COUNT $N, COUNT 1 NOACK, ",
            "FROM" => ">, >, >, 0, $ID",
            "READS" => "ENTRIESREAD $LEN, ENTRIESREAD -1, , ",
            "ID" => "$OLD, $OLD-0, $OLD-1, $OLD-$N",
            "BOUND" => "$ID, $ID, ($ID, -, +",
            "AFTER" => "$ID, $ID, $NEW, 0, $",
            "FIELDS" => "f $E, $E $E, f $E g $E f $E",
            "COUNT" => "COUNT $N, count $I, ",
            "TRIM" => "MAXLEN $LEN, maxlen = $LEN, MINID $ID, MINID = $ID",
            _ => return self.collection_word(name),
        };
        self.stream_command(templates, round)
    }
}

#[test]
fn streams_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((redis, _)) = Redis::start(&cluster) else { return };
    let (mut dealer, mut recent) = (Dealer::new(), Vec::new());
    let mut wires = Vec::from_iter(cluster.ids().into_iter().flat_map(|id| {
        [2, 3].map(|protocol| [&cluster.node(id).client, &redis.address].map(|at| Wire::open(at, protocol)))
    }));
    let fixed = ["XADD u 7-* f v"; 1_000]
        .into_iter()
        .chain([EDGES, MISTAKES].into_iter().flat_map(|all| all.split(", ")));
    let [skein, redis] = &mut wires[0];
    Pair { skein, redis, recent: &[] }.pipeline(&Vec::from_iter(fixed.map(words)));
    for round in 0..ROUNDS {
        let chosen = dealer.rng.usize(..wires.len());
        let [skein, redis] = &mut wires[chosen];
        let mut pair = Pair { skein, redis, recent: &recent };
        let commands: [Words; 3] = std::array::from_fn(|_| {
            let templates = match dealer.rng.u8(..40) {
                0 => REMOVALS,
                1..20 => ADDS,
                _ => OTHERS,
            };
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
