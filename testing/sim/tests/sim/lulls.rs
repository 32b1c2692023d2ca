//! A store saves a burst of writes in the lull that follows it. These tests run the real log and store.

use std::collections::BTreeSet;

use skein_data::{Key, Op, Step, Transaction};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;
const VALUE_BYTES: usize = 256 << 10;

/// The protocol itself asks for no checkpoint in these tests.
fn start() -> TestResult<TestCluster> {
    let mut settings = settings(1);
    settings.limits.checkpoint_bytes = 128 << 20;
    TestCluster::with_storage(settings, 0)
}

fn write(cluster: &mut TestCluster, count: usize, bytes: usize) -> TestResult {
    let request = format!("set a0 {}", "x".repeat(bytes));
    (0..count).try_for_each(|_| cluster.ask("s0a", &request).and_then(|_| cluster.run(100 * MS)))
}

fn write_rows(cluster: &mut TestCluster, thousands: usize) -> TestResult {
    let step =
        |position| Step { position, key: Key::data(format!("row{position}")), op: Op::Set("x".into()) };
    (0..thousands).try_for_each(|_| {
        cluster
            .world
            .submit(node("s0a")?, Transaction { steps: (0..1_000).map(step).collect(), token: None });
        cluster.run(100 * MS)
    })
}

/// Where each replica's log begins, which is at its last checkpoint.
fn bases(cluster: &TestCluster) -> TestResult<Vec<u64>> {
    let base = |name| Ok(cluster.world.status(node(name)?).ok_or("it is down")?.log_base_index);
    ["s0a", "s0b", "s0c"].into_iter().map(base).collect()
}

#[test]
fn only_a_lull_after_many_writes_brings_a_checkpoint() -> TestResult {
    let cluster = &mut start()?;
    write_rows(cluster, 45)?;
    cluster.run(3_000 * MS)?;
    write_rows(cluster, 10)?;
    write(cluster, 20, 1)?;
    ensure(bases(cluster)? == [0; 3], bases(cluster)?)?;
    cluster.run(1_000 * MS)?;
    ensure(!bases(cluster)?.contains(&0), bases(cluster)?)
}

#[test]
fn after_a_lull_each_store_takes_one_checkpoint_at_a_time_of_its_own() -> TestResult {
    let cluster = &mut start()?;
    write_rows(cluster, 55)?;
    cluster.run(1_000 * MS)?;
    let in_lull = bases(cluster)?;
    write(cluster, 140, VALUE_BYTES)?;
    let next = bases(cluster)?;
    let are_spread = BTreeSet::from_iter(&next).len() > 1 && next.iter().min() > in_lull.iter().max();
    ensure(are_spread, (in_lull, &next))?;
    write(cluster, 140, VALUE_BYTES)?;
    ensure(bases(cluster)? == next, bases(cluster)?)
}
