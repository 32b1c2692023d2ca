//! A script that is shown a lifetime, and that no leader can run, finds the time at which it can commit.

use skein_data::Answer;
use skein_protocol::Ticket;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;
const SCRIPT: &str = "return redis.call('PTTL', KEYS[1]) + redis.call('APPEND', KEYS[2], 'a')";

fn with_seat(delay_ms: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::with_delay(settings(2), delay_ms * DELAY_US)?;
    cluster.run(5 * SECOND_US)?;
    cluster.ask("s0a", "set seat0 ann for 900000")?;
    cluster.run(5 * SECOND_US)?;
    Ok(cluster)
}

/// Runs until `s0b` has answered `ticket`. Each of its attempts is held up for as long as `late_ms` says.
fn run_late(cluster: &mut TestCluster, ticket: Ticket, late_ms: impl Fn(usize) -> u64) -> TestResult {
    let (delegate, seen) = (node("s0b")?, cluster.lines.len());
    while cluster.world.reply(ticket).is_none() {
        let answers = cluster.lines[seen..].iter().filter(|line| line.text.starts_with("answers #"));
        cluster.world.hold(delegate, node("s1a")?, late_ms(answers.count()) * DELAY_US);
        cluster.run_until("s0b", "answers #")?;
    }
    Ok(())
}

/// A round of replication lies between its turn and its date, and takes longer than a leader waits.
#[test]
fn a_slow_script_of_one_shard_commits_over_slow_links() -> TestResult {
    for (delay_ms, delegate) in [(20, "s0a"), (20, "s0b"), (40, "s1b"), (200, "s0a"), (200, "s1b")] {
        let mut cluster = with_seat(delay_ms)?;
        let source = format!("for i = 1, 200000 do end {SCRIPT}");
        let script = cluster.eval(delegate, &source, &["seat0".into(), "log0".into()])?;
        cluster.run(10 * SECOND_US)?;
        cluster.committed_after_us(script)?;
    }
    Ok(())
}

/// It needs two runs to learn the delay, and then loses one to a write.
#[test]
fn a_script_on_slow_links_survives_a_conflict() -> TestResult {
    for after_ms in (0..2_000).step_by(250) {
        let mut cluster = with_seat(60)?;
        let script = cluster.eval("s0b", SCRIPT, &["seat0".into(), "log1".into()])?;
        cluster.run(after_ms * DELAY_US)?;
        cluster.ask("s1a", "append log1 b")?;
        cluster.run(10 * SECOND_US)?;
        cluster.committed_after_us(script)?;
    }
    Ok(())
}

/// It cannot be answered from its records, for they come in several answers. Twenty values are too many for any script.
#[test]
fn a_script_that_reads_more_than_an_answer_holds_can_read_a_lifetime() -> TestResult {
    let source = "local left = redis.call('PTTL', KEYS[1])
        for i = 2, #KEYS do redis.call('STRLEN', KEYS[i]) end return left";
    for count in [10, 20, 60] {
        let (mut cluster, mut keys) = (with_seat(1)?, vec!["seat0".to_owned()]);
        for number in 1..=count {
            keys.push(format!("large{number}-0"));
            cluster.ask("s0a", &format!("set {} {}", keys[number], "v".repeat(1_000_000)))?;
            cluster.run(200 * DELAY_US)?;
        }
        let script = cluster.eval("s1b", source, &keys)?;
        cluster.run(5 * SECOND_US)?;
        match cluster.world.reply(script) {
            Some(Ok(Answer::Committed(_))) if count <= 20 => {}
            Some(Ok(Answer::ScriptFailed(_))) if count == 60 => {}
            other => ensure(false, (count, other))?,
        }
    }
    Ok(())
}

/// Nobody else uses its keys, but its attempts are late by different times.
#[test]
fn a_script_commits_however_its_delay_varies() -> TestResult {
    let mut rng = fastrand::Rng::with_seed(0);
    let random = (0..100).map(|_| Vec::from_iter((0..20).map(|_| rng.u64(..150))));
    for late_ms in [vec![0, 60], vec![60, 0], vec![0, 200]].into_iter().chain(random) {
        let mut cluster = with_seat(1)?;
        let script = cluster.eval("s0b", SCRIPT, &["seat0".into(), "log1".into()])?;
        run_late(&mut cluster, script, |attempt| late_ms[attempt % late_ms.len()])?;
        ensure(cluster.outputs(script).is_some(), (cluster.world.reply(script), late_ms))?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/script-misses-its-time.md`.
#[test]
#[should_panic(expected = "the script is refused")]
fn also_if_it_varies_by_more_than_a_leader_waits() {
    let mut cluster = with_seat(1).unwrap();
    let script = cluster.eval("s0b", SCRIPT, &["seat0".into(), "log1".into()]).unwrap();
    run_late(&mut cluster, script, |attempt| [0, 300][attempt % 2]).unwrap();
    assert!(cluster.outputs(script).is_some(), "the script is refused");
}

/// The deadline that it was shown has passed when it holds its locks, which must not be taken for a conflict.
#[test]
fn a_script_that_pins_a_lifetime_shorter_than_its_delay_finds_its_time() -> TestResult {
    let script = "redis.call('SET', KEYS[1], 1, 'PX', 5) redis.call('APPEND', KEYS[2], 'a')
        return {redis.call('PEXPIRETIME', KEYS[1]), redis.call('PTTL', KEYS[1])}";
    let mut cluster = with_seat(15)?;
    let ticket = cluster.eval("s0b", script, &["hold0".into(), "log1".into()])?;
    cluster.run(10 * SECOND_US)?;
    cluster.committed_after_us(ticket).map(drop)
}
