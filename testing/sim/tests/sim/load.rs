//! The load runs with fixed workloads, and the limits on what a slow leader is sent.

use skein_sim::Family;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

fn play(family: Family, seed: u64) -> TestResult {
    let (run, report) = skein_sim::run_load(family, seed);
    let Some(violation) = run.violation else { return Ok(()) };
    report.inspect(|report| println!("{report}"));
    Err(violation.into())
}

#[test]
fn tight_accounts_recover() -> TestResult {
    play(Family::Transfers, 0)
}

#[test]
fn reads_across_shards_recover() -> TestResult {
    play(Family::Transfers, 1)
}

#[test]
fn busy_leaders_recover_from_a_pause() -> TestResult {
    play(Family::Transfers, 2)
}

#[test]
fn busy_leaders_outlast_an_overload() -> TestResult {
    play(Family::Transfers, 3)
}

/// Requests that were refused in the leader's line came back through other nodes, which cost it more, and kept the line long.
#[test]
fn a_busy_leaders_refusals_do_not_outlast_their_cause() -> TestResult {
    play(Family::Transfers, 166)
}

/// 256 clients with one `MSET` each: spread over 6 nodes, all at one leader, and spread over 24 nodes.
#[test]
fn a_fixed_crowd_is_not_refused() -> TestResult {
    (0..3).try_for_each(|seed| play(Family::Crowd, seed))
}

/// Its mean wait is over half the deadline, so that every request is urgent.
#[test]
fn a_larger_crowd_shares_a_key_evenly_among_its_nodes() -> TestResult {
    play(Family::Crowd, 12)
}

/// The windows of six nodes, and of 180, shared the key so unevenly that some requests missed their deadline.
#[test]
fn a_crowd_is_served_nearly_in_order_of_arrival_whatever_its_nodes_windows() -> TestResult {
    [48, 22].into_iter().try_for_each(|seed| play(Family::Crowd, seed))
}

#[test]
fn scripts_that_overwrite_hot_keys_recover_from_an_outage() -> TestResult {
    play(Family::Scripts, 0)
}

#[test]
fn so_do_those_without_loans() -> TestResult {
    play(Family::OldScripts, 0)
}

#[test]
fn cold_traffic_passes_an_overloaded_pair_of_keys() -> TestResult {
    play(Family::HotKey, 0)
}

#[test]
fn a_key_that_is_hot_on_one_shard_only_is_not_held_to_a_short_chain() -> TestResult {
    play(Family::HotKey, 7)
}

#[test]
fn a_load_seed_replays_exactly() {
    let played = || format!("{:?}", skein_sim::run_load(Family::Transfers, 20));
    assert_eq!(std::thread::spawn(played).join().unwrap(), played());
}

/// Shard 1's leader answers, but its disks are slow. A hundred transactions fall overdue in the same instant.
#[test]
fn many_late_transactions_cause_few_questions() -> TestResult {
    let (mut cluster, leader) = (TestCluster::new(settings(3))?, node("s1a")?);
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.stall(node(name)?, skein_sim::world::Device::Log, 200 * DELAY_US);
    }
    for number in 0..100 {
        cluster.ask("s2a", &format!("set k{number}x0 a, set k{number}x1 a"))?;
    }
    cluster.run(10 * DELAY_US)?;
    for _ in 0..150 {
        cluster.lines.clear();
        cluster.run(DELAY_US)?;
        for sender in ["from s0a", "from s2a"] {
            let heard =
                cluster.lines.iter().filter(|line| line.node == leader && line.text.starts_with(sender));
            ensure(heard.clone().count() <= 50, (sender, heard.count()))?;
        }
    }
    Ok(())
}

/// Its disks come to take 100 ms. The delegate's window falls from four times the least to the least.
#[test]
fn a_shard_that_has_slowed_is_sent_less() -> TestResult {
    let (mut cluster, mut most_open) = (TestCluster::new(settings(3))?, 0);
    for millisecond in 0..1_000 {
        if millisecond == 100 {
            cluster
                .world
                .nodes()
                .filter(|node| node.shard == 1)
                .for_each(|node| cluster.world.slow_down(node, 100 * DELAY_US));
        }
        cluster.ask("s2a", &format!("set k{millisecond}x0 a, set k{millisecond}x1 a"))?;
        cluster.run(DELAY_US)?;
        if millisecond >= 800 {
            let status = cluster.world.status(node("s0a")?).ok_or("the leader is down")?;
            most_open = most_open.max(status.open_transactions);
        }
    }
    println!("most open {most_open}");
    ensure(most_open <= 2 * settings(3).limits.least_window, most_open)
}

#[test]
fn busy_leaders_on_a_busy_machine_recover_from_a_pause_and_from_an_overload() -> TestResult {
    [2, 3].into_iter().try_for_each(|seed| play(Family::BusyMachine, seed))
}
