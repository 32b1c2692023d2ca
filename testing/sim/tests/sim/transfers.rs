//! Every leadership transfer names its reason, and those that do not help become rare.

use skein_protocol::{NodeId, Settings};
use skein_sim::world::{Device, World};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;

/// Writes fifty times a second. Five times a second, `harm` is told the second and the leader. Returns the second and
/// the reason of each transfer.
fn transfers(for_s: u64, harm: impl Fn(&mut World, u64, NodeId)) -> TestResult<Vec<(u64, String)>> {
    let usual = settings(1);
    let mut cluster = TestCluster::new(Settings { timing: usual.timing.avoiding_slow_leaders(), ..usual })?;
    let mut transfers = Vec::new();
    for at_s in (0..5 * for_s).map(|fifth| fifth / 5) {
        cluster.world.leader(0).inspect(|&leader| harm(&mut cluster.world, at_s, leader));
        for _ in 0..10 {
            cluster.ask("s0b", "set x0 a")?;
            cluster.run(SECOND_US / 50)?;
        }
        let lines = cluster.lines.drain(..).filter(|line| line.text.starts_with("transfers its leadership"));
        transfers.extend(lines.filter_map(|line| Some((at_s, line.text.split_once(": ")?.1.to_owned()))));
    }
    Ok(transfers)
}

#[test]
fn each_names_its_reason() -> TestResult {
    let first = node("s0a")?;
    for reason in ["Leaving", "HungLog", "StuckStore", "ProcessStalls", "ClockSkew", "SlowMachine"] {
        let found = transfers(6, |world, _, _| match reason {
            "Leaving" => world.transfer_leadership(first),
            "HungLog" => world.stall(first, Device::Log, SECOND_US),
            "StuckStore" => world.stall(first, Device::Applier, SECOND_US),
            "ProcessStalls" => world.pause(first, SECOND_US / 10),
            "ClockSkew" => world.set_clock(first, 7_200_000_000),
            _ => world.slow_down(first, 5_000),
        })?;
        ensure(matches!(&found[..], [(_, named)] if named == reason), (reason, &found))?;
    }
    Ok(())
}

/// Each replica gives way once in each of its cooldowns, which last half a minute, one minute, and two.
#[test]
fn they_become_rare_if_the_trouble_follows_the_leader() -> TestResult {
    let stalling = transfers(160, |world, _, leader| world.pause(leader, SECOND_US / 10))?;
    let slow = transfers(160, |world, _, leader| {
        world.nodes().for_each(|node| world.slow_down(node, if node == leader { 5_000 } else { 0 }))
    })?;
    ensure([&stalling, &slow].iter().all(|found| (4..=8).contains(&found.len())), (stalling, slow))
}

#[test]
fn they_stay_prompt_if_machines_are_slow_in_turn() -> TestResult {
    // Every ten seconds the leader's machine is slow for one.
    let slow = std::cell::Cell::new(None);
    let found = transfers(150, |world, at_s, leader| {
        slow.set(slow.get().or(Some(leader)).filter(|_| at_s % 10 == 9));
        world.nodes().for_each(|node| world.slow_down(node, if Some(node) == slow.get() { 8_000 } else { 0 }))
    })?;
    ensure(found.iter().map(|(at_s, _)| *at_s).eq((9..150).step_by(10)), found)
}
