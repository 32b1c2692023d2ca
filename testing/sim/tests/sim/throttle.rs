//! Expensive work waits, and must not make cheap work wait with it.

use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// The appends are cheap to take in, and wait to be run. The flush is expensive, and has to wait too.
#[test]
fn a_flush_does_not_keep_everybody_waiting_for_throttled_transactions() -> TestResult {
    let mut settings = settings(1);
    (settings.limits.expensive_bytes_per_us, settings.limits.block_bytes) = (32, 50_000);
    let (mut cluster, large) = (TestCluster::new(settings)?, "v".repeat(50_000));
    for n in 0..50 {
        cluster.ask("s0b", &format!("set k{n}x0 {large}"))?;
        cluster.run(20 * DELAY_US)?;
    }
    let ask = |n| cluster.ask("s0b", &format!("append k{n}x0 a"));
    let appends = (0..50).map(ask).collect::<TestResult<Vec<_>>>()?;
    cluster.run(2 * DELAY_US)?;
    let flush = cluster.ask("s0c", "flush")?;
    cluster.run(600 * DELAY_US)?;
    let flush_us = cluster.committed_after_us(flush)?;
    ensure(flush_us < 80 * DELAY_US, flush_us)?;
    appends.into_iter().try_for_each(|ticket| cluster.committed_after_us(ticket).map(drop))?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_leader_has_time_to_move_a_large_request_but_not_for_ever() -> TestResult {
    for (value_bytes, silent_us, is_replaced) in
        [(1_000, 250_000, true), (1_000_000, 250_000, false), (1_000_000, 500_000, true)]
    {
        let (mut cluster, leader, value) =
            (TestCluster::new(settings(1))?, node("s0a")?, "v".repeat(value_bytes));
        let steps: Vec<_> = (0..7).map(|n| format!("set k{n}x0 {value}")).collect();
        cluster.ask("s0b", &steps.join(", "))?;
        cluster.run(3 * DELAY_US)?;
        cluster.world.pause(leader, silent_us);
        cluster.run(600 * DELAY_US)?;
        ensure((cluster.world.leader(0) != Some(leader)) == is_replaced, (value_bytes, silent_us))?;
    }
    Ok(())
}

/// The write is acknowledged while shard 0 is still to hear shard 1's vote. The read is throttled before it looks for writers.
#[test]
fn a_throttled_read_waits_for_a_write_that_was_acknowledged_before_it() -> TestResult {
    let mut settings = settings(3);
    (settings.limits.cheap_bytes, settings.limits.expensive_bytes_per_us) = (1_000, 8);
    let mut cluster = TestCluster::new(settings)?;
    cluster.ask("s2a", "set x0 old, set x1 old")?;
    cluster.run(10 * DELAY_US)?;
    let write = cluster.ask("s2a", "set x0 new, set x1 new")?;
    cluster.run(2 * DELAY_US)?;
    cluster.world.hold(node("s1a")?, node("s0a")?, 100 * DELAY_US);
    cluster.run(2 * DELAY_US)?;
    cluster.committed_after_us(write)?;
    // The first uses up the throttle's allowance.
    cluster.ask("s0b", &vec!["get y0"; 200].join(", "))?;
    let read = cluster.ask("s0b", &vec!["get x0"; 200].join(", "))?;
    cluster.run(300 * DELAY_US)?;
    cluster.committed_after_us(read)?;
    Ok(cluster.world.check_history()?)
}

/// The values of each answer are cheap, and only the bytes that frame them make it large.
#[test]
fn a_stream_of_barely_large_answers_does_not_starve_a_large_read() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.ask("s0a", &format!("set x0 {}, set y0 {}", "v".repeat(4_096), "v".repeat(100_000)))?;
    cluster.run(100 * DELAY_US)?;
    cluster.world.set_conditions(Conditions::exact(DELAY_US).with_real_processors());
    let (request, mut large) = (cluster.transaction(None, &["get x0"; 4].join(", "))?, Vec::new());
    for n in 0..5_000 {
        cluster.world.submit(node("s0b")?, request.clone());
        cluster.run(25)?;
        if n % 1_000 == 500 {
            large.push(cluster.ask("s0b", "get y0")?);
        }
    }
    cluster.run(100 * DELAY_US)?;
    let waits_us =
        large.into_iter().map(|it| cluster.committed_after_us(it)).collect::<TestResult<Vec<_>>>()?;
    ensure(waits_us.iter().all(|&wait_us| wait_us < 10 * DELAY_US), waits_us)
}

