//! The lifetimes of a hash's fields go through the feed, backups, restores, exports and imports.

use serde_json::json;
use skein_cluster::resp::Reply;

use super::*;
use crate::feed::Lines;
use crate::harness::skein;

const LATER_MS: i64 = 4_102_444_800_000;

/// A copy may shift a deadline by what its clocks differ.
fn assert_has_the_deadlines(cluster: &Cluster) {
    let minutes = |reply: &Reply| match *reply {
        Reply::Integer(ms @ 0..) => (ms - LATER_MS + 1_800_000).div_euclid(3_600_000),
        Reply::Integer(none) => none,
        _ => panic!("{reply:?}"),
    };
    let Reply::Array(times) = cluster.ask("s0a", &["HPEXPIRETIME holds FIELDS 4 sold long longer brief"])
    else {
        panic!()
    };
    assert_eq!(Vec::from_iter(times.iter().map(minutes)), [-1, 0, 1, -2]);
    assert_eq!(minutes(&cluster.ask("s0a", &["PEXPIRETIME holds"])), 2);
    assert_eq!(cluster.ask("s0a", &["DBSIZE"]), Reply::Integer(1));
}

#[test]
fn fields_keep_their_deadlines_and_the_feed_tells_when_they_end() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    let hour = |count: i64| LATER_MS + count * 3_600_000;
    let fields = String::from_iter((0..500).map(|number| format!(" {number:040} x")));
    cluster.ask(
        "s0a",
        &["HSET holds sold ann".into(), format!("HSETEX holds PXAT {} FIELDS 500{fields}", hour(9))],
    );
    succeeds(&mut place.backup(&cluster, ""));
    let mut feed = Lines::start(&cluster);
    let mut ops_of = |command: &str| {
        cluster.ask("s0a", &[command]);
        Vec::from_iter(
            feed.transaction().as_array().unwrap().iter().map(|it| it["op"].as_str().unwrap().to_owned()),
        )
    };
    assert_eq!(ops_of(&format!("HSETEX holds PXAT {} FIELDS 1 long 1", hour(0))), ["hset", "hpexpireat"]);
    assert_eq!(ops_of(&format!("HSETEX holds PXAT {} FIELDS 1 longer 1", hour(1))), ["hset", "hpexpireat"]);
    assert_eq!(ops_of("HINCRBY holds long 1"), ["hset", "hpexpireat"]);
    assert_eq!(ops_of(&format!("PEXPIREAT holds {}", hour(2))), ["pexpireat"]);
    assert_eq!(ops_of("HSETEX holds PX 50 FIELDS 1 brief 1"), ["hset", "hpexpireat"]);
    assert_eq!(
        feed.transaction(),
        json!([{"key": "holds", "op": "hdel", "args": ["brief"], "expired": true}])
    );
    assert_has_the_deadlines(&cluster);

    succeeds(&mut place.backup(&cluster, ""));
    assert_has_the_deadlines(&place.restore(3, ""));
    let (copy, file) = (Cluster::start(1), cluster.scratch.path().join("keys.json"));
    std::fs::write(&file, exported(&cluster, "")).unwrap();
    for source in [file.display().to_string(), format!("redis://{}", cluster.node("s0a").client)] {
        copy.ask("s0a", &["FLUSHALL"]);
        succeeds(skein(copy.local.dir(), "import").arg(source));
        assert_has_the_deadlines(&copy);
    }
}
