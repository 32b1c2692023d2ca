//! A leader that has failed is replaced soon, and one that is only busy, or on a noisy machine, is not.

use skein_data::Answer;
use skein_protocol::{NodeId, Settings};
use skein_sim::world::{Device, World};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;

/// Two shards with the usual timers, which have been quiet for long enough to know it.
fn quiet() -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(Settings::new(settings(2).slots, 3))?;
    cluster.run(6_000 * MS)?;
    cluster.lines.clear();
    Ok(cluster)
}

fn elections(cluster: &TestCluster) -> usize {
    cluster.lines.iter().filter(|line| line.text == "(Campaigned)").count()
}

/// A fault of a leader that lasts a second, and closes no connection.
type Failure = fn(&mut World, NodeId);

pub const FAILURES: [Failure; 3] = [
    |world, leader| world.crash(leader, 0),
    |world, leader| world.pause(leader, 1_000 * MS),
    |world, leader| {
        for peer in world.nodes() {
            world.cut(leader, peer, 1_000 * MS);
            world.cut(peer, leader, 1_000 * MS);
        }
    },
];

/// From the failure of shard 0's leader to the answer to a write that another shard's node is then given.
fn failover_us(cluster: &mut TestCluster, fail: Failure) -> TestResult<u64> {
    cluster.ask("s1b", "set x0 a, set x1 a")?;
    cluster.run(10 * MS)?;
    let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
    fail(&mut cluster.world, leader);
    let ticket = cluster.ask("s1b", "set x0 b, set x1 b")?;
    cluster.run(2_500 * MS)?;
    cluster.committed_after_us(ticket)
}

/// Whatever the phase of the heartbeats, and again soon after an outage.
#[test]
fn a_shard_commits_again_within_100_ms() -> TestResult {
    for (fail, phase_ms) in FAILURES.into_iter().flat_map(|fail| (0..25).step_by(3).map(move |ms| (fail, ms)))
    {
        let mut cluster = quiet()?;
        for fail in [FAILURES[1], fail] {
            cluster.run(phase_ms * MS)?;
            let took_us = failover_us(&mut cluster, fail)?;
            ensure(took_us < 100 * MS, (phase_ms, took_us))?;
        }
    }
    Ok(())
}

#[test]
fn a_leader_whose_process_answers_gets_longer() -> TestResult {
    for (busy_ms, is_replaced) in [(60, false), (140, false), (250, false), (400, true)] {
        let mut cluster = quiet()?;
        cluster.world.keep_busy(node("s0a")?, busy_ms * MS);
        let ticket = cluster.ask("s0b", "set x0 a")?;
        cluster.run(500 * MS)?;
        ensure(matches!(cluster.world.reply(ticket), Some(Ok(Answer::Committed(_)))), busy_ms)?;
        ensure((elections(&cluster) > 0) == is_replaced, (busy_ms, elections(&cluster)))?;
    }
    Ok(())
}

/// The leader's whole process is stopped every few seconds, for longer and longer. At last a quiet machine's followers
/// would have replaced it each time.
#[test]
fn a_noisy_machine_gets_a_slower_failover_and_not_more_elections() -> TestResult {
    let mut cluster = quiet()?;
    for stall_ms in [25, 30, 35, 40, 50, 60, 80, 100, 120].into_iter().flat_map(|ms| [ms; 8]) {
        cluster.world.pause(node("s0a")?, stall_ms * MS);
        cluster.run(2_007 * MS)?;
    }
    ensure(elections(&cluster) == 0, elections(&cluster))?;
    let noisy_us = failover_us(&mut cluster, FAILURES[1])?;
    ensure((100 * MS..200 * MS).contains(&noisy_us), noisy_us)?;

    cluster.run(300_000 * MS)?;
    let quiet_again_us = failover_us(&mut cluster, FAILURES[1])?;
    ensure(quiet_again_us < 100 * MS, quiet_again_us)
}

/// The first stall comes unannounced. The leader that it unseats answers in the end, and so shows what it was.
#[test]
fn a_needless_election_is_not_repeated() -> TestResult {
    let mut cluster = quiet()?;
    for stall in 0..10 {
        let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
        cluster.world.pause(leader, 100 * MS);
        cluster.run(2_007 * MS)?;
        ensure((elections(&cluster) > 0) == (stall == 0), (stall, elections(&cluster)))?;
        cluster.lines.clear();
    }
    Ok(())
}

#[test]
fn a_machine_that_stops_all_replicas_at_once_causes_no_election() -> TestResult {
    for stall_ms in [40, 60, 100, 200, 5_000] {
        let mut cluster = quiet()?;
        // The leader is the last to get a core again.
        cluster.world.nodes().for_each(|node| cluster.world.pause(node, stall_ms * MS));
        cluster.world.pause(node("s0a")?, (stall_ms + 10) * MS);
        cluster.run((stall_ms + 500) * MS)?;
        ensure(elections(&cluster) == 0, stall_ms)?;
    }
    Ok(())
}