/// The whole shard stands still, so the turn that has run the first read seems to take five seconds.
#[test]
fn a_leader_that_is_paused_during_expensive_work_rests_only_briefly() -> TestResult {
    for (value_bytes, gets, longest_us) in [(20_000, 1, 5_000), (1_000_000, 8, 100_000)] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.ask("s0a", &format!("set x0 {}", "v".repeat(value_bytes)))?;
        cluster.run(100 * DELAY_US)?;
        cluster.world.set_conditions(Conditions::exact(DELAY_US).with_real_processors());
        cluster.ask("s0a", &vec!["get x0"; gets].join(", "))?;
        cluster.run(1)?;
        for name in ["s0a", "s0b", "s0c"] {
            cluster.world.pause(node(name)?, 5_000_000);
        }
        cluster.run(5_000_000)?;
        let second = cluster.ask("s0a", "get x0")?;
        cluster.run(600 * DELAY_US)?;
        let second_us = cluster.committed_after_us(second)?;
        ensure(second_us < longest_us, (value_bytes, second_us))?;
    }
    Ok(())
}

/// Sends `cheap(n)` twice a millisecond for a second, over links of 10 ms. That keeps more under way than the 64 KiB that count
/// as a backlog here, though nothing queues. A large read and a large write must take no longer than they would alone.
fn serves_large_requests_beside(cheap: impl Fn(u64) -> String) -> TestResult {
    let mut settings = settings(1);
    settings.limits.backlog_bytes = 2 << 20;
    let mut cluster = TestCluster::with_delay(settings, 10 * DELAY_US)?;
    cluster.run(500 * DELAY_US)?;
    cluster.ask("s0a", &format!("set x0 {}, set y0 {}", "v".repeat(4_000), "v".repeat(20_000)))?;
    cluster.run(100 * DELAY_US)?;
    let mut large = Vec::new();
    for n in 0..2_000 {
        cluster.ask("s0b", &cheap(n))?;
        cluster.run(DELAY_US / 2)?;
        match n {
            1_000 => large.push(cluster.ask("s0c", "get y0")?),
            1_400 => large.push(cluster.ask("s0c", &format!("set z0 {}", "v".repeat(20_000)))?),
            _ => {}
        }
    }
    cluster.run(200 * DELAY_US)?;
    let waits_us =
        large.into_iter().map(|it| cluster.committed_after_us(it)).collect::<TestResult<Vec<_>>>()?;
    ensure(waits_us.iter().all(|&wait_us| wait_us < 50 * DELAY_US), waits_us)
}

#[test]
fn a_stream_of_cheap_reads_does_not_starve_large_requests() -> TestResult {
    serves_large_requests_beside(|_| "get x0".into())
}

#[test]
fn nor_does_one_of_cheap_writes() -> TestResult {
    serves_large_requests_beside(|n| format!("set k{n}x0 {}", "v".repeat(3_000)))
}

/// Each append takes a turn of its own, and earns a pause of a millisecond for each 8,000 bytes of the value.
#[test]
fn only_short_pauses_are_skipped_and_only_while_no_cheap_request_is_about() -> TestResult {
    for (value_bytes, cheap, pauses) in [
        (20_000, None, false),
        (20_000, Some("get y0"), true),
        (20_000, Some("set y0 a"), true),
        (20_000, Some("get x0"), true),
        (80_000, None, true),
    ] {
        let mut settings = settings(1);
        (settings.limits.expensive_bytes_per_us, settings.limits.block_bytes) = (16, 20_000);
        let mut cluster = TestCluster::new(settings)?;
        cluster.ask("s0a", &format!("set x0 {}", "v".repeat(value_bytes)))?;
        cluster.ask("s0a", "get y0")?;
        cluster.run(100 * DELAY_US)?;
        cheap.map(|request| cluster.ask("s0a", request)).transpose()?;
        let appends = (0..10).map(|_| cluster.ask("s0a", "append x0 a")).collect::<TestResult<Vec<_>>>()?;
        cluster.run(200 * DELAY_US)?;
        let last_us = cluster.committed_after_us(appends[9])?;
        let is_right = if pauses { last_us > 20 * DELAY_US } else { last_us < 10 * DELAY_US };
        ensure(is_right, (value_bytes, cheap, last_us))?;
    }
    Ok(())
}

/// The reads are far more than their node's window for the shard, and than the leader can answer before their deadline.
#[test]
fn a_crowd_of_readers_of_one_large_value_leaves_room_for_other_keys() -> TestResult {
    for name in ["s0a", "s0b"] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.ask("s0a", &format!("set x0 {}", "v".repeat(1_000_000)))?;
        cluster.run(100 * DELAY_US)?;
        cluster.world.set_conditions(Conditions::exact(DELAY_US).with_real_processors());
        (0..1_000).try_for_each(|_| cluster.ask(name, "get x0").map(drop))?;
        cluster.run(DELAY_US)?;
        let cheap = cluster.ask(name, "set y0 1")?;
        cluster.run(1_000 * DELAY_US)?;
        let wait_us = cluster.committed_after_us(cheap)?;
        ensure(wait_us < 250_000, (name, wait_us))?;
    }
    Ok(())
}
