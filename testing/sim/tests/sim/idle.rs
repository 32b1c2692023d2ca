//! An idle shard sends few messages, and still replaces a failed leader quickly once somebody needs one.

use skein_protocol::{NodeId, Settings};
use skein_sim::world::Topic;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};
use crate::detection::FAILURES;

const MS: u64 = 1_000;

/// Two shards with the usual timers, which served a request `idle_ms` ago.
fn idle_for(idle_ms: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(Settings::new(settings(2).slots, 3))?;
    cluster.run(6_000 * MS)?;
    cluster.ask("s1b", "set x0 a, set x1 a for 3600000")?;
    cluster.run(idle_ms * MS)?;
    cluster.lines.clear();
    Ok(cluster)
}

fn marks(cluster: &TestCluster, mark: &str) -> usize {
    cluster.lines.iter().filter(|line| line.text == mark).count()
}

fn heartbeats(cluster: &TestCluster, follower: NodeId) -> usize {
    let appends = cluster.lines.iter().filter(|line| line.topic == Topic::Message("append"));
    appends.filter(|line| line.node == follower && line.text.starts_with("from")).count()
}

/// Also with a key that has a deadline, and with a dead follower.
#[test]
fn an_idle_leader_sends_four_heartbeats_a_second() -> TestResult {
    let mut cluster = idle_for(0)?;
    cluster.world.crash(node("s0c")?, 0);
    cluster.run(15_000 * MS)?;
    cluster.lines.clear();
    cluster.run(10_000 * MS)?;
    // A shard with deadlines logs its time once a second, and then announces the commit.
    for (follower, most) in [(node("s0b")?, 40), (node("s1b")?, 50)] {
        let heartbeats = heartbeats(&cluster, follower);
        ensure((40..=most).contains(&heartbeats), (follower, heartbeats))?;
    }
    ensure(marks(&cluster, "(LeaderChecked)") == 0, "a check")
}

/// The leader fails at any phase of its heartbeats, before or after the shard has become idle.
#[test]
fn the_first_write_after_a_silent_failure_commits_within_100_ms() -> TestResult {
    for (fail, idle_ms) in
        FAILURES.into_iter().flat_map(|fail| (1_800..4_800).step_by(230).map(move |ms| (fail, ms)))
    {
        for delegate in ["s1b", "s1c", "s0b"] {
            let mut cluster = idle_for(idle_ms)?;
            fail(&mut cluster.world, node("s0a")?);
            let ticket = cluster.ask(delegate, "set x0 b")?;
            cluster.run(500 * MS)?;
            let took_us = cluster.committed_after_us(ticket)?;
            ensure(took_us < 100 * MS, (idle_ms, delegate, took_us))?;
        }
    }
    Ok(())
}

/// A read does not ask who leads first, so the followers hear of it only once its delegate suspects the leader.
#[test]
fn the_first_read_is_answered_within_150_ms() -> TestResult {
    for fail in FAILURES {
        let mut cluster = idle_for(10_000)?;
        fail(&mut cluster.world, node("s0a")?);
        let ticket = cluster.ask("s1b", "get x0")?;
        cluster.run(500 * MS)?;
        let took_us = cluster.committed_after_us(ticket)?;
        ensure(took_us < 150 * MS, took_us)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_nobody_needs_is_replaced_too() -> TestResult {
    for fail in FAILURES {
        let mut cluster = idle_for(10_000)?;
        fail(&mut cluster.world, node("s0a")?);
        cluster.run(350 * MS)?;
        ensure(marks(&cluster, "(Elected)") == 1, marks(&cluster, "(Elected)"))?;
    }
    Ok(())
}

/// Neither a follower nor a delegate that alone is cut off from an idle leader gets it replaced by waking the shard.
#[test]
fn waking_a_shard_causes_no_election() -> TestResult {
    for asker in ["s0b", "s1b"] {
        let (mut cluster, leader) = (idle_for(10_000)?, node("s0a")?);
        cluster.world.cut(leader, node(asker)?, 200 * MS);
        cluster.world.cut(node(asker)?, leader, 200 * MS);
        cluster.ask(asker, "set x0 b")?;
        cluster.run(2_000 * MS)?;
        ensure(marks(&cluster, "(WokeIdleShard)") > 0 && marks(&cluster, "(Campaigned)") == 0, asker)?;
    }
    Ok(())
}

/// The heartbeat is lost on its way to both followers.
#[test]
fn a_lost_heartbeat_is_soon_repeated() -> TestResult {
    let mut losses = 0;
    for phase_ms in (0..250).step_by(5) {
        let mut cluster = idle_for(10_000 + phase_ms)?;
        for follower in ["s0b", "s0c"] {
            cluster.world.cut(node("s0a")?, node(follower)?, 5 * MS);
        }
        cluster.run(35 * MS)?;
        if cluster.lines.iter().any(|line| line.text.starts_with("misses from s0a: append")) {
            losses += 1;
            ensure(heartbeats(&cluster, node("s0b")?) == 1, phase_ms)?;
        }
        cluster.run(1_000 * MS)?;
        ensure(marks(&cluster, "(Campaigned)") == 0, phase_ms)?;
    }
    ensure(losses > 0, "no lost heartbeat")
}

#[test]
fn a_sole_replica_answers_a_read_without_waiting_for_a_timer() -> TestResult {
    let mut cluster = TestCluster::new(Settings::new(settings(1).slots, 1))?;
    let ticket = cluster.ask("s0a", "get x0")?;
    cluster.run(500 * MS)?;
    let took_us = cluster.committed_after_us(ticket)?;
    ensure(took_us == 0, took_us)
}
