//! Followers that take rounds in turn, on a crowded machine.

use skein_protocol::Settings;
use skein_sim::world::{Conditions, Device};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// It makes rounds four delays apart.
const CROWDED_US: u64 = 135;

/// A busy shard whose hosts report this lateness.
fn stage(settings: Settings, lateness_us: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::under(settings, Conditions::exact(DELAY_US).with_lateness(lateness_us))?;
    bustle(&mut cluster, 400)?;
    Ok(cluster)
}

/// Reads and writes in each of so many delays. Returns the longest wait, and keeps the trace of that time.
fn bustle(cluster: &mut TestCluster, delays: u64) -> TestResult<u64> {
    cluster.lines.clear();
    let mut tickets = Vec::new();
    for at in 0..delays + 20 {
        for text in ["set a#x0 a", "set b#x0 a", "set c#x0 a", "get d#x0"] {
            let ticket = cluster.ask("s0a", &text.replace('#', &at.to_string()))?;
            tickets.extend((at < delays).then_some(ticket));
        }
        cluster.run(DELAY_US)?;
    }
    tickets.into_iter().try_fold(0, |longest_us, it| Ok(cluster.committed_after_us(it)?.max(longest_us)))
}

/// How many packets a follower gets from its leader in 200 delays.
fn packets(settings: Settings, lateness_us: u64) -> TestResult<usize> {
    let (mut cluster, follower) = (stage(settings, lateness_us)?, node("s0b")?);
    bustle(&mut cluster, 180)?;
    let heard =
        cluster.lines.iter().filter(|line| line.node == follower && line.text.starts_with("from s0a"));
    let mut times_us: Vec<_> = heard.map(|line| line.at_us).collect();
    times_us.dedup();
    Ok(times_us.len())
}

#[test]
fn only_followers_that_share_a_machine_sit_out_rounds() -> TestResult {
    let apart = Settings { timing: settings(1).timing.avoiding_slow_leaders(), ..settings(1) };
    let apart_and_idle = apart.clone();
    let counts =
        [packets(settings(1), CROWDED_US)?, packets(apart, CROWDED_US)?, packets(apart_and_idle, 0)?];
    ensure(matches!(counts, [20..=32, 45..=56, (100..)]), counts)
}

#[test]
fn a_replica_that_fails_costs_one_round_and_then_nothing() -> TestResult {
    for replicas in [3, 5] {
        for (name, is_dead) in [("s0b", true), ("s0c", true), ("s0b", false)] {
            let mut cluster = stage(Settings::new(settings(1).slots, replicas), CROWDED_US)?;
            // Long enough for the rounds to fall at every moment between two requests.
            let usual_us = bustle(&mut cluster, 500)?;
            match is_dead {
                true => cluster.world.crash(node(name)?, 0),
                false => cluster.world.stall(node(name)?, Device::Log, 1_000 * DELAY_US),
            }
            let waits_us = [usual_us, bustle(&mut cluster, 20)?, bustle(&mut cluster, 100)?];
            ensure(waits_us[1] <= usual_us + 5 * DELAY_US && waits_us[2] <= usual_us, (name, waits_us))?;
        }
    }
    Ok(())
}

#[test]
fn an_idle_machine_of_its_own_does_not_wait_for_batches_because_its_host_is_late() -> TestResult {
    let longest_us = |lateness_us| {
        let usual = settings(1);
        let settings =
            Settings { timing: usual.timing.avoiding_slow_leaders(), shares_hosts: false, ..usual };
        bustle(&mut stage(settings, lateness_us)?, 100)
    };
    let waits_us = [longest_us(0)?, longest_us(10 * CROWDED_US)?];
    ensure(waits_us[0] == waits_us[1], waits_us)
}

#[test]
fn where_links_are_spared_no_follower_hears_or_tells_another_shard_until_its_leader_fails() -> TestResult {
    for spares_links in [false, true] {
        let mut cluster = TestCluster::new(Settings { spares_links, ..settings(3) })?;
        cluster.run(3_000 * DELAY_US)?;
        cluster.lines.clear();
        cluster.call("s0a", "set x0 a, set x1 a, set x2 a")?;
        let has_heard = |name, text: &str| {
            node(name).map(|node| cluster.lines.iter().any(|it| it.node == node && it.text.starts_with(text)))
        };
        let heard = [has_heard("s1b", "from s0a")?, has_heard("s0a", "from s1b")?];
        ensure(heard == [!spares_links; 2], (spares_links, heard))?;

        cluster.run(3_000 * DELAY_US)?;
        cluster.world.crash(node("s1a")?, 0);
        cluster.call("s0a", "set x0 b, set x1 b")?;
    }
    Ok(())
}
