//! Partial partitions. A leader that other shards cannot reach gives way, and no other does.

use skein_protocol::NodeId;

use crate::cluster::{DELAY_US, TestCluster, TestResult, node, settings};

const SECOND_US: u64 = 1_000_000;
const FOR_EVER_US: u64 = 100_000 * SECOND_US;

fn sever(cluster: &mut TestCluster, one: &str, other: NodeId, for_us: u64) -> TestResult {
    cluster.world.cut(node(one)?, other, for_us);
    cluster.world.cut(other, node(one)?, for_us);
    Ok(())
}

fn elections(cluster: &TestCluster) -> usize {
    cluster.lines.iter().filter(|line| line.text.starts_with("is elected")).count()
}

fn expect_elections(cluster: &TestCluster, expected: std::ops::RangeInclusive<usize>) -> TestResult {
    let count = elections(cluster);
    if expected.contains(&count) { Ok(()) } else { Err(format!("there were {count} elections").into()) }
}

/// Asks for a write on shards 0 and 1, and fails unless it commits within so many message delays.
fn expect_commit(cluster: &mut TestCluster, delegate: &str, most: u64) -> TestResult {
    let ticket = cluster.ask(delegate, "set x0 a, set x1 a")?;
    cluster.run(SECOND_US)?;
    match cluster.committed_after_us(ticket)? / DELAY_US {
        delays if delays <= most => Ok(()),
        delays => Err(format!("it took {delays} delays").into()),
    }
}

#[test]
fn a_leader_is_cut_off_from_other_shards() -> TestResult {
    // What is lost: all that it is sent, all that it sends, or both. If a follower is out of reach too, no majority's
    // acks get through, and the other shard depends on the leader's summary of them.
    for (deaf, mute) in [(true, true), (true, false), (false, true)] {
        for other in [None, Some("s1b"), Some("s1c")] {
            let (mut cluster, leader) = (TestCluster::new(settings(3))?, node("s1a")?);
            for outsider in cluster.world.nodes().filter(|node| node.shard != 1) {
                cluster.world.cut(outsider, leader, FOR_EVER_US * u64::from(deaf));
                cluster.world.cut(leader, outsider, FOR_EVER_US * u64::from(mute));
                other.iter().try_for_each(|other| sever(&mut cluster, other, outsider, FOR_EVER_US))?;
            }
            expect_commit(&mut cluster, "s0a", 500)?;
            // Leadership does not return to the preferred leader after the usual half minute.
            cluster.run(60 * SECOND_US)?;
            expect_elections(&cluster, 1..=1)?;
        }
    }
    Ok(())
}

#[test]
fn only_the_link_between_two_leaders_is_down() -> TestResult {
    for delegate in ["s0a", "s0b", "s2a"] {
        let mut cluster = TestCluster::new(settings(3))?;
        sever(&mut cluster, "s0a", node("s1a")?, FOR_EVER_US)?;
        expect_commit(&mut cluster, delegate, 500)?;
        // Each may give way to the other's complaint.
        cluster.run(30 * SECOND_US)?;
        expect_elections(&cluster, 1..=2)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_misses_all_the_others_is_the_one_to_give_way() -> TestResult {
    let mut cluster = TestCluster::new(settings(4))?;
    for shard in 1..4 {
        sever(&mut cluster, "s0a", NodeId { shard, replica: 0 }, FOR_EVER_US)?;
        cluster.ask("s0a", &format!("set y0 a, set y{shard} a"))?;
    }
    expect_commit(&mut cluster, "s1a", 500)?;
    cluster.run(30 * SECOND_US)?;
    assert_ne!(cluster.world.leader(0), Some(node("s0a")?));
    expect_elections(&cluster, 1..=1)
}

#[test]
fn a_delegate_is_cut_off_from_every_leader() -> TestResult {
    let mut cluster = TestCluster::new(settings(4))?;
    for shard in 1..4 {
        sever(&mut cluster, "s0b", NodeId { shard, replica: 0 }, FOR_EVER_US)?;
        cluster.ask("s0b", &format!("get x{shard}"))?;
    }
    cluster.run(30 * SECOND_US)?;
    expect_elections(&cluster, 0..=0)
}

#[test]
fn a_delegate_gets_through_to_the_followers_first_after_a_partition() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for (name, for_s) in [("s1a", 12), ("s1b", 10), ("s1c", 10)] {
        sever(&mut cluster, "s0b", node(name)?, for_s * SECOND_US)?;
    }
    cluster.ask("s0b", "get x1")?;
    cluster.run(30 * SECOND_US)?;
    expect_elections(&cluster, 0..=0)
}

/// Followers that have been stalling wait long for a silent leader, and answer complaints meanwhile.
#[test]
fn a_busy_machine_stalls_them_all_in_turn() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for _ in 0..20 {
        for _ in 0..4 {
            cluster.world.pause(node("s1b")?, 900 * DELAY_US);
            cluster.world.pause(node("s1c")?, 900 * DELAY_US);
            cluster.run(920 * DELAY_US)?;
        }
        cluster.world.pause(node("s1a")?, 500 * DELAY_US);
        cluster.ask("s0a", "set x0 a, set x1 a")?;
        cluster.run(550 * DELAY_US)?;
    }
    assert!(cluster.lines.iter().any(|line| line.text.contains("PassedOn")), "nobody has complained");
    expect_elections(&cluster, 0..=0)
}

