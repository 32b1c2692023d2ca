//! The store's row cache is asked first, so it must follow every write. These tests run the real log and store.

use std::collections::BTreeSet;

use skein_data::{Answer, Output};
use skein_sim::world::Conditions;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;

/// Runs a request, and waits until it has reached the tables, so that neither the overlay nor a memtable has its writes.
fn run_and_save(cluster: &mut TestCluster, request: &str) -> TestResult<Vec<Output>> {
    let ticket = cluster.ask("s0a", request)?;
    cluster.run(200 * MS)?;
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.request_checkpoint(node(name)?);
    }
    cluster.run(200 * MS)?;
    match cluster.world.reply(ticket) {
        Some(Ok(Answer::Committed(outputs))) => {
            Ok(outputs.iter().map(|(_, output)| output.clone()).collect())
        }
        other => Err(format!("{request}: {other:?}").into()),
    }
}

/// Has the leader read a key from a table, then makes the `change`, and reads the key again.
fn expect_after(change: &str, expected: &Output) -> TestResult {
    // Each node draws its memory, and some have none for a cache.
    (0..8).try_for_each(|seed| {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        for request in ["set a0 old", "get a0", change] {
            run_and_save(&mut cluster, request)?;
            // The overlay keeps a write for a few blocks after the store has it.
            for _ in 0..6 {
                run_and_save(&mut cluster, "set b0 other")?;
            }
        }
        let found = run_and_save(&mut cluster, "get a0")?;
        ensure(found == [expected.clone()], found)
    })
}

#[test]
fn a_cached_row_follows_a_write() -> TestResult {
    ["new", "too-long-for-the-room-of-the-old-value"]
        .into_iter()
        .try_for_each(|value| expect_after(&format!("set a0 {value}"), &Output::String(value.into())))
}

#[test]
fn a_cached_row_does_not_outlast_a_flush() -> TestResult {
    expect_after("flush", &Output::Nil)
}

#[test]
fn a_row_that_was_cached_as_it_was_written_follows_later_writes() -> TestResult {
    let changes = [("set a0 new", Output::String("new".into())), ("flush", Output::Nil)];
    (0..4).flat_map(|seed| changes.iter().map(move |it| (seed, it))).try_for_each(
        |(seed, (change, expected))| {
            let conditions = Conditions::exact(MS).with_large_caches();
            let mut cluster = TestCluster::with_storage_under(settings(1), conditions, seed)?;
            for request in ["set a0 old", change].into_iter().chain(["set b0 other"; 6]) {
                run_and_save(&mut cluster, request)?;
            }
            let found = run_and_save(&mut cluster, "get a0")?;
            ensure(found == [expected.clone()], found)
        },
    )
}

/// A start takes the filter of the first runs from the disk, reads the later runs, and preloads the keys of its replay.
#[test]
fn every_key_is_found_after_a_start_with_a_saved_filter() -> TestResult {
    let (keys, mut saved) = (|flush| (0..20).map(move |key| format!("k{flush}k{key}k0")), 0);
    let request =
        |verb, flush, rest| Vec::from_iter(keys(flush).map(|key| format!("{verb} {key}{rest}"))).join(", ");
    // Each start draws its memory, and only with some has it shared filters.
    for seed in 0..24 {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        for flush in 0..12 {
            run_and_save(&mut cluster, &request("add", flush, " 1"))?;
        }
        cluster.run(2_000 * MS)?;
        for flush in 0..12 {
            cluster.ask("s0a", &request("add", flush, " 1"))?;
            cluster.run(50 * MS)?;
        }
        for name in ["s0a", "s0b", "s0c"] {
            cluster.world.crash(node(name)?, 0);
            saved += cluster.world.damage_saved_filters(node(name)?, if seed % 3 == 0 { 0 } else { 1_200 });
            cluster.world.start(node(name)?);
            cluster.run(2_000 * MS)?;
        }
        let mut readers = BTreeSet::new();
        for _ in 0..6 {
            let leader = cluster.world.leader(0).ok_or("nobody leads")?;
            for flush in (0..12).filter(|_| !readers.contains(&leader)) {
                let ticket = cluster.ask("s0a", &request("get", flush, ""))?;
                let found = cluster.wait_for(ticket)?;
                ensure(found.iter().all(|it| *it == Output::String("2".into())), found)?;
            }
            readers.insert(leader);
            cluster.world.transfer_leadership(leader);
            cluster.run(200 * MS)?;
        }
    }
    ensure(saved > 0, "that some filter was saved")
}