/// Replaces shard 0's leader, and keeps each new one busy from when it begins to serve, until ten have been or one
/// has lasted. Returns how many there were.
fn busy_leaders(cluster: &mut TestCluster, busy_us: u64) -> TestResult<usize> {
    let (mut last, mut count, mut until_us) = (cluster.world.leader(0), 0, u64::MAX);
    cluster.world.transfer_leadership(last.ok_or("shard 0 has no leader")?);
    while count < 10 && cluster.world.now_us() < until_us {
        cluster.run(MS)?;
        if let Some(leader) = cluster.world.leader(0).filter(|&leader| Some(leader) != last) {
            // Each takes a little longer than the last, or it might be done while the others are too busy to replace it.
            cluster.world.keep_busy(leader, busy_us + count as u64 * 400 * MS);
            (last, count) = (Some(leader), count + 1);
            until_us = cluster.world.now_us() + 2 * busy_us + 2_000 * MS;
        }
    }
    Ok(count)
}

/// Each takes over the same open transactions, in one long turn.
#[test]
fn a_long_first_turn_does_not_depose_every_leader() -> TestResult {
    for (busy_ms, most) in [(200, 1), (500, 2), (2_000, 3), (15_000, 4)] {
        let mut cluster = quiet()?;
        let leaders = busy_leaders(&mut cluster, busy_ms * MS)?;
        ensure(leaders <= most, (busy_ms, leaders))?;
        let took_us = failover_us(&mut cluster, FAILURES[1])?;
        ensure(took_us < 100 * MS, (busy_ms, took_us))?;
    }
    Ok(())
}

#[test]
fn a_busy_leader_that_fails_or_restarts_is_not_waited_for() -> TestResult {
    let restart: Failure = |world, leader| {
        world.crash(leader, 0);
        world.start(leader);
    };
    for fail in FAILURES.into_iter().chain([restart]) {
        let mut cluster = quiet()?;
        for busy_ms in [500, 2_000] {
            cluster.world.keep_busy(cluster.world.leader(0).ok_or("shard 0 has no leader")?, busy_ms * MS);
            cluster.run(4_000 * MS)?;
        }
        let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
        cluster.ask("s1b", "set x0 a")?;
        cluster.run(10 * MS)?;
        cluster.world.keep_busy(leader, 4_000 * MS);
        cluster.run(1_500 * MS)?;
        ensure(cluster.world.leader(0) == Some(leader), cluster.world.leader(0))?;
        cluster.world.keep_busy(leader, 0);
        fail(&mut cluster.world, leader);
        cluster.lines.clear();
        cluster.run(350 * MS)?;
        ensure(cluster.lines.iter().any(|line| line.text.starts_with("is elected")), "no election")?;
    }
    Ok(())
}

#[test]
fn a_leader_that_has_settled_gets_the_usual_wait_again() -> TestResult {
    let mut cluster = quiet()?;
    busy_leaders(&mut cluster, 500 * MS)?;
    cluster.run(12_000 * MS)?;
    cluster.lines.clear();
    cluster.world.keep_busy(cluster.world.leader(0).ok_or("shard 0 has no leader")?, 700 * MS);
    cluster.run(700 * MS)?;
    ensure(elections(&cluster) > 0, "no election")
}

/// Its log hangs, and it does not hear its followers for a while. Its process goes on answering.
#[test]
fn a_leader_that_has_heard_nobody_and_cannot_campaign_is_not_waited_for() -> TestResult {
    let mut cluster = quiet()?;
    busy_leaders(&mut cluster, 2_000 * MS)?;
    let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
    cluster.world.keep_busy(leader, 6_000 * MS);
    cluster.run(7_000 * MS)?;
    let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
    cluster.world.stall(leader, Device::Log, 1_000_000 * MS);
    for follower in cluster.world.nodes().filter(|&node| node.shard == 0 && node != leader) {
        cluster.world.cut(follower, leader, 1_010 * MS);
    }
    cluster.ask("s1b", "set x0 a")?;
    cluster.run(2_000 * MS)?;
    ensure(cluster.world.leader(0).is_some_and(|new| new != leader), cluster.world.leader(0))
}

/// All logs stall, so that the leader loses its majority, and only its own stays so. Its process goes on answering.
#[test]
fn a_leader_that_has_stepped_down_and_cannot_campaign_is_not_waited_for() -> TestResult {
    let mut cluster = quiet()?;
    busy_leaders(&mut cluster, 2_000 * MS)?;
    let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
    cluster.world.keep_busy(leader, 6_000 * MS);
    cluster.run(7_000 * MS)?;
    let leader = cluster.world.leader(0).ok_or("shard 0 has no leader")?;
    for replica in cluster.world.nodes().filter(|node| node.shard == 0) {
        cluster.world.stall(replica, Device::Log, if replica == leader { 1_000_000 } else { 1_500 } * MS);
    }
    cluster.ask("s1b", "set x0 a")?;
    cluster.run(2_000 * MS)?;
    ensure(cluster.world.leader(0).is_some_and(|new| new != leader), cluster.world.leader(0))
}
