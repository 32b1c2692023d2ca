//! Pacing by the machine's load.

use skein_protocol::MachineLoad;
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const BUSY: MachineLoad = MachineLoad { cores: 32, nodes: 24, busy_percent: 70, own_percent: 100 };
const IDLE: MachineLoad = MachineLoad { busy_percent: 0, own_percent: 0, ..BUSY };

const STEP_US: u64 = DELAY_US / 10;

fn conditions(delay_us: u64, load: MachineLoad) -> Conditions {
    Conditions::exact(delay_us).with_lateness(0).with_machine_load(load)
}

fn cluster(load: MachineLoad) -> TestResult<TestCluster> {
    TestCluster::under(settings(1), conditions(DELAY_US, load))
}

/// What a stream of requests has cost.
#[derive(Debug, PartialEq)]
struct Cost {
    /// How many packets a follower got from its leader.
    rounds: usize,
    mean_wait_us: u64,
}

/// Sends the leader so many writes in every step, for 40 delays after as many that do not count.
fn stream(cluster: &mut TestCluster, writes: usize) -> TestResult<Cost> {
    let mut tickets = Vec::new();
    for step in 0..800 {
        if step == 400 {
            tickets.clear();
            cluster.lines.clear();
        }
        for number in 0..writes {
            tickets.push(cluster.ask("s0a", &format!("set k{step}n{number}x0 a"))?);
        }
        cluster.run(STEP_US)?;
    }
    let follower = node("s0b")?;
    let heard =
        cluster.lines.iter().filter(|line| line.node == follower && line.text.starts_with("from s0a"));
    let rounds = heard.map(|line| line.at_us).collect::<std::collections::BTreeSet<_>>().len();
    cluster.run(30 * DELAY_US)?;
    let waits_us: TestResult<u64> = tickets.iter().map(|&it| cluster.committed_after_us(it)).sum();
    Ok(Cost { rounds, mean_wait_us: waits_us? / tickets.len() as u64 })
}

#[test]
fn a_busy_machine_has_fewer_rounds_until_it_is_quiet_again() -> TestResult {
    let cluster = &mut cluster(IDLE)?;
    let mut under = |load| {
        cluster.world.set_conditions(conditions(DELAY_US, load));
        stream(cluster, 1)
    };
    let [idle, busy, again] = [under(IDLE)?, under(BUSY)?, under(IDLE)?];
    let is_traded = 2 * busy.rounds <= idle.rounds && busy.mean_wait_us <= idle.mean_wait_us + 3 * DELAY_US;
    ensure(is_traded && again.mean_wait_us <= idle.mean_wait_us + STEP_US, [idle, busy, again])
}

#[test]
fn a_lone_client_waits_no_longer_on_a_busy_machine_even_after_a_crowd() -> TestResult {
    let waits_us = |load| -> TestResult<Vec<u64>> {
        let cluster = &mut cluster(load)?;
        stream(cluster, 1)?;
        cluster.run(100 * DELAY_US)?;
        let call = |text| {
            let ticket = cluster.ask("s0a", text)?;
            cluster.wait_for(ticket)?;
            cluster.committed_after_us(ticket)
        };
        ["set x0 a", "set x0 b", "get x0"].repeat(10).into_iter().map(call).collect()
    };
    let waits_us = [waits_us(IDLE)?, waits_us(BUSY)?];
    ensure(waits_us[0] == waits_us[1], waits_us)
}

#[test]
fn followers_wait_for_batches_only_while_both_machine_and_shard_are_busy() -> TestResult {
    let delays_us = |load| -> TestResult<[u64; 2]> {
        let (cluster, follower) = (&mut cluster(load)?, node("s0b")?);
        stream(cluster, 1)?;
        let busy_us = cluster.world.batching_delay_us(follower);
        cluster.run(200 * DELAY_US)?;
        cluster.call("s0a", "set x0 a")?;
        Ok([busy_us, cluster.world.batching_delay_us(follower)])
    };
    let delays_us =
        [delays_us(IDLE)?, delays_us(MachineLoad { busy_percent: 35, ..BUSY })?, delays_us(BUSY)?];
    ensure(delays_us == [[0, 0], [750, 0], [750, 0]], delays_us)
}

#[test]
fn two_cores_that_are_mostly_idle_keep_their_waits() -> TestResult {
    let half_busy = MachineLoad { cores: 2, nodes: 1, busy_percent: 50, own_percent: 100 };
    let costs = [stream(&mut cluster(IDLE)?, 1)?, stream(&mut cluster(half_busy)?, 1)?];
    ensure(costs[0] == costs[1], costs)
}

#[test]
fn a_node_does_not_wait_because_strangers_keep_its_machine_busy() -> TestResult {
    let crowded = MachineLoad { nodes: 9, busy_percent: 100, own_percent: 50, ..BUSY };
    let costs = [stream(&mut cluster(IDLE)?, 1)?, stream(&mut cluster(crowded)?, 1)?];
    ensure(costs[0] == costs[1], costs)
}

#[test]
fn a_quick_network_keeps_short_waits_on_a_busy_machine() -> TestResult {
    let cost = stream(&mut TestCluster::under(settings(1), conditions(STEP_US, BUSY))?, 1)?;
    ensure(cost.mean_wait_us <= 5 * STEP_US, cost)
}

/// The longest wait of any request that was the last into its round.
fn slowest_round_us(cluster: &mut TestCluster) -> TestResult<u64> {
    let mut tickets = Vec::new();
    for step in 0..800 {
        tickets.push((cluster.world.now_us(), cluster.ask("s0a", &format!("set k{step}x0 a"))?));
        cluster.run(STEP_US)?;
    }
    cluster.run(30 * DELAY_US)?;
    let mut rounds_us = std::collections::BTreeMap::new();
    for &(asked_us, ticket) in &tickets[400..] {
        let wait_us = cluster.committed_after_us(ticket)?;
        rounds_us.insert(asked_us + wait_us, wait_us);
    }
    // The stream has ended before the last round was due.
    rounds_us.pop_last();
    rounds_us.into_values().max().ok_or("there was only one round".into())
}

#[test]
fn a_round_waits_for_no_turn_on_its_way_to_the_followers_disks_and_back() -> TestResult {
    for disk_us in (1..=7).map(|steps| steps * STEP_US) {
        let conditions = conditions(DELAY_US, BUSY).with_disk_latency(disk_us);
        let round_us = slowest_round_us(&mut TestCluster::under(settings(1), conditions)?)?;
        ensure(round_us <= 2 * DELAY_US + disk_us + STEP_US, (disk_us, round_us))?;
    }
    Ok(())
}

#[test]
fn nor_for_one_after_the_leaders_own_save_if_that_comes_last() -> TestResult {
    for disk_us in (21..=27).map(|steps| steps * STEP_US) {
        let cluster = &mut cluster(BUSY)?;
        cluster.world.slow_down(node("s0a")?, disk_us);
        cluster.world.crash(node("s0c")?, 0);
        let round_us = slowest_round_us(cluster)?;
        ensure(round_us <= disk_us + STEP_US, (disk_us, round_us))?;
    }
    Ok(())
}
