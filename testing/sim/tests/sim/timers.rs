//! The timers follow the network and the disks, although no replica is told how slow those are.

use skein_data::Answer;
use skein_protocol::{Settings, Ticket};
use skein_sim::world::{Conditions, Device, Topic};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};
use crate::unchecked::{UncheckedCluster, nodes};

const MS: u64 = 1_000;

/// The marks of a replica that has timed out waiting for another.
const IMPATIENCE: [&str; 6] =
    ["(Suspected", "(Resent", "(StatusQueried", "(Abandoned", "(Retried", "(Campaigned"];

/// Three shards that have had `settling_ms` to measure a network and disks that are this slow.
fn slowed(delay_us: u64, sync_us: u64, settling_ms: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(Settings::new(settings(3).slots, 3))?;
    cluster.world.set_conditions(Conditions::exact(delay_us));
    cluster.world.nodes().for_each(|node| cluster.world.slow_down(node, sync_us));
    // Whoever first hears of a leader sends it a status query.
    cluster.ask("s2b", "set y0 a, set y1 a")?;
    cluster.run(settling_ms * MS)?;
    Ok(cluster)
}

/// Runs pairs of conflicting transactions across two shards, which must all commit with nobody timing out.
fn commit_calmly(cluster: &mut TestCluster, apart_us: u64) -> TestResult {
    cluster.lines.clear();
    let mut tickets = Vec::<Ticket>::new();
    for _ in 0..20 {
        tickets.push(cluster.ask("s2b", "append x0 a, append x1 a")?);
        tickets.push(cluster.ask("s1c", "append x0 b, append x1 b")?);
        tickets.push(cluster.ask("s2c", "get x0")?);
        cluster.run(apart_us)?;
    }
    let impatient = cluster
        .lines
        .iter()
        .find(|line| line.topic == Topic::Mark && IMPATIENCE.iter().any(|mark| line.text.starts_with(mark)));
    ensure(impatient.is_none(), impatient)?;
    let mut replies = tickets.into_iter().map(|ticket| cluster.world.reply(ticket));
    replies.try_for_each(|reply| ensure(matches!(reply, Some(Ok(Answer::Committed(_)))), reply))
}

/// The network was quick when the cluster started.
#[test]
fn nobody_loses_patience_on_a_slow_network() -> TestResult {
    for delay_us in [1, 3, 5, 20, 40].map(|ms| ms * MS) {
        commit_calmly(&mut slowed(delay_us, 0, 11_000)?, 12 * delay_us)?;
    }
    Ok(())
}

#[test]
fn nobody_loses_patience_with_slow_disks() -> TestResult {
    for sync_us in [4, 6, 12, 20].map(|ms| ms * MS) {
        let mut cluster = slowed(MS, sync_us, 200)?;
        for _ in 0..20 {
            cluster.ask("s0a", "set y0 a")?;
            cluster.ask("s1a", "set y1 a")?;
            cluster.ask("s2a", "set y2 a")?;
            cluster.run(50 * MS)?;
        }
        commit_calmly(&mut cluster, 12 * MS + 4 * sync_us)?;
    }
    Ok(())
}

/// How long after sending to a paused leader `s0a` comes to doubt it.
fn doubt_us(cluster: &mut TestCluster) -> TestResult<u64> {
    cluster.world.introduce_leaders();
    cluster.world.pause(node("s1a")?, 1_000 * MS);
    let asked_us = cluster.world.now_us();
    cluster.ask("s0a", "get x1")?;
    cluster.run_until("s0a", "(Suspected)")?;
    Ok(cluster.world.now_us() - asked_us)
}

#[test]
fn one_sync_that_hangs_does_not_slow_the_timers() -> TestResult {
    let usual_us = doubt_us(&mut slowed(MS, 0, 1_000)?)?;
    let mut cluster = slowed(MS, 0, 1_000)?;
    cluster.world.stall(node("s0a")?, Device::Log, 500 * MS);
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(501 * MS)?;
    let after_us = doubt_us(&mut cluster)?;
    ensure(after_us <= usual_us + 3 * MS, (usual_us, after_us))
}

#[test]
fn an_outage_leaves_the_round_trip_as_it_was() -> TestResult {
    for outage_ms in [90, 900, 20_000] {
        let (mut cluster, alone) = (slowed(3 * MS, 0, 11_000)?, node("s0c")?);
        cluster.world.nodes().for_each(|peer| cluster.world.hold(peer, alone, outage_ms * MS));
        for _ in 0..(outage_ms + 2_000) / 50 {
            cluster.run(50 * MS)?;
            let round_trip_us = cluster.world.status(alone).ok_or("it is down")?.round_trip_us;
            ensure(round_trip_us == 6 * MS, (outage_ms, round_trip_us))?;
        }
    }
    Ok(())
}

/// Its disk hangs at each stage of its recovery, while a write waits there.
#[test]
fn a_recovering_replica_asks_for_its_leader_only_by_a_timer() -> TestResult {
    let (leader, restarted, mut has_asked) = (node("s0a")?, node("s0b")?, false);
    for after_ms in 0..16 {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.world.crash(restarted, 0);
        cluster.call("s0a", "set x0 a")?;
        cluster.world.start(restarted);
        cluster.run(after_ms * MS)?;
        cluster.world.stall(restarted, Device::Log, 1_000 * MS);
        cluster.lines.clear();
        cluster.ask("s0b", "set x0 b")?;
        cluster.run(20 * MS)?;
        let heard = cluster.lines.iter().filter(|line| line.node == leader);
        let questions = heard.filter(|line| line.text.contains("WhoLeads")).count();
        ensure(questions <= 2, (after_ms, questions))?;
        has_asked |= questions > 0;
    }
    ensure(has_asked, "no question")
}

/// Its monotonic clock misses the sleep, so none of its timers has run out when it wakes.
#[test]
fn a_leader_whose_timers_have_stood_still_answers_nothing_alone() {
    let (mut cluster, all) = (UncheckedCluster::new(settings(1)), nodes(0, "abc"));
    assert!(cluster.set(all[0], &[0], "old", 1_000));
    cluster.isolated.insert(all[0]);
    cluster.suspend(&all[..1], 3_000, 0);
    assert!(cluster.set(all[1], &[0], "new", 20));
    assert_eq!(cluster.reads(all[0], "new"), None);
    assert!(!cluster.set(all[0], &[0], "lost", 1_000));
}