#[test]
fn every_replica_is_out_of_somebodys_reach() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let pairs = [("s0a", "s1a"), ("s0b", "s1b"), ("s0c", "s1c")];
    for (delegate, replica) in pairs {
        sever(&mut cluster, delegate, node(replica)?, FOR_EVER_US)?;
    }
    for _ in 0..600 {
        pairs.iter().try_for_each(|(delegate, _)| cluster.ask(delegate, "get x1").map(drop))?;
        cluster.run(SECOND_US)?;
        cluster.lines.retain(|line| line.text.starts_with("is elected"));
    }
    // Each gives way at once, and then after one, three and seven minutes.
    expect_elections(&cluster, 2..=12)
}

/// Sends a request ten times a second until it commits, and fails if that takes too long.
fn expect_service(cluster: &mut TestCluster, delegate: &str, steps: &str, within_s: u64) -> TestResult {
    for _ in 0..10 * within_s {
        let ticket = cluster.ask(delegate, steps)?;
        cluster.run(SECOND_US / 10)?;
        if cluster.committed_after_us(ticket).is_ok() {
            return Ok(());
        }
    }
    Err(format!("{delegate} gets no answer to `{steps}`").into())
}

/// Cuts shard 1's leader off from a node until it has given way.
fn oust(cluster: &mut TestCluster, by: &str, within_s: u64) -> TestResult {
    let leader = cluster.world.leader(1).ok_or("nobody leads")?;
    sever(cluster, by, leader, FOR_EVER_US)?;
    expect_service(cluster, by, "get x1", within_s)?;
    cluster.world.heal();
    cluster.run(2 * SECOND_US)
}

#[test]
fn a_cooldown_ends_when_it_is_in_the_way_and_its_cause_has_healed() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    ["s0a", "s0b", "s0c", "s0c"].repeat(3).into_iter().try_for_each(|by| oust(&mut cluster, by, 2))?;
    expect_elections(&cluster, 12..=12)
}

#[test]
fn a_cooldown_is_overruled_if_its_complainant_has_died() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    (0..2).try_for_each(|_| oust(&mut cluster, "s0b", 2))?;
    cluster.world.crash(node("s0b")?, 0);
    oust(&mut cluster, "s0c", 5)
}

/// No leader hears the complainants of its followers, but it hears of them.
#[test]
fn each_replica_is_the_only_one_in_somebodys_reach() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let delegates = ["s0a", "s0b", "s0c"];
    for (delegate, reached) in delegates.into_iter().zip(0..) {
        for replica in (0..3).filter(|&replica| replica != reached) {
            sever(&mut cluster, delegate, NodeId { shard: 1, replica }, FOR_EVER_US)?;
        }
    }
    for _ in 0..170 {
        delegates.iter().try_for_each(|delegate| cluster.ask(delegate, "get x1").map(drop))?;
        cluster.run(SECOND_US)?;
        cluster.lines.retain(|line| line.text.starts_with("is elected"));
    }
    expect_elections(&cluster, 2..=6)
}

#[test]
fn most_leaders_are_cut_off_from_other_shards() -> TestResult {
    for steps in ["get x0", "get x1", "set x0 a, set x1 a"] {
        let mut cluster = TestCluster::new(settings(3))?;
        for leader in ["s0a", "s1a"] {
            let shard = node(leader)?.shard;
            for outsider in cluster.world.nodes().filter(|node| node.shard != shard) {
                sever(&mut cluster, leader, outsider, FOR_EVER_US)?;
            }
        }
        cluster.ask("s2b", "get x0, get x1")?;
        cluster.run(SECOND_US / 20)?;
        expect_service(&mut cluster, "s2b", steps, 5)?;
    }
    Ok(())
}

/// The delegate reaches everybody, and every leader misses both others.
#[test]
fn no_leader_reaches_another() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    for (one, other) in [("s0a", "s1a"), ("s0a", "s2a"), ("s1a", "s2a")] {
        sever(&mut cluster, one, node(other)?, FOR_EVER_US)?;
    }
    expect_service(&mut cluster, "s0b", "set x0 a, set x1 a, set x2 a", 8)
}
