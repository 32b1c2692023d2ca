//! Adding and removing shards.

use skein_data::{Answer, Condition, Op, Output, Rejection, RosterChange, SLOTS};
use skein_protocol::{MoveOrder, Settings};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

#[test]
fn a_watch_notices_a_flush_from_before_its_keys_shard_was_added() -> TestResult {
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1], ..settings(1) })?;
    let [Output::Version(watched)] = cluster.call("s0a", "watch x0")?[..] else {
        return Err("no watch".into());
    };
    cluster.call("s0a", "set x0 a")?;
    cluster.call("s0a", "flush")?;
    cluster.world.change_roster(node("s0a")?, RosterChange::Add(1, vec!["s1".into()]));
    cluster.run(500 * DELAY_US)?;
    cluster
        .world
        .move_slots(node("s0a")?, MoveOrder { first: 0, last: SLOTS - 1, to: 1, bytes_per_s: u64::MAX });
    cluster.run_until("s0a", "ends its order: Ok")?;

    let mut guarded = cluster.transaction(None, "get x0, set y0 b")?;
    guarded.steps[0].op = Op::Guard(Condition::Unchanged(watched));
    let ticket = cluster.world.submit(node("s0b")?, guarded).ok_or("it is down")?;
    cluster.run(100 * DELAY_US)?;
    let reply = cluster.world.reply(ticket);
    ensure(matches!(reply, Some(Ok(Answer::Rejected(Rejection::Conflict)))), reply)
}

#[test]
fn no_seed_with_resizing_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let run = |number| skein_sim::run(skein_sim::seed_with_resizing(number));
    assert_eq!(skein_sim::sweep(0..2_000, jobs.try_into().unwrap(), run, |_| {}).failures, []);
}
