//! When a replica tells its host that it is cut off, so that clients go elsewhere.

use crate::cluster::{TestResult, ensure, node};
use crate::shard::Shard;

/// Runs for this many message delays, and returns the replicas that were cut off at any time.
fn cut_off_within(shard: &mut Shard, delays: u64) -> TestResult<String> {
    let mut found = std::collections::BTreeSet::new();
    for _ in 0..delays {
        shard.run(1)?;
        let world = &shard.0.world;
        found
            .extend(world.nodes().filter(|&node| world.status(node).is_some_and(|status| status.is_cut_off)));
    }
    Ok(found.iter().map(|node| char::from(b'a' + node.replica)).collect())
}

#[test]
fn a_replica_that_is_cut_off_knows_it_in_about_a_second_and_its_peers_never_think_so() -> TestResult {
    for (alone, others) in [("a", "bc"), ("c", "ab")] {
        let mut shard = Shard::new(3)?;
        shard.connect(&[others])?;
        shard.0.ask(&format!("s0{alone}"), "get x0")?;
        let found = cut_off_within(&mut shard, 1_300)?;
        ensure(found == alone, found)?;
        shard.connect(&["abc"])?;
        shard.run(300)?;
        let found = cut_off_within(&mut shard, 2_000)?;
        ensure(found.is_empty(), found)?;
    }
    Ok(())
}

#[test]
fn a_failover_or_a_restart_cuts_nobody_off() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.0.world.crash(node("s0a")?, 0);
    let mut found = cut_off_within(&mut shard, 3_000)?;
    shard.0.world.start(node("s0a")?);
    found += &cut_off_within(&mut shard, 3_000)?;
    ensure(found.is_empty(), found)
}

#[test]
fn a_replica_that_hears_its_leader_but_is_not_heard_is_cut_off() -> TestResult {
    for tolerance in [0, 1] {
        let mut shard = Shard::tolerating(3, tolerance)?;
        shard.cut("c", "ab")?;
        let found = cut_off_within(&mut shard, 4_000)?;
        ensure(found == "c", found)?;
        shard.connect(&["abc"])?;
        shard.run(1_000)?;
        let found = cut_off_within(&mut shard, 2_000)?;
        ensure(found.is_empty(), found)?;
    }
    Ok(())
}
