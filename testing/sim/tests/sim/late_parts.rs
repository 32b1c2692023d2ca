//! A part can reach a former leader long after its transaction has committed.

use skein_protocol::{Settings, Timing};

use crate::cluster::{DELAY_US, TestCluster, TestResult, node, settings};

const FOR_GOOD_US: u64 = 60_000 * DELAY_US;

fn separate(cluster: &mut TestCluster, some: &[&str], others: &[&str]) -> TestResult {
    for (one, other) in some.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        cluster.world.cut(node(one)?, node(other)?, FOR_GOOD_US);
        cluster.world.cut(node(other)?, node(one)?, FOR_GOOD_US);
    }
    Ok(())
}

#[test]
fn a_deposed_leader_that_ignores_a_part_undoes_nothing() -> TestResult {
    // So `s0a` takes itself for a leader throughout.
    let timing = Timing { quorum_us: 20_000 * DELAY_US, ..settings(2).timing };
    let mut cluster = TestCluster::new(Settings { timing, ..settings(2) })?;
    let (deposed, delegate) = (node("s0a")?, node("s1a")?);
    cluster.call("s1a", "add n0 1, add n1 1")?;
    cluster.run(100 * DELAY_US)?;

    separate(&mut cluster, &["s0a"], &["s0b", "s0c", "s1b", "s1c"])?;
    let arrival_us = cluster.world.now_us() + 2_700 * DELAY_US;
    cluster.world.hold_bulk(delegate, deposed, 2_700 * DELAY_US);
    cluster.world.cut(delegate, deposed, 2_000 * DELAY_US);
    cluster.call("s1a", &format!("add n0 1, add n1 1, set bulk0 {}", "x".repeat(10_000)))?;

    // Shard 1 forgets the outcome, and who leads shard 0. The delegate's next process releases the transaction.
    separate(&mut cluster, &["s1a", "s1b", "s1c"], &["s0b", "s0c"])?;
    cluster.world.crash(delegate, 0);
    for follower in ["s1b", "s1c"] {
        cluster.world.cut(delegate, node(follower)?, 10 * DELAY_US);
        cluster.world.kill(node(follower)?, 100);
        cluster.world.start(node(follower)?);
    }
    cluster.run(1_000 * DELAY_US)?;
    cluster.world.start(delegate);
    while cluster.world.now_us() + 200 * DELAY_US < arrival_us {
        cluster.ask("s1a", "add other1 1")?;
        cluster.run(100 * DELAY_US)?;
    }

    // It leads again by the time that it hears of the ignored part.
    cluster.world.hold(deposed, delegate, 1_000 * DELAY_US);
    for _ in 0..4 {
        cluster.run(300 * DELAY_US)?;
        if let Some(leader) = cluster.world.leader(1).filter(|&leader| leader != delegate) {
            cluster.world.leave(leader);
        }
    }
    assert_eq!(cluster.world.leader(1), Some(delegate));
    assert!(cluster.lines.iter().any(|line| line.node == deposed && line.text == "(LatePartIgnored)"));

    cluster.world.heal();
    cluster.run(2_000 * DELAY_US)?;
    cluster.call("s1a", "require n0 = 2, require n1 = 2").map(drop)
}
