//! What busy leaders send each other, and when.

use std::collections::BTreeSet;

use skein_protocol::NodeId;
use skein_sim::world::{Conditions, Device, Topic, World};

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
fn an_acknowledged_write_is_not_left_locked_when_its_other_shard_dies() -> TestResult {
    for delegate in ["s1a", "s1b"] {
        let mut cluster = busy_stage()?;
        let write = cluster.ask(delegate, "append x0 a, append x1 a")?;
        while cluster.world.reply(write).is_none() {
            bustle(&mut cluster, 1)?;
        }
        cluster.committed_after_us(write)?;
        // What is under way arrives.
        bustle(&mut cluster, 2)?;
        for name in ["s1a", "s1b", "s1c"] {
            cluster.world.crash(node(name)?, 0);
        }
        let read = cluster.ask("s0b", "get x0")?;
        cluster.run(2_000_000)?;
        cluster.committed_after_us(read)?;
    }
    Ok(())
}

#[test]
fn two_busy_leaders_commit_and_deliver_with_three_packets() -> TestResult {
    let mut cluster = busy_stage()?;
    let ticket = cluster.ask("s0a", "append x0 a, append x1 a")?;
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

/// `s0a` begins 40 transactions with shard 1. Returns how many packets with this kind of message it sends `s1a` in the next 450 delays.
fn packets_among_many_shards(kind: &'static str, trouble: impl Fn(&mut World, NodeId)) -> TestResult<usize> {
    let (mut cluster, leader) = (TestCluster::new(settings(48))?, node("s1a")?);
    trouble(&mut cluster.world, leader);
    for n in 0..40 {
        cluster.ask("s0a", &format!("set k{n}x0 a, set k{n}x1 a"))?;
        cluster.run(DELAY_US)?;
    }
    cluster.lines.clear();
    cluster.run(450 * DELAY_US)?;
    let heard = cluster.lines.iter().filter(|line| line.node == leader && line.text.starts_with("from s0a"));
    let times = heard.filter(|line| line.topic == Topic::Message(kind)).map(|line| line.at_us);
    Ok(BTreeSet::from_iter(times).len())
}

#[test]
fn among_many_shards_each_seldom_asks_a_slow_leader_again() -> TestResult {
    let stall = |world: &mut World, leader| {
        (0..3).for_each(|replica| world.stall(NodeId { replica, ..leader }, Device::Log, 600 * DELAY_US))
    };
    let packets = [packets_among_many_shards("status", stall)?, packets_among_many_shards("part", stall)?];
    ensure(packets.iter().all(|count| (1..=4).contains(count)), packets)
}

#[test]
fn and_seldom_probes_a_silent_one() -> TestResult {
    let silence =
        |world: &mut World, leader| world.hold(leader, NodeId { shard: 0, replica: 0 }, 600 * DELAY_US);
    let packets = packets_among_many_shards("complaint", silence)?;
    ensure((1..=10).contains(&packets), packets)
}
