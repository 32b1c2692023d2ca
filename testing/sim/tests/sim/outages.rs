//! Deadlines through an outage of all of a shard's machines. Times here are in milliseconds, and the true time is the Unix time too.

use skein_data::{Output, Walk};
use skein_protocol::{NodeId, Settings};
use skein_sim::world::Conditions;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const HOUR_US: i64 = 3_600_000_000;

fn now_ms(cluster: &TestCluster) -> u64 {
    cluster.world.now_us() / 1_000
}

fn replicas(cluster: &TestCluster, shards: &[u16]) -> Vec<NodeId> {
    cluster.world.nodes().filter(|node| shards.contains(&node.shard)).collect()
}

/// Cuts the power of these shards, and returns when shard 0 has a leader again.
fn cut_power(cluster: &mut TestCluster, shards: &[u16], for_ms: u64) -> TestResult {
    let nodes = replicas(cluster, shards);
    nodes.iter().for_each(|&node| cluster.world.crash(node, 0));
    cluster.run(for_ms * 1_000)?;
    nodes.iter().for_each(|&node| cluster.world.start(node));
    while cluster.world.leader(0).is_none() {
        cluster.run(100)?;
    }
    Ok(())
}

fn ask_leader(cluster: &mut TestCluster, steps: &str) -> TestResult<Vec<Output>> {
    let leader = cluster.world.leader(0).ok_or("nobody leads")?;
    cluster.call(&format!("{leader:?}"), steps)
}

fn is_alive(cluster: &mut TestCluster, key: &str) -> TestResult<bool> {
    Ok(ask_leader(cluster, &format!("get {key}"))? != [Output::Nil])
}

/// The key is there just before `end_ms`, and gone `slack_ms` after.
fn expect_end(cluster: &mut TestCluster, key: &str, end_ms: u64, slack_ms: u64) -> TestResult {
    cluster.run((end_ms - 10 - now_ms(cluster)) * 1_000)?;
    ensure(is_alive(cluster, key)?, (key, "has ended early"))?;
    cluster.run((end_ms + slack_ms - now_ms(cluster)) * 1_000)?;
    ensure(!is_alive(cluster, key)?, (key, "has ended late"))
}

/// A cluster with `login0`, which ends at 4,000, and `pass0`, which ends at 20,000.
fn with_unix_deadlines(replicas: u8) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(Settings { replicas, ..settings(1) })?;
    cluster.call("s0a", "set login0 ann ending 4000, set pass0 bob ending 20000")?;
    cluster.run(1_000_000)?;
    Ok(cluster)
}

#[test]
fn a_unix_deadline_passes_while_every_machine_is_down() -> TestResult {
    for (replicas, is_slow) in [(1, false), (3, false), (5, false), (3, true)] {
        let mut cluster = with_unix_deadlines(replicas)?;
        if is_slow {
            cluster.world.set_conditions(Conditions::exact(40_000));
        }
        cut_power(&mut cluster, &[0], 8_000)?;
        ensure(!is_alive(&mut cluster, "login0")?, (replicas, "the first request finds it"))?;
        let told = ask_leader(&mut cluster, "pexpiretime pass0")?;
        ensure(told == [Output::Integer(20_000)], told)?;
        if !is_slow {
            expect_end(&mut cluster, "pass0", 20_000, 5)?;
        }
    }
    Ok(())
}

#[test]
fn no_walk_shows_such_a_key_and_it_goes_untouched() -> TestResult {
    for walk in [None, Some(Walk::all(Some(10))), Some(Walk::all(Some(10)).at_one_instant())] {
        let mut cluster = with_unix_deadlines(3)?;
        cut_power(&mut cluster, &[0], 8_000)?;
        let leader = cluster.world.leader(0).ok_or("nobody leads")?;
        let ticket = walk.map(|walk| cluster.walk(&format!("{leader:?}"), walk)).transpose()?;
        cluster.run(1_500_000)?;
        if let Some(ticket) = ticket {
            let found = format!("{:?}", cluster.outputs(ticket));
            ensure(found.contains("pass0") && !found.contains("login0"), found)?;
        }
        ensure(cluster.world.stored_deadlines(leader) == 1, "its entry in the expiry index")?;
    }
    Ok(())
}

#[test]
fn one_wrong_clock_ends_no_unix_deadline_early() -> TestResult {
    for wrong in ["s0a", "s0b", "s0c"] {
        for (offset_us, has_outage) in [(HOUR_US, false), (HOUR_US, true), (400_000, false), (400_000, true)]
        {
            let mut cluster = with_unix_deadlines(3)?;
            cluster.world.set_clock(node(wrong)?, offset_us);
            if has_outage {
                cut_power(&mut cluster, &[0], 2_000)?;
            }
            ensure(is_alive(&mut cluster, "pass0")?, (wrong, has_outage))?;
            expect_end(&mut cluster, "pass0", 20_000, 5)?;
        }
    }
    Ok(())
}

#[test]
fn nor_does_a_leader_whose_clock_is_behind_put_one_off() -> TestResult {
    let mut cluster = with_unix_deadlines(3)?;
    cluster.world.set_clock(node("s0a")?, -400_000);
    expect_end(&mut cluster, "login0", 4_000, 5)
}

#[test]
fn another_shard_counts_a_lifetime_on_whatever_the_wall_clocks_say() -> TestResult {
    for offset_us in [0, HOUR_US] {
        let mut cluster = TestCluster::new(settings(2))?;
        let end_ms = now_ms(&cluster) + 20_000;
        cluster.call("s0a", "set hold0 ann for 20000, set brief0 bob for 5000")?;
        // The second outage has another leader's count to go on from.
        for _ in 0..2 {
            cluster.run(1_000_000)?;
            replicas(&cluster, &[0]).into_iter().for_each(|node| cluster.world.set_clock(node, offset_us));
            cut_power(&mut cluster, &[0], 6_000)?;
            ensure(!is_alive(&mut cluster, "brief0")?, "the first request finds it")?;
        }
        expect_end(&mut cluster, "hold0", end_ms, 30)?;
    }
    Ok(())
}

#[test]
fn a_far_keeper_is_waited_for_and_one_that_answers_too_late_ends_nothing_early() -> TestResult {
    for (held_us, is_in_time) in [(100_000, true), (1_500_000, false)] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set old0 ann for 5000")?;
        cluster.run(1_000_000)?;
        for keeper in replicas(&cluster, &[1]) {
            replicas(&cluster, &[0])
                .into_iter()
                .for_each(|to| cluster.world.hold(keeper, to, 6_000_000 + held_us));
        }
        cut_power(&mut cluster, &[0], 6_000)?;
        ensure(is_alive(&mut cluster, "old0")? != is_in_time, held_us)?;
        let end_ms = now_ms(&cluster) + 4_000;
        ask_leader(&mut cluster, "set hold0 ann for 4000")?;
        expect_end(&mut cluster, "hold0", end_ms, 20)?;
    }
    Ok(())
}

#[test]
fn wall_clocks_that_all_gain_in_an_outage_end_no_lifetime() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let end_ms = now_ms(&cluster) + 9_000;
    cluster.call("s0a", "set hold0 ann for 9000")?;
    cluster.run(1_000_000)?;
    replicas(&cluster, &[0, 1]).into_iter().for_each(|node| cluster.world.set_clock(node, HOUR_US));
    cut_power(&mut cluster, &[0, 1], 2_000)?;
    expect_end(&mut cluster, "hold0", end_ms, 2_000 + 1_200)
}
