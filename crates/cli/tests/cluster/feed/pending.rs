//! Copies that are built from the feed of an `XGROUP RESTORE`.

use serde_json::Value;
use skein_cluster::Spec;
use skein_cluster::resp::{Connection, Reply};

use super::Lines;
use crate::harness::{Cluster, eventually, text};
use crate::redis::Redis;

fn start() -> Cluster {
    Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1)
}

#[track_caller]
fn call(connection: &mut Connection, command: &str) -> Reply {
    let mut reply = Reply::Null;
    eventually("an answer", || {
        reply = connection.call(command).unwrap();
        !reply.is_error("REFUSED")
    });
    assert!(!matches!(reply, Reply::Error(_)), "{command:.80}: {reply:?}");
    reply
}

/// The stream's length, whether it has a lifetime, and its pending entries without their ages.
fn state(connection: &mut Connection) -> (Reply, bool, Vec<Reply>) {
    let Reply::Array(rows) = call(connection, "XPENDING jobs g - + 99") else { panic!() };
    let timeless = |row| {
        let Reply::Array(mut row) = row else { panic!() };
        row.remove(2);
        row
    };
    let lasts = call(connection, "TTL jobs") == Reply::Integer(-1);
    (call(connection, "XLEN jobs"), lasts, rows.into_iter().flat_map(timeless).collect())
}

/// Runs each command on a new cluster, and its line of the feed on `copy`.
fn mirror(commands: &str, mut copy: Connection) {
    let source = start();
    let (mut feed, mut source) = (Lines::start(&source), source.connect("s0a"));
    for command in ["XGROUP CREATE jobs g 0 MKSTREAM"].into_iter().chain(commands.split(", ")) {
        call(&mut source, command);
        for change in feed.transaction().as_array().unwrap() {
            let words = [&change["op"], &change["key"]]
                .into_iter()
                .chain(change["args"].as_array().into_iter().flatten());
            call(&mut copy, &Vec::from_iter(words.filter_map(Value::as_str)).join(" "));
        }
        assert_eq!(state(&mut copy), state(&mut source), "after {command:.80}");
    }
}

const OF_DELETED: &str = "XADD jobs 2-0 a b, XADD jobs 3-0 a b, XADD jobs 4-0 a b, XDEL jobs 3-0, EXPIRE jobs 9999, \
    XGROUP RESTORE jobs g ann 2-0 5 1, XGROUP RESTORE jobs g bob 1-0 5 2 3-0 6 3 4-0 7 4, XGROUP RESTORE jobs g ann 3-0 8 5";

#[test]
fn a_redis_gets_the_deleted_entries_that_are_made_pending() {
    let Some(redis) = Redis::start_with(&[]) else { return };
    mirror(OF_DELETED, redis.connect());
}

fn large_entries() -> String {
    Vec::from_iter((10..19).map(|id| format!("XADD jobs {id}-0 a {}", "v".repeat(1_000_000)))).join(", ")
}

/// It is expected to fail. With `should_panic` it could not be skipped where Redis is missing.
#[test]
fn a_redis_gets_them_in_a_large_stream() {
    let Some(redis) = Redis::start_with(&[]) else {
        return crate::transactions::skip("a copy in Redis", "redis-server");
    };
    let commands =
        format!("XADD jobs 1-0 a b, {}, XDEL jobs 1-0, XGROUP RESTORE jobs g cy 1-0 1 1", large_entries());
    let run = std::panic::AssertUnwindSafe(|| mirror(&commands, redis.connect()));
    let failure = std::panic::catch_unwind(run).expect_err("the bug is fixed").downcast::<String>().unwrap();
    assert!(failure.contains("xgroup restore jobs"), "{failure}");
}

#[test]
fn a_skein_gets_them_in_a_stream_of_any_size_and_with_any_id() {
    let large = large_entries();
    let commands = format!(
        "{OF_DELETED}, XSETID jobs 4-0 ENTRIESADDED {}, XADD jobs 5-0 a b, XGROUP RESTORE jobs g cy 0-0 1 1 9-0 1 1, {large}, \
         XGROUP RESTORE jobs g cy 10-0 1 1 10-1 1 1",
        i64::MAX
    );
    let copy = start();
    mirror(&commands, copy.connect("s0a"));
}

#[test]
fn an_id_that_no_entry_had_leaves_no_deletion_in_the_copy() {
    let copy = start();
    mirror("XADD jobs 2-0 a b, XADD jobs 4-0 a b, XGROUP RESTORE jobs g ann 3-0 5 1", copy.connect("s0a"));
    let Reply::Array(info) = copy.ask("s0a", &["XINFO STREAM jobs"]) else { panic!() };
    assert!(info.windows(2).any(|pair| pair == [text("max-deleted-entry-id"), text("0-0")]), "{info:?}");
}
