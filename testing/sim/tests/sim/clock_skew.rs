//! A replica whose wall clock disagrees with its peers' says so, and does not lead.

use skein_protocol::Settings;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;

const HOURS_2_US: i64 = 7_200_000_000;

/// By how many whole seconds each of the first three replicas finds its clock ahead.
fn skews_s(shard: &Shard) -> Vec<Option<i64>> {
    let skew_s = |node| Some((shard.0.world.status(node)?.clock_skew_us? as f64 / 1e6).round() as i64);
    shard.0.world.nodes().take(3).map(skew_s).collect()
}

fn elections(shard: &Shard) -> usize {
    shard.0.lines.iter().filter(|line| line.text.starts_with("is elected")).count()
}

#[test]
fn a_leader_with_a_wrong_clock_is_replaced_until_that_is_corrected() -> TestResult {
    for (replicas, offset_us) in [(3, HOURS_2_US), (3, -2_000_000), (5, HOURS_2_US)] {
        let (mut shard, first) = (Shard::new(replicas)?, node("s0a")?);
        shard.run(3_000)?;
        shard.0.world.set_clock(first, offset_us);
        shard.run(15_000)?;
        ensure(shard.0.world.leader(0).is_some_and(|leader| leader != first), shard.0.world.leader(0))?;
        // It is the preferred leader, and would otherwise be back after half a minute.
        shard.run(60_000)?;
        ensure(elections(&shard) == 1, elections(&shard))?;
        ensure(skews_s(&shard) == [Some(offset_us / 1_000_000), Some(0), Some(0)], skews_s(&shard))?;
        shard.0.world.set_clock(first, 0);
        shard.run(50_000)?;
        ensure(shard.0.world.leader(0) == Some(first), shard.0.world.leader(0))?;
    }
    Ok(())
}

#[test]
fn the_leader_stays_if_it_is_not_the_odd_one_out() -> TestResult {
    for offsets_us in [[0, HOURS_2_US, 0], [0, HOURS_2_US, 2 * HOURS_2_US], [HOURS_2_US; 3], [400_000, 0, 0]]
    {
        let mut shard = Shard::new(3)?;
        for (node, offset_us) in shard.0.world.nodes().zip(offsets_us) {
            shard.0.world.set_clock(node, offset_us);
        }
        shard.run(30_000)?;
        ensure(elections(&shard) == 0, offsets_us)?;
    }
    Ok(())
}

/// An answer that has waited for a paused process shows a time that is long past.
#[test]
fn a_pause_is_not_taken_for_skew() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.run(200)?;
    // The answer to this ping is on its way when the pause begins.
    shard.0.run_until("s0a", "from s0b: Ping")?;
    shard.0.world.pause(node("s0b")?, 3_000_000);
    for _ in 0..3_500 {
        shard.run(1)?;
        ensure(skews_s(&shard).iter().flatten().all(|&skew_s| skew_s == 0), skews_s(&shard))?;
    }
    Ok(())
}

/// Pings ride on the first five messages after a pause. Here those go to other shards and to the first followers.
#[test]
fn a_leader_with_a_wrong_clock_is_replaced_under_periodic_load_too() -> TestResult {
    for (replicas, shards) in [(3, 5), (3, 6), (5, 4), (5, 6)] {
        let (mut cluster, first) =
            (TestCluster::new(Settings { replicas, ..settings(shards) })?, node("s0a")?);
        let steps = Vec::from_iter((0..shards).map(|shard| format!("set x{shard} a"))).join(", ");
        for tick in 0..800 {
            if tick == 100 {
                cluster.world.set_clock(first, HOURS_2_US);
            }
            cluster.ask("s0a", &steps)?;
            cluster.run(10 * DELAY_US)?;
        }
        let leader = cluster.world.leader(0);
        ensure(leader.is_some_and(|leader| leader != first), (replicas, shards, leader))?;
    }
    Ok(())
}
