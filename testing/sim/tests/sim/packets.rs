//! What busy leaders send each other, and when.

use std::collections::BTreeSet;

use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Keeps both shards busy with transactions of their own for so many delays.
fn bustle(cluster: &mut TestCluster, delays: u64) -> TestResult {
    for _ in 0..delays {
        for n in 0..3 {
            cluster.ask("s0a", &format!("set k{n}x0 a"))?;
            cluster.ask("s1a", &format!("set k{n}x1 a"))?;
        }
        cluster.run(DELAY_US)?;
    }
    Ok(())
}

fn busy_stage() -> TestResult<TestCluster> {
    let mut settings = settings(2);
    settings.timing.pace_us = DELAY_US;
    let mut cluster = TestCluster::new(settings)?;
    // Leaders that meet for the first time have more to say.
    cluster.ask("s0a", "set x0 a, set x1 a")?;
    bustle(&mut cluster, 30)?;
    cluster.lines.clear();
    Ok(cluster)
}

/// The packets that the two shards have sent each other's leaders.
fn packets_between_leaders(cluster: &TestCluster) -> TestResult<usize> {
    let mut packets = BTreeSet::new();
    for (leader, other) in [(node("s0a")?, "from s1"), (node("s1a")?, "from s0")] {
        let heard = cluster.lines.iter().filter(|line| line.node == leader && line.text.starts_with(other));
        packets.extend(heard.map(|line| (line.at_us, line.node)));
    }
    Ok(packets.len())
}

#[test]
fn two_busy_leaders_commit_with_two_packets_and_the_outcome_rides_on_the_next() -> TestResult {
    let mut cluster = busy_stage()?;
    let first = cluster.ask("s0a", "append x0 a, append x1 a")?;
    bustle(&mut cluster, 10)?;
    let second = cluster.ask("s0a", "append y0 a, append y1 a")?;
    bustle(&mut cluster, 10)?;
    // Four delays, and up to one more in which the part waits for its round.
    let waits_us = [cluster.committed_after_us(first)?, cluster.committed_after_us(second)?];
    let (packets, delivered_us) =
        (packets_between_leaders(&cluster)?, cluster.delivered_after_us(first, "s1a")?);
    let is_quick = waits_us.iter().all(|&wait_us| wait_us <= 5 * DELAY_US);
    ensure(packets == 4 && is_quick && delivered_us == 11 * DELAY_US, (packets, waits_us, delivered_us))
}

#[test]
fn a_passive_leader_asks_for_the_outcome_as_soon_as_a_request_waits_for_it() -> TestResult {
    let mut cluster = busy_stage()?;
    cluster.ask("s0a", "append x0 a, append x1 a")?;
    bustle(&mut cluster, 6)?;
    let waiter = cluster.ask("s1a", "append x1 b")?;
    bustle(&mut cluster, 60)?;
    // A round trip for the outcome, and one for its own entry, which may wait for its round.
    let wait_us = cluster.committed_after_us(waiter)?;
    ensure(wait_us <= 5 * DELAY_US, wait_us)
}

#[test]
fn after_contention_two_busy_leaders_commit_and_deliver_with_three_packets() -> TestResult {
    let mut cluster = busy_stage()?;
    cluster.ask("s0a", "append x0 a, append x1 a")?;
    cluster.ask("s0a", "append x0 b, append x1 b")?;
    bustle(&mut cluster, 30)?;
    cluster.lines.clear();
    let ticket = cluster.ask("s0a", "append x0 c, append x1 c")?;
    bustle(&mut cluster, 40)?;
    let waits_us =
        [cluster.committed_after_us(ticket)?, cluster.delivered_after_us(ticket, "s1a")? - DELAY_US];
    let (packets, is_quick) =
        (packets_between_leaders(&cluster)?, waits_us.iter().all(|&wait_us| wait_us <= 5 * DELAY_US));
    ensure(packets == 3 && is_quick, (packets, waits_us))
}

#[test]
fn a_vote_that_comes_after_the_summary_goes_at_once() -> TestResult {
    let mut cluster = busy_stage()?;
    cluster.ask("s0a", "append x0 a, append x1 a")?;
    let second = cluster.ask("s0a", "append x0 b, append x1 b")?;
    bustle(&mut cluster, 40)?;
    let wait_us = cluster.committed_after_us(second)?;
    ensure(wait_us <= 7 * DELAY_US, wait_us)
}

#[test]
fn on_slow_links_busy_leaders_commit_in_three_delays() -> TestResult {
    const SLOW_DELAY_US: u64 = 5 * DELAY_US;
    let mut cluster = busy_stage()?;
    cluster.world.set_conditions(Conditions::exact(SLOW_DELAY_US));
    // The least round trip is remembered for a while.
    cluster.run(11_000_000)?;
    // After so long a silence, a leader is first asked whether it still leads.
    cluster.ask("s0a", "set x0 a, set x1 a")?;
    bustle(&mut cluster, 50)?;
    let ticket = cluster.ask("s0a", "append x0 a, append x1 a")?;
    bustle(&mut cluster, 50)?;
    // Each leader's entry may wait for its round.
    let wait_us = cluster.committed_after_us(ticket)?;
    ensure(wait_us <= 3 * SLOW_DELAY_US + 2 * DELAY_US, wait_us)
}

/// Sends 100 writes, one every `gap_us`, to a shard whose saves take two delays. Returns how many blocks they took, and the
/// wait of the last.
fn steady_writes(gap_us: u64) -> TestResult<(u64, u64)> {
    let mut settings = settings(1);
    settings.timing.pace_us = DELAY_US;
    let (mut cluster, leader) = (TestCluster::new(settings)?, node("s0a")?);
    cluster.world.nodes().for_each(|node| cluster.world.slow_down(node, 2 * DELAY_US));
    let blocks = |cluster: &TestCluster| cluster.world.status(leader).map_or(0, |status| status.log_index);
    let (before, mut last) = (blocks(&cluster), 0);
    for n in 0..100 {
        last = cluster.ask("s0a", &format!("set k{n}x0 a"))?;
        cluster.run(gap_us)?;
    }
    cluster.run(20 * DELAY_US)?;
    Ok((blocks(&cluster) - before, cluster.committed_after_us(last)?))
}

#[test]
fn requests_that_overlap_share_rounds_and_a_single_client_gets_no_rest() -> TestResult {
    // A round takes four delays, and a rest six.
    let (overlapping, single) = (steady_writes(4 * DELAY_US - DELAY_US / 100)?, steady_writes(5 * DELAY_US)?);
    ensure(overlapping.0 <= 75 && single.1 == 4 * DELAY_US, (overlapping, single))
}
