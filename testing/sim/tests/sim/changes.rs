//! The order in which a reader gets changes, and marks.

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// A cluster of three shards that all record.
fn recording() -> TestResult<TestCluster> {
    record(TestCluster::new(settings(3))?)
}

fn record(mut cluster: TestCluster) -> TestResult<TestCluster> {
    cluster.world.follow_changes();
    cluster.world.nodes().for_each(|node| cluster.world.tick(node));
    cluster.run(10 * DELAY_US)?;
    Ok(cluster)
}

fn check(mut cluster: TestCluster) -> TestResult {
    cluster.run(200 * DELAY_US)?;
    cluster.world.check_changes(DELAY_US)?;
    Ok(cluster.world.check_history()?)
}

/// A script waits at `x0`, and finds in its turn that it must also write `y0`. `pass` writes that meanwhile, with a later timestamp.
fn overtake_a_script(pass: impl FnOnce(&mut TestCluster) -> TestResult<u64>) -> TestResult {
    let mut cluster = recording()?;
    cluster.world.hold(node("s1a")?, node("s0a")?, 14 * DELAY_US);
    cluster.ask("s0a", "append x0 a, append x1 a")?;
    let source = "redis.call('ADD', KEYS[3], 1) return redis.call('GET', KEYS[1]) and redis.call('APPEND', KEYS[2], 'bb') or 0";
    let script = cluster.eval("s0b", source, &["x0", "y0", "w1"].map(String::from))?;
    cluster.run(3 * DELAY_US)?;
    let later = pass(&mut cluster)?;
    [script, later].into_iter().try_for_each(|ticket| cluster.wait_for(ticket).map(drop))?;
    ensure([script, later].map(|it| cluster.number(it)) == [Some(3), Some(1)], cluster.number(script))?;
    check(cluster)
}

#[test]
fn a_script_takes_no_key_that_a_later_timestamp_has_written_at_once() -> TestResult {
    overtake_a_script(|cluster| cluster.ask("s0a", "append y0 a"))
}

#[test]
fn a_script_takes_no_key_that_a_later_timestamp_has_written_after_a_vote() -> TestResult {
    overtake_a_script(|cluster| cluster.ask("s2a", "append y0 a, append y2 a"))
}

#[test]
fn a_mark_has_no_write_without_one_that_was_answered_before() -> TestResult {
    let mut cluster = recording()?;
    // The mark gets shard 0's timestamp, of which shard 1 hears late.
    cluster.world.set_clock(node("s0a")?, 50 * DELAY_US as i64);
    cluster.world.hold(node("s0a")?, node("s1a")?, 15 * DELAY_US);
    cluster.world.make_mark(node("s2a")?);
    cluster.run(2 * DELAY_US)?;
    cluster.call("s0a", "set x0 first")?;
    cluster.call("s1a", "set x1 second")?;
    cluster.run(100 * DELAY_US)?;
    ensure(cluster.lines.iter().any(|line| line.text.contains("a mark at Some")), "no mark")?;
    check(cluster)
}

#[test]
fn a_shard_that_dies_during_a_mark_does_not_stop_the_others() -> TestResult {
    for delays in 0..8 {
        let mut cluster = recording()?;
        cluster.world.make_mark(node("s2a")?);
        cluster.run(delays * DELAY_US)?;
        ["s1a", "s1b", "s1c"]
            .into_iter()
            .try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
        let write = cluster.ask("s0a", "set x0 a, set x2 a")?;
        cluster.run(400 * DELAY_US)?;
        ensure(cluster.outputs(write).is_some(), (delays, cluster.world.reply(write)))?;
    }
    Ok(())
}

#[test]
fn a_replica_that_catches_up_ends_a_stretch_with_each_ballot() -> TestResult {
    let mut cluster = recording()?;
    cluster.call("s1a", "set x0 first")?;
    cluster.world.crash(node("s0a")?, 100);
    cluster.run(1_000 * DELAY_US)?;
    cluster.call("s1a", "set x0 second")?;
    cluster.world.start(node("s0a")?);
    cluster.run(1_000 * DELAY_US)?;
    check(cluster)
}

#[test]
fn a_shard_that_a_transaction_only_reads_does_not_seem_to_have_lost_it() -> TestResult {
    let mut cluster = recording()?;
    cluster.call("s2a", "get x0, set x1 a")?;
    check(cluster)
}

/// Submits a script that saves how many keys begin with `hold`.
fn count_holds(cluster: &mut TestCluster) -> TestResult<u64> {
    let hold = String::from_utf8(cluster.key("hold0")?.name.to_vec())?;
    let source = format!(
        "local count = #redis.call('KEYS', '{hold}*') redis.call('SET', KEYS[1], count) return count"
    );
    cluster.eval("s0a", &source, &["seen0".into()])
}

/// A cluster whose leaders are patient enough for a script's whole search.
fn patient() -> TestResult<TestCluster> {
    let mut settings = settings(3);
    settings.timing.patience_us = 100 * DELAY_US;
    record(TestCluster::new(settings)?)
}

#[test]
fn a_script_misses_no_key_that_a_waiting_transaction_creates_before_it() -> TestResult {
    for held in (0..40).step_by(3) {
        let mut cluster = patient()?;
        cluster.world.hold(node("s1a")?, node("s0a")?, held * DELAY_US);
        cluster.ask("s2a", "append x0 a, append x1 a")?;
        cluster.ask("s2a", "append x0 b, set hold0 b")?;
        cluster.run(DELAY_US)?;
        let script = count_holds(&mut cluster)?;
        cluster.wait_for(script)?;
        check(cluster)?;
    }
    Ok(())
}

#[test]
fn a_waiting_script_creates_no_key_that_a_later_one_has_missed() -> TestResult {
    let mut cluster = patient()?;
    cluster.world.hold(node("s1a")?, node("s0a")?, 40 * DELAY_US);
    cluster.ask("s2a", "append x0 a, append x1 a")?;
    cluster.run(DELAY_US)?;
    let source = "redis.call('APPEND', KEYS[3], 'a') return redis.call('GET', KEYS[1]) and redis.call('APPEND', KEYS[2], 'a') or 0";
    let creator = cluster.eval("s0b", source, &["x0", "hold0", "y0"].map(String::from))?;
    cluster.run(3 * DELAY_US)?;
    let counter = count_holds(&mut cluster)?;
    [counter, creator].into_iter().try_for_each(|ticket| cluster.wait_for(ticket).map(drop))?;
    let numbers = [counter, creator].map(|it| cluster.number(it));
    ensure(numbers == [Some(0), Some(1)], numbers)?;
    check(cluster)
}

#[test]
fn a_stalled_transaction_spoils_a_scripts_list_only_briefly() -> TestResult {
    let mut cluster = recording()?;
    for from in ["s1a", "s1b", "s1c"] {
        cluster.world.hold(node(from)?, node("s0a")?, 150 * DELAY_US);
    }
    cluster.ask("s2a", "set hold0 a, set x1 a")?;
    cluster.run(DELAY_US)?;
    let script = count_holds(&mut cluster)?;
    cluster.wait_for(script)?;
    let took_us = cluster.committed_after_us(script)?;
    ensure(took_us < 60 * DELAY_US && cluster.number(script) == Some(0), took_us)?;
    check(cluster)
}
